"""One call: its requests, the meaning of their replies, and whether it may be sent again."""

import re
from collections.abc import Callable, Sequence
from typing import Any, Generic, TypeVar

import redis

from ._errors import Error, Lost, Rejected, Unavailable, Unknown
from ._pool import NotApplied, Unanswered
from ._runtime import Args
from ._types import Answer, Data, Loss, Receipt, encode

T = TypeVar("T")

Argument = Data | int | float

MAX_REQUEST_BYTES = 8 << 20
FRAMING_BYTES = 16
"""The most bytes that RESP framing adds to an argument."""
ERROR_WITH_RECEIPT = re.compile(r"(.*); receipt ([0-9a-f]+(?:-[0-9]+){3})")
NOT_SENT = NotApplied("no leader could be reached in time")


class Call(Generic[T]):
    """One command and its outcome.

    - `decode` raises `TypeError`, `ValueError` or `LookupError` for a reply of the wrong shape.
    - `waits`: the reply waits for a majority.
    - `marked`: the command is sent in a `MULTI` with an `ED.MARK`, so that its reply is paired with a receipt.
    - `blocks_for`: how long a healthy node may take to answer, as with `XREAD BLOCK`.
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
        # The node would close the connection on an oversized request, and the write's outcome would be unknown.
        if sum(map(len, words)) + len(words) * FRAMING_BYTES > MAX_REQUEST_BYTES:
            raise Rejected(f"a request may take at most {MAX_REQUEST_BYTES} bytes")
        self.key = words[key_at]
        self.requests: list[Args] = [["MULTI"], words, ["ED.MARK", self.key], ["EXEC"]] if marked else [words]
        self._decode, self.writes, self.waits, self.blocks_for = decode, writes, waits, blocks_for
        self.shard = 0
        """Set by the router."""
        self.outcome: T | Exception = NOT_SENT
        self.receipt: Receipt | None = None
        """The receipt of the answer, or of an error that may tell of the data, such as `WRONGTYPE`."""
        self.unreached: str | None = None
        """The node that the last attempt went to, if that attempt got no reply."""

    def deciding_reply(self, replies: Sequence[Any]) -> Any:
        """Picks, from the replies to `requests`, the one that tells the command's outcome."""
        if len(replies) == 1:
            return replies[0]
        multi, queued, mark, executed = replies
        # The command did not run. `EXEC` says only `EXECABORT`, and these say why.
        if isinstance(queued, Exception):
            return queued
        if (multi, queued) != (b"OK", b"QUEUED"):
            return Unanswered("the reply to MULTI is malformed")
        if isinstance(mark, Exception):
            return mark
        return executed

    def conclude(self, reply: Any) -> None:
        try:
            match reply:
                case [redis.ResponseError() as error, receipt] if len(self.requests) > 1:
                    self.receipt, self.outcome = Receipt.parse(receipt), Rejected(str(error))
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
        return isinstance(self.outcome, NotApplied) or (isinstance(self.outcome, Unanswered) and not self.writes)

    def result(self) -> T:
        if isinstance(self.outcome, Error):
            raise self.outcome
        if not isinstance(self.outcome, Exception):
            return self.outcome
        if self.is_pending():
            raise Unavailable(f"shard {self.shard} is unavailable, and nothing was changed: {self.outcome}")
        raise Unknown(f"a write to shard {self.shard} may or may not have been applied: {self.outcome}")


def _classify(error: Exception) -> Exception:
    if not isinstance(error, redis.ResponseError):
        return error
    match error.status_code:
        case "MOVED" | "TRYAGAIN" | "CLUSTERDOWN":
            return NotApplied(f"the node said {error.status_code} {error}")
        case "TIMEOUT" | "UNKNOWN":
            return Unanswered(f"the node said {error}")
        case "LOST":
            _, epoch, last_index, resume, *_ = str(error).split(" ")
            return Lost([Loss(int(epoch), int(last_index), Receipt.parse(resume))])
        case _:
            return Rejected(str(error))
