"""Pipelines and transactions: calls that are queued, and then sent together.

Their methods are the ordinary commands. Each of those builds one call and awaits its answer. Queueing runs the command
up to that wait, and `execute` lets it go on.
"""

import functools
import types
from abc import ABC, abstractmethod
from collections.abc import Callable, Coroutine, Generator, Sequence
from typing import Any, Concatenate, Generic, ParamSpec, TypeVar

from ._call import Argument, Call, Transaction
from ._commands import ReadCommands, WriteCommands, unchanged
from ._errors import Error, Incomplete, Rejected
from ._threads import run
from ._types import Answer

P = ParamSpec("P")
T = TypeVar("T")


class Queued(Generic[T]):
    """A call in a pipeline or a transaction."""

    def __init__(self, command: Coroutine[Any, Any, T]) -> None:
        self._command = command
        self._call: Call[Any] = command.send(None)
        self._outcome: T | Error | None = None

    def result(self) -> T:
        """After `execute`, returns what the same call would return by itself, or raises what it would raise."""
        if self._outcome is None:
            raise RuntimeError("this call has no result until `execute` has ended")
        if isinstance(self._outcome, Error):
            raise self._outcome
        return self._outcome

    def _finish(self) -> T | Error:
        try:
            self._outcome = run(self._command)
        except Error as error:
            self._outcome = error
        return self._outcome


@types.coroutine
def _hand_over(call: Call[Any]) -> Generator[Call[Any], None, None]:
    yield call


class Suspending(WriteCommands):
    """The commands, each of which hands its call to a `Queued`."""

    async def command(self, name: str, key: Argument, *rest: Argument) -> Answer[Any]:
        """Any other command whose first argument is a key. It is treated as a write, and its answer has a receipt."""
        return await self._write([name, key, *rest], unchanged)

    async def _answer(self, call: Call[Answer[T]]) -> Answer[T]:
        await _hand_over(call)
        return call.result()


def queueing(method: Callable[Concatenate[Any, P], Coroutine[Any, Any, T]]) -> Callable[Concatenate[Any, P], Queued[T]]:
    """Makes a method of a `Batch` from a command, with the same arguments and documentation."""

    @functools.wraps(method)
    def wrapper(self: "Batch", /, *args: P.args, **keywords: P.kwargs) -> Queued[T]:
        try:
            queued = Queued(method(Suspending(), *args, **keywords))
        except Exception:
            self._lacks_a_call = True
            raise
        self._queued.append(queued)
        return queued

    return wrapper


class Batch:
    """What the blocking pipeline and the asyncio one share. Queueing a call never waits."""

    def __init__(self, owner: "Pipelines", *, is_transaction: bool = False) -> None:
        self._owner, self._is_transaction = owner, is_transaction
        self._queued: list[Queued[Any]] = []
        self._lacks_a_call = False

    get = queueing(ReadCommands.get)
    query = queueing(ReadCommands.query)
    eval_ro = queueing(ReadCommands.eval_ro)
    zscore = queueing(ReadCommands.zscore)
    zcard = queueing(ReadCommands.zcard)
    zrange = queueing(ReadCommands.zrange)
    zrange_by_score = queueing(ReadCommands.zrange_by_score)
    geopos = queueing(ReadCommands.geopos)
    nearest = queueing(ReadCommands.nearest)
    put = queueing(WriteCommands.put)
    put_if_absent = queueing(WriteCommands.put_if_absent)
    put_if_equal = queueing(WriteCommands.put_if_equal)
    delete = queueing(WriteCommands.delete)
    delete_if_equal = queueing(WriteCommands.delete_if_equal)
    zadd = queueing(WriteCommands.zadd)
    geoadd = queueing(WriteCommands.geoadd)
    zincrby = queueing(WriteCommands.zincrby)
    zrem = queueing(WriteCommands.zrem)
    eval = queueing(WriteCommands.eval)
    command = queueing(Suspending.command)

    async def _execute(self) -> list[Any]:
        # Emptied first, so that no retry by the caller can send a write twice.
        queued, self._queued = self._queued, []
        lacks_a_call, self._lacks_a_call = self._lacks_a_call, False
        calls = [it._call for it in queued]
        try:
            if self._is_transaction and lacks_a_call:
                raise Rejected("a call of this transaction could not be queued, so none was sent")
            if self._is_transaction and calls:
                await self._owner._send_in_order([transaction := Transaction(calls)])
                transaction.result()
            else:
                await self._owner._send_in_order(calls)
        except Error as error:
            if lacks_a_call or any(call.writes for call in calls):
                self._owner._note_failed_write(error)
            for it in queued:
                it._outcome = error
            raise
        results = [it._finish() for it in queued]
        if any(isinstance(result, Error) for result in results):
            raise Incomplete(results)
        return results


class AsyncPipeline(Batch):
    """A pipeline or a transaction, for one task. Only `execute` is awaited."""

    async def execute(self) -> list[Any]:
        """Sends the calls that have been queued since the last `execute`, and returns their results in order.

        If any call fails, this raises `Incomplete`, which has every call's result or error. A transaction that fails
        as a whole raises `Unavailable`, `Unknown` or `Rejected`, as one write would.
        """
        return await self._execute()


class Pipeline(Batch):
    """A pipeline or a transaction, for one thread."""

    def execute(self) -> list[Any]:
        """Sends the queued calls, and returns their results in order. See `AsyncPipeline.execute`."""
        return run(self._execute())


class Pipelines(ABC):
    """What gives a client, a scope and the reads of `durably` their pipelines."""

    @abstractmethod
    async def _send_in_order(self, calls: Sequence[Call[Any]]) -> None:
        """Gives each call its outcome, in order. A scope, or an attempt of `durably`, also notes the receipts."""

    def _note_failed_write(self, error: Exception) -> None:
        """Only a scope needs to know."""

    def pipeline(self) -> AsyncPipeline:
        """Returns an empty pipeline. Its calls share round trips, and those on one slot take effect in order."""
        return AsyncPipeline(self)

    def transaction(self) -> AsyncPipeline:
        """Returns an empty transaction. Its keys must be in one slot, and a failover keeps all its writes or none."""
        return AsyncPipeline(self, is_transaction=True)
