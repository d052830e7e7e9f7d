"""A reader of every shard's durable changes, which keeps its place.

Each shard is on the line to its leader. When a line gives a shard back, a task reads once with `XREAD`. The shard then
joins a line again.

Splits must leave each slot followed exactly once. A shard that is followed has a claim. A cursor does not say which
slots it covers, so each range of slots is looked after: its leader names the streams that the range has been in. If
one of those is claimed, the range is left with that claim. Otherwise its shard begins with a snapshot. A claim that
cannot go on has its ranges looked after again.

A cursor moves past an event, and its shard goes on, only when the caller takes the event. So the position never runs
ahead of the caller, and a slow caller costs one event of memory for each shard.
"""

import threading
from collections import deque
from collections.abc import Awaitable, Callable, Iterable, Sequence
from dataclasses import dataclass, field
from functools import partial
from typing import TYPE_CHECKING, Self

from ._changes import Batch, Changes, Cursor, FeedId, FeedPosition, Snapshot, Split
from ._errors import Rejected
from ._line import Line
from ._owners import Owner, look_for, owners_in
from ._runtime import Semaphore, Work
from ._snapshot import take_snapshot
from ._types import Data, encode

if TYPE_CHECKING:
    from ._client import AsyncClient

MAX_SNAPSHOTS = 4
"""The most snapshots in memory at once."""
REDIAL_AFTER = 0.05
"""The pause after a line has failed. If only lines fail, the feed polls this often."""

Prefixes = Data | Iterable[Data]
Step = tuple[Changes | Snapshot | Split, dict[int, Cursor]]
"""An event, and the cursors of its shards after the event."""


@dataclass
class Claim:
    stream: str = ""
    """Empty until the shard's snapshot has been made."""
    ranges: list[range] = field(default_factory=list)


class AsyncFeed:
    """A reader of durable changes, for one caller at a time. No failover can erase anything in an event.

    To handle each change exactly once, save `position` together with the effects of each event. A feed keeps a
    connection busy for each node until it is closed.
    """

    def __init__(
        self, client: "AsyncClient", position: FeedPosition, shards: Iterable[int] | None, prefixes: Prefixes
    ) -> None:
        self._client, self._cursors, runtime = client, dict(position.cursors), client._runtime
        self._wanted = None if shards is None else set(shards)
        if self._wanted == set():
            raise Rejected("this feed follows no shard")
        self._prefixes = [encode(it) for it in ([prefixes] if isinstance(prefixes, Data) else prefixes)] or [b""]
        self._ready: deque[tuple[Step | Exception, Semaphore | None]] = deque()
        """Each with what to release once the caller has taken it."""
        self._ready_count, self._snapshots = runtime.semaphore(0), runtime.semaphore(MAX_SNAPSHOTS)
        self._is_closed = False
        self._lock = threading.RLock()
        self._interrupts: dict[object, Callable[[], object]] = {}
        self._joining: dict[str, list[int]] = {}
        """For each leader that has a line, the shards that are about to join it."""
        self._claims = {shard: Claim(it.stream) for shard, it in sorted(self._cursors.items()) if self._wants(shard)}
        ranges = dict(enumerate(client._map.slots().ranges))
        # No line begins before it has all of its shards.
        with self._lock:
            for shard in self._claims:
                self._follow(shard)
            by_leader: dict[str | None, list[range]] = {}
            for shard, slots in ranges.items():
                if shard in self._claims:
                    by_leader.setdefault(client._map.shards[shard].leader, []).append(slots)
                elif self._wants(shard):
                    self._look_after([slots])
            for of_leader in by_leader.values():
                self._spawn(partial(self._look_after_together, of_leader))
            for shard in (self._wanted or set()) - ranges.keys() - self._claims.keys():
                self._insist(partial(self._find, shard))

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        self.close()

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> Changes | Snapshot | Split:
        if event := await self.next():
            return event
        raise StopAsyncIteration

    @property
    def position(self) -> FeedPosition:
        """The position after the last event that was returned.

        The position also moves past the changes of other keys. So a reader of quiet keys should give `next` a timeout,
        and save the position then too.
        """
        return FeedPosition(dict(self._cursors))

    async def next(self, timeout: float | None = None) -> Changes | Snapshot | Split | None:
        """Waits for the next event of any shard. Returns None after `timeout` seconds, or once the feed is closed.

        An error is of one shard, and leaves the feed usable: call again to go on. `Unavailable` means that the shard
        has not served for the client's `timeout`. `Rejected` means that `feed.keep` is 0, or that `feed_keys` leaves
        out some of the reader's keys, or if it says `STALE`, that the shard changed by more than `feed.keep` while a
        snapshot was being made.
        """
        if self._is_closed or not await self._ready_count.acquire(timeout) or self._is_closed:
            return None
        with self._lock:
            step, taken = self._ready.popleft()
        try:
            if isinstance(step, Exception):
                raise step
            event, cursors = step
            self._cursors.update(cursors)
            return event
        finally:
            if taken:
                taken.release()

    def close(self) -> None:
        """Stops following."""
        with self._lock:
            self._is_closed = True
            for interrupt in self._interrupts.values():
                interrupt()
            for semaphore in (self._ready_count, *(taken for _, taken in self._ready if taken)):
                semaphore.release()

    def _spawn(self, work: Callable[[], Work]) -> None:
        async def run() -> None:
            try:
                await work()
            except Exception as error:  # noqa: BLE001 (`next` keeps raising it, since the task's shards have stopped)
                while not self._is_closed:
                    await self._offer([error])
            finally:
                with self._lock:
                    del self._interrupts[work]

        with self._lock:
            if not self._is_closed:
                self._interrupts[work] = self._client._runtime.spawn(run())

    def _insist(self, attempt: Callable[[], Awaitable[None]]) -> None:
        """Repeats `attempt` in a task, until it succeeds. The caller is given each error."""

        async def repeat() -> None:
            while not self._is_closed:
                try:
                    return await attempt()
                except Exception as error:  # noqa: BLE001 (`next` raises it)
                    await self._offer([error])

        self._spawn(repeat)

    def _wants(self, shard: int) -> bool:
        return self._wanted is None or shard in self._wanted

    async def _find(self, shard: int) -> None:
        if not await look_for(self._client, shard):
            raise Rejected(f"this cluster has no shard {shard}")
        self._look_after([self._client._map.slots().ranges[shard]])

    def _look_after(self, ranges: Iterable[range]) -> None:
        for slots in ranges:
            self._insist(partial(self._claim_all, [slots]))

    async def _look_after_together(self, ranges: Sequence[range]) -> None:
        """Spares a feed that goes on from a position a thread for each shard."""
        try:
            await self._claim_all(ranges)
        except Exception:  # noqa: BLE001 (each range's own task reports its error)
            self._look_after(ranges)

    async def _claim_all(self, ranges: Sequence[range]) -> None:
        for slots, owner in zip(ranges, await owners_in(self._client, ranges)):
            await self._claim(slots, owner)

    async def _claim(self, slots: range, owner: Owner) -> None:
        """Leaves `slots` with the claims that cover them, or else makes those claims."""
        self._look_after(owner.rest_of(slots))
        if not self._wants(owner.shard):
            return await self._report_unfollowed(owner.shard)
        with self._lock:
            former = (it for it in self._claims.values() if it.stream in owner.former_streams)
            if claim := self._claims.get(owner.shard) or next(former, None):
                claim.ranges.append(owner.slots)
            else:
                self._claims[owner.shard] = Claim(ranges=[owner.slots])
                self._insist(partial(self._offer_snapshot, owner))

    def _release(self, shard: int) -> None:
        with self._lock:
            self._look_after(self._claims.pop(shard).ranges)

    def _follow(self, shard: int) -> None:
        if not self._is_closed and not self._join_line(shard):
            self._insist(partial(self._recover, shard))

    def _join_line(self, shard: int) -> bool:
        """Returns False if the shard has no known leader."""
        if not (leader := self._client._map.shards[self._client.shard_of(self._cursors[shard].stream)].leader):
            return False
        with self._lock:
            if leader not in self._joining:
                self._spawn(partial(self._run_line, leader))
            self._joining.setdefault(leader, []).append(shard)
        return True

    async def _run_line(self, leader: str) -> None:
        """Ends when the line has no shard left."""
        line = Line(self._client, leader, self._prefixes)
        try:
            while not self._is_closed:
                with self._lock:
                    for shard in self._joining.pop(leader):
                        line.add(shard, self._cursors[shard])
                    if not line.shards:
                        return
                    self._joining[leader] = []
                await self._take_reply(line)
        finally:
            await line.close()

    async def _take_reply(self, line: Line) -> None:
        batches = await line.read(self._cursors)
        if line.has_failed:
            await self._client._runtime.sleep(REDIAL_AFTER)
        for shard, batch in batches.items():
            if not batch:
                self._insist(partial(self._recover, shard))
        await self._offer_batches({shard: batch for shard, batch in batches.items() if batch})

    async def _recover(self, shard: int) -> None:
        """Reads once without a line, and goes on as the answer says."""
        try:
            batch = await self._client._changes_after(self._cursors[shard], self._prefixes)
        except Rejected as error:
            if str(error).startswith("SPLIT"):
                return await self._cross(shard, str(error).split())
            if str(error).startswith("STALE"):
                return self._release(shard)
            raise
        if batch and batch.rereads:
            return self._release(shard)
        await self._offer_batches({shard: batch} if batch else {})
        self._follow(shard)

    async def _cross(self, shard: int, words: Sequence[str]) -> None:
        """Goes on with both halves of `shard`, after the error `SPLIT`: from the split, or else with snapshots."""
        start, halves = FeedId.parse(words[1]), {}
        for stream, number, slots in (words[2:5], words[5:8]):
            first, last = map(int, slots.split("-"))
            halves[int(number)] = Claim(stream, [range(first, last + 1)])
        parent, child = halves
        event = Split(shard, child, halves[child].ranges[0])
        with self._lock:
            if start == (0, 0) or parent != shard or child in self._claims:
                return self._release(shard)
            self._claims.update({half: claim for half, claim in halves.items() if self._wants(half)})
        await self._offer([(event, {half: Cursor(claim.stream, start) for half, claim in halves.items()})])
        self._follow(shard)
        if self._wants(child):
            self._follow(child)
        else:
            await self._report_unfollowed(child)

    async def _report_unfollowed(self, child: int) -> None:
        words = f"a split has given some of this feed's keys to shard {child}; name that shard in a feed"
        await self._offer([Rejected(words)])

    async def _offer_snapshot(self, owner: Owner) -> None:
        client, shard = self._client, owner.shard
        await self._snapshots.acquire()
        try:
            if self._is_closed:
                return
            keys, cursor = await take_snapshot(client, client._map.slots().key_in(owner.slots), self._prefixes)
            # Before the check, so that a child that is born after the check finds this claim.
            self._claims[shard].stream = cursor.stream
            if (await owners_in(client, [owner.slots]))[0].slots != owner.slots:
                return self._release(shard)
            await self._offer([(Snapshot(shard, keys), {shard: cursor})])
        finally:
            self._snapshots.release()
        self._follow(shard)

    async def _offer_batches(self, batches: dict[int, Batch]) -> None:
        steps: list[Step] = []
        for shard, batch in batches.items():
            cursor = self._cursors[shard]._replace(id=batch.last)
            if batch.changes:
                steps.append((Changes(shard, batch.changes), {shard: cursor}))
            elif not self._is_closed:
                self._cursors[shard] = cursor
        await self._offer(steps)

    async def _offer(self, steps: Sequence[Step | Exception]) -> None:
        """Waits until the caller has taken `steps`."""
        taken = self._client._runtime.semaphore(0)
        with self._lock:
            if self._is_closed or not steps:
                return
            for step in steps:
                self._ready.append((step, taken if step is steps[-1] else None))
                self._ready_count.release()
        await taken.acquire()
