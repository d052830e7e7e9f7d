"""Cases that `clients/scenarios.txt` cannot set up: a minute passing, threads that cannot start, and cancellation."""

import asyncio
import time
import unittest
from unittest import mock

import redis

import edkv
from edkv._threads import in_parallel


class OneShard:
    """A fake pool. Each node is named by a letter, which is also the node's address. The first node leads.

    A delete is never answered, and every sync reports a loss.
    """

    nodes = "abc"

    async def call(self, address, questions, *_):
        if questions[0][0] == b"ED.DEL":
            await asyncio.Event().wait()
        if questions[0][0] == b"ED.SET":
            return [[b"OK", b"f-0-1-1"]]
        if questions[0][0] == b"ED.SYNC":
            return [redis.ResponseError("LOST 1 0 f-0-2-1 words", status_code="LOST")]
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

    def test_an_answer_is_not_mistaken_for_a_claim_that_succeeded(self):
        with self.assertRaises(TypeError):
            bool(edkv.Answer(False, edkv.Receipt(0, 0, 0, 0)))

    def test_work_is_done_though_no_thread_can_be_started(self):
        done = []
        with mock.patch("threading.Thread.start", side_effect=RuntimeError):
            in_parallel(done.append, range(3))
        self.assertEqual(done, [0, 1, 2])


class Cancellation(unittest.IsolatedAsyncioTestCase):
    async def test_a_cancelled_write_makes_the_syncs_of_its_scope_unknown(self):
        with mock.patch("edkv._client.Pool", return_value=OneShard()):
            scope = (await edkv.AsyncClient("a:1")).scope()
        delete, sync = asyncio.create_task(scope.delete("key")), asyncio.create_task(scope.sync())
        await asyncio.sleep(0)
        delete.cancel()
        for attempt in (sync, scope.sync()):
            with self.assertRaises(edkv.Unknown):
                await attempt


class Tasks(unittest.IsolatedAsyncioTestCase):
    async def test_a_sync_covers_the_write_of_a_task_that_has_not_run_yet(self):
        with mock.patch("edkv._client.Pool", return_value=OneShard()):
            scope = (await edkv.AsyncClient("a:1")).scope()
        put = asyncio.create_task(scope.put("key", "1"))
        with self.assertRaises(edkv.Lost):
            await scope.sync()
        await put
