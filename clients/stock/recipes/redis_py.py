"""Get, sync, charge, with redis-py."""

import time

from redis import exceptions
from redis.cluster import RedisCluster

MAY_PASS = {"LOST", "TIMEOUT", "TRYAGAIN", "CLUSTERDOWN", "MOVED"}
NO_REPLY = exceptions.ConnectionError, exceptions.TimeoutError, exceptions.ClusterError, exceptions.RedisClusterException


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
        except (exceptions.ResponseError, *NO_REPLY) as error:
            # After a loss or without a verdict, forget the value and start again.
            if not (isinstance(error, NO_REPLY) or error.status_code in MAY_PASS) or time.monotonic() > deadline:
                raise
            time.sleep(0.05)
