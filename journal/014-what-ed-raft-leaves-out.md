# What ed-raft leaves out

2027-01-04

Raft libraries usually have five things that this one does not. Each was left out by reasoning: the alternatives were
not built, and nothing here was measured. Scripts named here are under `crates/ed-raft/tests/scripts`.

## A list of waiting syncs

The core could queue waiters and call them back. The host needs its own queue anyway, for the connections to answer,
and two queues can disagree, above all about a waiter whose term has ended. So a `Barrier` is a plain value (term,
index, round), and the host asks how it stands. The term inside it makes outliving that term impossible. Barriers of
one term pass in order, so a host need only look at the head of its queue.
(`sync/a_waiting_sync_does_not_outlive_its_term`, `sync/a_sync_waits_for_earlier_puts_and_not_for_later_ones`)

## A probing state

The usual leader sends a doubtful follower one message at a time until it finds where their logs meet, and only then
streams. Ours always streams, and rewinds when the follower complains; complaints about rounds before the rewind are
ignored. After a failover the logs nearly always meet at the end, so the settle entry goes at once. A wrong guess
wastes at most `in_flight_bytes`, and each complaint skips a whole term of the other log.
(`replication/lost_entries_are_sent_again_once`, `replication/a_follower_is_sent_only_so_much_that_it_has_not_flushed`)

## Reading the log back from disk

A follower that lags could be served from the leader's disk. That would need reads in a core that does no I/O, and an
index into a log that hundreds of groups share. Instead it gets a bounded buffer in memory, and after that a snapshot of
a state that is in memory anyway. (`snapshots/a_follower_that_is_a_little_behind_catches_up_from_memory`,
`snapshots/a_follower_that_is_far_behind_gets_a_snapshot`)

The cost is a whole snapshot for a follower that misses more than `buffer_bytes`, however large the shard. It also
makes it expensive to forget an entry too early, which we did at first: see
[the bug](006-bugs-found.md#ed-raft-a-leader-that-crashed-needed-a-whole-snapshot-for-want-of-one-entry).

## Uncommitted entries for learners

In plain Raft it does no harm for a learner to be ahead of every voter. Here it can. Its promotion may be in some log
without its knowing, and an election that needs every vote would then face the veto of a member that does not
campaign. A learner is sent committed entries only, and so is always a commit behind, which costs nothing: nobody waits
for it. (`members/a_learner_gets_only_committed_entries_and_has_no_say`)

## Joint consensus

Joint consensus swaps any number of members in one step. With our quorum rule it would mean two rosters, each with two
ways to agree, in every election, commit, lease and barrier. Moving a replica needs only add, promote and remove, so
voters change one at a time. The known flaw of that method, a change begun before the leader has committed in its own
term, cannot arise: only a settled leader begins one.
(`members/changes_go_one_at_a_time`, `members/a_replica_is_moved_without_a_cut`)

It has a cost that we saw only when writing the argument down. Going from two voters to three can commit on just one of
the original two. If that one's disk is then put back, the two agree unanimously under their old roster, and a single
bad disk has lost a synced put (`limits/one_old_disk_can_defeat_a_roster_of_two`). From three voters upwards, at least
two of the old roster hold each change. So a member is replaced by adding before removing.
