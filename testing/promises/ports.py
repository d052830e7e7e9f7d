"""The nodes' ports. They are below the range of outgoing connections, so that they stay free while a node is down."""

import contextlib
import os
import random
import socket


class Ports:
    """One node's ports. No other run takes them until they are closed. `EDKV_TEST_PORTS=FIRST-LAST` sets their range."""

    def __init__(self) -> None:
        self.claims: list[socket.socket] = []
        self.client, self.peer, self.behind_proxy, self.replica = (self.claim() for _ in range(4))

    def claim(self) -> int:
        first, last = map(int, os.environ.get("EDKV_TEST_PORTS", "10000-29999").split("-"))
        for port in random.sample(range(first, last + 1), last + 1 - first):
            with contextlib.suppress(OSError), socket.socket() as probe, socket.socket(socket.AF_UNIX) as claim:
                claim.bind(f"\0edkv-promises-port-{port}")  # An abstract name, which ends with its holder.
                probe.bind(("127.0.0.1", port))
                self.claims.append(claim.dup())
                return port
        raise OSError(f"no port from {first} to {last} is free")

    def close(self) -> None:
        for claim in self.claims:
            claim.close()
