# Quick tests, and CI in stages

2027-01-10

## The problem

The README's `cargo test --locked` took eight minutes on 32 cores. About 885 of its tests started real clusters. The target was ten minutes on four cores.

## The options

| Option | Why not |
|---|---|
| An `#[ignore]` on each end-to-end test | It means hundreds of edits, and each new test would join the quick ones unless its author knew better. |
| `required-features` on the program | Every command that names the program would need the feature, and `--all-targets` would silently skip it. |
| A package of its own | Only the package `edkv` is told where the program is, and has it built first. |
| **`test = false` on the program** | Chosen. `cargo test --test e2e NAME` still works. |

`test = false` also takes a program out of `--all-targets`, and so out of clippy. `bench = true` puts it back.
No list names the program in CI. `xtask` builds every test program, and asks Cargo which of them `cargo test` leaves out. All their tests that name no tier form the tier `e2e`.
Three new tests on real clusters stay among the quick ones: a lost leader, a crash of every node, and a reported loss.

`cargo test --locked` then took 3 minutes 50 s on four cores, after the build, while the machine's other cores were busy. Raft's scripts and searches took 80 s of that, and the log's tests 33 s.

## The stages

The first stage had four builds: the lints', the tests', the release's and the mutants'. The last two now happen in the last stage, which uses them.
We did not time either order, and do not expect the whole run to be shorter.

We found no way to shorten it that was certainly as strict. Running the simulator beside real clusters would save the most, but their leases need a quiet machine. Building the package `edkv` without optimisation would change the timing of the program under test.

## The commit in `--version`

A build script in `edkv` would rebuild all the package's tests at each commit. The crate `git-version` avoids that, but it answers for any repository that happens to surround the sources, and its licence is not on our list.
So a macro of twenty lines names the commit, and makes only the program depend on git's log. The program hands the commit to the server. Uncommitted changes do not show.

## Hooks for tests

`MemDisk`, `Versions::pretend` and `pretend_lookups_hang` are behind the feature `test-hooks`, and a lint checks that a release has none of it.
A default build still obeys `EDKV_PRETEND_VERSION`, because its `edkv torture upgrade` needs that.
