# Heartbeats kept a sick leader

2027-01-09

Found by `edkv torture sick-leader --replicas 3 --puts 20000`, when [old failures were run again](1714-old-failures-run-again.md#a-sick-leader).

**How it showed.** A node whose links passed only small packets kept its 21 shards for up to 84 s, and they took no write. With links of 16 KiB a second the pause was 10 s. The promise is 3 s.

**Cause.** The node's heartbeats are small and have their own connection, so they kept every lease. A leader resigns only once a follower has met its challenge for as long as none did.
But the questions of 21 shards together blocked or swamped the control connection. A trace showed single reports seconds apart, while the leader's doubt grew between them. The tests had too few shards to show that.

**Fix.** The challenges of up to 24 shards are also sent beside the heartbeats, each once in two leases, and eight at a time. In three runs on a busy machine, the pauses were then 2.3 to 2.4 s with small packets, and 2.7 to 3.1 s with narrow links. Five at a time gave up to 3.5 s.
Giving up the lease when questions go unanswered would be simpler, but would lose puts when every link has the fault. With the copies, six such faults of 6 s on 64 shards lost none.

**Test.** `a_leader_of_many_shards_whose_links_pass_only_small_packets_is_replaced`. Without the fix, its 90 s run out. A first form with 64 shards on two threads passed without the fix.

**Cost.** While leaders challenge, the heartbeats' connection carries up to twelve more small messages a lease. No format changes.

**What is left.** Two of those runs just missed the 3 s with narrow links. Further shards wait for a place, so 192 shards took about 70 leases. One challenge for the whole node would need a new message. The simulator does not model the copies.
