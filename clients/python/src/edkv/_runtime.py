"""What the client needs from its surroundings: connections, waiting, and concurrency.

All of the client's logic is written once, as coroutines that await only a `Runtime`. `_asyncio` is the runtime of
`AsyncClient`. `_threads` is the runtime of `Client`: its methods block and never suspend, so its coroutines run to
their end without an event loop.

The logic guards shared state with thread locks, such as that of `_lock`, and holds no such lock across an `await`.
"""

from collections.abc import Callable, Coroutine, Hashable, Sequence
from contextlib import AbstractAsyncContextManager
from typing import Any, Protocol, TypeVar

T = TypeVar("T")

Args = Sequence[bytes | str | int]
Work = Coroutine[Any, Any, None]


class Connection(Protocol):
    """One of redis-py's bare connections. It dials at its first `send`. Failures are `redis.RedisError`."""

    async def send(self, requests: Sequence[Args]) -> None: ...

    async def has_reply(self, timeout: float) -> bool:
        """Waits up to `timeout` for a reply."""

    def heard_at(self) -> float:
        """When bytes last came. Only a connection whose `has_reply` waits for the whole reply needs to tell."""

    async def read(self) -> Any:
        """Returns the reply that `has_reply` has found, or raises it if it is an error."""

    async def is_reusable(self) -> bool:
        """Whether an idle connection is still open."""

    async def close(self) -> None:
        """Discards whatever has not been delivered."""


class Semaphore(Protocol):
    async def acquire(self, timeout: float | None = None) -> bool:
        """Returns False if `timeout` has passed first."""

    def release(self) -> None: ...


class Runtime(Protocol):
    def connection(self, tls_ca: str | None, name: str, **options: Any) -> Connection:
        """With `tls_ca`, the node's certificate must carry `name`."""

    def turn(self, queue: Hashable, limit: int, deadline: float) -> AbstractAsyncContextManager[Any]:
        """Lets at most `limit` callers of one `queue` proceed at once, if nothing else bounds the number of callers.

        At `deadline` a caller proceeds without its turn, so that it can fail.
        """

    def semaphore(self, count: int) -> Semaphore: ...

    async def sleep(self, seconds: float) -> None: ...

    async def start_new_tasks(self) -> None:
        """Lets every task that has been created run up to its first wait."""

    async def in_parallel(self, work: Callable[[T], Work], items: Sequence[T]) -> None:
        """Runs `work` on every item in parallel, and then raises the first error, if any."""

    async def shield(self, work: Work) -> None:
        """Runs `work` to its end, even if the caller is cancelled meanwhile."""

    async def stop_shielded(self) -> None:
        """Ends the shielded work whose callers have been cancelled."""

    def spawn(self, work: Work) -> Callable[[], object]:
        """Runs `work` in the background. Returns a function that interrupts the work, where that is possible."""
