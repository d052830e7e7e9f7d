# A second reading

2027-01-08

## The problem

The redesigns since `5e345bc4` deleted or changed many tests, and called some known issues limits of any design. Whoever makes a change is a poor judge of either. So a reader who had written none of it checked both.

## How

A script compared every test and test helper of `5e345bc4` with its namesake. It found 150 tests changed, 91 gone or renamed, and 97 helpers changed. The reading also covered 32 of `ed-raft`'s scripts, the 12 mutants that are gone,
the checks of the simulator and of torture, the three lists of promises, and each known issue that was dropped. Of most deleted tests of fences and cancelling, only the names, comments and assertions were read.

Two questions were asked of each. Is its fault still injected? Is the outcome that users need demanded as strictly?

## Tests that were weaker

| Test | What had changed | Now |
|---|---|---|
| Five tests that `edkv recover` refuses while silent nodes may be a quorum | Deleted with `--rule-out`. The id protects only those who name it, so for the others this is **worse than `5e345bc4`** | Two are back, expected to fail. A known issue |
| `nobody_resigns_when_no_link_carries_large_messages` | Replaced by a script that expects the loss. **Worse than `5e345bc4`** | Back, expected to fail. A known issue |
| `a_leader_keeps_the_lead_while_one_huge_entry_crosses_links_that_are_all_slow` | Nothing, but it watches for only 12 leases, and its entry needs 48. It is green because [a deadline of 13 leases](460-one-deadline.md) was added for that rate. The entry is then lost, so this too is **worse than `5e345bc4`** | Renamed for what it checks. A form that watches for all 48 is expected to fail. The same known issue |
| A leader on slow links has eleven leases if a follower is far faster | Replaced by a script in which it has over 32. No put is lost, but the pause is longer | Back, expected to fail. A known issue |
| A new client and an earlier cluster; a node that a recovery has never heard of | Expected failures that passed once they named the id | The forms with no id are back, expected to fail |
| A Python client finds its cluster behind a stray | It now names the id. With none it is **worse than `5e345bc4`** | The form with no id is back, expected to fail. A known issue |
| `disk_use_is_bounded_and_a_restart_reads_the_checkpoints` | After a failure, it waits for the bound | Left, since the old form fails only on a starved machine, and `storage.md` allowed that. A known issue |
| `disks_that_another_program_has_filled_start_serve_and_take_deletes` | After a failure, it lets every follower catch up first | The old test was wrong to want a lagging follower ready on a full disk. A new test makes one lag on purpose, and passes |
| `a_crash_at_any_step_of_a_repair_changes_nothing` | After a failure, it flushes the end mark first | The old test was wrong to compare with unflushed bytes. But a mark that lags was no longer tried. It now runs both ways, and passes |
| `a_client_uses_no_other_cluster_that_has_taken_a_seeds_address` | It waited 5 s in place of 90, so a slow client could pass untried | It goes on until the other cluster has been dialled, and passes |
| The simulator's rule on when an operator may be needed | Excused after any refounding | Excused only while a node knows more than the refounding. 1,200 seeds of `cluster` pass |

These changes looked suspect, and were sound:

- The test of feeds on a crowded disk had left less room than the documented margin, so no build could have passed it.
- The test of longer routes asked for more than its TCP window could carry. Its strict form now runs with a larger one.
- A test demanded that a majority of clocks is followed, and another called that a bug.
- A second sick replica of five may now win an election. The bound on the outage is still demanded, and its rare misses are a known issue.
- The new `libraries` target dropped the slowest rate of moves after a seed had failed, since its keys could not cross in the time for healing. `cluster` keeps that rate.

## Promises that were weaker

- **A watchword was as good as a member's key.** Every member's data directory has all the watchwords, and a node heard any caller that gave its own. So a copy of a disk, with any certificate of the authority, could take a healthy cluster.
  `SECURITY.md` spoke only of removed nodes. A node now hears a watchword only when too few of its peers answer, and the new test failed before that fix. What is left is a known issue, and was not one at `5e345bc4`.
- **Promise 5 gained a limit:** a replica that was written off makes no majority. [That is a good trade](431-writing-off-an-absent-replica.md), but it had no known issue. It now has one, with a test.
- **The promise on upgrades** still said that old and new builds serve together. It now says that [this upgrade](411-one-way-upgrade.md) stops the cluster.

Some known issues had been dropped while a part was still true: a scan with a stale list of masters, a watch that is sent a minute late or after a restore, a client with no id, and a killed caller's write. The stall behind a starved proxy was never run again.
All are listed again.

## The limits

"Holds" means that we looked for a fix and found none. Those moved to [the promises](../docs/guide/promises.md#limits-of-the-fault-model), with their arguments. The attempts below were reasoned, and none was built.

| Limit | What we tried | Verdict |
|---|---|---|
| Old disks, or a snapshot with memory, that nobody can accuse | A client's receipt as a witness helps only if that client returns first. A hypervisor's generation id would show a restore | Holds if the machine gives no sign. That we do not look for one is a known issue |
| A clock that stops in a pause | The host's clock, where the guest can read it | The same |
| Machines that a recovery gave up, and an earlier cluster, with no id | A lease from the meta group would stop them, but also every shard while that group is down | Holds. The refusals that were deleted are a known issue |
| An exact copy of a disk at a new address | An operator's word for every new address would stop each new pod, and a copy can take the old address | Holds. Such a copy is an old disk as soon as the original writes |
| Wrong wall clocks | Other nodes' clocks as tie-breakers. A cluster of three has none, and wrong clocks often share a source | Holds |
| A killed caller's write | Ending it when the connection closes. The close is delayed with the write | Holds |
| `KEYS` and `DBSIZE` | A fixed owner for each shard, or an error while any shard is away from home. A stale list of masters defeats both | Holds |
| A member's key | Signed placements or orders leave the thief as the leader of shards | Holds. Revocation can be built, and is a known issue |
| A power cut needs every replica | A token at a clean stop, or a witness on the path of each sync | Holds for a power cut. The token would mend a clean reboot, which is a known issue |
| A replaced machine beside an empty disk | Witnesses cannot show that nothing was synced | Holds |
| The last flush before a power cut | [A second flush](441-the-end-of-a-log.md) | **A fix exists.** It stays a known issue |
| Every link is slow | Probes between the followers did it | **A fix exists.** A known issue |
| A watch that is sent late, and a scan with a stale list | A longer memory, and a stored record of leads | **Fixes exist** for most cases. Known issues |
| An empty node believes most of the nodes that are named to it | It has nothing else to go by | Holds, and is in `SECURITY.md` |
| A write sent twice; phpredis outside its transaction; node-redis, or a pipeline after 5 s, out of order; fred after a refusal | Whatever a node refused, it would also refuse from a correct program. fred could be held for ever, but then so would every library | [The libraries' own faults](../docs/guide/redis-clients.md#the-libraries-own-faults) |
