# `greedy` failed again on a starved machine

2027-01-05

## How it showed

At `0be2839f`, the short torture scenarios ran side by side on 16 cores, at a load average of about 95. `greedy` with three replicas failed, and the other 76 passed.
Of 134,347 ordinary calls, 1,214 ran out of time. The first was a put that was refused for 5 s, because the window was full. The five promises were kept, nothing was lost, and there was no election.

## The cause

The calls failed from 4 to 7 s, before any heavy command, and all but one on the five shards of a node that the greedy client does not use. In those seconds a get from memory took
up to 1.9 s, and the median was about 100 ms, against 1 ms later in the run. So the nodes had too little processor time, and their windows filled by age.
[The same](006-bugs-found.md#not-fixed-greedy-and-certificates-fail-when-the-nodes-get-too-little-processor-time) was seen before `89a44e3`. That none of the later fixes made it likelier is not shown.

At `f3d4f656`, on 20 cores at a load average of about 100, the form with five replicas failed. There 62 calls ran out of time, all on the greedy client's shard, while it stored its large values.
For the first 24 s, at least, syncs on every shard took a median of about the window's 250 ms.

## The fix

None. The test and its bounds are unchanged, and this is a known issue.
