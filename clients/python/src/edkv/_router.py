"""Routing and retries: which node gets a call, and when the call is sent again.

A caller may be cancelled at any moment, or interrupted by a signal. Its calls are then not sent, or not sent again, by
any task or thread. But a dial, a wait for a reply and a search for the leader go on where they can. Otherwise callers
with short deadlines would never find a new leader, and nobody would know when a cancelled write can no longer land.
"""

import itertools
import math
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractAsyncContextManager, AsyncExitStack, suppress
from dataclasses import dataclass
from typing import Any

from redis.crc import key_slot
from redis.exceptions import MovedError

from ._call import Call
from ._cluster import Cluster
from ._errors import Unavailable, Unreachable
from ._lock import SHARED
from ._map import Map
from ._pool import NotApplied, Pool, Unanswered
from ._runtime import Runtime
from ._types import Receipt

PAUSES = 0.005, 0.1
"""The bounds of the backoff before a retry, which is an eighth of the time spent so far."""
MAX_PIPELINE = 1024
"""The most calls in one pipeline. All are sent before any reply is read, so the replies must fit in the socket
buffers.
"""
MAX_PIPELINE_BYTES = 64 << 10
"""The most bytes in a pipeline of several calls that are in order. These fit in the socket buffers, so they can be sent
even while the node waits for large replies to be read.
"""
MAX_IMMEDIATE_PER_NODE = 32
MAX_FEED_READS_PER_NODE = 8
MAX_WAITING_PER_SHARD = 16
"""With asyncio, the most connections that calls use at once. Calls that wait for a majority are counted by shard, so
that a shard that cannot commit delays no other shard's syncs.
"""


@dataclass(eq=False)
class Attempt:
    """One pipeline to one node."""

    leader: str
    calls: Sequence[Call[Any]]
    deadline: float
    """Nothing is sent after this time."""
    until: float
    """Nothing is waited for after this time."""
    in_order: bool
    is_sent: bool = False
    is_cancelled: bool = False
    has_ended: bool = False


class Router:
    def __init__(
        self,
        runtime: Runtime,
        map_: Map,
        pool: Pool,
        cluster: Cluster,
        timeout: float,
        reply_timeout: float,
        dial: Callable[[str], str],
    ) -> None:
        self._runtime, self._map, self._pool, self._timeout, self._dial = runtime, map_, pool, timeout, dial
        self._cluster, self._reply_timeout = cluster, reply_timeout
        self._unfinished_searches: dict[int, str | None] = {}
        """The shards whose last call ran out of time to look for a leader, each with the leader that failed. The next
        call looks first, or calls with a short `timeout` would never find one.
        """
        self._cancelled_writes: dict[Attempt, set[int]] = {}
        """The slots of the writes that were cancelled after they were sent, and are still under way. Later calls on
        those slots wait, since the writes could otherwise land after them.
        """
        self._last_receipts: dict[int, Receipt] = {}
        """By shard. A write that is lost was lost in a cut after that receipt."""

    async def run_in_order(self, calls: Sequence[Call[Any]]) -> None:
        """Like `run`, but each slot's calls take effect in order. They go a piece at a time, and each piece has its own
        `timeout`. A shard that has used one up gets no more of the calls.
        """
        given_up: dict[int, Call[Any]] = {}
        for piece in _pieces(calls):
            if given_up:
                self._assign_shards(piece)
                for call in piece:
                    call.outcome = given_up.get(call.shard, call).outcome
            sent = [call for call in piece if call.shard not in given_up]
            await self.run(sent, in_order=len(sent) > 1)
            given_up |= {call.shard: call for call in sent if isinstance(call.outcome, NotApplied | Unreachable)}

    async def run(self, calls: Sequence[Call[Any]], since: float | None = None, in_order: bool = False) -> None:
        """Sends calls to their shards' leaders until every call has an outcome. All the calls share one `timeout`,
        which counts from `since`, or else from now.

        Calls are sent in rounds, with one pipeline for each leader. Unless they are `in_order`, a write must be the
        only call.
        """
        began, is_first_round = time.monotonic(), True
        deadline = (began if since is None else since) + self._timeout
        until = deadline + self._reply_timeout + max((call.blocks_for for call in calls), default=0)
        self._assign_shards(calls)
        if self._unfinished_searches:
            await self._finish_searches(calls, until)
        while calls:
            leaders = {call.shard: self._map.shards[call.shard].leader for call in calls}
            by_leader: dict[str, list[Call[Any]]] = {}
            for call in calls:
                if leader := leaders[call.shard]:
                    by_leader.setdefault(leader, []).append(call)
            pipelines = [
                Attempt(leader, its_calls[start : start + MAX_PIPELINE], deadline, until, in_order)
                for leader, its_calls in by_leader.items()
                for start in range(0, len(its_calls), MAX_PIPELINE)
            ]
            try:
                await self._runtime.in_parallel(self._attempt, pipelines)
            except BaseException:
                # A signal interrupts only one of the threads.
                self._cancel(pipelines)
                raise

            calls = [call for call in calls if call.is_pending()]
            if not calls:
                return
            doubted = {call.shard: leaders[call.shard] for call in calls}
            # The first redirect is followed at once. Otherwise, back off and ask another node for the leader.
            if not (is_first_round and self._have_moved(doubted)):
                await self._runtime.shield(self._pause_and_refresh(doubted, began, until))
            if time.monotonic() >= deadline:
                return self._mark_unreachable(calls)
            is_first_round = False
            self._assign_shards(calls)

    def _assign_shards(self, calls: Sequence[Call[Any]]) -> None:
        """Uses one version of the map. Another thread may learn of a split meanwhile, and the calls of one slot would
        then go to two leaders, in no order.
        """
        slots = self._map.slots()
        for call in calls:
            call.shard = slots.shard_of(call.key)

    async def _pause_and_refresh(self, doubted: dict[int, str | None], began: float, until: float) -> None:
        now = time.monotonic()
        await self._runtime.sleep(min(max(PAUSES[0], (now - began) / 8), PAUSES[1], max(until - now, 0)))
        await self._map.refresh(doubted, until)
        if time.monotonic() >= until:
            self._unfinished_searches.update(doubted)

    async def _finish_searches(self, calls: Sequence[Call[Any]], until: float) -> None:
        doubted = {}
        for call in calls:
            with suppress(KeyError):
                doubted[call.shard] = self._unfinished_searches.pop(call.shard)
        if doubted:
            await self._runtime.shield(self._map.refresh(doubted, until))

    def _mark_unreachable(self, calls: Sequence[Call[Any]]) -> None:
        """Fails a call as `Unreachable` if its shard has a live leader that only this client cannot reach."""
        for call in calls:
            if (
                call.unreached
                and not call.is_asking
                and (replica := self._map.who_confirms(call.shard, call.unreached))
            ):
                call.outcome = Unreachable(
                    f"shard {call.shard} is unavailable, and nothing was changed: {replica} says that the leader "
                    f"{call.unreached} is up, but this client cannot reach it: {call.outcome}"
                )

    def _have_moved(self, doubted: dict[int, str | None]) -> bool:
        return all(self._map.shards[shard].leader not in (leader, None) for shard, leader in doubted.items())

    async def _attempt(self, attempt: Attempt) -> None:
        """Waits for a turn, and then makes the attempt. A cancellation does not end the turn."""
        first, turn = next((call for call in attempt.calls if call.waits), attempt.calls[0]), AsyncExitStack()

        async def take_turn() -> None:
            try:
                async with turn:
                    if time.monotonic() < attempt.deadline and not self._have_moved({first.shard: attempt.leader}):
                        await self._send(attempt)
            finally:
                with SHARED:
                    attempt.has_ended = True
                    self._cancelled_writes.pop(attempt, None)
            if attempt.is_cancelled and isinstance(first.outcome, NotApplied | Unanswered):
                await self._map.refresh({call.shard: attempt.leader for call in attempt.calls}, math.inf)

        await turn.enter_async_context(self._turn(attempt.leader, first, attempt.deadline))
        try:
            await self._runtime.shield(take_turn())
        except BaseException:
            self._cancel([attempt])
            raise

    def _cancel(self, attempts: Sequence[Attempt]) -> None:
        """Each attempt is either sent before this, or never."""
        with SHARED:
            for attempt in attempts:
                attempt.is_cancelled = True
            for attempt in attempts:
                if attempt.is_sent and not attempt.has_ended:
                    self._cancelled_writes[attempt] = {key_slot(call.key) for call in attempt.calls if call.writes}

    async def _send(self, attempt: Attempt) -> None:
        """Sends the calls to their leader once, and stores their outcomes."""
        leader, calls = attempt.leader, attempt.calls

        async def is_deposed(silence: float) -> bool:
            doubted: dict[int, str | None] = {call.shard: leader for call in calls}
            await self._map.refresh(doubted, attempt.until)
            # Reads are safe to resend, so abandon the silent node as soon as any one shard has a new leader.
            return silence > self._map.time_limit and any(self._have_moved({shard: leader}) for shard in doubted)

        is_late = False

        def may_send() -> bool:
            nonlocal is_late
            is_late = time.monotonic() >= attempt.deadline
            with SHARED:
                slots = set[int]().union(*self._cancelled_writes.values())
                must_wait = slots and any(key_slot(call.key) in slots for call in calls)
                attempt.is_sent = not (attempt.is_cancelled or must_wait or is_late)
            return attempt.is_sent

        for call in calls if self._cluster.keeps_ids else ():
            call.identify(self._timeout + self._reply_timeout, self._last_receipts.get(call.shard))
        requests = [request for call in calls for request in call.requests]
        address = self._dial(leader)
        blocks_for, writes = calls[0].blocks_for, any(call.writes for call in calls)
        replies = await self._pool.call(
            address, requests, is_deposed, blocks_for, may_send, attempt.until, writes, attempt.in_order
        )
        if is_late:
            # The dial has used up the time. The node is not to blame, so the calls keep their outcomes.
            return
        unread = iter(replies)
        for call in calls:
            reply = call.deciding_reply(list(itertools.islice(unread, len(call.requests))))
            call.unreached = leader if isinstance(reply, NotApplied | Unanswered) else None
            if isinstance(reply, MovedError):
                named = str(reply).partition(" ")[2]
                self._map.redirect(call.shard, named)
                if named == leader:
                    # No node redirects to itself, so another node answered: the name was stale when dialled.
                    await self._pool.close(address)
            call.conclude(reply)
            receipt = call.outcome if isinstance(call.outcome, Receipt) else call.receipt
            if receipt and self._cluster.is_replaced(receipt, isinstance(call.outcome, Receipt)):
                call.receipt = None
                call.outcome = Unanswered("the answer is from a history that a recovery has replaced")
            # A question gets its write's receipt, which may be of an earlier leader.
            if call.receipt and not call.is_asking:
                self._last_receipts[call.receipt.shard] = call.receipt
            if not isinstance(call.outcome, NotApplied | Unanswered):
                self._map.note_served(call.shard)
            if receipt and self._cluster.is_news(receipt):
                await self._map.ask_ids(leader, attempt.until)
            if receipt and (receipt.shard != call.shard or not self._map.knows(receipt.shard)):
                await self._map.hear_from_new_shard(leader, attempt.until)
        if attempt.in_order and any(call.is_pending() for call in calls):
            _fail_overtaken(calls)
        if not isinstance(replies[-1], Exception):
            await self._map.refresh_periodically(leader, attempt.until)

    def _turn(self, leader: str, call: Call[Any], deadline: float) -> AbstractAsyncContextManager[Any]:
        if call.blocks_for:
            return self._runtime.turn((leader, "feed"), MAX_FEED_READS_PER_NODE, deadline)
        if call.waits:
            return self._runtime.turn((leader, call.shard), MAX_WAITING_PER_SHARD, deadline)
        # A node holds messages while a subscriber's node is slow.
        if call.words[0].upper() in (b"PUBLISH", b"SPUBLISH"):
            return self._runtime.turn((leader, "messages"), MAX_IMMEDIATE_PER_NODE, deadline)
        return self._runtime.turn(leader, MAX_IMMEDIATE_PER_NODE, deadline)


def _pieces(calls: Sequence[Call[Any]]) -> Iterator[list[Call[Any]]]:
    piece: list[Call[Any]] = []
    size = 0
    for call in calls:
        if piece and (len(piece) == MAX_PIPELINE or size + call.size > MAX_PIPELINE_BYTES):
            yield piece
            piece, size = [], 0
        piece.append(call)
        size += call.size
    yield piece


def _fail_overtaken(calls: Sequence[Call[Any]]) -> None:
    """Fails the calls that, if they were sent again, would read or overwrite a later write."""
    written = set()
    for call in reversed(calls):
        if call.may_have_written():
            written.add(key_slot(call.key))
        elif call.is_pending() and key_slot(call.key) in written:
            call.outcome = Unavailable(
                f"a later write may have overtaken this call, which changed nothing: {call.outcome}"
            )
