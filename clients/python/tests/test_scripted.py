"""The client against one fake node, whose part each test plays line by line."""

import queue
import socketserver
import threading
import time
import unittest
from concurrent import futures
from unittest import mock

import edkv

PATIENCE = 60
X, Y, Z = "{bar}x", "{bar}y", "{foo}z"
"""Two keys of shard 0, and one of shard 1."""


def receipt(short):
    return edkv.Receipt.parse(f"f-{short}")


def resp(value):
    if isinstance(value, list):
        return f"*{len(value)}\r\n" + "".join(map(resp, value))
    if isinstance(value, int):
        return f":{value}\r\n"
    return f"{value}\r\n" if str(value)[0] in "+-" else f"${len(str(value))}\r\n{value}\r\n"


class Node(socketserver.StreamRequestHandler):
    """Describes the cluster by itself, and passes the rest on to the test. A reply of None closes the connection."""

    def handle(self):
        while header := self.rfile.readline():
            args = [self.rfile.readline().decode().strip() for _ in range(2 * int(header[1:]))][1::2]
            reply = self.server.known.get(args[0])
            if reply is None:
                replies = queue.Queue()
                self.server.asked.put((args, replies.put))
                if (reply := replies.get()) is None:
                    return
            self.wfile.write(resp(reply).encode())


class Scripted(unittest.TestCase):
    def setUp(self):
        self.node = socketserver.ThreadingTCPServer(("127.0.0.1", 0), Node)
        self.node.daemon_threads, self.node.asked = True, queue.Queue()
        self.node.address = f"127.0.0.1:{self.node.server_address[1]}"
        self.node.known = {
            "ED.HOLD": "+OK",
            "ED.NODES": [["a", "a", self.node.address]],
            "ED.SHARDS": [[shard, 0, 0, 1, "a", "a", ["a"]] for shard in (0, 1)],
        }
        threading.Thread(target=self.node.serve_forever, args=(0.01,), daemon=True).start()
        self.client = edkv.Client(self.node.address, timeout=PATIENCE, reply_timeout=PATIENCE)
        self.scope = self.client.scope()
        self.begin = futures.ThreadPoolExecutor(4).submit

    def tearDown(self):
        self.client.close()
        self.node.shutdown()
        self.node.server_close()
        self.assertTrue(self.node.asked.empty(), "the client sent something that the test did not expect")

    def expect(self, name, about=None):
        """Takes the next command, and returns the function that replies to it."""
        args, reply = self.node.asked.get(timeout=PATIENCE)
        self.assertEqual(args[0], name)
        if about:
            self.assertEqual(args[2], str(receipt(about)))
        return reply

    def put(self, key, answer):
        put = self.begin(self.scope.put, key, "1")
        self.expect("ED.SET")(["+OK", receipt(answer)])
        put.result()

    def sync(self, start, following):
        sync = self.begin(self.scope.sync)
        self.expect("ED.SYNC", start)(receipt(following))
        sync.result()

    def describe(self, nodes, epoch, replicas):
        """Has the fake tell of these nodes, each a letter that is also its address. The first replica leads."""
        self.node.known["ED.NODES"] = [[node, node, node] for node in nodes]
        self.node.known["ED.SHARDS"] = [[shard, 0, 0, epoch, replicas[0], "a", list(replicas)] for shard in (0, 1)]

    def connect_to_all_but(self, gone):
        """Has the fake play every node that is not in `gone`. Nothing listens on port 1."""
        self.client.close()
        self.client = edkv.Client(
            self.node.address, timeout=PATIENCE, dial=lambda node: "127.0.0.1:1" if node in gone else self.node.address
        )
        self.scope = self.client.scope()

    def test_a_shard_that_has_left_all_of_its_nodes_is_found(self):
        self.describe("abcd", 1, "abc")
        self.connect_to_all_but("abc")
        self.describe("d", 2, "d")
        self.put(X, "0-2-1")

    def test_a_client_that_meets_no_trouble_still_hears_of_its_leaders_new_followers(self):
        gone = set()
        self.describe("abc", 1, "abc")
        self.connect_to_all_but(gone)
        self.describe("ade", 1, "ade")
        with mock.patch("time.monotonic", return_value=time.monotonic() + 3600):
            self.put(X, "0-1-1")
        gone.update("abc")
        self.describe("ade", 2, "dae")
        self.put(X, "0-2-2")

    def test_a_refused_write_is_sent_again(self):
        put = self.begin(self.client.put, X, "1")
        for refusal in (f"-MOVED 0 {self.node.address}", "-TRYAGAIN full", "-CLUSTERDOWN no leader"):
            self.expect("ED.SET")(refusal)
        self.expect("ED.SET")(["+OK", receipt("0-1-1")])
        self.assertEqual(put.result(), receipt("0-1-1"))

    def test_an_unanswered_write_is_never_sent_again_and_spoils_its_scope(self):
        for no_answer in (None, "-UNKNOWN stepped down"):
            scope = self.client.scope()
            put = self.begin(scope.put, X, "1")
            self.expect("ED.SET")(no_answer)
            self.assertRaises(edkv.Unknown, put.result)
            self.assertRaises(edkv.Unknown, scope.sync)
            self.assertRaises(edkv.Unknown, scope.sync)

    def test_a_sync_is_asked_again_from_the_same_receipt(self):
        sync = self.begin(self.client.sync, receipt("1-1-5"))
        for reply in (None, "-TIMEOUT no verdict", receipt("1-2-6")):
            self.expect("ED.SYNC", "1-1-5")(reply)
        self.assertEqual(sync.result(), receipt("1-2-6"))

    def test_shards_are_synced_at_once_from_their_lowest_epochs_and_then_forgotten(self):
        for key, answer in ((X, "0-2-5"), (Y, "0-3-9"), (Z, "1-4-7")):
            self.put(key, answer)
        sync = self.begin(self.scope.sync)
        asked = [self.node.asked.get(timeout=PATIENCE) for _ in range(2)]
        self.assertEqual({args[2] for args, _ in asked}, {str(receipt("0-2-5")), str(receipt("1-4-7"))})
        for args, reply in asked:
            reply(args[2])
        sync.result()
        self.scope.sync()

    def test_a_sync_waits_for_what_another_thread_began(self):
        self.begin(self.scope.get, X)
        reply = self.expect("ED.GET")
        sync = self.begin(self.scope.sync)
        self.assertRaises(futures.TimeoutError, sync.result, timeout=0.1)
        reply(["v", receipt("0-1-1")])
        self.expect("ED.SYNC", "0-1-1")(receipt("0-1-1"))
        sync.result()

    def test_a_sync_fails_if_a_write_that_it_waited_for_fails_in_another_thread(self):
        self.begin(self.scope.put, X, "1")
        reply = self.expect("ED.SET")
        sync = self.begin(self.scope.sync)
        self.assertRaises(futures.TimeoutError, sync.result, timeout=0.5)
        reply("-OOM no room")
        self.assertRaises(edkv.Rejected, sync.result)

    def test_a_sync_moves_on_only_from_what_it_covered(self):
        for met, then_from in (("0-2-6", "0-3-7"), ("0-1-1", "0-1-1")):
            self.put(X, "0-2-5")
            sync = self.begin(self.scope.sync)
            reply = self.expect("ED.SYNC", "0-2-5")
            self.scope.adopt(receipt(met))
            reply(receipt("0-3-7"))
            sync.result()
            self.sync(then_from, "0-3-7")

    def test_a_marked_shard_stays_covered(self):
        mark = self.begin(self.scope.mark, Z)
        self.expect("ED.MARK")(receipt("1-1-4"))
        mark.result()
        self.sync("1-1-4", "1-2-8")
        self.sync("1-2-8", "1-2-9")

    def test_a_loss_is_for_good_in_every_thread_and_tells_what_survived(self):
        for answer in ("0-1-3", "0-2-5", "0-2-6", "0-3-8"):
            self.put(X, answer)
        lucky, succeed = self.begin(self.scope.sync), self.expect("ED.SYNC", "0-1-3")
        unlucky = self.begin(self.scope.sync)
        self.expect("ED.SYNC", "0-1-3")("-LOST 2 5 f-0-3-8 words")
        self.expect("ED.FATE", "0-3-8")("+DURABLE")
        unlucky.exception()
        succeed(receipt("0-3-8"))
        for sync in (unlucky.result, lucky.result, self.scope.sync):
            with self.assertRaises(edkv.Lost) as caught:
                sync()
            self.assertEqual([it.survived for it in caught.exception.operations], [True, True, False, True])

    def test_a_long_lived_scope_remembers_only_its_latest_operations(self):
        for index in range(5000):
            self.scope.adopt(receipt(f"0-1-{index}"))
        sync = self.begin(self.scope.sync)
        self.expect("ED.SYNC", "0-1-0")("-LOST 1 4990 f-0-2-4991 words")
        self.assertEqual((sync.exception().truncated, len(sync.exception().operations)), (True, 1024))

    def test_a_receipt_of_another_cluster_cannot_hide_behind_one_of_ours(self):
        self.scope.adopt(receipt("0-1-1"))
        self.scope.adopt(edkv.Receipt(history=1, shard=0, epoch=5, index=5))
        self.assertRaises(edkv.Rejected, self.scope.sync)
