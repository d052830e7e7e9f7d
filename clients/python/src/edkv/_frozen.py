"""A snapshot that the shard's leader holds still, with `ED.FOLLOW SNAPSHOT`.

That costs the leader memory, and needs one connection throughout. So it is only for a shard whose renames outrun a
scan.
"""

from collections.abc import Sequence
from typing import TYPE_CHECKING

from ._changes import Cursor, ShardCopy, parse_changes, with_each

if TYPE_CHECKING:
    from ._client import AsyncClient


async def take_frozen(client: "AsyncClient", stream: str, prefixes: Sequence[bytes]) -> tuple[ShardCopy, Cursor] | None:
    """The keys of `stream`, and their place in it. None after any trouble, which an ordinary call will meet too if it
    matters.
    """

    async def never(_: float) -> bool:
        return False

    if not (leader := client._map.shards[client.shard_of(stream)].leader):
        return None
    pool, copy, cursor = client._pool.sibling(), ShardCopy(), None
    args: list[bytes | str] = ["ED.FOLLOW", *with_each(b"PREFIX", prefixes), "SNAPSHOT", stream]
    try:
        while True:
            # If the pool has to dial again, the new connection has no snapshot, and the reply is an error.
            [reply] = await pool.call(client._dial(leader), [args], never)
            if isinstance(reply, Exception):
                return None
            if not (batch := parse_changes(reply)):
                return (copy, cursor) if cursor else None
            for change in batch.changes:
                copy.apply(change)
            args, cursor = args[:1], Cursor(stream, batch.last)
    finally:
        await pool.close()
