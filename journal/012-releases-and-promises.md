# Releases, and the promises that they void

2027-01-04

A release says that a term is over and where it ended. It lets voters out of their promises, and lets the next leader
call the epoch whole. These choices about it were made by reasoning: none was measured, and no alternative was built.
Scripts named here are under `crates/ed-raft/tests/scripts`.

## No release voids the promise made at a start

A replica that starts has forgotten any promise, so it votes for nobody for a lease. It is tempting to book that promise
to its stored term, so that a release of that term frees it. But heartbeats are answered without waiting for the disk.
The replica may have been holding up the lease of a later term that it never stored, and a release of the stored term
says nothing about that one. (`handover/no_release_voids_the_promise_made_at_a_start`)

The price is that a replica is no use in a handover for its first lease, which matters in a rolling restart. Its answers
say so, and the leader waits rather than begin a handover that would turn into an election.
(`handover/a_leader_hands_over_only_to_a_member_that_is_ready`)

## Every leader that steps down releases

A cut fails syncs, so needless ones cost the users something. A leader that steps down knows exactly where its term
ended, whatever the reason, so it always releases to itself. If it wins again after a short partition, the epoch is
whole. (`handover/a_leader_that_is_elected_again_has_lost_nothing`)

One that gives up for want of a quorum also tells its followers. That helps when it can speak but not hear: they need
not wait out another lease, and one that has the whole log can call the epoch whole.
(`elections/a_leader_that_hears_no_quorum_steps_down_and_frees_its_followers`)

The release is stored with the term and vote, so that a group that was stopped in good order starts again without a
cut. It is a fact about the past, so an old copy of it is never wrong.
(`handover/a_group_that_is_stopped_in_good_order_starts_again_without_a_cut`)

## The release travels behind the last entries

The leader could stop serving, wait to hear that its successor has everything, and only then release. That is a round
trip and a flush during which nobody serves. Instead the release goes as soon as the last entry has been *sent*, and
the successor acts on it only if its log ends just there. If entries were lost, they are sent again, and the release is
repeated with every round. If the leader dies first, the epoch is cut, as it would have been anyway.
(`handover/a_handover_loses_nothing_and_takes_no_time`,
`handover/an_epoch_is_whole_only_if_the_log_ends_where_the_release_says`)

The successor may then campaign with entries that it has not flushed. That is safe: like any leader, it counts only for
what is on its disk, and its claim that the epoch was whole commits only behind those entries.

## A wrong guess

We took a release to be harmless to pass on, being only a fact. But it is a fact about one history, and does not name
it. See [the bug](006-bugs-found.md#ed-raft-a-release-from-another-history-could-void-a-promise).
