"""Patched strings, HyperLogLogs and fields that expire, read on leaders and on replicas, and the rules for them.

Each transaction adds a new number to a list, and makes changes that depend only on that number.
So the list's last number says what every other key must hold, on any replica and after any failure.
"""

import asyncio
import collections
import math
from collections.abc import Coroutine, Iterator
from typing import Any

import load
import users
import wire
from history import EARLY_S, LATE_S
from marked import OWN, Batch, Finding, MarkedLoad, Record, Words
from replica_reads import MAX_AGE

TITLES = {"D28": "patches and fields' expiries survive whole", "D29": "a field expires neither early nor late"}
KEY = OWN + b"patched"
SIZE, FIELDS, BRIEF_S, FAR_MS = 4000, 150, 0.4, 4 * 10**12
"""So many fields outgrow a small hash."""
ALL_FIELDS = b"FIELDS", b"%d" % FIELDS, *(b"%d" % it for it in range(FIELDS))
RECOUNT = b"""local k = KEYS[1]
local all = redis.call('LRANGE', k, 0, -1)
for i = 1, #all, 1000 do redis.call('PFADD', k .. '-anew', unpack(all, i, math.min(i + 999, #all))) end
return {redis.call('PFCOUNT', k .. '-anew'), redis.call('PFCOUNT', k .. '-counted')}"""


def changes(key: bytes, token: bytes) -> list[Words]:
    number = int(token) // 100 * 7919
    field, other = b"%d" % (number % FIELDS), b"%d" % (number // 7 % FIELDS)
    return [
        (b"RPUSH", key, token),
        (b"APPEND", key + b"-appended", token),
        (b"SETRANGE", key + b"-ranged", b"%d" % (number % SIZE), token),
        (b"SETBIT", key + b"-ranged", b"%d" % (number % (8 * SIZE)), b"1"),
        (b"BITFIELD", key + b"-ranged", b"INCRBY", b"u8", b"#%d" % (number // 3 % SIZE), b"1"),
        (b"HSETEX", key + b"-fields", b"PXAT", b"%d" % (FAR_MS + number % 10**9), b"FIELDS", b"1", field, token),
        (b"HPERSIST", key + b"-fields", b"FIELDS", b"1", other),
        (b"PFADD", key + b"-counted", token),
        (b"HSETEX", key + b"-brief", b"PX", b"%d" % (BRIEF_S * 1000), b"FIELDS", b"1", token, b"1"),
    ]


def reads(key: bytes) -> list[Words]:
    return [
        (b"LINDEX", key, b"-1"),
        (b"GET", key + b"-appended"),
        (b"GET", key + b"-ranged"),
        (b"HPEXPIRETIME", key + b"-fields", *ALL_FIELDS),
        (b"GET", key + b"-counted"),
        (b"HKEYS", key + b"-brief"),
    ]


def listing(key: bytes) -> list[Words]:
    return [(b"LRANGE", key, b"0", b"-1"), (b"EVAL", RECOUNT, b"1", key)]


class PatchLoad(MarkedLoad):
    def __init__(self, plan: load.Plan, process: int) -> None:
        super().__init__(plan, process)
        users.make(plan, "viewer", f"%R~*{KEY.decode()}*", "+@all")

    def workers(self) -> Iterator[Coroutine[Any, Any, None]]:
        for shard in self.shards:
            yield from (self._write(shard, is_pinned) for is_pinned in (False, True))
            yield from (self._view(shard, node) for node in self.plan.replica_ports)

    async def _write(self, shard: load.Shard, is_pinned: bool) -> None:
        client, key = self.client("patcher"), shard.tag + KEY
        while self.is_running:
            steps = reads(key) if shard.random.random() < 0.2 else changes(key, b"%d" % next(shard.numbers))
            if await client.reach(node := shard.node(is_pinned)):
                await asyncio.wait([client.send(node, shard.number, [(b"MULTI",), *steps, (b"EXEC",)])], timeout=0.25)
            await asyncio.sleep(0.025)

    async def _view(self, shard: load.Shard, node: str) -> None:
        """A user reads a replica, and also asks it for a key that is not the user's."""
        client = wire.Client(f"{self.process}.viewer", self.plan.replica_ports, self.batches, [(b"READONLY",)])
        trespass = [(b"AUTH", b"viewer", b"pw"), (b"GET", shard.counter)]
        while self.is_running:
            if await client.reach(node):
                commands = [*trespass, (b"MULTI",), *reads(shard.tag + KEY), (b"EXEC",)]
                await asyncio.wait([client.send(node, shard.number, commands)], timeout=0.25)
            await asyncio.sleep(0.05)

    def listing(self, shard: load.Shard) -> list[Words]:
        return listing(shard.tag + KEY)


def states(tokens: list[bytes]) -> Iterator[list[Any]]:
    """The two strings and the fields' expiries after each transaction, as `wire.py` writes them down."""
    appended, ranged, expiries = bytearray(), bytearray(), [-2] * FIELDS
    for token in tokens:
        _, _, setrange, setbit, bitfield, hsetex, hpersist, *_ = changes(b"", token)
        start, (byte, bit), counter = int(setrange[2]), divmod(int(setbit[2]), 8), int(bitfield[4][1:])
        appended += token
        ranged = ranged.ljust(max(start + len(token), byte + 1, counter + 1), b"\0")
        ranged[start : start + len(token)] = token
        ranged[byte] |= 0x80 >> bit
        ranged[counter] = (ranged[counter] + 1) % 256
        expiries[int(hsetex[6])] = int(hsetex[3])
        expiries[int(hpersist[4])] = min(-1, expiries[int(hpersist[4])])
        yield [
            *(it if len(it) <= wire.LONG else wire.abridged(it) for it in map(bytes, (appended, ranged))),
            expiries[:],
        ]


def brief_fields(read: Batch, tokens: list[bytes], writes: dict[bytes, Batch]) -> str | None:
    """`tokens` are the transactions that the read has seen."""
    fields, late = set(read[5][-1][-1]), LATE_S + MAX_AGE * read[0].endswith("viewer")
    for token in fields:
        *_, replies, times = writes[token]
        acknowledged = times[-1] if replies and isinstance(replies[-1], list) else math.inf
        if read[3] > acknowledged + BRIEF_S + late or token not in tokens:
            return f"showed {token!r} {read[3] - acknowledged:.3f} s after its write"
    early = [it for it in tokens[-200:] if it not in fields and read[6][-1] < writes[it][3] + BRIEF_S - EARLY_S]
    return f"lacked {early[:5]} before their expiry" if early else None


def findings_for(record: Record, batches: list[Batch], tokens: list[bytes]) -> Iterator[Finding]:
    expected = {token: (count, state) for count, (token, state) in enumerate(zip(tokens, states(tokens)), 1)}
    writes = {it[4][1][2]: it for it in batches if it[4][1][0] == b"RPUSH"}
    sketches: dict[bytes, bytes] = {}
    for batch in batches:
        client, node, shard, sent, commands, replies, _ = batch
        read, is_replica = (
            f"at {sent - record.origin:.4f}, {client} on {node}, shard {shard},",
            client.endswith("viewer"),
        )
        if is_replica and len(replies) > 1 and replies[0] == b"OK":
            yield "U2", None if isinstance(replies[1], str) else f"{read} got another's key"
        if commands[1][0] == b"RPUSH" or not replies or not isinstance(replies[-1], list) or not replies[-1][0]:
            continue
        head, *state, sketch, _ = replies[-1]
        if is_replica:
            yield "Z1", None if head in expected else f"{read} showed {head!r}, which was lost"
        if head in expected:
            count, due = expected[head]
            is_right = state == due and sketches.setdefault(head, sketch) == sketch
            yield "D28", None if is_right else f"{read} found {state} {sketch!r}, not {due} {sketches.get(head)!r}"
            problem = brief_fields(batch, tokens[:count], writes)
            yield "D29", problem and f"{read} {problem}"


def findings(record: Record) -> Iterator[Finding]:
    by_key = collections.defaultdict(list)
    for batch in record.batches:
        if batch[0].endswith((".patcher", ".viewer")):
            by_key[batch[4][-2][1].removesuffix(b"-brief")].append(batch)
    for key, batches in by_key.items():
        whole, recount = listing(key)
        for audit in record.audits(whole)[:1]:
            yield from findings_for(record, batches, audit.replies[whole])
        for audit in record.audits(whole):
            due, count = audit.replies[recount]
            yield "D28", None if count == due else f"{audit.node} counts {count} in {key!r}, not {due}"
