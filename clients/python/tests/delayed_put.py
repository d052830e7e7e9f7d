"""Gives up a put, and then makes another.

`crates/edkv/tests/e2e/clients/abandoned_writes.rs` runs this script with the kind of client, and an address at which the first put is
held back. With a third argument, the script prints a line in place of the second put.
"""

import asyncio
import sys
import unittest

import edkv

check = unittest.TestCase()
_, kind, way, *alone = sys.argv
options = {"timeout": 60, "dial": lambda _: way}


async def with_asyncio():
    async with edkv.AsyncClient(way, **options) as client:
        with check.assertRaises(edkv.Unknown):
            await client.put("trip", "booked")
        if alone:
            print(flush=True)
        else:
            await client.put("trip", "paid", durable=True)


if kind == "asyncio":
    asyncio.run(with_asyncio())
else:
    with edkv.Client(way, **options) as client:
        check.assertRaises(edkv.Unknown, client.put, "trip", "booked")
        if alone:
            print(flush=True)
        else:
            client.put("trip", "paid", durable=True)
