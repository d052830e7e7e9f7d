"""The runtime of the blocking `Client`. Its coroutines block instead of suspending, so `run` needs no event loop."""

import math
import os
import socket
import threading
import time
from collections import deque
from collections.abc import Callable, Coroutine, Hashable, Sequence
from contextlib import nullcontext, suppress
from functools import partial
from queue import Empty, SimpleQueue
from typing import Any, TypeVar, cast

import redis

from ._lock import SHARED, is_held_here
from ._replies import keep_errors_as_values
from ._runtime import Args, Work
from ._secrets import trusting_only
from ._sockets import discard_on_close, is_readable

T = TypeVar("T")

MAX_THREADS = 64


def run(coroutine: Coroutine[Any, Any, T]) -> T:
    """Runs a coroutine that awaits only the `Threads` runtime."""
    try:
        coroutine.send(None)
    except StopIteration as end:
        return cast(T, end.value)
    raise AssertionError("a coroutine of the blocking client has suspended")


class BareConnection(redis.Connection):
    def __init__(self, tls_ca: str | None, name: str, **options: Any) -> None:
        super().__init__(**options)  # type: ignore[no-untyped-call]
        self._tls_ca, self._name = tls_ca, name
        keep_errors_as_values(self._parser)

    def _connect(self) -> socket.socket:
        sock: socket.socket = super()._connect()  # type: ignore[no-untyped-call]
        try:
            discard_on_close(sock)
            if self._tls_ca:
                sock.settimeout(self.socket_connect_timeout)
                sock = trusting_only(self._tls_ca).wrap_socket(sock, server_hostname=self._name)
                sock.settimeout(self.socket_timeout)
        except BaseException:
            sock.close()
            raise
        return sock

    def has_input(self, timeout: float) -> bool:
        """Waits without reading. `can_read` would take a `TimeoutError` from a signal's handler for silence, and drop
        the bytes that it had just received. Each later reply would then go to an earlier call.
        """
        parser: Any = self._parser
        if self._sock is None:
            raise redis.ConnectionError("the connection is closed")
        if parser._reader.has_data() if hasattr(parser, "_reader") else parser._buffer.unread_bytes():
            return True
        return is_readable(self._sock, timeout)


class Connection:
    def __init__(self, connection: BareConnection) -> None:
        self._connection = connection
        self._shortest_timeout = min(connection.socket_timeout or 0, connection.socket_connect_timeout or 0)

    def _pass_on_interruptions(self, operation: Callable[[], T]) -> T:
        """redis-py takes every `TimeoutError` for its socket's. One that comes too soon for that is the application's."""
        began = time.monotonic()
        try:
            return operation()
        except redis.TimeoutError as error:
            cause: BaseException | None = error
            while isinstance(cause, redis.TimeoutError):
                cause = cause.__context__
            is_early = time.monotonic() - began < self._shortest_timeout / 2
            if is_early and isinstance(cause, TimeoutError) and cause.errno is None:
                raise cause from None
            raise

    async def send(self, requests: Sequence[Args]) -> None:
        packed = self._connection.pack_commands(requests)  # type: ignore[no-untyped-call]
        self._pass_on_interruptions(partial(self._connection.send_packed_command, packed))

    async def has_reply(self, timeout: float) -> bool:
        return self._connection.has_input(timeout)

    def heard_at(self) -> float:
        return -math.inf

    async def read(self) -> Any:
        return self._pass_on_interruptions(self._connection.read_response)

    async def is_reusable(self) -> bool:
        return self._connection.pid == os.getpid() and not self._connection.has_input(0)

    async def close(self) -> None:
        self._connection.disconnect()  # type: ignore[no-untyped-call]


class Semaphore:
    """Ctrl-C can leave a `threading.Semaphore` locked for ever, but not a `SimpleQueue`."""

    def __init__(self, count: int) -> None:
        self._permits: SimpleQueue[None] = SimpleQueue()
        for _ in range(count):
            self.release()

    async def acquire(self, timeout: float | None = None) -> bool:
        try:
            self._permits.get(timeout=timeout and min(max(timeout, 0), threading.TIMEOUT_MAX))
        except Empty:
            return False
        return True

    def release(self) -> None:
        self._permits.put(None)


class Threads:
    def connection(self, tls_ca: str | None, name: str, **options: Any) -> Connection:
        return Connection(BareConnection(tls_ca, name, **options))

    def turn(self, queue: Hashable, limit: int, deadline: float) -> nullcontext[None]:
        """The application's threads bound the number of callers."""
        return nullcontext()

    def semaphore(self, count: int) -> Semaphore:
        return Semaphore(count)

    async def sleep(self, seconds: float) -> None:
        time.sleep(seconds)  # noqa: ASYNC251 (this runtime blocks)

    async def start_new_tasks(self) -> None:
        """A blocking call begins when it is made."""

    async def in_parallel(self, work: Callable[[T], Work], items: Sequence[T]) -> None:
        in_parallel(lambda item: run(work(item)), items)

    async def shield(self, work: Work) -> None:
        await work

    async def stop_shielded(self) -> None:
        """A thread cannot be cancelled."""

    def spawn(self, work: Work) -> Callable[[], object]:
        threading.Thread(target=run, args=(work,), daemon=True).start()
        return lambda: None


def in_parallel(work: Callable[[T], None], items: Sequence[T]) -> None:
    """Runs `work` on every item in parallel, and then raises the first error, if any.

    `concurrent.futures` is not used, because it rejects work once the main thread has returned. Starting a thread
    can fail too, at exit or at a resource limit, so the calling thread also takes items from the queue.
    """
    if len(items) == 1:
        return work(items[0])
    queue, errors = deque(items), []

    def take_part() -> None:
        while True:
            try:
                item = queue.popleft()
            except IndexError:
                return
            try:
                work(item)
            except Exception as error:  # noqa: BLE001 (the calling thread raises it)
                errors.append(error)

    threads = []
    with suppress(RuntimeError):
        # Other threads would wait for the lock of the code that a signal's handler has interrupted.
        for _ in range(0 if is_held_here(SHARED) else min(len(queue), MAX_THREADS) - 1):
            thread = threading.Thread(target=take_part, daemon=True)
            thread.start()
            threads.append(thread)
    take_part()
    for thread in threads:
        thread.join()
    if errors:
        raise errors[0]
