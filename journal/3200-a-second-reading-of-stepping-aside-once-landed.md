# A second reading of stepping aside, once landed

2027-01-10

This reads [the change](3060-stepping-aside-lands.md) on debug builds, on a machine with a load average of 100 to 200. Real clusters were `edkv dev` under `edkv bench`, which checks every answer.
No handover lost a put.

## What was found

| Fault | Cause | Change |
|---|---|---|
| With 2% loss in every zone and all leaders in one, that node stepped aside four times in 21 s | The link between its followers was idle, lost nothing, and so passed for sound. The simulator gives every link the same number of packets | A peer reports the loss of about its last 400 packets, however old. The same run then had one spell, of 2.2 s, which is a known issue |
| After `step_aside = "never"`, shards could stay away for good | A node told of its return once, and nobody sent pulses afterwards. One that was down or cut off just then stayed aside in its peers' eyes. Shown in a unit test only | A peer that is aside is asked under any policy |
| A starved node took its own queue for a delay | Answers that waited 12 ms for its control thread passed for slower answers. Shown in a unit test only | That wait is excused there too |
| `edkv home` waited for a home that was aside, and said only "Handovers left: 1" | | It names the node, and goes on waiting |
| `--cores` did not tell the vitals that a node is full, and nodes on the same cores could have different names for them | Both were read from the kernel, once | The flag counts, and the affinity is read for each reading. By reading, with no test |

The memory of losses has a cost. A peer whose best link has been lossy, and has been idle since, is no successor for a lossy node until about 550 packets have crossed that link.
To avoid the first spell as well, the followers would have to send each other hundreds of packets on suspicion. That was not built.

## Busy machines

No harness turned stepping aside off. Two clusters with the default lease and one leading zone shared two cores with two overloading benchmarks and twelve busy loops, for 30 s. One had narrow links too. Nobody stepped aside.

| Reading, as a part of the time | Leaders: median, p99 | Followers: median, p99 | Limit |
|---|---|---|---|
| `stopped` | 0, 0.02 | 0, 0 | 0.1 |
| `loss` | 0, 0 | 0, 0 | 0.002 |
| `crowded` | 0.93, 1.04 | 0.23 to 0.48, 0.72 | 0.25, and four times the peers' |

So starvation shows only as `crowded`, and what keeps the tests still is that nodes on the same cores are never compared. The lab, `edkv dev`, the examples, the promises and `xtask dist` all start nodes on the same cores. Three tests do not:

- The nodes of one core each. That test waits for shards to go home, and now sets `step_aside = "never"`.
- Torture's starved kills, where a restarted node had another name for the same cores. That is mended above.
- The pods with a CPU quota. That test waits only for `/ready`, and counts no elections.

A kernel with no `schedstat` would show every wait as `stopped`, which is compared on the same cores too. That was not tried.

## Tried in vain

- Five replicas: two nodes throttled, then a third killed, a third throttled, and all five throttled. Only the kill lost puts.
- A far zone, with round trips of 4, 42 and 80 ms, and two nodes throttled in turn. One replica.
- With a node aside: a split, a restart of it and of a peer, a stopped peer, and drains of it, of its neighbour and of a peer.

Torture's `upgrade` from 0.1.0 passed with three replicas. The spare connection and the clock's fix were only read.

## The changed tests

| Test | Verdict |
|---|---|
| `zone-loss` forbids stepping aside, and the trial of a sick leader | As [before](2762-a-second-reading-of-stepping-aside.md#the-changed-tests): accepted, and stricter |
| Half of the seeds of the bundle's test of order keep a spare | Accepted. It asserts the same, of more cases |
| The rows of go-redis and rueidis in the table of decisions | Accepted. No refusal became a reply. Each is still pinned, and the old rows described retries that the libraries do not make. rueidis's source sends a pipeline's `MOVED` commands before its `ASK` ones, on one connection |
| A standby's expiry waits for the source's sweep | Accepted. The old test inferred one shard's state from another's. Every assertion is still there |
