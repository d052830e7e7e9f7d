"""Reads a real cluster's feed slowly. Prints a word and a shard for each event and error, and then the position.

The arguments are `blocking` or `asyncio`, a seed, a position, a list of shards, and the lines to wait for.
"""

import asyncio
import json
import sys
from collections.abc import Awaitable, Callable

import edkv

runtime, seed, saved, named, *last = sys.argv[1:]


async def tell(next_event: Callable[[float], Awaitable[object]]) -> None:
    awaited = set(last)
    while awaited:
        try:
            match await next_event(60):
                case edkv.Changes(shard):
                    line = f"changes {shard}"
                case edkv.Snapshot(shard, keys):
                    line = f"snapshot {shard} of {len(keys)}"
                case edkv.Split(_, child):
                    line = f"split {child}"
                case _:
                    sys.exit(f"the feed never gave {awaited}")
        except edkv.Rejected as error:
            line = f"error {str(error).partition('shard ')[2][0]}"
        awaited.discard(line)
        print(line)
        await asyncio.sleep(0.01)


async def main() -> None:
    position, shards = edkv.FeedPosition.parse(saved), json.loads(named) or None
    if runtime == "blocking":
        with edkv.Client(seed, timeout=60, reply_timeout=30) as blocking, blocking.feed(position, shards=shards) as it:
            await tell(lambda timeout: asyncio.to_thread(it.next, timeout))
            return print(it.position)
    async with (
        edkv.AsyncClient(seed, timeout=60, reply_timeout=30) as client,
        client.feed(position, shards=shards) as it,
    ):
        await tell(it.next)
        print(it.position)


asyncio.run(main())
