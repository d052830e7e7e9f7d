# Three faults of the simulator

2027-01-10

**Found by** [a sweep](../3599-sweeps-before-the-release.md). Each seed is pinned.

| Seed | What was wrong | Now |
|---|---|---|
| `cluster` 35900200128 lacked a synced key | A lone replica lost its disk, rebooted, ran on the blank disk, and was given an old copy. Its marker was made after the loss, and had never seen the right disk. The run had no witnesses, so no node could tell that copy from the right disk. That is [a limit of the promises](../../docs/guide/promises.md#limits-of-the-fault-model), and [2325](2325-an-old-copy-of-a-lone-replica-led.md) foresaw the seed. Yet the simulator counted the loss as evident | A run without witnesses puts no old copy beside such a marker. Runs with witnesses still do |
| `memory` 35914400073 had an outage | A connection was blocked by a large message, but the first bytes of a later one were counted as received. The leader rightly took those for progress | Nothing crosses a blocked connection |
| `raft` 35920502445 had an outage | The check excuses one tail of each leader on a narrow link. A second sick leader was elected late, and its settle entry was taken for that tail | A leader's one tail is its first after it has settled. The wait for the settle entry is excused as before |
