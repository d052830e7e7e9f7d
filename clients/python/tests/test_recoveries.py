"""A running client, after a recovery has forgotten a split, and another split has taken the shard's number."""

import unittest
from collections.abc import Sequence
from typing import Any

from redis.crc import key_slot
from test_sockets import PATIENCE, Cluster

import edkv

BEFORE = [(0, 4095), (8192, 16383), (4096, 8191)]
AFTER = [(0, 8191), (8192, 12287), (12288, 16383)]
KEY = "a"
"""Its slot is 15495."""


class Sharded(Cluster):
    """Each receipt names its key's shard, and a sync is refused unless its key is in its receipt's shard."""

    def _answer(self, words: Sequence[bytes]) -> Any:
        if words[0] not in (b"ED.SET", b"ED.SYNC"):
            return super()._answer(words)
        shard = next(n for n, (first, last) in enumerate(self.ranges) if first <= key_slot(words[1]) <= last)
        receipt = b"f-%d-1-1" % shard
        if words[0] == b"ED.SYNC":
            return receipt if words[2].endswith(receipt) else b"the key is in another shard"
        return [b"OK", receipt]


class ARenumberedShard(unittest.TestCase):
    def connect(self) -> tuple[Cluster, edkv.Client]:
        cluster = Sharded(self)
        cluster.ranges = BEFORE
        client = edkv.Client(cluster.seed, timeout=PATIENCE / 6, reply_timeout=PATIENCE, suspect_after=PATIENCE)
        self.enterContext(client).put(KEY, "booked")
        cluster.ranges, cluster.ids = AFTER, [b"f", b"2"]
        return cluster, client

    def test_is_synced_by_a_client_whose_connections_outlive_the_recovery(self) -> None:
        _, client = self.connect()
        self.assertEqual(client.sync(client.put(KEY, "paid")).shard, 2)
        self.assertEqual(client.shard_of(KEY), 2)

    def test_is_synced_by_a_client_that_has_only_heard_the_new_id(self) -> None:
        _, client = self.connect()
        edkv._threads.run(client._inner._map.ask_ids(client._inner._seeds[0], 1e18))
        self.assertEqual(client.sync(edkv.Receipt(0xF, 2, 1, 1)).shard, 2)
