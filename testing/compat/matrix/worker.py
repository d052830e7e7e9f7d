"""Pipelines and a blocking wait, with stock redis-py or valkey-glide. See e2e/libraries/holding/matrix.rs."""

import itertools
import logging
import os
import sys
import threading
import time
from collections.abc import Callable
from typing import Any

import glide_sync as glide
import redis

library, host, port, length = sys.argv[1], sys.argv[2], int(sys.argv[3]), int(sys.argv[4])
glide.Logger.init(glide.LogLevel.OFF)
logging.disable()


def connect() -> Any:
    if library == "redis-py":
        return redis.RedisCluster(host, port, socket_timeout=60)
    settings = glide.GlideClusterClientConfiguration([glide.NodeAddress(host, port)], request_timeout=60_000)
    return glide.GlideClusterClient.create(settings)


def push(client: Any, key: str) -> str:
    if library == "redis-py":
        pipeline = client.pipeline()
        for number in range(length):
            pipeline.rpush(key, number)
        pipeline.execute()
    else:
        batch = glide.ClusterBatch(is_atomic=False)
        for number in range(length):
            batch.rpush(key, [str(number)])
        client.exec(batch, raise_on_error=True)
    return f"pushed {key}"


def wait(client: Any, _: str) -> str:
    words = ["BLMOVE", f"{{b}}{library}:todo", f"{{b}}{library}:done", "LEFT", "LEFT", "0"]
    job = client.execute_command(*words) if library == "redis-py" else client.custom_command(words)
    return "moved" if job else "nil"


def repeat(step: Callable[[Any, str], str]) -> None:
    client = None
    for key in (f"{{b}}{library}:{step.__name__}:{number}" for number in itertools.count()):
        try:
            client = client or connect()
            line = step(client, key)
        except (redis.RedisError, redis.RedisClusterException, glide.GlideError) as error:
            line = f"failed {key} {type(error).__name__} {str(error)!r:.200}"
        os.write(1, f"{line}\n".encode())
        time.sleep(0.002)


threading.Thread(target=repeat, args=[wait], daemon=True).start()
repeat(push)
