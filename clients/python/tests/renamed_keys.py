"""Runs against a real node of one shard. The second argument leads to that node too, and renames a key at each request."""

import asyncio
import sys
from typing import Any

import edkv

seed, renaming_way = sys.argv[1:]
TIMES: dict[str, Any] = {"timeout": 60, "reply_timeout": 30}


def records(snapshot: object) -> list[edkv.Record]:
    """In the order of their keys, which no rename changes."""
    assert isinstance(snapshot, edkv.Snapshot), "the snapshot never ends"
    return [record for _, record in sorted(snapshot.keys.items())]


async def main() -> None:
    with edkv.Client(seed, **TIMES) as direct, direct.feed() as feed:
        scanned = records(feed.next(60))
    with edkv.Client(seed, dial=lambda _: renaming_way, **TIMES) as blocking, blocking.feed() as feed:
        assert records(feed.next(60)) == scanned
    async with edkv.AsyncClient(seed, dial=lambda _: renaming_way, **TIMES) as client, client.feed() as its_feed:
        assert records(await its_feed.next(60)) == scanned


asyncio.run(main())
