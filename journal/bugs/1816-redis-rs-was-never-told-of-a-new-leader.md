# redis-rs was never told of a new leader

2027-01-09

Found by independent testing of [forwarding](../1530-forwarding-to-the-leader.md). No release had this bug.

- **How it showed.** Two tasks shared a client. After one shard's handover, a call to that shard got `ERR CLUSTERDOWN` whenever it arrived behind a write to another shard.
- **Cause.** The node withheld `MOVED` after any write, so that the library would not repeat that write. Only `MOVED` makes the library read the slots.
- **Fix.** A pipeline that redis-rs repeats has one slot. So the node withholds `MOVED` only if the last write was to the same shard, or to its parent.
- **Test.** `redis_rs_is_redirected_behind_another_call_s_write`
- **Cost.** None. The library's blocking `cluster_pipe` follows no `MOVED` at all, with the last release too.
