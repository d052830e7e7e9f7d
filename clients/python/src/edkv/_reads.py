"""Reading something that no failover can erase, in one call.

A sync fails after any cut, because it covers everybody's writes. A reader needs less: only what it read must be
durable. So `Client.durably` asks for the fate of its own receipts, and reads again only if one of them is lost.
"""

from collections.abc import Iterable
from typing import TYPE_CHECKING, Any

from ._errors import Lost
from ._router import Call
from ._types import Answer, Data, Receipt

if TYPE_CHECKING:
    from ._client import Client


class Reads:
    """One attempt of `Client.durably`. It offers no writes, because the attempt may be repeated."""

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
        """Covers whatever is read from the shard of `key` from now on, by `Client.command` or any other client.

        Such reads have no receipts, so this costs a sync, and any cut of the shard repeats the attempt.
        """
        self._marks.append(self._client.mark(key))

    def adopt(self, receipt: Receipt) -> None:
        """Requires that another service's write is durable too, and not merely whatever its key holds now."""
        self._adopted.append(receipt)

    def _first_loss(self) -> Lost | None:
        """Asks about all the receipts at once. An adopted write's loss is raised: reading again cannot mend it."""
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
    """The last receipt of each epoch. Losses form a suffix, so if that one is durable, all are."""
    return {(it.history, it.shard, it.epoch): it for it in sorted(receipts, key=lambda it: it.index)}.values()
