"""What `lab.py` builds on: a plain RESP client, and a cluster of real processes."""

import binascii
import contextlib
import dataclasses
import itertools
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import tempfile
import threading
import time
from pathlib import Path

from ports import Ports
from proxy import Proxy

HOST = "127.0.0.1"
EDKV = None  # The binary under test. `run.py` sets it.


class SetupError(Exception):
    """The scenario did not get as far as testing anything."""


def expect(condition, problem):
    """A step that must work for the scenario to mean anything. If it does not, the scenario shows as ERROR."""
    if not condition:
        raise SetupError(problem)


def eventually(condition, seconds):
    """Polls until `condition()` is true or the time is up, and returns its last result."""
    deadline = time.monotonic() + seconds
    while not (result := condition()) and time.monotonic() < deadline:
        time.sleep(0.05)
    return result


# ---- The client ----


class Refusal(str):
    """An error reply."""


def refused(reply, *codes):
    """Whether `reply` is an error, and has one of `codes` if any are given."""
    return isinstance(reply, Refusal) and (not codes or reply.split()[0] in codes)


def encode(*words):
    words = [word if isinstance(word, bytes) else str(word).encode() for word in words]
    return b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%b\r\n" % (len(word), word) for word in words)


class Connection:
    """One RESP2 connection. Call it with a command's words to get the reply. Strings come back as `str`."""

    def __init__(self, port, timeout=30):
        self.socket = socket.create_connection((HOST, port), timeout)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.input = self.socket.makefile("rb")

    def __call__(self, *words):
        self.send(encode(*words))
        return self.read()

    def send(self, data):
        self.socket.sendall(data)

    def read(self):
        line = self.input.readline().decode("latin-1")
        if not line.endswith("\r\n"):
            raise ConnectionError("the node hung up")
        kind, rest = line[0], line[1:-2]
        if kind in "+-:":
            return {"+": str, "-": Refusal, ":": int}[kind](rest)
        if int(rest) < 0:
            return None
        if kind == "$":
            return self.input.read(int(rest) + 2)[:-2].decode("latin-1")
        return [self.read() for _ in range(int(rest))]

    def close(self):
        self.input.close()
        self.socket.close()


class Router:
    """A client for one shard at a time. It follows MOVED, and tries another node when one cannot serve."""

    TRY_ELSEWHERE = "MOVED", "TRYAGAIN", "CLUSTERDOWN", "TIMEOUT", "UNKNOWN", "UNREACHABLE"

    def __init__(self, cluster, timeout=5):
        self.cluster, self.timeout = cluster, timeout
        self.port = self.connection = None

    def once(self, *words):
        try:
            if not self.connection:
                self.port = self.port or self.cluster.ports[random.choice(self.cluster.running())].client
                self.connection = Connection(self.port, self.timeout)
            reply = self.connection(*words)
        except OSError as error:
            reply = Refusal(f"UNREACHABLE {error}")
        if refused(reply, *self.TRY_ELSEWHERE):
            self.close()
            self.port = int(reply.rsplit(":", 1)[1]) if refused(reply, "MOVED") else None
        return reply

    def call(self, *words, patience=15):
        """Repeats a command until it gets a final answer, or for `patience` seconds."""
        deadline = time.monotonic() + patience
        while True:
            reply = self.once(*words)
            if not refused(reply, *self.TRY_ELSEWHERE) or time.monotonic() > deadline:
                return reply
            time.sleep(0.01)

    def close(self):
        if self.connection:
            self.connection.close()
        self.connection = None


# ---- The cluster ----


class Cluster:
    """Real `edkv serve` processes on loopback, for use in `with`. A node's zone is the first letter of its id.

    `settings` is more TOML for the cluster file. `spare` names nodes that the file does not list. A subclass
    supplies `start`.
    """

    NAME = "kestrel"
    has_replica_addresses = False

    def __init__(self, nodes, shards, replicas, homes, settings, spare):
        self.nodes, self.shards, self.replicas, self.homes = nodes.split(), shards, replicas, homes
        self.settings = settings
        self.ports = {node: Ports() for node in self.nodes + spare.split()}
        self.processes = {}
        self.env = {
            name: value for name, value in os.environ.items() if not name.startswith("EDKV_") or name == "EDKV_MUTANT"
        }

    def __enter__(self):
        with contextlib.ExitStack() as self.cleanup:
            self.dir, self.shm = (
                Path(self.cleanup.enter_context(tempfile.TemporaryDirectory(prefix="edkv-promises-", dir=parent)))
                for parent in (None, "/dev/shm")
            )
            for ports in self.ports.values():
                self.closing(ports)
            relayed = {node: (ports.peer, ports.behind_proxy) for node, ports in self.ports.items()}
            self.proxy = self.closing(Proxy(self.dir, relayed))
            self.cleanup.callback(lambda: self.kill(*self.processes))
            self.write_file()
            self.create()
            self.cleanup = self.cleanup.pop_all()
        return self

    def __exit__(self, *_):
        self.cleanup.close()

    def closing(self, thing):
        self.cleanup.callback(thing.close)
        return thing

    # Files

    def write_file(self):
        lines = [
            f'name = "{self.NAME}"',
            f"shards = {self.shards}",
            f"replicas = {self.replicas}",
            f"leader_zones = {json.dumps(list(self.homes))}",
            self.settings,
        ]
        for node in self.nodes:
            lines += [
                "[[node]]",
                f'id = "{node}"',
                f'zone = "{node[0]}"',
                f'client = "{HOST}:{self.ports[node].client}"',
                f'peer = "{HOST}:{self.ports[node].peer}"',
                f'replica = "{HOST}:{self.ports[node].replica}"' * self.has_replica_addresses,
            ]
        (self.dir / "cluster.toml").write_text("\n".join(lines) + "\n")

    def data(self, node):
        return self.dir / f"{node}.data"

    def log(self, node):
        """What the node has logged."""
        return (self.dir / f"{node}.log").read_text()

    # Processes

    def create(self, backup=None):
        """Makes a new cluster of the file's nodes, whose disks must be empty. It holds `backup`, if one is named."""
        self.start(*self.nodes)
        self.must("init", "--cluster", "cluster.toml", *(["--from", backup] if backup else []))
        self.wait_until_healthy()

    def running(self):
        return [node for node, process in list(self.processes.items()) if process.poll() is None]

    def stop(self, *nodes, how=signal.SIGTERM):
        for node in nodes:
            self.processes[node].send_signal(how)
        for node in nodes:
            self.processes[node].wait(40)

    def kill(self, *nodes):
        self.stop(*nodes, how=signal.SIGKILL)

    def wipe(self, *nodes):
        """Gives nodes that are down a new machine: no data, and nothing in the runtime directory."""
        for node in nodes:
            shutil.rmtree(self.shm / node, ignore_errors=True)
            if self.data(node).exists():
                shutil.rmtree(self.data(node))

    # The command line

    def cli(self, *words):
        """Runs `edkv WORDS`. A command that the binary cannot parse is an error of the scenario, and no refusal."""
        addresses = ",".join(f"{HOST}:{self.ports[node].client}" for node in self.running() or self.nodes)
        env = {**self.env, "EDKV_ADDR": addresses}
        result = subprocess.run(
            [EDKV, *words],
            cwd=self.dir,
            env=env,
            text=True,
            timeout=45,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
        )
        expect("For more information, try" not in result.stdout, f"edkv {' '.join(words)}: {result.stdout}")
        return result

    def must(self, *words):
        result = self.cli(*words)
        expect(result.returncode == 0, f"edkv {' '.join(words)}: {result.stdout}")

    def address_flags(self, ports):
        return "--client", f"{HOST}:{ports.client}", "--peer", f"{HOST}:{ports.peer}"

    def is_healthy(self):
        return self.cli("status", "--timeout", "1s").returncode == 0

    def wait_until_healthy(self):
        """Waits until `edkv status` is content and every shard is led from its home zone."""

        def is_settled():
            return self.is_healthy() and all((shard.leader or "?")[0] == shard.home for shard in self.layout())

        if not eventually(is_settled, 30):
            logs = "".join(f"\n{node}: {self.log(node)[-300:]}" for node in self.processes)
            raise SetupError(f"the cluster did not become healthy:\n{self.cli('status').stdout}{logs}")

    # Commands

    def ask(self, node, *words):
        with contextlib.closing(Connection(self.ports[node].client, 5)) as connection:
            return connection(*words)

    def call(self, *words, patience=15):
        with contextlib.closing(Router(self)) as router:
            return router.call(*words, patience=patience)

    def layout(self, node=None):
        rows = self.ask(node, "ED.SHARDS") if node else self.call("ED.SHARDS")
        return [Shard(*row[3:7]) for row in rows]

    def key(self, shard, name="k"):
        """A key on `shard`. Those of one shard share a slot."""
        slots = (binascii.crc_hqx(b"%d" % tag, 0) % 16384 for tag in itertools.count())
        return "{%d}%s" % (next(tag for tag, slot in enumerate(slots) if slot * self.shards // 16384 == shard), name)

    def write(self, *words):
        """Makes a write that the scenario relies on, and waits until it is durable. Returns a receipt."""
        for _ in range(3):
            mark, reply = self.call("ED.MARK", words[1], "WHOLE"), self.call(*words)
            expect(not refused(reply), f"{words[0]}: {reply}")
            if not refused(receipt := self.call("ED.SYNC", words[1], mark)):
                return receipt
        raise SetupError(f"{words[0]} was not synced: {receipt}")


@dataclasses.dataclass
class Shard:
    epoch: int
    leader: str
    home: str
    replicas: list


@contextlib.contextmanager
def repeating(*steps):
    """Calls each of `steps` over and over, on a thread of its own, until the block ends."""
    over, errors = threading.Event(), []

    def repeat(step):
        try:
            while not over.is_set():
                step()
        except Exception as error:
            errors.append(error)

    threads = [threading.Thread(target=repeat, args=[step], daemon=True) for step in steps]
    for thread in threads:
        thread.start()
    try:
        yield
    finally:
        over.set()
        for thread in threads:
            thread.join()
    if errors:
        raise errors[0]
