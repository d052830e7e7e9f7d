"""A durable read (read, sync, then act) with redis-py."""

import ssl
import time

from redis import Connection, SSLConnection, exceptions
from redis.cluster import PipelineStrategy, RedisCluster

MAY_PASS = {"LOST", "TIMEOUT", "TRYAGAIN", "CLUSTERDOWN", "MOVED"}
REFUSALS = {"TRYAGAIN", "CLUSTERDOWN", "MOVED"}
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
            self.must_resume |= error.status_code in REFUSALS
            raise


class TrustingOnly(InOrder, SSLConnection):
    """Trusts the authority in `ssl_ca_certs` alone. redis-py would trust the system's authorities too."""

    def _build_ssl_context(self):
        return ssl.create_default_context(cafile=self.ca_certs)


def is_unserved(result):
    if isinstance(result, exceptions.ResponseError):
        return result.status_code in REFUSALS
    return isinstance(result, NO_REPLY)


class OneAfterAnother(PipelineStrategy):
    """Sends a pipeline's unserved commands again in order, and stops at the first that stays unserved.

    redis-py would go on with the later ones, and then come back to that one.
    """

    def __init__(self, pipeline, cluster):
        super().__init__(pipeline)
        self.cluster = cluster

    def send_cluster_commands(self, stack, raise_on_error=True, allow_redirections=True):
        began = time.monotonic()
        super().send_cluster_commands(stack, raise_on_error=False, allow_redirections=False)
        for command in stack:
            if not is_unserved(command.result):
                continue
            if command.replies:  # It has several parts, and some have run.
                self.cluster.nodes_manager.initialize()  # So that the next pipeline finds the leaders.
                break
            targets = {"target_nodes": command.target_nodes} if command.target_nodes else {}
            try:
                command.result = self.cluster.execute_command(*command.args, **command.options, **targets)
            except exceptions.RedisError as error:
                command.result = error
                if is_unserved(error):
                    break
        if raise_on_error:
            self._raise_first_error(stack, began)
        return [command.result for command in stack]


class Cluster(RedisCluster):
    def pipeline(self, *args, **keywords):
        pipeline = super().pipeline(*args, **keywords)
        if isinstance(pipeline._execution_strategy, PipelineStrategy):
            pipeline._execution_strategy = OneAfterAnother(pipeline, self)
        return pipeline


def connect(host, port, password=None, ca_file=None):
    tls = {"ssl": True, "connection_class": TrustingOnly, "ssl_ca_certs": ca_file} if ca_file else {}
    options = {"connection_class": InOrder, **tls}
    return Cluster(host, port, password=password, socket_timeout=3, decode_responses=True, **options)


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
