# A thread that keeps leaders in place

2027-01-04

> **Superseded in part** by [Bounding the work of a command](074-bounding-the-work-of-a-command.md): waiting for a shard's lock.

Offered 1,500,000 puts a second, three nodes held 92 and 155 elections though none had failed, and one run counted 3,057
wrong answers whose kind we had not kept. Until that was explained it had to count as a bug.

It came back at the first try: 53 elections, 171 answers of `LOST`, and 115 wrong answers, of which the one that the report
quotes was a get of an older version. That is what a cut looks like to a benchmark that was not told to expect one. The logs
of the next run showed lanes that were 100 to 217 ms late. [Pulses](031-slower-not-leaderless.md) had a connection of their own,
but the same lanes had to send and answer them. So the losses were permitted, and needless.

## Options

- **Shorter rounds.** We had cut them twice already. A lane can still be late for reasons that no bound on its work
  covers, such as page faults or a wait for a core. Not built.
- **Refuse puts before a lane falls behind.** The window already does, but a follower's lane is filled by other nodes'
  puts. Not built.
- **A thread for the express letters alone.** It answers pulses, and sends them for a leader whose heartbeat is overdue.
  Built, in `6a681d3` and `7fc540e`.

| Offered, for 7 to 15 s | Elections before | After |
|---|---|---|
| 1,500,000 puts a second | 15, 53, 92, 155 | none in eight runs |
| 3,000,000 | | none in one, though it missed half of its requests |

A node also needs fewer connections: one express connection to each peer, where each lane had its own. A lane that is stuck
for good must not keep its shards, so pulses stand in for ten leases at most. Tests now stop a real node's lanes for five
leases, and for more than ten.

## What went wrong

- **It broke a promise, for an hour.** Two threads now call a replica, each with its own reading of the clock, and a late lane
  could [set a follower's promise back](006-bugs-found.md#ed-raft-a-late-lane-could-take-back-a-promise-and-leave-two-leaders-serving).
  We had thought about stale times only for the leader, where they are safe. A review found it. The simulator could not, until it
  was given [late threads](017-simulating-the-protocol-and-the-node.md#threads-that-are-late).
- The simulator's new fault asks for pulses after every input, and its runs went round in circles: each answer set off a
  round. The node asks only on a timer, but the rule belonged in `ed-raft`, which now pulses once a heartbeat at most.

## What is left

A lane that stalls while it holds a shard's lock stalls this thread too. And under gross overload a follower that has fallen
behind [may not catch up](023-independent-checks.md) until the load eases, since nothing slows writers for its sake. That was [mended later](049-catching-up-in-an-overload.md).
