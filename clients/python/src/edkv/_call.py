"""One call: its requests, the meaning of their replies, and whether it may be sent again."""

import re
from collections.abc import Callable, Iterator, Sequence
from typing import Any, Generic, TypeVar

import redis
from redis.crc import key_slot

from ._errors import Error, Lost, Rejected, Unavailable, Unknown
from ._pool import NotApplied, Unanswered
from ._runtime import Args
from ._types import Answer, Data, Loss, Receipt, encode
from ._write_id import NEVER_APPLIED, WriteId

T = TypeVar("T")

Argument = Data | int | float

MAX_REQUEST_BYTES = 8 << 20
FRAMING_BYTES = 16
"""The most bytes that RESP framing adds to an argument."""
ID_BYTES = 256
"""The most that an id adds to a request, besides a second copy of its key."""
ERROR_WITH_RECEIPT = re.compile(r"(.*); receipt ([0-9a-f]+(?:-[0-9]+){3})")
AFTER_WRITES = "; the script's earlier writes stay"
TAKING_OVER = "this cluster's standby is taking over; write there"
NOT_SENT = NotApplied("no leader could be reached in time")


class Call(Generic[T]):
    """One command and its outcome.

    - `decode` raises `TypeError`, `ValueError` or `LookupError` for a reply of the wrong shape.
    - `waits`: the reply waits for a majority.
    - `marked`: the command is sent in a `MULTI` with an `ED.MARK`, so that its reply is paired with a receipt.
    - `blocks_for`: how long a healthy node may take to answer, as with a long reply from the feed.
    """

    def __init__(
        self,
        args: Sequence[Argument],
        decode: Callable[[Any], T],
        *,
        key_at: int = 1,
        writes: bool = False,
        waits: bool = False,
        marked: bool = False,
        blocks_for: float = 0.0,
    ) -> None:
        words = [encode(str(arg) if isinstance(arg, (int, float)) else arg) for arg in args]
        self.size = sum(map(len, words)) + len(words) * FRAMING_BYTES
        # The node would close the connection on an oversized request, and the write's outcome would be unknown.
        if self.size > MAX_REQUEST_BYTES:
            raise Rejected(f"a request may take at most {MAX_REQUEST_BYTES} bytes")
        self.words, self.key = words, words[key_at]
        self.requests: list[Args] = _with_mark([words], self.key) if marked else [words]
        self._is_marked = marked
        self._decode, self.writes, self.waits, self.blocks_for = decode, writes, waits, blocks_for
        self.shard = 0
        """Set by the router."""
        self.outcome: T | Exception = NOT_SENT
        self.receipt: Receipt | None = None
        """The receipt of the answer, or of an error that may tell of the data, such as `WRONGTYPE`."""
        self.unreached: str | None = None
        """The node that the last attempt went to, if that attempt got no reply."""
        self._id: WriteId | None = None
        self.is_asking = False
        """Whether the write has gone unanswered, so that `requests` only ask what has become of it."""

    def identify(self, longest_call: float, since: Receipt | None) -> None:
        """Gives a durable write that is about to be sent a new id."""
        fits = self.size + len(self.key) + ID_BYTES <= MAX_REQUEST_BYTES
        if self.writes and self.waits and fits and not self.is_asking:
            self._id = WriteId(longest_call, since)
            self.requests = [self._id.first(self.key, self.words)]

    def deciding_reply(self, replies: Sequence[Any]) -> Any:
        """Picks, from the replies to `requests`, the one that tells the command's outcome."""
        if len(replies) == 1:
            return replies[0]
        multi, *queued, mark, executed = replies
        for reply in queued:
            # Nothing ran. `EXEC` says only `EXECABORT`, and this says why.
            if isinstance(reply, Exception):
                return reply
            if (multi, reply) != (b"OK", b"QUEUED"):
                return Unanswered("the reply to MULTI is malformed")
        if isinstance(mark, Exception):
            return mark
        return executed

    def conclude(self, reply: Any) -> None:
        doubt = self.outcome
        self._take_reply(reply)
        if self._id and self.is_asking and isinstance(self.outcome, Exception):
            self.outcome = self._verdict(self._id, self.outcome) or doubt
        elif self._id and isinstance(self.outcome, Unanswered):
            self.is_asking, self.requests = True, [self._id.question(self.key, self.words)]

    def _verdict(self, write_id: WriteId, error: Exception) -> Exception | None:
        """What the `error` of a question says about the write. Only an error with a receipt is one that the shard has
        logged, and so is final.
        """
        if not self.receipt:
            self._id = None if isinstance(error, Rejected) else write_id
            return None
        if not str(error).startswith("LOST ") and NEVER_APPLIED not in str(error):
            return error
        self.receipt = None
        if not write_id.is_kept():
            return None
        if NEVER_APPLIED in str(error):
            return Unavailable(f"shard {self.shard} was unavailable, and nothing was changed: {error}")
        return _lost(error)

    def _take_reply(self, reply: Any) -> None:
        try:
            match reply:
                case [redis.ResponseError() as error, receipt] if self._is_marked and len(self.requests) > 1:
                    self.receipt, self.outcome = Receipt.parse(receipt), _own_error(error)
                case redis.ResponseError() if found := ERROR_WITH_RECEIPT.fullmatch(str(reply)):
                    self.receipt, self.outcome = Receipt.parse(found[2]), Rejected(found[1])
                case Exception():
                    self.outcome = _classify(reply)
                case _:
                    self.outcome = outcome = self._decode(reply)
                    self.receipt = outcome.receipt if isinstance(outcome, Answer) else None
        except (TypeError, ValueError, LookupError):
            self.outcome = Unanswered("the reply is malformed")

    def is_pending(self) -> bool:
        """Whether the call must be sent again. This is the only place that decides."""
        if self.is_asking:
            return isinstance(self.outcome, Unanswered) and self._id is not None and self._id.is_kept()
        return isinstance(self.outcome, NotApplied) or (isinstance(self.outcome, Unanswered) and not self.writes)

    def may_have_written(self) -> bool:
        was_turned_away = isinstance(self.outcome, Rejected) and not self.receipt
        return self.is_asking or (self.writes and not self.is_pending() and not was_turned_away)

    def result(self) -> T:
        if isinstance(self.outcome, Error):
            raise self.outcome
        if not isinstance(self.outcome, Exception):
            return self.outcome
        if self.is_pending() and not self.is_asking:
            raise Unavailable(f"shard {self.shard} is unavailable, and nothing was changed: {self.outcome}")
        raise Unknown(f"a write to shard {self.shard} may or may not have been applied: {self.outcome}")

    def failures(self) -> Iterator[tuple["Call[Any]", Error]]:
        """This call if it has failed, or else each of its parts that has, with the error."""
        try:
            self.result()
        except Error as error:
            yield self, error


class Transaction(Call[Answer[None]]):
    """Several calls in one `MULTI`, which is sent, refused or left unanswered as one call is."""

    def __init__(self, parts: Sequence[Call[Any]]) -> None:
        if len({key_slot(part.key) for part in parts}) > 1:
            raise Rejected("the keys of a transaction must be in one slot: give them the same {hash tag}")
        super().__init__(["ED.MARK", parts[0].key], self._conclude_parts, writes=any(part.writes for part in parts))
        self._parts, self.requests = parts, _with_mark([part.words for part in parts], self.key)

    def failures(self) -> Iterator[tuple[Call[Any], Error]]:
        yield from list(super().failures()) or (failure for part in self._parts for failure in part.failures())

    def _conclude_parts(self, executed: Any) -> Answer[None]:
        *replies, mark = executed
        for part, reply in zip(self._parts, replies, strict=True):
            if isinstance(reply, redis.ResponseError):
                part.outcome = _own_error(reply)
            else:
                part.outcome = part._decode([reply, mark] if len(part.requests) > 1 else reply)
        return Answer(None, Receipt.parse(mark))


def _with_mark(commands: Sequence[Args], key: bytes) -> list[Args]:
    return [["MULTI"], *commands, ["ED.MARK", key], ["EXEC"]]


def _classify(error: Exception) -> Exception:
    if not isinstance(error, redis.ResponseError):
        return error
    match error.status_code:
        case "MOVED" | "TRYAGAIN" | "CLUSTERDOWN":
            return NotApplied(f"the node said {error.status_code} {error}")
        case "TIMEOUT" | "UNKNOWN":
            return Unanswered(f"the node said {error}")
        case "LOST":
            return _lost(error)
        case _ if str(error).removeprefix("READONLY ") == TAKING_OVER:
            return NotApplied(f"the node said {error}")
        case "NOPERM":
            return Rejected(f"NOPERM {error}")
        case _:
            return _own_error(error)


def _lost(error: Exception) -> Lost:
    _, epoch, last_index, resume, *_ = str(error).split(" ")
    return Lost([Loss(int(epoch), int(last_index), Receipt.parse(resume))])


def _own_error(error: redis.ResponseError) -> Error:
    """The error of a command that has run. Only a script can fail after it has written."""
    return Unknown(str(error)) if str(error).endswith(AFTER_WRITES) else Rejected(str(error))
