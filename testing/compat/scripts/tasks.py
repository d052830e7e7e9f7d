"""Celery, through a failover. crates/edkv/tests/e2e/libraries/on_scripts.rs runs this, and kills the leader."""

import os
import sys
import threading
from pathlib import Path

from celery import Celery, chord, group  # type: ignore[import-untyped]

sys.path.append(str(Path(__file__).resolve().parents[1] / "recipes"))
from celery_leader import use_edkv  # type: ignore[import-not-found]

PATIENCE = 80
app = Celery("tasks")
use_edkv(app, [sys.argv[1]])
# The tests' lease is 7.5 times the default, and outlasts Celery's three tries.
app.conf.task_publish_retry_policy = {"max_retries": 400}


@app.task(name="double")  # type: ignore[untyped-decorator]
def double(number: int) -> int:
    return 2 * number


@app.task(name="total")  # type: ignore[untyped-decorator]
def total(numbers: list[int]) -> int:
    return sum(numbers)


def work() -> None:
    """Results and the chord's end come by Pub/Sub, and the ping goes out by it."""
    assert group(double.s(number) for number in range(50))().get(PATIENCE) == list(range(0, 100, 2))
    assert chord((double.s(number) for number in range(10)), total.s())().get(PATIENCE) == 90
    assert any(app.control.ping(timeout=1, limit=1) for _ in range(PATIENCE))


# The worker ends with this process, which alone holds the pipe open.
reader, writer = os.pipe()
if os.fork() == 0:
    os.close(writer)
    threading.Thread(target=lambda: os._exit(len(os.read(reader, 1)))).start()
    app.WorkController(pool_cls="solo", without_mingle=True).start()
    os._exit(1)
work()
input("fail over\n")
work()
os._exit(0)
