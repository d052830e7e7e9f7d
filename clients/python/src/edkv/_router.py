"""Where a call goes, and whether it is sent again."""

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
"""The pause before a call is sent again is an eighth of the time already lost, within these bounds."""
MAX_PIPELINE = 1024
"""The most calls on one connection. All are sent before any reply is read, so the replies must fit its buffers."""
NOT_SENT = NotApplied("no leader could be reached in time")


@dataclass(eq=False)
class Call(Generic[T]):
    """One request, from its making until its caller has the outcome."""

    shard: int
    args: Args
    decode: Callable[[Any], T]
    """Raises `TypeError` or `ValueError` for a reply of the wrong shape."""
    writes: bool = False
    outcome: T | Exception = NOT_SENT
    unreached: str | None = None
    """The node of the last attempt, if that brought no reply."""

    def is_pending(self) -> bool:
        """The one place that decides whether a call is sent again."""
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
        """Sends calls to their shards' leaders until each has its outcome. They share one `timeout`, however many.

        They are sent in rounds, in which each leader gets its calls in one pipeline. So their order is not kept.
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
            # The first redirection is followed at once. Otherwise, wait a little and ask another node who leads.
            if not (is_first_round and self._have_moved(doubted)):
                time.sleep(min(max(PAUSES[0], (time.monotonic() - began) / 8), PAUSES[1]))
                self._map.refresh(doubted)
            if time.monotonic() >= deadline:
                return self._mark_unreachable(calls)
            is_first_round = False

    def _mark_unreachable(self, calls: Sequence[Call[Any]]) -> None:
        """Fails as `Unreachable` the calls whose shard has a leader that only this client fails to reach."""
        for call in calls:
            if call.unreached and (replica := self._map.who_confirms(call.shard, call.unreached)):
                call.outcome = Unreachable(
                    f"shard {call.shard} is unavailable, and nothing was changed: {replica} says that the leader "
                    f"{call.unreached} is up, but this client cannot reach it: {call.outcome}"
                )

    def _have_moved(self, doubted: dict[int, str | None]) -> bool:
        return all(self._map.shards[shard].leader not in (leader, None) for shard, leader in doubted.items())

    def _attempt(self, leader: str, calls: Sequence[Call[Any]], deadline: float) -> None:
        """Sends the calls once."""
        if time.monotonic() >= deadline:
            return

        def is_deposed(silence: float) -> bool:
            doubted: dict[int, str | None] = {call.shard: leader for call in calls}
            self._map.refresh(doubted)
            # Reads can all be sent again, so one shard that has left a silent node is reason enough.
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
