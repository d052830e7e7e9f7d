# A health probe that fitted in a burst

2027-01-05

## How it showed

Every node could send 5 MB a second, in bursts of up to 1 MiB, and one client put values of 256 KiB as fast as they were taken. Nothing failed, yet leaders resigned and lost acknowledged puts.

## The cause

A stalled leader must move half of what a follower could send, and that was judged by one probe of 256 KiB. The follower's link was idle, so the probe left in its burst,
and seemed to show over 8 MiB a second. The leader's link had long used up its burst.

## The fix

A follower that is asked to probe repeats the probe for one lease, at most eight times, and reports the latest. A repeat that is still under way counts with its time so far.
One that does not pass in time takes back the earlier pass.

The alternative was never to give up a tail that still moves. A leader whose own link is narrow would then stop its shard for as long as its window takes to cross,
[7 s and more](071-replacing-a-stalled-leader.md), beside two healthy followers. That was not built.

## The tests

The script `a_probe_that_fits_in_a_burst_does_not_make_the_leader_seem_slow`. On real processes behind a shaping proxy, the load above now loses no put, and no leader resigns.
The overload scenario `short-bursts` has elections without the repeats, and none with them.

## What it costs

While its leader is stalled, a follower sends each peer up to 2 MiB in every five leases, where it sent 256 KiB, and flushes as often. A probe that takes a lease is not repeated.
No message has changed.

## What is left

A burst that holds all the repeats, over 2 MiB for each peer, still makes a follower seem quicker than it is. No probe of a bounded size can tell such a link from a fast one.
With bursts of 16 MiB, the load above lost 62 of 270 acknowledged puts on real processes. `an_overload_on_equal_links_with_long_bursts_causes_no_election` is expected to fail.

Narrower links fail with short bursts or none. In the simulator, 4 MB a second with bursts of 1 MB had elections in four seeds of six, and 3 MB a second without bursts in all six, with or without the repeats.
At 2 MB a second, what two connections have in flight takes longer than a lease, and lease probes wait in the same queue. Leaders then lose their terms without resigning.
`an_overload_on_equal_links_with_long_queues_causes_no_election` is expected to fail.
