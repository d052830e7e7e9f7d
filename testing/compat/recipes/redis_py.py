"""A durable read (read, sync, then act) with redis-py."""

import ssl
import time
import uuid
from bisect import bisect
from collections.abc import Callable
from contextlib import suppress
from contextvars import ContextVar
from typing import Any

from redis import SSLConnection, exceptions
from redis.cluster import PipelineStrategy, RedisCluster

MAY_PASS = {"LOST", "TIMEOUT", "TRYAGAIN", "CLUSTERDOWN", "MOVED"}
REFUSALS = {"TRYAGAIN", "CLUSTERDOWN", "MOVED", "ASK"}
FOR_EVERY_MASTER = dict.fromkeys(["SCAN", "FLUSHALL", "FLUSHDB"], RedisCluster.PRIMARIES)
FOR_EVERY_SHARD = FOR_EVERY_MASTER | dict.fromkeys(["DBSIZE", "KEYS", "ED.DBSIZE", "ED.KEYS"], RedisCluster.RANDOM)
NO_REPLY = exceptions.ConnectionError, exceptions.TimeoutError, exceptions.ClusterError, exceptions.RedisClusterException
PINNED = ContextVar("pinned", default=None)  # Each shard's node, while a pipeline is being sent.
TAKEN = ContextVar("taken", default=None)  # What the running `durably` has popped.
TIMEOUT_AT = dict.fromkeys(["BLPOP", "BRPOP", "BZPOPMIN", "BZPOPMAX", "BLMOVE", "BRPOPLPUSH"], -1) | {"BLMPOP": 1, "BZMPOP": 1}
POPS = {"LPOP", "RPOP", "SPOP", "ZPOPMIN", "ZPOPMAX", "LMPOP", "ZMPOP", "LMOVE", "RPOPLPUSH", "GETDEL", "HGETDEL", *TIMEOUT_AT}
PIECE_BYTES = 32 << 10  # This much fits in the sockets' buffers.


class TrustingOnly(SSLConnection):
    """Trusts the authority in `ssl_ca_certs` alone. redis-py would trust the system's authorities too."""

    def _build_ssl_context(self):
        return ssl.create_default_context(cafile=self.ca_certs)


def code_of(error: exceptions.ResponseError) -> str | None:
    """A node says `ERR CLUSTERDOWN` where redis-py must not retry by itself."""
    return "CLUSTERDOWN" if str(error).endswith("the command was not applied") else error.status_code


def is_unserved(result):
    if isinstance(result, exceptions.ResponseError):
        return code_of(result) in REFUSALS
    return isinstance(result, NO_REPLY)


def of_whole_cluster(args: tuple, options: dict) -> tuple:
    """One node answers `DBSIZE` or `KEYS` for every shard, unless the call names its nodes."""
    is_total = (args[0].upper(), len(args)) in (("DBSIZE", 1), ("KEYS", 2))
    return (f"ED.{args[0].upper()}", *args[1:]) if is_total and not options.get("target_nodes") else args


def taking_nothing(args: tuple[Any, ...]) -> tuple[Any, ...]:
    """Refuses a pop, and makes a script read-only."""
    if args[0].upper() in {*POPS, "XREADGROUP"}:
        raise exceptions.DataError("`durably` may run its function again, so send each pop by itself, and no XREADGROUP.")
    return (f"{args[0].upper()}_RO", *args[1:]) if args[0].upper() in {"EVAL", "EVALSHA"} else args


class OneAfterAnother(PipelineStrategy):
    """Sends a pipeline's unserved commands again in order, and stops at the first that stays unserved.

    redis-py would go on with the later ones, and then come back to that one.
    """

    def __init__(self, pipeline, cluster):
        super().__init__(pipeline)
        self.cluster, self.command_flags = cluster, cluster.command_flags

    def send_cluster_commands(self, stack, raise_on_error=True, allow_redirections=True):
        began = time.monotonic()
        for command in stack:
            command.args = of_whole_cluster(command.args, command.options)
        if self.cluster.has_old_slots:
            self.cluster.read_slots()
        is_served = True
        for piece in self.in_pieces(stack):
            if is_served:
                super().send_cluster_commands(piece, raise_on_error=False, allow_redirections=False)
                is_served = self.may_resend(piece) and all(map(self.serve, piece))
            else:
                for command in piece:
                    command.result = exceptions.ClusterError("An earlier command failed, so this one was not sent.")
        if raise_on_error:
            self._raise_first_error(stack, began)
        return [command.result for command in stack]

    def in_pieces(self, stack):
        """redis-py reads nothing until it has sent everything, and a node stops reading while its replies go unread.

        redis-py would then time out, and send it all again. So a piece is small, or is one command.

        A command on every shard goes alone too, since its refusal holds back the later commands of only one shard.
        """
        pieces, size = [], PIECE_BYTES
        for command in stack:
            more = sum(len(self.cluster.encoder.encode(arg)) + 12 for arg in command.args)
            if command.args[0].upper() in FOR_EVERY_SHARD:
                more += PIECE_BYTES
            if size + more > PIECE_BYTES:
                pieces.append([])
                size = 0
            pieces[-1].append(command)
            size += more
        return pieces

    def may_resend(self, piece):
        """A broken connection or a timeout makes redis-py forget even the replies that it has read. Any write may have run."""
        parts = [part for it in piece for part in (it.parts.values() if hasattr(it, "parts") else [it])]
        failed = [part for part in parts if isinstance(part.result, NO_REPLY)]
        unknown = [part for part in failed if not isinstance(part.result, exceptions.ResponseError)]  # Not CLUSTERDOWN.
        if all(self.cluster._is_replica_safe(part.args[0]) for part in unknown):
            return True
        self.cluster.nodes_manager._request_refresh()  # So that the next pipeline finds the leaders.
        return False

    def _send_cluster_commands(self, *args, **keywords):
        token = PINNED.set({})
        try:
            return super()._send_cluster_commands(*args, **keywords)
        finally:
            PINNED.reset(token)

    def _merge_node_results(self, command, parts, splits=None):
        command.parts, command.splits = parts, splits
        return super()._merge_node_results(command, parts, splits)

    def serve(self, command):
        """Sends again whatever is unserved of `command`. Returns whether all of it has now been served."""
        if getattr(command, "splits", None):  # It has a part for each slot.
            is_served = all(map(self.serve, command.parts.values()))
            command.result = self._merge_node_results(command, command.parts, command.splits)
            return is_served
        if isinstance(command.result, exceptions.MovedError):
            self.cluster.has_old_slots = True  # A shard may have been split.
        if is_unserved(command.result) and not command.replies:  # If it has replies, some nodes have run it.
            targets = {"target_nodes": command.target_nodes} if command.target_nodes else {}
            try:
                command.result = self.cluster.execute_command(*command.args, **command.options, **targets)
            except exceptions.RedisError as error:
                command.result = error
        return not is_unserved(command.result)


def pin_shards(manager, shard_of):
    """Sends all that a pipeline has for a shard to one node, because a refusal stands only on its own connection.

    A `MOVED` mends just one slot of redis-py's map, and another thread may do that in the middle of a pipeline.
    """
    look_up = manager.get_node_from_slot

    def get_node_from_slot(slot, *args, **keywords):
        node, pinned = look_up(slot, *args, **keywords), PINNED.get()
        return node if pinned is None else pinned.setdefault(shard_of(slot), node)

    manager.get_node_from_slot = get_node_from_slot


class Cluster(RedisCluster):
    COMMAND_FLAGS = RedisCluster.COMMAND_FLAGS | FOR_EVERY_SHARD

    def __init__(self, *args, **keywords):
        super().__init__(*args, **keywords)
        self.read_slots()
        pin_shards(self.nodes_manager, lambda slot: self.first_slots[bisect(self.first_slots, slot) - 1])

    def read_slots(self) -> None:
        """`CLUSTER SLOTS` has a range for each shard."""
        self.first_slots = sorted({0, *(first for first, _ in self.cluster_slots())})
        self.has_old_slots = False

    def execute_command(self, *args, **options):
        if (taken := TAKEN.get()) and taken.redis is self:
            if args[0].upper() in POPS:
                return taken.pop(args, options)
            args = taking_nothing(args)
        return super().execute_command(*of_whole_cluster(args, options), **options)

    def pipeline(self, *args, **keywords):
        pipeline = super().pipeline(*args, **keywords)
        if isinstance(pipeline._execution_strategy, PipelineStrategy):
            pipeline._execution_strategy = OneAfterAnother(pipeline, self)
        execute = pipeline.execute

        def execute_checked(raise_on_error: bool = True) -> list[Any]:
            if (taken := TAKEN.get()) and taken.redis is self:
                for command in pipeline._execution_strategy.command_queue:
                    command.args = taking_nothing(command.args)
            return execute(raise_on_error)

        pipeline.execute = execute_checked
        return pipeline


def connect(host, port, password=None, ca_file=None, cluster_id=None):
    login = {"username": f"default@{cluster_id}", "password": password or "none"} if cluster_id else {"password": password}
    tls = {"ssl": True, "connection_class": TrustingOnly, "ssl_ca_certs": ca_file} if ca_file else {}
    return Cluster(host, port, socket_timeout=6, decode_responses=True, **login, **tls)  # A node may hold a command for 5 s.


class Taken:
    """The pops of one `durably`. Each has an id, so it takes one job however often it is sent, and its reply is durable.

    When `read` runs again, its pops give what they gave before.
    """

    def __init__(self, redis: Cluster, key: str) -> None:
        self.redis, self.key = redis, key
        self.pops: list[tuple[tuple[Any, ...], Any]] = []
        self.is_nested = TAKEN.get() is not None
        self.given = 0
        self.waited = 0.0

    def clock(self) -> float:
        """Stands still during a pop, which may wait for hours."""
        return time.monotonic() - self.waited

    def pop(self, args: tuple[Any, ...], options: dict[str, Any]) -> Any:
        if self.is_nested:
            raise exceptions.DataError("The outer `durably` may run again, so an inner one must not pop.")
        began, at = time.monotonic(), TIMEOUT_AT.get(args[0].upper())
        deadline = began + ((float(args[at]) or float("inf")) if at else 0)
        try:
            while args not in (unused := [command for command, _ in self.pops[self.given :]]):
                if (value := self.pop_once(args, options)) not in (None, [], set()):
                    self.pops.append((args, value))
                elif not self.await_key(keys_of(args), deadline):
                    return value
        finally:
            self.waited += time.monotonic() - began
        self.pops.insert(self.given, self.pops.pop(self.given + unused.index(args)))
        self.given += 1
        return self.pops[self.given - 1][1]

    def pop_once(self, args: tuple[Any, ...], options: dict[str, Any]) -> Any:
        """Sends the pop until it is answered, or its id is about to expire. That error is not one that `durably` retries."""
        pop_id, deadline = str(uuid.uuid4()), time.monotonic() + 540
        while True:
            try:
                with RedisCluster.pipeline(self.redis, transaction=True) as transaction:  # A pop never waits in one.
                    transaction.execute_command("ED.ONCE", self.key, pop_id)
                    transaction.execute_command(*args)
                    value = transaction.execute()[1]
                break
            except (exceptions.ResponseError, *NO_REPLY) as error:
                if not (isinstance(error, NO_REPLY) or code_of(error) in {*MAY_PASS, "UNKNOWN"}):
                    raise
                if time.monotonic() > deadline:
                    raise TimeoutError("The shard has not answered for 9 minutes.") from error
            time.sleep(0.05)
        shape = self.redis.get_redis_connection(self.redis.get_random_node()).response_callbacks.get(args[0])
        return shape(value, **{name: it for name, it in options.items() if name != "keys"}) if shape else value

    def await_key(self, keys: tuple[Any, ...], deadline: float) -> bool:
        """Returns whether to pop again. Even a pop that finds nothing logs its id, so this only reads."""
        while time.monotonic() < deadline:
            time.sleep(0.05)
            with suppress(exceptions.ResponseError, *NO_REPLY):
                if not RedisCluster.execute_command(self.redis, "EXISTS", *keys):
                    continue
            return True
        return False


def keys_of(pop: tuple[Any, ...]) -> tuple[Any, ...]:
    """The keys that a blocking pop waits for."""
    if pop[0].upper() in {"BLMPOP", "BZMPOP"}:
        return pop[3 : 3 + int(pop[2])]
    return pop[1:2] if pop[0].upper() in {"BLMOVE", "BRPOPLPUSH"} else pop[1:-1]


def durably(redis: Cluster, key: str, read: Callable[[], Any]) -> Any:
    """Returns the result of `read` once no failover can erase it. `read` may read or pop any keys in the slot of `key`.

    If this raises, the error's `popped` has what has been popped.
    """
    token = TAKEN.set(taken := Taken(redis, key))
    try:
        value = read_until_synced(redis, key, read, taken)
        if taken.given < len(taken.pops):
            raise RuntimeError("`read` ran again, and left out a pop that had taken something.")
        return value
    except Exception as error:
        error.popped = [value for _, value in taken.pops]
        raise
    finally:
        TAKEN.reset(token)


def read_until_synced(redis: Cluster, key: str, read: Callable[[], Any], taken: Taken) -> Any:
    deadline, failed_reads = taken.clock() + 30, 0
    while True:
        try:
            mark = redis.execute_command("ED.MARK", key)
            failed_reads += 1
            taken.given = 0
            value = read()
            failed_reads = 0
            redis.execute_command("ED.SYNC", key, mark)
            return value
        except (exceptions.ResponseError, *NO_REPLY) as error:
            # If the sync reports a loss or fails, discard the value and retry. An error that is not a reply may be a
            # broken connection, but if `read` fails twice in a row while marks succeed, the error comes from `read`.
            is_reply = isinstance(error, exceptions.ResponseError)
            if not (code_of(error) in MAY_PASS if is_reply else failed_reads < 2) or taken.clock() > deadline:
                raise
            if is_reply:
                failed_reads = 0
            time.sleep(0.05)
