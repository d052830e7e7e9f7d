"""Which of a feed's streams covers which slots, whatever splits, restores and recoveries there have been.

A shard that is followed, or whose snapshot is being made, has a claim. A shard's number says nothing of the slots of an
old stream, so the stream itself is asked. Any other shard within a claim's slots waits with that claim, and is looked
after again when the claim ends. So no slot is followed twice, and none is forgotten.
"""

from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, NamedTuple

from redis.crc import key_slot

from ._changes import Cursor, FeedId
from ._errors import Rejected
from ._owners import Owner, owners_in

if TYPE_CHECKING:
    from ._client import AsyncClient

LAST_ID = FeedId((1 << 64) - 1, 0)
"""A read after this id gives no change, and so says only whether the stream goes on."""
NO_SLOTS = range(0)


class Half(NamedTuple):
    """One of the streams that a split begins."""

    shard: int
    slots: range
    cursor: Cursor


@dataclass
class Claim:
    slots: range = NO_SLOTS
    """Empty until the stream has been asked, and also if its history has ended, so that no node knows its slots."""
    unasked: str = ""
    """The stream from the caller's position, until it has been asked."""
    waiting: set[range] = field(default_factory=set)


class Claims(dict[int, Claim]):
    """By shard."""

    def __init__(self) -> None:
        self._ever_claimed: set[int] = set()
        """No older stream is followed for the slots of these shards."""

    def replace(self, shard: int, claim: Claim) -> set[range]:
        """Gives `shard` a new claim. Returns the ranges that waited with its last."""
        self._ever_claimed.add(shard)
        waiting, self[shard] = self.get(shard, Claim()).waiting, claim
        return waiting

    def end(self, shard: int) -> set[range]:
        """Ends the claim of `shard`. Returns the ranges that must be looked after again."""
        claim = self.pop(shard)
        return {claim.slots, *claim.waiting} - {NO_SLOTS}

    def covering(self, owner: Owner) -> Claim | None:
        return self.get(owner.shard) or next((it for it in self.values() if owner.slots.start in it.slots), None)

    def unasked_before(self, owner: Owner) -> int | None:
        """A shard whose stream may yet turn out to cover `owner`. A shard's ancestors have lower numbers."""
        if owner.shard in self._ever_claimed:
            return None
        return next((shard for shard, it in self.items() if it.unasked and shard < owner.shard), None)


async def slots_of(client: "AsyncClient", shard: int, stream: str, prefixes: Sequence[bytes]) -> range:
    """The slots whose changes are in `stream`, which a position has for `shard`. Empty if its history has ended."""
    home, known = key_slot(stream.encode()), client._map.slots()
    # The map has a key for each of its ranges, but one for a single slot takes a search.
    [owner] = await owners_in(client, [known.ranges[known.shard_of(stream.encode())]])
    if home not in owner.slots:
        [owner] = await owners_in(client, [range(home, home + 1)])
    if owner.shard != shard and stream not in owner.former_streams:
        return NO_SLOTS
    try:
        await client._changes_after(Cursor(stream, LAST_ID), prefixes)
    except Rejected as error:
        if str(error).startswith("STALE"):
            return NO_SLOTS
        parent, child = halves_in(error)
        return range(parent.slots.start, child.slots.stop)
    # The stream goes on, so its shard has not been split since the leader named its slots.
    return owner.slots


def halves_in(error: Rejected) -> list[Half]:
    """The parent and the child that a `SPLIT` names. Raises any other error."""
    code, *words = str(error).split()
    if code != "SPLIT":
        raise error
    halves = []
    for stream, shard, slots in (words[1:4], words[4:7]):
        first, last = map(int, slots.split("-"))
        halves.append(Half(int(shard), range(first, last + 1), Cursor(stream, FeedId.parse(words[0]))))
    return halves
