"""Counts fares and works on jobs with redis-py or valkey-glide. See crates/edkv/tests/e2e/libraries/once.rs."""

import itertools
import os
import sys
import time
from collections.abc import Callable
from functools import partial
from typing import Any

import glide_sync as glide
from redis.cluster import ClusterNode, RedisCluster

library, fare, jobs, *addresses = sys.argv[1:]
seeds = [(host, int(port)) for host, port in (address.split(":") for address in addresses)]
client: Any

if library == "redis-py":
    client = RedisCluster(startup_nodes=[ClusterNode(*seed) for seed in seeds], decode_responses=True)

    def count(write_id: str) -> Any:
        with client.pipeline(transaction=True) as transaction:
            return transaction.execute_command("ED.ONCE", fare, write_id).incr(fare).execute()[1]

    def send(write_id: str, *command: str) -> Any:
        return client.execute_command("ED.ONCE", jobs, write_id, *command)

else:
    glide.Logger.set_logger_config(glide.LogLevel.OFF)  # Glide would log to stdout.
    nodes = [glide.NodeAddress(*seed) for seed in seeds]
    client = glide.GlideClusterClient.create(glide.GlideClusterClientConfiguration(nodes))
    os.dup2(os.open(os.devnull, os.O_WRONLY), 2)  # Glide repeats every error on stderr.

    def count(write_id: str) -> Any:
        batch = glide.ClusterBatch(is_atomic=True).custom_command(["ED.ONCE", fare, write_id]).incr(fare)
        return client.exec(batch, raise_on_error=True)[1]

    def send(write_id: str, *command: str) -> Any:
        return client.custom_command(["ED.ONCE", jobs, write_id, "WHOLE", *command])


def until_answered(call: Callable[[], Any]) -> Any:
    while True:
        try:
            return call()
        except Exception as error:  # noqa: BLE001 (each library has its own)
            print("error", repr(error), flush=True)
            time.sleep(0.05)


for number in itertools.count(1):
    total = until_answered(partial(count, f"fare-{number}"))
    length = until_answered(partial(send, f"push-{number}", "RPUSH", jobs, str(number)))
    popped = until_answered(partial(send, f"pop-{number}", "BLPOP", jobs, "1"))
    print(number, total, length, popped and int(popped[1]), flush=True)
