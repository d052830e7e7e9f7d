"""Runs the client through a leader transfer and a crash of a real cluster.

`crates/edkv/tests/e2e/clients/python.rs` runs this script with a node's address. Each line that the script prints names a
fault. The Rust test applies the fault to the leader, and answers with a line.
"""

import sys
import unittest
from concurrent.futures import ThreadPoolExecutor

import edkv

check = unittest.TestCase()
client = edkv.Client(sys.argv[1], timeout=60, reply_timeout=60, suspect_after=0.5)


def do_to_leader(fault):
    print(fault, flush=True)
    sys.stdin.readline()


def count_through_a_handover():
    scope = client.scope()
    scope.mark_all()
    count = 0
    with ThreadPoolExecutor() as threads:
        handover = threads.submit(do_to_leader, "step down")
        while not handover.done():
            count += 1
            check.assertEqual(client.command("INCR", "rides"), count)
    scope.sync()


def lose_a_put_in_a_crash():
    client.put("{981}fare", "1250", ttl=600, durable=True)
    writer, reader = client.scope(), client.scope()
    writer.get("{981}fare")
    do_to_leader("cut off")
    tip = writer.put("{981}tip", "200")
    check.assertEqual(reader.get("{981}tip").value, b"200")
    seen, syncs, threads = [], [], ThreadPoolExecutor()

    def read_tip(reads):
        seen.append(reads.get("{981}tip").value)
        if seen[-1]:
            do_to_leader("crash")
            # This sync, like the read, begins before there is a new leader.
            syncs.append(threads.submit(writer.sync).result)
        return seen[-1]

    check.assertIsNone(client.durably(read_tip))
    check.assertEqual(seen, [b"200", None])
    with check.assertRaises(edkv.Lost):
        client.durably(lambda reads: reads.adopt(tip))

    for sync, survivors in ((syncs[0], [True, False]), (reader.sync, [False]), (reader.sync, [False])):
        with check.assertRaises(edkv.Lost) as caught:
            sync()
        check.assertEqual([operation.survived for operation in caught.exception.operations], survivors)
    check.assertFalse(client.survived(tip))

    again = client.scope()
    check.assertIsNone(again.get("{981}tip").value)
    check.assertTrue(again.delete("{981}fare").value)
    again.sync()


count_through_a_handover()
lose_a_put_in_a_crash()
