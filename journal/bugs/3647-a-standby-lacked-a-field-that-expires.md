# A standby lacked a field that expires

2027-01-10.

**Found by** independent testing of [the fix for mixed versions](3642-a-standby-showed-keys-that-redis-never-had.md). A hash always had 50 fields with expiries, and its copy had 49 in 120 of 1,000 reads.

**Cause.** The expiries are read after the fields. A field that had been deleted in between was taken to have expired, and the field that replaced it was not seen.

**Fix.** While the source may take writes, such a read is dropped, and the next round tries again.

**Cost.** A hash that loses a field during every read keeps its older copy until the cut-over. The import names it.

**The test** is `a_hash_that_loses_a_field_before_its_expiries_are_read_keeps_its_older_copy`.
