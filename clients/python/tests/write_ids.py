"""Durable writes that get no answer, on a real cluster. `crates/edkv/tests/e2e/clients/python.rs` runs this script."""

import sys
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import patch

import redis

import edkv
from edkv._pool import Pool

check = unittest.TestCase()
client = edkv.Client(sys.argv[1], timeout=60, reply_timeout=60, suspect_after=0.5)
exchange = Pool._prepare_and_exchange


def do_to_leader(fault: str) -> None:
    print(fault, flush=True)
    sys.stdin.readline()


async def lose_the_first_reply(pool: Pool, dialled: object, requests: list, replies: list, *rest: object) -> None:
    await exchange(pool, dialled, requests, replies, *rest)
    if "FIRST" in requests[0] and isinstance(replies[0], list):
        replies.clear()
        raise redis.ConnectionError("the reply is lost")


# Sent again, the claim would fail against its own effect.
with patch.object(Pool, "_prepare_and_exchange", lose_the_first_reply):
    check.assertTrue(client.put_if_absent("seat", "free", durable=True).value)
# The question's receipt may be of an earlier leader, so it must not stand for the shard's latest.
check.assertEqual(client._inner._router._last_receipts, {})

do_to_leader("cut off")
with ThreadPoolExecutor() as threads:
    put = threads.submit(client.put, "seat", "mine", durable=True)
    while client.get("seat").value != b"mine" and not put.done():
        time.sleep(0.01)
    do_to_leader("crash")
    check.assertIsInstance(put.exception(), edkv.Lost)
check.assertEqual(client.get("seat").value, b"free")
