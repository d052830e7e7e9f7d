"""A line: one connection, on which `ED.FOLLOW` waits for the changes of all the shards that one node leads.

A line deals with no trouble. It gives the shard back, and an ordinary call then finds the leader or the error.
"""

import math
import time
from collections.abc import Mapping, Sequence
from typing import TYPE_CHECKING

from ._changes import FEED_COUNT, Batch, Cursor, parse_streams, with_each

if TYPE_CHECKING:
    from ._client import AsyncClient


class Line:
    def __init__(self, client: "AsyncClient", leader: str, prefixes: Sequence[bytes]) -> None:
        self._client, self._leader, self._prefixes = client, leader, prefixes
        self._pool = client._pool.sibling()
        self.shards: dict[str, int] = {}
        """By stream name."""
        self._is_in_step = False
        """Whether the node has the same streams and ids."""
        self.has_failed = False
        """Whether the last `read` got no proper reply."""

    def add(self, shard: int, cursor: Cursor) -> None:
        self.shards[cursor.stream], self._is_in_step = shard, False

    async def read(self, cursors: Mapping[int, Cursor]) -> dict[int, Batch | None]:
        """Returns the next changes of some shards, or None for each shard that has left the line."""
        try:
            batches = {name: it for name, it in parse_streams(await self._ask(cursors)).items() if name in self.shards}
            self.has_failed = False
        except Exception:  # noqa: BLE001 (an ordinary call will meet the error again, and report it)
            batches, self.has_failed = dict.fromkeys(self.shards), True
        result: dict[int, Batch | None] = {}
        for name, batch in batches.items():
            if batch and not batch.rereads:
                result[self.shards[name]] = batch
            else:
                result[self.shards.pop(name)] = None
                # The node goes on after a `reread`, but this reader needs a snapshot.
                self._is_in_step &= batch is None
        return result

    async def close(self) -> None:
        await self._pool.close()

    async def _ask(self, cursors: Mapping[int, Cursor]) -> object:
        """If the pool has to dial again, the new connection follows nothing, and the reply is an error."""
        client, leader, shard = self._client, self._leader, self._client.shard_of(next(iter(self.shards)))
        args: list[bytes | str | int] = [
            "ED.FOLLOW",
            "COUNT",
            FEED_COUNT,
            "BLOCK",
            math.ceil(1000 * client._feed_block),
        ]
        if not self._is_in_step:
            ids = (str(cursors[it].id) for it in self.shards.values())
            args += [*with_each(b"PREFIX", self._prefixes), "STREAMS", *self.shards, *ids]
            self._is_in_step = True
        until = time.monotonic() + client._longest_call

        async def is_deposed(silence: float) -> bool:
            await client._map.refresh({shard: leader}, until)
            return silence > client._map.time_limit and client._map.shards[shard].leader != leader

        [reply] = await self._pool.call(client._dial(leader), [args], is_deposed, client._feed_block, until=until)
        if not isinstance(reply, Exception):
            await client._map.refresh_periodically(leader, until)
        return reply
