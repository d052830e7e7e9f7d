"""Scenarios for the filtered feed, for features in pairs, and for many busy shards. They were written from the guide."""

import contextlib
import itertools
import time
from typing import Any

import followers
import frozen
import harness
from busy import BusyLoad
from deadlines import DeadlineLoad
from durable_keys import PATTERNS, DurableLoad
from feature_scenarios import change_leaders
from lab import SHARDS
from layouts import LayoutLoad
from patches import PatchLoad
from pipelines import PipelineLoad
from queues import QueueLoad
from scenarios import DOWN, scenario, survive

Lab = Any
BUSY = 256


def fail_and_rebuild(lab: Lab) -> None:
    """Leaders lose their tails. Then one node is rebuilt from snapshots, and all are rebuilt from their logs."""
    change_leaders(lab)
    survive(lab, DOWN, lab.emptied(lab.leader()))
    with lab.dead(*lab.nodes):
        pass
    lab.must_heal()
    lab.wait(1, 1)


@scenario(default=[3], allows_feed=False, shards=16, more_clients=(followers.FollowerLoad,))
def few_keys(lab: Lab) -> None:
    """Consumers follow prefixes while `feed_keys` changes and nodes fail. A user follows too, and listens to events."""
    narrow = " ".join(f"{(tag + followers.ALWAYS).decode()}*" for tag in lab.plan.tags)
    settings, nodes = itertools.cycle([narrow, "*"]), itertools.cycle(lab.nodes)

    def change_the_keys() -> None:
        lab.cli("config", "set", "feed_keys", setting := next(settings))
        time.sleep(3 if setting == "*" else 0.5)

    def listen() -> None:
        heard = set()
        port = lab.ports[next(nodes)].client
        with contextlib.suppress(OSError), contextlib.closing(harness.Connection(port, 0.5)) as analyst:
            if analyst("AUTH", followers.ANALYST, "pw") == "OK":
                analyst("SUBSCRIBE", "__keyevent@0__:rpush")
                for _ in range(50):
                    heard.add(analyst.read()[-1])
        if heard:
            secrets = [followers.SECRET.decode(), followers.SOMETIMES.decode()]
            lab.note("trespass", promise="U2", shown=str(heard), secrets=secrets)
        time.sleep(0.02)

    lab.must("config", "set", "feed.keep", "32MiB")
    lab.must("config", "set", "notify_keyspace_events", "El")
    with harness.repeating(change_the_keys, listen):
        fail_and_rebuild(lab)
    lab.admin("config", "set", "feed_keys", "*")


@scenario(default=[3], allows_feed=False, has_replica_addresses=True, more_clients=(PatchLoad,))
def patches(lab: Lab) -> None:
    """Strings are patched, and fields expire, while nodes fail. With the feed on, the log would have no patches."""
    fail_and_rebuild(lab)


@scenario(default=[3], allows_feed=False, shards=BUSY, idle_shards=BUSY - SHARDS, more_clients=(BusyLoad,))
def busy(lab: Lab) -> None:
    """Nodes fail while each of hundreds of shards takes writes."""
    fail_and_rebuild(lab)


@scenario(default=[3], more_clients=(LayoutLoad,))
def layouts(lab: Lab) -> None:
    """Collections grow and shrink through all their layouts while nodes fail."""
    fail_and_rebuild(lab)


def freeze_nodes(lab: Lab) -> None:
    lab.wait(1, 1)
    for how in lab.rounds(lab.lagging, lab.mute, "barely", "barely", "all", "then killed"):
        node = lab.leader()
        if callable(how):
            with how(node):
                lab.wait(0.02, 0.1)
                with frozen.until_reset(lab, node):
                    lab.must_serve(*DOWN)
        elif how == "then killed":
            with frozen.until_reset(lab, node):
                with lab.crashed(node):
                    pass
                lab.must_serve(*DOWN)
        else:
            with lab.frozen(*lab.nodes if how == "all" else [node]):
                lab.wait(0.95, 1.35)
            lab.must_serve(*DOWN)
        lab.must_heal()


@scenario(default=[3], more_clients=(PipelineLoad, DeadlineLoad))
def freeze(lab: Lab) -> None:
    """Nodes freeze until their watchdogs reset the clients' connections, or wake at about that moment."""
    freeze_nodes(lab)


@scenario(default=[3], durable_keys=PATTERNS, more_clients=(DurableLoad, QueueLoad))
def freeze_queues(lab: Lab) -> None:
    """The same, while clients wait on queues and durable keys."""
    freeze_nodes(lab)
