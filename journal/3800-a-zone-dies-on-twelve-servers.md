# A zone dies and returns, on twelve servers

2027-01-10

## The question

Twelve servers of eight cores are in three zones, 4, 6 and 8 ms apart. They hold 100 million keys in 408 shards, which is 25 million a server, and take 1 million puts, 2 million gets and 4,000 syncs a second.
A zone dies at that peak, and returns 20 s later.

1. How long does each phase take, for half, 90% and the last of the shards or machines? The phases are noticing, electing, settling, clients finding the leader, loading, catching up, and going home.
2. What do the machines do meanwhile, and why are the last ones last?
3. What do the other shards' put and sync p99 do, second by second, beside their calm figures and a null server's?

One machine cannot answer this. There the last takeover takes 0.25 s, and [on separate machines](3020-where-the-time-goes.md) it has taken 5.5 and 11.7 s. Twelve servers are the fewest that have shown it.
