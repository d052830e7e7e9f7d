"""What has answered this client.

Old disks can come back as a quorum of their own, at the same addresses, and only somebody who has seen what replaced
them can tell.
"""

import threading

import redis

from ._types import Receipt


class Served:
    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._cluster: int | None = None
        """The id of the first cluster to answer a call. A seed does not decide, since a lone stray node can describe
        its cluster but cannot serve.
        """
        self._recovered: set[int] = set()
        """The shards that have answered from a recovery's history. Their first history, which has the cluster's id, is
        over.
        """

    def check_cluster(self, cluster: int | None, has_answered: bool = False) -> None:
        """Raises if a node of `cluster` may not answer. A node that does not know `ED.ID` has given no id."""
        if cluster is None or cluster == self._cluster:
            return
        with self._lock:
            if self._cluster is None and has_answered:
                self._cluster = cluster
        if self._cluster not in (None, cluster):
            raise redis.ConnectionError(
                f"the node is of cluster {cluster:016x}, and this client has used {self._cluster:016x}; "
                "after a restore, connect again"
            )

    def is_replaced(self, receipt: Receipt) -> bool:
        """Notes the receipt of an answer, and returns whether its history is over."""
        if self._cluster in (None, receipt.history):
            return receipt.shard in self._recovered
        self._recovered.add(receipt.shard)
        return False
