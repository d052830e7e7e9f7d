"""`Client`, the shared, long-lived handle, and its commands."""

import functools
import itertools
import math
import time
from collections.abc import Callable
from typing import Any, Self, TypeVar

from redis.crc import REDIS_CLUSTER_HASH_SLOTS, key_slot

from ._errors import Lost, Rejected, Unavailable
from ._map import Map
from ._pool import Args, Pool
from ._reads import Reads
from ._router import Call, Router
from ._scope import Scope
from ._types import Answer, Data, Receipt, encode

T = TypeVar("T")

LONGEST_WAIT = 1e6
"""Longer timeouts, such as `math.inf`, are capped at this value. Sockets reject timeouts of over 24 days."""
MAX_REQUEST_BYTES = 8 << 20
FRAMING_BYTES = 16
"""The most bytes that RESP framing adds to an argument."""


class Client:
    """A thread-safe client of one cluster. `seeds` are the `host:port` addresses of any of the cluster's nodes.

    Times are in seconds.

    - `timeout`: how long a call may wait for a leader, for room in the window, or for a sync or fate result.
    - `reply_timeout`: how long a node may stay silent before a write sent to that node fails as `Unknown`.
    - `suspect_after`: how long a node may stay silent before the client asks other nodes for the leader.
    - `dial`: maps a node's advertised address to the address to dial.
    - `tls_ca`: a PEM file of certificate authorities, which turns TLS on. A node's certificate must name the dialled
      host.
    """

    def __init__(
        self,
        *seeds: str,
        timeout: float = 5.0,
        reply_timeout: float = 3.0,
        suspect_after: float = 0.05,
        dial: Callable[[str], str] = str,
        password: str | None = None,
        tls_ca: str | None = None,
    ) -> None:
        for seed in seeds:
            if not seed.rpartition(":")[2].isdigit():
                raise ValueError(f"{seed!r} is not host:port")
        reply_timeout, suspect_after = min(reply_timeout, LONGEST_WAIT), min(suspect_after, LONGEST_WAIT)
        self._pool = Pool(reply_timeout, suspect_after, password, tls_ca)
        self._map = Map(seeds or ("127.0.0.1:7000",), self._pool, suspect_after, dial)
        self._router = Router(self._map, self._pool, timeout, dial)
        self._timeout = timeout
        # The server-side timeout of a sync or fate. Kept below `reply_timeout`, so that a healthy node never seems
        # silent.
        self._verdict_timeout = ("TIMEOUT", math.ceil(1000 * min(timeout, reply_timeout / 2)))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Closes the idle connections."""
        self._pool.close()

    def scope(self) -> Scope:
        """Returns a new scope, for one unit of work."""
        return Scope(self)

    def durably(self, read: Callable[[Reads], T]) -> T:
        """Runs `read`, and returns the result once every value that was read is durable.

        If a failover erases any of those values first, `read` runs again, so `read` should have no side effects. No
        attempt begins after `timeout`: the call then raises `Unavailable`. `Lost` means that an adopted write is
        lost. Unlike a sync, this call says nothing about other writes.
        """
        deadline = time.monotonic() + self._timeout
        while True:
            reads = Reads(self)
            value = read(reads)
            if not (lost := reads._first_loss()):
                return value
            if time.monotonic() >= deadline:
                raise Unavailable(f"there is no time left to read again: {lost}")

    def put(self, key: Data, value: Data, *, ttl: float | None = None, durable: bool = False) -> Receipt:
        """Stores a value, for `ttl` seconds if given. Returns before the put is durable, unless `durable` is set."""
        expiry = () if ttl is None else ("PX", math.ceil(1000 * ttl))
        return self._answer("ED.SET", key, (value, *expiry), durable, writes=True).receipt

    def get(self, key: Data, *, durable: bool = False) -> Answer[bytes | None]:
        """Reads a value. Unless `durable` is set, a failover may still erase the value."""
        return self._answer("ED.GET", key, (), durable, writes=False)

    def delete(self, key: Data, *, durable: bool = False) -> Answer[bool]:
        """Deletes a key, and returns whether the key existed."""
        answer = self._answer("ED.DEL", key, (), durable, writes=True)
        return Answer(bool(answer.value), answer.receipt)

    def mark(self, key: Data) -> Receipt:
        """Returns a receipt for the current state of `key`'s shard. Call this before the work that a later sync must
        cover.
        """
        return self._run(self._mark_call(key))

    def sync(self, start: Receipt) -> Receipt:
        """Waits until every write that the receipt's shard has acknowledged is durable.

        Returns the receipt to start the next sync from. Raises `Lost` if the epoch of `start`, or a later one, ended
        cut (lost acknowledged writes).
        """
        return self._run(self._sync_call(start))

    def survived(self, receipt: Receipt) -> bool:
        """Returns whether a receipt is durable (True) or lost (False). Waits while the receipt is still speculative."""
        try:
            return self._run(self._fate_call(receipt))
        except Lost:
            return False

    def command(self, name: str, key: Data, *rest: Data | int) -> Any:
        """Sends any other command whose first argument is a key. The command is treated as a write."""
        return self._run(self._call(name, key, rest, lambda reply: reply, writes=True))

    @property
    def shard_count(self) -> int:
        return len(self._map.shards)

    def shard_of(self, key: Data) -> int:
        return key_slot(encode(key)) * self.shard_count // REDIS_CLUSTER_HASH_SLOTS

    def key_for_shard(self, shard: int) -> bytes:
        """Returns a key that hashes to `shard`."""
        if not 0 <= shard < self.shard_count:
            raise Rejected(f"this cluster has no shard {shard}")
        return _keys_for_shards(self.shard_count)[shard]

    def _mark_call(self, key: Data) -> Call[Receipt]:
        return self._call("ED.MARK", key, (), Receipt.parse)

    def _sync_call(self, start: Receipt) -> Call[Receipt]:
        return self._call_about("ED.SYNC", start, Receipt.parse)

    def _fate_call(self, receipt: Receipt) -> Call[bool]:
        return self._call_about("ED.FATE", receipt, _decode_durable)

    def _call_about(self, name: str, receipt: Receipt, decode: Callable[[Any], T]) -> Call[T]:
        return self._call(name, self.key_for_shard(receipt.shard), (str(receipt), *self._verdict_timeout), decode)

    def _answer(self, name: str, key: Data, rest: Args, durable: bool, writes: bool) -> Answer[Any]:
        return self._run(self._call(name, key, (*rest, "DURABLE") if durable else rest, _decode_answer, writes))

    def _call(self, name: str, key: Data, rest: Args, decode: Callable[[Any], T], writes: bool = False) -> Call[T]:
        args = [encode(str(arg) if isinstance(arg, int) else arg) for arg in (name, key, *rest)]
        # The node would close the connection on an oversized request, and the write's outcome would be unknown.
        if sum(len(arg) + FRAMING_BYTES for arg in args) > MAX_REQUEST_BYTES:
            raise Rejected(f"a request may take at most {MAX_REQUEST_BYTES} bytes")
        return Call(self.shard_of(args[1]), args, decode, writes)

    def _run(self, call: Call[T]) -> T:
        self._router.run([call])
        return call.result()


def _decode_answer(reply: Any) -> Answer[Any]:
    value, receipt = reply
    return Answer(value, Receipt.parse(receipt))


def _decode_durable(reply: Any) -> bool:
    if reply != b"DURABLE":
        raise ValueError(reply)
    return True


@functools.cache
def _keys_for_shards(shards: int) -> dict[int, bytes]:
    """Returns, for each shard, the smallest decimal number that hashes to the shard."""
    keys: dict[int, bytes] = {}
    numbers = (b"%d" % number for number in itertools.count())
    while len(keys) < shards:
        key = next(numbers)
        keys.setdefault(key_slot(key) * shards // REDIS_CLUSTER_HASH_SLOTS, key)
    return keys
