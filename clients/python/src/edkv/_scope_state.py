"""A scope's memory: what is under way, where each shard's next sync starts, and what has gone wrong.

Several syncs may run at once, and any may be interrupted. So a sync takes nothing out of the scope_state when it begins,
and a start moves on only when its shard has confirmed it. The scope holds its lock around every use.
"""

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, replace

from ._errors import Error, Lost, Rejected
from ._types import Loss, Operation, Receipt

MAX_OPERATIONS = 1024
"""How many operations are remembered for the sake of `Lost.operations`. Syncing does not depend on them."""


@dataclass
class Start:
    receipt: Receipt
    """Of the lowest epoch among those not yet covered."""
    touched_at: int = 0
    marked: bool = False
    """The scope cannot see the work done on a marked shard, so it is never finished with one."""


@dataclass(eq=False)
class InFlight:
    """An operation that has no outcome yet. A sync that waits for it keeps it, to see how it ended."""

    failure: BaseException | None = None
    """Only of a write or a mark. A failed read leaves nothing to cover."""


class ScopeState:
    def __init__(self) -> None:
        self.now = 0
        """Counts events, to tell which of two came first."""
        self.in_flight: set[InFlight] = set()
        self.starts: dict[int, Start] = {}
        self._operations: deque[tuple[int, Operation]] = deque()
        self._truncated_at = 0
        self._losses: dict[int, Loss] = {}
        self._poisoned: Error | None = None

    def note(self, key: bytes | None, receipt: Receipt) -> None:
        self._lower_start(receipt)
        if len(self._operations) == MAX_OPERATIONS:
            self._truncated_at, _ = self._operations.popleft()
        self._operations.append((self.now, Operation(key, receipt)))

    def note_mark(self, receipt: Receipt) -> None:
        self._lower_start(receipt).marked = True

    def _lower_start(self, receipt: Receipt) -> Start:
        self.now += 1
        start = self.starts.setdefault(receipt.shard, Start(receipt))
        start.touched_at = self.now
        if receipt.history != start.receipt.history:
            self.poison(Rejected(f"receipts {start.receipt} and {receipt} cannot both be of this cluster"))
        elif receipt.epoch < start.receipt.epoch:
            start.receipt = receipt
        return start

    def poison(self, error: Error) -> None:
        self._poisoned = self._poisoned or error

    def check_health(self) -> None:
        """Raises if no sync of this scope may ever succeed again."""
        if self._losses:
            operations = [operation for _, operation in self._operations]
            raise Lost(list(self._losses.values()), operations, truncated=self._truncated_at > 0)
        if self._poisoned:
            raise type(self._poisoned)(*self._poisoned.args)

    def synced(self, origin: Receipt, planned_at: int, following: Receipt) -> None:
        """A sync from `origin` has succeeded, and returned `following`."""
        self._judge(lambda moment, receipt: True if receipt.shard == origin.shard and moment <= planned_at else None)
        start = self.starts.get(origin.shard)
        if start is None:
            return
        if start.touched_at <= planned_at and not start.marked:
            del self.starts[origin.shard]
        elif start.receipt.history == following.history and origin.epoch <= start.receipt.epoch < following.epoch:
            # The sync showed that these epochs ended whole, so even what they acknowledged later is safe.
            start.receipt = following

    def cut(self, origin: Receipt, loss: Loss) -> None:
        """A sync from `origin` has met its first cut."""

        def verdict(_: int, receipt: Receipt) -> bool | None:
            same_log = (receipt.history, receipt.shard) == (origin.history, origin.shard)
            if same_log and origin.epoch <= receipt.epoch <= loss.epoch:
                return receipt.epoch < loss.epoch or receipt.index <= loss.last_index
            return None

        self._losses.setdefault(origin.shard, loss)
        self._judge(verdict)

    def undecided_after_cuts(self) -> set[Receipt]:
        undecided = (operation.receipt for _, operation in self._operations if operation.survived is None)
        return {receipt for receipt in undecided if receipt.shard in self._losses}

    def judged(self, judged: Receipt, survived: bool) -> None:
        self._judge(lambda _, receipt: survived if receipt == judged else None)

    def _judge(self, verdict: Callable[[int, Receipt], bool | None]) -> None:
        """Asks `verdict` whether each undecided operation survived. It answers None for one that it cannot tell."""
        for position, (moment, operation) in enumerate(list(self._operations)):
            if operation.survived is None and (survived := verdict(moment, operation.receipt)) is not None:
                self._operations[position] = (moment, replace(operation, survived=survived))

    def forget_through(self, planned_at: int) -> None:
        """A sync that was planned at `planned_at` has succeeded on every shard."""
        while self._operations and self._operations[0][0] <= planned_at:
            self._operations.popleft()
        if self._truncated_at <= planned_at:
            self._truncated_at = 0
