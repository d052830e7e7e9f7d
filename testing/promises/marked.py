"""Clients that send each command between two marks, and what the judge can tell of such a command's fate.

The marks give the command's epoch, and bounds on its index. The audit asks where each epoch was cut.
"""

import asyncio
import collections
import marshal
import math
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import load

SUFFIX = ".marked"
OWN = b"own-"
"""In the keys that have rules of their own, and that the feed's rules leave alone."""
REFUSALS = "MOVED", "ASK", "TRYAGAIN", "CLUSTERDOWN", "DISKFULL", "OOM"
Words = tuple[bytes, ...]
Batch = tuple[str, str, int, float, list[Words], list[Any], list[float]]
"""As in `wire.py`."""
Finding = tuple[str, str | None]
"""A promise that was tested, and how it was broken, if it was."""


def place(receipt: Any) -> tuple[int, int] | None:
    """The epoch and the index, unless the reply is an error."""
    if not isinstance(receipt, bytes):
        return None
    _, _, epoch, index = receipt.split(b"-")
    return int(epoch), int(index)


class MarkedLoad(load.Load):
    """A process of such clients. Its batches are kept apart from those that `history.py` reads."""

    async def call(self, shard: load.Shard, client: Any, words: Words, patience: float, is_pinned: bool = False) -> Any:
        """Returns the three replies, or None if any is missing or an error."""
        node = shard.node(is_pinned)
        if await client.reach(node):
            done = shard.send(client, node, [shard.mark, words, shard.mark])
            await asyncio.wait([done], timeout=patience)
            if done.done() and len(replies := done.result()) == 3 and not any(isinstance(it, str) for it in replies):
                return replies
        await asyncio.sleep(0.02)
        return None

    async def sync(self, shard: load.Shard, client: Any, mark: bytes) -> None:
        await self.ask(shard, client, [(b"ED.SYNC", shard.tag, mark)], 0.25)

    def listing(self, shard: load.Shard) -> list[Words]:
        """The commands that read everything back."""
        raise NotImplementedError

    def audit_of(self, shard: load.Shard) -> list[list[Words]]:
        last = [max(receipts, key=lambda it: place(it) or (0, 0)) for receipts in list(shard.receipts.values())]
        fates: list[Words] = [(b"ED.FATE", shard.tag, receipt) for receipt in last]
        return [fates, self.listing(shard)] if self.audits == 1 else [self.listing(shard)]

    async def save(self, path: str) -> None:
        await asyncio.to_thread(Path(path).with_suffix(SUFFIX).write_bytes, marshal.dumps(self.batches))

    async def sleep_until(self, moment: float) -> None:
        await asyncio.sleep(max(0.0, moment - time.monotonic()))


@dataclass
class Op:
    """A command that was sent between two marks."""

    role: str
    node: str
    shard: int
    words: Words
    sent: float
    replied: float
    """Infinite unless the command succeeded."""
    reply: Any
    """An error if it is a `str`."""
    epoch: int | None = None
    is_durable: bool = False
    is_lost: bool = False
    """Known to be so, if it changed anything. A command may be neither durable nor lost."""

    @property
    def is_ok(self) -> bool:
        return not isinstance(self.reply, str)

    @property
    def is_refused(self) -> bool:
        return isinstance(self.reply, str) and self.reply.startswith((*REFUSALS, "LOST"))

    @property
    def is_unknown(self) -> bool:
        return not self.is_ok and not self.is_refused

    def __str__(self) -> str:
        fate = "durable" if self.is_durable else "lost" if self.is_lost else "unsettled"
        return (
            f"[{self.sent:.4f}..{self.replied:.4f} {self.role} to {self.node}, epoch {self.epoch}, {fate}: "
            f"{b' '.join(self.words).decode()} -> {str(self.reply)[:70]}]"
        )


@dataclass
class Listing:
    """One audit's reply to each of its commands."""

    node: str
    shard: int
    sent: float
    is_restored: bool
    replies: dict[Words, Any]


class Record:
    """What the marked clients saw. Its times count from `origin`."""

    def __init__(
        self, batches: list[Batch], origin: float = 0, restored_at: float = math.inf, has_durable_queues: bool = False
    ) -> None:
        self.has_durable_queues = has_durable_queues
        self.listings: list[Listing] = []
        self._kept: dict[tuple[int, int], int] = {}
        """By shard and epoch: the last index that is known to be durable."""
        self._cuts: dict[tuple[int, int], int] = {}
        self._synced: dict[bytes, float] = {}
        """By mark: when the last sync from it that succeeded was sent."""
        self.origin = origin
        batches = sorted(batches, key=lambda batch: batch[3])
        for batch in batches:
            self._learn(batch, is_restored=batch[3] > restored_at)
        self.by_key: dict[bytes, list[Op]] = collections.defaultdict(list)
        self.batches = [batch for batch in batches if batch[3] < restored_at]
        for op in self._ops(self.batches):
            self.by_key[next(word for word in op.words if word.startswith(b"{"))].append(op)

    def audits(self, words: Words) -> list[Listing]:
        """The listings that have this command, apart from those of a restored cluster."""
        return [it for it in self.listings if words in it.replies and not it.is_restored]

    def _learn(self, batch: Batch, is_restored: bool) -> None:
        client, node, shard, sent, commands, replies, _ = batch
        is_whole = len(replies) == len(commands) and not any(isinstance(reply, str) for reply in replies)
        if client.endswith("auditor") and is_whole and commands[0][0] != b"ED.FATE":
            listed = dict(zip(commands, replies, strict=True))
            self.listings.append(Listing(node, shard, sent - self.origin, is_restored, listed))
        for words, reply in zip(commands, replies, strict=False):
            if words[0] == b"ED.SYNC" and isinstance(reply, bytes):
                self._synced[words[2]] = sent
            elif words[0] == b"ED.FATE" and reply == b"DURABLE" and (asked := place(words[2])):
                self._kept[shard, asked[0]] = asked[1]
            elif isinstance(reply, str) and reply.startswith("LOST"):
                epoch, index = map(int, reply.split()[1:3])
                self._kept[shard, epoch] = self._cuts[shard, epoch] = index

    def _ops(self, batches: list[Batch]) -> Iterator[Op]:
        for client, node, shard, sent, commands, replies, times in batches:
            if len(commands) != 3 or commands[0][0] != b"ED.MARK":
                continue
            padded: list[Any] = [*replies, *["UNKNOWN no reply"] * 3]
            first, reply, last = padded[:3]
            replied = math.inf if isinstance(reply, str) else times[1]
            role = client.partition(".")[2]
            op = Op(role, node, shard, commands[1], sent - self.origin, replied - self.origin, reply)
            before, after = place(first), place(last)
            if op.is_ok and before:
                op.is_durable = self._synced.get(first, 0) > replied
                if after and before[0] == after[0]:
                    op.epoch = before[0]
                    op.is_durable |= after[1] <= self._kept.get((shard, op.epoch), -1)
                    op.is_lost = before[1] >= self._cuts.get((shard, op.epoch), math.inf)
            if self.has_durable_queues and op.is_ok and any(b"}q-" in word for word in op.words):
                op.is_durable = True
            yield op
