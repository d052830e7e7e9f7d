# Seven files for a type

8 January 2027

`Shard` had methods in twelve files, and `Leader` and `Placement` in ten each. Now each has seven, and a test in xtask holds that.

- The feed, handovers, both sides of a snapshot, and checkpoints became parts that own their state. The status and the replay take what they read.
- **A part decides, and the shard acts.** The feed returns the entry that it wants logged. Giving it a closure over the shard would have hidden nothing.
- Most parts need only the read-only `Gate`. A method that builds it borrows the whole shard, so the macro `gate!` borrows field by field.

96 traces of twelve simulator targets, 485,000 lines in all, were the same before and after. Speed was not measured. `Shard::serve` changed only where it refuses a write.

**Not done:** the simulator's `World` has methods in 19 files, and its `Cluster` in 22. The test names both as exceptions. It does not read `tests/`, where the core's `Group` has 13.
