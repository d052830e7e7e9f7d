"""Run against a real cluster, with its address, its password file and its authority's certificate."""

import asyncio
import sys
import unittest
from pathlib import Path

import edkv

seed, password_file, ca_file = sys.argv[1:]
password, check = Path(password_file).read_text(), unittest.TestCase()

with edkv.Client(seed, password=password, tls_ca=ca_file) as client:
    scope = client.scope()
    for number in range(20):
        scope.put(f"trip:{number}", bytes([number]) * 100_000)
        assert scope.get(f"trip:{number}").value == bytes([number]) * 100_000
    scope.sync()

with check.assertRaisesRegex(edkv.Unavailable, "invalid username-password"):
    edkv.Client(seed, password="guess", tls_ca=ca_file)
with check.assertRaisesRegex(edkv.Unavailable, "Authentication required"):
    edkv.Client(seed, tls_ca=ca_file)
with check.assertRaisesRegex(edkv.Unavailable, "mismatch"):
    edkv.Client(seed.replace("127.", "0177.", 1), password=password, tls_ca=ca_file)  # the same host by another name


async def with_asyncio():
    async with edkv.AsyncClient(seed, password=password, tls_ca=ca_file) as client:
        assert (await client.get("trip:19")).value == bytes([19]) * 100_000
    with check.assertRaisesRegex(edkv.Unavailable, "invalid username-password"):
        await edkv.AsyncClient(seed, password="guess", tls_ca=ca_file)
    with check.assertRaisesRegex(edkv.Unavailable, "mismatch"):
        await edkv.AsyncClient(seed.replace("127.", "0177.", 1), password=password, tls_ca=ca_file)


asyncio.run(with_asyncio())
