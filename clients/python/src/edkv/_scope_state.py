"""A scope's state: the operations in flight, the receipt that each shard's next sync starts from, and any failures.

Several syncs may run at once, and any sync may be interrupted. So starting a sync removes nothing from this state,
and a shard's start advances only after the shard has confirmed the sync. The scope holds its lock around every
access.

A receipt of a lower epoch covers more only within one `Line`. After a split, a shard's receipts that cover its
relatives too have other histories, and each of those is synced by itself.
"""

import threading
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field, replace

from ._errors import Error, Lost, Rejected, Unavailable, Unknown
from ._types import Loss, Operation, Receipt

MAX_OPERATIONS = 1024
"""How many operations are kept for `Lost.operations`. The limit does not affect what a sync covers."""

Line = tuple[int, int]
"""The shard and the history of some receipts."""


@dataclass
class Start:
    receipt: Receipt
    """A receipt of the lowest epoch that no sync has covered yet."""
    latest: Receipt
    """A receipt of the highest epoch."""
    touched_at: int = 0
    marked: bool = False
    """The scope cannot see the work done on a marked shard, so every later sync includes that shard."""
    adopted: set[Receipt] = field(default_factory=set)
    """The lowest and the highest adopted receipt of each epoch, until a sync has shown that they were issued."""


@dataclass(frozen=True)
class ShardPlan:
    """What one sync of the scope covers on one line."""

    origin: Receipt
    latest: Receipt
    adopted: tuple[Receipt, ...]

    def unreached(self, following: Receipt) -> Receipt | None:
        """A receipt that the sync has not reached, although it has returned `following`."""
        if self.latest.epoch > following.epoch:
            return self.latest
        return next((it for it in self.adopted if _position(it) > _position(following)), None)

    def unproven(self, following: Receipt) -> list[Receipt]:
        """The adopted receipts that may be made up, although the sync has returned `following`. It does not say where
        the epochs began, nor where the earlier ones ended.
        """

        def lies_between_others(receipt: Receipt) -> bool:
            others = [self.origin, *(other for other in self.adopted if other != receipt)]
            indexes = [other.index for other in others if other.epoch == receipt.epoch]
            has_higher = receipt.epoch == following.epoch or any(index >= receipt.index for index in indexes)
            return has_higher and any(index <= receipt.index for index in indexes)

        return [] if self.unreached(following) else [it for it in self.adopted if not lies_between_others(it)]


def _position(receipt: Receipt) -> tuple[int, int]:
    return receipt.epoch, receipt.index


def _line(receipt: Receipt) -> Line:
    return receipt.shard, receipt.history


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
        self.starts: dict[Line, Start] = {}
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
        start = self.starts.setdefault(_line(receipt), Start(receipt, receipt))
        start.touched_at, start.latest = self.now, max(start.latest, receipt, key=_position)
        if receipt.epoch < start.receipt.epoch:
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
        return [
            ShardPlan(it.receipt, it.latest, tuple(sorted(it.adopted, key=_position))) for it in self.starts.values()
        ]

    def synced(self, part: ShardPlan, planned_at: int, following: Receipt) -> None:
        """Records that a sync succeeded and returned `following`, and that its unproven receipts are durable."""
        origin = part.origin
        start = self.starts.get(_line(origin))
        if unreached := part.unreached(following):
            doubt = "or the shard has been split and its nodes must be upgraded"
            return self.poison(Rejected(f"the shard's history never issued the receipt {unreached}, {doubt}"))
        self._judge(lambda moment, receipt: True if _line(receipt) == _line(origin) and moment <= planned_at else None)
        if start is None:
            return
        start.adopted.difference_update(part.adopted)
        if start.touched_at <= planned_at and not start.marked:
            del self.starts[_line(origin)]
        elif start.receipt.history == following.history and origin.epoch <= start.receipt.epoch < following.epoch:
            # The sync showed that these epochs ended whole, so their writes are safe, even those made after the sync
            # began.
            start.receipt = following

    def cut(self, origin: Receipt, loss: Loss) -> None:
        """Records that a sync from `origin` reported the cut `loss`."""

        def verdict(_: int, receipt: Receipt) -> bool | None:
            if _line(receipt) == _line(origin) and origin.epoch <= receipt.epoch <= loss.epoch:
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
