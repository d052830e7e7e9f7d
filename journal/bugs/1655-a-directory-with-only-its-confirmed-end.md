# A directory with only the file `confirmed` passed for a new one

**Found by** CI, in a property test of damage.

**How it showed.** The owner file and the only segment were deleted. The log opened as blank, and reported no loss. A blank log is a new incarnation too, so no vote was at risk.

**Cause.** The new file was not among those by which a directory counts as used.

**Fix.** It now is.

**Test.** `a_crash_at_any_step_of_a_repair_changes_nothing`, with its saved case.

**Cost.** None.
