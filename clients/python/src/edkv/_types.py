"""Receipts, and the other values that calls return."""

import re
from dataclasses import dataclass
from typing import Generic, NamedTuple, TypeVar

T = TypeVar("T")

Data = str | bytes
"""A key or a value. Text is sent as UTF-8."""

_RECEIPT = re.compile(r"([0-9a-fA-F]{1,16})-([0-9]+)-([0-9]+)-([0-9]+)")


def encode(data: Data) -> bytes:
    if isinstance(data, str):
        return data.encode()
    if not isinstance(data, bytes | bytearray | memoryview):
        raise TypeError(f"keys and values are str or bytes, not {type(data).__name__}")
    return bytes(data) if isinstance(data, memoryview) else data  # A view's `len` counts items, not bytes.


@dataclass(frozen=True)
class Receipt:
    """The position in a shard's log that an answer depends on. `str()` gives a text form to pass to other services."""

    history: int
    shard: int
    epoch: int
    index: int

    @classmethod
    def parse(cls, text: Data) -> "Receipt":
        """Parses the text form, or raises `ValueError`."""
        match = _RECEIPT.fullmatch(encode(text).decode())
        if match is None:
            raise ValueError(f"malformed receipt {text!r}: expected <history in hex>-<shard>-<epoch>-<index>")
        return cls(int(match[1], 16), int(match[2]), int(match[3]), int(match[4]))

    def __str__(self) -> str:
        return f"{self.history:016x}-{self.shard}-{self.epoch}-{self.index}"


@dataclass(frozen=True)
class Answer(Generic[T]):
    """A result, with the receipt to sync from."""

    value: T
    receipt: Receipt

    def __bool__(self) -> bool:
        """`if client.put_if_absent(...)` would otherwise take every failed claim for a success."""
        raise TypeError("an Answer is neither true nor false: test its `value`")


class Position(NamedTuple):
    """A place on Earth, in degrees."""

    longitude: float
    latitude: float


@dataclass(frozen=True)
class Nearby:
    """A member that a search has found, with its distance from the centre of the search."""

    member: bytes
    metres: float
    position: Position


@dataclass(frozen=True)
class Loss:
    """A cut: every write that `epoch` acknowledged after `last_index` is lost.

    `resume` is a receipt from just after the cut. A sync from `resume` reports the next cut, if there has been one.
    """

    epoch: int
    last_index: int
    resume: Receipt


@dataclass(frozen=True)
class Operation:
    """A scope's read, write or adopted receipt. An adopted receipt has no key. `survived` is None while unknown."""

    key: bytes | None
    receipt: Receipt
    survived: bool | None = None
