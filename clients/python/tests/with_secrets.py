"""Run against a real cluster, with its address, its password file, its authority's certificate, and another's."""

import asyncio
import os
import sys
import textwrap
import unittest
from pathlib import Path

import edkv

seed, password_file, ca_file, other_ca_file = sys.argv[1:]
password, check = Path(password_file).read_text(), unittest.TestCase()
os.environ["SSL_CERT_FILE"] = ca_file  # The system trusts the cluster's authority, which must count for nothing.

with edkv.Client(seed, password=password, tls_ca=ca_file) as client:
    scope = client.scope()
    for number in range(20):
        scope.put(f"trip:{number}", bytes([number]) * 100_000)
        assert scope.get(f"trip:{number}").value == bytes([number]) * 100_000
    scope.sync()

    with edkv.Client(seed, user="eve", password="pw", tls_ca=ca_file) as eve, eve.feed() as feed:
        assert eve.get("trip:19").value == bytes([19]) * 100_000
        check.assertRaisesRegex(edkv.Rejected, "NOPERM", eve.get, "trip:18")
        snapshots = [next(feed) for _ in range(eve.shard_count)]
        assert [key for it in snapshots if isinstance(it, edkv.Snapshot) for key in it.keys] == [b"trip:19"]
        for key in "{trip:19}hidden", "trip:19":
            scope.put(key, bytes([19]) * 100_000)
            scope.sync()
        assert isinstance(event := next(feed), edkv.Changes) and [it.key for it in event.changes] == [b"trip:19"]

with check.assertRaisesRegex(edkv.Unavailable, "invalid username-password"):
    edkv.Client(seed, password="guess", tls_ca=ca_file)
with check.assertRaisesRegex(edkv.Unavailable, "Authentication required"):
    edkv.Client(seed, tls_ca=ca_file)
with check.assertRaisesRegex(edkv.Unavailable, "mismatch"):
    edkv.Client(seed.replace("127.", "0177.", 1), password=password, tls_ca=ca_file)  # the same host by another name
with check.assertRaisesRegex(edkv.Unavailable, "certificate verify failed"):
    edkv.Client(seed, password=password, tls_ca=other_ca_file)

saved, ours, other = Path(ca_file).with_name("saved.pem"), Path(ca_file).read_text(), Path(other_ca_file).read_text()
for text in (
    f"\ufeff{other}\ufeff{ours}",
    f"# Zürich\n{other.strip()}{ours}".replace("\n", "\r\n"),
    other + textwrap.indent(ours, "    "),
    ours + os.environ["EMPTY_LIST"],
):
    saved.write_bytes(text.encode())
    edkv.Client(seed, password=f"\ufeff{password}\r\n", tls_ca=str(saved)).close()
with edkv.Client(seed, password=password, tls_ca=str(saved)) as running:
    saved.write_text(other)
    check.assertRaises(edkv.Unavailable, running.get, "trip:19")
    saved.write_text(other + ours)
    running.get("trip:19")
    saved.write_text(ours + os.environ["REVOKING_LIST"])
    check.assertRaises(edkv.Unavailable, running.get, "trip:19")
with check.assertRaisesRegex(edkv.Unavailable, "certificate revoked"):
    edkv.Client(seed, password=password, tls_ca=str(saved))
for contents, cause in (ours.encode("utf-16"), "UTF-16"), ((other + ours[30:]).encode(), "cut short"), (b"", "no cert"):
    saved.write_bytes(contents)
    check.assertRaisesRegex(OSError, cause, edkv.Client, seed, password=password, tls_ca=str(saved))
for name, cause in ("", "No such file"), (ours, "must name a file"):
    check.assertRaisesRegex(OSError, cause, edkv.Client, seed, password=password, tls_ca=name)
for wrong, cause in (f"# managed\n{password}", "several lines"), (password.encode("utf-16").decode("latin-1"), "UTF-8"):
    check.assertRaisesRegex(ValueError, cause, edkv.Client, seed, password=wrong, tls_ca=ca_file)


async def with_asyncio():
    async with edkv.AsyncClient(seed, password=password, tls_ca=ca_file) as client:
        assert (await client.get("trip:19")).value == bytes([19]) * 100_000
    with check.assertRaisesRegex(edkv.Unavailable, "invalid username-password"):
        await edkv.AsyncClient(seed, password="guess", tls_ca=ca_file)
    with check.assertRaisesRegex(edkv.Unavailable, "mismatch"):
        await edkv.AsyncClient(seed.replace("127.", "0177.", 1), password=password, tls_ca=ca_file)
    with check.assertRaisesRegex(edkv.Unavailable, "certificate verify failed"):
        await edkv.AsyncClient(seed, password=password, tls_ca=other_ca_file)


asyncio.run(with_asyncio())
