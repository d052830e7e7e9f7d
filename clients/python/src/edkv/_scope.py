"""Scopes: the reads and writes of one unit of work, and the sync that makes them durable."""

import threading
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from typing import TYPE_CHECKING

from ._errors import Lost, Rejected, Unavailable, Unknown
from ._scope_state import ScopeState, InFlight
from ._types import Answer, Data, Receipt, encode

if TYPE_CHECKING:
    from ._client import Client


class Scope:
    """One unit of work, such as one charge. Threads may share a scope.

    A scope records the receipts of its operations, so that `sync` knows which shards to sync, and from which
    receipts.
    """

    def __init__(self, client: "Client") -> None:
        self._client = client
        self._state = ScopeState()
        self._lock = threading.Condition()

    def put(self, key: Data, value: Data, *, ttl: float | None = None) -> Receipt:
        """Stores a value, for `ttl` seconds if given."""
        with self._operation(writes=True):
            receipt = self._client.put(key, value, ttl=ttl)
            self._note(key, receipt)
        return receipt

    def get(self, key: Data) -> Answer[bytes | None]:
        """Reads a value. Until a sync succeeds, a failover may still erase the value."""
        with self._operation(writes=False):
            answer = self._client.get(key)
            self._note(key, answer.receipt)
        return answer

    def delete(self, key: Data) -> Answer[bool]:
        """Deletes a key, and returns whether the key existed."""
        with self._operation(writes=True):
            answer = self._client.delete(key)
            self._note(key, answer.receipt)
        return answer

    def mark(self, key: Data) -> None:
        """Marks `key`'s shard. Every later sync of this scope covers all clients' work on that shard."""
        self._mark([key])

    def mark_all(self) -> None:
        """Marks every shard."""
        self._mark([self._client.key_for_shard(shard) for shard in range(self._client.shard_count)])

    def adopt(self, receipt: Receipt) -> None:
        """Adds a receipt from elsewhere to the scope, so that the next sync covers the receipt."""
        with self._lock:
            if 0 <= receipt.shard < self._client.shard_count:
                self._state.note(None, receipt)
            else:
                self._state.poison(Rejected(f"this cluster has no shard {receipt.shard}"))

    def sync(self) -> None:
        """Makes durable every operation that the scope began before this call, in any thread.

        - After `Lost` or `Unknown`, every later sync of this scope fails too. Redo the work in a new scope.
        - After `Unavailable`, the scope is unchanged. Sync again.
        - `Rejected` means that a write or mark that the sync waited for has failed.
        """
        with self._lock:
            earlier = set(self._state.in_flight)
            self._lock.wait_for(lambda: earlier.isdisjoint(self._state.in_flight))
            self._state.check_health()
            for failed in (operation.failure for operation in earlier if operation.failure):
                # Not `Unavailable`, which tells the caller to sync again: no sync can apply the failed write.
                raise Rejected(f"a write or mark that this sync waited for failed: {failed}") from failed
            origins, planned_at = [start.receipt for start in self._state.starts.values()], self._state.now
        syncs = {origin: self._client._sync_call(origin) for origin in origins}
        self._client._router.run(list(syncs.values()))
        with self._lock:
            for origin, sync in syncs.items():
                if isinstance(sync.outcome, Receipt):
                    self._state.synced(origin, planned_at, sync.outcome)
                elif isinstance(sync.outcome, Lost):
                    self._state.cut(origin, sync.outcome.losses[0])
        self._judge_operations_after_cuts()
        with self._lock:
            # Check the state again: another thread's sync may have found a loss in the meantime.
            self._state.check_health()
            for sync in syncs.values():
                sync.result()
            self._state.forget_through(planned_at)

    def _judge_operations_after_cuts(self) -> None:
        """Asks for the fate of each undecided operation. A sync reports only the first cut, and nothing on later
        epochs.
        """
        with self._lock:
            fates = {receipt: self._client._fate_call(receipt) for receipt in self._state.undecided_after_cuts()}
        self._client._router.run(list(fates.values()))
        with self._lock:
            for receipt, fate in fates.items():
                if fate.outcome is True or isinstance(fate.outcome, Lost):
                    self._state.judged(receipt, fate.outcome is True)

    def _mark(self, keys: Sequence[Data]) -> None:
        with self._operation(writes=False, marks=True):
            marks = [self._client._mark_call(key) for key in keys]
            self._client._router.run(marks)
            with self._lock:
                for mark in marks:
                    if isinstance(mark.outcome, Receipt):
                        self._state.note_mark(mark.outcome)
            for mark in marks:
                mark.result()

    def _note(self, key: Data, receipt: Receipt) -> None:
        with self._lock:
            self._state.note(encode(key), receipt)

    @contextmanager
    def _operation(self, writes: bool, marks: bool = False) -> Iterator[None]:
        operation = InFlight()
        with self._lock:
            self._state.in_flight.add(operation)
        try:
            yield
        except BaseException as error:
            operation.failure = error if writes or marks else None
            # Any other exception, even Ctrl-C, may have been raised after the write was sent.
            if writes and not isinstance(error, Unavailable | Rejected):
                with self._lock:
                    self._state.poison(Unknown(f"a write of this scope has an unknown outcome: {error!r}"))
            raise
        finally:
            with self._lock:
                self._state.in_flight.remove(operation)
                self._lock.notify_all()
