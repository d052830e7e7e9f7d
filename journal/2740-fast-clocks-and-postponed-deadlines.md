# Fast clocks, postponed deadlines and a dead relative

2027-01-10

Only the options in bold were built. The others were reasoned.

## A clock that runs fast

The check for [lost time](bugs/2000-one-boot-clock-restarted-every-peer.md) allowed half a second and 1%. A clock that was 3% fast restarted every peer after 25 s apart.

| Option | Verdict |
|---|---|
| Allow a tenth, as a lease does | One constant. But after ten minutes apart, sound clocks would overlook a restore that lost 60 s, and not 6.5 s. That risks synced puts to save unsynced ones |
| Let a majority outvote the clock | Tried earlier. Two restored machines cleared each other |
| Count only what the wall clock has counted too | It needs a time daemon that keeps up |
| **Measure the two rates at each exchange, and allow for them** | Sound clocks keep their 1%. A clock that is 10% fast stops nobody after 194 days apart |

Two exchanges give bounds on the rates, and the stored rates move only as far as those bounds force them. So a slow handshake changes nothing, and no baseline has to be kept. A node makes its first comparison after 4 s, however many peers it has.

A clock that changes while its node is away still [looks just like a restore of the others](bugs/2000-one-boot-clock-restarted-every-peer.md#what-the-clocks-cannot-show). That now has a test that is expected to fail.

## Deadlines around a paused leader

We looked for one rule in place of [the mending](2601-two-faults-of-one-machines-clocks.md#a-leader-that-is-paused-with-its-clocks), and found none that was small.

| Option | Verdict |
|---|---|
| Stamp no deadline until a follower has answered | A paused leader sees no sign of its pause, so every put with a lifetime would wait for a round trip |
| Log lifetimes, and let replicas settle them | They must all settle alike, so the time must be logged after the answer. Each deadline would need its entry's index until then, in the store and in a new format. This is the one that could close every hole |
| Followers keep the suspects too, and whoever leads mends | A follower whose process was paused sees the same old reports. It would postpone without need, unless it measured again first |
| Postpone only when the earliest time leaps | A jump then lengthens nothing. But keys are refused during the doubt, and expire early if the leader fails in it |
| **Close the mending's three holes** | Each change passes one of [the three tests](2670-a-second-reading-of-standbys-and-clocks.md#what-is-open) |

- **A handover.** The leader now looks at a message's clocks before the protocol sees it, and cancels a handover if they have leapt. That alone failed: a recent check of the successor's links let the leader release its term with no answer at all. If the uncommitted tail may set a deadline, the leader now asks again, and serves meanwhile. Asking for every tail was our first try, and broke `a_handover_loses_nothing_and_takes_no_time`.
- **A copy.** Before mending, one pass over the suspects follows members and fields to their new keys. To postpone all of a copy's elements would have been shorter, but makes old ones late.
- **A jump.** The leader remembers what it has postponed until the doubt ends, and then takes back what was needless. It leaves a ninth of the doubt's length for its own drift, and takes nothing back if its own clock has jumped, since that may have made up for a real pause.

Taking back is the only step that makes a deadline earlier, and it had a trap. `PEXPIREAT ... GT` would answer 0 because of the postponed deadline, and the key would then expire before the time that the client had named. So absolute deadlines are refused while anything may be taken back.

What is left is a leader that loses the lead before it knows: by a crash, a stop of most replicas, or a pause in the last round trip of a handover. A split's child has no suspects either. Two new tests are expected to fail for this.

None of it brings [the least time](2600-counting-only-the-least-time.md) nearer, so the three tests of clocks that are wrong together stand.

## A clock that was behind hid a jump

The sweep found an older early expiry, in seed 3076 of `clock-jumps`, with five replicas and two wrong clocks. A leader's boot clock jumped, and its bounds on the silent clocks jumped with it.
As we read the trace, the other wrong clock was behind, and kept the earliest time low. That passed for proof that nothing had jumped. Then that clock jumped too, and the earliest time rose by 35 minutes while the leader was still trusted.

Bounds from before a gap now need that proof each time that they are combined. The seed passes. No test of its own holds the case, since the tests of replicas have three voters.

## A relative that was down before the mark

`a_sync_reports_no_loss_for_a_relative_that_was_down_before_its_mark` still fails, and nothing was built.

Run 1: the relative's leader dies, and then the mark is given. Run 2: that leader is cut off, the mark is given, and the leader acknowledges a put and dies. The disks end alike, and run 2 must report a loss.

| Option | Verdict |
|---|---|
| The mark waits for the relative, or is refused | [Rejected before](2541-no-receipt-waits-for-a-relative.md): puts on the same connection would wait |
| The mark counts the cut in advance, on proof that the leader is dead | The epoch may yet end whole, by a release that this node has not seen. The count would then be one too high, and a sync would confirm across the next real cut |
| The receipt holds its time, and each cut the end of its leader's lease | Sound while clocks are right, but a receipt has no room, and a sync would rest on clocks. It also misses a mark within a lease of the crash, as in the test |

So this is a case of the general limit: after a crash, `LOST` means that a put may be lost.

## The proof was asked too often

Seed 7700032 of `recovery` then showed a leader that doubted the time by 131 ms, although every clock was right. A sleeping shard takes in its node's exchanges only now and then, and counts the time between as a gap. The exchange that ended such a gap had begun a round trip earlier, so it counted as a bound from before the gap.
A measurement now predates a gap only if it began more than the longest harmless gap before that gap's end. A later one cannot span a jump. Both seeds are pinned.
