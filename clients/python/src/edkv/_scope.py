"""Scopes: the reads and writes of one piece of work, and the sync that makes them permanent."""

import threading
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from typing import TYPE_CHECKING, TypeVar

from ._errors import Error, Lost, Rejected, Unavailable, Unknown
from ._ledger import Ledger, UnderWay
from ._types import Answer, Data, Receipt, encode

if TYPE_CHECKING:
    from ._client import Client

T = TypeVar("T")

MAX_THREADS = 64
"""How many shards one sync asks at the same time."""


class Scope:
    """One piece of work, such as one charge. Threads may share it.

    It remembers the receipts of its operations, so that `sync` knows which shards to sync, and from where.
    """

    def __init__(self, client: "Client") -> None:
        self._client = client
        self._ledger = Ledger()
        self._lock = threading.Condition()

    def put(self, key: Data, value: Data, *, ttl: float | None = None) -> Receipt:
        """Stores a value, for `ttl` seconds if given."""
        with self._operation(writes=True):
            receipt = self._client.put(key, value, ttl=ttl)
            self._note(key, receipt)
        return receipt

    def get(self, key: Data) -> Answer[bytes | None]:
        """Reads a value. Until a sync succeeds, a failover may still erase what was read."""
        with self._operation(writes=False):
            answer = self._client.get(key)
            self._note(key, answer.receipt)
        return answer

    def delete(self, key: Data) -> Answer[bool]:
        """Deletes a key, and tells whether it existed."""
        with self._operation(writes=True):
            answer = self._client.delete(key)
            self._note(key, answer.receipt)
        return answer

    def mark(self, key: Data) -> None:
        """Marks the shard of `key`. From now on every sync covers all that anyone does there, through any client."""
        with self._operation(writes=False, marks=True):
            receipt = self._client.mark(key)
            with self._lock:
                self._ledger.note_mark(receipt)

    def mark_all(self) -> None:
        """Marks every shard."""
        _at_once(self.mark, [self._client.key_for_shard(shard) for shard in range(self._client.shard_count)])

    def adopt(self, receipt: Receipt) -> None:
        """Takes on a receipt from elsewhere, so that the next sync covers it."""
        with self._lock:
            if 0 <= receipt.shard < self._client.shard_count:
                self._ledger.note(None, receipt)
            else:
                self._ledger.spoil(Rejected(f"this cluster has no shard {receipt.shard}"))

    def sync(self) -> None:
        """Makes permanent every operation that the scope began before this call, in any thread.

        After `Lost` or `Unknown`, every later sync of this scope fails too: start the work again in a new one. After
        `Unavailable` nothing is forgotten: sync again. It is `Rejected` if a write or mark that it waited for fails.
        """
        with self._lock:
            earlier = set(self._ledger.under_way)
            self._lock.wait_for(lambda: earlier.isdisjoint(self._ledger.under_way))
            self._ledger.check_health()
            for failed in (operation.failure for operation in earlier if operation.failure):
                # Not `Unavailable`, which says to sync again. No sync will make that write.
                raise Rejected(f"a write or mark that this sync waited for failed: {failed}") from failed
            origins, planned_at = [start.receipt for start in self._ledger.starts.values()], self._ledger.now
        failure = None
        try:
            _at_once(lambda origin: self._sync_shard(origin, planned_at), origins)
        except Error as error:
            failure = error
        with self._lock:
            undecided = list(self._ledger.undecided_after_cuts())
        _at_once(self._judge, undecided)
        with self._lock:
            # The ledger has the last word: another thread's sync may have met a loss in the meantime.
            self._ledger.check_health()
            if failure:
                raise failure
            self._ledger.forget_through(planned_at)

    def _sync_shard(self, origin: Receipt, planned_at: int) -> None:
        try:
            following = self._client.sync(origin)
        except Lost as lost:
            with self._lock:
                self._ledger.cut(origin, lost.losses[0])
        else:
            with self._lock:
                self._ledger.synced(origin, planned_at, following)

    def _judge(self, receipt: Receipt) -> None:
        """A sync reports only the first cut, which says nothing of the epochs after it."""
        with suppress(Error):
            survived = self._client.survived(receipt)
            with self._lock:
                self._ledger.judged(receipt, survived)

    def _note(self, key: Data, receipt: Receipt) -> None:
        with self._lock:
            self._ledger.note(encode(key), receipt)

    @contextmanager
    def _operation(self, writes: bool, marks: bool = False) -> Iterator[None]:
        operation = UnderWay()
        with self._lock:
            self._ledger.under_way.add(operation)
        try:
            yield
        except BaseException as error:
            operation.failure = error if writes or marks else None
            # Whatever else stops a write, even Ctrl-C, may have come after it was sent.
            if writes and not isinstance(error, Unavailable | Rejected):
                with self._lock:
                    self._ledger.spoil(Unknown(f"a write of this scope has an unknown outcome: {error!r}"))
            raise
        finally:
            with self._lock:
                self._ledger.under_way.remove(operation)
                self._lock.notify_all()


def _at_once(work: Callable[[T], None], items: Sequence[T]) -> None:
    """Does all the work side by side, and then raises the first error, if any."""
    if len(items) == 1:
        work(items[0])
    elif items:
        with ThreadPoolExecutor(min(len(items), MAX_THREADS)) as threads:
            results = [threads.submit(work, item) for item in items]
        for result in results:
            result.result()
