# An import waited for room again and again

2027-01-10.

**Found by** a run of the import's tests. `an_import_that_does_not_fit_even_after_its_deletes_fails_and_keeps_what_the_source_has` took about 30 s or 60 s, and in 2 of about 15 runs over its limit of 90 s.

**Cause.** Each command that found no room [waited for 30 s of its own](257-an-imports-leftovers-filled-the-memory.md). The keys of a step report their errors in order, so a key that began late could hold back another's failure, and wait as long again.
That order was inferred from the times, and not observed.

**Fix.** Once one command has waited in vain, no other waits until the next delete.

**The test** is unchanged. It then passed 30 runs, which took 80 s at 15 at a time.
