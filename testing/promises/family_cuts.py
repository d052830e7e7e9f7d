"""The rules for a sync's `LOST 0 0`, which claims a cut in some shard that the receipt covers, and names no epoch.

Like any other cut it is final: no later sync succeeds if it covers as much. And it needs a cause.
"""

import bisect
import collections
import math
from collections.abc import Iterable, Iterator
from typing import Any

from marked import Finding

Line = tuple[bytes, bytes] | int
"""A receipt's first two fields, or the number of a tag whose syncs have no receipt. Within one line, a sync from a
lower epoch covers more."""
SIGN_S = 1
"""By how long another sign of a cut may follow the claim."""


def is_claimed_by(call: Any) -> bool:
    return call.words[0] == b"ED.SYNC" and isinstance(call.reply, str) and call.reply.startswith("LOST 0 0 ")


def _start(receipt: bytes) -> tuple[Line, int]:
    history, shard, epoch, _ = receipt.split(b"-")
    return (history, shard), int(epoch)


def findings(syncs_by_tag: Iterable[list[Any]]) -> Iterator[Finding]:
    first_claims: dict[Line, dict[int, Any]] = collections.defaultdict(dict)
    syncs = sorted(((tag, it) for tag, calls in enumerate(syncs_by_tag) for it in calls), key=lambda it: it[1].replied)
    for tag, call in syncs:
        line, epoch = start = _start(call.words[2]) if len(call.words) > 2 else (tag, 0)
        if is_claimed_by(call):
            first_claims[line].setdefault(epoch, call)
            first_claims[tag].setdefault(0, call)
            is_stuck = _start(call.reply.split()[3].encode()) == start
            yield "D2", f"{call.words} got a receipt that skips no cut: {call.reply}" if is_stuck else None
        elif call.outcome == "ok":
            for since, claim in first_claims[line].items():
                if epoch <= since and claim.replied < call.sent:
                    yield "B5", f"{call.words} succeeded after {claim.words} had got {claim.reply}"


def needless_claims(history: Any) -> Iterator[Finding]:
    """A shard with no clients can be cut unseen. So a claim needs only a fault, a lost write or a cut of a named epoch,
    since the cluster was last found healthy before the sync's receipt was asked for."""
    shards = history.shards.values() if history.has_splits else []
    healthy = [-math.inf, *(note["since"] for note in history.noted("healed") if note["is_healthy"])]
    causes = [math.inf, *(note["at"] for note in history.noted("fault"))]
    for shard in shards:
        causes += (it for write in shard.lost for it in (write.call.sent - SIGN_S, write.call.sent))
        cuts = (call for call in reversed(shard.calls) if call.outcome == "lost" and not is_claimed_by(call))
        first_told = {call.reply.split()[1]: call.replied for call in cuts}
        causes += (it for told in first_told.values() for it in (told - SIGN_S, told))
    causes.sort()
    for shard in shards:
        asked_for: dict[bytes, float] = {}
        for call in shard.calls:
            if is_claimed_by(call):
                given = asked_for.get(call.words[2], -math.inf) if len(call.words) > 2 else -math.inf
                cause = causes[bisect.bisect(causes, max(it for it in healthy if it <= given))]
                problem = (
                    f"at {call.sent - history.origin:.4f}, {call.words} got {call.reply} although nothing had failed"
                )
                yield "D2", problem if cause > call.replied else None
            if call.receipt:
                asked_for.setdefault(call.reply[1] if isinstance(call.reply, list) else call.reply, call.sent)
            elif call.outcome == "lost":
                asked_for.setdefault(call.reply.split()[:4][-1].encode(), call.sent)
