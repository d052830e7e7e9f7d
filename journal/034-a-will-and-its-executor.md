# A will and its executor

2027-01-04

When a leader's process was killed, its shards were down for about 280 ms, nearly all of it spent waiting for the lease of
a leader that was already dead. [A short lease](032-how-long-a-lease.md) cures that, but turns every stall into an election.
We wanted a proof of death.

## What can be one

- *A closed or refused connection* cannot. A proxy or a firewall does both for a node that goes on serving.
- *The restarted process* could, but it often comes late or never.
- *The kernel* can. It gives an orphan a new parent only when every thread of the old one is exiting. So each node has
  a child, the **executor**, which waits for that. Built in `1d68ee8`.

The end of the pipe from the node is not proof by itself, though that was the first plan. A node whose disk fails drops
its event loop, and the pipe with it, while its client threads are still answering. The pipe only says when to look.

We expected to need a way to tie a term to a process, with a new field in every message or handshake. There is none. The
node writes the very letters that it wants sent, its **will**, and they are releases that name entry 0. A term belongs to
one process, so the letter is true for ever once that process is dead. No log ends at entry 0, so the epoch is cut. The
format between peers did not change. A follower's only new behaviour is to begin its pre-vote at once. The will names no
successor, because it cannot know who will have the best log.

The executor dials only after the death, so a cluster has no more connections than before. It costs no processor time
and 1.2 MiB of its own memory, which `edkv bench` does not count.

## Measured

Kestrel's load and `edkv bench --start --duration 3s --event kill`, on a machine that was busy with other work:

| | Longest gap, ms |
|---|---|
| No executor | 273 |
| With one | 64, 75, 82 and 111 |
| The same, with the machine busier still | 95, 96 and 134 |
| Five replicas | 63 and 73 |
| With TLS, which takes two more round trips to dial | 93 and 128 |
| 4,000,000 keys | 273 |

**A large node gains nothing.** Linux frees a dead process's memory before it closes its files or gives its children
away. For a plain test program that took 3 ms with 10 MiB, 22 to 34 with 150 MiB, and 218 to 234 with 1,500. The node's
clients learn of the death no sooner, since its sockets stay open as long. Two ways round it were not built. The executor
could read in `/proc` that each thread is exiting, but a listing of threads that are vanishing is a poor thing to rest a
promise on. Or a third process could share the node's memory and be the one to free it, which needs a raw `clone`. That was [built later](090-shorter-gaps.md#a-crash).

Nor does it help when the machine dies, or a container whose first process is the node. Those take a lease, as before.

## Checked

The simulator sends wills at once or leases late, out of order, and as stale as an executor's could be. Two shortcuts show
that it would notice an unsafe one. `take-silence-for-death` sends the will of a node that is only cut off, and a lost
put is read at seed 49. `will-names-the-last-entry` lets a will say where its term ended, and a sync succeeds over a lost
put at seed 9,319.

We sent SIGKILL and SIGTERM to a node and to its group, and SIGKILL after SIGSTOP, and started it again on the same ports
at once. The executor never outlived it by more than 3 ms. With a peer that does not answer, it stays for a lease.
