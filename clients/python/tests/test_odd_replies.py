"""Replies and event loops that are rare, but right."""

import asyncio
import socket
import unittest
from contextlib import suppress

from test_sockets import PATIENCE, Cluster, resp

import edkv

LONG_ERROR = b"-bad trip: " + b"x" * (64 << 10) + b"; the script's earlier writes stay\r\n"


class Failing(Cluster):
    """The one command of each transaction fails with `error`."""

    error = b"-WRONGTYPE Operation against a key holding the wrong kind of value\r\n"

    def _serve(self, node: bytes, connection: socket.socket) -> None:
        is_queueing = False
        with suppress(OSError, ValueError), connection, connection.makefile("rb") as stream:
            while True:
                words = [stream.read(int(stream.readline()[1:]) + 2)[:-2] for _ in range(int(stream.readline()[1:]))]
                if words == [b"EXEC"]:
                    connection.sendall(b"*2\r\n" + self.error + resp(b"f-0-1-1"))
                else:
                    connection.sendall(resp(b"QUEUED" if is_queueing else self._answer(words)))
                is_queueing = words == [b"MULTI"] or (is_queueing and words != [b"EXEC"])


class Ending(Cluster):
    """The first try of a put meets a primary that has ended for a switchover."""

    tries = 0

    def _serve(self, node: bytes, connection: socket.socket) -> None:
        with suppress(OSError, ValueError), connection, connection.makefile("rb") as stream:
            while True:
                words = [stream.read(int(stream.readline()[1:]) + 2)[:-2] for _ in range(int(stream.readline()[1:]))]
                self.tries += words[0] == b"ED.SET"
                if words[0] == b"ED.SET" and self.tries == 1:
                    connection.sendall(b"-READONLY this cluster's standby is taking over; write there\r\n")
                else:
                    connection.sendall(resp(self._answer(words)))


class OddReplies(unittest.IsolatedAsyncioTestCase):
    async def connect(self, cluster: Cluster) -> edkv.AsyncClient:
        client = edkv.AsyncClient(cluster.seed, timeout=PATIENCE, reply_timeout=PATIENCE, suspect_after=PATIENCE)
        return await self.enterAsyncContext(client)

    async def test_a_transaction_of_one_call_fails_as_a_longer_one_does(self) -> None:
        transaction = (await self.connect(Failing(self))).transaction()
        transaction.command("INCRBY", "fare", 200)
        with self.assertRaises(edkv.Incomplete) as raised:
            await transaction.execute()
        self.assertIsInstance(raised.exception.results[0], edkv.Rejected)

    async def test_a_put_that_a_switchover_has_refused_is_sent_again(self) -> None:
        cluster = Ending(self)
        await (await self.connect(cluster)).put("fare", "200")
        self.assertEqual(cluster.tries, 2)

    async def test_a_scripts_longest_error_says_that_the_script_has_written(self) -> None:
        cluster = Failing(self)
        cluster.error = LONG_ERROR
        with self.assertRaisesRegex(edkv.Unknown, "^bad trip"):
            await (await self.connect(cluster)).eval("script", ["trip"])

    async def test_a_feeds_tasks_do_not_begin_inside_its_lock_on_a_loop_with_eager_tasks(self) -> None:
        client, loop = await self.connect(Cluster(self)), asyncio.get_running_loop()
        # Before Python 3.12 there is no such factory, so any use of the loop's factory fails.
        loop.set_task_factory(getattr(asyncio, "eager_task_factory", lambda *_: self.fail("it may be eager")))
        try:
            feed = client.feed(edkv.FeedPosition.parse("0:1-0:key"))
        finally:
            loop.set_task_factory(None)
        async with feed:
            self.assertEqual(list(feed._joining.values()), [[0]])
            self.assertEqual(len(feed._ready), 0)
