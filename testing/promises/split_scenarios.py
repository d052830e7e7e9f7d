"""Scenarios in which shards are split while they serve. Most are other scenarios, with splits beside their faults."""

import concurrent.futures
import contextlib
import random
import signal
import subprocess
import threading
import time
from collections.abc import Iterator
from typing import Any

import harness
import replica_scenarios  # noqa: F401 (it adds to SCENARIOS)
import scans
from feature_scenarios import backing_up, change_leaders, lose_tail
from paired_scenarios import fail_and_rebuild
from scenarios import DOWN, SCENARIOS, scenario, survive
from splits import SplitLoad

Lab = Any
MOST_SHARDS = 160
SPLIT_S = 0.08
"""About how long a split takes here, from its order."""
WITH_SPLITS: dict[str, Any] = {"shards": 4, "most_shards": MOST_SHARDS, "more_clients": (SplitLoad,)}
CROSSED = """kill pause partition divergent-tail rolling bad-disk stale-majority kill-all power-cut staged-start rolling-wipe
sick-disk large mix mix-moves racing-moves there-and-back replaced-machines full-start recover recover-twice
recover-interrupted queues durable-mix scripts push replica-reads patches clocks acl flood freeze layouts"""


def split_one(lab: Lab, luck: random.Random) -> None:
    """Halves a shard that has clients. That may fail, or take effect later."""
    tag = luck.choice(luck.choice([lab.plan.tags, lab.plan.idle_tags]))
    with (
        contextlib.suppress(IndexError, subprocess.TimeoutExpired),
        contextlib.closing(harness.Router(lab, 0.3)) as router,
    ):
        found, shards = router.call("ED.SLOTS", tag, patience=0.2), router.once("ED.SHARDS")
        if not harness.refused(found) and not harness.refused(shards) and len(shards) < lab.most_shards - 4:
            lab.cli("split", str(found[0]), "--wait", "300ms", "--timeout", "500ms")


@contextlib.contextmanager
def splitting(lab: Lab, rest: float) -> Iterator[None]:
    """Splits come at random, and each round of faults begins just after a split has been ordered."""
    luck, is_wanted = random.Random(lab.random.random()), threading.Event()

    def step() -> None:
        is_wanted.wait(luck.uniform(0, rest))
        split_one(lab, luck)

    def orders() -> int:
        return sum(lab.log(node).count('ran ED.PLACE: {"split"') for node in lab.nodes)

    def aim(span: float = SPLIT_S) -> None:
        before, deadline = orders(), time.monotonic() + 1.5
        is_wanted.set()
        while orders() == before and time.monotonic() < deadline:
            time.sleep(0.003)
        is_wanted.clear()
        lab.wait(0, span)

    idle, lab.aim = lab.aim, aim
    with harness.repeating(step):
        yield
    lab.aim = idle


def isolate(lab: Lab) -> None:
    """On a healthy cluster, a split must succeed."""
    lab.must_heal()
    lab.admin("split", "--isolate", tag := lab.random.choice(lab.plan.tags).decode())
    lab.admin("home", "--key", tag, "b")
    lab.must_serve(*DOWN)
    lab.note("splits", count=len(lab.layout()) - lab.shards)


def cross(name: str) -> None:
    faults, _, lossless, settings = SCENARIOS[name]

    def crossed(lab: Lab) -> None:
        lab.wait(0.5, 0.5)
        with splitting(lab, rest=0.3):
            faults(lab)
        isolate(lab)

    clients = {"more_clients": (*settings.get("more_clients", ()), SplitLoad)}
    SCENARIOS[f"split-{name}"] = crossed, name == "mix-3", lossless, settings | WITH_SPLITS | clients


for other in CROSSED.split():
    cross(f"{other}-3")
    cross(f"{other}-5")


@scenario(default=[3], lossless="D5", **WITH_SPLITS)
def split(lab: Lab) -> None:
    """With no fault, a split loses no put and fails no sync."""
    with scans.scanning(lab, every_shard=True), splitting(lab, rest=0.1):
        lab.must_serve(*DOWN, seconds=lab.seconds)
    isolate(lab)


@scenario(default=[3], **WITH_SPLITS)
def split_apart(lab: Lab) -> None:
    """The parts of a shard are led from different zones, so that one loses its tail while the others lose nothing."""
    with scans.scanning(lab, every_shard=True):
        for shards in 8, 24:
            lab.admin("split", "--to", str(shards))
            for shard in range(shards):
                lab.admin("home", lab.random.choice(lab.nodes)[0], "--shards", str(shard), "--no-wait")
            with splitting(lab, rest=1):
                change_leaders(lab)
    isolate(lab)


@scenario(default=[3, 5], **WITH_SPLITS)
def split_aimed(lab: Lab) -> None:
    """Each fault comes amid a run of splits, whose steps are drawn out by slow flushes."""
    of_one = [lab.crashed, lab.dead, lab.paused, lab.isolated, lab.emptied, lab.restored, lab.damaged, lab.stopped]
    of_all = [lab.crashed, lab.rebooted, lab.rebooted]
    for fault, is_of_all in lab.rounds(*((it, False) for it in of_one), *((it, True) for it in of_all)):
        node, flush_ms = lab.random.choice([lab.leader(), *lab.nodes]), lab.random.choice([0, 10, 30])
        with contextlib.ExitStack() as down:
            with splitting(lab, rest=0), lab.knob(lab.nodes, "flush_ms", flush_ms):
                lab.aim(SPLIT_S + flush_ms / 200)
                if fault == lab.restored:
                    lab.copy_disk(node)
                    lab.aim()
                down.enter_context(fault(*lab.nodes) if is_of_all else fault(node))
            if is_of_all:
                down.close()
            lab.must_serve(*DOWN)
        lab.must_heal()
    isolate(lab)


@scenario(default=[3], **WITH_SPLITS)
def split_power_aimed(lab: Lab) -> None:
    """The power fails amid a split, and a minority returns with bad disks. Once all is well, another loses its disks."""
    for change in lab.rounds(*[lab.empty_disk, lab.old_disk, lab.damage_disk] * 2):
        nodes, count = lab.others(), lab.replicas // 2
        with splitting(lab, rest=0):
            for node in nodes[:count]:
                lab.aim()
                lab.copy_disk(node)
            lab.aim(2 * SPLIT_S)
            lab.power_off()
        for node in nodes[:count]:
            change(node)
        for node in lab.others():
            lab.start(node)
            lab.wait(0, 0.3)
        lab.must_heal()
        survive(lab, DOWN, *map(lab.emptied, nodes[-count:]))
    isolate(lab)


@scenario(default=[3], **WITH_SPLITS)
def split_hasty_wipes(lab: Lab) -> None:
    """The power fails as a child is born, and a minority loses its disks. So does another, the moment that any of
    several `edkv status` is content."""
    for _ in lab.rounds(*range(12)):
        nodes, count, born = lab.others(), lab.replicas // 2, f"serving shard={len(lab.layout())} "
        with splitting(lab, rest=0):
            deadline = time.monotonic() + 2
            while not any(born in lab.log(node) for node in nodes) and time.monotonic() < deadline:
                time.sleep(0.002)
            lab.power_off()
        lab.wipe(*nodes[:count])
        lab.start(*nodes)
        with concurrent.futures.ThreadPoolExecutor() as pool:
            checks = [pool.submit(lab.must_heal) for _ in range(4)]
            next(concurrent.futures.as_completed(checks)).result()
            survive(lab, DOWN, *map(lab.emptied, nodes[-count:]))
    isolate(lab)


@scenario(default=[3], allows_feed=False, **WITH_SPLITS)
def split_recover_aimed(lab: Lab) -> None:
    """Amid a split, every node dies but the one that leads. Most lose their disks, and the rest return after a recovery."""
    for _ in lab.rounds(1, 2, 3, 4):
        source, *others = lab.others()
        absent = others[: lab.random.choice([0, lab.replicas // 2])]
        lab.go_home(source[0])
        with splitting(lab, rest=0):
            lab.aim()
            lab.end(others, signal.SIGKILL, with_watchdog=True)
        for node in others[len(absent) :]:
            lab.empty_disk(node)
            lab.start(node)
        lab.wait(1, 1.5)
        with lab.recovering(source):
            pass
        lab.must_serve(*DOWN)
        lab.start(*absent)
        lab.must_heal()
    isolate(lab)


@scenario(default=[3], **WITH_SPLITS | {"shards": 64, "most_shards": 260})
def split_fourfold(lab: Lab) -> None:
    """64 shards become 256 while nodes fail and the command is interrupted. Then a hot slot gets a shard and a home."""
    addresses = ",".join(f"{harness.HOST}:{ports.client}" for ports in lab.ports.values())
    command = [str(harness.EDKV), "split", "--to", "256", "--addr", addresses]

    def go_on() -> None:
        with contextlib.suppress(subprocess.TimeoutExpired):
            subprocess.run(command, env=lab.env, timeout=2, capture_output=True, check=False)
            time.sleep(0.5)

    with harness.repeating(go_on):
        fail_and_rebuild(lab)
        change_leaders(lab)
    lab.admin("split", "--to", "256")
    isolate(lab)


@scenario(default=[3], allows_feed=False, **WITH_SPLITS)
def split_backups(lab: Lab) -> None:
    """A backup that a split crosses may fail. One that succeeds is one moment, and restores with its own shards."""
    with backing_up(lab, restores=4, must_succeed=False), splitting(lab, rest=1.2):
        for fault in lab.rounds(lab.crashed, lab.dead, lab.isolated):
            lab.wait(1, 2)
            lose_tail(lab, fault)
    isolate(lab)
