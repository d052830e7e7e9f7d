# Old copies and stopped clocks

2027-01-09

**The problem.** Three faults had been called undetectable: one machine that is restored with its memory, a leader that is paused with its clocks, and a majority of old disks. Most real cases of the first two leave a sign.

## A restored machine

| Sign | Verdict |
|---|---|
| The hypervisor's VMClock device | [Built earlier](723-asking-the-hypervisor.md), and now used wherever the node can read it |
| The wall clock jumps | Rejected. A time daemon may step it minutes after the node has voted. And one step of all clocks would restart every node |
| Every connection is lost | Rejected. A partition of 2 s does the same, so a bare majority could not serve after one |
| **The boot clock has fallen behind a peer's** | Built. It shows whether or not the wall clock was set, and before the first vote, since a restored machine needs new connections |

Both ends remember the last exchange, so a crash of the peer or an early snapshot does not hide the loss. The allowance is half a second, and a hundredth of the time since the exchange.
Leases allow a tenth, but that would hide half a minute after a partition of five. A clock that is slower than the allowance costs its node a restart, and never a wrong answer.

## A paused leader

A sign is a jump of the wall clock or of the host's clock against the boot clock, or a change of VMClock's disruption marker. The node looks after it has read each batch of requests.

| After a sign | Verdict |
|---|---|
| Stop the whole process for a lease | Safe, but every step of the wall clock would cost the lead, and unsynced puts |
| Void the leader's earlier grants | One round trip, but reads from replicas need a rule of their own, and sleeping shards must be woken |
| **Hold clients' requests for a lease** | Built. Replication goes on, so a leader that was not deposed keeps its term |

A lost connection is no sign here. The reset comes only after the resumed node has sent something, and a waiting get is read first.

## Attempts that failed

**Confirm each get with a majority** (`e21b2c4d`). The paused leader then showed nothing stale, with no sign at all. But a connection's replies keep their order, so puts waited for replication too.
`edkv bench --start --shards 8 --lease 2s --keys 1000 --puts 3000 --gets 1000 --syncs 50 --duration 2s --warm-up 1s`, with development builds in turn, on a busy machine:

| In ms | Under the lease | With the attempt |
|---|---|---|
| Put, median | 0.13, 0.13, 0.15 | 4.0, 4.5, 4.5 |
| Put, p99 | 0.39, 1.66, 0.46 | 10.8, 12.1, 11.7 |
| Get, median | 0.12, 0.11, 0.14 | 6.3, 6.8, 6.8 |

That is the 4 to 8 ms which edkv exists to avoid. A read that must never be stale can already pay that by itself, with a sync.

**Wait for an operator when most disks have rebooted** (`f80bf87b`). `a_synced_put_survives_a_majority_of_old_disks` then passed. But no group restarted after a power cut, or after a clean stop and a reboot.

## What no node can tell

**A restore that leaves no sign.** Run 1: c is cut off. b's machine is paused, and its clocks run on. a dies. b resumes, and c returns.
Run 2: c is cut off. b is copied at the moment of that pause, and syncs a put with a. a dies. The copy resumes with its clocks brought forward, and c returns.
With no VMClock device, b and c have the same memory, disks, clocks and broken connections in both. To wait in both would stop a sound majority after one pause, one partition and one crash.

**A pause that leaves no sign.** Run 1: a leader reads a get and a put from one connection, within its lease. Run 2: just before, its machine stood still with every clock, and another leader has synced a put.
The first thing to differ is a majority's answer to a new message. To wait for that in both would make the put wait for a round trip between zones, against the promise that puts return before replication.
The same holds for one command that reads and writes, such as `INCR` or `SET NX`, whatever the order of replies.

**A majority of old disks that no witness can accuse.** Run 1: a and b are cut off from every other node, and lose power. Run 2: their disks are copied at that moment, they sync a put, and they boot from the copies.
Every disk and message is then the same, and a power cut can have any length. To wait in both would break the promise that a shard resumes by itself once its nodes are back. To refuse the sync in run 2 would break the promise that a majority serves.
If a witness did hear of the put but is down, the runs are again the same to every running node, and to wait would let one dead node of another shard stop this one for good.

## What is open

These cases have no such proof, and are [known issues](../docs/guide/promises.md#synced-puts-can-be-lost):

- A witness that is connected hears of a flush up to a second late, and saves that up to 2 s later. To [wait for a witness after each flush](431-writing-off-an-absent-replica.md#the-options) would close that. We have not built it. [A later page](2005-witnesses-small-restores-and-pending-recoveries.md) has an attempt.
- A restore that loses less than the allowance goes unnoticed. So does one beside a peer of `8d601802`, or beside a peer that has not been connected to the machine since either rebooted.

No test has met a real hypervisor. A preloaded library stops the boot clock, and a file stands in for VMClock. The code that reads the host's clock has never had a device to read.

## A second reader

All three arguments stand.

- **The restore.** A broken connection is the only other sign, and the partition of run 1 gives that too.
- **The pause.** It stands for a put, and for a command that reads and writes. For a get that is alone on its connection it is narrower: the node cannot know that no put will follow within the round trip, and a program that gets and then puts would wait either way.
- **The old disks.** It stands where no witness answers, which is all that it claims.

Two of the costs above were too high: see [slewed clocks](bugs/1785-one-slewed-clock-restarted-every-peer.md) and [the hold](bugs/1787-a-small-step-held-puts-for-a-replicas-age.md).
