# The old failures, run again

2027-01-09

Earlier checks had left these unexplained. We ran them again with [a proxy that keeps up](1710-the-proxy-excused-too-much.md), on five cores of a busy machine.

| Failure | What we ran | Outcome |
|---|---|---|
| Splits with moves or wipes ended with no shard serving | Nine such scenarios with three and five replicas, with seed 17100002 | All 18 were kept. [Elections that starve each other](1712-elections-starved-each-other.md) fit, and are fixed. |
| An undrain did not end | `split-mix-moves-5` with its seed, 971510060, twice | Both ended. An undrain did fail during those elections. |
| Five replicas confirmed nothing for 8 s | `racing-moves-5` with seed 762540443 | **It repeated,** for 18 s: the same elections. Two runs with the fix were kept, on less crowded cores. |
| No shard served after moves | `racing-moves-5` with seed 547824935, `mix-moves-5` with 60602 and 949812406 | Kept |
| Leaders stepped down after an init | Eight nodes with 64 shards on one core | The same elections. We did not run 2,048 shards. |
| Calls failed in splits on starved nodes | A split beside one slow disk | [Fixed](1713-a-split-paused-its-shard-in-vain.md) |
| Healing took 19 s | `long-lease-3`, with five seeds | **Explained,** below. `backup-3` with seed 949812406 healed in 0.9 s. |
| A sick leader's shards did not serve for 90 s | `edkv torture sick-leader --replicas 3 --puts 20000` | **It repeated,** below |
| A clean stop lost 160 puts | `slow-handovers-5` with seed 728923 | Nothing was lost. But **a change of home did not end,** below. |
| A node died of `SIGABRT` | `sick-disk-3` with seed 547824935 | Kept |
| Healthy nodes went unready | 18 nodes with 138 shards, and one zone dead for 20 s | The other 12 stayed ready. A node is unready by design while any shard is down. |
| An epoch was cut in a change of home under a flood | `shards_go_to_a_new_home_while_a_flood_fills_every_link`, once | Passed |
| [A test of full memory failed 2 runs of 208](1087-a-follower-did-not-say-that-it-lacked-memory.md) | That test, six times | Passed, which is too few to tell |
| [A test found 19 jobs of 20](620-two-failures-of-a-whole-run.md) | That test, 30 times | Passed |

## Healing that takes 19 s

The scenario raises the lease to 20 s, lowers it, and then replaces a follower's disk. With seed 61583 that node also leads a third of the shards, and dies with its watchdog.
Their followers had granted it 20 s, and waited that long. The other four seeds put every home on one node, which stayed up.

The wait keeps a promise to a leader that may only be cut off, so it stays. The page on settings now says so.

## A sick leader

With links that pass only small packets, the leader kept its shards for 57 to 84 s, against a promise of 3 s. With very narrow links the pause was 10.3 s. No promise about data was broken.
`8d601802` kept them for 48 s. A third run was taken over sooner, and the short form passed. The cause was not found here.

## A home behind a longer route

The round trip to the new home had just risen from about 6 to 60 ms, and its flushes took 30 ms. `edkv home` did not end in 45 s, and the lead moved once those faults had ended.
In two repeats the home was 4,000 and 9,000 entries behind after 8 s. A later build took 2.3 s, and `8d601802` took 3.6 and 5.9 s.

Flow control forgets a shortest round trip only while the new ones are steady, and until then takes the added delay for a queue. That may hold the home back, but it is not confirmed, and nothing was changed.
