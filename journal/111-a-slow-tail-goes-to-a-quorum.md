# A slow tail goes to a quorum

2027-01-05

## The problem

A leader on a fairly narrow link [resigns after eleven leases](071-replacing-a-stalled-leader.md#links-that-are-only-fairly-narrow), so that writes resume within 15. The simulator's rule `planned` expects a window that needs up to 16
leases to be kept. Between the two, a leader gave up a tail that was nearly across, in one `raft` seed of 115,000.

To see more cases, a temporary patch made every seed a handover on narrow links, with a window of 4 to 16 leases. The table counts those seeds.

## The options

| Option | Seeds that lost puts | Why not |
|---|---|---|
| As it was | 4 of 4,000 | |
| Exempt a draining leader | 4 of 4,000 | Kept, but in these seeds the handover had been refused, or was over. |
| Allow 20 leases | Not built | It keeps the puts by breaking the 3 s. |
| Send only to a quorum from the eighth lease | 6 of 12,000 | Up to 4 MiB is already queued for the other followers, so the gain came too late. |
| **Send only to a quorum once a probe has passed and the rate falls short** | 0 of 24,000 | Chosen. |

Followers usually share the leader's link, so a quorum alone gets the tail about twice as fast. Neither limit had to move.

## The price

- A follower that is left over 4 MiB behind needs a snapshot.
- Where each follower has a narrow path of its own, nothing is gained, and a tail of over eleven leases is still lost unless a handover or a stop has begun.
- A draining leader now keeps a tail that moves at a few KiB a second. If a link begins to crawl during a handover, writes wait for as long as that takes.
- Nothing was measured on real processes.

## Wrong guesses

- *The leader is always part of the quorum.* Not if its disk has hung. Leaving a follower behind then stopped all commits.
- *A follower that is flushing cannot take more.* The leader reviews its choice just after each response, which is when the follower is flushing. The choice flickered, and the gain was gone.
- *The threshold is constant.* A later probe can be ten times quicker than the first. A higher threshold now applies only from the next period.
