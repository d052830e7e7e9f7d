"""A snapshot: a shard's data at one place in its feed, made while the shard goes on changing.

A scan sees each key at a different moment, and may see puts that will be lost. So the steps are:

1. Note the feed's durable end, mark the shard, and read every key.
2. Sync from the mark, which makes all that was read durable. Start over if the leader has changed.
3. Apply the feed from the noted place up to the sync. A change says what a key or an element became, so it does no harm
   where the scan had already seen it.

Two things in the feed depend on what a key held before, which the scan may not have seen:

- A `copy` takes its source's value. So its target is read again, in another round of the same steps.
- Removing the last element ends the key's expiry. So the expiry is read last, and applied at its receipt's index.
"""

import math
from collections.abc import Collection, Iterable
from contextlib import suppress
from typing import TYPE_CHECKING, Any

from ._call import Call
from ._changes import Cursor, Record, ShardCopy
from ._commands import ed_call, marked_call, scored, unchanged
from ._errors import Lost, Rejected
from ._types import Answer

if TYPE_CHECKING:
    from ._client import AsyncClient

KEYS_AT_ONCE = 200
"""The `COUNT` of a scan of keys. The reads of those keys are one pipeline, which must fit in the socket's buffers."""
ELEMENTS_AT_ONCE = 1000

Read = tuple[str, bytes]
"""The next read of one key: a command, and the cursor if the command is a scan."""
EXPIRY: Read = ("PEXPIRETIME", b"")
AFTER_WRONG_TYPE: dict[str, Read] = {"ED.GET": ("HSCAN", b"0"), "HSCAN": ("ZSCAN", b"0"), "ZSCAN": EXPIRY}
"""A key's type is found by trying each in turn. If none fits, the key has been replaced, and the feed has its value."""


async def take_snapshot(client: "AsyncClient", shard: int) -> tuple[ShardCopy, Cursor]:
    """Returns the shard's data, and the place in the feed that the data is of."""
    while True:
        attempt = Attempt(client, await client._run(client._feed_end_call(shard)))
        with suppress(Lost):
            if await attempt.run():
                return attempt.copy, attempt.cursor


class Attempt:
    def __init__(self, client: "AsyncClient", cursor: Cursor) -> None:
        self._client, self.copy = client, ShardCopy()
        self.cursor = cursor
        """The last change that has been applied to `copy`."""
        self._expiries: list[tuple[int, bytes, int]] = []
        """The expiries that have been read and not yet applied, each after the log index at which it was read."""

    async def run(self) -> bool:
        """Returns False if the leader has changed, which a scan's cursor may not survive."""
        mark = await self._client.mark(self.cursor.stream)
        await self._read_every_key()
        read_again = None
        while True:
            synced = await self._client.sync(mark)
            if synced.epoch != mark.epoch:
                return False
            read_again = await self._replay(synced.index, read_again)
            if not read_again:
                return True
            await self._read(read_again)

    async def _read_every_key(self) -> None:
        cursor = b"0"
        while True:
            scan = Call(["ED.SCAN", self.cursor.stream, cursor, "COUNT", KEYS_AT_ONCE], _page)
            cursor, keys = await self._client._run(scan)
            await self._read(keys)
            if cursor == b"0":
                return

    async def _read(self, keys: Iterable[bytes]) -> None:
        """Replaces the copy's records of `keys`. The keys' reads are pipelined."""
        reads: dict[bytes, Read] = dict.fromkeys(sorted(keys), ("ED.GET", b""))
        for key in reads:
            self.copy.pop(key, None)
        while reads:
            calls = {key: _call(key, *read) for key, read in reads.items()}
            await self._client._router.run(list(calls.values()))
            for key, call in calls.items():
                command, _ = reads.pop(key)
                if isinstance(call.outcome, Rejected) and str(call.outcome).startswith("WRONGTYPE"):
                    reads[key] = AFTER_WRONG_TYPE[command]
                elif following := self._store(key, command, call.result()):
                    reads[key] = following

    def _store(self, key: bytes, command: str, answer: Answer[Any]) -> Read | None:
        """Keeps what a read found, and returns the key's next read, if any."""
        if command == "PEXPIRETIME":
            self._expiries.append((answer.receipt.index, key, answer.value))
            return None
        if command == "ED.GET":
            if answer.value is not None:
                self.copy[key] = Record("string", answer.value)
            return EXPIRY
        cursor, words = answer.value
        if words and command == "HSCAN":
            self.copy._elements(key, "hash").update(zip(words[::2], words[1::2]))
        elif words:
            self.copy._elements(key, "zset").update(scored(words))
        return EXPIRY if cursor == b"0" else (command, cursor)

    async def _replay(self, index: int, inexact: Collection[bytes] | None) -> set[bytes]:
        """Applies the feed at least up to `index`. The keys that were just read are `inexact`, or if None, all keys.

        Returns the keys that got their values from an inexact key.
        """
        copied: set[bytes] = set()
        self._expiries.sort(reverse=True)
        while changes := await self._client._changes_after(self.cursor, blocks=False):
            for change in changes:
                self._apply_expiries_before(change.id.log_index)
                if change.op == "copy" and (change.source in copied or inexact is None or change.source in inexact):
                    copied.add(change.key)
                self.copy.apply(change)
            self.cursor = self.cursor._replace(id=changes[-1].id)
            if self.cursor.id.log_index >= index:
                break
        self._apply_expiries_before(math.inf)
        return copied

    def _apply_expiries_before(self, index: float) -> None:
        while self._expiries and self._expiries[-1][0] < index:
            _, key, expires_at = self._expiries.pop()
            if record := self.copy.get(key):
                record.expires_at = None if expires_at < 0 else expires_at


def _call(key: bytes, command: str, cursor: bytes) -> Call[Answer[Any]]:
    if command == "ED.GET":
        return ed_call([command, key], unchanged, writes=False)
    if command == "PEXPIRETIME":
        return marked_call([command, key], int, writes=False)
    return marked_call([command, key, cursor, "COUNT", ELEMENTS_AT_ONCE], _page, writes=False)


def _page(reply: Any) -> tuple[bytes, list[bytes]]:
    cursor, words = reply
    return cursor, list(words)
