"""A node that freezes while its watchdog runs, and the rule for its clients' connections."""

import contextlib
import time
from collections.abc import Iterator
from typing import Any

import harness
from marked import Finding

TITLES = {"A17": "a frozen node's connections are reset"}
RESET_S = 3
"""The documents say about a second."""


@contextlib.contextmanager
def until_reset(lab: Any, node: str) -> Iterator[None]:
    """The block begins once a connection to the frozen node has been reset, or should have been."""
    with contextlib.closing(harness.Connection(lab.ports[node].client, RESET_S)) as connection:
        connection("PING")
        with lab.frozen(node):
            since, outcome = time.monotonic(), "a reply"
            try:
                connection("PING")
            except OSError as error:
                outcome = "reset" if isinstance(error, ConnectionError) else "silence"
            seconds = time.monotonic() - since
            yield

    def answers() -> bool:
        with contextlib.suppress(OSError):
            return bool(lab.ask(node, "PING") == "PONG")
        return False

    lab.note("frozen", node=node, outcome=outcome, seconds=seconds, is_back=harness.eventually(answers, RESET_S))


def findings(notes: list[dict[str, Any]]) -> Iterator[Finding]:
    for note in notes:
        if note["kind"] == "frozen":
            yield "A17", None if note["outcome"] == "reset" and note["is_back"] else str(note)
