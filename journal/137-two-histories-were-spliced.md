# Records of two histories were spliced

2027-01-05

## How it showed

A node was started on an old copy of its directory by mistake. The right files were then copied over those that were there. The node never started again:
"a write that follows index 5 does not continue the stored log".

## The cause

The directory held segments of two copies that had gone different ways, with other records at the same positions. The scan saw two chains. It took the catalog from
the later, and then a group's records from whichever chain held the position that the catalog named. So a group got records that began in the middle of the other history.

## The fix

A group's records are taken from a chain only if that chain's own catalog has them begin at that position, after the same checkpoint.

## The test

`marker::records_of_two_histories_are_never_spliced`, which fails within ten random cases without the fix.

## The cost

Records in a piece of log between two holes, with no copy of the catalog in it, are no longer used. They stay in the files that are set aside.

## What is left

If a majority is started on old copies, and the right disks are then put back, the shards still wait for an operator. The start on the old copy overwrites the marker, which
then names a run that the right disk has never heard of. The marker would have to keep its earlier record for as long as that run has confirmed nothing,
and only the replicas know when that ends. We have not built that. `the_right_disk_is_no_loss_after_an_idle_start_on_an_old_copy` is expected to fail.
