# Counting only the least time

2027-01-10

## The problem

Keys expire by [the majority's clock](075-expiry-by-the-majoritys-clock.md), so [three faults of most clocks](2004-what-the-clocks-cannot-show.md) delete keys early: a small step of every clock, and a boot with clocks ahead, with or without a steady clock beside it.
The proposed rule was to count only the least time that is known to have passed, so that keys expire never early, but sometimes late.

We would keep it if it passed those three tests with no more code, and if a thousand failovers and restarts made no key a second late. Absolute deadlines had to go on agreeing with a right clock, and a long power cut had to expire logins.

## What we built

`b39c17da`, "Attempt to count only the least time that is known to have passed". `6e6491e4` removes it.

- Each replica keeps the shard's time as its wall clock less a *lag*, which absorbs every step of that clock.
- A leader's time falls back whenever it has passed a majority's, and followers take their leader's time. No time that is given up is made good.
- A leader that has just started takes the time of a replica that has not, or else the earliest of all.
- The log holds how far most wall clocks are ahead of the shard's time, in a new effect. `EXAT` and `EXPIRETIME` are converted by that.

The proposal logged the time itself, and had each successor resume from it. We logged only the lag, since every failover would otherwise lose the age of the last entry, and an idle shard would have to keep writing.
With right clocks the lag stays zero, so nothing is lost at all.

## The numbers

The first six rows are from `edkv-core`'s tests of replicas, whose network takes no time. All but the first of those are now `lateness.rs`.

| | The majority's clock | The least time |
|---|---|---|
| The three tests | Fail | **Pass** |
| A thousand failovers and restarts, with right clocks | 0 ms late | 0 ms late |
| The same, with one clock 100 ms behind, 2 h behind, or wavering by 20 ms | Not late | 100, 27 and 0 ms late |
| One machine's clocks run 1% slow for ten minutes, while another is down | 0 ms late | **6,051 ms late, for good** |
| A power cut of 2 h, in which one clock stands still | A login of 1 h has expired | **It is still valid** |
| Two clocks jump 2 h ahead, and a client with a right clock sends `PXAT` for 1 h later | The key is kept | **It is deleted at once** |
| The simulator's `node`: seeds that break the rule of expiry | 0 of 6,000 | 2 of 300 |
| `clock-steps` | 0 of 6,000 | 100 of 300 |
| `clock-jumps` | 0 of 8,000 | 163 of 300 |
| Lines of product | | 233 added, 915 removed |

Of the 68 tests of clocks, 22 failed. Most of those expect a refusal that the rule has no need of, or read its time as a wall clock's. But in at least two, one machine's jump expired keys early.

## Why we did not keep it

It met the three bars that we had set, and we had guessed wrong about one: we expected it to need more code. It failed the conditions beside them.

- **It moves harm from a majority's faults to a minority's.** One clock that stood still in a power cut looks just like the one right clock of `clocks_that_boot_wrong_together_expire_nothing_early`. Any rule that passes that test keeps logins alive after such a cut.
  A clock with a dead battery is one machine's fault, which edkv must survive. We judged that likelier than most machines booting ahead together, but have no figures on it.
- **It is still sometimes early.** An absolute deadline must be converted by some wall clock. If that is the majority's, a jump of most clocks deletes such a key at once, where today it is kept.
  To doubt the majority there needs the tracking of steps and the refusals that the rule was meant to delete. That is reasoning: we did not build it.

## What this does not show

The simulator's failures are faults of this attempt, and no proof against the rule. In `clock-steps`, those that we read were early by 1 or 2 ms. In `clock-jumps` a leader's own jump reached the shard's time, and we did not find out how.

The attempt is also unfinished. It converts no deadline in a backup, a feed or a stream, remembers no clock's own error across a reboot, and has no mixed cluster. Each would add to its lines.
Someone who values the three cases above the two new ones could start from that commit.

The three cases are now [limits of the fault model](../docs/guide/promises.md#synced-puts-can-be-lost).
