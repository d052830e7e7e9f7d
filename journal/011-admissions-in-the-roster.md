# Admissions live in the roster

2027-01-04

## The problem

A replica with a doubtful disk takes a new incarnation, and counts again once a leader has admitted it. The first idea
was that each replica says whether it is proved, and is believed. But suppose that b's machine is replaced, the new b
is admitted, and a put becomes durable on a and the new b. The old machine was only switched out of the network, so it
can come back with its disk and its witness, honestly saying that it is proved. With c, it would be a majority that
has never seen the put.

This was decided by reasoning. Nothing was measured, and only the chosen option was built.

## Options

1. **Believe the sender.** Fails as above.
2. **Keep each member's latest incarnation in the log, and count only that.** This stops the old machine, until a
   leader meets it and admits it again. Then the roster names it and it still says that it is proved, on the strength
   of its *first* admission. It would count at once, even towards committing its own new admission, while votes of the
   incarnation in between may still be on their way.
3. **Keep the incarnation and the index of its admission, and have `Proved` name an index.** A word counts only if both
   match. Chosen. It costs one index in each message.

The roster that counts is the latest in the log, committed or not, so a predecessor stops counting the moment that the
admission is appended. A candidate too far behind to hold the admission might still count the old machine; but the
admission committed on a quorum without it, and one of those will refuse that candidate.

An admission is written as a whole roster. That makes it the same kind of entry as a change of members, so there is one
thing to undo at a truncation and one thing to keep in a snapshot.

## One incarnation for each replica, not each node

All the groups on a node share a disk and a witness, so they could have shared an incarnation. But a replica can be
removed from a node, have its log deleted, and be added there again while the node runs on. Replaying the log, it
would come to the old admission of its own incarnation, take itself for proved, and count with a log that it had
forgotten. So the node supplies only the evidence (`Boot::disk_incarnation`), and each replica draws its own name.

## What holds it

Under `crates/ed-raft/tests/scripts`:

- `disks/a_superseded_incarnation_does_not_count_though_it_has_its_witness` fails with option 1.
- `disks/an_incarnation_that_is_admitted_again_counts_only_once_that_commits` fails with option 2.
- `disks/an_admission_defeats_the_votes_of_the_old_incarnation`
- `members/a_member_that_is_added_again_must_be_admitted_again`

## What it does not cover

A machine that is rolled back with its witness, when no later incarnation has been admitted, is indistinguishable from
a plain restart.
