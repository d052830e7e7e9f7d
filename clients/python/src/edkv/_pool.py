"""The connection pool.

The pool uses redis-py's bare connections, because redis-py's higher layers resend an unanswered write. Each call has
exclusive use of a connection, so a waiting sync blocks no other call.
"""

import math
import time
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from typing import Any, NamedTuple

import redis

from ._cluster import Cluster
from ._deadline import Deadline
from ._lock import SHARED
from ._names import Name
from ._replies import Dismissal
from ._runtime import Args, Connection, Runtime
from ._secrets import Edition, edition_of
from ._write_id import FIRST_VERSION

MAX_IDLE_PER_NODE = 128
RELEASE: list[Args] = [("ED.FAMILIES",), ("ED.CLIENT", "0.2.0")]
"""Tells a node this client's release. A node of 0.1.0 knows only the first command."""


@dataclass
class Ordering:
    """Once a connection has sent `ED.RESUME`, each refusal stands for its shard until the next `ED.RESUME`. So no call
    of a pipeline overtakes a refused one.
    """

    is_kept: bool = False
    was_refused: bool = False

    def resumption(self, in_order: bool) -> list[Args]:
        """What to send ahead of the next requests."""
        is_needed = self.was_refused if self.is_kept else in_order
        self.is_kept |= in_order
        return [("ED.RESUME",)] * is_needed


class Dialled(NamedTuple):
    """A connection, and what its node said when it was opened. A node that is in no cluster says nothing."""

    connection: Connection
    cluster_id: int | None
    issuer: bytes | None
    """The node that gave the ticket, which need not be the one that was dialled."""
    ticket: bytes | None
    deadline: Deadline | None
    ordering: Ordering
    authorities: Edition
    """The edition of the file by which the node's certificate was checked."""


GiveUp = Callable[[float], Awaitable[bool]]
"""Called periodically while a node is silent, with the length of the silence. Ends the wait by returning True."""


class NotApplied(Exception):
    """The request certainly had no effect: the connection could not be opened, or the node refused the request."""


class Unanswered(Exception):
    """The request may have taken effect: no reply came, or the reply did not give the outcome."""


def _is_refused_once(reply: Any) -> bool:
    """Whether the same connection will do better next time. A node refuses each connection once in each term, and a
    write that came late has taught its connection a longer deadline. Any other connection might be refused again.
    """
    is_refusal = isinstance(reply, redis.ResponseError) and reply.status_code == "TRYAGAIN"
    return is_refusal and ("is settling" in str(reply) or "deadline" in str(reply))


class Pool:
    def __init__(
        self,
        runtime: Runtime,
        cluster: Cluster,
        reply_timeout: float,
        suspect_after: float,
        login: list[str],
        tls_ca: str | None,
    ) -> None:
        self._runtime, self._cluster, self._login, self._tls_ca = runtime, cluster, login, tls_ca
        self._reply_timeout, self._suspect_after = reply_timeout, suspect_after
        self._idle: dict[str, list[Dialled]] = {}
        self._names: dict[str, Name] = {}
        self._to_revoke: dict[bytes | None, set[bytes]] = {}
        """By issuer, the tickets of the connections that were closed with a write unanswered. The network may still
        deliver that write, so every call to the node revokes them first, until the node has confirmed that.
        """

    def sibling(self) -> "Pool":
        """A pool that shares no connection with this one. It is not for writes."""
        return Pool(self._runtime, self._cluster, self._reply_timeout, self._suspect_after, self._login, self._tls_ca)

    async def call(
        self,
        address: str,
        requests: Sequence[Args],
        give_up: GiveUp,
        blocks_for: float = 0.0,
        may_send: Callable[[], bool] = lambda: True,
        until: float = math.inf,
        writes: bool = False,
        in_order: bool = False,
    ) -> list[Any]:
        """Sends the requests in one pipeline, and returns a reply for each. `may_send` is asked last of all. Unless they
        are `in_order`, all are sent a second time if the node has refused one, so a write must be the only call.

        Error replies, `NotApplied` and `Unanswered` are returned, not raised. The node's silence counts only after
        `blocks_for`. No wait goes on past the time `until`.
        """
        try:
            dialled = await self._reuse(address) or await self._dial(address, give_up, until)
        except redis.RedisError as error:
            return [NotApplied(f"{address}: {error}")] * len(requests)
        connection, _, issuer, ticket, deadline, *_ = dialled
        replies: list[Any] = []

        async def exchange() -> None:
            await self._prepare_and_exchange(dialled, requests, replies, give_up, until, blocks_for, writes, in_order)

        try:
            if may_send():
                await exchange()
                if not (blocks_for or in_order) and any(map(_is_refused_once, replies)) and may_send():
                    replies.clear()
                    await exchange()
            else:
                replies = [NotApplied("an earlier write to the key was cancelled, and may still land")] * len(requests)
        except BaseException as error:
            if writes and ticket:
                with SHARED:
                    self._to_revoke.setdefault(issuer, set()).add(ticket)
            # The node may only be paused. It must answer a new dial before it gets a write that could overtake these.
            await self.close(address)
            if not isinstance(error, redis.RedisError):
                raise
            if writes and deadline:
                # Or the write could still land after one that somebody makes on hearing of this error.
                await self._runtime.sleep(deadline.time_left())
            return replies + [Unanswered(f"{address}: {error}")] * (len(requests) - len(replies))
        with SHARED:
            idle = self._idle.setdefault(address, [])
            if len(idle) < MAX_IDLE_PER_NODE:
                idle.append(dialled)
                return replies
        await connection.close()
        return replies

    async def close(self, address: str | None = None) -> None:
        """Closes the idle connections to `address`, or to every node."""
        with SHARED:
            idle = [self._idle.pop(known, []) for known in list(self._idle) if address in (None, known)]
        for connections in idle:
            for dialled in connections:
                await dialled.connection.close()

    async def ask_ids(self, address: str, give_up: GiveUp, until: float) -> None:
        """Moves on to the id of any recovery that the node has heard of since it was dialled."""
        [reply] = await self.call(address, [("ED.IDS",)], give_up, until=until)
        try:
            self._cluster.accept(reply)
        except redis.RedisError:
            await self.close(address)

    async def _reuse(self, address: str) -> Dialled | None:
        """Returns an idle connection that is still open. A write sent on a closed connection would fail as
        `Unknown`.
        """
        while True:
            try:
                with SHARED:
                    dialled = self._idle[address].pop()
            except LookupError:
                return None
            # A changed file may revoke the node's certificate, which only a new handshake would show.
            is_trusted = edition_of(self._tls_ca) in (None, dialled.authorities)
            with suppress(redis.RedisError):
                # Since the dial, the client may have heard of a recovery that gave the node up.
                if is_trusted and dialled.cluster_id == self._cluster.id and await dialled.connection.is_reusable():
                    return dialled
            await dialled.connection.close()

    async def routes(self, address: str, until: float = math.inf) -> list[str]:
        """The IP addresses of the host in `address`."""
        host = address.rpartition(":")[0].strip("[]")
        name = self._names.setdefault(host, Name(host))
        return await name.addresses(self._runtime, min(self._reply_timeout, until - time.monotonic()))

    async def probe(self, address: str, route: str, questions: Sequence[Args], give_up: GiveUp) -> list[Any]:
        """Asks the node at one route of `address`, whatever its cluster."""
        connection, replies = await self._greet(address, route, questions, give_up, math.inf)
        await connection.close()
        return replies

    async def _dial(self, address: str, give_up: GiveUp, until: float) -> Dialled:
        *others, last = await self.routes(address, until)
        for route in others:
            try:
                return await self._dial_at(address, route, give_up, until)
            except redis.RedisError as error:
                if isinstance(error, redis.ResponseError | redis.AuthenticationError):
                    raise
        return await self._dial_at(address, last, give_up, until)

    async def _greet(
        self, address: str, route: str, questions: Sequence[Args], give_up: GiveUp, until: float
    ) -> tuple[Connection, list[Any]]:
        """Connects and logs in. Returns the replies to `questions` too."""
        name, _, port = address.rpartition(":")
        # TCP and TLS may each take the whole of the connect timeout.
        time_left = (until - time.monotonic()) / (2 if self._tls_ca else 1)
        if time_left <= 0:
            raise redis.TimeoutError("no time is left to dial")
        connection = self._runtime.connection(
            self._tls_ca,
            name.strip("[]"),
            host=route,
            port=int(port),
            protocol=2,
            driver_info=None,
            socket_timeout=self._reply_timeout,
            socket_connect_timeout=min(self._reply_timeout, 10 * self._suspect_after, time_left),
        )
        login: list[Args] = [("AUTH", *self._login)] if self._login else []
        required: list[Args] = [*login, ("ED.HOLD", 0)]
        replies: list[Any] = []
        await self._exchange(connection, [*required, *questions], replies, give_up, until)
        for reply in replies[: len(required)]:
            if isinstance(reply, redis.ResponseError):
                await connection.close()
                raise reply
        return connection, replies[len(required) :]

    async def _dial_at(self, address: str, route: str, give_up: GiveUp, until: float) -> Dialled:
        # No call is sent before these replies arrive, so a paused node, whose kernel still accepts connections,
        # receives no write.
        questions: list[Args] = [("ED.IDS",), ("ED.TICKET",), ("ED.DEADLINE",), *RELEASE]
        asked_at, authorities = time.monotonic(), edition_of(self._tls_ca)
        connection, (ids, pair, node_ms, *_, version) = await self._greet(address, route, questions, give_up, until)
        try:
            cluster_id = self._cluster.accept(ids)
        except redis.RedisError:
            await connection.close()
            raise
        self._cluster.keeps_ids |= isinstance(version, int) and version >= FIRST_VERSION
        issuer, ticket = pair if isinstance(pair, list) and len(pair) == 2 else (None, None)
        deadline = Deadline(node_ms, asked_at, self._reply_timeout) if isinstance(node_ms, int) else None
        return Dialled(connection, cluster_id, issuer, ticket, deadline, Ordering(), authorities)

    async def _prepare_and_exchange(
        self,
        dialled: Dialled,
        requests: Sequence[Args],
        replies: list[Any],
        give_up: GiveUp,
        until: float,
        blocks_for: float,
        writes: bool,
        in_order: bool,
    ) -> None:
        """Sends any revocations, new deadline and resumption ahead of the requests."""
        with SHARED:
            tickets = list(self._to_revoke.get(dialled.issuer, ()))
        deadline = dialled.deadline if writes else None
        asked_at, renewal = time.monotonic(), deadline.renewal() if deadline else []
        # To a node, every transaction is a write, and a long pipeline of reads could outlast any deadline.
        if dialled.deadline and not writes and ["EXEC"] in requests:
            renewal = dialled.deadline.lifting()
        first: list[Args] = [*(("ED.REVOKE", ticket) for ticket in tickets), *renewal]
        first += dialled.ordering.resumption(in_order)
        try:
            await self._exchange(dialled.connection, [*first, *requests], replies, give_up, until, blocks_for)
            dialled.ordering.was_refused = any(isinstance(reply, Exception) for reply in replies)
            if deadline:
                deadline.note_reply(asked_at, replies[len(tickets)] if renewal else None)
        finally:
            for ticket, reply in zip(tickets, replies, strict=False):
                if reply == b"OK":
                    with SHARED:
                        self._to_revoke[dialled.issuer].discard(ticket)
            del replies[: len(first)]

    async def _exchange(
        self,
        connection: Connection,
        requests: Sequence[Args],
        replies: list[Any],
        give_up: GiveUp,
        until: float,
        blocks_for: float = 0,
    ) -> None:
        """Appends each reply to `replies`, so that those that come before a failure count."""
        patience = min(self._suspect_after, self._reply_timeout)

        def next_wait(due_at: float) -> float:
            now = time.monotonic()
            return max(min(max(due_at, now) + patience, until) - now, 0)

        try:
            await connection.send(requests)
            for _ in requests:
                due_at = time.monotonic() + blocks_for
                while not await connection.has_reply(next_wait(due_at)):
                    if blocks_for:
                        # Cutting a feed's long reply short would only fetch it again.
                        until = max(until, connection.heard_at() + self._reply_timeout)
                    if time.monotonic() < min(connection.heard_at() + patience, until):
                        continue
                    silence = time.monotonic() - max(due_at, connection.heard_at())
                    is_late = silence > self._reply_timeout or time.monotonic() >= until
                    if (is_late or await give_up(silence)) and not await connection.has_reply(0):
                        raise redis.TimeoutError("the node fell silent")
                try:
                    replies.append(await connection.read())
                except Dismissal as dismissal:
                    raise dismissal.failure from None
                except redis.ResponseError as error:
                    replies.append(error)
        except BaseException:
            await connection.close()
            raise
