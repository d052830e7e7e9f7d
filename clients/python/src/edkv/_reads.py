"""`Client.durably`: reading values that no failover can erase.

A sync covers every client's writes, and so fails after any cut. A reader needs only the values that it read to be
durable. So `Client.durably` asks for the fate of its own receipts, and reads again only if one of those is lost.
"""

import threading
from collections.abc import Awaitable, Callable, Iterable, Sequence
from typing import TYPE_CHECKING, Any, TypeVar

from ._call import Call
from ._commands import ReadCommands
from ._errors import Lost, Rejected
from ._pipeline import Pipelines
from ._types import Answer, Data, Receipt

if TYPE_CHECKING:
    from ._client import AsyncClient

T = TypeVar("T")


class AsyncReads(ReadCommands, Pipelines):
    """The reads of one attempt of `durably`. There are no write methods, because the attempt may be repeated.

    A read that ends after the attempt's function has ended raises `RuntimeError`, since nothing would make it durable.
    """

    def __init__(self, client: "AsyncClient") -> None:
        self._client = client
        self._adopted: list[Receipt] = []
        self._reads: list[Receipt] = []
        self._marks: list[Receipt] = []
        self._lost: Lost | None = None
        """Set if a read was told that it has seen a lost write."""
        self._lock, self._has_ended = threading.Lock(), False

    async def mark(self, key: Data) -> None:
        """Covers all later reads from `key`'s shard, made by `Client.command` or by any other client.

        Such reads have no receipts, so a mark costs a sync, and any cut of the shard repeats the attempt.
        """
        self._note(self._marks, await self._client.mark(key))

    def adopt(self, receipt: Receipt) -> None:
        """Also requires the write behind `receipt` to be durable, whatever value its key holds now."""
        self._note(self._adopted, receipt)

    async def _answer(self, call: Call[Answer[T]]) -> Answer[T]:
        await self._client._router.run([call])
        self._note_read(call)
        return call.result()

    async def _send_in_order(self, calls: Sequence[Call[Any]]) -> None:
        if any(call.writes for call in calls):
            raise Rejected("the function given to `durably` may run again, so it must not write")
        await self._client._router.run_in_order(calls)
        for call in calls:
            self._note_read(call)

    def _note_read(self, call: Call[Any]) -> None:
        self._note(self._reads, call.receipt)
        if isinstance(call.outcome, Lost):
            self._lost = call.outcome

    def _note(self, receipts: list[Receipt], receipt: Receipt | None) -> None:
        with self._lock:
            if self._has_ended:
                raise RuntimeError("finish every read before the function given to `durably` ends")
            if receipt:
                receipts.append(receipt)

    async def _attempt(self, read: Callable[["AsyncReads"], Awaitable[T]]) -> T:
        try:
            return await read(self)
        finally:
            with self._lock:
                self._has_ended = True

    async def _first_loss(self) -> Lost | None:
        """Checks all receipts in parallel, and returns the first loss.

        The loss of an adopted write is raised instead, since reading again cannot undo that loss.
        """
        client = self._client
        await client._find_shards([*self._adopted, *self._reads, *self._marks])
        adopted = [client._fate_call(receipt) for receipt in _highest(self._adopted)]
        fates = [client._fate_call(receipt) for receipt in _highest(self._reads)]
        syncs = [client._sync_call(receipt) for receipt in _highest(self._marks)]
        own: list[Call[Any]] = [*fates, *syncs]
        await client._router.run([*adopted, *own])
        for fate in adopted:
            fate.result()
        try:
            for call in own:
                call.result()
        except Lost as lost:
            return lost
        return self._lost


def _highest(receipts: Iterable[Receipt]) -> Iterable[Receipt]:
    """Returns the last receipt of each epoch. Losses form a suffix, so if the last receipt is durable, all are."""
    return {(it.history, it.shard, it.epoch): it for it in sorted(receipts, key=lambda it: it.index)}.values()
