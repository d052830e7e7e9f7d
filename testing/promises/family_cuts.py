"""The rules for a sync's `LOST 0 0`, which claims a cut in some shard that the receipt covers, and names no epoch.

Like any other cut it is final: no later sync succeeds if it covers as much.
"""

import collections
from collections.abc import Iterable, Iterator
from typing import Any

from marked import Finding

Line = tuple[bytes, bytes] | int
"""A receipt's first two fields, or the number of a tag whose syncs have no receipt. Within one line, a sync from a
lower epoch covers more."""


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
