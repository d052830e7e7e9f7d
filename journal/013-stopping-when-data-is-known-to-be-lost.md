# Stopping when data is known to be lost

2027-01-04

> **Superseded in part** by [One identity for a cluster](072-one-identity-for-a-cluster.md): founding.

## The problem

A unanimous election is safe because whoever holds a durable entry can refuse. If the two disks of three that held it
are wiped, nobody refuses, and the group would carry on without synced data and say nothing. That is beyond the promise,
which covers a minority; but the replicas *know* that their disks are empty, so the silence is avoidable.

The rule was decided by reasoning, not by measuring. Scripts named here are in `crates/ed-raft/tests/scripts/data_loss`.

## The rule

Beside *unproved* there are two statuses of known loss, `Empty` and `Damaged`. They are stored, and last through
reboots. A candidate that has its quorum still declines to lead if half or more of the voters have one. `Empty` is
excused while no voter knows of a commit, since that is what a founding looks like. `Damaged` never is.
(`a_majority_of_empty_disks_stops_the_group`, `damaged_disks_are_not_taken_for_a_new_group`)

At first only candidates counted. A leader now does too, since it may have been deposed by the very disks that have
forgotten it (`wiped_disks_do_not_confirm_a_deposed_leader`). The group stops even if the survivor happens to hold
everything, as it cannot know that it does.

## Half, or a majority?

In a roster of four, a commit needs three disks, so losing two would seem harmless. But a roster holds from the moment
that it is appended, and a roster of four follows one of three, under which two disks were enough. Asking which roster
each entry committed under would be exact. Counting half is one comparison, is the same thing for three and five, and
errs towards stopping. (`half_of_an_even_group_is_enough_to_stop_it`)

## When does a known loss end?

- **When the replica holds its admission.** This was built first, because the admission comes after everything that the
  old incarnation could have vouched for. It was wrong twice. The log might be held only in memory, and the change of
  status reached the disk before it did. And the admission might come from a deposed leader, whose log lacks later
  commits. Either way a second wiped disk then went unnoticed, and a synced put was lost in silence.
  (`a_disk_that_has_not_finished_catching_up_still_counts_as_lost`, `catching_up_from_a_deposed_leader_mends_nothing`)
- **When it is proved.** Chosen, in 6604a81. In a healthy group it comes a heartbeat and a flush or two later.
  (`losses_one_after_another_are_survived`, `a_replica_is_proved_only_once_its_disk_no_longer_says_lost`)

Proof alone would make the founding fragile. The first leader learns of the first commit before the others do. A crash
just then would leave one replica that knows of a commit and two that are still `Empty`: a wiped majority, to all
appearances, in a cluster that is seconds old. So a known loss also ends when a replica gets its own admission from a
leader that knows of no commit, and the first commit waits until it has ended for every voter.
(`a_crash_during_the_founding_is_no_loss`) Holding that leader's settle entry was thought to be enough, until the
simulator delivered one long after the founding. (`a_late_append_from_the_founding_mends_nothing`)

## What it misses

The check needs a survivor, or a disk that knows of its damage. `docs/protocol.md` lists the cases under its limits.

At first the survivor also had to know of a commit. One that was cut off in the first moments of a group's life took two
wiped disks for a founding, and a synced put was lost in silence. We had thought that it could not tell. But the first
commit needs every founder's disk, so a survivor does hold whatever that commit held. It only could not see, from its
log, whether the others had still been empty.

| Option | Why, or why not |
|---|---|
| Count as lost any empty voter whose admission is in the log | A power cut between an admission and its flush would stop a new group for good. |
| Serve nobody until every founder has stored a commit index | The next leader would need to know that this had happened, so it needs an entry anyway. |
| **An entry that says that no founder is empty any more, and that the first commit must include** | Chosen. It costs one entry and one round trip in a group's life. |

(`a_survivor_that_never_heard_of_a_commit_stops_the_group`) The simulator's disasters used to spare only a replica that
had been proved. They now spare any.
