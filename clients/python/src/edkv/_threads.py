"""Talking to several nodes at once."""

import threading
from collections import deque
from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import TypeVar

T = TypeVar("T")

MAX_THREADS = 64


def in_parallel(work: Callable[[T], None], items: Sequence[T]) -> None:
    """Does all the work, and then raises the first error, if any.

    `concurrent.futures` takes no work once the main thread has returned. Plain threads may be refused too, at exit or
    at a limit, so the calling thread takes part, and does whatever is left to it.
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
