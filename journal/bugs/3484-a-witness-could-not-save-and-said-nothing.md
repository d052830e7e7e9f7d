# A witness could not save, and said nothing

2027-01-10

**Found by** a review of the design, on 0.1.0, with a directory in the way of the file's draft.

**How it showed.** The log had no line, and the status was healthy. Old copies of a shard's disks then passed for current, although that witness answered.

**The cause.** Every caller dropped the result of saving the small files, since "the log thread reports a disk that has failed". It does not report one file that cannot be written.

**The fix.** The function that saves them reports a failure in the log and in the status, and is tried again after 200 ms. That covers the sightings, the clocks, the watchwords and the silences.
The node goes on serving: it still knows its sightings until it stops, and a witness is only a second line of defence.

**The test** is `a_witness_that_cannot_save_its_sightings_says_so_until_it_can`.

**The cost.** None while saves succeed.
