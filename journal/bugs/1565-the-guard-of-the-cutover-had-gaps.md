# The guard of the cutover had gaps

**Found by** independent testing of the operator's tools.

**How it showed.** An import undid synced writes in a restored cluster, after every node was replaced, after a cutover on an earlier build or after a plain import, after a further import had failed, and when a repeat was running at the cutover.

**The cause.** A missing record counted as leave to write, and each run erased the record before it began.

**The fix.** A cluster with keys and no record is in use, and a restore records that its cluster is. Every import that exits with 0 leaves a record. Before the last import, that is a checksum of the keys without an expiry, since keys expire and leaders change between the two steps. After the last import, no run erases the record, and a run first compares without writing.

**The test.** Those of `import/cutover.rs`.

**The cost.** `--replace` or `--delete` into a cluster with other keys needs `--undo-later-writes`. So does a repeat of the last import that was killed after a write. A plain import that exits with 0, and the next one, each read edkv's keys once more.
