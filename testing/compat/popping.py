"""A worker that pops with the recipe for redis-py, and prints each job. See crates/edkv/tests/e2e/libraries/synced_pops.rs."""

import sys

from recipes.redis_py import connect, durably

host, _, port = sys.argv[1].rpartition(":")
redis = connect(host, int(port))


def pop() -> str:
    print("waiting", flush=True)
    return str(redis.blpop("todo", 0)[1])


while True:
    print(durably(redis, "todo", pop), flush=True)
