"""redis-py's `Lock`, through a failover. crates/edkv/tests/e2e/libraries/on_scripts.rs runs this, and kills the leader."""

import sys
from concurrent.futures import ThreadPoolExecutor

import redis
from redis.exceptions import LockNotOwnedError

host, port = sys.argv[1].rsplit(":", 1)
client = redis.RedisCluster(host=host, port=int(port))


def add_one(_: int) -> None:
    with client.lock("counter-lock", timeout=60, sleep=0.002):
        client.set("counter", int(client.get("counter") or 0) + 1)


def count_to(total: int) -> None:
    with ThreadPoolExecutor(4) as threads:
        list(threads.map(add_one, range(50)))
    assert client.get("counter") == str(total).encode()


held, stolen = client.lock("held", timeout=600), client.lock("stolen", timeout=600)
assert held.acquire()
assert stolen.acquire()
client.set("stolen", "by another")
count_to(50)

input("fail over\n")

assert not client.lock("held").acquire(blocking=False)
assert held.extend(600)
assert client.ttl("held") > 600
assert held.reacquire()
held.release()
try:
    stolen.release()
    raise AssertionError("another client's lock was released")
except LockNotOwnedError:
    count_to(100)
