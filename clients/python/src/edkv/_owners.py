"""Doing something on every shard, although the client's map may be older than a split.

Only a shard's leader is sure of the shard's slots, and a shard never gains one. So a call has covered at least the
slots that its key's leader names afterwards.
"""

import time
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from typing import TYPE_CHECKING, Any, NamedTuple, TypeVar

from redis.crc import REDIS_CLUSTER_HASH_SLOTS, key_slot

from ._call import Call
from ._changes import Cursor, parse_cursor
from ._errors import Rejected, Unavailable

if TYPE_CHECKING:
    from ._client import AsyncClient

T = TypeVar("T")

NEW_SHARD_WAIT = 1.0
"""How long a shard may be missing from the map before the leaders are asked."""


class Owner(NamedTuple):
    """What a leader says of its shard."""

    shard: int
    slots: range
    former_streams: list[str]
    """The names that the feed of these slots had before each split."""

    def rest_of(self, slots: range) -> list[range]:
        """The parts of `slots` that other shards own."""
        return [it for it in (range(slots.start, self.slots.start), range(self.slots.stop, slots.stop)) if it]


async def owners_in(client: "AsyncClient", ranges: Sequence[range]) -> list[Owner]:
    """Asks who owns the key of each range."""
    known = client._map.slots()

    def owner(call: Call[Owner]) -> Owner:
        # Such a node cannot split a shard.
        if isinstance(call.outcome, Rejected) and "unknown command" in str(call.outcome):
            return Owner(shard := known.shard_of(call.key), known.ranges[shard], [])
        if key_slot(call.key) not in (named := call.result()).slots:
            raise Rejected("the reply to ED.SLOTS is malformed")
        return named

    calls = [Call(["ED.SLOTS", known.key_in(slots)], _parse) for slots in ranges]
    await client._router.run(calls)
    return [owner(call) for call in calls]


async def on_every_shard(
    client: "AsyncClient", run: Callable[[list[bytes]], Awaitable[list[T]]]
) -> list[tuple[Owner, T]]:
    """Gives `run` a key of each shard, and returns each result with the key's owner afterwards."""
    known, done = client._map.slots(), list[tuple[Owner, T]]()
    ranges = list(known.ranges)
    while ranges:
        results = await run([known.key_in(slots) for slots in ranges])
        owners = await owners_in(client, ranges)
        done += zip(owners, results)
        ranges = [rest for owner, slots in zip(owners, ranges) for rest in owner.rest_of(slots)]
    return done


async def all_owners(client: "AsyncClient") -> list[Owner]:
    """Every shard, as the leaders say."""

    async def nothing(keys: list[bytes]) -> list[bytes]:
        return keys

    return [owner for owner, _ in await on_every_shard(client, nothing)]


async def last_shard(client: "AsyncClient") -> int:
    """The highest number of any shard, as the leaders say."""
    return max(owner.shard for owner in await all_owners(client))


async def durable_ends(client: "AsyncClient", ranges: Sequence[range]) -> list[Cursor | None]:
    """The end of the stream of each range of slots, or None if no shard has exactly those."""
    known = client._map.slots()
    calls = [Call(["ED.FEED", known.key_in(it), "SLOTS", f"{it[0]}-{it[-1]}"], parse_cursor) for it in ranges]
    await client._router.run(calls)

    async def end_of(slots: range, call: Call[Cursor]) -> Cursor | None:
        # A node of 0.1.0 takes no slots, so it is asked for them afterwards.
        if isinstance(call.outcome, Rejected) and "wrong number of arguments" in str(call.outcome):
            await client._router.run([call := Call(["ED.FEED", call.key], parse_cursor)])
            if (await owners_in(client, [slots]))[0].slots != slots:
                return None
        return None if isinstance(call.outcome, Rejected) and str(call.outcome).startswith("SPLIT") else call.result()

    return [await end_of(slots, call) for slots, call in zip(ranges, calls)]


async def exists(client: "AsyncClient", shard: int) -> bool:
    """Whether the cluster has `shard`. A restore may have fewer shards than its backup."""
    owners = await owners_in(client, client._map.slots().ranges[shard : shard + 1])
    return any(owner.shard >= shard for owner in owners) or shard <= await last_shard(client)


async def look_for(client: "AsyncClient", shard: int) -> bool:
    """Waits for a shard that the map lacks. Returns False if there is no such shard, which only the leaders can show,
    since any node's list may be old.
    """
    if not 0 <= shard < REDIS_CLUSTER_HASH_SLOTS:
        return False
    soon, until = time.monotonic() + NEW_SHARD_WAIT, time.monotonic() + client._timeout
    if soon < until and not await client._map.find(shard, soon):
        with suppress(Rejected, Unavailable):
            if await last_shard(client) < shard:
                return False
    if not await client._map.find(shard, until):
        raise Unavailable(f"no node has listed shard {shard}")
    return True


def _parse(reply: Any) -> Owner:
    shard, first, last, former, *_ = reply
    return Owner(int(shard), range(first, last + 1), [name.decode() for name in former])
