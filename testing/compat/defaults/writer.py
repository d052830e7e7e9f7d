"""Writes with redis-py or valkey-glide, on its default settings. See crates/edkv/tests/e2e/libraries/defaults.rs."""

import itertools
import os
import sys
import time

library, host, port, *keys = sys.argv[1:]
if library == "redis-py":
    from redis.cluster import RedisCluster

    client = RedisCluster(host, int(port))
else:
    from glide_sync import GlideClusterClient, GlideClusterClientConfiguration, Logger, LogLevel, NodeAddress

    Logger.set_logger_config(LogLevel.OFF)  # Glide would log to stdout.
    client = GlideClusterClient.create(GlideClusterClientConfiguration([NodeAddress(host, int(port))]))
    os.dup2(os.open(os.devnull, os.O_WRONLY), 2)  # Glide repeats every error on stderr.

for key in itertools.cycle(keys):
    try:
        client.set(key, "amsterdam")
        print(key, flush=True)
    except Exception as error:
        print("error", repr(error), flush=True)
    time.sleep(0.005)
