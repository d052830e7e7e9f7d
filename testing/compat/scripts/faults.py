"""The recipes for redis-py and Celery, with faults at chosen points: `python3 faults.py SCENARIO HOST:PORT...`.

crates/edkv/tests/e2e/libraries/holding/recipes.rs runs this, and brings about each fault that it prints.
"""

import contextlib
import itertools
import os
import sys
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any
from unittest import TestCase
from unittest.mock import patch

from celery import Celery  # type: ignore[import-untyped]
from celery.app.task import Context  # type: ignore[import-untyped]
from celery.canvas import Signature  # type: ignore[import-untyped]
from redis import Connection, ConnectionError, Redis, ResponseError

sys.path.append(str(Path(__file__).resolve().parents[1] / "recipes"))
from celery_leader import LeaderConnection, use_edkv  # type: ignore[import-not-found]
from redis_py import connect, durably  # type: ignore[import-not-found]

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


@contextlib.contextmanager
def losing_a_reply(is_lost: Callable[[Any], bool]) -> Iterator[list[Any]]:
    """Throws away the first reply that `is_lost`, and puts it in the list."""
    lost: list[Any] = []
    read = Connection.read_response

    def lose_once(connection: Any, *args: Any, **options: Any) -> Any:
        reply = read(connection, *args, **options)
        if lost or not is_lost(reply):
            return reply
        lost.append(reply)
        connection.disconnect()
        raise ConnectionError("the reply is lost")

    with patch.object(Connection, "read_response", lose_once):
        yield lost


def lost_pops() -> None:
    """The same pop outside `durably` shows what is right."""
    host, port = seeds[0].split(":")
    redis = connect(host, int(port))
    cases = [
        (("RPUSH", "todo", "job1", "job2"), lambda: redis.blpop("todo", 1)),
        (("SADD", "todo", "job1"), lambda: redis.spop("todo", 2)),
        (("ZADD", "todo", 0.1, "job1", 2, "job2", 3, "job3"), lambda: redis.zpopmin("todo", 2)),
        (("ZADD", "todo", 0.1, "job1", "inf", "job2"), lambda: redis.bzpopmax("todo", 1)),
        (("SET", "todo", "job1"), lambda: redis.getdel("todo")),
    ]
    for fill, pop in cases:
        redis.pipeline().execute_command("DEL", "todo").execute_command(*fill).execute()
        expected = pop()
        redis.pipeline().execute_command("DEL", "todo").execute_command(*fill).execute()
        with losing_a_reply(lambda reply: "job" in str(reply)) as lost:
            assert durably(redis, "todo", pop) == expected and lost
    assert durably(redis, "todo", lambda: redis.spop("todo", 2)) == redis.spop("todo", 2)
    assert redis.keys() == []


def uncopied_pops() -> None:
    """A pop whose reply is too large to log takes nothing. A user needs no right but that to pop."""
    host, port = seeds[0].split(":")
    redis = connect(host, int(port))
    # No log entry can hold the reply.
    for first in range(0, 20_000, 1000):
        redis.zadd("todo", {f"{number:01000}": number for number in range(first, first + 1000)})
    with TestCase().assertRaisesRegex(ResponseError, "too much|exceed"):
        durably(redis, "todo", lambda: redis.zpopmin("todo", 20_000))
    assert redis.zcard("todo") == 20_000
    redis.execute_command("ACL SETUSER", "worker", "on", ">secret", "~*", "+@all", "-set", "-eval")
    worker = type(redis)(host, int(port), username="worker", password="secret")
    first = worker.zrange("todo", 0, 0, withscores=True)
    popped = durably(worker, "todo", lambda: worker.zpopmin("todo"))
    assert list(map(tuple, popped)) == list(map(tuple, first)), str(popped)[-50:]


def full_disk() -> None:
    host, port = seeds[0].split(":")
    redis, job = connect(host, int(port)), "job" * 1000
    redis.rpush("todo", job, job)
    fault("fill a0")
    while "DISKFULL" not in str(redis.pipeline().append("probe", "x").execute(raise_on_error=False)[0]):
        time.sleep(0.02)
    with TestCase().assertRaisesRegex(ResponseError, "DISKFULL"):
        durably(redis, "todo", lambda: redis.lpop("todo"))
    assert redis.lrange("todo", 0, -1) == [job, job]


def end_chord(number: int) -> bool:
    """Ends a chord's last task, and loses the reply with this number. Returns whether there was one."""
    request = Context(id="fare", group=f"trip{number}", group_index=0, chord=app.signature("total"))
    app.backend.set_chord_size(request.group, 1)
    replies = itertools.count()
    with patch.object(Signature, "delay") as send, losing_a_reply(lambda _: next(replies) == number) as lost:
        app.backend.on_chord_part_return(request, "SUCCESS", 1250)
    send.assert_called_once_with([1250])
    return bool(lost)


def chord_replies() -> None:
    assert len(list(itertools.takewhile(end_chord, itertools.count()))) >= 4


def lost_push() -> None:
    app.send_task("first", ignore_result=True)
    with losing_a_reply(lambda length: length == 2) as lost:
        app.send_task("charge", ignore_result=True)
    assert lost and app.backend.client.llen("{celery}celery") == 2


def freeze() -> None:
    earlier = app.send_task("charge")  # Its subscription keeps the caller's subscriber on a0.
    fault("pause a0")
    result = app.send_task("charge")
    threading.Timer(15, lambda: app.backend.mark_as_done(result.id, 1250)).start()
    assert result.get(80) == 1250
    assert not earlier.ready()


scenarios = (
    routing,
    handovers,
    partition,
    lost_watch,
    lost_reply,
    lost_pops,
    uncopied_pops,
    full_disk,
    lost_push,
    chord_replies,
    freeze,
)
{scenario.__name__: scenario for scenario in scenarios}[name]()
os._exit(0)
