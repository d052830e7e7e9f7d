# A feed gave old changes after a recovered child's snapshot

2027-01-09

Found by independent testing of a billing service during splits.

**How it showed.** A consumer with a position from before a split got the child's snapshot with a fare of 12.50, and then the parent's old change to 10.00.

**Cause.** The reader asked the child which streams it had been in, and a recovered child has forgotten them.

**Fix.** A shard without a cursor gets no snapshot until [each older stream has said which slots it covers](../1130-which-slots-a-stream-covers.md).
A feed that names only the child could leave the same overlap in its position, for a later feed of more shards. The child's snapshot now takes the parent's old cursor out.

**Test.** `a_recovered_childs_snapshot_follows_its_parents_old_changes` and `a_childs_snapshot_takes_an_unfollowed_parents_old_cursor_out_of_the_position`. `pythons_feeds_cover_their_slots_after_splits_restores_and_recoveries` makes the same checks of both Python clients.

**Cost.** A shard that the position lacks waits for its first snapshot while a shard with a lower number and a cursor is down.
