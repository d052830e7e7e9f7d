"""The proxy, the ports, and what a run says when its cluster does not start."""

import contextlib
import os
import signal
import socket
import subprocess
import sys
import tempfile
import time
import unittest
import unittest.mock
from pathlib import Path

import harness
from lab import is_frozen
from ports import Ports
from proxy import Link, Proxy, describe

GREETING = b"edkv a0 b0\n"


class TestProxy(unittest.TestCase):
    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        nodes = {node: self.enterContext(contextlib.closing(Ports())) for node in ("a0", "b0")}
        self.ports = {node: (ports.peer, ports.behind_proxy) for node, ports in nodes.items()}
        self.proxy = self.enterContext(contextlib.closing(Proxy(self.folder, self.ports)))
        with socket.create_server((harness.HOST, nodes["b0"].behind_proxy)) as listener:
            self.caller = self.enterContext(socket.create_connection((harness.HOST, nodes["b0"].peer), 60))
            self.caller.sendall(GREETING)
            self.callee = self.enterContext(listener.accept()[0])
        self.callee.settimeout(60)
        self.received = self.enterContext(self.callee.makefile("rb"))
        self.assertEqual(self.received.readline(), GREETING)

    def test_bytes_keep_their_order_when_the_delay_falls(self) -> None:
        self.proxy.update({("a0", "b0"): Link(delay=0.5)})
        self.caller.sendall(b"1")
        time.sleep(0.1)
        self.proxy.update({("a0", "b0"): Link()})
        self.caller.sendall(b"2")
        self.caller.close()
        self.assertEqual(self.received.read(), b"12")

    def test_a_link_takes_its_delay_and_its_rate(self) -> None:
        for link in Link(delay=0.3), Link(rate=10_000):
            self.proxy.update({("a0", "b0"): link})
            began = time.monotonic()
            self.caller.sendall(bytes(3200))
            self.assertEqual(self.received.read(3200), bytes(3200))
            self.assertGreaterEqual(time.monotonic() - began, 0.3)

    def test_a_blocked_link_holds_its_bytes_and_the_other_direction_goes_on(self) -> None:
        self.proxy.update({("a0", "b0"): Link(blocked=True)})
        self.caller.sendall(b"held")
        self.callee.sendall(b"!")
        self.assertEqual(self.caller.recv(1), b"!")
        self.callee.settimeout(0.2)
        self.assertRaises(TimeoutError, self.callee.recv, 1)
        self.callee.settimeout(60)
        self.proxy.update({("a0", "b0"): Link()})
        self.assertEqual(self.received.read(4), b"held")

    def test_too_large_a_write_breaks_its_connection(self) -> None:
        self.proxy.update({("a0", "b0"): Link(largest=3)})
        self.caller.sendall(b"four")
        self.assertEqual((self.received.read(), self.caller.recv(1)), (b"", b""))

    def test_a_stall_is_recorded_with_its_time_and_reported(self) -> None:
        os.kill(self.proxy.process.pid, signal.SIGSTOP)
        self.assertTrue(harness.eventually(lambda: is_frozen(self.proxy.process.pid), 60))
        time.sleep(0.2)
        middle = time.monotonic()
        time.sleep(0.2)
        os.kill(self.proxy.process.pid, signal.SIGCONT)

        def is_recorded() -> bool:
            return any(since < middle < since + lag for since, lag in self.proxy.fetch_lags())

        self.assertTrue(harness.eventually(is_recorded, 60))
        self.assertIn("STARVED for", describe(self.proxy.fetch_lags()))
        self.assertNotIn("STARVED", describe([(1, 0.05)]))

    def test_a_proxy_that_cannot_start_says_why(self) -> None:
        (self.folder / "second").mkdir()
        with self.assertRaisesRegex(ChildProcessError, "of a0: Address already in use"):
            Proxy(self.folder / "second", self.ports)


class TestStart(unittest.TestCase):
    def test_no_other_run_takes_the_port_of_a_node_that_is_down(self) -> None:
        with (
            contextlib.closing(Ports()) as ours,
            contextlib.closing(Ports()) as theirs,
            unittest.mock.patch.dict(os.environ, EDKV_TEST_PORTS=f"{ours.client}-{ours.client}"),
        ):
            self.assertRaisesRegex(OSError, "no port", theirs.claim)

    def test_a_start_that_fails_keeps_its_logs_and_fails_the_run(self) -> None:
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        edkv = folder / "edkv"
        edkv.write_text(
            '#!/bin/sh\nwhile [ $1 = init ] && ! grep -q "cannot" a0.log; do sleep 0.1; done\necho "cannot $1"\nexit 1\n'
        )
        edkv.chmod(0o700)
        command = [sys.executable, "-B", Path(__file__).with_name("run.py"), edkv, "kill-3", "--records", folder]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        [record] = folder.glob("kill-3.*")
        self.assertEqual(result.returncode, 1)
        self.assertIn(str(record), result.stdout)
        self.assertIn("cannot serve", (record / "a0.log").read_text())
        self.assertIn("cannot init", (record / "error.txt").read_text())
