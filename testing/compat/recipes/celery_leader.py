"""Celery knows no Redis Cluster. This recipe keeps all its keys in one slot, and its connections on that slot's leader.

from celery_leader import use_edkv

app = Celery()
use_edkv(app, ["10.0.0.1:7000", "10.0.1.1:7000", "10.0.2.1:7000"])
"""

import contextlib
import time
import uuid
from collections.abc import Callable, Iterator, Sequence
from contextvars import ContextVar
from functools import cached_property
from queue import Empty
from typing import Any

import redis
from celery import states  # type: ignore[import-untyped]
from celery.backends.redis import CHORD_PART_RETURN_LUA, RedisBackend, ResultConsumer  # type: ignore[import-untyped]
from kombu.transport import redis as transport
from kombu.utils.json import dumps, loads
from redis.backoff import ConstantBackoff, NoBackoff
from redis.exceptions import AskError, AuthenticationError, ClusterDownError, MovedError, ResponseError
from redis.retry import Retry

PREFIX = "{celery}"
REPLY_SECONDS = 6  # A node may hold a command for 5 s.
LEADERLESS_SECONDS = 30  # A caller gets an error once no node has served for this long.
NO_REPLY = redis.ConnectionError, redis.TimeoutError
POLL_SECONDS = 0.1  # An idle worker waits on one queue, and looks at its other queues and priorities this often.
FOR_EVER = Retry(ConstantBackoff(0.1), -1, NO_REPLY)
IN_CHORD = ContextVar("in_chord", default=False)  # Whether a task's result is being added to its chord.

# Pops from the first of the queues that has a task. KEYS[1] keeps a copy, for a worker that has missed the reply.
POP_ONCE = """
local last = redis.call('HMGET', KEYS[1], 'number', 'queue', 'task')
if tonumber(last[1] or 0) >= tonumber(ARGV[1]) then return {last[2], last[3]} end
for at = 2, #KEYS do
    local task = redis.call('RPOP', KEYS[at])
    if task then
        redis.call('HSET', KEYS[1], 'number', ARGV[1], 'queue', KEYS[at], 'task', task)
        redis.call('EXPIRE', KEYS[1], 86400)
        return {KEYS[at], task}
    end
end
"""

# Pushes a task, unless KEYS[1] shows that an earlier try has.
PUSH_ONCE = "return redis.call('SET', KEYS[1], 1, 'NX', 'EX', 600) and redis.call('LPUSH', KEYS[2], ARGV[1])"


class NotApplied(redis.ConnectionError):
    """The command has changed nothing, so it can be sent again."""


class RetryIfHarmless(Retry):
    def call_with_retry(self, *args: Any, **options: Any) -> Any:
        return Retry.call_with_retry(FOR_EVER if IN_CHORD.get() else self, *args, **options)


class LeaderConnection(redis.Connection):
    """Sends a command again if no node has applied it. An unknown outcome counts as a broken connection."""

    seeds: Sequence[str] = ()

    def __init__(self, **options: Any) -> None:
        for timeout in "socket_timeout", "socket_connect_timeout":
            options[timeout] = options.get(timeout) or REPLY_SECONDS
        super().__init__(**options)
        self.retry = RetryIfHarmless(ConstantBackoff(0.05), 10, (NotApplied,))

    def _connect(self) -> Any:
        deadline = time.monotonic() + LEADERLESS_SECONDS
        while time.monotonic() < deadline:
            for seed in self.seeds:
                host, port = seed.rsplit(":", 1)
                if leader := self._find_leader(host, int(port)):
                    self.host, self.port = leader
                    with contextlib.suppress(OSError):
                        return super()._connect()
            time.sleep(0.1)
        raise redis.ConnectionError(f"no node serves {PREFIX}")

    def _find_leader(self, host: str, port: int, redirections: int = 2) -> tuple[str, int] | None:
        login: dict[str, Any] = {"username": self.username, "password": self.password}
        once = Retry(NoBackoff(), 0)
        try:
            with redis.Redis(host, port, socket_timeout=2, socket_connect_timeout=2, retry=once, **login) as node:
                node.exists(PREFIX)
        except MovedError as moved:
            return self._find_leader(moved.host, moved.port, redirections - 1) if redirections else None
        except AuthenticationError:
            raise
        except (AskError, ClusterDownError, *NO_REPLY):
            return None
        return host, port

    def on_connect_check_health(self, check_health: bool = True) -> None:
        """redis-py carries no `WATCH` to a new connection. Saying so spares its first transaction an abort."""
        super().on_connect_check_health(check_health)
        self.send_command("UNWATCH", check_health=False)
        self.read_response()

    def read_response(self, *args: Any, **options: Any) -> Any:
        try:
            return super().read_response(*args, **options)
        except ResponseError as error:
            code = str(error).split(" ")[0]
            is_refused = isinstance(error, AskError | ClusterDownError) or "a WATCH on its slot was lost" in str(error)
            if not is_refused and code not in ("LOST", "UNKNOWN", "CLUSTERDOWN", "TIMEOUT"):
                raise
            self.disconnect()
            kind = redis.ConnectionError if code == "UNKNOWN" else NotApplied
            raise kind(f"the leader has changed: {error}") from error


def insist(step: Callable[..., Any], *args: Any) -> Any:
    """Repeats a `step` that does no harm if it is applied twice, until it has been answered."""
    return FOR_EVER.call_with_retry(lambda: step(*args), lambda _: None)


class QoS(transport.QoS):
    def append(self, message: Any, delivery_tag: str) -> None:
        """The task has been popped, so this worker has the only copy until the task is recorded."""
        insist(super().append, message, delivery_tag)

    def ack(self, delivery_tag: str) -> None:
        """A task that stayed recorded would be restored, and run again."""
        insist(super().ack, delivery_tag)

    def reject(self, delivery_tag: str, requeue: bool = False) -> None:
        insist(super().reject, delivery_tag, requeue)


@contextlib.contextmanager
def polled_again(client: Any) -> Iterator[None]:
    """Lets the next poll connect again. After an error, Celery would restore the tasks that the worker still runs."""
    try:
        yield
    except NO_REPLY:
        client.connection.disconnect()
        raise Empty from None


class Channel(transport.Channel):
    QoS = QoS
    connection_class = LeaderConnection  # type: ignore[assignment]
    _brpop_sent_at: Any

    def __init__(self, *args: Any, **options: Any) -> None:
        self.popped_key, self.pops, self.has_popped = f"{PREFIX}popped:{uuid.uuid4()}", 0, True
        super().__init__(*args, **options)

    def _put(self, queue: str, message: Any, **options: Any) -> None:
        """After a lost reply, Celery would send the task again, and it would run twice."""
        if options.get("_publish_batch") is not None or queue in (self._expires or ()):
            super()._put(queue, message, **options)
            return
        key = PREFIX + self._q_for_pri(queue, self._get_message_priority(message, reverse=False))
        pushed_key, deadline = f"{PREFIX}pushed:{uuid.uuid4()}", time.monotonic() + LEADERLESS_SECONDS
        while True:
            try:
                with self.conn_or_acquire() as client:
                    client.eval(PUSH_ONCE, 2, pushed_key, key, dumps(message))
                return
            except NO_REPLY as error:
                if isinstance(error, AuthenticationError) or time.monotonic() > deadline:
                    raise
            time.sleep(0.1)

    def _brpop_start(self, timeout: float | None = None) -> None:
        """Waits for a task, and leaves it in its queue. A crash could take the reply to `BRPOP`, and so the task."""
        if keys := self._queue_keys():
            self._in_poll, self._brpop_sent_at = self.client.connection, time.monotonic()
            wait = ["BLMOVE", keys[0], keys[0], "RIGHT", "RIGHT", POLL_SECONDS]
            with contextlib.suppress(Empty), polled_again(self.client):
                self.client.connection.send_command(*(["PING"] if self.has_popped else wait))

    def _brpop_read(self, **options: Any) -> bool:
        with polled_again(self.client):
            self._in_poll = False
            self.client.connection.read_response()
        if self._closing:
            raise Empty
        keys, self.pops = [self.popped_key, *self._queue_keys()], self.pops + 1
        with self.conn_or_acquire() as client:
            popped = insist(client.eval, POP_ONCE, len(keys), *keys, self.pops)
        self.has_popped = bool(popped)
        if not popped:
            raise Empty
        queue = popped[0].decode().removeprefix(PREFIX).rsplit(self.sep, 1)[0]
        self._queue_cycle.rotate(queue)
        self.connection._deliver(loads(popped[1].decode()), queue)
        return True

    def _queue_keys(self) -> list[str]:
        queues = self._queue_cycle.consume(len(self.active_queues))
        return [PREFIX + self._q_for_pri(queue, priority) for priority in self.priority_steps for queue in queues]

    def _receive(self) -> Any:
        with polled_again(self.subclient):
            return super()._receive()


class Transport(transport.Transport):
    Channel = Channel


class PollingConsumer(ResultConsumer):  # type: ignore[misc]
    """Also reads the awaited results each second, since a subscriber hears nothing while its node is frozen or down."""

    polled_at = 0.0

    def drain_events(self, timeout: float | None = None) -> None:
        super().drain_events(timeout)
        with self._locked():
            if not self.subscribed_to or time.monotonic() < self.polled_at + 1:
                return
            self.polled_at = time.monotonic()
            stored = self.backend.ensure(self.backend.mget, [list(self.subscribed_to)])
            for result in map(self.backend.decode_result, filter(None, stored)):
                if result["status"] in states.READY_STATES:
                    self.on_state_change(result, None)


class Backend(RedisBackend):  # type: ignore[misc]
    ResultConsumer = PollingConsumer

    def _get_pool(self, **options: Any) -> Any:
        return super()._get_pool(**{**options, "connection_class": LeaderConnection})

    def on_chord_part_return(self, *args: Any, **options: Any) -> Any:
        """Repeats each step until it is answered. Celery would take a broken connection for the chord's failure."""
        token = IN_CHORD.set(True)
        try:
            return super().on_chord_part_return(*args, **options)
        finally:
            IN_CHORD.reset(token)

    @cached_property
    def _chord_part_return_script(self) -> Any:
        """The last task claims the chord's body. If the script is repeated, that claim must not count as another's."""
        release = "if redis.call('GET', KEYS[6]) == ARGV[8] then redis.call('DEL', KEYS[6]) end"
        return self.client.register_script(release + CHORD_PART_RETURN_LUA)


def use_edkv(app: Any, seeds: Sequence[str], login: str = "") -> None:
    """Makes edkv the broker and the result backend of `app`. `login` is `user:password@`, as in a URL."""
    LeaderConnection.seeds, url = seeds, f"redis://{login}{seeds[0]}"
    app.conf.update(
        broker_url=url,
        broker_transport=f"{__name__}:Transport",
        broker_transport_options={"global_keyprefix": PREFIX, "health_check_interval": REPLY_SECONDS},
        result_backend=f"{__name__}:Backend+{url}",
        result_backend_transport_options={"global_keyprefix": PREFIX},
        result_backend_always_retry=True,  # Or an error in storing a result becomes the task's result.
    )
