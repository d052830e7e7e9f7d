"""The lock of all the state that a client's calls share.

A signal's handler may make a call while its thread holds the lock. So the lock is reentrant, and each section under it
must bear a whole call between any two of its own function calls. A fork waits for the lock, so that no child begins with
it held by a thread that the child lacks.
"""

import _thread
import os

# gevent replaces `threading.RLock` with Python code, which an error from a handler can leave locked. No section waits.
SHARED = _thread.RLock()

if hasattr(os, "register_at_fork"):
    os.register_at_fork(before=SHARED.acquire, after_in_parent=SHARED.release, after_in_child=SHARED.release)


def is_held_here(lock: _thread.RLock) -> bool:
    """Whether this thread holds `lock`. Outside a section, that means that a signal's handler has interrupted one."""
    return bool(lock._is_owned())  # type: ignore[attr-defined]
