# Changes cancelled in an import's checksum

**Found by** a review of the import's guard.

**How it showed.** A node lost its note of two writes that swapped the values of `fare:1099` and `fare:7431`. The next import took the cluster for unchanged, and undid both.

**The cause.** The checksum was a sum of each key's CRC-32. A CRC is linear, so a swap flips the same bits in both terms, and the sum stays if those bits differed. A random search found such a swap after some 2,800 tries.
The set of the terms also merged keys whose CRCs were equal, and the nodes' ids were summed in the same way.

**The fix.** Each key gets 64 bits of SipHash, and the sorted set of those is hashed again. So are the nodes' ids. The record keeps 32 bits of the result.

**The test.** `an_import_notices_that_two_values_were_swapped_unseen`.

**The cost.** The import keeps 8 bytes for each key while it takes the checksum, where it kept 4.
