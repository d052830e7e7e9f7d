"""Routing and retries: which node gets a call, and whether the call is resent."""

import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any, Generic, TypeVar

import redis
from redis.exceptions import MovedError

from ._errors import Error, Lost, Rejected, Unavailable, Unknown, Unreachable
from ._map import Map
from ._pool import Args, NotApplied, Pool, Unanswered
from ._threads import in_parallel
from ._types import Loss, Receipt

T = TypeVar("T")

PAUSES = 0.005, 0.1
"""The bounds of the backoff before a retry, which is an eighth of the time spent so far."""
MAX_PIPELINE = 1024
"""The most calls in one pipeline. All are sent before any reply is read, so the replies must fit in the socket
buffers.
"""
NOT_SENT = NotApplied("no leader could be reached in time")


@dataclass(eq=False)
class Call(Generic[T]):
    """One request and its outcome."""

    shard: int
    args: Args
    decode: Callable[[Any], T]
    """Raises `TypeError` or `ValueError` for a reply of the wrong shape."""
    writes: bool = False
    outcome: T | Exception = NOT_SENT
    unreached: str | None = None
    """The node that the last attempt went to, if that attempt got no reply."""

    def is_pending(self) -> bool:
        """Whether the call must be sent again. This is the only place that decides."""
        return isinstance(self.outcome, NotApplied) or (isinstance(self.outcome, Unanswered) and not self.writes)

    def result(self) -> T:
        if isinstance(self.outcome, Error):
            raise self.outcome
        if not isinstance(self.outcome, Exception):
            return self.outcome
        if self.is_pending():
            raise Unavailable(f"shard {self.shard} is unavailable, and nothing was changed: {self.outcome}")
        raise Unknown(f"a write to shard {self.shard} may or may not have been applied: {self.outcome}")


class Router:
    def __init__(self, map_: Map, pool: Pool, timeout: float, dial: Callable[[str], str]) -> None:
        self._map, self._pool, self._timeout, self._dial = map_, pool, timeout, dial

    def run(self, calls: Sequence[Call[Any]]) -> None:
        """Sends calls to their shards' leaders until every call has an outcome. All the calls share one `timeout`.

        Calls are sent in rounds, with one pipeline for each leader, so the order of the calls is not preserved.
        """
        began, is_first_round = time.monotonic(), True
        deadline = began + self._timeout
        while calls:
            leaders = {call.shard: self._map.shards[call.shard].leader for call in calls}
            by_leader: dict[str, list[Call[Any]]] = {}
            for call in calls:
                if leader := leaders[call.shard]:
                    by_leader.setdefault(leader, []).append(call)
            pipelines = [
                (leader, its_calls[start : start + MAX_PIPELINE])
                for leader, its_calls in by_leader.items()
                for start in range(0, len(its_calls), MAX_PIPELINE)
            ]
            in_parallel(lambda pipeline: self._attempt(*pipeline, deadline), pipelines)

            calls = [call for call in calls if call.is_pending()]
            if not calls:
                return
            doubted = {call.shard: leaders[call.shard] for call in calls}
            # The first redirect is followed at once. Otherwise, back off and ask another node for the leader.
            if not (is_first_round and self._have_moved(doubted)):
                time.sleep(min(max(PAUSES[0], (time.monotonic() - began) / 8), PAUSES[1]))
                self._map.refresh(doubted)
            if time.monotonic() >= deadline:
                return self._mark_unreachable(calls)
            is_first_round = False

    def _mark_unreachable(self, calls: Sequence[Call[Any]]) -> None:
        """Fails a call as `Unreachable` if its shard has a live leader that only this client cannot reach."""
        for call in calls:
            if call.unreached and (replica := self._map.who_confirms(call.shard, call.unreached)):
                call.outcome = Unreachable(
                    f"shard {call.shard} is unavailable, and nothing was changed: {replica} says that the leader "
                    f"{call.unreached} is up, but this client cannot reach it: {call.outcome}"
                )

    def _have_moved(self, doubted: dict[int, str | None]) -> bool:
        return all(self._map.shards[shard].leader not in (leader, None) for shard, leader in doubted.items())

    def _attempt(self, leader: str, calls: Sequence[Call[Any]], deadline: float) -> None:
        """Sends the calls to `leader` once, and stores their outcomes."""
        if time.monotonic() >= deadline:
            return

        def is_deposed(silence: float) -> bool:
            doubted: dict[int, str | None] = {call.shard: leader for call in calls}
            self._map.refresh(doubted)
            # Reads are safe to resend, so abandon the silent node as soon as any one shard has a new leader.
            return silence > self._map.time_limit and any(self._have_moved({shard: leader}) for shard in doubted)

        replies = self._pool.call(self._dial(leader), [call.args for call in calls], is_deposed)
        for call, reply in zip(calls, replies):
            call.unreached = leader if isinstance(reply, NotApplied | Unanswered) else None
            if isinstance(reply, MovedError):
                self._map.redirect(call.shard, str(reply).partition(" ")[2])
            try:
                call.outcome = _classify(reply) if isinstance(reply, Exception) else call.decode(reply)
            except (TypeError, ValueError):
                call.outcome = Unanswered(f"{leader} gave a malformed reply")
            if not isinstance(call.outcome, NotApplied | Unanswered):
                self._map.note_served(call.shard)
        if not isinstance(replies[-1], Exception):
            self._map.refresh_periodically(leader)


def _classify(error: Exception) -> Exception:
    if not isinstance(error, redis.ResponseError):
        return error
    match error.status_code:
        case "MOVED" | "TRYAGAIN" | "CLUSTERDOWN":
            return NotApplied(f"the node said {error.status_code} {error}")
        case "TIMEOUT" | "UNKNOWN":
            return Unanswered(f"the node said {error}")
        case "LOST":
            _, epoch, last_index, resume, *_ = str(error).split(" ")
            return Lost([Loss(int(epoch), int(last_index), Receipt.parse(resume))])
        case _:
            return Rejected(str(error))
