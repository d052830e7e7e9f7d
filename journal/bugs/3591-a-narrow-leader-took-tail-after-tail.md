# A leader on a narrow link took tail after tail

2027-01-10

**Found by** [a sweep of the simulator](../3599-sweeps-before-the-release.md): `memory`, seed 35910900060. It is what [3004](3004-a-crawling-leader-took-a-second-tail.md) left open, and loses nothing.

**The cause.** The link carried 620 kB a second, which is over a crawl. Each write took 30 leases, which is under the 32 after which any leader leaves. So the leader stayed, and paused its shard for 6 s at each write.

**The fix.** A leader finishes its tail and resigns once an entry has waited for ten leases, if under 790 kB a second has reached its voters throughout the inquiry. As for a crawl, a follower must first pass a link check.

The rate lies between the simulator's sick links, of up to 655 kB a second, and the even overloads that must cause no election, from 1 MB a second. It moves a threshold, and does not tell the two cases apart.
A timed check by the followers could, but [any measurement can be fooled by a burst](../2580-only-a-lack-of-progress.md). So the known issue stays for links of about 1 MB a second.

**The tests** are the script `a_leader_on_a_narrow_link_resigns_after_one_long_tail`, and the seed.
The known issue's test began with a second without bytes, which brought its mean under the new rate. Its bytes now arrive evenly, at the same 1 MB a second.

**The cost.** An even overload on links of 260 to 790 kB a second can now have elections, which lose nothing.
