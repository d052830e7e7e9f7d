"""Turns a host name into addresses, however slow the name servers are.

With one name server down, a lookup takes longer than a dial may. So a lookup runs on a thread of its own, which
outlives the dial that began it, and later dials use its answer.
"""

import ipaddress
import math
import socket
import threading
import time
from contextlib import suppress

import redis

from ._runtime import Runtime

FRESH_WAIT = 0.1
"""How long a dial waits for a fresh answer, if there is a recent one."""
RECENT = 30.0
"""How long an answer may be used, while no newer one can be had."""
PAUSES = 0.0002, 0.01
"""The bounds of the pause before a dial looks again whether its lookup has ended."""


class Name:
    def __init__(self, host: str) -> None:
        self._host = host
        self._lookup: threading.Thread | None = None
        self._found: tuple[list[str], float] = [], -math.inf
        """The last good answer, and when it came."""
        self._failure = "it has no address"

    async def addresses(self, runtime: Runtime, time_limit: float) -> list[str]:
        with suppress(ValueError):
            return [str(ipaddress.ip_address(self._host))]
        began, lookup = time.monotonic(), self._refresh()
        while lookup.is_alive():
            waited = time.monotonic() - began
            if waited >= (min(FRESH_WAIT, time_limit / 2) if self._recent() else time_limit):
                break
            await runtime.sleep(min(max(PAUSES[0], waited / 4), PAUSES[1]))
        failure = "the name servers have not answered" if lookup.is_alive() else self._failure
        if addresses := self._recent():
            return addresses
        raise redis.ConnectionError(f"cannot look up {self._host}: {failure}")

    def _recent(self) -> list[str]:
        addresses, found_at = self._found
        return addresses if time.monotonic() - found_at <= RECENT else []

    def _refresh(self) -> threading.Thread:
        """Begins a lookup, unless one is under way. A thread of the parent is not alive after a fork."""
        lookup = self._lookup
        if not (lookup and lookup.is_alive()):
            lookup = threading.Thread(target=self._look_up, daemon=True)
            try:
                lookup.start()
            except RuntimeError:
                # At exit, or at a resource limit.
                self._look_up()
            self._lookup = lookup
        return lookup

    def _look_up(self) -> None:
        try:
            found = socket.getaddrinfo(self._host, None, type=socket.SOCK_STREAM)
        except (OSError, UnicodeError) as error:
            self._failure = str(error)
        else:
            self._found = [str(address[0]) for *_, address in found], time.monotonic()
