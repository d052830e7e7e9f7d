"""Which cluster this client uses. An address does not say: it may have gone to another cluster, or to machines that a
recovery gave up.

A cluster has a list of ids, which each recovery extends. A node is used only if its list has the client's id, and the
client then takes the last id of that list. So a client follows recoveries, and never goes back before one.
"""

from typing import Any

import redis

from ._lock import SHARED
from ._types import Receipt


class Cluster:
    def __init__(self, id_: str | None) -> None:
        self.keeps_ids = False
        """Whether some node has shown that the cluster's version has ids of writes."""
        try:
            self.id = None if id_ is None else int(id_, 16)
            """None until a node has shown its ids, unless the application gave one."""
        except ValueError:
            raise ValueError(f"{id_!r} is no cluster id, which is 16 hexadecimal digits") from None
        self._first: int | None = None
        """The cluster's first id, which is also each shard's first history."""
        self._histories: set[int] = set()
        """The other histories that have answered. Each is from one recovery, or from one cut in a family."""
        self._recovered: set[int] = set()
        """The shards that have answered from such a history. Their first one is over."""

    def accept(self, reply: Any) -> int | None:
        """Takes a node's reply to `ED.IDS`, and returns its last id. Raises if the node must not be used."""
        try:
            ids = [int(it, 16) for it in reply] if isinstance(reply, list) else []
        except (TypeError, ValueError):
            ids = []
        with SHARED:
            if self.id is not None and self.id not in ids:
                shown = f"has the cluster id {ids[-1]:016x}" if ids else "shows no cluster id"
                raise redis.ConnectionError(f"the node {shown}, and does not know this client's {self.id:016x}")
            if ids:
                self._first, self.id = ids[0], ids[-1]
            return self.id

    def is_news(self, receipt: Receipt) -> bool:
        """Whether the receipt may be the first sign of a recovery, whose id the client would lack."""
        if self._first in (None, receipt.history) or receipt.history in self._histories:
            return False
        self._histories.add(receipt.history)
        return True

    def forget_histories_of(self, shard: int) -> None:
        """Call when `shard` has become the number of a new shard, which may be of the first history."""
        self._recovered.discard(shard)

    def is_replaced(self, receipt: Receipt, is_mark_or_sync: bool) -> bool:
        """Notes the receipt of an answer, and returns whether its history is over. This covers the time until the
        client has the recovery's id, and recoveries from before there were lists of ids. A mark's or a sync's history
        may only stand for a family of shards, and so proves no recovery.
        """
        if self._first in (None, receipt.history):
            return receipt.shard in self._recovered
        if not is_mark_or_sync:
            self._recovered.add(receipt.shard)
        return False
