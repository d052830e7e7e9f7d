"""Clients whose receipts, streams and scans are older than a split, and the rules for what they were told.

They write the lists of `busy.py` to slots that begin in four shards, and that splits then part. A *chain* takes one
mark, and from then on syncs from the receipt that its last sync gave, with a key of any slot that the mark stood for.
"""

import asyncio
import collections
import dataclasses
import itertools
import json
import time
import zlib
from collections.abc import Coroutine, Iterator
from typing import Any

import busy
import load
import pipelines
import stock
from load import slot_of
from marked import Finding, Op, Record, Words

TITLES = {
    "V1": "an old receipt's sync covers every part",
    "V2": "an old receipt is exact with either half",
    "V3": "a feed's consumer follows a split",
    "V4": "a scan across a split misses no key",
    "V5": "a slot never returns to an earlier shard",
    "C3": "Python's feed reader keeps an exact copy",
}
SLOTS, TAGS_IN_A_SHARD = 16384, 6
COPIER = dataclasses.replace(pipelines.CLIENT, command=[*pipelines.CLIENT.command[:-1], f"{pipelines.HERE}/copier.py"])
Digest = tuple[int, int]


def more_tags(shards: int, of_shards: int) -> list[bytes]:
    """Further hash tags in each of the first `shards`."""

    def in_shard(shard: int) -> Iterator[bytes]:
        tags = (b"{city%d}" % it for it in itertools.count())
        return itertools.islice((it for it in tags if slot_of(it) * of_shards // SLOTS == shard), TAGS_IN_A_SHARD - 1)

    return [tag for shard in range(shards) for tag in in_shard(shard)]


def digest(values: list[bytes]) -> Digest:
    return len(values), zlib.crc32(b" ".join(values))


class SplitLoad(busy.BusyLoad):
    def workers(self) -> Iterator[Coroutine[Any, Any, None]]:
        yield from super().workers()
        for shard in self.shards[:4]:
            yield from (self._chain(shard, renewal) for renewal in (0, 0.01, 0.1))
        yield from (self._ask_fates() for _ in range(2))
        if self.plan.first_streams:
            yield from (self._consume(pause) for pause in (0.05, 2))
            yield from (self._copy(order) for order in ("stay", "reopen", "restart"))

    def _tell(self, kind: str, **fields: Any) -> None:
        self.batches.append((kind, "", 0, time.monotonic(), [], [fields], []))

    async def _family(self, shard: load.Shard, client: Any) -> list[load.Shard]:
        """The tags that every earlier receipt of this tag stands for."""
        replies = await self.ask(shard, client, [(b"ED.SLOTS", shard.tag)], 0.5)
        return [it for it in self.shards if replies and replies[0][1] <= slot_of(it.tag) <= replies[0][2]]

    async def _chain(self, shard: load.Shard, renewal: float) -> None:
        client, luck = self.client("chain"), shard.random
        while self.is_running:
            if not (marks := await self.ask(shard, client, [shard.mark], 0.5)):
                continue
            links = [(marks[0], time.monotonic())]
            family = await self._family(shard, client)
            while family and self.is_running and luck.random() >= renewal:
                link, via = luck.choice(links) if luck.random() < 0.1 else links[-1], luck.choice(family)
                (receipt, since), sent = link, time.monotonic()
                if replies := await self.ask(via, client, [(b"ED.SYNC", via.tag, receipt)], 0.5):
                    reply, tags = replies[0], [it.tag for it in family]
                    self._tell("link", tags=tags, via=via.tag, receipt=receipt, since=since, sent=sent, reply=reply)
                    if isinstance(reply, str) and not reply.startswith("LOST"):
                        break
                    if link is links[-1]:
                        is_lost = isinstance(reply, str)
                        links.append((reply.split()[3].encode(), time.monotonic()) if is_lost else (reply, since))
                await asyncio.sleep(0.03)

    async def _ask_fates(self) -> None:
        client, luck = self.client("fate"), self.shards[0].random
        made: list[tuple[Words, list[Any], list[load.Shard]]] = []
        while self.is_running:
            words = busy.push(shard := luck.choice(self.shards))
            if await client.reach(node := shard.leader):
                written = shard.send(client, node, [shard.mark, words, shard.mark])
                slots = client.send(node, shard.number, [(b"ED.SLOTS", shard.tag)])
                await asyncio.wait([slots], timeout=0.25)
                replies = written.result() + slots.result() if slots.done() else []
                if len(replies) == 4 and not any(isinstance(it, str) for it in replies):
                    _, first, last, _ = replies[3]
                    made.append((words, replies, [it for it in self.shards if first <= slot_of(it.tag) <= last]))
            for (_, key, value), (before, _, after, _), family in luck.sample(made[-200:], min(2, len(made))):
                via = luck.choice(family)
                if fates := await self.ask(via, client, [(b"ED.FATE", via.tag, it) for it in (before, after)], 0.1):
                    self._tell("fate", key=key, value=value, via=via.tag, marks=[before, after], fates=fates)

    async def _consume(self, pause: float) -> None:
        """Follows the lists from the start of the four streams, and finds each stream's leader by MOVED."""
        client, nodes = self.client("consumer"), list(self.plan.ports)
        prefixes = [word for it in self.shards for word in (b"PREFIX", it.tag + busy.NAME)]
        copies: dict[bytes, list[bytes]] = {it.tag + busy.NAME: [] for it in self.shards}
        streams = {name: (b"0", nodes[0]) for name in self.plan.first_streams}
        is_whole, is_caught_up, stopped = True, False, time.monotonic()
        while (began := time.monotonic()) < stopped + 8 and not is_caught_up:
            stopped = began if self.is_running else stopped
            is_caught_up = began > stopped + pause + 1.5
            for name, (place, node) in list(streams.items()):
                reply: Any = "no reply"
                if await client.reach(node):
                    done = client.send(node, 0, [(b"XREAD", *prefixes, b"STREAMS", name, place)])
                    self.batches.pop()
                    await asyncio.wait([done], timeout=0.2)
                    reply = done.result()[0] if done.done() and done.result() else reply
                is_caught_up &= reply is None
                if isinstance(reply, list):
                    for place, fields in load.feed_entries(reply):
                        if (change := dict(zip(fields[::2], fields[1::2], strict=True)))[b"op"] != b"skip":
                            copies[change[b"key"]].append(change[b"value"])
                        streams[name] = place, node
                elif reply and reply.startswith(("SPLIT", "STALE")):
                    del streams[name]
                    place, halves = load.halves(reply) if reply.startswith("SPLIT") else (b"0-0", [])
                    is_whole &= place != b"0-0"
                    for half, slots in halves:
                        if place != b"0-0" and any(slot_of(it.tag) in slots for it in self.shards):
                            streams[half] = place, node
                elif reply:
                    streams[name] = place, self.named_by(reply) or self.shards[0].random.choice(nodes)
            await asyncio.sleep(pause if self.is_running else 0.01)
        digests = {key.decode(): digest(values) for key, values in copies.items()}
        self._tell("copy", promise="V3", digests=digests, is_last=is_whole, problem="")

    async def _copy(self, order: str) -> None:
        puppet, keys = stock.Puppet(COPIER, self, []), " ".join((it.tag + busy.NAME).decode() for it in self.shards)
        try:
            is_last = False
            while not is_last:
                is_last = not self.is_running
                await asyncio.sleep(self.shards[0].random.uniform(0.5, 1))
                if not (answer := await puppet.ask("finish" if is_last else order, keys)).startswith("error"):
                    self._tell("copy", promise="C3", is_last=is_last, **json.loads(answer))
                elif is_last:
                    self._tell("copy", promise="C3", is_last=True, digests={}, problem=answer)
        finally:
            await puppet.end()


def chains(links: list[dict[str, Any]], lost: list[tuple[Op, float]], origin: float) -> Iterator[Finding]:
    """`lost` has each lost write, and a time at which its epoch still served. Counts only the syncs that had to report
    a loss although their own key's slot had none."""
    by_tag: dict[bytes, list[tuple[Op, float]]] = collections.defaultdict(list)
    for op, alive in lost:
        by_tag[op.words[1].removesuffix(busy.NAME)].append((op, alive))
    for link in links:
        since, sent = link["since"] - origin, link["sent"] - origin
        covered = {tag: op for tag in link["tags"] for op, alive in by_tag[tag] if since < alive and op.replied < sent}
        if covered and isinstance(link["reply"], bytes):
            yield "V1", f"at {sent:.4f}, with a receipt of {since:.4f}, {link} covered {covered.popitem()[1]}"
        elif covered and link["via"] not in covered:
            yield "V1", None


def fate(asked: dict[str, Any], survivors: set[bytes]) -> Iterator[Finding]:
    (before, after), (of_before, of_after) = asked["marks"], asked["fates"]
    if before.rpartition(b"-")[0] == after.rpartition(b"-")[0]:
        is_wrong = str(of_before).startswith("LOST") if asked["value"] in survivors else of_after == b"DURABLE"
        yield "V2", f"the list contradicts {asked}" if is_wrong else None


def copy(told: dict[str, Any], lists: dict[bytes, list[bytes]]) -> Iterator[Finding]:
    """At any time a copy is the start of its list, and in the end all of it."""
    if told["problem"]:
        yield told["promise"], told["problem"]
    for key, (length, checksum) in told["digests"].items():
        survivors = lists[key.encode()]
        is_right = (length, checksum) == digest(survivors if told["is_last"] else survivors[:length])
        yield told["promise"], None if is_right else f"a copy of {key} has {length} of {len(survivors)}, or others"


def owners(record: Record) -> Iterator[Finding]:
    """A child's number is above its parent's. Counts each move of a slot."""
    spans: dict[int, dict[int, tuple[float, float]]] = collections.defaultdict(dict)
    """By tag and shard: the first reply, and the last request that was answered."""
    for client, _, tag, sent, commands, replies, times in record.batches:
        if client.endswith("busy-writer") and replies and isinstance(replies[0], bytes):
            shard = int(replies[0].split(b"-")[1])
            spans[tag][shard] = min(times[0], spans[tag].get(shard, times)[0]), sent
    for tag, by_shard in spans.items():
        for (parent, (_, last)), (child, (first, _)) in itertools.pairwise(sorted(by_shard.items())):
            problem = f"shard {parent} served tag {tag} at {last - record.origin:.4f}, after shard {child}"
            yield "V5", problem if last > first else None


def findings(record: Record, notes: list[dict[str, Any]]) -> Iterator[Finding]:
    told: dict[str, list[Any]] = collections.defaultdict(list)
    for kind, _, _, _, _, replies, _ in record.batches:
        if kind in ("link", "fate", "copy"):
            told[kind] += replies
    keys = [key for key in record.by_key if key.endswith(busy.NAME)] if told else []
    lists = {key: it.replies[busy.whole(key)] for key in keys for it in record.audits(busy.whole(key))[:1]}
    if not lists or len(lists) < len(keys):
        return
    survivors, lost = {value for values in lists.values() for value in values}, []
    for key in keys:
        alive = {op.epoch: op.sent for op in record.by_key[key] if op.epoch}
        gone = [op for op in record.by_key[key] if op.is_ok and op.words[2] not in survivors]
        lost += [(op, alive.get(op.epoch or 0, op.sent)) for op in gone]
    yield from chains(told["link"], lost, record.origin)
    yield from owners(record)
    for asked in told["fate"]:
        yield from fate(asked, survivors)
    for it in told["copy"]:
        yield from copy(it, lists)
    kinds = {note["kind"] for note in notes}
    for it in told["link"] + told["fate"]:
        for reply in map(str, it.get("fates") or [it["reply"]]):
            if reply.startswith("ERR") and "recovery" not in kinds:
                yield "V2", f"a receipt was not accepted: {it}"
            elif reply.startswith("LOST") and "lossless" in kinds:
                yield "D5", f"a loss was reported: {it}"
