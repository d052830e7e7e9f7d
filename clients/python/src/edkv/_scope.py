"""Scopes: the reads and writes of one unit of work, and the sync that makes them durable."""

import threading
import time
from collections.abc import Awaitable, Callable, Sequence
from typing import TYPE_CHECKING, Any, TypeVar

from ._call import Argument, Call
from ._commands import WriteCommands, unchanged, write
from ._errors import Lost, Rejected, Unavailable
from ._lock import is_held_here
from ._owners import on_every_shard
from ._pipeline import Pipelines
from ._scope_state import InFlight, ScopeState, ShardPlan
from ._types import Answer, Data, Receipt

if TYPE_CHECKING:
    from ._client import AsyncClient

T = TypeVar("T")

RECHECK_INTERVAL = 0.05
"""How often a waiting sync looks for an operation that was interrupted before it could say so."""


class AsyncScope(WriteCommands, Pipelines):
    """One unit of work, such as one charge. Tasks may share a scope.

    A scope records the receipts of its operations, so that `sync` knows which shards to sync, and from which
    receipts.
    """

    def __init__(self, client: "AsyncClient") -> None:
        self._client = client
        self._state = ScopeState()
        self._lock = threading.RLock()

    @write
    async def command(self, name: str, key: Argument, *rest: Argument) -> Answer[Any]:
        """Like the client's `command`, but with a receipt, so that `sync` covers whatever the command read or wrote.

        The command is treated as a write. For one that only reads, prefer `query`.
        """
        return await self._write([name, key, *rest], unchanged)

    async def mark(self, key: Data) -> None:
        """Marks `key`'s shard. Every later sync of this scope covers all clients' work on that shard, and on every
        shard that splits have parted from it.
        """
        await self._operate(InFlight(marks=True), lambda: self._mark([key]))

    async def mark_all(self) -> None:
        """Marks every shard."""
        await self._operate(InFlight(marks=True), lambda: on_every_shard(self._client, self._mark))

    def adopt(self, receipt: Receipt) -> None:
        """Adds a receipt from elsewhere to the scope, so that the next sync covers the receipt."""
        self._refuse_reentry()
        with self._lock:
            self._state.note(None, receipt)

    async def sync(self) -> None:
        """Makes durable every operation that the scope began before this call, in any thread or task.

        - After `Lost` or `Unknown`, every later sync of this scope fails too. Redo the work in a new scope.
        - After `Unavailable`, the scope is unchanged. Sync again.
        - `Rejected` means that a write or mark that the sync waited for has failed.
        """
        self._refuse_reentry()
        began = time.monotonic()
        failed = await self._wait_for_operations()
        with self._lock:
            self._state.check_health()
            if failed:
                # Not `Unavailable`, which tells the caller to sync again: no sync can apply the failed write.
                raise Rejected(f"a write or mark that this sync waited for failed: {failed}") from failed
            plan, planned_at = self._state.plan(), self._state.now
        if plan and time.monotonic() >= began + self._client._timeout:
            raise Unavailable("an earlier call of this scope took all the time, and nothing was synced")
        await self._client._find_shards(part.origin for part in plan)
        syncs = {part: self._client._sync_call(part.origin) for part in plan}
        await self._client._router.run(list(syncs.values()), began)
        with self._lock:
            for part, sync in syncs.items():
                if isinstance(sync.outcome, Lost):
                    self._state.cut(part.origin, sync.outcome.losses[0])
        succeeded = {part: sync.outcome for part, sync in syncs.items() if isinstance(sync.outcome, Receipt)}
        fates = await self._confirm(succeeded, planned_at, began)
        await self._judge_operations_after_cuts(began)
        with self._lock:
            # Check the state again: another sync may have found a loss in the meantime.
            self._state.check_health()
            for sync in syncs.values():
                sync.result()
            for fate in fates:
                fate.result()
            self._state.forget_through(planned_at)

    async def _confirm(self, succeeded: dict[ShardPlan, Receipt], planned_at: int, began: float) -> list[Call[bool]]:
        """Records each shard's successful sync, once the shard has vouched for the adopted receipts that the sync left
        unproven. Returns those queries.
        """
        unproven = {part: part.unproven(following) for part, following in succeeded.items()}
        fates = {it: self._client._fate_call(it) for receipts in unproven.values() for it in receipts}
        await self._client._router.run(list(fates.values()), began)
        with self._lock:
            for fate in fates.values():
                if isinstance(fate.outcome, Lost):
                    self._state.note_loss(fate.outcome.losses[0])
            for part, following in succeeded.items():
                if all(fates[receipt].outcome is True for receipt in unproven[part]):
                    self._state.synced(part, planned_at, following)
        return list(fates.values())

    async def _wait_for_operations(self) -> BaseException | None:
        """Waits for the operations that are in flight now. Returns the error of a write or mark among them that
        failed.
        """
        runtime, deadline = self._client._runtime, time.monotonic() + self._client._longest_call
        with self._lock:
            known_failure = self._state.last_failure
        # A call that has just been passed to `create_task` has not run yet, but its caller counts it as begun.
        await runtime.start_new_tasks()
        ended = runtime.semaphore(0)
        with self._lock:
            failure = None if self._state.last_failure is known_failure else self._state.last_failure
            earlier = list(self._state.in_flight)
            for operation in earlier:
                operation.on_end.append(ended.release)
        for operation in earlier:
            while operation in self._state.in_flight:
                if not operation.running.locked():
                    self._end(operation, InterruptedError("the call was interrupted"))
                elif time.monotonic() > deadline:
                    raise Unavailable("an earlier call of this scope has not ended, and nothing was synced")
                else:
                    await ended.acquire(RECHECK_INTERVAL)
            failure = failure or operation.failure
        return failure

    async def _judge_operations_after_cuts(self, began: float) -> None:
        """Asks for the fate of each undecided operation. A sync reports only the first cut, and nothing on later
        epochs.
        """
        with self._lock:
            fates = {receipt: self._client._fate_call(receipt) for receipt in self._state.undecided_after_cuts()}
        await self._client._router.run(list(fates.values()), began)
        with self._lock:
            for receipt, fate in fates.items():
                if fate.outcome is True or isinstance(fate.outcome, Lost):
                    self._state.judged(receipt, fate.outcome is True)

    async def _mark(self, keys: Sequence[Data]) -> list[Receipt]:
        marks = [self._client._mark_call(key) for key in keys]
        await self._client._router.run(marks)
        with self._lock:
            for mark in marks:
                if isinstance(mark.outcome, Receipt):
                    self._state.note_mark(mark.outcome)
        return [mark.result() for mark in marks]

    async def _answer(self, call: Call[Answer[T]]) -> Answer[T]:
        async def make_call() -> Answer[T]:
            await self._client._router.run([call])
            if call.receipt:
                with self._lock:
                    self._state.note(call.key, call.receipt)
            return call.result()

        return await self._operate(InFlight(writes=call.writes), make_call)

    async def _send_in_order(self, calls: Sequence[Call[Any]]) -> None:
        operation = InFlight(writes=any(call.writes for call in calls))

        async def make_calls() -> None:
            await self._client._router.run_in_order(calls)
            with self._lock:
                for call in calls:
                    if call.receipt:
                        self._state.note(call.key, call.receipt)
                    for part, error in call.failures():
                        if part.writes or isinstance(error, Lost):
                            self._state.note_failure(operation, error)

        await self._operate(operation, make_calls)

    def _refuse_reentry(self) -> None:
        """The state is half changed while its lock is held."""
        if is_held_here(self._lock):
            raise Rejected("a signal's handler has interrupted a call of this scope: give the handler its own scope")

    def _note_failed_write(self, error: Exception) -> None:
        with self._lock:
            self._state.last_failure = error

    async def _operate(self, operation: InFlight, work: Callable[[], Awaitable[T]]) -> T:
        self._refuse_reentry()
        with operation.running:
            try:
                with self._lock:
                    self._state.in_flight.add(operation)
                result = await work()
            except BaseException as error:
                self._end(operation, error)
                raise
            self._end(operation, None)
            return result

    def _end(self, operation: InFlight, error: BaseException | None) -> None:
        with self._lock:
            self._state.end(operation, error)
        for notify in operation.on_end:
            notify()
