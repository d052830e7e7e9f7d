# Seeds from the sources

2027-01-10

## The problem

The simulator drew 14,000 seeds from the commit's hash. A reworded message or a new journal page drew others, so a local pass said little about CI.
Ten files of property tests had no seed at all. The journal shows what that cost: CI was the first to meet the bugs
[1653](bugs/1653-a-disk-that-just-met-each-deadline.md), [1654](bugs/1654-a-quick-repair-moved-a-shard-with-no-leader.md), [1657](bugs/1657-a-late-election-prolonged-a-stop.md),
[1894](bugs/1894-late-probes-held-up-an-election.md), [1921](bugs/1921-a-repeated-link-test-passed-for-a-stall.md) and [1922](bugs/1922-a-stalled-write-counted-as-delivered.md) by a drawn seed, and
[1655](bugs/1655-a-directory-with-only-its-confirmed-end.md) and [1892](bugs/1892-a-damaged-end-passed-for-a-displaced-disk.md) by a random case.
Those failures looked like flaky tests, and each was a bug. So new cases must keep coming, but a tree's author must be able to meet them first.

## The options

| Option | Why not |
|---|---|
| One fixed seed, in `PROPTEST_RNG_SEED` | It needs no edit, but no new case would ever be tried. That is less strict than before. |
| Git's hash of `crates/` | It needs git, and misses uncommitted changes. |
| A hash of every Rust file | A fix to the command line or to a test would draw new seeds for the simulator, which runs neither. |
| **A hash of the package's `src/` and of the workspace's crates that it depends on** | Chosen. `edkv-seeds` reads the manifests, so no list can go out of date. |

The hash is a CRC, because the standard library's may change with the compiler. An edited comment in such a source still draws new seeds. Property tests that had a fixed seed keep it.

## Twenty more targets

Twenty targets had only fixed seeds, since nobody had swept them for long. Each now draws as many again.
We ran twice each one's count from seed 26,400,000,000, which is 7,532 seeds. None failed. They took 372 s on four cores, so CI gains about 12 minutes of one core.
The same sweep from 26,410,000,000, on a later commit, failed 792 seeds in six targets. All had one cause: the session now asks who leads a shard, and the simulator's node had only a stub for that. With the stub filled, 544 seeds of those targets passed.
The twelve property tests of `edkv-log` passed with four other seeds. These samples are too small to rule out [a rate of two in 182,560](1090-the-last-checks.md).

## What we left

- **Separate streams for faults, the network and clients.** A world's draws come from one generator today. Splitting it changes what every seed does, so each pinned seed would still pass, and no longer reach its bug.
  Each would have to be found again with its fix undone. That is work for a time when nobody else is changing the simulator.
- **Torture's load, and the choices of clients.** They draw from a generator for each thread, in an order that the kernel decides. A seed would fix their numbers and not the run. The record of a failed run is the evidence.
  The promises keep their fixed seed.
