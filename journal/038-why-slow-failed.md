# Why `slow` failed, and why faults did not bite

2027-01-04

[Torture at full load](022-torture-at-full-load.md) left three things unexplained. All runs below were on one machine with 32 virtual cores,
which compilers and other tests were also using. Probes, never committed, logged each lane's time on a core and in the queue for one, the
age of the oldest speculative write, and every long flush. Every run is listed.

## Puts were refused while only one follower was slow

**It was not the slow follower.** On a machine that was 75% idle, the oldest write stayed under 22 ms for the whole of that phase, before
and after the follower outgrew its buffer. No snapshot was sent. But the leader's only lane took 44% of a core.

**It was that lane, when it had to wait for a core.** With busy loops beside the cluster it got 14 to 17% of one, and the window filled. To
have that under control, we then pinned each of the leader's lanes to a core with two busy loops, which leaves it a third at most.

That showed a fault of our own. The lane went on making rounds, the followers had time to spare, and yet writes waited for seconds. Up to
1.2 MB of *answers* lay unread in the leader's sockets. A peer's turn ended after [a millisecond](031-slower-not-leaderless.md) by the clock,
and the clock runs on while a thread waits for a core. So a turn was often over after a few answers, while a round always ran to its end,
and brought 64 more from each follower. The lane sent faster than it listened.

| Code | Competition | Lanes | A turn reads at least | Machine idle | Oldest write: median, most | Puts that failed, with one slow follower |
|---|---|---|---|---|---|---|
| b0cd7ca | none of ours | 1 | | 11% | 14, 154 ms | none |
| b0cd7ca | none of ours | 1 | | 75% | 10, 19 ms | none |
| b0cd7ca | 40 loops | 1 | | 0% | 135, 722 ms | **261,945** |
| b0cd7ca | 40 loops | 1 | | 0% | 128, 1,075 ms | **324,034** |
| b0cd7ca | 24 loops | 1 | | 0% | 214, 757 ms | **396,091** |
| b0cd7ca | 24 loops | 2 | | 0% | 39, 683 ms | **534,879** |
| b0cd7ca | pinned | 1 | | 50% | 937, 4,361 ms | **2,041**, and the leader's memory passed its bound |
| b0cd7ca | pinned | 2 | | 18% | 244, 413 ms | **9,496** |
| 4409150 | pinned | 1 | | 1% | 345, 4,224 ms | **443,575** |
| 4409150 | pinned | 2 | | 15% | 60, 348 ms | **63** |
| 4409150 | pinned | 1 | 16 KiB | 37% | 131, 614 ms | **318** |
| 4409150 | pinned | 1 | all that has been read | 31% | 257, 2,186 ms | **189**, and the leader lost shards |
| 4409150 | pinned | 2 | 16 KiB | 42% | 27, 142 ms | none |
| both changes, no probes | pinned | 2 | 16 KiB | 15% | | none |
| both changes, no probes | none of ours | 2 | 16 KiB | 33% | | none |

Neither change was enough alone, so f61b228 has both. A turn reads at least 16 KiB, and the number of lanes goes with the number of followers:
five replicas get twice as many as three, whose number is unchanged. We did not measure what the second lane costs in processor time.

The runs are single, and the rest of the machine differed between them, so only the large differences mean anything. With 24 loops, about
100 threads were ready on 32 cores, and the clients themselves made about half of their puts. We did not try the new code there, and do not expect it
to pass: replicas that get no processor *are* a slow majority.

## The leader's death once lost only 4 writes

It did so again, in the one run with 3 replicas at b0cd7ca. Under the slow majority a round trip takes 375 ms, and the window's age is 250. So a
busy shard takes puts for 250 ms, and then none until the last of them has committed, 375 ms later. All shards begin that cycle together. For its
last 190 ms everything has reached a follower, and only the answers are on their way. The script cut the leader off after 3 s, which is 4.8 cycles.
Then no answer came to open the window, and no busy shard had anything to lose. The probe showed the oldest write at over 500 ms just then.

The store was right, and the scenario relied on luck. With the change below, the same run lost 25,647 writes.

## On an overloaded machine, faults did not bite

Ten short scenarios at once on two cores, beside compilers, failed twice at b0cd7ca. The records say why. In `partitions`, the victim had lost its
shards to the overload, and was already refusing every put when it was silenced. In `replace` it got no processor during the 100 ms of its cut, and
answered nothing. No promise was broken. The scripts had assumed that a node which is cut off goes on taking puts.

| Option | Why, or why not |
|---|---|
| A longer lease, and longer cuts | It makes bad luck rarer, and no longer tests the default timing. |
| Expect losses only if some were possible | Then a run that tested nothing would pass. |
| **Cut when the node has just taken a put, and cut again if no client had one acknowledged behind the cut** | Chosen, in c640507. |

What the scenarios expect is unchanged, and so are their loads and the length of each fault. But now *every* aimed cut must trap a put, where one in
a run used to be enough. `billing` and `interrupted-moves` need a coincidence that cannot be aimed at, so they go through their faults again until the
clients have seen it come about. Whether to go on never depends on what the store answered to a sync or lost, and every attempt is checked.

### The overload was partly the lab's own

With aimed cuts, the same ten at once failed again, because some victims never held a lease for long enough. Yet no lane had stalled. It was the relay:
on two cores it had one worker for all links, which was running or waiting for a core 99% of the time, where the lanes were for under half of it. So the
lab's network had delays of more than a lease that no script had asked for. It now has four workers at least. That changes no scenario.

| Short form | Code | Cores, and load average | Result |
|---|---|---|---|
| ten at once | b0cd7ca | 2, about 40 | **2 failed**: no bite |
| those ten, and six more at once | aimed cuts | 2 and 2, up to 214 | **7 of 22 failed**: a wait of 90 s ran out. The one whose logs we read kept losing its leaders |
| all 44, by `cargo test` | f61b228 | 12, 75 to 195 | passed |
| all 42 scenarios, two at a time | f61b228 | 2, 45 to 70 | passed |
| ten at once | f61b228 | 2, about 80 | **2 failed**, both with 5 replicas: the victim took no put behind any cut in 90 s |
| ten at once | four workers | 2, 45 to 100 | passed, in a third of the time |
| all 44, by `cargo test` | four workers | 12, about 80 | passed |

No promise was broken in any. The second row was not tried again. There is always a load at which no cluster can hold a lease of 200 ms, and the
scenarios then fail.

## At full load, with these changes

Each was played once, before the relay's change, which leaves a machine of 32 cores as it was. The other scenarios were played in their short form only.

| Scenario | Replicas | Writes lost | `LOST` | Longest loss | Result |
|---|---|---|---|---|---|
| sigterm | 3 | 0 | 0 | 0 ms | passed |
| sigterm | 5 | 0 | 0 | 0 ms | passed |
| drain | 3 | 0 | 0 | 0 ms | passed |
| kill | 3 | 3,428 | 2,805 | 33 ms | passed |
| billing | 3 | 10,518 | 11,700 | 106 ms | passed |
| partitions | 3 | 6,279 | 4,722 | 179 ms | passed |
| interrupted-moves | 3 | 6,966 | 6,209 | 107 ms | passed |
| zone-cut | 5 | 17,858 | 13,457 | 176 ms | passed |
