"""Errors, grouped by what the caller may assume."""

from collections.abc import Sequence
from typing import Any

from ._types import Loss, Operation


class Error(Exception):
    """The base class of all edkv errors."""


class Unavailable(Error):
    """A write was certainly not applied, or a read, sync or fate got no answer. Retrying is safe."""


class Unreachable(Unavailable):
    """Another replica reports that the shard has a leader, but this client cannot reach that leader."""


class Unknown(Error):
    """A write may have been applied, but not after any write that is made from now on. The client never resends it."""


class Rejected(Error):
    """The request is invalid, and would fail again. Nothing changed."""


class Incomplete(Error):
    """Some calls of a pipeline or a transaction failed, and the others took effect. So do not repeat them all.

    `results` has each call's result or error, in order.
    """

    def __init__(self, results: Sequence[Any]) -> None:
        super().__init__(results)
        self.results = list(results)

    def __str__(self) -> str:
        errors = [result for result in self.results if isinstance(result, Error)]
        return f"{len(errors)} of {len(self.results)} calls failed, the first with {errors[0]!r}"


class Lost(Error):
    """A failover may have erased something that the call covered. Repeating the call fails again.

    `losses` holds the first cut of each affected shard. If a scope raised the error, `operations` lists the scope's
    operations since its last successful sync, oldest first. If `truncated` is set, the oldest operations are missing
    from the list: check their receipts with `Client.survived`.
    """

    def __init__(self, losses: Sequence[Loss], operations: Sequence[Operation] = (), truncated: bool = False) -> None:
        super().__init__(losses, operations, truncated)
        self.losses, self.operations, self.truncated = tuple(losses), tuple(operations), truncated

    def __str__(self) -> str:
        return "; ".join(
            f"a failover or a recovery erased whatever shard {loss.resume.shard} acknowledged in epoch {loss.epoch} "
            f"after index {loss.last_index}"
            if loss.epoch
            else f"shard {loss.resume.shard} was restored from a backup, or lost writes in a forgotten epoch, "
            "or one of several shards that the sync covers may have lost writes"
            for loss in self.losses
        )
