# The worst bugs' fixes, checked

2027-01-10

The pages from bugs/3480 to bugs/3665 have the fixes. This page has what they cost together, and the runs that no single page has.

## The cost to the main job

`8d84b748` and `f15506bc` took turns on an idle AMD EPYC of 32 cores. The host took at most 0.01 cores. No request was missed, and no answer was wrong.

    edkv bench --start --data /dev/shm --warm-up 2s --duration 20s

| | Before the fixes | After |
|---|---|---|
| Put p99, ms | 0.65, 0.64, 0.62 | 0.65, 0.62, 0.65 |
| Sync p99, ms | 11.6, 11.4, 11.3 | 11.5, 11.3, 11.4 |
| The nodes' cores | 3.72, 3.57, 3.59 | 3.87, 3.53, 3.81 |

The median of the cores is 6% higher, and the ranges overlap. That was not traced. The last fixes to recoveries and imports came later. No flood, and no run on a disk, was timed.

## Whole tiers

The machine was shared with builds and other clusters, at loads of 60 to 200 on 32 cores.

| Code | Tests | Failed |
|---|---|---|
| `8d84b748` | 990 end-to-end, ten at once on six cores | None |
| The same | The same again | One, which compares the program's commit with the checkout's. The checkout had moved during the run. |
| The same | 227 of `compat` | Socket.IO's sharded adapter: [bugs/3563](bugs/3563-socket-io-published-through-random-nodes.md) |
| The same | 84 of `slow` | A full disk with an increment: [bugs/3486](bugs/3486-a-full-disk-kept-a-spare-file.md) |
| The first merged fixes | `cargo test` | The server's layers, and an expected failure of the simulator whose seed had changed its course. [bugs/3460](bugs/3460-a-check-was-smaller-than-what-blocked-the-link.md) has since been fixed. The rule of seven files for a type failed apart from that run. |
| `6d3056b0` | All of `.ci/run` | Torture's `restore` with five replicas: [bugs/3488](bugs/3488-a-restore-in-torture-kept-a-quorum.md) |

So no tier has yet passed three rounds in a row on one build. The simulator's drawn seeds passed at `6d3056b0`, and again with every fix.

## With every fix

- The cases that first showed seventeen of the bugs are right, in one run each.
- The four samples of stored data open whole.
- Torture's `upgrade` and `upgrade-crashes` pass from 0.1.0, in their short form with three replicas. None of 23,585 charges lacked its record.

## Independent testing

Three testers of the code before the fixes made 16 distinct finds. One of them judged 157 promises by records of clients' requests, and saw no confirmed data lost there.
Seven more read the fixes and tried to break them. Each of the seven found something, and several finds were regressions. So the fixes of recoveries, imports and budgets each took a second or third round.
Nobody has tried to break the second fixes of standbys, of the Python client or of users, the third of the import, or those of full disks.

## Changed tests that a second reader found looser

| Test | What it no longer shows |
|---|---|
| `seeds_drawn_from_the_sources_pass` | An outage of 15 to 55 leases on a choked link, which is [an open bug](bugs/3596-a-link-too-narrow-for-a-release.md) |
| The simulator's bound on outages | A term may now have two excused waits, and not one |
| The simulator's comparison of logs | A cluster that gives out again the number of a child which it had inherited. The check of their epochs still runs. |
| `a_sync_reports_no_old_loss_of_a_relative_after_a_clean_restart` | That followers hear of a relative's cut by themselves |
| `a_standby_keeps_up_with_busy_keys…`, which is itself new | That a busy list of 1.8 MB is copied before the cut-over |
