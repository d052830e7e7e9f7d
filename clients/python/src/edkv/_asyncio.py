"""The runtime of `AsyncClient`."""

import asyncio
import math
import time
from collections import deque
from collections.abc import AsyncIterator, Callable, Hashable, Mapping, Sequence
from contextlib import asynccontextmanager
from typing import Any, TypeVar

import redis.asyncio

from ._replies import keep_errors_as_values
from ._runtime import Args, Work
from ._secrets import trusting_only
from ._sockets import discard_on_close

T = TypeVar("T")

MAX_LINE_BYTES = 1 << 20
"""A node cuts a script's error or status to 64 KiB, which is asyncio's own limit, and then adds its own words."""


class BareConnection(redis.asyncio.Connection):
    def __init__(self, tls_ca: str | None, name: str, **options: Any) -> None:
        super().__init__(**options)
        self._tls_ca, self._name = tls_ca, name
        keep_errors_as_values(self._parser)
        self.heard_at = -math.inf

    def _connection_arguments(self) -> Mapping[str, Any]:
        tls = {"ssl": trusting_only(self._tls_ca), "server_hostname": self._name} if self._tls_ca else {}
        return {**super()._connection_arguments(), **tls, "limit": MAX_LINE_BYTES}

    async def _connect(self) -> None:
        await super()._connect()  # type: ignore[no-untyped-call]
        if self._writer and (sock := self._writer.get_extra_info("socket")):
            discard_on_close(sock)
        if self._reader:
            feed_data = self._reader.feed_data

            def hear(data: bytes) -> None:
                self.heard_at = time.monotonic()
                feed_data(data)

            self._reader.feed_data = hear  # type: ignore[assignment,method-assign]

    async def disconnect(self, *args: Any, **keywords: Any) -> None:
        # A transport that is merely closed goes on sending what it has buffered.
        if self._writer and not self._writer.is_closing():
            self._writer.transport.abort()
        await super().disconnect(*args, **keywords)


class Connection:
    def __init__(self, connection: BareConnection) -> None:
        self._connection = connection
        self._replies: deque[Any] = deque()
        self._reading: asyncio.Task[None] | None = None
        """The read of the replies to the last `send`. As a task, it goes on when a wait for it ends."""

    async def send(self, requests: Sequence[Args]) -> None:
        await self._connection.send_packed_command(self._connection.pack_commands(requests))
        self._reading = asyncio.create_task(self._read_replies(len(requests)))

    async def _read_replies(self, count: int) -> None:
        for _ in range(count):
            try:
                # redis-py's own timeout would be for the whole reply, however long that is.
                self._replies.append(await self._connection.read_response(timeout=math.inf))
            except redis.ResponseError as error:
                self._replies.append(error)

    async def has_reply(self, timeout: float) -> bool:
        assert self._reading
        if not self._replies:
            await asyncio.wait([self._reading], timeout=timeout)
        return bool(self._replies) or self._reading.done()

    def heard_at(self) -> float:
        return self._connection.heard_at

    async def read(self) -> Any:
        if self._reading and not self._replies:
            self._reading.result()
        if isinstance(reply := self._replies.popleft(), redis.ResponseError):
            raise reply
        return reply

    async def is_reusable(self) -> bool:
        return not await self._connection.can_read()

    async def close(self) -> None:
        if self._reading:
            self._reading.cancel()
            # Collect any error that the read has met, or asyncio would log it.
            self._reading.add_done_callback(lambda task: task.cancelled() or task.exception())
        await self._connection.disconnect(nowait=True)


class Semaphore:
    def __init__(self, count: int) -> None:
        self._semaphore = asyncio.Semaphore(count)

    async def acquire(self, timeout: float | None = None) -> bool:
        if not self._semaphore.locked():
            return await self._semaphore.acquire()
        try:
            async with asyncio.timeout(timeout):
                return await self._semaphore.acquire()
        except TimeoutError:
            return False

    def release(self) -> None:
        self._semaphore.release()


class Asyncio:
    def __init__(self) -> None:
        self._turns: dict[Hashable, Semaphore] = {}
        self._orphans: set[asyncio.Task[None]] = set()
        """The shielded tasks whose callers have been cancelled. Each ends by the client's own timeouts."""

    def connection(self, tls_ca: str | None, name: str, **options: Any) -> Connection:
        return Connection(BareConnection(tls_ca, name, **options))

    @asynccontextmanager
    async def turn(self, queue: Hashable, limit: int, deadline: float) -> AsyncIterator[None]:
        if queue not in self._turns:
            self._turns[queue] = Semaphore(limit)
        has_turn = await self._turns[queue].acquire(deadline - time.monotonic())
        try:
            yield
        finally:
            if has_turn:
                self._turns[queue].release()

    def semaphore(self, count: int) -> Semaphore:
        return Semaphore(count)

    async def sleep(self, seconds: float) -> None:
        await asyncio.sleep(seconds)

    async def start_new_tasks(self) -> None:
        await asyncio.sleep(0)

    async def in_parallel(self, work: Callable[[T], Work], items: Sequence[T]) -> None:
        if len(items) == 1:
            return await work(items[0])
        for error in await asyncio.gather(*map(work, items), return_exceptions=True):
            if error:
                raise error

    async def shield(self, work: Work) -> None:
        task = asyncio.create_task(work)
        try:
            await asyncio.shield(task)
        except asyncio.CancelledError:
            self._orphans.add(task)
            task.add_done_callback(self._orphans.discard)
            raise

    async def stop_shielded(self) -> None:
        for task in self._orphans:
            task.cancel()
        await asyncio.gather(*self._orphans, return_exceptions=True)

    def spawn(self, work: Work) -> Callable[[], object]:
        # The loop's own factory may begin a task at once, inside the caller's lock.
        return asyncio.Task(work, loop=asyncio.get_running_loop()).cancel
