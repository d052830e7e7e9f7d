"""Subscribers and caching clients, and the rules for what they were sent."""

import contextlib
import functools
import itertools
import random
import time
from collections.abc import Callable, Iterator
from typing import Any

import harness
from durable_keys import MARKER
from marked import Finding

TITLES = {
    "M1": "messages come at most once, and in order",
    "M2": "no message is lost between two sound nodes",
    "M3": "an event tells only of a durable write",
    "M4": "a write that is lost publishes nothing",
    "M5": "a cached key is invalidated",
    "M7": "an invalidation precedes later replies",
}
MESSAGES = 20
INVALIDATION_S = 8
"""Longer than any pause of a node."""


class Connection(harness.Connection):
    """One in RESP3, which keeps the pushes apart from the replies."""

    def __init__(self, port: int, timeout: float) -> None:
        super().__init__(port, timeout)
        self.pushes: list[Any] = []
        self.send(harness.encode("HELLO", 3) + harness.encode("PING"))
        while self.input.readline() not in (b"+PONG\r\n", b""):
            pass

    def __call__(self, *words: Any) -> Any:
        self.send(harness.encode(*words))
        while self.input.peek(1).startswith(b">"):
            self.pushes.append(self.read())
        return self.read()

    def read(self) -> Any:
        if not self.input.peek(1).startswith(b"_"):
            return super().read()
        self.input.readline()
        return None


class Audience:
    def __init__(self, lab: Any) -> None:
        self.lab, self.numbers, self.told = lab, itertools.count(), set[tuple[str, str]]()
        self.failed = set[str]()
        """The keys of the scripts that ended in `LOST` or `UNKNOWN`."""
        self.sound = frozenset[str](lab.nodes)
        """The nodes that no fault has touched yet. The scenario shrinks this before each fault."""

    def connect(self, node: str, timeout: float) -> contextlib.closing[Connection]:
        return contextlib.closing(Connection(self.lab.ports[node].client, timeout))

    def key(self, name: str) -> str:
        return str(self.lab.key(random.randrange(self.lab.shards), f"{name}{next(self.numbers)}"))

    def subscribe_and_publish(self) -> None:
        nodes, channel, got = random.choices(self.lab.nodes, k=2), self.key("channel"), list[int]()
        subscribe, publish = random.choice([("", ""), ("P", ""), ("S", "S")])
        with self.connect(nodes[0], 5) as publisher, self.connect(nodes[1], 5) as subscriber:
            subscriber.send(harness.encode(f"{subscribe}SUBSCRIBE", channel))
            if harness.refused(subscriber.read()):
                return
            sent = [it for it in range(MESSAGES) if not harness.refused(publisher(f"{publish}PUBLISH", channel, it))]
            with contextlib.suppress(OSError):
                while got[-1:] != sent[-1:]:
                    got.append(int(subscriber.read()[-1]))
                subscriber("PING")
            got += [int(push[-1]) for push in subscriber.pushes]
        self.lab.note("messages", nodes=nodes, sent=sent, got=got, is_owed=self.sound.issuperset(nodes))

    def write_and_listen(self, node: str) -> None:
        """This client stays with its node, and so writes to a leader that is about to lose its tail."""
        with self.connect(node, 5) as connection:
            connection.send(harness.encode("SUBSCRIBE", "__keyevent@0__:sadd", f"made-{node}"))
            is_durable = random.random() < 0.5
            for _ in range(50):
                if is_durable:
                    script = f"redis.call('SET', KEYS[1], 1) redis.call('PUBLISH', 'made-{node}', KEYS[1])"
                    key = self.key(MARKER.decode() + "told")
                    if harness.refused(connection("EVAL", script, 1, key), "LOST", "UNKNOWN"):
                        self.failed.add(key)
                else:
                    connection("SADD", self.key("told"), 1)
                connection("PING")
                self.told.update((push[1], push[2]) for push in connection.pushes if push[0] == "message")
                time.sleep(0.005)

    def look_for_told_keys(self) -> None:
        for promise, prefix in ("M3", "__keyevent"), ("M4", "made"):
            keys = [key for channel, key in self.told if channel.startswith(prefix) and "told" in key]
            with contextlib.closing(harness.Router(self.lab)) as router:
                absent = [key for key in sorted(keys) if key in self.failed or router.call("EXISTS", key) != 1]
            self.lab.note("told", promise=promise, keys=len(keys), absent=absent)

    def cache_and_write(self) -> None:
        key, node = self.key("cached"), random.choice(self.lab.nodes)
        with self.connect(node, INVALIDATION_S) as cache:
            if cache("CLIENT", "TRACKING", "ON") != "OK" or cache("GET", key) is not None:
                return
            time.sleep(random.random())
            if self.lab.call("SET", key, 1) != "OK":
                return
            try:
                heard = cache.pushes[0] if cache.pushes else cache.read()
            except TimeoutError:
                heard = None
            self.lab.note("cached", key=key, node=node, heard=heard)

    def cache_and_ask_at_once(self) -> None:
        key, node = self.key("cached"), random.choice(self.lab.nodes)
        with self.connect(node, 5) as cache, self.connect(node, 5) as writer:
            if (
                cache("CLIENT", "TRACKING", "ON") == "OK"
                and cache("GET", key) is None
                and writer("SET", key, 1) == "OK"
            ):
                cache("PING")
                self.lab.note("cached", promise="M7", key=key, node=node, heard=next(iter(cache.pushes), None))


@contextlib.contextmanager
def listening(lab: Any) -> Iterator[Audience]:
    def attempt(step: Callable[..., None], *arguments: str) -> None:
        with contextlib.suppress(OSError):
            step(*arguments)
        time.sleep(0.01)

    lab.must("config", "set", "notify_keyspace_events", "Es")
    audience = Audience(lab)
    steps = [functools.partial(attempt, audience.write_and_listen, node) for node in 3 * lab.nodes]
    steps += 4 * [functools.partial(attempt, audience.subscribe_and_publish)]
    steps += 12 * [functools.partial(attempt, audience.cache_and_write)]
    steps += [functools.partial(attempt, audience.cache_and_ask_at_once)]
    with harness.repeating(*steps):
        yield audience
    lab.epilogues.append(audience.look_for_told_keys)


def findings(notes: list[dict[str, Any]]) -> Iterator[Finding]:
    for note in notes:
        problem = f"at {note['at'] - notes[0]['at']:.3f}: {note}"
        if note["kind"] == "messages":
            yield "M1", None if note["got"] == [it for it in note["sent"] if it in note["got"]] else problem
            if note["is_owed"] and note["sent"]:
                yield "M2", None if set(note["got"]) >= set(note["sent"]) else problem
        elif note["kind"] == "told":
            yield from [(note["promise"], problem)] if note["absent"] else [(note["promise"], None)] * note["keys"]
        elif note["kind"] == "cached":
            is_told = note["heard"] in (["invalidate", None], ["invalidate", [note["key"]]])
            yield note.get("promise", "M5"), None if is_told else problem
