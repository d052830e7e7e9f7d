"""Runs against a real node of one shard, with several pages of keys: a feed that is closed scans no further page."""

import sys
import threading
from collections.abc import Sequence
from queue import SimpleQueue
from unittest import mock

import edkv
from edkv._runtime import Args
from edkv._threads import Connection

scanners: SimpleQueue[threading.Thread] = SimpleQueue()
closed, send = threading.Event(), Connection.send


async def send_scans_once_closed(connection: Connection, requests: Sequence[Args]) -> None:
    if any(request[0] in ("ED.SCAN", b"ED.SCAN") for request in requests):
        scanners.put(threading.current_thread())
        closed.wait()
    await send(connection, requests)


with (
    mock.patch.object(Connection, "send", send_scans_once_closed),
    edkv.Client(sys.argv[1], timeout=60, reply_timeout=30) as client,
):
    with client.feed():
        scanner = scanners.get(timeout=60)
    closed.set()
    scanner.join(60)
    assert not scanner.is_alive()
    assert scanners.empty(), "the snapshot has gone on"
