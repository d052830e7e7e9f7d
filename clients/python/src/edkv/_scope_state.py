"""A scope's state: the operations in flight, the receipt that each shard's next sync starts from, and any failures.

Several syncs may run at once, and any sync may be interrupted. So starting a sync removes nothing from this state,
and a shard's start advances only after the shard has confirmed the sync. The scope holds its lock around every
access.
"""

import threading
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field, replace

from ._errors import Error, Lost, Rejected, Unavailable, Unknown
from ._types import Loss, Operation, Receipt

MAX_OPERATIONS = 1024
"""How many operations are kept for `Lost.operations`. The limit does not affect what a sync covers."""


@dataclass
class Start:
    receipt: Receipt
    """A receipt of the lowest epoch that no sync has covered yet."""
    touched_at: int = 0
    marked: bool = False
    """The scope cannot see the work done on a marked shard, so every later sync includes that shard."""
    adopted: set[Receipt] = field(default_factory=set)
    """The lowest and the highest adopted receipt of each epoch, until a sync has shown that they were issued."""


@dataclass(frozen=True)
class ShardPlan:
    """What one sync of the scope covers on one shard."""

    origin: Receipt
    adopted: tuple[Receipt, ...]

    def unproven(self, following: Receipt) -> list[Receipt]:
        """The adopted receipts that may be made up, although the sync has returned `following`. It does not say where
        the epochs began, nor where the earlier ones ended.
        """

        def lies_between_others(receipt: Receipt) -> bool:
            others = [self.origin, *(other for other in self.adopted if other != receipt)]
            indexes = [other.index for other in others if other.epoch == receipt.epoch]
            has_higher = receipt.epoch == following.epoch or any(index >= receipt.index for index in indexes)
            return has_higher and any(index <= receipt.index for index in indexes)

        return [it for it in self.adopted if not _is_beyond(it, following) and not lies_between_others(it)]


def _position(receipt: Receipt) -> tuple[int, int]:
    return receipt.epoch, receipt.index


def _is_beyond(receipt: Receipt, other: Receipt) -> bool:
    return _position(receipt) > _position(other)


@dataclass(eq=False)
class InFlight:
    """An operation with no outcome yet. A sync that waits for the operation keeps this object, to read the outcome."""

    writes: bool = False
    marks: bool = False
    running: threading.Lock = field(default_factory=threading.Lock)
    """Held by the operation's caller. Ctrl-C can interrupt any Python code, even a `finally`, but not the release of a
    lock at the end of its `with`. So an operation that is in flight and does not hold this lock has been interrupted.
    """
    failure: BaseException | None = None
    """Set only for a write or a mark. A failed read leaves at most a receipt for a sync to cover."""
    on_end: list[Callable[[], None]] = field(default_factory=list)
    """One entry for each sync that waits for the operation."""


class ScopeState:
    def __init__(self) -> None:
        self.now = 0
        """A logical clock, which orders the scope's events."""
        self.in_flight: set[InFlight] = set()
        self.last_failure: BaseException | None = None
        """The error of the last write or mark that failed, even if that was never in flight."""
        self.starts: dict[int, Start] = {}
        self._operations: deque[tuple[int, Operation]] = deque()
        self._truncated_at = 0
        self._losses: dict[int, Loss] = {}
        self._poisoned: Error | None = None

    def end(self, operation: InFlight, error: BaseException | None) -> None:
        """The operation leaves `in_flight` last of all, so a sync can repeat this if it is interrupted."""
        if operation not in self.in_flight:
            return
        if error:
            self.note_failure(operation, error)
        self.in_flight.remove(operation)

    def note_failure(self, operation: InFlight, error: BaseException) -> None:
        """Records that the operation has failed, or one of its calls if it is a pipeline."""
        if isinstance(error, Lost):
            self.note_loss(error.losses[0])
        elif operation.writes or operation.marks:
            self.last_failure = operation.failure = error
            # Any other exception, even Ctrl-C or a cancellation, may have been raised after the write was sent.
            if operation.writes and not isinstance(error, Unavailable | Rejected):
                self.poison(Unknown(f"a write of this scope has an unknown outcome: {error!r}"))

    def note(self, key: bytes | None, receipt: Receipt) -> None:
        start = self._lower_start(receipt)
        if key is None:
            start.adopted.add(receipt)
            of_epoch = sorted((it for it in start.adopted if it.epoch == receipt.epoch), key=_position)
            start.adopted.difference_update(of_epoch[1:-1])
        if len(self._operations) == MAX_OPERATIONS:
            self._truncated_at, _ = self._operations.popleft()
        self._operations.append((self.now, Operation(key, receipt)))

    def note_mark(self, receipt: Receipt) -> None:
        self._lower_start(receipt).marked = True

    def note_loss(self, loss: Loss) -> None:
        """Records that a durable operation was lost."""
        self.cut(replace(loss.resume, epoch=loss.epoch), loss)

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
        """Raises if this scope has failed permanently, so that no later sync may succeed."""
        if self._losses:
            operations = [operation for _, operation in self._operations]
            raise Lost(list(self._losses.values()), operations, truncated=self._truncated_at > 0)
        if self._poisoned:
            raise type(self._poisoned)(*self._poisoned.args)

    def plan(self) -> list[ShardPlan]:
        return [ShardPlan(start.receipt, tuple(sorted(start.adopted, key=_position))) for start in self.starts.values()]

    def synced(self, part: ShardPlan, planned_at: int, following: Receipt, proven: list[Receipt]) -> None:
        """Records that a sync succeeded and returned `following`, and that the `proven` receipts are durable."""
        origin = part.origin
        start = self.starts.get(origin.shard)
        for adopted in part.adopted:
            if _is_beyond(adopted, following) and adopted not in proven:
                return self.poison(Rejected(f"the shard's history never issued the receipt {adopted}"))
        self._judge(lambda moment, receipt: True if receipt.shard == origin.shard and moment <= planned_at else None)
        if start is None:
            return
        start.adopted.difference_update(part.adopted)
        if start.touched_at <= planned_at and not start.marked:
            del self.starts[origin.shard]
        elif start.receipt.history == following.history and origin.epoch <= start.receipt.epoch < following.epoch:
            # The sync showed that these epochs ended whole, so their writes are safe, even those made after the sync
            # began.
            start.receipt = following

    def cut(self, origin: Receipt, loss: Loss) -> None:
        """Records that a sync from `origin` reported the cut `loss`."""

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
        """Sets `survived` on each undecided operation to the result of `verdict`, which returns None if it cannot
        tell.
        """
        for position, (moment, operation) in enumerate(list(self._operations)):
            if operation.survived is None and (survived := verdict(moment, operation.receipt)) is not None:
                self._operations[position] = (moment, replace(operation, survived=survived))

    def forget_through(self, planned_at: int) -> None:
        """Drops the operations covered by a sync that was planned at `planned_at` and succeeded on every shard."""
        while self._operations and self._operations[0][0] <= planned_at:
            self._operations.popleft()
        if self._truncated_at <= planned_at:
            self._truncated_at = 0
