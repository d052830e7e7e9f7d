"""A snapshot: a shard's data at one place in its feed, made while the shard goes on changing.

A scan sees each key at a different moment, and may see puts that will be lost. So the steps are:

1. Note the feed's durable end, mark the shard, and read every key.
2. Sync from the mark, which makes all that was read durable. Start over if the leader has changed.
3. Replay the feed from the noted place up to the sync, and apply each read at its receipt's index. A key is exact from
   its last read on.

A `copy` takes its source's value, which may not be exact yet, or not be followed. Its target is then read again, in
another round of the same steps. If the rounds do not end, the leader is asked for a frozen snapshot.
Removing the last element of a half-read key ends the key's expiry, so the expiry is read last.
"""

import math
from collections.abc import Callable, Iterable, Sequence
from typing import TYPE_CHECKING, Any, NamedTuple

from ._call import Call
from ._changes import Cursor, Record, ShardCopy, Type, pairs, parse_entry_id, with_each
from ._commands import ed_call, marked_call, scored, unchanged
from ._errors import Lost, Rejected
from ._frozen import take_frozen
from ._owners import durable_ends
from ._types import Answer

if TYPE_CHECKING:
    from ._client import AsyncClient

KEYS_AT_ONCE = 200
"""The `COUNT` of a scan of keys. The reads of those keys are one pipeline, which must fit in the socket's buffers."""
ELEMENTS_AT_ONCE = 1000
ROUNDS_BEFORE_FREEZING = 4
"""After so many rounds, the renames are taken to outrun the reads."""

Read = tuple[str, bytes]
"""The next read of one key: a command, and a scan's cursor. The first read of a value has the cursor 0."""
EXPIRY: Read = ("PEXPIRETIME", b"")
SCANS: dict[str, tuple[Type, Callable[[Any], Iterable[Any]]]] = {
    "HSCAN": ("hash", pairs),
    "ZSCAN": ("zset", scored),
    "SSCAN": ("set", list),
    "ED.LSCAN": ("list", pairs),
    "ED.XSCAN": ("stream", lambda entries: [(parse_entry_id(id_), pairs(words)) for id_, words in entries]),
}
"""Each scan's type, and the elements in the words of its reply."""
AFTER_WRONG_TYPE: dict[str, Read] = dict(zip(["ED.GET", *SCANS], [*((scan, b"0") for scan in SCANS), EXPIRY]))
"""A key's type is found by trying each in turn. If none fits, the key has been replaced, and the feed has its value."""


async def take_snapshot(
    client: "AsyncClient", slots: range, prefixes: Sequence[bytes], check_open: Callable[[], None]
) -> tuple[ShardCopy, Cursor] | None:
    """Returns the data of the shard that has `slots`, and the place in the feed that the data is of. Returns None if no
    shard has exactly those slots.

    A thread cannot be cancelled, so `check_open` is called between steps, and may raise.
    """
    while True:
        [start] = await durable_ends(client, [slots])
        if start is None:
            return None
        attempt = Attempt(client, start, prefixes, check_open)
        try:
            if await attempt.run():
                return attempt.copy, attempt.cursor
        except Lost:
            pass
        except Rejected as error:
            if str(error).startswith("SPLIT"):
                continue
            # A recovery may have ended the history that the attempt's mark and stream were of.
            [end] = await durable_ends(client, [slots])
            if end and end.stream == attempt.cursor.stream:
                raise


class Found(NamedTuple):
    """The reply to one read of `key`, which is of the log index `log_index`."""

    log_index: int
    key: bytes
    read: Read
    reply: Any


class Attempt:
    def __init__(
        self,
        client: "AsyncClient",
        cursor: Cursor,
        prefixes: Sequence[bytes] = (b"",),
        check_open: Callable[[], None] = lambda: None,
    ) -> None:
        self._client, self._prefixes, self._check_open, self.copy = client, prefixes, check_open, ShardCopy()
        self.cursor = cursor
        """The last change that has been applied to `copy`."""
        self._found: list[Found] = []
        """The reads that have not been applied to `copy` yet."""
        self._copied: set[bytes] = set()
        """The keys of `copy` that got their values from an inexact key, and have not been read since."""
        self._half_read: set[bytes] = set()
        """The keys of `copy` that have had only some of their reads."""

    async def run(self) -> bool:
        """Returns False if the leader has changed, which a scan's cursor may not survive."""
        mark = await self._client.mark(self.cursor.stream)
        await self._read_every_key()
        rounds = 0
        while True:
            synced = await self._client.sync(mark)
            if synced.epoch != mark.epoch:
                return False
            await self._replay(synced.index, rounds == 0)
            if not self._copied:
                return True
            rounds += 1
            is_outrun = rounds % ROUNDS_BEFORE_FREEZING == 0
            if is_outrun and (frozen := await take_frozen(self._client, self.cursor.stream, self._prefixes)):
                self.copy, self.cursor = frozen
                return True
            await self._read(self._copied)

    async def _read_every_key(self) -> None:
        cursor, only = b"0", with_each(b"FEED", self._prefixes)
        while True:
            self._check_open()
            scan = Call(["ED.SCAN", self.cursor.stream, cursor, "COUNT", KEYS_AT_ONCE, *only], _page)
            cursor, keys = await self._client._run(scan)
            await self._read(keys)
            if cursor == b"0":
                return

    async def _read(self, keys: Iterable[bytes]) -> None:
        """Reads `keys` completely. The keys' reads are pipelined."""
        reads: dict[bytes, Read] = dict.fromkeys(sorted(keys), ("ED.GET", b"0"))
        while reads:
            self._check_open()
            calls = {key: _call(key, *read) for key, read in reads.items()}
            await self._client._router.run(list(calls.values()))
            # Large values may not all come within one timeout. Ask again for the rest, as long as some have come.
            answered = {key: call for key, call in calls.items() if not call.is_pending()}
            for key, call in (answered or calls).items():
                command, _ = read = reads.pop(key)
                if isinstance(call.outcome, Rejected) and str(call.outcome).startswith("WRONGTYPE"):
                    reads[key] = AFTER_WRONG_TYPE[command]
                    continue
                answer = call.result()
                self._found.append(Found(answer.receipt.index, key, read, answer.value))
                if read != EXPIRY:
                    cursor = b"0" if command == "ED.GET" else answer.value[0]
                    reads[key] = EXPIRY if cursor == b"0" else (command, cursor)

    async def _replay(self, index: int, is_first_round: bool) -> None:
        """Applies the reads, and the feed at least up to `index`.

        In the first round, any key may be one that the scan has missed, and so is inexact.
        """
        # The sort is stable, so reads at one index stay in order.
        self._found.sort(key=lambda found: found.log_index)
        self._found.reverse()
        while batch := await self._client._changes_after(self.cursor, self._prefixes):
            for change in batch.changes:
                self._apply_reads_before(change.id.log_index)
                if change.op == "copy":
                    is_inexact = is_first_round or change.source in self._copied or change.source in self._half_read
                    (self._copied.add if is_inexact else self._copied.discard)(change.key)
                elif change.id in batch.rereads:
                    self._copied.add(change.key)
                self.copy.apply(change)
            self.cursor = self.cursor._replace(id=batch.last)
            # A reply may end inside a heavy entry. Only a later entry, or nil, shows that one is complete.
            if self.cursor.id.log_index > index:
                break
        self._apply_reads_before(math.inf)

    def _apply_reads_before(self, index: float) -> None:
        while self._found and self._found[-1].log_index < index:
            _, key, (command, cursor), reply = self._found.pop()
            if cursor == b"0":
                self.copy.pop(key, None)
                self._copied.discard(key)
            self._half_read.discard(key)
            match command, reply:
                case "ED.GET", bytes():
                    self.copy[key] = Record("string", reply)
                case _, (following, words) if command in SCANS:
                    if following != b"0":
                        self._half_read.add(key)
                    type_, elements = SCANS[command]
                    # A stream exists without entries too. If the key is missing instead, its expiry says so.
                    if words or type_ == "stream":
                        self.copy._elements(key, type_).update(elements(words))
                case "PEXPIRETIME", -2:
                    self.copy.pop(key, None)
                case "PEXPIRETIME", _ if key in self.copy:
                    self.copy[key].expires_at = None if reply < 0 else reply


def _call(key: bytes, command: str, cursor: bytes) -> Call[Answer[Any]]:
    if command == "ED.GET":
        return ed_call([command, key], unchanged, writes=False)
    if command == "PEXPIRETIME":
        return marked_call([command, key], int, writes=False)
    return marked_call([command, key, cursor, "COUNT", ELEMENTS_AT_ONCE], _page, writes=False)


def _page(reply: Any) -> tuple[bytes, list[bytes]]:
    cursor, words = reply
    return cursor, list(words)
