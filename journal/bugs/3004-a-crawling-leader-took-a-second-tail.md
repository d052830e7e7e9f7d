# A crawling leader took a second tail

2027-01-10

**Found by** the simulator's drawn seeds: `feed`, seed 281382788596306, broke the limit on an outage. It is the fault of [`node` seed 102340](../3060-stepping-aside-lands.md#two-failures-that-remain), and loses nothing.

**The cause.** The leader's link was a little wider than the crawl for which it resigns. One write took 35 leases. The rule of 32 leases did not apply, because two small writes had committed first. So the leader took a second tail, with another such write.

**The options.** We forced the trial of a sick leader, on links where the largest value takes 16 to 32 leases, and ran 3,000 seeds of `node`. They had 418 such trials.

| The leader finishes its tail, and resigns | Outages over the limit | The 45 overload tests |
|---|---|---|
| As before: after 32 leases, if nothing has committed | 9 | Pass |
| After 32 leases without a commit ([an earlier try](../3060-stepping-aside-lands.md#two-failures-that-remain)) | Not run | One has an election in an even overload |
| **Also after 32 leases, if no batch has arrived for a lease** | **3** | Pass |
| The same after 11 leases | 1 | Two have elections in an even overload |

**The test** is the script `an_earlier_commit_does_not_excuse_a_tail_that_crosses_slowly`, from the earlier try.

**Still open.** A first tail of 11 to 32 leases can be followed by a second. To a leader, that looks like an even overload on slow links. The seed that fails in every row has two sick nodes of five, and the second takes over from the first.
By these rates, about one set of CI's drawn seeds in ten will meet such an outage, where three did before.
