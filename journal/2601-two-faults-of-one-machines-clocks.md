# Two faults of one machine's clocks

2027-01-10

## A boot clock that jumps ahead

[It restarted every peer](bugs/2000-one-boot-clock-restarted-every-peer.md), since two clocks cannot show which of them has moved. But the node whose clock jumps can see something that its peers cannot: a gap between two of its own readings.

Each node now reads its boot clock every 100 ms, and adds up the gaps of over 400 ms. It shows that sum in each handshake, and neither end holds that time against the peer. The gaps still count in the node's own defence, so a paused node has lost no time.

| Option | Verdict |
|---|---|
| Let a majority outvote the clock | Tried earlier. Two restored machines cleared each other |
| Leave out only the time for which the kernel was suspended | It keeps the evidence of a paused process, but misses a jump that a hypervisor makes. Not built |
| Count the time for which the process was stopped as a gap too | A peer that had been stopped would then accuse nobody, and that is the case of `a_restored_machine_makes_no_majority_with_a_replica_that_missed_a_synced_put`. Not built |
| **Leave out every long gap of a running process** | Built |

The cost is that a paused node overlooks a restore that lost no more time than its pause. A peer of 0.1.0 ignores the sum, and is restarted as before.

The old test gave only the two handshakes, whose readings are exactly those of a restore. It now also lets both nodes watch their clocks up to the jump.

## A leader that is paused with its clocks

[Its next lifetimes were short by the pause](bugs/2202-a-paused-leader-ruled-out-a-right-clock.md#what-is-left). The old test asked the leader to refuse, or to know the right deadline, before it had heard anything.
The leader then sees exactly what it sees with no pause, so only refusing every lifetime while a replica is down could pass. The new test checks what a client needs: at each millisecond by the follower's clock, the key, the member and the field are still there, whoever leads.

| Option | Verdict |
|---|---|
| A round trip before each lifetime | Puts would wait for replication. Not built |
| Followers refuse entries that have an old echo | The leader could not take them back, since it cannot know that no follower has them. Not built |
| [A logged time that skips the pause](2600-counting-only-the-least-time.md) | Built and removed |
| **The leader postpones those deadlines once it learns of the pause** | Built |

No entry commits without a report that was made after it. So the first report that shows the pause finds every affected entry still in the leader's log. The leader keeps those, and if the shard's time then leaps, it logs later deadlines. That needs no new format, and adds nothing to a put.

It errs late: an absolute deadline in one of those entries is postponed too. And while a replica is down, a follower whose two clocks jump ahead looks like such a pause, so the uncommitted writes of that moment live longer by the jump.
A deadline stays short if the leader also fails before the amendment has reached a follower.

### What we got wrong

- We first forgot an entry as soon as the clocks were settled. But old calls for votes showed a pause of 8 s in steps of 50 ms, each too small to matter. An entry is now kept until it has committed.
- With all three nodes up, the leader went on reporting its old time while it waited for the second follower. Both followers then took their right clocks for ones that had stepped, and the shard stayed in doubt. That fault was older. A leader now vouches for no time meanwhile.
- An amendment broke watches on its key. The simulator found that in 1 seed of 8,000 of `clock-jumps`, and a like abort in 1 of 3,000 of `clock-steps`.

Afterwards 8,000 seeds of `clock-jumps`, 6,000 each of `clock-steps` and `node`, and 3,000 of `forgotten-steps` broke no rule. The simulator has no fault that stops both clocks of a machine, so only `boot_clocks.rs` tests the pause itself.
