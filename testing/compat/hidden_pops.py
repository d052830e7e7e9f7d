"""The recipe for redis-py takes no job in a pipeline, a transaction or a script. See e2e/libraries/synced_pops.rs."""

import sys
from functools import partial
from typing import Any

from recipes.redis_py import connect, durably
from redis import RedisError

host, _, port = sys.argv[1].rpartition(":")
redis = connect(host, int(port))


def batch(is_transaction: bool, command: str) -> Any:
    return redis.pipeline(transaction=is_transaction).execute_command(command, "todo").execute()[0]


def script(command: str) -> Any:
    return redis.register_script("return redis.call(ARGV[1], KEYS[1])")(["todo"], [command])


def nested(command: str) -> Any:
    return durably(redis, "todo", partial(redis.execute_command, command, "todo"))


for send in partial(batch, False), partial(batch, True), script, nested:
    try:
        print(durably(redis, "todo", partial(send, "LPOP")))
    except RedisError:
        print(durably(redis, "todo", partial(send, "LLEN")))
