"""Which shard owns which slots."""

import functools
import itertools
from collections.abc import Sequence

from redis.crc import REDIS_CLUSTER_HASH_SLOTS, key_slot


class SlotMap:
    """The slots of each shard, as the cluster lists them. A shard's number says nothing about its slots."""

    def __init__(self, ranges: Sequence[range]) -> None:
        """Shard `n` owns the `n`th of `ranges`. Raises `ValueError` unless they cover each slot once."""
        self.ranges = tuple(ranges)
        self._owners: list[int] = []
        for shard, slots in sorted(enumerate(ranges), key=lambda it: it[1].start):
            if not slots or slots.start != len(self._owners) or slots.stop > REDIS_CLUSTER_HASH_SLOTS:
                raise ValueError(f"shard {shard} cannot own the slots {slots.start}-{slots.stop - 1}")
            self._owners += [shard] * len(slots)
        if len(self._owners) < REDIS_CLUSTER_HASH_SLOTS:
            raise ValueError(f"no shard owns slot {len(self._owners)}")

    def shard_of(self, key: bytes) -> int:
        return self._owners[key_slot(key)]

    @functools.cached_property
    def keys(self) -> dict[int, bytes]:
        """For each shard, the smallest decimal number that hashes to the shard."""
        keys: dict[int, bytes] = {}
        numbers = (b"%d" % number for number in itertools.count())
        while len(keys) < len(self.ranges):
            key = next(numbers)
            keys.setdefault(self.shard_of(key), key)
        return keys

    def key_in(self, slots: range) -> bytes:
        """The smallest decimal number that hashes to one of `slots`."""
        if self.ranges[shard := self._owners[slots.start]] == slots:
            return self.keys[shard]
        keys = (b"%d" % number for number in itertools.count())
        return next(key for key in keys if key_slot(key) in slots)
