"""What has answered this client.

Old disks can come back as a quorum of their own, at the same addresses, and only somebody who has seen what replaced
them can tell.
"""

import threading
from collections.abc import Sequence

import redis

from ._types import Receipt


def date_of(cluster: int) -> int:
    """When a cluster was made, in Unix milliseconds. Older builds drew ids at random, and those count as earliest."""
    date = cluster >> 16
    return date if date < 1 << 42 else -1


class Served:
    def __init__(self, seeds: Sequence[str]) -> None:
        self._lock, self._seeds = threading.Lock(), seeds
        self._seeded: set[int] = set()
        """The clusters that have been met at a seed. Any other is met only at a member's address, which may have gone
        to it.
        """
        self.has_met_stranger = False
        """Whether such another cluster has been refused since the last call was answered."""
        self._cluster: int | None = None
        """The id of the latest cluster to answer a call. A seed does not decide, since a lone stray node can describe
        its cluster but cannot serve.
        """
        self._left: set[int | None] = set()
        """The clusters that answered before. Another thread may still hold a receipt of one."""
        self._recovered: set[int] = set()
        """The shards that have answered from a recovery's history. Their first history, which has the cluster's id, is
        over.
        """

    def is_current(self, cluster: int) -> bool:
        return cluster == self._cluster

    def note_dial(self, address: str, cluster: int | None) -> None:
        if cluster is not None and address in self._seeds:
            self._seeded.add(cluster)

    def check_cluster(self, cluster: int | None, has_answered: bool = False) -> None:
        """Raises if a node of `cluster` may not answer. Only a later cluster, such as a restored one, replaces the one
        that has answered. A node that does not know `ED.ID` has given no id.
        """
        if has_answered:
            self.has_met_stranger = False
        if cluster is None or cluster == self._cluster:
            return
        if self._seeded and cluster not in self._seeded:
            self.has_met_stranger = True
            raise redis.ConnectionError(f"the node is of cluster {cluster:016x}, which is at none of the seeds")
        with self._lock:
            if self._cluster is None or date_of(cluster) > date_of(self._cluster):
                if has_answered:
                    self._left.add(self._cluster)
                    self._cluster, self._recovered = cluster, set()
            elif cluster != self._cluster:
                raise redis.ConnectionError(
                    f"the node is of cluster {cluster:016x}, and this client has used the later {self._cluster:016x}; "
                    "to go back, connect again"
                )

    def is_replaced(self, receipt: Receipt) -> bool:
        """Notes the receipt of an answer, and returns whether its history is over."""
        if receipt.history in self._left:
            return True
        if self._cluster in (None, receipt.history):
            return receipt.shard in self._recovered
        self._recovered.add(receipt.shard)
        return False
