"""What the clients leave on the wire when a call is given up. The nodes are fakes, on real sockets."""

import asyncio
import socket
import threading
import time
import unittest
from contextlib import closing, suppress
from unittest import mock

import edkv

PATIENCE = 60
"""Longer than anything takes on a busy machine."""


def resp(reply):
    if isinstance(reply, list):
        return b"*%d\r\n%s" % (len(reply), b"".join(map(resp, reply)))
    return b":%d\r\n" % reply if isinstance(reply, int) else b"$%d\r\n%s\r\n" % (len(reply), reply)


class Cluster:
    """The nodes `a` and `b`, with one shard, which `a` leads at first."""

    def __init__(self, test):
        self.leader, self.epoch, self.silent = b"a", 1, set()
        self.ids, self.history, self.connections = [b"f"], b"f", []
        self.ranges = [(0, 16383)]
        """The first and the last slot of each shard."""
        self.applied = []
        """The value of each put, in the order in which the puts were applied."""
        self.is_stalled, self.may_go_on, self.has_gone_on = threading.Event(), threading.Event(), threading.Event()
        """A connection that gets a put of the key `stall` stops before it has read the value."""
        self.in_old_term = set()
        """The connections whose next put is refused, as a node does once in each term."""
        self.addresses = {}
        for node in (b"a", b"b"):
            listener = socket.create_server(("127.0.0.1", 0))
            listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
            test.addCleanup(listener.close)
            test.addCleanup(listener.shutdown, socket.SHUT_RDWR)
            self.addresses[node] = f"127.0.0.1:{listener.getsockname()[1]}"
            threading.Thread(target=self._accept, args=(node, listener), daemon=True).start()
        test.addCleanup(self.may_go_on.set)
        self.seed = self.addresses[b"b"]

    def _accept(self, node, listener):
        with suppress(OSError):
            while True:
                threading.Thread(target=self._serve, args=(node, listener.accept()[0]), daemon=True).start()

    def _serve(self, node, connection):
        has_stalled = False
        self.connections.append(connection)
        with suppress(OSError, ValueError), connection, connection.makefile("rb") as stream:
            while True:
                words = []
                for _ in range(int(stream.readline()[1:])):
                    if words == [b"ED.SET", b"stall"] and not self.is_stalled.is_set():
                        has_stalled = True
                        self.is_stalled.set()
                        self.may_go_on.wait()
                    length = int(stream.readline()[1:])
                    words.append(stream.read(length))
                    if not stream.read(2):
                        raise ValueError("the request is cut short")
                if words[0] == b"ED.SET" and connection in self.in_old_term:
                    self.in_old_term.remove(connection)
                    connection.sendall(b"-TRYAGAIN shard 0: the new leader is settling\r\n")
                elif words[:2] == [b"ED.GET", b"trickle"]:
                    for byte in resp(self._answer(words)):
                        connection.sendall(bytes([byte]))
                        time.sleep(0.15)
                elif node not in self.silent:
                    connection.sendall(resp(self._answer(words)))
        if has_stalled:
            self.has_gone_on.set()

    def _answer(self, words):
        match words:
            case b"ED.NODES", *_:
                return [[node, node, address.encode()] for node, address in self.addresses.items()]
            case b"ED.SHARDS", *_:
                return [[n, *it, self.epoch, self.leader, b"a", [b"a", b"b"]] for n, it in enumerate(self.ranges)]
            case b"ED.SET", _, value, *_:
                self.applied.append(value[:3])
                return [b"OK", self.history + b"-0-1-1"]
            case b"ED.GET", *_:
                return [b"value", self.history + b"-0-1-1"]
            case [b"ED.IDS"]:
                return self.ids
        return b"OK"

    def restart_as(self, *ids):
        self.ids, self.history = list(ids), ids[-1]
        for connection in self.connections:
            with suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)


class ANewTerm(unittest.TestCase):
    def test_a_put_goes_again_at_once_on_the_connection_that_refused_it(self):
        """After a pause, it would take another of the pool's connections, and be refused again."""
        cluster = Cluster(self)
        with edkv.Client(cluster.seed, timeout=PATIENCE, reply_timeout=PATIENCE, suspect_after=PATIENCE) as client:
            client.put("key", "old")
            cluster.in_old_term.update(cluster.connections)
            with mock.patch("edkv._router.Router._pause_and_refresh", side_effect=AssertionError("it paused")):
                client.put("key", "new")
        self.assertEqual(cluster.applied, [b"old", b"new"])


class ANewShard(unittest.TestCase):
    def test_is_taken_on_with_its_slots_at_the_next_full_refresh(self) -> None:
        cluster = Cluster(self)
        with edkv.Client(cluster.seed, timeout=PATIENCE, reply_timeout=PATIENCE, suspect_after=PATIENCE) as client:
            cluster.ranges = [(6000, 16383), (0, 5999)]
            with mock.patch("edkv._map.PERIODIC_REFRESH_INTERVAL", 0):
                client.get("key")
                client.get("key")
            # The slots of these keys are 5061 and 12182.
            self.assertEqual((client.shard_count, client.shard_of("bar"), client.shard_of("foo")), (2, 1, 0))
            self.assertEqual(client.shard_of(client.key_for_shard(1)), 1)


class FeedTasks(unittest.TestCase):
    def test_a_task_that_dies_fails_every_later_call(self) -> None:
        position = edkv.FeedPosition.parse("0:1-0:key")
        with (
            edkv.Client(Cluster(self).seed, timeout=PATIENCE, reply_timeout=PATIENCE, suspect_after=PATIENCE) as client,
            mock.patch("edkv._feed.AsyncFeed._claim_all"),
            mock.patch("edkv._feed.Line.read", side_effect=IndexError),
            closing(client.feed(position)) as feed,
        ):
            for _ in range(2):
                self.assertRaises(IndexError, feed.next, PATIENCE)


class Views(unittest.TestCase):
    def test_a_view_of_wide_items_is_sent_whole(self):
        cluster = Cluster(self)
        with edkv.Client(cluster.seed, timeout=PATIENCE, reply_timeout=PATIENCE, suspect_after=PATIENCE) as client:
            client.put("key", memoryview(b"ab\r\nxyzw").cast("I"))
        self.assertEqual(cluster.applied, [b"ab\r"])


class OldDisksThatReturn(unittest.TestCase):
    def connect(self, cluster, **options):
        client = edkv.Client(cluster.seed, timeout=3, reply_timeout=PATIENCE, suspect_after=PATIENCE, **options)
        self.addCleanup(client.close)
        return client

    def test_a_new_client_uses_only_nodes_that_know_its_id(self):
        cluster = Cluster(self)
        self.assertRaisesRegex(
            edkv.Unavailable, "does not know this client's 0+2", self.connect, cluster, cluster_id="2"
        )
        self.assertRaisesRegex(ValueError, "no cluster id", self.connect, cluster, cluster_id="")
        cluster.restart_as(b"f", b"2", b"3")
        self.assertEqual(self.connect(cluster, cluster_id="2\n").cluster_id, "0000000000000003")

    def test_a_client_keeps_to_the_first_cluster_that_it_meets(self):
        cluster = Cluster(self)
        client = self.connect(cluster)
        cluster.restart_as(b"e")
        self.assertRaises(edkv.Unavailable, client.get, "key")
        self.assertRaises(edkv.Unavailable, client.put, "key", "new")
        self.assertEqual(cluster.applied, [])
        cluster.restart_as(b"f")
        client.get("key")

    def test_a_client_uses_no_cluster_that_it_meets_only_at_a_members_address(self):
        for their_id in (b"e", b"01a0000000010000"):
            ours, theirs = Cluster(self), Cluster(self)
            theirs.restart_as(their_id)
            ours.addresses[b"a"] = theirs.addresses[b"a"]
            self.assertRaises(edkv.Unavailable, self.connect(ours).put, "key", "new")
            self.assertEqual(theirs.applied, [])

    def name_for(self, *clusters):
        """Returns a seed whose name has an address for each of `clusters`, and a last one at which nobody listens."""
        routes = [f"127.0.0.{2 + place}" for place in range(len(clusters) + 1)]
        port, look_up = clusters[0].seed.split(":")[1], socket.getaddrinfo
        for route, cluster in zip(routes, clusters, strict=False):
            listener = socket.create_server((route, int(port)))
            self.addCleanup(listener.close)
            self.addCleanup(listener.shutdown, socket.SHUT_RDWR)
            threading.Thread(target=cluster._accept, args=(b"b", listener), daemon=True).start()

        def resolve(host, *args, **keywords):
            return [it for route in (routes if host == "seed" else [host]) for it in look_up(route, *args, **keywords)]

        self.enterContext(mock.patch("socket.getaddrinfo", resolve))
        return f"seed:{port}"

    def test_a_client_finds_its_cluster_although_the_first_addresses_of_its_seed_are_a_strays(self):
        for strays in (1, 2):
            ours, stray = Cluster(self), Cluster(self)
            stray.ids, stray.addresses = [b"e"], ours.addresses
            times = {"timeout": PATIENCE, "reply_timeout": PATIENCE, "suspect_after": PATIENCE}
            with edkv.Client(self.name_for(*[stray] * strays, ours), cluster_id="f", **times) as client:
                client.put("key", "new")
            self.assertEqual((ours.applied, stray.applied), ([b"new"], []))

    def test_a_client_with_no_id_finds_its_cluster_although_the_first_address_of_its_seed_is_a_stray(self) -> None:
        ours, stray = Cluster(self), Cluster(self)
        stray.ids, stray.addresses = [b"e"], ours.addresses
        seed = self.name_for(stray, ours, ours)
        with edkv.Client(seed, timeout=5, reply_timeout=PATIENCE, suspect_after=PATIENCE) as client:
            client.put("key", "new")
        self.assertEqual((ours.applied, stray.applied), ([b"new"], []))

    def test_a_client_uses_no_cluster_that_has_only_the_last_address_of_its_seed(self):
        ours, theirs = Cluster(self), Cluster(self)
        theirs.restart_as(b"01a0000000010000")
        ours.addresses[b"a"] = theirs.addresses[b"a"]
        seed = self.name_for(ours, ours, theirs)
        with edkv.Client(seed, timeout=12, reply_timeout=PATIENCE, suspect_after=PATIENCE) as client:
            self.assertRaises(edkv.Unavailable, client.put, "key", "new")
        self.assertEqual(theirs.applied, [])

    def test_a_client_follows_recoveries_and_never_goes_back(self):
        cluster = Cluster(self)
        client = self.connect(cluster)
        cluster.restart_as(b"f", b"2")
        client.get("key")
        # This recovery breaks no connection.
        cluster.ids, cluster.history = [b"f", b"2", b"1"], b"1"
        client.get("key")
        for ids in ([b"f"], [b"f", b"2"], [b"f", b"2", b"3"]):
            cluster.restart_as(*ids)
            self.assertRaises(edkv.Unavailable, client.put, "key", "new")
        self.assertEqual(cluster.applied, [])

    def test_a_client_does_not_follow_to_a_cluster_with_another_number_of_shards(self):
        for has_called in (False, True):
            cluster = Cluster(self)
            client = self.connect(cluster)
            if has_called:
                client.get("key")
            cluster.ranges = [(0, 8191), (8192, 16383)]
            cluster.restart_as(b"01a0000000010000")
            self.assertRaises(edkv.Unavailable, client.get, "key")
            self.assertRaises(edkv.Unavailable, client.put, "key", "new")
            self.assertEqual(cluster.applied, [])

    def test_a_client_does_not_go_back_to_the_history_from_before_a_recovery(self):
        cluster = Cluster(self)
        client = self.connect(cluster)
        for cluster.history in (b"f", b"2", b"1"):
            client.get("key")
        cluster.history = b"f"
        self.assertRaises(edkv.Unavailable, client.get, "key")
        self.assertRaises(edkv.Unknown, client.put, "key", "new")


class SlowNames(unittest.IsolatedAsyncioTestCase):
    """The nodes are dialled by a name, whose lookups end only as the test allows."""

    def setUp(self):
        self.cluster, self.allowed, look_up = Cluster(self), threading.Semaphore(0), socket.getaddrinfo
        self.has_waited_out = False
        self.addCleanup(self.allowed.release, 1000)

        def slowly(host, *args, **keywords):
            if host == "slow" and not self.allowed.acquire(timeout=PATIENCE):
                self.has_waited_out = True
            return look_up("127.0.0.1" if host == "slow" else host, *args, **keywords)

        self.enterContext(mock.patch("socket.getaddrinfo", slowly))
        leader = self.cluster.addresses[b"a"]
        self.options = {"timeout": 2, "dial": lambda it: it.replace("127.0.0.1", "slow") if it == leader else it}

    def test_a_lookup_holds_no_call_beyond_its_time_and_serves_a_later_call(self):
        with edkv.Client(self.cluster.seed, **self.options) as client:
            self.assertRaises(edkv.Unavailable, client.put, "key", "old")
            self.assertFalse(self.has_waited_out)
            self.allowed.release()
            client.put("key", "new")

    async def test_a_lookup_that_outlives_its_dial_serves_a_later_call_of_asyncio(self):
        async with edkv.AsyncClient(self.cluster.seed, **self.options) as client:
            with self.assertRaises(edkv.Unavailable):
                await client.put("key", "old")
            self.allowed.release()
            await client.put("key", "new")


class GivenUpWrites(unittest.IsolatedAsyncioTestCase):
    """The kernel takes a value of 256 KiB at once. Most of 7 MiB stays in the process."""

    def assert_never_arrives(self, cluster):
        cluster.may_go_on.set()
        self.assertTrue(cluster.has_gone_on.wait(PATIENCE))
        self.assertEqual(cluster.applied, [])

    def test_a_put_that_timed_out_is_not_sent_on(self):
        cluster = Cluster(self)
        with edkv.Client(cluster.seed, reply_timeout=2, suspect_after=PATIENCE, timeout=PATIENCE) as client:
            self.assertRaises(edkv.Unknown, client.put, "stall", b"old" + bytes(256 << 10))
        self.assert_never_arrives(cluster)

    def test_a_silent_node_gets_no_more_puts_on_a_connection_that_was_idle(self):
        cluster = Cluster(self)
        with edkv.Client(cluster.seed, reply_timeout=5, suspect_after=PATIENCE, timeout=5) as client:
            first = threading.Thread(target=client.put, args=("stall", "one"))
            first.start()
            cluster.is_stalled.wait()
            client.put("key", "two")
            cluster.may_go_on.set()
            first.join()
            cluster.silent.add(b"a")
            self.assertRaises(edkv.Unknown, client.put, "key", "old")
            self.assertRaises(edkv.Unavailable, client.put, "key", "new")

    async def test_a_put_that_timed_out_is_not_sent_on_by_asyncio(self):
        for size in (256 << 10, 7 << 20):
            cluster = Cluster(self)
            options = {"reply_timeout": 2, "suspect_after": PATIENCE, "timeout": PATIENCE}
            async with edkv.AsyncClient(cluster.seed, **options) as client:
                with self.assertRaises(edkv.Unknown):
                    await client.put("stall", b"old" + bytes(size))
            await asyncio.to_thread(self.assert_never_arrives, cluster)

    async def test_a_cancelled_put_does_not_land_after_the_next(self):
        cluster = Cluster(self)
        async with edkv.AsyncClient(cluster.seed, reply_timeout=PATIENCE, timeout=PATIENCE, suspect_after=1) as client:
            old = asyncio.create_task(client.put("stall", "old"))
            await asyncio.to_thread(cluster.is_stalled.wait)
            old.cancel()
            new = asyncio.create_task(client.put("stall", "new"))
            await client.put("other", "any")
            # On a busy machine this wait may miss a bug, but cannot fail wrongly.
            await asyncio.wait([new], timeout=0.2)
            cluster.may_go_on.set()
            await new
        self.assertEqual(cluster.applied, [b"any", b"old", b"new"])

    async def test_a_cancelled_put_does_not_land_after_one_of_the_other_kind(self):
        for durable in (True, False):
            cluster = Cluster(self)
            options = {"reply_timeout": PATIENCE, "timeout": PATIENCE, "suspect_after": 1}
            async with edkv.AsyncClient(cluster.seed, **options) as client:
                old = asyncio.create_task(client.put("stall", "old", durable=durable))
                await asyncio.to_thread(cluster.is_stalled.wait)
                old.cancel()
                new = asyncio.create_task(client.put("stall", "new", durable=not durable))
                await asyncio.wait([new], timeout=0.2)
                cluster.may_go_on.set()
                await new
            self.assertEqual(cluster.applied, [b"old", b"new"])

    async def test_a_put_that_is_cancelled_before_it_is_sent_is_never_sent(self):
        cluster = Cluster(self)
        async with edkv.AsyncClient(cluster.seed, reply_timeout=PATIENCE, timeout=PATIENCE, suspect_after=1) as client:
            old = asyncio.create_task(client.put("key", "old"))
            await asyncio.sleep(0)
            old.cancel()
            await client.put("key", "new")
            await asyncio.sleep(0.2)
        self.assertEqual(cluster.applied, [b"new"])


class Deadlines(unittest.IsolatedAsyncioTestCase):
    async def test_a_call_waits_for_silent_nodes_only_once(self):
        """The calls may take 4.5 s. To wait for the leader, and then for one more node, would take 8 s."""
        cluster, options = Cluster(self), {"timeout": 0.5, "reply_timeout": 4, "suspect_after": PATIENCE}
        with edkv.Client(cluster.seed, **options) as blocking:
            async with edkv.AsyncClient(cluster.seed, **options) as client:
                cluster.silent.update(cluster.addresses)
                began = time.monotonic()
                calls = [asyncio.to_thread(blocking.get, "key"), *(client.get("key") for _ in range(40))]
                for outcome in await asyncio.gather(*calls, return_exceptions=True):
                    self.assertIsInstance(outcome, edkv.Unavailable)
                self.assertLess(time.monotonic() - began, 8)

    async def test_a_reply_that_is_still_arriving_is_not_silence(self):
        """The reply takes 4 s."""
        options = {"timeout": PATIENCE, "reply_timeout": 2, "suspect_after": PATIENCE}
        async with edkv.AsyncClient(Cluster(self).seed, **options) as client:
            self.assertEqual((await client.get("trickle")).value, b"value")

    async def test_calls_that_are_cancelled_early_still_find_the_next_leader(self):
        cluster = Cluster(self)
        async with edkv.AsyncClient(cluster.seed, suspect_after=1, reply_timeout=PATIENCE) as client:
            await client.put("key", "old")
            cluster.silent.add(b"a")
            cluster.leader, cluster.epoch = b"b", 2
            give_up_at = time.monotonic() + PATIENCE
            while b"new" not in cluster.applied:
                self.assertLess(time.monotonic(), give_up_at, "the client stays with the silent leader")
                with suppress(TimeoutError):
                    async with asyncio.timeout(0.1):
                        await client.put("key", "new")
