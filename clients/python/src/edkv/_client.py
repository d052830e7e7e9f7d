"""`AsyncClient`, the shared, long-lived handle. The blocking `Client` is a wrapper of it."""

import math
import time
from collections.abc import Awaitable, Callable, Generator, Iterable, Sequence
from typing import Any, Self, TypeVar

from ._asyncio import Asyncio
from ._call import Argument, Call
from ._changes import FEED_COUNT, Batch, Cursor, FeedPosition, parse_changes, with_each
from ._cluster import Cluster
from ._commands import WriteCommands, key_position, unchanged
from ._election import Election
from ._errors import Lost, Rejected, Unavailable, Unknown
from ._feed import AsyncFeed, Prefixes
from ._map import Map
from ._owners import all_owners, durable_ends, look_for
from ._pipeline import Pipelines
from ._pool import Pool
from ._reads import AsyncReads
from ._replicas import AsyncReplicas, ReplicaRouter
from ._router import Router
from ._runtime import Runtime
from ._scope import AsyncScope
from ._secrets import clean_password, trusting_only
from ._types import Answer, Data, Receipt, encode
from ._zones import Zones

T = TypeVar("T")

LONGEST_WAIT = 1e6
"""Longer timeouts, such as `math.inf`, are capped at this value. Sockets reject timeouts of over 24 days."""
FEED_BLOCK = 0.1
"""How long a node holds an `ED.FOLLOW` when there are no changes. A paused leader goes unnoticed for this long."""


class AsyncClient(WriteCommands, Pipelines):
    """A client of one cluster, for one event loop. `seeds` are the `host:port` addresses of any of the cluster's nodes.

    Connect with `async with AsyncClient(...) as client`, or with `client = await AsyncClient(...)`. A write that is
    cancelled has an unknown outcome.

    Times are in seconds.

    - `cluster_id`: the id that `edkv init` or the last `edkv recover` printed. The client uses only nodes that know it.
      The default is the id that most seeds show. Either way the client follows recoveries, and never a restore.
    - `timeout`: how long a call may wait for a leader, for room in the window, or for a sync or fate result.
    - `reply_timeout`: how long a node may stay silent before a write sent to that node fails as `Unknown`.
    - `suspect_after`: how long a node may stay silent before the client asks other nodes for the leader.
    - `dial`: maps a node's advertised address to the address to dial.
    - `password`: any line ending, byte order mark or space around it is left out.
    - `user`: a user that `ACL SETUSER` has made. The data password needs none.
    - `tls_ca`: a PEM file of certificate authorities, which turns TLS on. No other authority is trusted, and a node's
      certificate must name the dialled host.
    """

    _runtime_type: type[Runtime] = Asyncio

    def __init__(
        self,
        *seeds: str,
        # None by default, since only the operator knows it. Gains that a new client uses no other cluster, and no
        # machines that a recovery gave up. It costs nothing. Set it in every service. See
        # journal/472-clients-name-the-cluster.md.
        cluster_id: str | None = None,
        timeout: float = 5.0,
        reply_timeout: float = 3.0,
        suspect_after: float = 0.05,
        dial: Callable[[str], str] = str,
        # `password` and `tls_ca` are off by default, as on a node. They gain a login, encryption and proof of the
        # node's name. Set what the nodes require. The two cost a node about 4 microseconds for each exchange. See
        # journal/024-where-strangers-wait.md and journal/bugs/126-python-trusted-the-systems-authorities.md.
        password: str | None = None,
        user: str | None = None,
        tls_ca: str | None = None,
    ) -> None:
        for seed in seeds:
            if not seed.rpartition(":")[2].isdigit():
                raise ValueError(f"{seed!r} is not host:port")
        login = [] if password is None else [clean_password(password)]
        if user is not None:
            # A user with `nopass` takes any password.
            login = [user, *(login or [""])]
        if tls_ca is not None:
            # Each dial reads the file again, so that the authorities can change. An empty name must not turn TLS off.
            trusting_only(tls_ca)
        reply_timeout, suspect_after = min(reply_timeout, LONGEST_WAIT), min(suspect_after, LONGEST_WAIT)
        self._runtime = runtime = self._runtime_type()
        seeds = seeds or ("127.0.0.1:7000",)
        self._seeds, self._suspect_after, self._dial = seeds, suspect_after, dial
        self._cluster = cluster = Cluster(cluster_id)
        self._pool = Pool(runtime, cluster, reply_timeout, suspect_after, login, tls_ca)
        self._map = Map(runtime, seeds, self._pool, cluster, suspect_after, dial)
        self._router = Router(runtime, self._map, self._pool, cluster, timeout, reply_timeout, dial)
        self._replica_router = ReplicaRouter(runtime, self._map, self._pool, dial)
        self._timeout, self._longest_call = timeout, timeout + reply_timeout
        # The server-side timeout of a sync or fate. Kept below `reply_timeout`, so that a healthy node never seems
        # silent.
        self._sync_timeout = ("TIMEOUT", math.ceil(1000 * min(timeout, reply_timeout / 2)))
        self._feed_block = min(FEED_BLOCK, reply_timeout / 2)

    def __await__(self) -> Generator[Any, None, Self]:
        return self._connect().__await__()

    async def __aenter__(self) -> Self:
        return await self._connect()

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def _connect(self) -> Self:
        if not self._map.shards:
            seeds: Sequence[str] = self._seeds
            if self._cluster.id is None:
                seeds = await Election(self._runtime, self._pool, self._suspect_after).hold(self._cluster, seeds)
            await self._map.load(seeds)
        return self

    async def close(self) -> None:
        """Closes the connections that no call is waiting on."""
        await self._runtime.stop_shielded()
        await self._pool.close()

    def scope(self) -> AsyncScope:
        """Returns a new scope, for one unit of work."""
        return AsyncScope(self)

    def replicas_in(self, zone: str) -> AsyncReplicas:
        """Returns a handle for reads from the replicas in `zone`, which should be the caller's own."""
        return AsyncReplicas(self, zone, {})

    async def durably(self, read: Callable[[AsyncReads], Awaitable[T]]) -> T:
        """Runs `read`, and returns the result once every value that was read is durable.

        If a failover erases any of those values first, `read` runs again, so `read` should have no side effects. No
        attempt begins after `timeout`: the call then raises `Unavailable`. `Lost` means that an adopted write is
        lost. Unlike a sync, this call says nothing about other writes.

        An exception from `read` may tell of the data, so it is first made durable as a result is, and then raised
        unchanged. Only `Unavailable`, `Unknown`, another call's `Lost` and a cancellation are raised at once.
        """
        deadline = time.monotonic() + self._timeout
        while True:
            reads = AsyncReads(self)
            try:
                value = await reads._attempt(read)
            except Exception as error:
                if isinstance(error, Unavailable | Unknown | Lost) and not reads._lost:
                    raise
                if not (lost := await reads._first_loss()):
                    raise
            else:
                if not (lost := await reads._first_loss()):
                    return value
            if time.monotonic() >= deadline:
                raise Unavailable(f"there is no time left to read again: {lost}")

    async def mark(self, key: Data) -> Receipt:
        """Returns a receipt for the current state of `key`'s shard. Call this before the work that a later sync must
        cover.
        """
        return await self._run(self._mark_call(key))

    async def sync(self, start: Receipt) -> Receipt:
        """Waits until every write that the receipt's shard has acknowledged is durable.

        Returns the receipt to start the next sync from. Raises `Lost` if the epoch of `start`, or a later one, ended
        cut (lost acknowledged writes).
        """
        await self._find_shards([start])
        return await self._run(self._sync_call(start))

    async def survived(self, receipt: Receipt) -> bool:
        """Returns whether a receipt is durable (True) or lost (False). Waits while the receipt is still speculative."""
        await self._find_shards([receipt])
        try:
            return await self._run(self._fate_call(receipt))
        except Lost:
            return False

    async def command(self, name: str, key: Argument, *rest: Argument) -> Any:
        """Sends any other command whose first argument is a key. The command is treated as a write.

        For a receipt, use a scope's `command`, or `query` if the command only reads.
        """
        args = [name, key, *rest]
        return await self._run(Call(args, unchanged, key_at=key_position(args), writes=True))

    def feed(
        self, position: FeedPosition | None = None, *, shards: Iterable[int] | None = None, prefixes: Prefixes = ()
    ) -> AsyncFeed:
        """Follows every shard, or only `shards`, from `position`. Without one, each shard begins with a snapshot.

        If there are `prefixes`, follows only the keys that begin with one of them. A position holds no prefixes: to
        follow more keys than before, and keep a copy of them, begin again without a position.

        A shard that is split from one of `shards` is not followed unless it is named too, and the feed says so by an
        error.
        """
        return AsyncFeed(self, position or FeedPosition(), shards, prefixes)

    async def feed_end(self) -> FeedPosition:
        """Returns the position after every change that is durable now. A feed from there begins without snapshots."""
        while True:
            owners = await all_owners(self)
            ends = await durable_ends(self, [owner.slots for owner in owners])
            if None not in ends:
                return FeedPosition({owner.shard: end for owner, end in zip(owners, ends) if end})

    async def zones(self) -> Zones:
        """Asks a node of each zone which zones lead the slots now. Keep the answer, and ask again about once a second."""
        return Zones._merge(await self._map.claims())

    @property
    def cluster_id(self) -> str | None:
        """The latest id that the client has for its cluster."""
        return None if self._cluster.id is None else f"{self._cluster.id:016x}"

    @property
    def shard_count(self) -> int:
        return self._map.shard_count()

    def shard_of(self, key: Data) -> int:
        return self._map.shard_of(encode(key))

    def key_for_shard(self, shard: int) -> bytes:
        """Returns a key that hashes to `shard`."""
        if not 0 <= shard < self.shard_count:
            raise Rejected(f"this cluster has no shard {shard}")
        return self._map.slots().keys[shard]

    async def _find_shards(self, receipts: Iterable[Receipt]) -> None:
        """Looks for any of the receipts' shards that the map lacks, or has from before a recovery."""
        last = max((it.shard for it in receipts), default=None)
        if last is not None and not self._map.knows(last):
            await look_for(self, last)

    def _mark_call(self, key: Data) -> Call[Receipt]:
        return Call(["ED.MARK", key], Receipt.parse)

    def _sync_call(self, start: Receipt) -> Call[Receipt]:
        known = self.shard_count

        def decode(reply: Any) -> Receipt:
            # A split that the map lacks may have given the call's key to a new shard.
            if (following := Receipt.parse(reply)).shard != start.shard and following.shard < known:
                raise ValueError(f"a sync of shard {start.shard} got the receipt {following}")
            return following

        return self._call_about("ED.SYNC", start, decode)

    def _fate_call(self, receipt: Receipt) -> Call[bool]:
        return self._call_about("ED.FATE", receipt, _decode_durable)

    def _call_about(self, name: str, receipt: Receipt, decode: Callable[[Any], T]) -> Call[T]:
        return Call([name, self.key_for_shard(receipt.shard), str(receipt), *self._sync_timeout], decode, waits=True)

    async def _changes_after(self, cursor: Cursor, prefixes: Sequence[bytes]) -> Batch | None:
        """Returns the next changes after `cursor`, or None if the cursor is at the durable end."""
        streams = "STREAMS", cursor.stream, str(cursor.id)
        args: list[Argument] = ["XREAD", "COUNT", FEED_COUNT, *with_each(b"PREFIX", prefixes), *streams]
        return await self._run(Call(args, parse_changes, key_at=-2, blocks_for=self._feed_block))

    async def _answer(self, call: Call[Answer[T]]) -> Answer[T]:
        return await self._run(call)

    async def _send_in_order(self, calls: Sequence[Call[Any]]) -> None:
        await self._router.run_in_order(calls)

    async def _run(self, call: Call[T]) -> T:
        await self._router.run([call])
        return call.result()


def _decode_durable(reply: Any) -> bool:
    if reply != b"DURABLE":
        raise ValueError(reply)
    return True
