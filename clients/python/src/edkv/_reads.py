"""`Client.durably`: reading values that no failover can erase.

A sync covers every client's writes, and so fails after any cut. A reader needs only the values that it read to be
durable. So `Client.durably` asks for the fate of its own receipts, and reads again only if one of those is lost.
"""

from collections.abc import Iterable
from typing import TYPE_CHECKING, Any

from ._errors import Lost
from ._router import Call
from ._types import Answer, Data, Receipt

if TYPE_CHECKING:
    from ._client import Client


class Reads:
    """The reads of one attempt of `Client.durably`. There are no write methods, because the attempt may be repeated."""

    def __init__(self, client: "Client") -> None:
        self._client = client
        self._adopted: list[Receipt] = []
        self._gets: list[Receipt] = []
        self._marks: list[Receipt] = []

    def get(self, key: Data) -> Answer[bytes | None]:
        """Reads a value."""
        answer = self._client.get(key)
        self._gets.append(answer.receipt)
        return answer

    def mark(self, key: Data) -> None:
        """Covers all later reads from `key`'s shard, made by `Client.command` or by any other client.

        Such reads have no receipts, so a mark costs a sync, and any cut of the shard repeats the attempt.
        """
        self._marks.append(self._client.mark(key))

    def adopt(self, receipt: Receipt) -> None:
        """Also requires the write behind `receipt` to be durable, whatever value its key holds now."""
        self._adopted.append(receipt)

    def _first_loss(self) -> Lost | None:
        """Checks all receipts in parallel, and returns the first loss.

        The loss of an adopted write is raised instead, since reading again cannot undo that loss.
        """
        client = self._client
        adopted = [client._fate_call(receipt) for receipt in _highest(self._adopted)]
        fates = [client._fate_call(receipt) for receipt in _highest(self._gets)]
        syncs = [client._sync_call(receipt) for receipt in _highest(self._marks)]
        own: list[Call[Any]] = [*fates, *syncs]
        client._router.run([*adopted, *own])
        for fate in adopted:
            fate.result()
        try:
            for call in own:
                call.result()
        except Lost as lost:
            return lost
        return None


def _highest(receipts: Iterable[Receipt]) -> Iterable[Receipt]:
    """Returns the last receipt of each epoch. Losses form a suffix, so if the last receipt is durable, all are."""
    return {(it.history, it.shard, it.epoch): it for it in sorted(receipts, key=lambda it: it.index)}.values()
