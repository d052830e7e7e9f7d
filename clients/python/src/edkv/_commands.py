"""The data commands, which a client, a scope and the reads of `durably` share: their requests, and their replies.

Every command here is answered with a receipt. A command that has no `ED.` form is sent in a `MULTI` with an `ED.MARK`,
in one round trip, so its receipt is of the same moment as its reply.
"""

import functools
import math
from abc import ABC, abstractmethod
from collections.abc import Awaitable, Callable, Mapping, Sequence
from typing import Any, TypeVar, cast

from ._call import Argument, Call
from ._errors import Rejected
from ._types import Answer, Data, Nearby, Position, Receipt, encode

T = TypeVar("T")
Method = TypeVar("Method", bound=Callable[..., Awaitable[Any]])

READ_ONLY = frozenset(
    """BITCOUNT BITFIELD_RO BITPOS ED.LSCAN ED.XSCAN ED.ZEXPIRES EXISTS EXPIRETIME GEODIST GEOHASH GEOPOS
    GEORADIUSBYMEMBER_RO GEORADIUS_RO GEOSEARCH GET GETBIT GETRANGE HEXISTS HEXPIRETIME HGET HGETALL HKEYS HLEN HMGET
    HPEXPIRETIME HPTTL HRANDFIELD HSCAN HSTRLEN HTTL HVALS LINDEX LLEN LPOS LRANGE MEMORY MGET OBJECT PEXPIRETIME
    PFCOUNT PTTL SCARD SDIFF SINTER SINTERCARD SISMEMBER SMEMBERS SMISMEMBER SORT_RO SRANDMEMBER SSCAN STRLEN SUBSTR
    SUNION TOUCH TTL TYPE XINFO XLEN XPENDING XRANGE XREAD XREVRANGE ZCARD ZCOUNT ZDIFF ZINTER ZINTERCARD ZLEXCOUNT
    ZMSCORE ZRANDMEMBER ZRANGE ZRANGEBYLEX ZRANGEBYSCORE ZRANK ZREVRANGE ZREVRANGEBYLEX ZREVRANGEBYSCORE ZREVRANK
    ZSCAN ZSCORE
    ZUNION""".split()  # noqa: SIM905 (a list is longer)
)
"""The commands that `query` accepts. None changes data, so each is safe to send again."""
KEY_SECOND = frozenset(
    "BITOP LMPOP MEMORY MSETEX OBJECT SINTERCARD XGROUP XINFO ZDIFF ZINTER ZINTERCARD ZMPOP ZUNION".split()  # noqa: SIM905
)
"""The commands whose first argument is a count or a subcommand, and whose second is the key."""
KEY_THIRD = frozenset(["BLMPOP", "BZMPOP", "EVAL", "EVALSHA", "EVAL_RO", "EVALSHA_RO"])


class ReadCommands(ABC):
    """A read that gets no answer is sent again."""

    @abstractmethod
    async def _answer(self, call: Call[Answer[T]]) -> Answer[T]:
        """Makes the call. A scope, or an attempt of `durably`, also notes the receipt."""

    # `durable` is off by default. It gains a value that no failover can erase, in one call. Off because it may wait for
    # a majority. Turn it on to act on one key, and use `durably` for several. See journal/080-reading-durably.md.
    async def get(self, key: Data, *, durable: bool = False) -> Answer[bytes | None]:
        """Reads a value. Until it is synced, or unless `durable` is set, a failover may still erase the value."""
        return await self._answer(ed_call(["ED.GET", key], unchanged, writes=False, durable=durable))

    async def query(self, name: str, key: Argument, *rest: Argument) -> Answer[Any]:
        """Sends any command that only reads, such as `HGETALL`. A command that may write is rejected, and not sent."""
        if name.upper() not in READ_ONLY:
            raise Rejected(f"{name} is not known to be read-only; send it with `command`")
        return await self._read([name, key, *rest], unchanged)

    async def eval_ro(self, script: Data, keys: Sequence[Data], args: Sequence[Argument] = ()) -> Answer[Any]:
        """Like `eval`, for a script that only reads. The node refuses any write that it tries."""
        return await self._read(_script_request("EVAL_RO", script, keys, args), unchanged)

    async def zscore(self, key: Data, member: Data) -> Answer[float | None]:
        """A member's score."""
        return await self._read(["ZSCORE", key, member], lambda score: None if score is None else float(score))

    async def zcard(self, key: Data) -> Answer[int]:
        """The number of members."""
        return await self._read(["ZCARD", key], int)

    async def zrange(self, key: Data, first: int, last: int) -> Answer[list[tuple[bytes, float]]]:
        """The members from rank `first` to rank `last`, with their scores. Rank 0 is the lowest, and -1 the highest."""
        return await self._read(["ZRANGE", key, first, last, "WITHSCORES"], scored)

    async def zrange_by_score(self, key: Data, min: float, max: float, limit: int) -> Answer[list[tuple[bytes, float]]]:
        """The first `limit` members whose scores are from `min` to `max`, with those scores."""
        return await self._read(["ZRANGE", key, min, max, "BYSCORE", "LIMIT", 0, limit, "WITHSCORES"], scored)

    async def geopos(self, key: Data, member: Data) -> Answer[Position | None]:
        """A member's position, which is stored to within a metre."""
        return await self._read(["GEOPOS", key, member], lambda found: found[0] and _position(found[0]))

    async def nearest(self, key: Data, centre: tuple[float, float], metres: float, count: int) -> Answer[list[Nearby]]:
        """The `count` members nearest to `centre` (longitude, latitude) and within `metres` of it, nearest first."""
        area: list[Argument] = ["FROMLONLAT", *centre, "BYRADIUS", metres, "m"]
        return await self._read(
            ["GEOSEARCH", key, *area, "ASC", "COUNT", count, "WITHDIST", "WITHCOORD"],
            lambda found: [Nearby(member, float(distance), _position(place)) for member, distance, place in found],
        )

    async def _read(self, args: list[Argument], parse: Callable[[Any], T]) -> Answer[T]:
        return await self._answer(marked_call(args, parse, writes=False))


def write(method: Method) -> Method:
    """Reports every failure of a write, also one that comes before there is a call, such as a value that is too
    large.
    """

    @functools.wraps(method)
    async def reporting(self: "WriteCommands", *args: Any, **keywords: Any) -> Any:
        try:
            return await method(self, *args, **keywords)
        except Exception as error:
            self._note_failed_write(error)
            raise

    return cast(Method, reporting)


class WriteCommands(ReadCommands):
    """A write that gets no answer is never sent again. It raises `Unknown`, unless it is `durable`: the client then
    asks the shard what has become of it.

    `ttl` is in seconds. A write returns before it is durable, unless `durable` is set. A condition that fails has read
    the key, and the answer's receipt covers that read.
    """

    # `durable` is off by default, here and in the writes below. It gains an answer that no failover can erase, without
    # a separate sync. Off because it waits for a majority: at 150,000 puts a second through the Rust client, put p99
    # was 14.6 ms against 0.42. Turn it on for a single write that must be safe before the caller goes on. See "Latency
    # against load" in journal/113-earlier-figures.md.
    @write
    async def put(self, key: Data, value: Data, *, ttl: float | None = None, durable: bool = False) -> Receipt:
        """Stores a value, for `ttl` seconds if given."""
        return (await self._put(["ED.SET", key, value], ttl, durable)).receipt

    @write
    async def put_if_absent(
        self, key: Data, value: Data, *, ttl: float | None = None, durable: bool = False
    ) -> Answer[bool]:
        """Stores a value if the key does not exist (`NX`). The answer's `value` is whether the value was stored."""
        return await self._put(["ED.SET", key, value, "NX"], ttl, durable)

    @write
    async def put_if_equal(
        self, key: Data, old: Data, new: Data, *, ttl: float | None = None, durable: bool = False
    ) -> Answer[bool]:
        """Stores `new` if the key holds `old` (`IFEQ`). The answer's `value` is whether `new` was stored."""
        return await self._put(["ED.SET", key, new, "IFEQ", old], ttl, durable)

    @write
    async def delete(self, key: Data, *, durable: bool = False) -> Answer[bool]:
        """Deletes a key. The answer's `value` is whether the key existed."""
        return await self._answer(ed_call(["ED.DEL", key], bool, writes=True, durable=durable))

    @write
    async def delete_if_equal(self, key: Data, value: Data) -> Answer[bool]:
        """Deletes the key if it holds `value` (`DELIFEQ`). The answer's `value` is whether the key was deleted."""
        return await self._write(["DELIFEQ", key, value], bool)

    @write
    async def zadd(
        self, key: Data, scores: Mapping[Any, float], *, ttl: float | None = None, durable: bool = False
    ) -> Answer[int]:
        """Sets the scores of members, and counts those that are new.

        With a `ttl`, each member expires by itself. Without one, the members lose any expiry.
        """
        members = tuple(word for member, score in scores.items() for word in (score, member))
        return await self._answer(ed_call(["ED.ZADD", key], int, True, ttl, durable, members))

    @write
    async def geoadd(
        self,
        key: Data,
        positions: Mapping[Any, tuple[float, float]],
        *,
        ttl: float | None = None,
        durable: bool = False,
    ) -> Answer[int]:
        """Like `zadd`, with a (longitude, latitude) for each member."""
        members = tuple(word for member, position in positions.items() for word in (*position, member))
        return await self._answer(ed_call(["ED.GEOADD", key], int, True, ttl, durable, members))

    @write
    async def zincrby(self, key: Data, member: Data, amount: float) -> Answer[float]:
        """Adds to a member's score, and returns the new score. The member loses any expiry."""
        return await self._write(["ZINCRBY", key, amount, member], float)

    @write
    async def zrem(self, key: Data, member: Data) -> Answer[bool]:
        """Removes a member, with its score or position. The answer's `value` is whether the member existed."""
        return await self._write(["ZREM", key, member], bool)

    @write
    async def eval(self, script: Data, keys: Sequence[Data], args: Sequence[Argument] = ()) -> Answer[Any]:
        """Runs a Lua script, with `keys` as its `KEYS` and `args` as its `ARGV`.

        There must be a key, and all must be in one slot. The receipt covers all that the script read or wrote. A
        script's own error undoes nothing. So it raises `Unknown` if the script had already written or published, and
        otherwise `Rejected`.
        """
        return await self._write(_script_request("EVAL", script, keys, args), unchanged)

    def _note_failed_write(self, error: Exception) -> None:
        """Only a scope needs to know."""

    async def _put(self, args: list[Argument], ttl: float | None, durable: bool) -> Answer[bool]:
        return await self._answer(ed_call(args, bool, True, ttl, durable))

    async def _write(self, args: list[Argument], parse: Callable[[Any], T]) -> Answer[T]:
        return await self._answer(marked_call(args, parse, writes=True))


def ed_call(
    before: list[Argument],
    parse: Callable[[Any], T],
    writes: bool,
    ttl: float | None = None,
    durable: bool = False,
    after: tuple[Argument, ...] = (),
) -> Call[Answer[T]]:
    """An `ED.` command, with `PX` and `DURABLE` between the arguments `before` and `after`."""
    expiry = () if ttl is None else ("PX", math.ceil(1000 * ttl))
    args = [*before, *expiry, *["DURABLE"] * durable, *after]
    return Call(args, _with_receipt(parse), writes=writes, waits=durable)


def marked_call(args: list[Argument], parse: Callable[[Any], T], writes: bool) -> Call[Answer[T]]:
    return Call(args, _with_receipt(parse), key_at=key_position(args), writes=writes, marked=True)


def key_position(args: list[Argument]) -> int:
    name = str(args[0]).upper()
    position = 2 if name in KEY_SECOND else 3 if name in KEY_THIRD else 1
    if name in ("XREAD", "XREADGROUP"):
        # A group or a consumer may be called `streams`.
        options = range(4 if name == "XREADGROUP" else 1, len(args))
        is_streams = (isinstance(it := args[at], str | bytes) and encode(it).upper() == b"STREAMS" for at in options)
        position = next((at + 1 for at, found in zip(options, is_streams) if found), 1)
    return position if position < len(args) else 1


def unchanged(reply: Any) -> Any:
    return reply


def scored(words: list[bytes]) -> list[tuple[bytes, float]]:
    return [(member, float(score)) for member, score in zip(words[::2], words[1::2], strict=True)]


def _script_request(name: str, script: Data, keys: Sequence[Data], args: Sequence[Argument]) -> list[Argument]:
    if isinstance(keys, str | bytes) or isinstance(args, str | bytes):
        raise TypeError("a script's keys and arguments are lists, not strings")
    if not keys:
        raise Rejected("a script needs a key, which chooses its shard")
    return [name, script, len(keys), *keys, *args]


def _with_receipt(parse: Callable[[Any], T]) -> Callable[[Any], Answer[T]]:
    def decode(pair: Any) -> Answer[T]:
        reply, receipt = pair
        return Answer(parse(reply), Receipt.parse(receipt))

    return decode


def _position(pair: list[bytes]) -> Position:
    return Position(*map(float, pair))
