"""What a pipeline leaves behind when a signal interrupts it, or its task is cancelled."""

import asyncio
import signal
import threading
import unittest
from collections.abc import Sequence
from typing import Any
from unittest import mock

from test_sockets import PATIENCE, Cluster

import edkv
from edkv._pool import Pool
from edkv._router import Attempt, Router

TIMES: dict[str, Any] = {"timeout": PATIENCE, "reply_timeout": PATIENCE, "suspect_after": PATIENCE}
KEYS = b"bar", b"foo"
"""One of each shard."""


class TwoLeaders(Cluster):
    """`a` leads shard 0, and `b` shard 1. With `holds_old`, a put of `old` waits for `may_go_on`."""

    holds_old = False

    def _answer(self, words: Sequence[bytes]) -> Any:
        if words[0] == b"ED.SHARDS":
            return [[0, 0, 8191, 1, b"a", b"a", [b"a", b"b"]], [1, 8192, 16383, 1, b"b", b"b", [b"a", b"b"]]]
        if self.holds_old and words[-1] == b"old":
            self.is_stalled.set()
            self.may_go_on.wait()
        return super()._answer(words)


class InterruptedPipelines(unittest.IsolatedAsyncioTestCase):
    def interrupt(self, client: edkv.Client, when: threading.Event, helper_waits_for: threading.Event | None) -> None:
        """Interrupts a pipeline of both keys, while a helper thread has one of them."""
        send, self.helper_has_ended = Router._send, threading.Event()

        async def send_or_interrupt(router: Router, attempt: Attempt) -> None:
            if threading.current_thread() is threading.main_thread():
                when.wait(PATIENCE)
                signal.default_int_handler(signal.SIGINT, None)
            self.helpers_key = attempt.calls[0].key
            if helper_waits_for:
                when.set()
                helper_waits_for.wait(PATIENCE)
            await send(router, attempt)
            self.helper_has_ended.set()

        pipeline = client.pipeline()
        for key in KEYS:
            pipeline.put(key, "old")
        with mock.patch.object(Router, "_send", send_or_interrupt):
            self.assertRaises(KeyboardInterrupt, pipeline.execute)

    def test_a_write_that_was_not_sent_by_then_is_never_sent(self) -> None:
        cluster = TwoLeaders(self)
        with edkv.Client(cluster.seed, **TIMES) as client:
            self.interrupt(client, threading.Event(), cluster.may_go_on)
            client.put(self.helpers_key, "new")
            cluster.may_go_on.set()
            self.assertTrue(self.helper_has_ended.wait(PATIENCE))
        self.assertEqual(cluster.applied, [b"new"])

    def test_a_write_that_was_sent_does_not_land_after_the_next(self) -> None:
        cluster = TwoLeaders(self)
        cluster.holds_old = True
        with edkv.Client(cluster.seed, **TIMES) as client:
            self.interrupt(client, cluster.is_stalled, None)
            # On a busy machine this wait may miss a bug, but cannot fail wrongly.
            threading.Timer(0.3, cluster.may_go_on.set).start()
            client.put(self.helpers_key, "new")
            self.assertTrue(self.helper_has_ended.wait(PATIENCE))
        self.assertEqual(cluster.applied, [b"old", b"new"])

    async def test_asyncio_sends_nothing_to_either_leader_after_a_cancellation(self) -> None:
        cluster, dial, dialling, may_dial = TwoLeaders(self), Pool._reuse, asyncio.Barrier(3), asyncio.Event()

        async def stalled_dial(pool: Pool, address: str) -> Any:
            await dialling.wait()
            await may_dial.wait()
            return await dial(pool, address)

        async with edkv.AsyncClient(cluster.seed, **TIMES) as client:
            pipeline = client.pipeline()
            for key in KEYS:
                pipeline.put(key, "old")
            with mock.patch.object(Pool, "_reuse", stalled_dial):
                task = asyncio.create_task(pipeline.execute())
                await dialling.wait()
            task.cancel()
            await asyncio.wait([task])
            await client.put(KEYS[0], "new")
            may_dial.set()
            await asyncio.wait(asyncio.all_tasks() - {asyncio.current_task()}, timeout=PATIENCE)
        self.assertEqual(cluster.applied, [b"new"])
