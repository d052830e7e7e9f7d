# A damaged end passed for a displaced disk

**Found by** CI, in a random case of `a_crash_at_any_step_of_a_repair_changes_nothing`. That case is now among the test's saved ones.

**How it showed.** After a power cut, a bit was flipped in a last frame that changed no group. The log lost no data, but began a new incarnation and reported no damage.

**The cause.** A disk counts as merely rebooted if the disks that displaced it stored only minor records. That rule also took in a log that was behind the marker of its own run.

**The fix.** The rule needs a marker of another run. A log that is behind its own marker has a known loss, as in `8d601802`. That loss spares the groups that were not written, so it costs only the repair at the start.
