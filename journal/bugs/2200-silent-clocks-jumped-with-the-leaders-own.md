# Silent clocks jumped with the leader's own

**Found by** the simulator's new target `clock-jumps`, in 68 seeds of 2,000, and by independent testing of clocks on real nodes. It is the path that [two earlier repairs](2100-one-machines-jump-deleted-synced-keys.md) missed.

**How it showed.** A leader's boot and wall clocks jumped ahead together by two hours while one follower was down. Every synced key with an hour to live was deleted, in about every second run.
With a lease of 10 s and every node up, a jump of 8 s deleted keys 6 s early in every run.

**The cause.** A node keeps its bounds on other clocks as offsets from its own boot clock, so they all jumped with it. Those clocks then counted as silent, and silent clocks still made a majority if they all agreed. The wrong time reached keys in three ways:

- It replaced the shard's last known time. That then narrowed the doubt between the wrong clock and a right one to the wrong end.
- The leader reported it to a follower, whose last known time did the same harm once that follower led.
- The leader served by it, under a long lease, or a lease that its keeper had renewed. A keeper's probes measure no clock.

**The fix.** A gap between two readings is trusted up to half a second, or with a longer lease up to a second and a heartbeat.
After a longer one, a leader neither serves nor vouches for the time until a majority has been measured again, or has reported readings that show the time to have passed.
A node whose lease outlasts such a gap also wakes its sleeping shards, whose followers take the time from its heartbeats.

**The tests.** `clock-jumps`, the mutant `trust-a-gap`, and the tests in `boot_clocks.rs`.
Two older tests required a leader to serve at once after a gap of 2 s and of 10 s, which is what a jump looks like. `a_leader_that_wakes_under_a_long_lease_shortens_no_life` now requires the wait, and checks the time throughout.
`right_clocks_agree_while_a_longer_lease_than_the_configured_one_runs_out` lets its two seconds pass with the leader running.

**The cost.** Under a lease of over a second, commands wait for one round trip after a pause of the leader.

**What is left.** A jump that is shorter than the trusted gap can expire keys that much early.
