# One report passed for a stall

2027-01-10

**Found by** `a_flood_loses_nothing_on_links_that_are_little_faster_than_a_crawl`, whose seed 44 lost two puts once [3590](3590-a-stall-went-unreported.md) had changed its course. Three hundred other seeds lost none.

**The cause.** A new leader's settle entry had crawled, which left it half a lease to judge its links. Its questions were queued, so each follower had reported only once.
A first report is only a total of bytes. The leader took the lack of a second for a lack of bytes, and gave up a tail that was moving.

**The fix.** A leader gives up its tail only once some voter has reported twice.

**A sibling** erred the other way, in `node` seed 35960001176. A follower repeats its last response after each report. One whose own connection was blocked thus delivered a response from before the stall, which passed for a moving queue.
The stuck leader got fourteen leases in place of eight. A response between a follower's first two reports now shows no progress.

**The tests** are that flood, unchanged, and that seed.

**The cost.** A stuck leader on trial may wait for one more report.
