# Expiry by the majority's clock

2027-01-05

Partly superseded: a silent replica's clock no longer has a vote, and a leader now reports its doubt for `TIME`.

## The problem

A leader expired keys by its own wall clock. With one node 2 h ahead, a rolling restart erased 275 of 1,000 durable keys of
`EX 3600`. The other direction is as bad, and shows later: a leader 2 h behind logs deadlines that are already past for
its successor. No test had a wrong clock and an expiring key together.

## The options

Only the last was built. Each of the others fails a case that we could write down.

| Option | The case that it fails |
|---|---|
| A node with a wrong clock does not lead | A clock that jumps while leading. And it costs a handover, and puts that cross zones. |
| Each follower checks a logged delete against its own clock | The leader has already answered nil. Deadlines from a clock that is behind are not helped. |
| Time kept in the log, and advanced by the leader's monotonic clock | Keys do not age while the cluster is down, and `EXAT` needs a wall clock anyway. |
| The median of the clocks that followers last reported | A report is as old as its delay. In an overload both followers look seconds behind, and the leader's right clock is outvoted. |
| **The median, with bounds on each clock** | |

## The design

Every Raft message carries its sender's wall clock, its monotonic clock, and an echo of the receiver's last monotonic reading.
That is about 17 bytes, and no packet. The wall clock was read between the echoed time and the arrival, which bounds it as in
NTP. Bounds wider than a lease are dropped. A leader serves only with answers younger than a lease from a quorum, so it
then has bounds on a quorum's clocks.

- **Bounds are offsets from the monotonic clock.** So a leader whose own wall clock jumps is outvoted in the very next command.
- **Within its bounds, a clock is taken to agree with the leader's.** With right clocks the shard's time is the leader's own, and a
  test sees a key expire in the same millisecond as before.
- **The result is a range.** A new leader that has heard one of two followers, and disagrees with it, cannot tell who is wrong. Keys
  then expire by the earlier clock, and lifetimes count from the later one. `EXPIRE key 0` needed care: counted from the later
  clock, it would have kept the key for two hours.
- **A follower remembers its leader's clock.** After a failover that is the third vote, so a wrong clock and a dead leader usually leave
  no doubt.
- **A leader reports the corrected time.** So each follower knows its own skew, for `edkv status`, the metric and `TIME`. `TIME`
  matters because clients compute `EXAT` from it.

Clamping preserves order, so the median is worked out on the bounds when a report arrives. A command then does two clamps. We did
not measure that cost by itself.

## What we guessed wrong

- **We first intersected successive bounds, to narrow them.** Monotonic clocks drift, by 5% in the simulator, so the intersection can
  exclude the true time. The bounds now have a slack of an eighth of a lease.
- **That slack then let a wrong leader expire keys early by its width**, up to about 50 ms. Where another clock overrules the leader's,
  the far side of the bounds now counts, so the error is always late.
- **The simulator's check had to change.** It gave a late thread an old monotonic time with a fresh wall time, and expected the
  exact millisecond even with a monotonic clock at a thousandth of the true rate. A shard cannot tell either from a wall clock that
  has jumped. A late thread now gets both readings of one instant, and seeds with wild clocks do not check the moment of an expiry.
  That change exposed a flaw in the simulator's bare host, in 2 seeds of 20,000, which is mended.
- The simulator later found that [a silent follower's bounds drift](006-bugs-found.md#expiry-a-silent-followers-clock-drifted-and-a-key-expired-early).

## How we know

With the shortcut `expire-by-the-own-clock`, torture's `wrong-clocks` loses 31 of 128 durable keys with 3 replicas, and 32 with 5.
Without it, none. 28,000 seeds of the simulator's `node` broke neither `expiry` nor `history`.

## What is not mended

An error within the bounds, about 30 ms, is not seen. With one replica there is nobody to ask. A replica that is unreachable counts with its
last clock, even if that was wrong and has been corrected.
