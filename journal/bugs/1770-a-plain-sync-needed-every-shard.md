# A plain client's sync needed every shard

2027-01-09

**Found by** independent testing of [the guard for prefixes](1505-an-unnamed-librarys-prefix.md), before any release had the fault.

**How it showed.** While another shard was down, a mark of an absent key took 2 s, and its sync timed out unless the key was stored by then. That hit clients with no name, and all libraries but three.
`shards_serve_through_reboots_once_a_node_that_is_down_has_been_written_off` had shown it, and its workload had been changed.

**Cause.** An absent key counted as a sign of a missing prefix.

**Fix.** A doubt needs a reason: the name of a library that has prefixes, or a connection that has marked `trip:1` and then used `app:trip:1`. The test has its old workload again.

**Tests.** That one, `a_plain_clients_sync_depends_only_on_its_keys_shard` and `a_mark_of_an_unnamed_library_covers_every_shard_once_it_has_shown_its_prefix`.

**Cost.** An unnamed library with a prefix can sync the wrong shard until its connection has shown the prefix. `a_mark_of_an_unnamed_library_covers_a_prefixed_key` is expected to fail again.

**The proof.** In one run, a plain client marks `k` on shard 0, and syncs. In the other, a library does the same, but reads `app:k` on shard 1's leader in between. That leader crashes in both.
The survivors have seen the same. To fail both would make a sync of shard 0 depend on every other shard, and the promises are per shard.

**A second reader.** The proof stands. Refusing in both runs would stop billing on sound shards for as long as any other shard is down.
