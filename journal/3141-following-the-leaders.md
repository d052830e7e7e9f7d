# Following the leaders

2027-01-10

Behind an ordinary load balancer, 30% of a dispatch service's puts met the budget of 1 ms. Nothing told the balancer which zone led which keys. The target was 99%, and again within 2 s of a failover.

## What to serve

| Option | Why not, or why |
|---|---|
| A health check for each tag: does this zone lead it? | It needs no script, but the checks and the configuration grow with the tags. Not built. |
| A map file, and a program that reloads the balancer | One more process, and HAProxy has no CRC-16 with which to find a slot. Not built. |
| **A line for each shard, with its epoch, and a Lua script** | Chosen. Its size follows the shards. The epoch lets a reader merge several nodes, so a node that is cut off cannot mislead it. |

The clients' `zones()` asks a node of each zone afresh, and merges in the same way. Their own maps are corrected only by failed calls, and a gateway makes no calls.

`edkv dev` could put its clients in only one zone, and otherwise delayed none. A wrong route would then have been as quick as a right one. So `--zone-addresses` gives each zone's clients their own way to the nodes.

## What it measured

`python3 examples/zones/run.py --seconds 3`, with about 650 puts a second, timed in the service around the client's call. A put that failed counts as slow. The build had no link-time optimization.
The runs had 16 cores, but compilers used those cores at idle priority, and the machine's load was about 130. So the last four rows ran under `chrt --fifo 1`. No run had an idle machine.

| Share of puts under 1 ms | All is well | First 2 s of the fault | Afterwards | Zone a's last answer |
|---|---|---|---|---|
| A thread for each connection, the own zone through the relay (5 s periods) | 78% | 65% | 69% | 0.25 s |
| The same, the own zone directly (2 s periods) | 76% | 61% | 59% | 0.25 s |
| A process for each connection (2 s periods, two runs) | 96%, 94% | 94%, 93% | 92%, 92% | 0.18, 0.26 s |
| **The same, at real-time priority** (three runs) | 97.3%, 95.9%, 95.3% | 96.3%, 91.7%, 94.7% | 97.6%, 97.1%, 97.4% | 0.25, 0.22, 0.21 s |
| `--fault pause` | 98.6% | 96.5% | 98.8% | 0.41 s |
| `--fault partition` | 97.3% | 96.6% | 98.3% | 0.24 s |
| `--round-robin` | 32% | 29% | 32% | |

**The routing meets its target, and the 99% is missed.** HAProxy left the failed zone within half a second. In the steady periods of the runs at real-time priority, p99 was 1.0 to 1.8 ms, against 6.8 ms for a put from another zone.

What remains is the Python client. One `GEOADD` every 4 ms took, at p50 and p99:

| Sent by | To the node | Through the relay |
|---|---|---|
| A bare socket | 0.16, 0.26 ms | 0.24, 0.40 ms |
| The Python client, without hiredis | 0.56, 1.25 ms | 0.65, 1.75 ms |

We had guessed 0.2 ms for that client, and that threads would do at a tenth of a core's load. With threads p99 was 3 to 7 ms. Our reading is that each system call of a put gives up the interpreter's lock, and then waits for it again.
A service in Rust should have the margin, but none was built.
