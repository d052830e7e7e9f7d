# Tiers of tests

2027-01-05

## The problem

On a fresh Debian 12 machine the README's `cargo test --workspace` failed, for want of promtool, and the Redis libraries needed a
newer Node.js than Debian has. It ran for about six minutes on 32 cores. Five scripts ran the other checks, and the mutants took
nine of CI's fifteen minutes, because each was built after the last.

## Options

How a test says that it is not for `cargo test`. None was measured: they differ in what can go wrong.

| Option | For | Against |
|---|---|---|
| Return early if the program is missing | Nothing to set up | A skipped test looks like a passed one |
| A Cargo feature for each tier | Usual | Each tier builds the tests again, and `cargo test` does not show what it left out |
| A test program for each tier | No marks | A topic's tests are parted from their helpers, and each program is linked apart |
| Filters for cargo-nextest | Runs all programs at once | A second tool, and a list of names that goes stale when a test is renamed |
| **`#[ignore = "cargo xtask compat"]`** | One build. `cargo test` prints each test that it leaves out, with its command | The test harness does not list the reasons |

We chose the last. xtask learns each reason by asking the program for its ignored tests without `--ignored`, which runs none and prints
the reasons. An ignored test that names no tier is an error, so a test cannot fall out of every tier.

For Node.js, the npm registry has the program itself as a package, so `testing/compat/package.json` pins one. Older libraries that run
on Debian's version would have tested what no new user installs.

The mutants are built several at once, one job for every six cores, each job in its own copy of the source. They do not run beside the other
tiers: fault tests on a starved machine fail for reasons that teach nothing. The benchmark's scripts stay scripts, since they are the record of
how the published figures were made.

## Results

There were 815 tests before the change. Compared by name and program, each is still there, allowing for that day's renames. Of 819 afterwards,
`cargo test` ran 701, and left 59 to `torture`, 30 to `compat`, 23 to `slow`, 5 to `exhaustive` and 1 to `measure`. The last six were ignored before, too.

A fresh clone built and passed with `--offline`, and a `PATH` of only Cargo, rustc, rustdoc, `cc`, binutils, `sh`, `bash`, `taskset` and coreutils.
The tests ran for 151 s, 117 of them in the end-to-end tests, on 20 cores at a load average over 100. They were not timed on an idle machine.

The price: `cargo test` no longer runs the simulator's seeds or a torture scenario. A change to the protocol needs `cargo xtask slow`.
