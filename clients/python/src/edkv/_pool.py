"""The connection pool.

The pool uses redis-py's bare connections, because redis-py's higher layers resend an unanswered write. Each call has
exclusive use of a connection, so a waiting sync blocks no other call.
"""

import math
import threading
import time
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from functools import partial
from typing import Any, NamedTuple

import redis
from redis.crc import REDIS_CLUSTER_HASH_SLOTS

from ._names import Name
from ._runtime import Args, Connection, Runtime
from ._served import Served

MAX_IDLE_PER_NODE = 128


class Dialled(NamedTuple):
    """A connection, and what its node said when it was opened. An older node says less."""

    connection: Connection
    cluster: int | None
    issuer: bytes | None
    """The node that gave the ticket, which need not be the one that was dialled."""
    ticket: bytes | None


GiveUp = Callable[[float], Awaitable[bool]]
"""Called periodically while a node is silent, with the length of the silence. Ends the wait by returning True."""


class NotApplied(Exception):
    """The request certainly had no effect: the connection could not be opened, or the node refused the request."""


class Unanswered(Exception):
    """The request may have taken effect: no reply came, or the reply did not give the outcome."""


def _is_settling(reply: Any) -> bool:
    return isinstance(reply, redis.ResponseError) and reply.status_code == "TRYAGAIN" and "is settling" in str(reply)


class Pool:
    def __init__(
        self,
        runtime: Runtime,
        served: Served,
        reply_timeout: float,
        suspect_after: float,
        password: str | None,
        tls_ca: str | None,
    ) -> None:
        self._runtime, self._served, self._password, self._tls_ca = runtime, served, password, tls_ca
        self._reply_timeout, self._suspect_after = reply_timeout, suspect_after
        self._lock = threading.Lock()
        self._idle: dict[str, list[Dialled]] = {}
        self._names: dict[str, Name] = {}
        self._to_revoke: dict[bytes | None, set[bytes]] = {}
        """By issuer, the tickets of the connections that were closed with a write unanswered. The network may still
        deliver that write, so every call to the node revokes them first, until the node has confirmed that.
        """
        self.shard_count = 0
        """The number of shards in the client's map, once that is loaded."""

    async def call(
        self,
        address: str,
        requests: Sequence[Args],
        give_up: GiveUp,
        blocks_for: float = 0.0,
        may_send: Callable[[], bool] = lambda: True,
        until: float = math.inf,
        writes: bool = False,
    ) -> list[Any]:
        """Sends the requests in one pipeline, and returns a reply for each. `may_send` is asked last of all. They are
        sent a second time only if a new leader has refused one, so a write must be the pipeline's only call.

        Error replies, `NotApplied` and `Unanswered` are returned, not raised. The node's silence counts only after
        `blocks_for`. No wait goes on past the time `until`.
        """
        try:
            dialled = await self._reuse(address) or await self._dial(address, give_up, until)
        except redis.RedisError as error:
            return [NotApplied(f"{address}: {error}")] * len(requests)
        connection, cluster, issuer, ticket = dialled
        replies: list[Any] = []
        try:
            if may_send():
                await self._revoke_and_exchange(dialled, requests, replies, give_up, until, blocks_for)
                # A node refuses each connection once in each term. Any other connection would be refused again.
                if not blocks_for and any(map(_is_settling, replies)) and may_send():
                    replies.clear()
                    await self._revoke_and_exchange(dialled, requests, replies, give_up, until, blocks_for)
            else:
                replies = [NotApplied("an earlier write to the key was cancelled, and may still land")] * len(requests)
        except BaseException as error:
            if writes and ticket:
                with self._lock:
                    self._to_revoke.setdefault(issuer, set()).add(ticket)
            # The node may only be paused. It must answer a new dial before it gets a write that could overtake these.
            await self.close(address)
            if not isinstance(error, redis.RedisError):
                raise
            return replies + [Unanswered(f"{address}: {error}")] * (len(requests) - len(replies))
        try:
            has_answered = requests[-1][0] != "ED.SHARDS" and not isinstance(replies[-1], Exception)
            self._served.check_cluster(cluster, has_answered)
        except redis.RedisError as error:
            await connection.close()
            return [Unanswered(f"{address}: {error}")] * len(requests)
        with self._lock:
            idle = self._idle.setdefault(address, [])
            if len(idle) < MAX_IDLE_PER_NODE:
                idle.append(dialled)
                return replies
        await connection.close()
        return replies

    async def close(self, address: str | None = None) -> None:
        """Closes the idle connections to `address`, or to every node."""
        with self._lock:
            idle = [self._idle.pop(known) for known in list(self._idle) if address in (None, known)]
        for connections in idle:
            for dialled in connections:
                await dialled.connection.close()

    async def survey(self, seed: str, give_up: GiveUp, until: float) -> None:
        """A seed's name may lead first to a stray. So a cluster counts as met there if it has most of the name's
        addresses that answer, and at least two.
        """
        host, _, port = seed.rpartition(":")
        host, name, found = host.strip("[]"), self._names.get(host.strip("[]")), list[int | None]()
        if not (name and self._served.has_met_stranger):
            return

        async def ask(route: str) -> None:
            with suppress(redis.RedisError):
                await (await self._dial_at(found.append, route, int(port), host, give_up, until)).connection.close()

        with suppress(redis.RedisError):
            routes = set(await name.addresses(self._runtime, min(self._reply_timeout, until - time.monotonic())))
            await self._runtime.in_parallel(ask, list(routes))
            for cluster in set(found):
                if 2 * found.count(cluster) > max(len(found), 2):
                    self._served.note_dial(seed, cluster)

    async def _reuse(self, address: str) -> Dialled | None:
        """Returns an idle connection that is still open. A write sent on a closed connection would fail as
        `Unknown`.
        """
        while True:
            with self._lock:
                if not self._idle.get(address):
                    return None
                dialled = self._idle[address].pop()
            with suppress(redis.RedisError):
                self._served.check_cluster(dialled.cluster)
                if await dialled.connection.is_reusable():
                    return dialled
            await dialled.connection.close()

    async def _dial(self, address: str, give_up: GiveUp, until: float) -> Dialled:
        host, _, port = address.rpartition(":")
        host = host.strip("[]")
        name = self._names.setdefault(host, Name(host))
        *others, last = await name.addresses(self._runtime, min(self._reply_timeout, until - time.monotonic()))
        note = partial(self._served.note_dial, address)
        for route in others:
            try:
                return await self._dial_at(note, route, int(port), host, give_up, until)
            except redis.RedisError as error:
                if isinstance(error, redis.ResponseError | redis.AuthenticationError):
                    raise
        return await self._dial_at(note, last, int(port), host, give_up, until)

    async def _dial_at(
        self, note: Callable[[int | None], None], route: str, port: int, name: str, give_up: GiveUp, until: float
    ) -> Dialled:
        """Gives `note` the id of the node's cluster, before that cluster is checked."""
        # TCP and TLS may each take the whole of the connect timeout.
        time_left = (until - time.monotonic()) / (2 if self._tls_ca else 1)
        if time_left <= 0:
            raise redis.TimeoutError("no time is left to dial")
        connection = self._runtime.connection(
            self._tls_ca,
            name,
            host=route,
            port=port,
            protocol=2,
            driver_info=None,
            socket_timeout=self._reply_timeout,
            socket_connect_timeout=min(self._reply_timeout, 10 * self._suspect_after, time_left),
        )
        login: list[Args] = [] if self._password is None else [("AUTH", self._password)]
        # No call is sent before these replies arrive, so a paused node, whose kernel still accepts connections,
        # receives no write.
        replies: list[Any] = []
        await self._exchange(connection, [*login, ("ED.HOLD", 0), ("ED.ID",), ("ED.TICKET",)], replies, give_up, until)
        cluster = issuer = ticket = None
        if isinstance(pair := replies.pop(), list) and len(pair) == 2:
            issuer, ticket = pair
        with suppress(TypeError, ValueError):
            cluster = int(replies.pop(), 16)
        try:
            for reply in replies:
                if isinstance(reply, redis.ResponseError):
                    raise reply
            note(cluster)
            self._served.check_cluster(cluster)
            if self.shard_count and cluster is not None and not self._served.is_current(cluster):
                await self._check_shard_count(connection, give_up, until)
        except redis.RedisError:
            await connection.close()
            raise
        return Dialled(connection, cluster, issuer, ticket)

    async def _revoke_and_exchange(
        self,
        dialled: Dialled,
        requests: Sequence[Args],
        replies: list[Any],
        give_up: GiveUp,
        until: float,
        blocks_for: float,
    ) -> None:
        with self._lock:
            tickets = list(self._to_revoke.get(dialled.issuer, ()))
        revocations: list[Args] = [("ED.REVOKE", ticket) for ticket in tickets]
        try:
            await self._exchange(dialled.connection, [*revocations, *requests], replies, give_up, until, blocks_for)
        finally:
            for ticket, reply in zip(tickets, replies, strict=False):
                if reply == b"OK":
                    with self._lock:
                        self._to_revoke[dialled.issuer].discard(ticket)
            del replies[: len(tickets)]

    async def _check_shard_count(self, connection: Connection, give_up: GiveUp, until: float) -> None:
        """Scopes and feeds would leave out shards of a cluster that has another number. With the same number, and only
        then, the map's last shard ends at the last slot.
        """
        replies: list[Any] = []
        await self._exchange(connection, [("ED.SHARDS", self.shard_count - 1)], replies, give_up, until)
        if not isinstance(replies[0], list) or replies[0][0][2] != REDIS_CLUSTER_HASH_SLOTS - 1:
            raise redis.ConnectionError("the node's cluster has another number of shards; to use it, connect again")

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
                        # A feed asks for every shard at once. Cutting those replies short would only fetch them again.
                        until = max(until, connection.heard_at() + self._reply_timeout)
                    if time.monotonic() < min(connection.heard_at() + patience, until):
                        continue
                    silence = time.monotonic() - max(due_at, connection.heard_at())
                    is_late = silence > self._reply_timeout or time.monotonic() >= until
                    if (is_late or await give_up(silence)) and not await connection.has_reply(0):
                        raise redis.TimeoutError("the node fell silent")
                try:
                    replies.append(await connection.read())
                except redis.ResponseError as error:
                    replies.append(error)
        except BaseException:
            await connection.close()
            raise
