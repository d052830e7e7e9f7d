"""The blocking interface. Each class wraps its `Async` counterpart, and runs its coroutines on `Threads`."""

import functools
from collections.abc import Callable, Coroutine, Iterable
from typing import Any, Concatenate, ParamSpec, Self, TypedDict, TypeVar, Unpack

from ._changes import Changes, FeedPosition, Snapshot, Split
from ._client import AsyncClient
from ._commands import ReadCommands, WriteCommands
from ._feed import AsyncFeed, Prefixes
from ._pipeline import Pipeline, Pipelines
from ._reads import AsyncReads
from ._replicas import AsyncReplicas
from ._scope import AsyncScope
from ._threads import Threads, run
from ._types import Data, Receipt

P = ParamSpec("P")
T = TypeVar("T")


def blocking(method: Callable[Concatenate[Any, P], Coroutine[Any, Any, T]]) -> Callable[Concatenate[Any, P], T]:
    """Makes a wrapper's method from a coroutine of the wrapped object, with the same signature and documentation."""

    @functools.wraps(method)
    def wrapper(self: Any, /, *args: P.args, **keywords: P.kwargs) -> T:
        return run(method(self._inner, *args, **keywords))

    return wrapper


class Options(TypedDict, total=False):
    cluster_id: str | None
    timeout: float
    reply_timeout: float
    suspect_after: float
    dial: Callable[[str], str]
    password: str | None
    user: str | None
    tls_ca: str | None


class ThreadedClient(AsyncClient):
    _runtime_type = Threads


class BlockingReads:
    get = blocking(ReadCommands.get)
    query = blocking(ReadCommands.query)
    eval_ro = blocking(ReadCommands.eval_ro)
    zscore = blocking(ReadCommands.zscore)
    zcard = blocking(ReadCommands.zcard)
    zrange = blocking(ReadCommands.zrange)
    zrange_by_score = blocking(ReadCommands.zrange_by_score)
    geopos = blocking(ReadCommands.geopos)
    nearest = blocking(ReadCommands.nearest)


class BlockingPipelines(BlockingReads):
    _inner: Pipelines

    def pipeline(self) -> Pipeline:
        """Returns an empty pipeline. Its calls share round trips, and those on one slot take effect in order."""
        return Pipeline(self._inner)

    def transaction(self) -> Pipeline:
        """Returns an empty transaction. Its keys must be in one slot, and a failover keeps all its writes or none."""
        return Pipeline(self._inner, is_transaction=True)


class BlockingWrites(BlockingPipelines):
    put = blocking(WriteCommands.put)
    put_if_absent = blocking(WriteCommands.put_if_absent)
    put_if_equal = blocking(WriteCommands.put_if_equal)
    delete = blocking(WriteCommands.delete)
    delete_if_equal = blocking(WriteCommands.delete_if_equal)
    zadd = blocking(WriteCommands.zadd)
    geoadd = blocking(WriteCommands.geoadd)
    zincrby = blocking(WriteCommands.zincrby)
    zrem = blocking(WriteCommands.zrem)
    eval = blocking(WriteCommands.eval)


class Reads(BlockingPipelines):
    """The reads of one attempt of `Client.durably`. There are no write methods, because the attempt may be repeated."""

    def __init__(self, inner: AsyncReads) -> None:
        self._inner: AsyncReads = inner

    mark = blocking(AsyncReads.mark)

    def adopt(self, receipt: Receipt) -> None:
        """Also requires the write behind `receipt` to be durable, whatever value its key holds now."""
        self._inner.adopt(receipt)


class Replicas(BlockingReads):
    """Reads from the replicas in one zone. See `AsyncReplicas`."""

    def __init__(self, inner: AsyncReplicas) -> None:
        self._inner = inner

    def after(self, receipt: Receipt) -> "Replicas":
        """Returns a handle whose reads also show the write or read behind `receipt`, unless a failover erased that."""
        return Replicas(self._inner.after(receipt))


class Scope(BlockingWrites):
    """One unit of work, such as one charge, whose reads and writes one `sync` makes durable. Threads may share it."""

    def __init__(self, inner: AsyncScope) -> None:
        self._inner: AsyncScope = inner

    command = blocking(AsyncScope.command)
    mark = blocking(AsyncScope.mark)
    mark_all = blocking(AsyncScope.mark_all)
    sync = blocking(AsyncScope.sync)

    def adopt(self, receipt: Receipt) -> None:
        """Adds a receipt from elsewhere to the scope, so that the next sync covers the receipt."""
        self._inner.adopt(receipt)


class Feed:
    """A reader of durable changes: an iterator of `Changes`, `Snapshot` and `Split`, for one thread at a time.

    To handle each change exactly once, save `position` together with the effects of each event. A feed has a thread
    and a connection for each node until it is closed.
    """

    def __init__(self, inner: AsyncFeed) -> None:
        self._inner = inner

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Changes | Snapshot | Split:
        if event := self.next():
            return event
        raise StopIteration

    next = blocking(AsyncFeed.next)

    @property
    def position(self) -> FeedPosition:
        """The position just after the last event that was returned."""
        return self._inner.position

    def close(self) -> None:
        """Stops following. Any thread may call this."""
        self._inner.close()


class Client(BlockingWrites):
    """A thread-safe client of one cluster. It takes the same arguments as `AsyncClient`, which describes them."""

    def __init__(self, *seeds: str, **options: Unpack[Options]) -> None:
        self._inner: ThreadedClient = ThreadedClient(*seeds, **options)
        run(self._inner._connect())

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    close = blocking(AsyncClient.close)
    command = blocking(AsyncClient.command)
    mark = blocking(AsyncClient.mark)
    sync = blocking(AsyncClient.sync)
    survived = blocking(AsyncClient.survived)
    feed_end = blocking(AsyncClient.feed_end)
    zones = blocking(AsyncClient.zones)

    def scope(self) -> Scope:
        """Returns a new scope, for one unit of work."""
        return Scope(self._inner.scope())

    def replicas_in(self, zone: str) -> Replicas:
        """Returns a handle for reads from the replicas in `zone`, which should be the caller's own."""
        return Replicas(self._inner.replicas_in(zone))

    def durably(self, read: Callable[[Reads], T]) -> T:
        """Runs `read`, and returns the result once every value that was read is durable. See `AsyncClient.durably`."""

        async def attempt(reads: AsyncReads) -> T:
            return read(Reads(reads))

        return run(self._inner.durably(attempt))

    def feed(
        self, position: FeedPosition | None = None, *, shards: Iterable[int] | None = None, prefixes: Prefixes = ()
    ) -> Feed:
        """See `AsyncClient.feed`."""
        return Feed(self._inner.feed(position, shards=shards, prefixes=prefixes))

    @property
    def cluster_id(self) -> str | None:
        """The latest id that the client has for its cluster."""
        return self._inner.cluster_id

    @property
    def shard_count(self) -> int:
        return self._inner.shard_count

    def shard_of(self, key: Data) -> int:
        return self._inner.shard_of(key)

    def key_for_shard(self, shard: int) -> bytes:
        """Returns a key that hashes to `shard`."""
        return self._inner.key_for_shard(shard)
