"""Users that are made, narrowed and deleted amid the faults, what they try meanwhile, and the rules for that."""

import contextlib
import itertools
import random
from collections.abc import Iterator
from typing import Any

import harness
import load
from durable_keys import DurableLoad
from marked import Finding

TITLES = {
    "U1": "a confirmed change of the users is never undone",
    "U2": "a user is shown no key outside its patterns",
    "U3": "an open connection loses what is revoked",
}
HIDDEN, REVOKED = "hidden-value", "revoked-value"


def make(plan: load.Plan, name: str, *rules: str) -> None:
    """Makes a user whose password is `pw`."""
    with contextlib.closing(harness.Connection(next(iter(plan.ports.values())))) as admin:
        words = "ACL", "SETUSER", name, "on", ">pw", *rules
        harness.expect(harness.eventually(lambda: admin(*words) == "OK", 60), f"the user {name} was not made")


class DurableUserLoad(DurableLoad):
    """The clients of `durable_keys.py`, with a durable user in place of the setting."""

    def __init__(self, plan: load.Plan, process: int) -> None:
        super().__init__(plan, process)
        make(plan, "billing", "~*", "+@all", "durable")

    def client(self, name: str, *greeting: Any) -> Any:
        return super().client(name, (b"AUTH", b"billing", b"pw"), *greeting)


class Operator:
    """Takes one new user after another through its life, and asks a random node for each step."""

    def __init__(self, lab: Any) -> None:
        self._lab, self._numbers, self._random = lab, itertools.count(), random.Random(lab.random.random())
        self._own, self._hidden = lab.key(0, "own-granted"), lab.key(0, "own-hidden")
        lab.write("SET", self._own, REVOKED)
        lab.write("SET", self._hidden, HIDDEN)

    def _change(self, node: str, *words: str) -> bool:
        return not harness.refused(self._lab.ask(node, "ACL", *words))

    def live_one_life(self) -> None:
        name = f"user{next(self._numbers)}"
        with contextlib.suppress(OSError):
            if self._settle(name, exists=True):
                self._use_and_narrow(name, self._random.choice(self._lab.nodes))
                if self._random.random() < 0.7:
                    self._settle(name, exists=False)

    def _settle(self, name: str, exists: bool) -> bool:
        """Makes or deletes the user. After `UNKNOWN` it orders the opposite, which the first change must not overtake."""

        def is_reversed() -> bool:
            with contextlib.suppress(OSError):
                return not harness.refused(self._order(name, not exists))
            return False

        if harness.refused(reply := self._order(name, exists), "UNKNOWN"):
            harness.eventually(is_reversed, 5)
        return not harness.refused(reply)

    def _order(self, name: str, exists: bool) -> Any:
        words = ["SETUSER", name, "on", ">pw", "+@all", f"~{self._own}"] if exists else ["DELUSER", name]
        self._lab.note("user", name=name, exists=None)
        if not harness.refused(reply := self._lab.ask(self._random.choice(self._lab.nodes), "ACL", *words)):
            self._lab.note("user", name=name, exists=exists)
        return reply

    def _use_and_narrow(self, name: str, node: str) -> None:
        with contextlib.closing(harness.Connection(self._lab.ports[node].client, 6)) as user:
            if user("AUTH", name, "pw") != "OK" or user("GET", self._own) != REVOKED:
                return
            replies = [
                user("GET", self._hidden),
                user("EVAL", "return redis.call('GET', ARGV[1])", 1, self._own, self._hidden),
                user("KEYS", "*own-hidden", "LOCAL"),
                # After a failover, a connection's first transaction may be aborted whatever it holds. This is that one.
                user("MULTI"),
                user("EVAL", "return redis.call('GET', ARGV[1])", 1, self._own, self._hidden),
                user("EXEC"),
            ]
            self._lab.note("trespass", promise="U2", shown=str(replies), secrets=[HIDDEN, self._hidden])
            user("MULTI")
            user("GET", self._own)
            if self._change(node, "SETUSER", name, "resetkeys"):
                replies = [user("EXEC"), user("GET", self._own)]
                self._lab.note("trespass", promise="U3", shown=str(replies), secrets=[REVOKED])

    def audit(self) -> None:
        def listings() -> list[list[str]]:
            return [self._lab.ask(node, "ACL", "USERS") for node in self._lab.nodes]

        harness.eventually(lambda: len(set(map(tuple, listings()))) == 1, 10)
        for names in listings():
            self._lab.note("users", names=names)


@contextlib.contextmanager
def changing(lab: Any) -> Iterator[None]:
    operator = Operator(lab)
    with harness.repeating(*[operator.live_one_life] * 3):
        yield
    operator.audit()


def findings(notes: list[dict[str, Any]]) -> Iterator[Finding]:
    """A user whose last change got no confirmation may exist or not."""
    exists: dict[str, bool | None] = {}
    for note in notes:
        if note["kind"] == "user":
            exists[note["name"]] = note["exists"]
        elif note["kind"] == "trespass":
            has_leaked = any(secret in note["shown"] for secret in note["secrets"])
            yield note["promise"], f"a user got {note['shown']}" if has_leaked else None
        elif note["kind"] == "users":
            for name, should in exists.items():
                if should is not None:
                    problem = f"{name} is gone" if should else f"{name} is back"
                    yield "U1", None if (name in note["names"]) == should else problem
