# A timed-out write of ioredis landed after a partition

2027-01-09

Found by independent testing of [the rule for refusals](../1190-a-refusal-stands-until-the-library-has-read-it.md). No release had this bug.

- **How it showed.** With an old map, ioredis sent a write to a follower that was cut off, and waited while the majority served. With a `commandTimeout` of 6 s, the write failed, and landed after the heal, over a later write that was synced.
- **Cause.** ioredis was held without limit, and follows `MOVED` even for a call that has timed out.
- **Fix.** After 5 s, a node that knows no leader sends ioredis to the last one, unless that has died. That alone shuffled a pipeline when every node was cut off: the first command was redirected, and came back behind the rest, which the node had not read. So a node now reads on behind a command that it has held for a second.
- **Test.** `a_follower_that_is_cut_off_sends_all_of_ioredis_s_waiting_commands_to_the_last_leader`
- **Cost.** If a majority is unreachable for over 5 s, ioredis is redirected again, perhaps to a dead machine. Without its recipe, it can then reorder calls: one of 18 pipelines was, with every node cut off for 8 s, and that run was not traced. A follower cannot tell that from being cut off alone. A held connection can take 256 KiB more.
