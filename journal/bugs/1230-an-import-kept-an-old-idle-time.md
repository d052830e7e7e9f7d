# An import kept an old idle time

**Found by** independent testing of the operator's tools.

**How it showed.** A worker renewed its claim between the two imports. edkv kept the idle time of the first, and gave the job to a second worker.

**The cause.** Two readings of an idle time always differ, so the comparison of streams left it out.

**The fix.** A reading is a range, as wide as its call was long. A copy differs if it has been idle for 250 ms longer than the source, or for 10 s less. The second bound is wide because a slow write makes a copy look younger.

**The test.** `a_claim_that_was_renewed_or_given_up_between_two_imports_is_copied`.

**The cost.** Such a stream is copied again whole.
