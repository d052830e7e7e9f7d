"""The recipes for redis-py and Celery, with faults at chosen points: `python3 faults.py SCENARIO HOST:PORT...`.

crates/edkv/tests/e2e/holding/recipes.rs runs this, and brings about each fault that it prints.
"""

import contextlib
import os
import sys
import threading
from pathlib import Path
from typing import Any

from celery import Celery  # type: ignore[import-untyped]
from redis import ConnectionError, Redis

sys.path.append(str(Path(__file__).resolve().parents[1] / "recipes"))
from celery_leader import LeaderConnection, use_edkv  # type: ignore[import-not-found]
from redis_py import connect  # type: ignore[import-not-found]

name, *seeds = sys.argv[1:]
app = Celery("shop")
use_edkv(app, seeds)


def fault(words: str) -> None:
    input(f"{words}\n")


def routing() -> None:
    def redirections() -> list[Any]:
        sections: list[Any] = [Redis.from_url(f"redis://{seed}").info("errorstats") for seed in seeds]
        return [section.get("errorstat_MOVED") for section in sections]

    host, port = seeds[0].split(":")
    before, pipeline = redirections(), connect(host, int(port)).pipeline()
    for number in range(500):
        pipeline.set(f"driver:{number}", "free")
    assert all(pipeline.execute())
    assert redirections() == before


def pop_a_task() -> tuple[Any, Any]:
    """Returns a worker's channel, and a task that it has yet to record."""
    fault("durable {celery}*")
    app.send_task("charge", ignore_result=True)
    channel = app.connection_for_read().channel()
    return channel, channel.Message(channel._get("celery"), channel=channel)


def is_recorded(task: Any) -> bool:
    return bool(app.backend.client.hexists("{celery}unacked", task.delivery_tag))


def handovers() -> None:
    channel, task = pop_a_task()
    fault("home b")
    channel.qos.append(task, task.delivery_tag)
    assert is_recorded(task)
    fault("home c")
    channel.qos.ack(task.delivery_tag)
    assert not is_recorded(task)
    fault("home a")
    app.backend.mark_as_done("trip", 1250)
    assert app.AsyncResult("trip").get(60) == 1250


def partition() -> None:
    channel, task = pop_a_task()
    fault("isolate a0")
    channel.qos.append(task, task.delivery_tag)
    assert is_recorded(task)


def lost_watch() -> None:
    channel, task = pop_a_task()
    other = app.backend.client.pipeline()
    other.watch("{celery}unacked")
    fault("kill a0")
    channel.qos.append(task, task.delivery_tag)
    assert is_recorded(task)


def lost_reply() -> None:
    """The first reply that has the task is thrown away, as if the leader had crashed before it was sent."""
    task, taken, read = app.send_task("charge", ignore_result=True), [], LeaderConnection.read_response

    def lose_once(connection: Any, *args: Any, **options: Any) -> Any:
        if task.id not in str(reply := read(connection, *args, **options)):
            return reply
        LeaderConnection.read_response = read
        raise ConnectionError("the reply is lost")

    LeaderConnection.read_response = lose_once
    worker = app.connection_for_read()
    worker.channel().basic_consume("celery", False, lambda it: taken.append(it.headers["id"]), "worker")
    app.send_task("later", ignore_result=True)
    while not taken:
        with contextlib.suppress(ConnectionError):
            worker.drain_events()
    assert taken == [task.id]


def freeze() -> None:
    earlier = app.send_task("charge")  # Its subscription keeps the caller's subscriber on a0.
    fault("pause a0")
    result = app.send_task("charge")
    threading.Timer(15, lambda: app.backend.mark_as_done(result.id, 1250)).start()
    assert result.get(80) == 1250
    assert not earlier.ready()


{scenario.__name__: scenario for scenario in (routing, handovers, partition, lost_watch, lost_reply, freeze)}[name]()
os._exit(0)
