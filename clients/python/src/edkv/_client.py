"""The shared, long-lived handle, and the commands that it offers."""

import functools
import itertools
import math
from collections.abc import Callable
from typing import Any, Self

from redis.crc import REDIS_CLUSTER_HASH_SLOTS, key_slot

from ._errors import Lost, Rejected
from ._pool import Args, Pool
from ._router import Router
from ._scope import Scope
from ._types import Answer, Data, Receipt, encode

MAX_REQUEST_BYTES = 8 << 20
FRAMING_BYTES = 16
"""The most that RESP adds to an argument."""


class Client:
    """A client of one cluster, which threads may share. `seeds` are `host:port` addresses of any of its nodes.

    Times are in seconds. A call may wait `timeout` for a leader, for room in the window or for a verdict. A node may
    stay silent for `reply_timeout` before a write becomes unknown; after `suspect_after`, others are asked who leads.
    `dial` turns the address that a node advertises into the one to dial.

    With `tls_ca`, a PEM file of authorities, it speaks TLS. A node's certificate must be for the host that is dialled.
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
        pool = Pool(reply_timeout, suspect_after, password, tls_ca)
        self._router = Router(seeds or ("127.0.0.1:7000",), pool, timeout, suspect_after, dial)
        # Short enough that a healthy node never seems silent.
        self._verdict_timeout = ("TIMEOUT", math.ceil(1000 * min(timeout, reply_timeout / 2)))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Closes the connections that are not in use."""
        self._router.pool.close()

    def scope(self) -> Scope:
        """A new scope, for one piece of work."""
        return Scope(self)

    def put(self, key: Data, value: Data, *, ttl: float | None = None, durable: bool = False) -> Receipt:
        """Stores a value, for `ttl` seconds if given. Unless `durable`, it is answered before it is durable."""
        expiry = () if ttl is None else ("PX", math.ceil(1000 * ttl))
        return self._answer("ED.SET", key, (value, *expiry), durable, writes=True).receipt

    def get(self, key: Data, *, durable: bool = False) -> Answer[bytes | None]:
        """Reads a value. Unless `durable`, a failover may still erase what was read."""
        return self._answer("ED.GET", key, (), durable, writes=False)

    def delete(self, key: Data, *, durable: bool = False) -> Answer[bool]:
        """Deletes a key, and tells whether it existed."""
        answer = self._answer("ED.DEL", key, (), durable, writes=True)
        return Answer(bool(answer.value), answer.receipt)

    def mark(self, key: Data) -> Receipt:
        """A receipt for the shard of `key` as it is now. Take it before the work that a later sync is to cover."""
        return Receipt.parse(self._call("ED.MARK", key, (), writes=False))

    def sync(self, start: Receipt) -> Receipt:
        """Waits until all that the receipt's shard has acknowledged is durable, and returns the next start.

        Raises `Lost` if an epoch has ended cut since that of `start` began.
        """
        return Receipt.parse(self._ask_about("ED.SYNC", start))

    def survived(self, receipt: Receipt) -> bool:
        """The fate of one receipt: durable, or lost. It waits only while the receipt is speculative."""
        try:
            self._ask_about("ED.FATE", receipt)
        except Lost:
            return False
        return True

    def command(self, name: str, key: Data, *rest: Data | int) -> Any:
        """Any other command whose first argument is a key. It is taken for a write."""
        return self._call(name, key, rest, writes=True)

    @property
    def shard_count(self) -> int:
        return self._router.shard_count

    def shard_of(self, key: Data) -> int:
        return self._router.shard_of(encode(key))

    def key_for_shard(self, shard: int) -> bytes:
        """Some key of `shard`."""
        if not 0 <= shard < self.shard_count:
            raise Rejected(f"this cluster has no shard {shard}")
        return _key_for_shard(shard, self.shard_count)

    def _ask_about(self, name: str, receipt: Receipt) -> Any:
        return self._call(name, self.key_for_shard(receipt.shard), (str(receipt), *self._verdict_timeout), writes=False)

    def _answer(self, name: str, key: Data, rest: Args, durable: bool, writes: bool) -> Answer[Any]:
        value, receipt = self._call(name, key, (*rest, "DURABLE") if durable else rest, writes)
        return Answer(value, Receipt.parse(receipt))

    def _call(self, name: str, key: Data, rest: Args, writes: bool) -> Any:
        key, *encoded = (encode(str(arg) if isinstance(arg, int) else arg) for arg in (key, *rest))
        # The node would close the connection, which would leave the write in doubt.
        if sum(len(arg) + FRAMING_BYTES for arg in (name, key, *encoded)) > MAX_REQUEST_BYTES:
            raise Rejected(f"a request may take at most {MAX_REQUEST_BYTES} bytes")
        return self._router.call(name, key, encoded, writes)


@functools.lru_cache(maxsize=REDIS_CLUSTER_HASH_SLOTS)
def _key_for_shard(shard: int, shards: int) -> bytes:
    keys = (b"%d" % number for number in itertools.count())
    return next(key for key in keys if key_slot(key) * shards // REDIS_CLUSTER_HASH_SLOTS == shard)
