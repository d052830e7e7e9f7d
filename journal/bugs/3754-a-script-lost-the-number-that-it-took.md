# A script lost the number that it took

2027-01-10. The wait has since been [limited to 5 s](3921-a-script-outwaited-its-library.md).

**Found by** [the fix for pops by other names](3625-a-pop-by-another-name-lost-its-job.md), which left it open. In a stall of 3 s, a durable script that deleted a key and returned its value as a number got `UNKNOWN`.

**Cause.** The node judged by the reply, and took only a string for data. A script can return data in any form. A `MULTI` of `LLEN` and `DEL` has the same fault, and so have `BITFIELD` and `SETBIT`, which return the old bits.

**Fix.** All those wait as a pop does: any script, and any transaction with a read or a script. A write with an id still does not, since the id keeps its reply.

**Cost.** In a long stall their `UNKNOWN` comes at the end of the library's budget, and not after 2 s. Forwarding still goes by the names of pops, so a link that breaks between two nodes can still turn such a reply into `UNKNOWN`.

**Test.** Four more rows of `a_write_whose_reply_may_be_the_only_copy_of_its_data_outlasts_a_stall`, and one for a transaction that only writes.
