# Two replaced machines booted again, and passed for a power cut

2027-01-05

## How it showed

By reading, and then in a script. It is [the return of two replaced machines](181-replaced-machines-returned.md), but with a reboot, which is how a dead machine usually comes back.
With a lagging third replica, they elected a leader or confirmed a deposed one, and a synced put was gone. We had filed this under [a majority of old disks](163-a-majority-of-old-disks.md), which has no fix.
But that argument does not apply: the third replica holds both replacements' admissions.

## The cause

A reboot gave a wholly new incarnation, so nothing told the old disk from its replacement after a reboot.

## The fix

Twenty-four high bits of an incarnation are its *lineage*. A reboot keeps them, and an empty or damaged disk draws new ones. An unverified voter whose latest admission is of another lineage counts as a loss.
A leader does not admit it until it has stored that it is damaged, which it does on seeing that admission in its own log. Otherwise a deposed leader's admission would hide the loss.

The first version of this stopped a sample data directory, whose replica an earlier build had stored unverified: its random bits passed for another lineage. So an incarnation with a lineage now begins with a fixed byte.
With sixteen bits, `returns` 7013044 then lost a synced put, when a replacement drew the lineage of the group's first disks. No replacement draws that one now.

## The test

The script `data_loss/replaced_machines_that_boot_again_count_as_lost`, which fails without the fix. The simulator's `returns` now reboots half of the machines that return. It catches the seeded bug `keep-the-lineage-of-a-lost-disk`.

## The cost

No encoding changed. Two incarnations of one disk now differ in 32 random bits in place of 64. One later replacement in 16 million draws a predecessor's lineage, and that disk then passes for an old copy, as all did before.
So does a machine that returns with no reboot, is admitted again by a deposed leader, and reboots before it is verified.

A shard of three now stops if two replaced disks are put back at once, even if the third replica is current. Disks that were replaced under an earlier build have no lineage. One in 256 of that build's incarnations begins with the fixed byte,
and such a replica may count as a loss if it is unverified at the upgrade. Nothing was measured.
