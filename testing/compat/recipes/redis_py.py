"""A durable read (read, sync, then act) with redis-py."""

import ssl
import time

from redis import Connection, SSLConnection, exceptions
from redis.cluster import RedisCluster

MAY_PASS = {"LOST", "TIMEOUT", "TRYAGAIN", "CLUSTERDOWN", "MOVED"}
NO_REPLY = exceptions.ConnectionError, exceptions.TimeoutError, exceptions.ClusterError, exceptions.RedisClusterException


class InOrder(Connection):
    """Keeps a pipeline in order. redis-py sends only the refused commands again, after the later ones have run.

    After `ED.RESUME`, a node that refuses a command refuses the later ones of its shard too, until the next `ED.RESUME`.
    """

    must_resume = False

    def on_connect_check_health(self, *args, **keywords):
        self.must_resume = False
        super().on_connect_check_health(*args, **keywords)
        self.must_resume = True

    def send_packed_command(self, *args, **keywords):
        if not self.is_connected:
            self.connect()
        if self.must_resume:
            super().send_packed_command(self.pack_command("ED.RESUME"))
            self.read_response()
            self.must_resume = False
        super().send_packed_command(*args, **keywords)

    def read_response(self, *args, **keywords):
        try:
            return super().read_response(*args, **keywords)
        except exceptions.ResponseError as error:
            self.must_resume |= error.status_code in {"TRYAGAIN", "CLUSTERDOWN", "MOVED"}
            raise


class TrustingOnly(InOrder, SSLConnection):
    """Trusts the authority in `ssl_ca_certs` alone. redis-py would trust the system's authorities too."""

    def _build_ssl_context(self):
        return ssl.create_default_context(cafile=self.ca_certs)


def connect(host, port, password=None, ca_file=None):
    tls = {"ssl": True, "connection_class": TrustingOnly, "ssl_ca_certs": ca_file} if ca_file else {}
    options = {"connection_class": InOrder, **tls}
    return RedisCluster(host, port, password=password, socket_timeout=3, decode_responses=True, **options)


def durably(redis, key, read):
    """Returns the result of `read` once no failover can erase it. `read` may use any keys in the slot of `key`."""
    deadline, failed_reads = time.monotonic() + 30, 0
    while True:
        try:
            mark = redis.execute_command("ED.MARK", key)
            failed_reads += 1
            value = read()
            failed_reads = 0
            redis.execute_command("ED.SYNC", key, mark)
            return value
        except (exceptions.ResponseError, *NO_REPLY) as error:
            # If the sync reports a loss or fails, discard the value and retry. An error that is not a reply may be a
            # broken connection, but if `read` fails twice in a row while marks succeed, the error comes from `read`.
            is_reply = isinstance(error, exceptions.ResponseError)
            if not (error.status_code in MAY_PASS if is_reply else failed_reads < 2) or time.monotonic() > deadline:
                raise
            if is_reply:
                failed_reads = 0
            time.sleep(0.05)
