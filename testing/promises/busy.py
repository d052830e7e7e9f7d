"""Writers that keep hundreds of shards busy at once, and the rules for each of those shards.

Each shard has one list, to which they add new numbers. The audit's list is the writes that survived.
"""

import asyncio
import collections
import dataclasses
import itertools
from collections.abc import Coroutine, Iterator
from typing import Any

import load
from marked import OWN, Finding, MarkedLoad, Op, Record, Words

NAME = OWN + b"busy"
SERVING_S = 0.3
"""A slot that has kept a write so lately is in no gap."""


def whole(key: bytes) -> Words:
    return b"LRANGE", key, b"0", b"-1"


def push(shard: load.Shard) -> Words:
    return b"RPUSH", shard.tag + NAME, b"%d" % next(shard.numbers)


class BusyLoad(MarkedLoad):
    def __init__(self, plan: load.Plan, process: int) -> None:
        tags = plan.tags + plan.idle_tags
        super().__init__(dataclasses.replace(plan, tags=tags, leaders=[0] * len(tags)), process)

    def workers(self) -> Iterator[Coroutine[Any, Any, None]]:
        yield from map(self._write, self.plan.ports)
        yield from (self._bill() for _ in range(4))

    async def scout(self, node: str, client: Any) -> None:
        """Asks less often than with a few shards, so that the process has time to write."""
        while True:
            if await client.reach(node):
                await asyncio.wait([shard.send(client, node, [shard.mark]) for shard in self.shards])
            await asyncio.sleep(0.3)

    async def _write(self, node: str) -> None:
        client = self.client("busy-writer", load.NO_HOLD)
        while self.is_running:
            pause = asyncio.create_task(asyncio.sleep(0.04))
            if await client.reach(node):
                led = [shard for shard in self.shards if shard.leader == node]
                if sent := [shard.send(client, node, [shard.mark, push(shard), shard.mark]) for shard in led]:
                    await asyncio.wait(sent[-1:], timeout=0.5)
            await pause

    async def _bill(self) -> None:
        client = self.client("busy-biller")
        while self.is_running:
            shard = self.shards[0].random.choice(self.shards)
            if replies := await self.call(shard, client, push(shard), 0.25):
                await self.sync(shard, client, replies[0])

    def listing(self, shard: load.Shard) -> list[Words]:
        return [whole(shard.tag + NAME)]


def fates(ops: list[Op], survivors: list[bytes]) -> Iterator[Finding]:
    """Counts only the writes that were lost."""
    places = {value: place for place, value in enumerate(survivors, 1)}
    if len(places) < len(survivors):
        yield "D7", f"{collections.Counter(survivors).most_common(1)} is in {ops[0].words[1]!r}"
    last_kept: dict[int | None, float] = {op.epoch: op.sent for op in ops if op.epoch and op.words[2] in places}
    for op in ops:
        place = places.get(op.words[2])
        if op.is_durable and not place:
            yield "B1", f"{op} is gone"
        elif place and (op.is_lost or op.is_refused):
            yield "B3" if op.is_lost else "D3", f"{op} took effect"
        elif place and op.is_ok and place != op.reply:
            yield "B4", f"{op} ended at {place}"
        elif op.is_ok and not place:
            yield "B2", f"{op} is gone, unlike a later write" if last_kept.get(op.epoch, 0) > op.replied else None


def findings(record: Record, notes: list[dict[str, Any]]) -> Iterator[Finding]:
    demands = [note for note in notes if note["kind"] == "must serve"]
    for key in [key for key in record.by_key if key.endswith(NAME)]:
        ops, lists = record.by_key[key], [audit.replies[whole(key)] for audit in record.audits(whole(key))]
        if not lists:
            continue
        yield from fates(ops, lists[0])
        yield "D18", f"the replicas of {key!r} differ" if any(it != lists[0] for it in lists) else None
        # Beside splits, scenarios also recover shards, which leaves no fates, and stop a majority just after a demand.
        survivors = set(lists[0]) if notes and notes[0].get("has_splits") else set()
        kept = sorted(op.replied for op in ops if op.is_durable or (op.is_ok and op.words[2] in survivors))
        for note in demands:
            since, until = note["since"] - record.origin, note["at"] - record.origin
            # The scenario waits for only a few shards, so a gap that is open when it goes on counts to its end.
            times = [since, *(it for it in kept if since < it < until), next((it for it in kept if it > until), until)]
            if survivors and len(times) > 2 and times[-2] > until - SERVING_S:
                times.pop()
            if (gap := max(later - earlier for earlier, later in itertools.pairwise(times))) > note["bound"]:
                yield note["promise"], f"{key!r} kept no write for {gap:.2f} s, after {since:.2f}"
