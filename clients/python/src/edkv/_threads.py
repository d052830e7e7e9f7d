"""Running requests to several nodes in parallel."""

import threading
from collections import deque
from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import TypeVar

T = TypeVar("T")

MAX_THREADS = 64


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
        for _ in range(min(len(queue), MAX_THREADS) - 1):
            thread = threading.Thread(target=take_part, daemon=True)
            thread.start()
            threads.append(thread)
    take_part()
    for thread in threads:
        thread.join()
    if errors:
        raise errors[0]
