"""Which zone now leads each slot, for a service that routes its own requests."""

import bisect
import itertools
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Self

from redis.crc import REDIS_CLUSTER_HASH_SLOTS, key_slot

from ._types import Data, encode

Claim = tuple[int, range, str]
"""An epoch, some slots, and the zone that one node says leads them in that epoch."""


@dataclass(frozen=True)
class Zones:
    """The zones that led the slots at one moment. An old map costs time, and never a right answer."""

    ranges: tuple[tuple[range, str], ...]
    """Each range of slots that has a leader, with its zone, in ascending order."""

    def of(self, key: Data) -> str | None:
        """The zone that leads `key`. None if no node named a leader, as in an election."""
        slot = key_slot(encode(key))
        place = bisect.bisect(self.ranges, slot, key=lambda it: it[0].stop)
        return next((zone for slots, zone in self.ranges[place : place + 1] if slot in slots), None)

    @classmethod
    def _merge(cls, claims: Iterable[Claim]) -> Self:
        """A node that is cut off may name an old leader, or miss a split. So for each slot, the latest epoch wins."""
        zones: list[str | None] = [None] * REDIS_CLUSTER_HASH_SLOTS
        for _, slots, zone in sorted(claims, key=lambda claim: claim[0]):
            zones[slots.start : slots.stop] = [zone] * len(slots)
        ranges, start = [], 0
        for latest, run in itertools.groupby(zones):
            slots = range(start, start := start + len(list(run)))
            if latest is not None:
                ranges.append((slots, latest))
        return cls(tuple(ranges))
