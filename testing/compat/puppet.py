"""Lets a test drive redis-py. crates/edkv/tests/e2e/libraries/recipes.rs describes the requests and the answers."""

import os
import sys

from recipes.redis_py import Cluster, connect, durably
from redis import RedisCluster

host, port, *secrets = sys.argv[1:]
if "NO_RECIPE" in os.environ:
    redis = RedisCluster(host, int(port), decode_responses=True)
else:
    redis = connect(host, int(port), *secrets, cluster_id=os.environ.get("CLUSTER_ID"))
watcher = redis.pipeline(transaction=True)


def read_aloud(key, *others):
    value = "nothing"
    try:
        return (value := redis.mget(key, *others)[0] if others else redis.get(key))
    finally:
        print("read", value, flush=True)


def owner(slot):
    """The nodes that `CLUSTER SHARDS` gives for a slot, each as `role@host:port`."""
    [shard] = [it for it in redis.cluster_shards() if any(first <= slot <= last for first, last in it["slots"])]
    return " ".join("{role}@{endpoint}:{port}".format(**node) for node in shard["nodes"])


def obey(order, key=None, *rest):
    global redis
    match order:
        case "stock":
            redis = RedisCluster(host, int(port), decode_responses=True)
            return "OK"
        case "set":
            return redis.set(key, *rest) and "OK"
        case "count":
            return redis.pipeline(transaction=True).hincrby(key, "n", 1).expire(key, 600).execute()[0]
        case "burst":
            pipeline = redis.pipeline()
            for number in range(1, int(rest[0]) + 1):
                pipeline.set(key, str(number).ljust(int(rest[1]) if rest[1:] else 1000))
            return f"{int(pipeline.get(key).execute()[-1])} {int(redis.get(key))}"
        case "exists":
            return redis.pipeline().exists(key, *rest).execute()[0]
        case "piped":
            return redis.pipeline().execute_command(key, *rest).execute()[0]
        case "tally":
            return redis.pipeline().incr(key).execute_command("ED.SYNC", key, "TIMEOUT", 60_000).execute()[0]
        case "renew":
            redis.pipeline().execute_command("FLUSHALL").set(key, *rest).execute()
            return redis.get(key)
        case "size":
            return redis.dbsize()
        case "haul":
            patient = Cluster(host, int(port), socket_timeout=60)
            patient.set("large", "x" * 1_000_000)
            pipeline = patient.pipeline().incr(key)
            for name in ["large"] * 64 + ["x" * 60_000] * 1000:
                pipeline.get(name)
            return pipeline.execute()[0]
        case "cover":
            pipeline = redis.pipeline().execute_command("ED.SET", key, 1)
            (_, put), sync = pipeline.execute_command("ED.SYNC", *rest, "TIMEOUT", 60_000).execute()
            return f"{put} {sync}"
        case "watch":
            watcher.watch(key)
            return "OK"
        case "swap":
            watcher.multi()
            return watcher.set(key, *rest).execute() and "won"
        case "bill":
            return "charged " + durably(redis, key, lambda: read_aloud(key, *rest))
        case "find" | "scan":
            return len(set(redis.scan_iter(key)))
        case "owner":
            return owner(redis.keyslot(key))
        case _:
            return redis.execute_command(order, key, *rest)


for line in sys.stdin:
    try:
        print(obey(*line.split()), flush=True)
    except Exception as error:
        print("error", error, flush=True)
