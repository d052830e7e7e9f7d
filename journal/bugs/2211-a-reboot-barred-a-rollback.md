# A reboot barred a rollback

**Found by** a review of the rules for lost time, on real nodes. No release had the bug.

**How it showed.** A node that had rebooted did not start with the previous build, which could not read the file `clocks`.

**The cause.** A node had begun to keep the exchanges of an earlier boot. It saved them among the others, with `null` for their start.

**The fix.** They have a key of their own in the file, which the older build ignores.

**The test.** `a_reboot_saves_nothing_that_an_older_build_cannot_read`.

**The cost.** None.
