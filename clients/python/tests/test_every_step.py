"""What a signal's handler, another thread or a fork does to a blocking call, at each step at which it can strike."""

import itertools
import os
import signal
import socket
import sys
import threading
import time
import unittest
import warnings
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from typing import Any
from unittest import mock

from test_interrupts import KEYS, TwoLeaders
from test_sockets import PATIENCE, Cluster

import edkv
from edkv._secrets import edition_of, trusting_only

TIMES: dict[str, Any] = {"timeout": PATIENCE, "reply_timeout": PATIENCE, "suspect_after": PATIENCE}


@contextmanager
def striking(step: int, handler: Callable[[], object], has_struck: threading.Event) -> Iterator[threading.Event]:
    """Runs `handler` at that step of the block, and then sets `has_struck`. Python runs a signal's handler, or changes
    threads, as a function begins or a built-in one returns.
    """
    steps = itertools.count()

    def count(_frame: object, event: str, _argument: object) -> None:
        if event in ("call", "c_return") and next(steps) == step:
            has_struck.set()
            handler()

    try:
        sys.setprofile(count)
        yield has_struck
    finally:
        sys.setprofile(None)


def end_job() -> None:
    raise TimeoutError("the job's time is up")


def ends(work: Callable[[], object]) -> bool:
    has_ended = threading.Event()
    threading.Thread(target=lambda: (work(), has_ended.set()), daemon=True).start()
    return has_ended.wait(PATIENCE)


class Prompt(Cluster):
    """Sends each reply at once, since these tests make thousands of exchanges."""

    def _serve(self, node: bytes, connection: socket.socket) -> None:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        super()._serve(node, connection)


class TwoPromptLeaders(TwoLeaders, Prompt):
    pass


class Echo(Prompt):
    """Each key's value is its name. A sync gets a receipt of `synced_shard`."""

    synced_shard = 0

    def _answer(self, words: Sequence[bytes]) -> Any:
        if words[0] == b"ED.SYNC":
            return b"f-%d-1-1" % self.synced_shard
        return [words[1], b"f-0-1-1"] if words[0] == b"ED.GET" else super()._answer(words)


class TimeLimits(unittest.TestCase):
    def test_no_reply_goes_to_another_call_and_the_limit_is_not_swallowed(self) -> None:
        keys = [b"one", b"two", b"three"]
        self.enterContext(warnings.catch_warnings(action="ignore", category=RuntimeWarning))
        with edkv.Client(Echo(self).seed, **TIMES) as client:
            for step in itertools.count():
                client.get("dial")
                pipeline = client.pipeline()
                for key in keys:
                    pipeline.get(key)
                has_struck = threading.Event()
                # Python itself drops an error that strikes while it disposes of a generator.
                with mock.patch("sys.unraisablehook") as dropped, suppress(TimeoutError):
                    with striking(step, end_job, has_struck):
                        values = [answer.value for answer in pipeline.execute()]
                    self.assertEqual(values, keys, step)
                    self.assertEqual(has_struck.is_set(), dropped.called, step)
                self.assertEqual(client.get("next").value, b"next")
                if not has_struck.is_set():
                    break
        self.assertGreater(step, 100)

    def test_the_limit_is_not_taken_for_a_fault_of_the_authorities_file(self) -> None:
        for reader, read in ("os.stat", edition_of), ("builtins.open", trusting_only):
            with mock.patch(reader, side_effect=TimeoutError("the job's time is up")):
                self.assertRaises(TimeoutError, read, "ca.pem")


class Syncs(unittest.TestCase):
    def test_the_receipt_of_another_shard_confirms_nothing(self) -> None:
        cluster = Echo(self)
        cluster.ranges, cluster.synced_shard = [(0, 8191), (8192, 16383)], 1
        with edkv.Client(cluster.seed, **{**TIMES, "timeout": 0.2}) as client:
            self.assertRaises(edkv.Unavailable, client.sync, edkv.Receipt(0xF, 0, 1, 1))

    def test_the_receipt_of_a_half_that_the_map_lacks_is_taken(self) -> None:
        cluster = Echo(self)
        cluster.synced_shard = 1
        with edkv.Client(cluster.seed, **TIMES) as client:
            self.assertEqual(client.sync(edkv.Receipt(0xF, 0, 1, 1)).shard, 1)


class Handlers(unittest.TestCase):
    def test_a_handler_can_write_to_two_leaders_during_any_step_of_a_call(self) -> None:
        cluster = TwoPromptLeaders(self)

        def beat() -> None:
            pipeline = client.pipeline()
            for key in KEYS:
                pipeline.put(key, "hb")
            pipeline.execute()

        def strike_at_each_step() -> None:
            for step in itertools.count():
                with striking(step, beat, threading.Event()) as has_struck:
                    client.put("key", "put")
                if not has_struck.is_set():
                    return

        client = edkv.Client(cluster.seed, **TIMES)
        self.assertTrue(ends(strike_at_each_step))
        self.assertEqual(cluster.applied.count(b"hb"), 2 * (cluster.applied.count(b"put") - 1))
        client.close()

    def test_a_handler_that_uses_the_interrupted_scope_is_served_or_refused(self) -> None:
        outcomes: set[type] = set()

        def beat() -> None:
            try:
                outcomes.add(type(scope.put("worker", "hb")))
            except edkv.Rejected as error:
                outcomes.add(type(error))

        def strike_at_each_step() -> None:
            for step in itertools.count():
                with striking(step, beat, threading.Event()) as has_struck:
                    scope.put("key", "put")
                if not has_struck.is_set():
                    return

        client = edkv.Client(Prompt(self).seed, **TIMES)
        scope = client.scope()
        self.assertTrue(ends(strike_at_each_step))
        self.assertEqual(outcomes, {edkv.Receipt, edkv.Rejected})
        client.close()


class Forks(unittest.TestCase):
    def test_a_child_can_use_the_client_although_another_thread_was_amid_a_call(self) -> None:
        is_amid = threading.Event()

        class Dawdling(dict[str, Any]):
            def setdefault(self, *args: Any) -> Any:
                if not is_amid.is_set():
                    is_amid.set()
                    # On a busy machine this wait may miss a bug, but cannot fail wrongly.
                    time.sleep(0.3)
                return super().setdefault(*args)

        with edkv.Client(Prompt(self).seed, **TIMES) as client:
            client._inner._pool._idle = Dawdling()
            (thread := threading.Thread(target=client.put, args=("key", "put"))).start()
            self.assertTrue(is_amid.wait(PATIENCE))
            if not (child := os.fork()):
                try:
                    signal.alarm(PATIENCE)
                    client.put("job", "done")
                    os._exit(0)
                finally:
                    os._exit(1)
            self.assertEqual(os.waitpid(child, 0)[1], 0)
            thread.join()


class Splitting(TwoPromptLeaders):
    """Lists one shard, which `a` leads, until `is_split`."""

    is_split = False

    def _answer(self, words: Sequence[bytes]) -> Any:
        return (TwoLeaders if self.is_split else Cluster)._answer(self, words)


class News(unittest.TestCase):
    def test_the_calls_of_one_slot_go_to_one_leader_whenever_another_thread_hears_of_a_split(self) -> None:
        cluster = Splitting(self)
        for step in itertools.count():
            cluster.is_split = False
            with edkv.Client(cluster.seed, **TIMES) as client:
                cluster.is_split = True
                leaders = self.leaders_of_a_pipeline(client, step)
            if leaders is None:
                break
            self.assertEqual(len(leaders), 1, step)
        self.assertGreater(step, 10)

    def leaders_of_a_pipeline(self, client: edkv.Client, step: int) -> list[str] | None:
        """Where three puts of one key are first sent. None if that is settled before `step`."""
        inner, leaders = client._inner, list[str]()
        described = edkv._threads.run(inner._map._describe(inner._seeds[0], None, inner._map._is_too_long, 1e18))

        async def note_leaders(_work: object, attempts: Sequence[Any]) -> None:
            leaders.extend(attempt.leader for attempt in attempts)
            raise InterruptedError

        pipeline, inner._runtime.in_parallel = client.pipeline(), note_leaders
        for value in "123":
            pipeline.put(KEYS[1], value)
        with (
            suppress(InterruptedError),
            striking(step, lambda: inner._map._learn(described, {}, 0xF), threading.Event()) as has_struck,
        ):
            pipeline.execute()
        return leaders if has_struck.is_set() else None
