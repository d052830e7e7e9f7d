"""Pipelines and transactions on a real cluster, through a leader transfer and a crash. See `through_failover.py`."""

import asyncio
import sys
import unittest
from concurrent.futures import Future, ThreadPoolExecutor

import edkv

check = unittest.TestCase()
SEED = sys.argv[1]
client = edkv.Client(SEED, timeout=60, reply_timeout=60, suspect_after=0.5)


def do_to_leader(fault: str) -> None:
    print(fault, flush=True)
    sys.stdin.readline()


def every_kind_of_call_gives_its_usual_result() -> None:
    for batch in (client.pipeline(), client.transaction()):
        check.assertEqual(batch.execute(), [])
        batch.delete("{k}city")
        put = batch.put("{k}fare", "1")
        batch.put_if_absent("{k}fare", "2")
        batch.command("INCRBY", "{k}fare", 4)
        batch.eval("return redis.call('INCR', KEYS[1])", ["{k}fare"])
        batch.get("{k}fare")
        batch.zadd("{k}city", {"driver": 7})
        batch.zrange("{k}city", 0, -1)
        check.assertRaises(RuntimeError, put.result)
        _, receipt, *answers = batch.execute()
        check.assertEqual([answer.value for answer in answers], [False, 5, 6, b"6", 1, [(b"driver", 7.0)]])
        check.assertTrue(receipt == put.result() and client.survived(receipt))

        wrong, right = batch.get("{k}city"), batch.command("INCR", "{k}fare")
        check.assertRaisesRegex(edkv.Incomplete, "1 of 2 calls failed.*WRONGTYPE", batch.execute)
        check.assertRaises(edkv.Rejected, wrong.result)
        check.assertEqual(right.result().value, 7)


def a_bad_transaction_changes_nothing() -> None:
    transaction = client.transaction()
    for spoil in (
        lambda: transaction.put("{other}b", "1"),
        lambda: transaction.command("NONSENSE", "{t}b"),
        lambda: transaction.put("{t}b", "1", durable=True),
        lambda: check.assertRaises(edkv.Rejected, transaction.put, "{t}b", bytes(9 << 20)),
    ):
        put = transaction.put("{t}a", "1")
        spoil()
        check.assertRaises(edkv.Rejected, transaction.execute)
        check.assertRaises(edkv.Rejected, put.result)
        check.assertIsNone(client.get("{t}a").value)


async def a_sync_fails_with_a_write_of_a_transaction_that_it_waits_for() -> None:
    async with edkv.AsyncClient(SEED, timeout=60, reply_timeout=60) as other:
        await other.put("{w}fare", "a string")
        for key in ("{w}fare", "{another slot}fare"):
            scope = other.scope()
            transaction = scope.transaction()
            transaction.put("{w}state", "paid")
            transaction.command("HINCRBY", key, "cents", 200)
            writing = asyncio.create_task(transaction.execute())
            with check.assertRaisesRegex(edkv.Rejected, "that this sync waited for"):
                await scope.sync()
            with check.assertRaises(edkv.Error):
                await writing
            await scope.sync()


def large_requests_and_replies_do_not_wait_for_each_other() -> None:
    pipeline, value = client.pipeline(), bytes(1 << 20)
    for _ in range(20):
        pipeline.put("photo", value)
        pipeline.get("photo")
    check.assertEqual([answer.value == value for answer in pipeline.execute()[1::2]], [True] * 20)


def count_through_a_handover() -> None:
    def count(key: str, handover: Future[None]) -> None:
        scope, done = client.scope(), 0
        while not handover.done():
            pipeline = scope.pipeline()
            for number in range(done, done + 700):
                pipeline.put_if_equal(key, str(number), str(number + 1)) if number else pipeline.put_if_absent(key, "1")
                pipeline.get(key)
            expected = [value for number in range(done, done + 700) for value in (True, b"%d" % (number + 1))]
            check.assertTrue([answer.value for answer in pipeline.execute()] == expected)
            done += 700
        scope.sync()

    async def transfer(handover: Future[None]) -> None:
        async with edkv.AsyncClient(SEED, timeout=60, reply_timeout=60, suspect_after=0.5) as other:
            scope, moved = other.scope(), 0
            while not handover.done():
                batch = scope.transaction() if moved % 2 else scope.pipeline()
                batch.command("DECR", "{bank}rider")
                batch.command("INCR", "{bank}driver")
                moved += 1
                check.assertEqual([answer.value for answer in await batch.execute()], [-moved, moved])
            await scope.sync()

    with ThreadPoolExecutor(4) as threads:
        handover = threads.submit(do_to_leader, "step down")
        counting = [threads.submit(count, key, handover) for key in ("rides", "tips")]
        asyncio.run(transfer(handover))
        for counter in counting:
            counter.result()


def lose_a_transaction_in_a_crash() -> None:
    client.put("{981}fare", "1250", durable=True)
    writer, reader, seen = client.scope(), client.scope(), []
    do_to_leader("cut off")
    transaction, pipeline = writer.transaction(), reader.pipeline()
    transaction.put("{981}tip", "200")
    transaction.command("INCRBY", "{981}fare", 200)
    transaction.execute()
    pipeline.get("{981}tip")
    pipeline.get("{981}fare")
    pipeline.execute()

    def read_trip(reads: edkv.Reads) -> None:
        both = reads.transaction()
        both.get("{981}tip")
        both.get("{981}fare")
        seen.append([answer.value for answer in both.execute()])
        both.put("{981}tip", "0")
        check.assertRaises(edkv.Rejected, both.execute)
        if len(seen) == 1:
            do_to_leader("crash")

    client.durably(read_trip)
    check.assertEqual(seen, [[b"200", b"1450"], [None, b"1250"]])
    for scope, survivors in ((writer, [False]), (reader, [False, False])):
        with check.assertRaises(edkv.Lost) as caught:
            scope.sync()
        check.assertEqual([operation.survived for operation in caught.exception.operations], survivors)


every_kind_of_call_gives_its_usual_result()
a_bad_transaction_changes_nothing()
asyncio.run(a_sync_fails_with_a_write_of_a_transaction_that_it_waits_for())
large_requests_and_replies_do_not_wait_for_each_other()
count_through_a_handover()
lose_a_transaction_in_a_crash()
