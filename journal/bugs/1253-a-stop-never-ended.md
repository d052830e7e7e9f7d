# A stop never ended

**Found by** independent testing of the core.

**How it showed.** A leader whose only follower had a hung disk still ran 200 s after SIGTERM. So did a node whose own disk hung.

**Causes.** The leader counted every byte that the follower read as progress, heartbeats and dropped entries too. The other node dropped its runtime, which waits for a task that is writing a small file.
By reading, a lease under 200 ms also made a stop give up before the documented 10 s.

**Fix.** Bytes count only while the follower [stores](../1250-a-replica-is-judged-by-its-flushes.md) and is not busy. The runtime is not waited for. The limit has no ceiling in leases.

**Tests.** `a_stop_gives_up_when_the_only_follower_stores_nothing`, `a_node_whose_own_disk_hangs_exits_at_a_stop`, `a_short_lease_does_not_make_a_stop_give_up_sooner`.

**Cost.** None known.
