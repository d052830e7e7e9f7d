# Unreadable files counted as missing

**Found by** reading, in a search for the siblings of [the upgrade's swallowed error](1220-an-old-meta-group-became-a-shard.md).

**How it showed.** It was not seen on real nodes. A node that a recovery had stopped would have served again if one read of its file `successor` had failed. A node would likewise have forgotten its sightings and its unlisted nodes.

**The cause.** `load_hint` took every error for a missing file. `edkv inspect` took a failed open for an absent or a sound file, `edkv backup` used `exists`, and the import took a malformed list of groups or pending entries for an empty one.

**The fix.** Each error is passed on. `edkv inspect --export` also flushes the directory above its own. The freshness marker still counts as missing if it cannot be read, since that is the same as a reboot.

**The test.** `a_small_file_that_cannot_be_read_is_not_taken_for_missing`. The cases in the command line have no tests of their own.

**The cost.** Such a start fails, and must be repeated.
