"""Messages that a node holds, as it does while a subscriber's node is slow."""

import asyncio
import threading
import unittest
from typing import Any

from test_sockets import PATIENCE, Cluster

import edkv


class Holding(Cluster):
    """Answers no `PUBLISH` until it has room."""

    has_room = threading.Event()

    def _answer(self, words: list[bytes]) -> Any:
        return int(self.has_room.wait(PATIENCE)) if words[0] == b"PUBLISH" else super()._answer(words)


class Messages(unittest.IsolatedAsyncioTestCase):
    async def test_held_messages_leave_connections_for_puts(self) -> None:
        cluster = Holding(self)
        times: dict[str, Any] = dict.fromkeys(["timeout", "reply_timeout", "suspect_after"], 4 * PATIENCE)
        async with edkv.AsyncClient(cluster.seed, **times) as client:
            messages = asyncio.gather(*(client.command("PUBLISH", "key", "hello") for _ in range(40)))
            # Tasks start in order, so the put asks for a connection after the messages.
            await asyncio.create_task(client.put("key", "one"))
            cluster.has_room.set()
            self.assertEqual(await messages, [1] * 40)
