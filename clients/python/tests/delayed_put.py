"""Gives up a put, and then makes another.

`crates/edkv/tests/e2e/departed.rs` runs this script with the kind of client, and an address at which the first put is
held back.
"""

import asyncio
import sys
import unittest

import edkv

check = unittest.TestCase()
_, kind, way = sys.argv
options = {"timeout": 60, "dial": lambda _: way}


async def with_asyncio():
    async with edkv.AsyncClient(way, **options) as client:
        with check.assertRaises(edkv.Unknown):
            await client.put("trip", "booked")
        await client.put("trip", "paid", durable=True)


if kind == "asyncio":
    asyncio.run(with_asyncio())
else:
    with edkv.Client(way, **options) as client:
        check.assertRaises(edkv.Unknown, client.put, "trip", "booked")
        client.put("trip", "paid", durable=True)
