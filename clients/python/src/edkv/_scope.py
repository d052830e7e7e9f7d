"""Scopes: the reads and writes of one unit of work, and the sync that makes them durable."""

import threading
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from typing import TYPE_CHECKING, Any, TypeVar

from ._call import Argument, Call
from ._commands import WriteCommands, unchanged
from ._errors import Lost, Rejected, Unavailable, Unknown
from ._scope_state import InFlight, ScopeState
from ._types import Answer, Data, Receipt

if TYPE_CHECKING:
    from ._client import AsyncClient

T = TypeVar("T")


class AsyncScope(WriteCommands):
    """One unit of work, such as one charge. Tasks may share a scope.

    A scope records the receipts of its operations, so that `sync` knows which shards to sync, and from which
    receipts.
    """

    def __init__(self, client: "AsyncClient") -> None:
        self._client = client
        self._state = ScopeState()
        self._lock = threading.Lock()

    async def command(self, name: str, key: Argument, *rest: Argument) -> Answer[Any]:
        """Like the client's `command`, but with a receipt, so that `sync` covers whatever the command read or wrote.

        The command is treated as a write. For one that only reads, prefer `query`.
        """
        return await self._write([name, key, *rest], unchanged)

    async def mark(self, key: Data) -> None:
        """Marks `key`'s shard. Every later sync of this scope covers all clients' work on that shard."""
        await self._mark([key])

    async def mark_all(self) -> None:
        """Marks every shard."""
        await self._mark([self._client.key_for_shard(shard) for shard in range(self._client.shard_count)])

    def adopt(self, receipt: Receipt) -> None:
        """Adds a receipt from elsewhere to the scope, so that the next sync covers the receipt."""
        with self._lock:
            if 0 <= receipt.shard < self._client.shard_count:
                self._state.note(None, receipt)
            else:
                self._state.poison(Rejected(f"this cluster has no shard {receipt.shard}"))

    async def sync(self) -> None:
        """Makes durable every operation that the scope began before this call, in any thread or task.

        - After `Lost` or `Unknown`, every later sync of this scope fails too. Redo the work in a new scope.
        - After `Unavailable`, the scope is unchanged. Sync again.
        - `Rejected` means that a write or mark that the sync waited for has failed.
        """
        earlier = await self._wait_for_operations()
        with self._lock:
            self._state.check_health()
            for failed in (operation.failure for operation in earlier if operation.failure):
                # Not `Unavailable`, which tells the caller to sync again: no sync can apply the failed write.
                raise Rejected(f"a write or mark that this sync waited for failed: {failed}") from failed
            origins, planned_at = [start.receipt for start in self._state.starts.values()], self._state.now
        syncs = {origin: self._client._sync_call(origin) for origin in origins}
        await self._client._router.run(list(syncs.values()))
        with self._lock:
            for origin, sync in syncs.items():
                if isinstance(sync.outcome, Receipt):
                    self._state.synced(origin, planned_at, sync.outcome)
                elif isinstance(sync.outcome, Lost):
                    self._state.cut(origin, sync.outcome.losses[0])
        await self._judge_operations_after_cuts()
        with self._lock:
            # Check the state again: another sync may have found a loss in the meantime.
            self._state.check_health()
            for sync in syncs.values():
                sync.result()
            self._state.forget_through(planned_at)

    async def _wait_for_operations(self) -> set[InFlight]:
        """Waits for the operations that are in flight now, and returns them."""
        runtime = self._client._runtime
        with self._lock:
            earlier = set(self._state.in_flight)
        # A call that has just been passed to `create_task` has not run yet, but its caller counts it as begun.
        await runtime.start_new_tasks()
        ended = runtime.semaphore(0)
        with self._lock:
            in_flight = set(self._state.in_flight)
            for operation in in_flight:
                operation.on_end.append(ended.release)
        for _ in in_flight:
            await ended.acquire()
        return earlier | in_flight

    async def _judge_operations_after_cuts(self) -> None:
        """Asks for the fate of each undecided operation. A sync reports only the first cut, and nothing on later
        epochs.
        """
        with self._lock:
            fates = {receipt: self._client._fate_call(receipt) for receipt in self._state.undecided_after_cuts()}
        await self._client._router.run(list(fates.values()))
        with self._lock:
            for receipt, fate in fates.items():
                if fate.outcome is True or isinstance(fate.outcome, Lost):
                    self._state.judged(receipt, fate.outcome is True)

    async def _mark(self, keys: Sequence[Data]) -> None:
        with self._operation(writes=False, marks=True):
            marks = [self._client._mark_call(key) for key in keys]
            await self._client._router.run(marks)
            with self._lock:
                for mark in marks:
                    if isinstance(mark.outcome, Receipt):
                        self._state.note_mark(mark.outcome)
            for mark in marks:
                mark.result()

    async def _answer(self, call: Call[Answer[T]]) -> Answer[T]:
        with self._operation(writes=call.writes):
            await self._client._router.run([call])
            if call.receipt:
                with self._lock:
                    self._state.note(call.key, call.receipt)
            return call.result()

    @contextmanager
    def _operation(self, writes: bool, marks: bool = False) -> Iterator[None]:
        operation = InFlight()
        with self._lock:
            self._state.in_flight.add(operation)
        try:
            yield
        except Lost as lost:
            with self._lock:
                self._state.note_loss(lost.losses[0])
            raise
        except BaseException as error:
            operation.failure = error if writes or marks else None
            # Any other exception, even Ctrl-C or a cancellation, may have been raised after the write was sent.
            if writes and not isinstance(error, Unavailable | Rejected):
                with self._lock:
                    self._state.poison(Unknown(f"a write of this scope has an unknown outcome: {error!r}"))
            raise
        finally:
            with self._lock:
                self._state.in_flight.remove(operation)
            for notify in operation.on_end:
                notify()
