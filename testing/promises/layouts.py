"""Lists, sorted sets and streams that grow to thousands of elements and shrink to none, and a model of them.

Each transaction adds its name to a *trail*, changes the three keys, and takes their digests. The audit's trail has the
transactions that survived. The model runs only those, so a lost one must have left no trace.
"""

import asyncio
import hashlib
import random
from collections.abc import Coroutine, Iterator
from typing import Any

import load
from marked import OWN, Finding, MarkedLoad, Record, Words

TITLES = {"D30": "collections are exact at every size"}
TRAIL = OWN + b"layout"
DIGESTS = b"""local k, entries = KEYS[1], {}
for i, entry in ipairs(redis.call('XRANGE', k .. '-stream', '-', '+')) do entries[i] = entry[1] .. ' ' .. entry[2][2] end
local lists = {redis.call('LRANGE', k .. '-list', 0, -1), redis.call('ZRANGE', k .. '-zset', 0, -1, 'WITHSCORES'), entries}
for i, list in ipairs(lists) do lists[i] = #list .. ' ' .. redis.sha1hex(table.concat(list, ' ')) end
return lists"""


def reads(trail: bytes) -> list[Words]:
    return [(b"LRANGE", trail, b"0", b"-1"), (b"EVAL_RO", DIGESTS, b"1", trail)]


def changes(trail: bytes, name: bytes, luck: random.Random) -> list[Words]:
    def number(below: int) -> bytes:
        return b"%d" % luck.randrange(below)

    def text(below: int) -> bytes:
        return b"%d." % (it := luck.randrange(below)) * (1 if it % 50 else luck.choice([1, 30, 400]))

    items, zset, stream = (trail + it for it in (b"-list", b"-zset", b"-stream"))
    many, earlier = range(luck.choice([1, 5, 40, 200])), b"%d" % (int(name) - 100 * luck.randrange(30))
    grow: list[list[Words]] = [
        [(luck.choice([b"LPUSH", b"RPUSH"]), items, number(60), *(text(60) for _ in many))],
        [(b"ZADD", zset, *(word for _ in many for word in (number(99), text(luck.choice([20, 3000])))))],
        [(b"XADD", stream, b"%b-%d" % (name, it), b"job", text(60)) for it in many[:60]],
        [(b"LINSERT", items, b"BEFORE", text(60), text(60))],
        [(b"LSET", items, number(300), text(60))],
        [(b"LREM", items, number(3), text(60))],
        [(luck.choice([b"LPOP", b"RPOP"]), items, number(40))],
        [(b"ZREM", zset, b"0", *(text(luck.choice([20, 3000])) for _ in many))],
        [(b"ZPOPMIN", zset, number(20))],
        [(b"XDEL", stream, *(b"%b-%b" % (earlier, number(len(many))) for _ in many))],
    ]
    left = number(luck.choice([1, 10, 200]))
    shrink = [
        (b"LTRIM", items, b"5", left),
        (b"ZREMRANGEBYRANK", zset, left, b"-1"),
        (b"XTRIM", stream, b"MAXLEN", left),
    ]
    return [words for it in luck.sample(grow, 2) for words in it] + [it for it in shrink if luck.random() < 0.015]


class LayoutLoad(MarkedLoad):
    def workers(self) -> Iterator[Coroutine[Any, Any, None]]:
        return map(self._change, self.shards)

    async def _change(self, shard: load.Shard) -> None:
        client, trail = self.client("layout"), shard.tag + TRAIL
        while self.is_running:
            if await client.reach(node := shard.leader):
                name = b"%d" % next(shard.numbers)
                body = [(b"RPUSH", trail, name), *changes(trail, name, shard.random), reads(trail)[1]]
                await asyncio.wait([client.send(node, shard.number, [(b"MULTI",), *body, (b"EXEC",)])], timeout=0.25)
            await asyncio.sleep(0.02)

    def listing(self, shard: load.Shard) -> list[Words]:
        return reads(shard.tag + TRAIL)


class Model:
    def __init__(self) -> None:
        self._items: list[bytes] = []
        self._scores: dict[bytes, bytes] = {}
        self._entries: dict[bytes, bytes] = {}
        self._last_id = [0, 0]

    def _ranked(self) -> list[bytes]:
        return sorted(self._scores, key=lambda member: (int(self._scores[member]), member))

    def apply(self, words: Words) -> None:
        (name, _, *rest), items = words, self._items
        gone: list[bytes] = []
        match name:
            case b"LPUSH":
                items[:0] = rest[::-1]
            case b"RPUSH":
                items += rest
            case b"LINSERT" if rest[1] in items:
                items.insert(items.index(rest[1]), rest[2])
            case b"LSET" if int(rest[0]) < len(items):
                items[int(rest[0])] = rest[1]
            case b"LREM":
                for _ in range(items.count(rest[1]))[: int(rest[0]) or None]:
                    items.remove(rest[1])
            case b"LPOP":
                del items[: int(rest[0])]
            case b"RPOP":
                del items[max(0, len(items) - int(rest[0])) :]
            case b"LTRIM":
                items[:] = items[int(rest[0]) : int(rest[1]) + 1]
            case b"ZADD":
                self._scores.update(zip(rest[1::2], rest[::2], strict=True))
            case b"XADD" if (entry_id := [*map(int, rest[0].split(b"-"))]) > self._last_id:
                self._entries[rest[0]], self._last_id = rest[2], entry_id
            case b"ZREM" | b"XDEL":
                gone = rest
            case b"ZPOPMIN":
                gone = self._ranked()[: int(rest[0])]
            case b"ZREMRANGEBYRANK":
                gone = self._ranked()[int(rest[0]) :]
            case b"XTRIM":
                gone = [*self._entries][: max(0, len(self._entries) - int(rest[1]))]
        for element in gone:
            (self._scores if name.startswith(b"Z") else self._entries).pop(element, None)

    def digests(self) -> list[bytes]:
        scored = [word for member in self._ranked() for word in (member, self._scores[member])]
        lists = self._items, scored, [b" ".join(entry) for entry in self._entries.items()]
        return [b"%d %b" % (len(it), hashlib.sha1(b" ".join(it)).hexdigest().encode()) for it in lists]


def findings(record: Record) -> Iterator[Finding]:
    sent = {(it[4][1][1], it[4][1][2]): it for it in record.batches if it[0].endswith(".layout")}
    for trail in {trail for trail, _ in sent}:
        model, audits = Model(), record.audits(reads(trail)[0])
        for name in audits[0].replies[reads(trail)[0]] if audits else []:
            _, node, _, at, commands, replies, _ = sent[trail, name]
            for words in commands[2:-2]:
                model.apply(words)
            if len(replies) == len(commands) and isinstance(replies[-1], list):
                if (got := replies[-1][-1]) != model.digests():
                    names = [words[0] for words in commands]
                    yield "D30", f"at {at - record.origin:.4f}, {node} had {got} after {names}, not {model.digests()}"
                    break
                yield "D30", None
        else:
            for audit in audits:
                is_right = audit.replies[reads(trail)[1]] == model.digests()
                yield "D30", None if is_right else f"{audit.node} differs from the model of {trail.decode()}"
