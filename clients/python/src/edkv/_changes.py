"""What a feed gives: changes, copies of shards, and the reader's position."""

import copy
import dataclasses
import re
from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from typing import Any, Literal, NamedTuple, get_args

from redis.crc import key_slot

from ._types import Data, encode

Op = Literal[
    "set",
    "del",
    "expire",
    "hset",
    "hexpire",
    "hdel",
    "zadd",
    "zrem",
    "sadd",
    "srem",
    "lset",
    "ldel",
    "xadd",
    "xdel",
    "xsetid",
    "copy",
    "flush",
]
Type = Literal["string", "hash", "zset", "set", "list", "stream"]

REMOVES_FROM: dict[Op, Type] = {"hdel": "hash", "zrem": "zset", "srem": "set", "ldel": "list", "xdel": "stream"}

FEED_COUNT = 1000

_CURSOR = re.compile(r"([0-9]+):([0-9]+-[0-9]+):(\S+)")


class FeedId(NamedTuple):
    """A change's place in its shard's feed. The changes of one command or `MULTI` have the same log index."""

    log_index: int
    place: int

    @classmethod
    def parse(cls, text: Data) -> "FeedId":
        return cls(*map(int, encode(text).split(b"-")))

    def __str__(self) -> str:
        return f"{self.log_index}-{self.place}"


class Cursor(NamedTuple):
    """A place in one shard's feed: just after the change `id`."""

    stream: str
    id: FeedId


@dataclass(frozen=True)
class FeedPosition:
    """A reader's place in each shard's feed. Save it with `str`, and restore it with `parse`.

    The text is the same in every edkv client. The default position, whose text is empty, is before the first snapshot
    of every shard.
    """

    cursors: Mapping[int, Cursor] = dataclasses.field(default_factory=dict)

    @classmethod
    def parse(cls, text: Data) -> "FeedPosition":
        """Parses the text form, or raises `ValueError`."""
        cursors = {}
        for word in encode(text).decode().split():
            if not (match := _CURSOR.fullmatch(word)):
                raise ValueError(f"malformed feed position {word!r}: expected SHARD:ID:STREAM")
            cursors[int(match[1])] = Cursor(match[3], FeedId.parse(match[2]))
        return cls(cursors)

    def __str__(self) -> str:
        return " ".join(f"{shard}:{it.id}:{it.stream}" for shard, it in sorted(self.cursors.items()))


@dataclass(frozen=True)
class Change:
    """One durable change to one key. A field that does not apply to `op` is None.

    `expires_at` is in Unix milliseconds. It is the member's for `zadd`, the field's for `hexpire`, and the key's for
    `set`, `expire` and `copy`. When something expires, the feed has a `del`, an `hdel` or a `zrem`. Removing the last
    field or member deletes the key. `flush` deletes every key of the shard, and has an empty `key`.
    """

    id: FeedId
    op: Op
    key: bytes
    field: bytes | None = None
    member: bytes | None = None
    value: bytes | None = None
    score: float | None = None
    source: bytes | None = None
    expires_at: int | None = None
    position: bytes | None = None
    """Where a list's element is. Positions sort as the elements do, and an element keeps its position."""
    entry_id: tuple[int, int] | None = None
    """The id of a stream's entry."""
    through: bytes | tuple[int, int] | None = None
    """The last position that `ldel` has removed, or the last id that `xdel` has."""
    fields: list[tuple[bytes, bytes]] | None = None
    """The fields and values of a stream's new entry."""

    @classmethod
    def _parse(cls, entry: Any) -> "Change":
        id_, words = entry
        fields: dict[bytes, Any] = dict(pairs(words))
        op, score, expires_at = fields[b"op"].decode(), fields.get(b"score"), fields.get(b"expires_at")
        if op not in get_args(Op):
            raise ValueError(op)
        return cls(
            FeedId.parse(id_),
            op,
            fields.get(b"key", b""),
            fields.get(b"field"),
            fields.get(b"member"),
            fields.get(b"value"),
            None if score is None else float(score),
            fields.get(b"source"),
            None if expires_at is None else int(expires_at),
            fields.get(b"position"),
            parse_entry_id(fields[b"id"]) if b"id" in fields else None,
            parse_entry_id(fields[b"through"]) if op == "xdel" else fields.get(b"through"),
            [(name[6:], it) for name, it in pairs(words) if name.startswith(b"field:")] if op == "xadd" else None,
        )


@dataclass
class Record:
    """A key's value.

    That is bytes, a hash's values by field, a sorted set's scores by member, a `set`, a list's elements by position, or
    a stream's lists of fields by id. Sort the positions or the ids for the order of the elements.
    """

    type: Type
    value: Any
    expires_at: int | None = None


class ShardCopy(dict[bytes, Record]):
    """The keys of one shard. Applying the shard's changes to a snapshot keeps it equal to the shard."""

    def split_off(self, slots: range) -> "ShardCopy":
        """Removes and returns the keys in `slots`, which a `Split` has given to a new shard."""
        return ShardCopy({key: self.pop(key) for key in list(self) if key_slot(key) in slots})

    def apply(self, change: Change) -> None:
        """Applies the shard's next change."""
        # While a snapshot is being made, a key may be missing or of another type. The change wins, and a later read or
        # change puts the key right.
        key, record = change.key, self.get(change.key)
        match change.op:
            case "set":
                self[key] = Record("string", change.value, change.expires_at)
            case "copy" if source := self.get(change.source or b""):
                value = copy.copy(source.value)
                self[key] = Record(source.type, value, change.expires_at)
            case "del" | "copy":
                self.pop(key, None)
            case "expire" if record:
                record.expires_at = change.expires_at
            case "hset":
                self._elements(key, "hash")[change.field] = change.value
            case "zadd":
                self._elements(key, "zset")[change.member] = change.score
            case "sadd":
                self._elements(key, "set").add(change.member)
            case "lset":
                self._elements(key, "list")[change.position] = change.value
            case "xadd":
                self._elements(key, "stream")[change.entry_id] = change.fields
            case "xsetid":
                self._elements(key, "stream")
            case _ if record and record.type == REMOVES_FROM.get(change.op):
                _remove(record.value, change)
                if not record.value and record.type != "stream":
                    del self[key]
            case "flush":
                self.clear()

    def _elements(self, key: bytes, type_: Type) -> Any:
        if key not in self or self[key].type != type_:
            self[key] = Record(type_, set() if type_ == "set" else {})
        return self[key].value


@dataclass(frozen=True)
class Changes:
    """The next changes of a shard, in order. There is at least one.

    A `MULTI` arrives whole, unless its changes exceed the node's limit on one reply (see docs/guide/feed.md).
    """

    shard: int
    changes: list[Change]


@dataclass(frozen=True)
class Snapshot:
    """All of a shard's data at one moment, which replaces whatever the reader knew of the shard.

    A shard begins with a snapshot if the position says nothing of the shard, and begins again with one if the reader
    has fallen behind `feed.keep`, the shard has a new history, `feed_keys` has changed for the reader's keys, or one
    of those was copied from another key.
    """

    shard: int
    keys: ShardCopy


def _remove(elements: Any, change: Change) -> None:
    first: Any = next(it for it in (change.field, change.member, change.position, change.entry_id) if it is not None)
    if change.op == "srem":
        elements.discard(first)
    elif change.through in (None, first):
        elements.pop(first, None)
    else:
        for name in [name for name in elements if first <= name <= change.through]:
            del elements[name]


def pairs(words: list[bytes]) -> list[tuple[bytes, bytes]]:
    return list(zip(words[::2], words[1::2], strict=True))


def parse_entry_id(text: Data) -> tuple[int, int]:
    milliseconds, sequence = FeedId.parse(text)
    return milliseconds, sequence


class Batch(NamedTuple):
    """One stream's part of a reply."""

    changes: list[Change]
    last: FeedId
    """The id to go on from. It is past any changes that the reader does not follow."""
    rereads: set[FeedId]
    """The changes that gave their keys values which the feed does not show. `changes` has a `del` for each."""


def _parse_batch(entries: Any) -> Batch:
    batch = Batch([], FeedId.parse(entries[-1][0]), set())
    for id_, words in entries:
        if words[1] == b"reread":
            batch.rereads.add(FeedId.parse(id_))
            words[1] = b"del"
        if words[1] != b"skip":
            batch.changes.append(Change._parse((id_, words)))
    return batch


def parse_changes(reply: Any) -> Batch | None:
    """Parses the reply to `XREAD`."""
    return None if reply is None else _parse_batch(reply[0][1])


def parse_streams(reply: Any) -> dict[str, Batch | None]:
    """Parses the reply to `ED.FOLLOW`. A stream that has ended has no batch."""
    streams = () if reply is None else reply
    return {name.decode(): _parse_batch(it) if isinstance(it, list) else None for name, it in streams}


def with_each(option: bytes, prefixes: Iterable[bytes]) -> list[bytes]:
    return [word for prefix in prefixes for word in (option, prefix)]


def parse_cursor(reply: Any) -> Cursor:
    """Parses the reply to `ED.FEED`."""
    stream, id_ = reply
    return Cursor(encode(stream).decode(), FeedId.parse(id_))


@dataclass(frozen=True)
class Split:
    """`shard` has given `slots` to the new shard `child`, whose changes follow from here on. No key has changed.

    A reader that keeps keys by shard moves them with `ShardCopy.split_off`.
    """

    shard: int
    child: int
    slots: range
