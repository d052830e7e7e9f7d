# A replica is judged by its flushes

2027-01-09

## The problem

Independent testing of the core found five failures beside one bad disk. A node whose disk is hung or full still answers, and stopping, writing off and the budget for large writes each took an answer for a sign of health.

## The options

Nothing was measured but the failing cases.

| Option | Verdict |
|---|---|
| A node with a stalled disk stops answering | One rule, but gets would stop when every disk stalls, and the lease must not wait for a disk. Not built. |
| The follower reports its disk | A new peer format, and it would miss a follower that is left behind. Not built. |
| The time since the follower's last flush | A follower that has just restarted, or whose link carries one large write, would look stalled. Not built. |
| **The time in which it has answered appends, lacked entries, and stored nothing** | Chosen, in `ed-raft`'s `leader/storing.rs`. |

After five leases of that time a follower is not fit, and does not count as remaining at a stop. After `write_off_after` it is written off. A snapshot's chunks count as storing, but only beyond the furthest earlier attempt.

## What we guessed wrong

That rule alone (`9871acf8`) did not stop the loss at a clean stop. The leader ended its term, and was elected again 27 ms later: a pre-vote needs no disk, and the stopping follower gave the real vote.
The new term knew nothing of the hung disk. So a stopping replica now ignores every term after one that ended with no successor, and a follower is fit only once it has flushed in the present term.
A first form of that rule waited for a `Draining` message. It failed beside a full disk, since a leader with no tail steps down before it sends one.

## The cost

A replica that is left behind for a full disk or full memory is now written off after five minutes, like a dead one. If another replica then fails, the shard waits for that one, and serves no gets meanwhile.

## What is left

A shard with no writes owes its followers nothing, so it does not notice a hung disk until its next write. [A stop now makes such a write](bugs/1351-a-stop-trusted-disks-that-had-shown-nothing.md), and a write-off does not.
