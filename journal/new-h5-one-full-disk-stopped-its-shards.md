# One full disk stopped every shard on its node

2027-01-05

## How it showed

With one of three disks full, every put got `DISKFULL`. Killing that node brought the puts back. And a follower that caught up on a small disk took every entry that its leaders had kept,
used up its reserve, and then waited for an operator even after the keys were deleted.

## The cause

[By design](068-living-within-the-disk.md): a leader refused growth while any voter reported a full disk, so that every replica could store every entry.

## The fix

A leader asks whether a majority of the voters have room and are storing the log. If so, it takes puts, sends a full follower only heartbeats, and hands over if it is full itself.
If not, it takes only deletes, as before, and sends those to full followers too.

A full node reports how much it can still take, and the leader decides what to send. A follower that dropped entries by itself would be sent them again in every round trip.
It gets entries only if its whole backlog fits. Otherwise the leader forgets them, and sends a snapshot once that fits.
[Storage](../docs/internals/storage.md#a-full-disk) has the rules. Commits are counted as before.

The first version let any smaller snapshot use the room that is kept for checkpoints, and several at once. One that is barely smaller logs far more than it frees.
Now only a snapshot that halves its shard may, and a full node takes one at a time. A backlog in flight is limited by the follower's disk window too.

The new test of one full disk then failed about once in twelve runs on two busy cores, for an older reason. A leader had taken 22 MiB of puts before it measured its smaller disk.
It checkpointed them from memory while their entries still waited for the log. The entries then never fitted, and the checkpoints could free nothing without them.
Now no checkpoint begins while the unflushed entries are over twice the log's credit. Only that race shows this: no test fails every time without the rule.

## The tests

`edkv-core`'s `disk_space` tests, `one_full_disk_shows_stops_no_put_and_catches_up_once_keys_are_deleted` and `a_full_follower_stops_growth_only_while_commits_need_it`.
The last two replace a test that asserted the refusal. Torture's `filling-disk` now expects no refusal while one disk is full.

## The cost

- A full follower falls behind, so new puts have one copy fewer, as with a dead node. If another replica then fails, syncs pause for five leases. They resume only if the backlog fits.
- When a leader's disk fills, its writes wait for one handover. With a leader whose every write failed, durable writes paused for 0.2 s on loopback.
- Forgetting entries for a full follower can make another lagging follower need a snapshot.
- A full node's report has three more fields. Speed was not measured.
