"""`Client.replicas_in`: reading from the replicas in the caller's own zone."""

import math
import time
from collections.abc import Callable, Mapping
from typing import TYPE_CHECKING, Any, TypeVar

from ._call import NOT_SENT, Call
from ._commands import ReadCommands
from ._map import Map
from ._pool import NotApplied, Pool, Unanswered
from ._router import MAX_IMMEDIATE_PER_NODE
from ._runtime import Args, Runtime
from ._types import Answer, Receipt

if TYPE_CHECKING:
    from ._client import AsyncClient

T = TypeVar("T")

After = Mapping[tuple[int, int], Receipt]
"""The latest receipt of each shard and history."""

SHUNNED_FOR = 1.0
"""How long a replica that has not answered gets no more reads."""


class ReplicaRouter:
    """Takes a read to the `replica` address of its shard's node in one zone."""

    def __init__(self, runtime: Runtime, map_: Map, pool: Pool, dial: Callable[[str], str]) -> None:
        self._runtime, self._map, self._pool, self._dial = runtime, map_, pool, dial
        self._failed_at: dict[str, float] = {}

    async def attempt(self, call: Call[Any], zone: str, after: After) -> bool:
        """Returns whether the call has its outcome. If not, the leader must be read."""
        slots = self._map.slots()
        call.shard = slots.shard_of(call.key)
        address = self._map.replica_address(call.shard, zone)
        # With a map that is older than a split, the client cannot tell which receipt is this key's.
        if address is None or not all(
            it.shard < len(slots.ranges) and self._map.knows(it.shard) for it in after.values()
        ):
            return False
        own = next((it for it in after.values() if it.shard == call.shard), None)
        first: list[Args] = [("ED.AFTER", str(own))] if own else []
        requests: list[Args] = [*first, *call.requests, *[("ED.AFTER",)] * len(first)]
        async with self._runtime.turn(address, MAX_IMMEDIATE_PER_NODE, time.monotonic() + self._map.time_limit):
            if time.monotonic() < self._failed_at.get(address, -math.inf) + SHUNNED_FOR:
                return False
            replies = await self._pool.call(self._dial(address), requests, self._is_too_long)
        if isinstance(replies[-1], NotApplied | Unanswered):
            self._failed_at[address] = time.monotonic()
        if first and replies[0] != b"OK":
            return False
        call.conclude(call.deciding_reply(replies[len(first) :][: len(call.requests)]))
        read = call.receipt
        # A receipt with another history may cover more shards than its own, as that of a sync across a split does.
        return read is not None and read.shard == call.shard and all(history == read.history for _, history in after)

    async def _is_too_long(self, silence: float) -> bool:
        return silence > self._map.time_limit


class AsyncReplicas(ReadCommands):
    """Reads from the replicas in one zone. Every value is durable, and at most the cluster's `replica_max_age` old.

    If the zone has no such replica, the shard's leader is read, as by `durably`. A later read may show an older value
    than an earlier one did, unless it is given that one's receipt.
    """

    def __init__(self, client: "AsyncClient", zone: str, after: After) -> None:
        self._client, self._zone, self._after = client, zone, after

    def after(self, receipt: Receipt) -> "AsyncReplicas":
        """Returns a handle whose reads also show the write or read behind `receipt`, unless a failover erased that."""
        line = receipt.shard, receipt.history
        known = self._after.get(line, receipt)
        if (known.epoch, known.index) > (receipt.epoch, receipt.index):
            return self
        return AsyncReplicas(self._client, self._zone, {**self._after, line: receipt})

    async def _answer(self, call: Call[Answer[T]]) -> Answer[T]:
        if await self._client._replica_router.attempt(call, self._zone, self._after):
            return call.result()

        async def from_leader(reads: ReadCommands) -> Answer[T]:
            call.outcome, call.receipt = NOT_SENT, None
            return await reads._answer(call)

        return await self._client.durably(from_leader)
