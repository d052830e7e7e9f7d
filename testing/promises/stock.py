"""Stock Redis libraries as clients, with their default settings and no recipe, and the rules for what they saw.

Each library runs in its puppet from `testing/compat`. A library routes and retries by itself, so its calls fit no batch.
It uses a new key for each *round*, and its record is a list of steps: (library, key, time, order, answer).
"""

import asyncio
import collections
import contextlib
import itertools
import json
import os
import random
import re
import shutil
import signal
import sys
import time
from collections.abc import Coroutine, Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import load

COMPAT = Path(__file__).resolve().parents[1] / "compat"
RECORD = "stock.json"
MARKER = "stock-"
"""In every key of these clients."""
PATIENCE_S = 8
"""After this long without an answer, the application gives up and makes a new client."""
PIPELINE = 40
RECEIPT = re.compile(r"[0-9a-f]+(-[0-9]+){3}")

Step = tuple[str, str, float, str, str]
Finding = tuple[str, str | None]
"""A promise that was tested, and how it was broken, if it was."""


@dataclass(frozen=True)
class Library:
    name: str
    command: list[str]
    has_pipelines: bool = False
    wording: dict[str, str] = field(default_factory=dict)
    """The orders that this library's puppet spells in its own way."""


PYTHON, NODE = str(COMPAT / ".venv/bin/python3"), str(COMPAT / "node_modules/.bin/node")
LIBRARIES = [
    Library("redis-py", [PYTHON, "-B", "puppet.py"], has_pipelines=True),
    Library("ioredis", [NODE, "puppet.js", "ioredis", ""], has_pipelines=True),
    Library("node-redis", [NODE, "puppet.js", "node-redis", ""]),
    Library(
        "phpredis",
        ["php", "puppet.php", "RedisCluster"],
        wording={"GET": "get", "ED.MARK": "rawCommand {key} ED.MARK", "ED.SYNC": "rawCommand {key} ED.SYNC"},
    ),
]


class Puppet:
    """One library. Its process starts at the first order, and again after it has failed or fallen silent."""

    def __init__(self, library: Library, load_: load.Load, steps: list[Step]) -> None:
        self.library, self._load, self._steps = library, load_, steps
        self._process: asyncio.subprocess.Process | None = None

    async def ask(self, order: str, key: str, *rest: object) -> str:
        """Returns the answer, and writes it down. Any failure begins with `error`."""
        line = " ".join([self.library.wording.get(order, order).format(key=key), key, *map(str, rest)])
        try:
            answer = await asyncio.wait_for(self._exchange(line), PATIENCE_S)
        except (TimeoutError, OSError):
            answer = ""
        # phpredis needs a new object after any exception.
        if not answer or (answer.startswith("error") and self.library.name == "phpredis"):
            await self.end()
        answer = answer.strip("'") or "error: no answer"
        self._steps.append((self.library.name, key, time.monotonic(), order, answer))
        return answer

    async def _exchange(self, line: str) -> str:
        if not self._process:
            self._process = await asyncio.create_subprocess_exec(
                *("setpriv", "--pdeathsig", "KILL"),  # phpredis can loop for ever.
                *self.library.command,
                "127.0.0.1",
                str(self._load.plan.ports[self._load.shards[0].leader]),
                cwd=COMPAT,
                env={**os.environ, "NO_RECIPE": "1"},
                stdin=asyncio.subprocess.PIPE,
                stdout=asyncio.subprocess.PIPE,
                stderr=asyncio.subprocess.DEVNULL,
            )
        assert self._process.stdin and self._process.stdout
        self._process.stdin.write(line.encode() + b"\n")
        return (await self._process.stdout.readline()).decode().strip()

    def is_running(self) -> bool:
        return self._process is not None

    async def end(self) -> None:
        process, self._process = self._process, None
        if process and process.returncode is None:
            # `process.kill` would race with asyncio for the exit status of a library that has crashed.
            with contextlib.suppress(ProcessLookupError):
                os.kill(process.pid, signal.SIGKILL)
            await process.wait()


class StockLoad(load.Load):
    """The process that drives the libraries. Its own connections only make rival writes, and read everything back."""

    def __init__(self, plan: load.Plan, process: int) -> None:
        super().__init__(plan, process)
        self.steps: list[Step] = []
        self._synced: dict[int, list[tuple[str, str]]] = collections.defaultdict(list)
        """By shard: (library, key)."""
        self._numbers = itertools.count(1)

    def workers(self) -> Iterator[Coroutine[Any, Any, None]]:
        for library in LIBRARIES:
            if shutil.which(library.command[0]):
                yield self._use(Puppet(library, self, self.steps))
            else:
                print(f"SKIPPED {library.name}, which `cargo xtask promises` installs", file=sys.stderr)

    async def _use(self, puppet: Puppet) -> None:
        luck, rival = random.Random(f"{self.plan.seed} {puppet.library.name}"), self.client("rival")
        try:
            while self.is_running:
                shard = luck.choice(self.shards)
                key = f"{shard.tag.decode()}{MARKER}{next(self._numbers)}"
                if luck.random() < 0.25:
                    await self._race(puppet, shard, key, rival, luck.uniform(0, 0.6))
                else:
                    await self._bill(puppet, shard, key, puppet.library.has_pipelines and luck.random() < 0.5)
                if synced := self._synced[shard.number]:
                    await puppet.ask("GET", luck.choice(synced[-20:])[1])
                await asyncio.sleep(0.02)
        finally:
            await puppet.end()

    async def _bill(self, puppet: Puppet, shard: load.Shard, key: str, is_pipelined: bool) -> None:
        if RECEIPT.fullmatch(mark := await puppet.ask("ED.MARK", key, "WHOLE")):
            await (puppet.ask("burst", key, PIPELINE, 1) if is_pipelined else puppet.ask("set", key, PIPELINE))
            if RECEIPT.fullmatch(await puppet.ask("ED.SYNC", key, mark)):
                self._synced[shard.number].append((puppet.library.name, key))

    async def _race(self, puppet: Puppet, shard: load.Shard, key: str, rival: Any, pause: float) -> None:
        """The pause leaves time for a change of leader, and the get tells the library of it."""
        if (await puppet.ask("watch", key)).startswith("error"):
            return
        await asyncio.sleep(pause)
        if await self.ask(shard, rival, [(b"ED.SET", key.encode(), b"rival", b"DURABLE")], 1):
            self.steps.append((puppet.library.name, key, time.monotonic(), "rival", "OK"))
        await puppet.ask("GET", key)
        if puppet.is_running():  # A new client would have no watch.
            await puppet.ask("swap", key, "mine")

    async def audit(self, patience: float) -> bool:
        client, deadline = self.client("auditor"), time.monotonic() + patience
        for shard in self.shards:
            synced = self._synced[shard.number]
            for some in (synced[first : first + 200] for first in range(0, len(synced), 200)):
                while not (replies := await self.ask(shard, client, [(b"MGET", *(it[1].encode() for it in some))], 5)):
                    if time.monotonic() > deadline:
                        return False
                for (library, key), value in zip(some, replies[0], strict=True):
                    self.steps.append((library, key, time.monotonic(), "audit", (value or b"nothing").decode()))
        return True

    async def forget_leaders(self) -> None:
        """A restored cluster lacks whatever came after its backup."""
        self._synced.clear()

    async def save(self, path: str) -> None:
        await asyncio.to_thread(Path(path).with_name(RECORD).write_text, json.dumps(self.steps))


def findings(steps: list[Step]) -> Iterator[Finding]:
    """Judges the steps of each key, which are in order."""
    by_key: dict[str, list[Step]] = collections.defaultdict(list)
    for step in steps:
        by_key[step[1]].append(step)
    for key, own in by_key.items():
        answers = {order: answer for *_, order, answer in own}
        story = f"{key}: " + "; ".join(f"{library} {order} -> {answer[:60]}" for library, *_, order, answer in own[:9])
        if answers.get("watch") in ("OK", "true") and "rival" in answers:
            is_lost = answers.get("swap") == "won"
            yield "D12", f"a transaction committed although its watched key had changed, {story}" if is_lost else None
        burst = answers.get("burst", "error")
        is_written = answers.get("set") in ("OK", "true") or not burst.startswith("error")
        if not (is_written and RECEIPT.fullmatch(answers.get("ED.SYNC", ""))):
            continue
        if "burst" in answers:
            yield "B4", None if burst == f"{PIPELINE} {PIPELINE}" else f"a pipeline was reordered, {story}"
        for *_, order, answer in own:
            if order in ("GET", "audit") and not answer.startswith("error"):
                yield "B1", None if answer == str(PIPELINE) else f"a synced put was read as {answer}, {story}"
