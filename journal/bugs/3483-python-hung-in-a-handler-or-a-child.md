# Python hung in a signal's handler, and in a forked child

2027-01-10

**Found by** independent testing of the clients, on 0.1.0, with the three smaller bugs below.

**How it showed.** A call never ended, if a handler made it while its thread held one of the client's locks, or if another thread had held one at a fork.

**The fix.** The pool, the map, the router and the cluster's ids now share one reentrant lock, for which a fork waits. A handler that holds it starts no threads, since those would wait for it.
A scope's state is not safe to enter twice, so a handler that interrupts a scope's own section and uses that scope gets `Rejected`. A scope that several threads use while one of them forks is not covered.

A second tester found that gevent makes `threading.RLock` Python code, which a handler's error could leave locked for every client of the process. The shared lock is now the interpreter's own. CI has no gevent, so no test shows it. That tester's script no longer hung in four runs, but each ended in a stray `gevent.Timeout`, from a timer that the error had interrupted inside gevent. The client's page says so.

| Smaller bug | Cause | Fix |
|---|---|---|
| The asyncio feed never worked on a loop with eager tasks | A task began inside the feed's reentrant lock | The feed's tasks do not use the loop's factory |
| A script's error of 64 KiB raised `ValueError` under asyncio | asyncio's limit on a line | A limit of 1 MiB |
| A transaction of one call raised `Rejected`, and not `Incomplete` | Its reply has the shape of one marked command's | The call knows which it is |

**The tests** are `Handlers` and `Forks` in `test_every_step.py`, and `test_odd_replies.py`. Each failed before its fix. Python 3.11 has no eager tasks, so there the feed's test only shows that the factory is not used.

**The cost.** All clients of a process share the lock. Its sections are a few steps long, and never wait.
