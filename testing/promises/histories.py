"""The history behind a receipt's first field.

A receipt that covers a family of shards adds a small tag, times a fixed factor, to its shard's history. The clients' keys
have hash tags, so they get such a receipt only in a run with splits.
"""

from collections.abc import Iterable
from typing import Any

FACTOR, TAGS, MODULUS = 0xBF58476D1CE4E5B9, 1 << 46, 1 << 64


class Histories:
    def __init__(self, batches: Iterable[Any], has_splits: bool) -> None:
        fields = {
            reply[1].partition(b"-")[0]
            for _, _, _, _, commands, replies, _ in batches
            for words, reply in zip(commands, replies, strict=False)
            if has_splits and words[0] in (b"ED.SET", b"ED.GET", b"ED.DEL") and isinstance(reply, list)
        }
        # A shard that was recovered after a split shows its history only with tags. The least stands for that history.
        self._least = {it for it in fields if not any(_is_tagged(it, other) for other in fields - {it})}
        self._known = {it: it for it in self._least}

    def of(self, receipt: bytes) -> bytes:
        """A split changes a receipt's shard, but not its history."""
        field = receipt.partition(b"-")[0]
        if field not in self._known:
            alike = (it for it in self._least if _is_tagged(field, it) or _is_tagged(it, field))
            self._known[field] = next(alike, field)
        return bytes(self._known[field])


def _is_tagged(field: bytes, history: bytes) -> bool:
    try:
        return (int(field, 16) - int(history, 16)) * pow(FACTOR, -1, MODULUS) % MODULUS < TAGS
    except ValueError:
        return False
