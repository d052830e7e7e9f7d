"""The connection pool.

The pool uses redis-py's bare connections, because redis-py's higher layers resend an unanswered write. Each call has
exclusive use of a connection, so a waiting sync blocks no other call.
"""

import os
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from typing import Any

import redis

MAX_IDLE_PER_NODE = 64

Args = Sequence[bytes | str | int]


class NotApplied(Exception):
    """The request certainly had no effect: the connection could not be opened, or the node refused the request."""


class Unanswered(Exception):
    """The request may have taken effect: no reply came, or the reply did not give the outcome."""


class Pool:
    def __init__(self, reply_timeout: float, suspect_after: float, password: str | None, tls_ca: str | None) -> None:
        self._password, self._tls_ca = password, tls_ca
        self._reply_timeout, self._suspect_after = reply_timeout, suspect_after
        self._lock = threading.Lock()
        self._idle: dict[str, list[redis.Connection]] = {}

    def call(self, address: str, requests: Sequence[Args], give_up: Callable[[float], bool]) -> list[Any]:
        """Sends the requests once, in one pipeline, and returns a reply for each.

        Error replies, `NotApplied` and `Unanswered` are returned, not raised. While the node is silent, `give_up` is
        called periodically with the length of the silence, and ends the wait by returning True.
        """
        try:
            connection = self._reuse(address) or self._dial(address, give_up)
        except redis.RedisError as error:
            return [NotApplied(f"{address}: {error}")] * len(requests)
        replies: list[Any] = []
        try:
            for reply in self._exchange(connection, requests, give_up):
                replies.append(reply)  # noqa: PERF402 (those that come before an error count)
        except redis.RedisError as error:
            return replies + [Unanswered(f"{address}: {error}")] * (len(requests) - len(replies))
        with self._lock:
            idle = self._idle.setdefault(address, [])
            if len(idle) < MAX_IDLE_PER_NODE:
                idle.append(connection)
                return replies
        connection.disconnect()
        return replies

    def close(self) -> None:
        with self._lock:
            idle, self._idle = self._idle, {}
        for connections in idle.values():
            for connection in connections:
                connection.disconnect()

    def _reuse(self, address: str) -> redis.Connection | None:
        """Returns an idle connection that is still open. A write sent on a closed connection would fail as
        `Unknown`.
        """
        while True:
            with self._lock:
                if not self._idle.get(address):
                    return None
                connection = self._idle[address].pop()
            try:
                if connection.pid == os.getpid() and not connection.can_read():
                    return connection
            except redis.RedisError:
                pass
            connection.disconnect()

    def _dial(self, address: str, give_up: Callable[[float], bool]) -> redis.Connection:
        host, _, port = address.rpartition(":")
        tls: dict[str, Any] = {"ssl_ca_certs": self._tls_ca, "ssl_check_hostname": True} if self._tls_ca else {}
        connection = (redis.SSLConnection if tls else redis.Connection)(
            host=host.strip("[]"),
            port=int(port),
            protocol=2,
            driver_info=None,
            socket_timeout=self._reply_timeout,
            socket_connect_timeout=min(self._reply_timeout, 10 * self._suspect_after),
            **tls,
        )
        login: list[Args] = [] if self._password is None else [("AUTH", self._password)]
        # No call is sent before these replies arrive, so a paused node, whose kernel still accepts connections,
        # receives no write.
        for reply in self._exchange(connection, [*login, ("ED.HOLD", 0)], give_up):
            if isinstance(reply, redis.ResponseError):
                connection.disconnect()
                raise reply
        return connection

    def _exchange(
        self, connection: redis.Connection, requests: Sequence[Args], give_up: Callable[[float], bool]
    ) -> Iterator[Any]:
        try:
            connection.send_packed_command(connection.pack_commands(requests))
            for _ in requests:
                heard_at = time.monotonic()
                while not connection.can_read(min(self._suspect_after, self._reply_timeout)):
                    silence = time.monotonic() - heard_at
                    if silence > self._reply_timeout or (give_up(silence) and not connection.can_read()):
                        raise redis.TimeoutError("the node fell silent")
                try:
                    yield connection.read_response()
                except redis.ResponseError as error:
                    yield error
        except BaseException:
            connection.disconnect()
            raise
