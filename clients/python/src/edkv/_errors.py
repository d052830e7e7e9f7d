"""Errors, sorted by what the caller may assume."""

from collections.abc import Sequence

from ._types import Loss, Operation


class Error(Exception):
    """Any failure of a call."""


class Unavailable(Error):
    """A write was certainly not applied; a read, sync or fate got no answer. It is safe to try again."""


class Unreachable(Unavailable):
    """The shard has a leader, by the word of another replica, but this client's own network does not reach it."""


class Unknown(Error):
    """A write may have been applied, or may yet be. The client will never send it again."""


class Rejected(Error):
    """The request cannot succeed as it stands. Nothing changed."""


class Lost(Error):
    """A failover may have erased something that the call covered. Asking again fails again.

    `losses` has the first cut on each shard that had one. From a scope, `operations` lists what it did since its last
    successful sync, oldest first; if `truncated`, the oldest are missing, and `Client.survived` can judge them.
    """

    def __init__(self, losses: Sequence[Loss], operations: Sequence[Operation] = (), truncated: bool = False) -> None:
        super().__init__(losses, operations, truncated)
        self.losses, self.operations, self.truncated = tuple(losses), tuple(operations), truncated

    def __str__(self) -> str:
        return "; ".join(
            f"a failover erased whatever shard {loss.resume.shard} acknowledged in epoch {loss.epoch} "
            f"after index {loss.last_index}"
            for loss in self.losses
        )
