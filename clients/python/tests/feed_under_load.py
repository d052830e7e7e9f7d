"""Follows the feed, takes snapshots and adds to a ledger, under load and through a crash that loses writes.

`crates/edkv/tests/e2e/clients/python.rs` runs this script with `blocking`, `asyncio` or `queues`, and a node's address. The last
is asyncio on lists, sets and streams. Each line that the script prints names a fault.
The Rust test applies the fault to the leader, and answers with a line.

The script is written once, for asyncio. For the blocking client, each worker runs in a thread of its own.
"""

import asyncio
import inspect
import random
import sys
import unittest
from contextlib import closing, suppress
from copy import deepcopy

import edkv
from edkv._threads import run

check = unittest.TestCase()
IS_BLOCKING, HAS_QUEUES = sys.argv[1] == "blocking", sys.argv[1] == "queues"
KEYS = [f"{{{tag}}}{number}" for tag in range(4) for number in range(10)]
PREFIXES = b"{0}", b"{1}1", b"{1}2", b"{2}3", b"{3}4"
writes, is_over = 0, False


async def done(result):
    return await result if inspect.isawaitable(result) else result


def start(work):
    return asyncio.create_task(asyncio.to_thread(run, work) if IS_BLOCKING else work)


async def churn(client, seed):
    global writes
    rng = random.Random(seed)
    while not is_over:
        key, element, number = rng.choice(KEYS), rng.randrange(3), rng.randrange(10**9)
        other = key[:3] + str(rng.randrange(10))
        common = [("EXPIRE", 3600), ("HSET", element, number), ("HDEL", element), ("ZADD", number, element)]
        rare = [("RENAME", other), ("COPY", other, "REPLACE"), ("SET", number), ("DEL",), ("DEL",), ("PERSIST",)]
        common.append(("ZREM", element))
        if HAS_QUEUES:
            common[1:] = [("RPUSH", element, number), ("LPOP", 3), ("LINSERT", "BEFORE", element, number)]
            common += [("SADD", element), ("SREM", element), ("XADD", "*", "op", number), ("XTRIM", "MAXLEN", element)]
        name, *rest = rng.choice(common * (4 if HAS_QUEUES else 20) + rare)
        with suppress(edkv.Rejected, edkv.Unknown):
            await done(client.command(name, key, *rest))
            writes += 1


async def count(client, worker):
    """The read-modify-write of `docs/guide/recipes.md`. Returns the entries that this worker has added."""
    added = []
    while not is_over:
        entry = f"{worker}.{len(added)}".encode()
        while True:
            scope = client.scope()
            with suppress(edkv.Lost, edkv.Unknown):
                old = (await done(scope.get("ledger"))).value
                if entry in old.split() or (await done(scope.put_if_equal("ledger", old, old + b" " + entry))).value:
                    await done(scope.sync())
                    break
        added.append(entry)
    return added


async def follow(client, position, end=None):
    """Follows until the load is over, or to `end`. Restarts from the position's text after every few events."""
    seen = {shard: [] for shard in range(client.shard_count)}
    while position != end if end else not is_over:
        with closing(client.feed(edkv.FeedPosition.parse(str(position)))) as feed:
            for _ in range(20):
                if event := await done(feed.next(timeout=0.02)):
                    seen[event.shard] += event.changes
            position = feed.position
    return seen


async def follow_a_few_keys(client):
    """Returns the copy after each event, with its shard and its place in the feed."""
    copies, states = {}, []
    with closing(client.feed(prefixes=PREFIXES)) as feed:
        while not is_over:
            match await done(feed.next(timeout=0.02)):
                case edkv.Snapshot(shard, keys):
                    copies[shard] = keys
                case edkv.Changes(shard, changes):
                    for change in changes:
                        copies[shard].apply(change)
                case _:
                    continue
            states.append((shard, feed.position.cursors[shard].id, deepcopy(copies[shard])))
    return states


def check_copies(states, shard, changes, prefixes):
    """Compares each copy of the shard with what `changes` make. Returns what all of the changes make."""
    copy, unapplied = edkv.ShardCopy(), changes[::-1]
    for _, id_, state in filter(lambda it: it[0] == shard, states):
        while unapplied and unapplied[-1].id <= id_:
            copy.apply(unapplied.pop())
        check.assertEqual(state, {key: it for key, it in copy.items() if key.startswith(prefixes)})
    while unapplied:
        copy.apply(unapplied.pop())
    return copy


async def take_snapshots(client):
    snapshots = []
    while not is_over:
        for shard in range(client.shard_count):
            with closing(client.feed(shards=[shard])) as feed:
                keys = (await done(feed.next())).keys
                snapshots.append((shard, feed.position.cursors[shard].id, keys))
    return snapshots


async def read_record(client, key):
    type_, expires_at = [(await done(client.query(name, key))).value for name in ("TYPE", "PEXPIRETIME")]
    match type_:
        case b"none":
            return None
        case b"string":
            value = (await done(client.get(key))).value
        case b"zset":
            value = dict((await done(client.zrange(key, 0, -1))).value)
        case b"set":
            value = set((await done(client.query("SMEMBERS", key))).value)
        case b"list":
            _, words = (await done(client.query("ED.LSCAN", key, 0, "COUNT", 1000))).value
            value = dict(zip(words[::2], words[1::2]))
        case b"stream":
            entries = (await done(client.query("XRANGE", key, "-", "+"))).value
            value = {tuple(edkv.FeedId.parse(id_)): [tuple(words)] for id_, words in entries}
        case _:
            words = (await done(client.query("HGETALL", key))).value
            value = dict(zip(words[::2], words[1::2]))
    return edkv.Record(type_.decode(), value, expires_at if expires_at > 0 else None)


async def after_writes(number, fault=None):
    wanted = writes + number
    async with asyncio.timeout(120):
        while writes < wanted:
            await asyncio.sleep(0.01)
    if fault:
        print(fault, flush=True)
        await asyncio.to_thread(sys.stdin.readline)


async def main():
    global is_over
    client_type = edkv.Client if IS_BLOCKING else edkv.AsyncClient
    client = await done(client_type(sys.argv[2], timeout=60, reply_timeout=60, suspect_after=0.5))
    beginning, losses = await done(client.feed_end()), client.scope()
    await done(client.put("ledger", "", durable=True))
    await done(losses.mark_all())
    work = [follow(client, beginning), take_snapshots(client), count(client, 1), count(client, 2), churn(client, 22)]
    workers = asyncio.gather(*map(start, [follow_a_few_keys(client), *work]))
    try:
        await after_writes(2000, "cut off")
        await after_writes(100, "crash")
        await after_writes(2000)
    finally:
        is_over = True
    narrow_copies, seen, snapshots, first, second, _ = await workers
    with check.assertRaises(edkv.Lost):
        await done(losses.sync())
    check.assertCountEqual((await done(client.get("ledger"))).value.split(), first + second)

    for shard in range(client.shard_count):
        await done(client.put(client.key_for_shard(shard), "end", durable=True))
    for shard, changes in (await follow(client, beginning, await done(client.feed_end()))).items():
        check.assertEqual(seen[shard], changes[: len(seen[shard])])
        check_copies(narrow_copies, shard, changes, PREFIXES)
        copy = check_copies(snapshots, shard, changes, b"")
        for key in filter(lambda key: client.shard_of(key) == shard, KEYS):
            check.assertEqual(copy.get(key.encode()), await read_record(client, key))
    check.assertTrue(narrow_copies and snapshots and first and second and all(seen.values()))
    if not IS_BLOCKING:
        # A burst of tasks takes turns on a few connections.
        await asyncio.gather(*(client.put(f"burst:{number}", "1") for number in range(5000)))
        check.assertLess(sum(map(len, client._pool._idle.values())), 100)
    await done(client.close())


asyncio.run(main())
