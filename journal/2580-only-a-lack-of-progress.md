# Only a lack of progress costs a put

2027-01-10

Supersedes the link tests of [725](725-evidence-before-a-loss.md) and [910](910-a-late-leader-is-not-a-lost-one.md), and the crawl of [460](460-one-deadline.md) as a reason to give up a tail.

## The problem

A leader gave up its tail when its links carried under 320 KiB a second and a follower had measured its own as four times as fast. Any measurement can be fooled by a burst, and each fix only moved the bound.
`a_flood_loses_nothing_when_long_bursts_end_on_links_that_crawl` lost 11 puts with no failure. Two scripts showed elections with no evidence at all.

## The rule

While new bytes reach a voter that lacks entries, nobody replaces the leader. The leader may only stop writes, commit its tail, and leave. A follower campaigns only after one check of 32 KiB.

| Option | Only the leader's links are slow | All links are slow | Cost |
|---|---|---|---|
| Contests of speed, as before | Replaced in 3 s, and the tail is lost | Kept, unless a burst fools the test | Tests of 2 MiB, and four rates |
| **Progress** | The tail crosses, and then the leader leaves | Kept | Writes wait for the tail: minutes on a link of 16 KiB a second |

The simulator's trial of a sick leader now requires that a narrow link loses nothing. It excuses the wait for one tail in each term, and no more.

## What we could not delete

- **One size in a time.** A leader whose voters get under one batch in five leases finishes its tail and leaves. With no such figure, a leader at 16 KiB a second that commits a small tail every few seconds would stay for ever.
  A limit on time alone cannot tell it from the floods that must cause no election, whose entries wait for 20 to 40 leases. That was reasoned, and not run. The figure never costs a put. Stepping aside can replace it: it needs only another way to reach `Verdict::Finish`.
- **The size of the stuck entry.** We first sent 32 KiB and nothing else. With every path dropping only larger messages, the check passed, the leader resigned, and 36 of 3,000 seeds of `raft` lost puts for nothing.
  So when nothing moves, the one check is as large as the entry. It is not doubled, and not timed.
- **The challenge as a message.** It is a control message that 0.1.0 understands, and a host copies it to the heartbeats' connection. A leader of 0.1.0 gets no answer while its bytes arrive, since it would give up a moving tail.

## Whose bytes

A follower counts the bytes of a whole node. With no least rate, the meta group's heartbeats on another connection would pass for progress for ever.
So the leader's host also says when the shard's own connection last had bytes confirmed. The first 8 KiB of a connection do not count, since a faulty path passes those after every new dial.

A follower cannot ask that. It waits for forty leases after the last sign of a queue, and a restarted replica tells it to stop.

## The check before an election

A check at the election would add a round trip to every failover. So it begins after half a lease of silence, and a death notice or a release needs no new one. That leaves a known issue: after a crash, a follower whose links have failed since its last check can win.
A follower that never passes campaigns after two and a half leases. The plan was to leave such a shard with no leader, but small writes would have worked there.

## A wrong guess

The trial first counted passes from the start of the follower lease, computed with the replica's own setting. A longer grant put that time in the future, no pass ever counted, and each acknowledgement sent another check: 2 of 3,000 seeds went round in circles.

We thought that a pass needed no further doubt. But the old test's length had also been a wait: when a stall of every link ended, a follower now passed at once, and beat the leader's claim.
One of 24 floods with stalls lost 2 puts. A pass that took over a lease must now stand for as much longer.

Real nodes showed that pings and responses from a stuck node kept its followers waiting, so only appends and snapshots count now.

At 5,000 bytes a second, a real leader still lost its put after 28 s. We blamed the lab's relay for sending in bursts, and gave it a steadier mode, which changed nothing.
The cause was `TCP_USER_TIMEOUT`: the relay's window stayed closed for 10 s, the kernel ended the connection, and the entry began again. Connections for entries now rely on the peer's answers alone.

## Not built

New writes were to wait once the tail's oldest entry is 50 ms old, which would shorten the wait. [The rota](../docs/internals/flow-control.md#the-rota) alone holds entries for up to 100 ms, and hiccups of a disk must hold no put. The window's 250 ms stay.

## A test that passed by its seed

`six_shards_go_home_with_one_election_each_although_a_flood_fills_every_link` failed after this change: the last shard went home 22 ms before the end. The old code passes it with 29 of 48 seeds, and the new with 28.
Once a home leads five shards, its responses for the sixth wait behind their entries. It seemed fit at 10 of 3,265 polls.

| Change | Seeds that pass, of 48 |
|---|---|
| None | 28 |
| A handover waits ten leases for the next fit moment | 30 |
| **A home that has caught up sends four responses a lease ahead of its entries** | 43 |

Four of the other five seeds now hold an extra election or two, and get every shard home.

## The mutants

A follower now has two guards, the bytes and the check, and the simulator caught the loss of neither alone in 100 s. So `campaign-over-a-slow-leader` removes both, and scripts test each.
It no longer catches `fill-a-narrow-link-with-probes`, which broke the bound of fifteen leases on narrow links. A unit test replaces that mutant.
Nor does it catch a leader that never leaves a crawling link, probably because most trials end before the first tail has crossed. A script and two tests on real nodes do.
