# A recorded load, with clients that name libraries

2027-01-10

A checker that was written apart from the product records a mixed load under faults, and judges each reply against the promises. With clients that name libraries, 0.1.0 failed 12 of 13 runs.
These runs followed [the new rules of forwarding](2520-a-forwarded-command-runs-once.md). Each lasted 25 s, on four cores that other tests shared. The load now says `WHOLE` in its marks, and `SLOTS` in its scans.

## First, with the checker's list of errors unchanged

The figures count the replies that the checker rejected.

| Faults, and replicas | Seed | `ERR CLUSTERDOWN` | `TRYAGAIN` | Messages out of order |
|---|---|---|---|---|
| Handovers, 3 | 6401 | 8 | | |
| Planned changes, 3 | 6401 | | | |
| Kills, 3 | 6401 | 3 | 6 | |
| Pauses, 3 | 6401 | 2 | 1 | |
| Network faults, 3 | 6401 | 63 | 1 | 1 |
| All kinds, 3 | 6401 | 7 | 1 | |
| Handovers and resets, 3 | 6401 | 30 | 1 | |
| Planned changes, 5 | 6402 | 6 | | |
| All kinds, 5 | 6402 | 7 | 5 | |
| Handovers over far links, 3 | 6402 | 17 | | |
| Splits and handovers, 3 | 6402 | 3 | | |
| Stops, 3 | 6402 | 1 | 1 | |
| Handovers amid pauses, 3 | 6402 | 14 | 2 | 5 |

- **`ERR CLUSTERDOWN` is a documented refusal,** which the checker did not list. It never found that such a command had been applied. In the three runs with only handovers and splits, each was a pop of redis-rs behind a write, or followed such a pop in its pipeline.
  In the other runs it was that, or came within 1.5 s of a fault, or said that the shard had no leader.
- **`TRYAGAIN` is what fred now gets behind a refusal,** since it cannot follow `ASK`.
- **The disorder was a bug.** In the case that was traced, a leader could not send for a second, and kept a connection's sharded messages. It then forwarded that connection's next `SPUBLISH`, which left from the new leader and overtook them.
  Sharded messages now return with the reply, like plain ones. The test is `a_forwarded_sharded_message_follows_its_connection_s_earlier_one`.

## Then on new seeds, after that fix

The checker now accepts `ERR CLUSTERDOWN ... the command was not applied` from ioredis, fred and redis-rs, and "an earlier command was refused" from fred. It still checks that neither command took effect.

| Seed | Runs that passed | Failed |
|---|---|---|
| 6403 | Handovers amid pauses, network faults, handovers, kills, all kinds, and stops, each with 3 replicas | None |
| 6404 | Mute nodes with handovers, planned changes, splits with handovers, handovers with resets, and far handovers, each with 3 replicas; pauses with 5 | All kinds, with 5 |

**The failure is the checker's.** It reported a sharded message as lost with no fault. The `SPUBLISH` had taken 1.42 s, and the subscriber's node had been wiped 1.02 s into that time.
The checker looks for faults only up to 1 s after a command was sent. The other subscriber got the message. The checker was left as it is.

Three of the runs counted writes that overtook a refused one, which the checker takes for a documented limit. That limit is node-redis's alone.
So the first run was repeated with a checker that allows it for no other library. It passed, with 24 such writes of node-redis.
