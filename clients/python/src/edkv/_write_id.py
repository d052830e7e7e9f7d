"""The id of a durable write. If the write gets no answer, the client asks its shard what has become of that id.

The question never applies the write. Another client may have seen the write before a failover erased it.
"""

import math
import os
import time

from ._runtime import Args
from ._types import Receipt

FIRST_VERSION = 4
"""The first cluster version that keeps ids."""
NEVER_APPLIED = "the write has not been applied, and never will be"
LONGEST_LIFETIME = 60
MARGIN = 2
"""An id is asked about for this many seconds less than its shard keeps it."""


class WriteId:
    def __init__(self, longest_call: float, since: Receipt | None) -> None:
        """`since` is a receipt that the write's shard has given before."""
        self._id, self._since = os.urandom(16).hex(), since
        self._seconds = math.ceil(min(longest_call + MARGIN, LONGEST_LIFETIME))
        self._made_at = time.monotonic(), time.time()

    def first(self, key: bytes, words: list[bytes]) -> Args:
        return ["ED.ONCE", key, self._id, "EX", self._seconds, "FIRST", *words]

    def question(self, key: bytes, words: list[bytes]) -> Args:
        return ["ED.ONCE", key, self._id, "EX", self._seconds, "AGAIN", str(self._since or "-"), *words]

    def is_kept(self) -> bool:
        """Whether the shard cannot have forgotten the id. Only the wall clock counts the time of a suspended machine."""
        monotonic, wall = self._made_at
        return max(time.monotonic() - monotonic, time.time() - wall) < self._seconds - MARGIN
