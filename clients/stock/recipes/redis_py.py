"""Get, sync, charge, with redis-py."""

import time

from redis.cluster import RedisCluster
from redis.exceptions import RedisClusterException, RedisError


def connect(host, port, password=None, ca_file=None):
    tls = {"ssl": True, "ssl_ca_certs": ca_file} if ca_file else {}
    return RedisCluster(host, port, password=password, socket_timeout=3, decode_responses=True, **tls)


def durably(redis, key, read):
    """What `read` returns, once no failover can erase it. It may read any keys that share a slot with `key`."""
    deadline = time.monotonic() + 30
    while True:
        try:
            mark = redis.execute_command("ED.MARK", key)
            value = read()
            redis.execute_command("ED.SYNC", key, mark)
            return value
        except (RedisError, RedisClusterException):  # LOST, or no verdict: forget the value, and start again
            if time.monotonic() > deadline:
                raise
            time.sleep(0.05)
