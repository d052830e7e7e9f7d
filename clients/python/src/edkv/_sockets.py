"""How both runtimes set up a socket and wait for it, where redis-py's own way is not safe."""

import selectors
import socket
import ssl
import struct
from typing import Any


def discard_on_close(sock: Any) -> None:
    """Once a write is reported as unknown, the kernel must stop trying to deliver it, or it could overwrite a later
    write.
    """
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))


def is_readable(sock: socket.socket, timeout: float) -> bool:
    """Waits up to `timeout` for bytes, or for the end of the connection, and takes nothing from the socket."""
    if isinstance(sock, ssl.SSLSocket) and sock.pending():
        return True
    # The default selector costs a descriptor and three more system calls.
    with getattr(selectors, "PollSelector", selectors.SelectSelector)() as selector:
        selector.register(sock, selectors.EVENT_READ)
        return bool(selector.select(timeout))
