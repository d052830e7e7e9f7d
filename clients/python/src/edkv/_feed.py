"""A reader of every shard's durable changes, which keeps its place.

Each shard is on the line to its leader. When a line gives a shard back, a task reads once with `XREAD`. The shard then
joins a line again.

Each range of slots is looked after: its leader says whose it is, and `_claims` says whether a stream that is followed
covers that shard. Otherwise the shard begins with a snapshot. A claim that ends has its ranges looked after again.

A cursor moves past an event, and its shard goes on, only when the caller takes the event. So the position never runs
ahead of the caller, and a slow caller costs one event of memory for each shard.
"""

import threading
from collections import deque
from collections.abc import Awaitable, Callable, Iterable, Sequence
from functools import partial
from typing import TYPE_CHECKING, Self

from ._changes import Batch, Changes, Cursor, FeedPosition, ShardCopy, Snapshot, Split
from ._claims import NO_SLOTS, Claim, Claims, Half, halves_in, slots_of
from ._errors import Rejected
from ._line import Line
from ._owners import Owner, exists, last_shard, look_for, owners_in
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
Step = tuple[Changes | Snapshot | Split, dict[int, Cursor | None]]
"""An event, and the cursors of its shards after the event. None takes a shard out of the position."""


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
        self._breakdown: Exception | None = None
        """Why a task could not start. Its shards have stopped, so `next` keeps raising this."""
        self._lock = threading.RLock()
        self._interrupts: dict[object, Callable[[], object]] = {}
        self._joining: dict[str, list[int]] = {}
        """For each leader that has a line, the shards that are about to join it."""
        self._reported: set[int] = set()
        """The unwanted shards that the caller has been told of."""
        self._claims = Claims()
        for shard in filter(self._wants, sorted(self._cursors)):
            self._claims.replace(shard, Claim(unasked=self._cursors[shard].stream))
        ranges = client._map.slots().ranges
        # No line begins before it has all of its shards.
        with self._lock:
            by_leader: dict[str | None, list[int]] = {}
            for shard in self._claims:
                self._follow(shard)
                by_leader.setdefault(self._leader_of(shard), []).append(shard)
            if self._wanted:
                for of_leader in by_leader.values():
                    self._insist(partial(self._ask_extents, of_leader))
                for shard in self._wanted - self._claims.keys():
                    self._insist(partial(self._find, shard))
            else:
                for of_leader in by_leader.values():
                    self._spawn(
                        partial(self._look_after_together, [ranges[it] for it in of_leader if it < len(ranges)])
                    )
                self._look_after(slots for shard, slots in enumerate(ranges) if shard not in self._claims)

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
        snapshot was being made. A feed of named shards also raises it once if some of its keys have gone to another
        shard, or may have, and again and again for a shard that the cluster lacks.
        """
        if self._is_closed or not await self._ready_count.acquire(timeout) or self._is_closed:
            return None
        if self._breakdown:
            self._ready_count.release()
            raise self._breakdown
        with self._lock:
            step, taken = self._ready.popleft()
        try:
            if isinstance(step, Exception):
                raise step
            event, cursors = step
            self._cursors.update({shard: cursor for shard, cursor in cursors.items() if cursor})
            for shard in (shard for shard, cursor in cursors.items() if not cursor):
                self._cursors.pop(shard, None)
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
            if self._is_closed:
                return
            try:
                self._interrupts[work] = self._client._runtime.spawn(task := run())
            except RuntimeError as error:
                task.close()
                self._breakdown = error
                self._ready_count.release()

    def _insist(self, attempt: Callable[[], Awaitable[None]]) -> None:
        """Repeats `attempt` in a task, until it succeeds. The caller is given each error."""

        async def repeat() -> None:
            while not self._is_closed:
                try:
                    return await attempt()
                except Exception as error:  # noqa: BLE001 (`next` raises it)
                    await self._offer([error])

        self._spawn(repeat)

    def _check_open(self) -> None:
        if self._is_closed:
            raise Rejected("the feed is closed")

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
        while True:
            with self._lock:
                if claim := self._claims.covering(owner):
                    return claim.waiting.add(owner.slots)
                unasked = self._claims.unasked_before(owner)
                if unasked is None and self._wants(owner.shard):
                    self._claims.replace(owner.shard, Claim(owner.slots))
                    return self._insist(partial(self._begin_with_snapshot, owner))
            if unasked is None:
                return await self._report_unfollowed(owner.shard)
            await self._extent_of(unasked)

    async def _ask_extents(self, shards: Iterable[int]) -> None:
        """Learns the slots of named shards' streams, while a node still knows them."""
        for shard in shards:
            await self._extent_of(shard)

    async def _extent_of(self, shard: int) -> range:
        """The slots of the claim of `shard`. Empty unless it has one, and they can be known."""
        if not (claim := self._claims.get(shard)):
            return NO_SLOTS
        if stream := claim.unasked:
            slots = await slots_of(self._client, shard, stream, self._prefixes)
            with self._lock:
                claim.slots, claim.unasked = claim.slots or slots, ""
        return claim.slots

    async def _end_claim(self, shard: int) -> None:
        """Ends a claim that cannot go on. The caller first hears of any keys that no snapshot will replace."""
        if not await exists(self._client, shard):
            await self._offer([(Snapshot(shard, ShardCopy()), {shard: None})])
        elif self._wanted:
            await self._report_departed_slots(shard)
        with self._lock:
            self._look_after(self._claims.end(shard))
        if self._wanted:
            self._insist(partial(self._find, shard))

    async def _report_departed_slots(self, shard: int) -> None:
        """Tells the caller of each unwanted shard that has some of the slots of the claim of `shard`, or may have."""
        ranges = [extent] if (extent := await self._extent_of(shard)) else []
        if not ranges and not all(map(self._wants, range(await last_shard(self._client) + 1))):
            words = (
                f"shard {shard} was restored or recovered after this position, and some of its keys may be in other "
                "shards now; check that each shard is named in a feed, and read on or begin without the position"
            )
            await self._offer([Rejected(words)])
        while ranges:
            [owner] = await owners_in(self._client, [slots := ranges.pop()])
            ranges += owner.rest_of(slots)
            if not self._wants(owner.shard):
                await self._report_unfollowed(owner.shard)

    def _leader_of(self, shard: int) -> str | None:
        """A feed may hear of a split before the map does, so this goes by the shard that the map has for the stream."""
        return self._client._map.shards[self._client.shard_of(self._cursors[shard].stream)].leader

    def _follow(self, shard: int) -> None:
        if not self._is_closed and not self._join_line(shard):
            self._insist(partial(self._recover, shard))

    def _join_line(self, shard: int) -> bool:
        """Returns False if the shard has no known leader."""
        if not (leader := self._leader_of(shard)):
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
            if str(error).startswith("STALE"):
                return await self._end_claim(shard)
            return await self._cross(shard, *halves_in(error))
        if batch and batch.rereads:
            return await self._end_claim(shard)
        await self._offer_batches({shard: batch} if batch else {})
        self._follow(shard)

    async def _cross(self, shard: int, parent: Half, child: Half) -> None:
        """Goes on with both halves of `shard`. If the reader was too far behind, each half's cursor is stale."""
        with self._lock:
            claim = self._claims[shard]
            claim.slots, claim.unasked = range(parent.slots.start, child.slots.stop), ""
        if parent.shard != shard or child.shard in self._claims:
            return await self._end_claim(shard)
        await self._offer([(Split(shard, child.shard, child.slots), {shard: parent.cursor, child.shard: child.cursor})])
        if not self._wants(child.shard):
            await self._report_unfollowed(child.shard)
        with self._lock:
            for half in (it for it in (parent, child) if self._wants(it.shard)):
                self._look_after(self._claims.replace(half.shard, Claim(half.slots)))
                self._follow(half.shard)

    async def _report_unfollowed(self, child: int) -> None:
        with self._lock:
            if child in self._reported:
                return
            self._reported.add(child)
        words = f"a split has given some of this feed's keys to shard {child}; name that shard in a feed"
        await self._offer([Rejected(words)])

    async def _begin_with_snapshot(self, owner: Owner) -> None:
        """Follows the shard once the caller has taken its snapshot, unless the shard has other slots by now."""
        client, shard = self._client, owner.shard
        await self._snapshots.acquire()
        try:
            if self._is_closed:
                return
            taken = await take_snapshot(client, owner.slots, self._prefixes, self._check_open)
            [now] = await owners_in(client, [owner.slots])
            if taken is None or (now.shard, now.slots) != (shard, owner.slots):
                return await self._end_claim(shard)
            keys, cursor = taken
            # A later feed of more shards would get older changes of the snapshot's keys from those streams.
            former = (it for it, its in self.position.cursors.items() if its.stream in now.former_streams)
            cursors: dict[int, Cursor | None] = {it: None for it in former if not self._wants(it)}
            await self._offer([(Snapshot(shard, keys), cursors | {shard: cursor})])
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
