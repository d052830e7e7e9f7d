"""Consumers of a few keys' changes, and the rules for what they were shown.

Writers add new numbers to three lists on each shard. The audit's lists are the writes that survived, in their order.
A *stretch* is what one consumer got from one shard, from its `ED.FEED` until it had to begin again.
"""

import asyncio
import dataclasses
import math
import time
from collections.abc import Coroutine, Iterator
from typing import Any

import load
import users
from marked import OWN, REFUSALS, Finding, MarkedLoad, Record, Words, place

TITLES = {"F6": "a few keys' feed has each change once", "F7": "feed_keys drops no change in silence"}
FED = OWN + b"fed-"
ALWAYS, SOMETIMES = FED + b"always", FED + b"sometimes"
"""Whether `feed_keys` keeps them."""
SHARED, SECRET = ALWAYS + b"-shared", ALWAYS + b"-secret"
NAMES = SHARED, SECRET, SOMETIMES
ANALYST = b"analyst"
"""A user that may read only `SHARED`."""
STRETCH = "stretch"


def whole(key: bytes) -> Words:
    return b"LRANGE", key, b"0", b"-1"


def index_of(change_id: bytes) -> int:
    return int(change_id.split(b"-")[0])


@dataclasses.dataclass
class Stretch:
    consumer: str
    tag: bytes
    prefix: bytes
    is_analyst: bool
    first: bytes
    last: bytes
    changes: list[tuple[bytes, bytes, bytes]] = dataclasses.field(default_factory=list)
    """Each has its id, key and value."""
    error: str = ""
    has_caught_up: bool = False
    """It got nil after the last write was durable."""


class Consumer:
    """Follows one prefix on every shard, by `XREAD` or by `ED.FOLLOW`."""

    def __init__(self, owner: MarkedLoad, command: bytes, prefix: bytes, is_analyst: bool) -> None:
        self._owner, self._command, self._prefix, self._is_analyst = owner, command, prefix, is_analyst
        self._name = f"{command.decode()}-{prefix.decode()}" + "-analyst" * is_analyst
        self._client = owner.client(self._name, *[(b"AUTH", ANALYST, b"pw")] * is_analyst)
        self._streams: dict[int, bytes] = {}
        self._remembered: dict[Any, dict[bytes, bytes]] = {}
        """By connection: the places from which `ED.FOLLOW` will go on."""
        self.open: dict[bytes, Stretch] = {}
        self.stretches: list[Stretch] = []

    async def step(self) -> bool:
        """Reads each shard once. Returns whether all gave nil."""
        groups: dict[Any, list[load.Shard]] = {}
        for shard in self._owner.shards:
            groups.setdefault(shard.number if self._command == b"XREAD" else shard.leader, []).append(shard)
        return all([await self._read(shards) for shards in groups.values()])

    async def _begin(self, shard: load.Shard) -> bool:
        if self._streams.get(shard.number) in self.open:
            return True
        replies = await self._owner.ask(shard, self._client, [(b"ED.FEED", shard.tag + SHARED, *shard.extent)], 0.25)
        if not replies or isinstance(replies[0], str):
            return False
        self._streams[shard.number], end = replies[0]
        self.stretches.append(Stretch(self._name, shard.tag, self._prefix, self._is_analyst, end, end))
        self.open[self._streams[shard.number]] = self.stretches[-1]
        return True

    async def _read(self, shards: list[load.Shard]) -> bool:
        node, luck = shards[0].leader, shards[0].random
        if not all([await self._begin(shard) for shard in shards]) or not await self._client.reach(node):
            return False
        connection = self._client.connections[node]
        places = {name: self.open[name].last for name in (self._streams[shard.number] for shard in shards)}
        words = [self._command, b"COUNT", luck.choice([b"2", b"400"]), b"BLOCK", luck.choice([b"10", b"10", b"150"])]
        if self._remembered.pop(connection, None) != places:
            words += [word for shard in shards for word in (b"PREFIX", shard.tag + self._prefix)]
            words += [b"STREAMS", *places, *places.values()]
        done = self._client.send(node, shards[0].number, [tuple(words)])
        await asyncio.wait([done], timeout=0.5)
        if not done.done() or not done.result():
            return False
        [reply] = done.result()
        for name, news in [(name, reply) for name in places] if isinstance(reply, str) else reply or []:
            self._take(name, news)
            if isinstance(news, list):
                places[name] = self.open[name].last
            else:
                del places[name]
        if self._command == b"ED.FOLLOW":
            self._remembered[connection] = places
        return reply is None

    def _take(self, name: bytes, news: Any) -> None:
        if not isinstance(news, list):
            error = news.decode() if isinstance(news, bytes) else news
            if not error.startswith((*REFUSALS, "TIMEOUT", "UNKNOWN")):
                self.open.pop(name).error = error
            return
        for change_id, words in news:
            change = dict(zip(words[::2], words[1::2], strict=True))
            self.open[name].last = change_id
            if change[b"op"] != b"skip":
                self.open[name].changes.append((change_id, change.get(b"key", b""), change.get(b"value", b"")))


class FollowerLoad(MarkedLoad):
    def __init__(self, plan: load.Plan, process: int) -> None:
        super().__init__(plan, process)
        users.make(plan, ANALYST.decode(), f"%R~*{SHARED.decode()}", "&*", "+@all")
        kinds = [(SHARED, False), (ALWAYS, False), (ALWAYS, True), (ALWAYS + b"-quiet", False), (SOMETIMES, False)]
        self._consumers = [Consumer(self, command, *kind) for command in (b"XREAD", b"ED.FOLLOW") for kind in kinds]

    def workers(self) -> Iterator[Coroutine[Any, Any, None]]:
        yield from (self._write(shard, is_pinned) for shard in self.shards for is_pinned in (False, True))
        yield from map(self._follow, self._consumers)

    async def _write(self, shard: load.Shard, is_pinned: bool) -> None:
        client = self.client("feeder")
        while self.is_running:
            words = b"RPUSH", shard.tag + shard.random.choice(NAMES), b"%d" % next(shard.numbers)
            await self.call(shard, client, words, 0.5, is_pinned)
            await asyncio.sleep(0.015)

    async def _follow(self, consumer: Consumer) -> None:
        """A consumer is sometimes away for so long that its keys are dropped from the feed, and then kept again."""
        while self.is_running:
            await consumer.step()
            await asyncio.sleep(2 if self.shards[0].random.random() < 0.05 else 0.02)

    async def audit(self, patience: float) -> bool:
        deadline = time.monotonic() + patience

        async def catch_up(consumer: Consumer) -> bool:
            while not await consumer.step():
                if time.monotonic() > deadline:
                    return False
            for stretch in consumer.open.values():
                stretch.has_caught_up = True
            return True

        return await super().audit(patience) and all(await asyncio.gather(*map(catch_up, self._consumers)))

    def listing(self, shard: load.Shard) -> list[Words]:
        return [whole(shard.tag + name) for name in NAMES]

    async def save(self, path: str) -> None:
        stretches = [dataclasses.asdict(it) for consumer in self._consumers for it in consumer.stretches]
        self.batches.append((STRETCH, "", 0, time.monotonic(), [], stretches, []))
        await super().save(path)


def shown(stretch: Stretch, key: bytes, survivors: list[bytes], spans: dict[bytes, tuple[int, int]]) -> str | None:
    """What is wrong with one key's changes. `spans` has the indexes of the marks around each value's write."""
    got = [value for _, changed, value in stretch.changes if changed == key]
    start = survivors.index(got[0]) if got and got[0] in survivors else 0
    if got != survivors[start : start + len(got)]:
        return f"showed {key!r} with a gap, a repeat or these lost values: {sorted(set(got) - set(survivors))[:5]}"
    first, last = index_of(stretch.first), math.inf if stretch.has_caught_up else index_of(stretch.last)
    due = {value for value in survivors if value in spans and first <= spans[value][0] and spans[value][1] <= last}
    return f"skipped {sorted(due - set(got))[:5]} of {key!r}" if due - set(got) else None


def findings(record: Record) -> Iterator[Finding]:
    stretches = [Stretch(**it) for batch in record.batches if batch[0] == STRETCH for it in batch[5]]
    spans = {
        commands[1][2]: (before[1], after[1])
        for client, _, _, _, commands, replies, _ in record.batches
        if client.endswith(".feeder") and len(replies) == 3
        if (before := place(replies[0])) and (after := place(replies[2])) and before[0] == after[0]
    }
    for stretch in stretches:
        promise = "F7" if stretch.prefix == SOMETIMES else "F6"
        who = f"{stretch.consumer} on {stretch.tag!r}, from {stretch.first!r} to {stretch.last!r},"
        keys = {stretch.tag + it for it in ([SHARED] if stretch.is_analyst else NAMES) if it.startswith(stretch.prefix)}
        foreign = {key for _, key, _ in stretch.changes} - keys
        yield "U2" if stretch.is_analyst else "F6", f"{who} showed {foreign}" if foreign else None
        if stretch.error:
            is_allowed = promise == "F7" and stretch.error.startswith(("ERR", "STALE"))
            yield promise, None if is_allowed else f"{who} got {stretch.error}"
        for key in keys:
            for audit in record.audits(whole(key))[:1]:
                problem = shown(stretch, key, audit.replies[whole(key)], spans)
                yield promise, problem and f"{who} {problem}"
        if stretch.has_caught_up:
            end = max(
                (index_of(it.changes[-1][0]) for it in stretches if it.tag == stretch.tag and it.changes), default=0
            )
            yield "F6", f"{who} got nil, but the feed goes on to {end}" if index_of(stretch.last) < end else None
