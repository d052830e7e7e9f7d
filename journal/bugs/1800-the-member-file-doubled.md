# The member file doubled every two seconds

**Found by** independent testing of the lasting member file.

**How it showed.** A node could not write in its `--state-dir`, as under our compose file, our manifests, or the `edkv.service` of `8d601802`. Its member file in tmpfs had 2 MB after 27 s, and was still doubling. That would fill the memory within about a minute.

**The cause.** An empty lasting copy was to get the other copy's lines. But the lines were added to both copies, and the node tried again at each save.

**The fix.** Each copy is compared and written by itself.

**The test.** `the_copy_in_memory_does_not_grow_while_the_other_cannot_be_written`.

**The cost.** None.
