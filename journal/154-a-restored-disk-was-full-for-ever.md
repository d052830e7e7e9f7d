# A restored disk was full for ever

2027-01-05

## How it showed

A cluster on disks of 64 MiB held 34 MiB of keys, and took puts. Restored from its own backup onto the same disks, it answered every put with `DISKFULL`, for good.

## The cause

A restore writes all the keys to the log, and no checkpoint. Two things then kept the log from being freed:

- The node took checkpoints only if there was room for all of them at once. It did not count the segments that the first ones would free.
- The restore ran no maintenance, so no next segment was ready, and all the keys went into one oversized segment.

## The fix

The node also asks whether the checkpoints fit one after another, oldest first, with each freed segment counted. A restore runs maintenance between its writes.

## The tests

`space::a_log_that_takes_over_half_of_the_disk_is_checkpointed_a_segment_at_a_time`, and `disk_space::a_backup_restores_onto_a_disk_as_small_as_the_one_that_held_it`.

## The cost

Puts wait for those checkpoints just after such a restore. Not measured.

## What is left

Two other ways to a full disk are open, and each has a test that is expected to fail.

- A full disk still takes changes of expiry. If no checkpoint fits, as after many `COPY`s, those use up the reserve, and then even `FLUSHALL` cannot be logged.
  A fix must tell the leaders that a replica takes only deletes, which the reports between replicas cannot yet say.
- Under a quota, the node forgets the limit as soon as one allocation succeeds, and so meets it again and again.
