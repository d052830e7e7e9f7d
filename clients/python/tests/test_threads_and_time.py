"""Cases that `clients/scenarios.txt` cannot set up: a minute passing, and threads that cannot be started."""

import time
import unittest
from unittest import mock

import edkv
from edkv._threads import in_parallel


class OneShard:
    """A fake pool. Each node is named by a letter, which is also the node's address. The first node leads."""

    nodes = "abc"

    async def call(self, address, questions, *_):
        if questions[0][0] == b"ED.SET":
            return [[b"OK", b"f-0-1-1"]]
        ids = [node.encode() for node in self.nodes]
        return [[[node, node, node] for node in ids], [[0, 0, 0, 1, ids[0], b"a", ids]]]


class Tests(unittest.TestCase):
    def test_a_client_that_meets_no_trouble_still_hears_of_its_leaders_new_followers(self):
        pool = OneShard()
        with mock.patch("edkv._client.Pool", return_value=pool):
            client = edkv.Client("a:1")
        pool.nodes = "ade"
        with mock.patch("time.monotonic", return_value=time.monotonic() + 3600):
            client.put("key", "1")
        self.assertEqual(client._inner._map.shards[0].replicas, ("a", "d", "e"))

    def test_work_is_done_though_no_thread_can_be_started(self):
        done = []
        with mock.patch("threading.Thread.start", side_effect=RuntimeError):
            in_parallel(done.append, range(3))
        self.assertEqual(done, [0, 1, 2])
