"""The history behind a receipt's first field.

A mark or a sync that covers a family of shards adds a small tag, times a fixed factor, to its shard's history.
"""

from collections.abc import Iterable
from typing import Any

FACTOR, TAGS, MODULUS = 0xBF58476D1CE4E5B9, 1 << 45, 1 << 64


class Histories:
    def __init__(self, batches: Iterable[Any]) -> None:
        self._plain = {
            reply[1].partition(b"-")[0]
            for _, _, _, _, commands, replies, _ in batches
            for words, reply in zip(commands, replies, strict=False)
            if words[0] in (b"ED.SET", b"ED.GET", b"ED.DEL") and isinstance(reply, list)
        }
        self._known = {it: it for it in self._plain}

    def of(self, receipt: bytes) -> bytes:
        """A split changes a receipt's shard, but not its history."""
        field = receipt.partition(b"-")[0]
        if field not in self._known:
            self._known[field] = next((it for it in self._plain if _is_tagged(field, it)), field)
        return bytes(self._known[field])


def _is_tagged(field: bytes, history: bytes) -> bool:
    try:
        return (int(field, 16) - int(history, 16)) * pow(FACTOR, -1, MODULUS) % MODULUS < TAGS
    except ValueError:
        return False
