# Views of a replica, and fewer circles

2027-01-10

A review of `24a31d73` set three aims: under 60 public methods on `ed-raft`'s `Replica`, half as many circles of imports, and no circle among
the folders of `edkv-session`. The features of 0.2.0 then made the first two figures worse. These changes only move code. Nothing was timed.

| | `24a31d73` | Before | After |
|---|---|---|---|
| Public methods of `Replica` | 126 | 137 | 59 |
| The same, with those of its views | 126 | 137 | 144 |
| Circles | 27 | 30 | 13 |
| Files in those circles | 251 | 272 | 230 |
| Circles, by the stricter count | 32 | 35 | 22 |
| Folders of `edkv-session` in its one circle | all | all | all |
| Lines of `ed-raft`'s `replica.rs`, now `replica/mod.rs` | 906 | 982 | 504 |
| Lines of the core's `replica/serving.rs` | 748 | 868 | 755 |
| Lines of the core's `replica/mod.rs` | 630 | 702 | 623 |
| Lines of the store's `transaction/mod.rs` | 764 | 795 | 694 |
| Lines of the store's `store/mod.rs` | 567 | 669 | 600 |

## How they were counted

A method is a `pub fn` in an `impl Replica`.

A *circle* is a largest set of two or more files under `crates/*/src` that all reach each other by `use` lines. A name that is re-exported counts for the file
that defines it. Inline test modules are left out, and so are paths that appear in no `use`. A module's imports from its own children do not count, except in the stricter count.

The review did not record its method. We tried some dozens of variants on `24a31d73`, which gave 16 to 49, and kept the one that gave 27. So the match may be chance.

## The views

We had expected to find dead methods, and methods that only tests use. One was only for the simulator, and is now behind `test-hooks`. So the interface is hardly smaller, and only its
shape could change. Eighty-five methods moved, with their names and bodies, to seven views that borrow the replica. Three only read. Each of the other four is one job, with
its rules at the top of its file. The clearest is `Hints`, whose calls affect only who leads.

The other option was one `as_leader()`, which returns an `Option`. That would delete the test of the role from about forty methods. It would also change what each caller does as
a follower, so it was no mere move. It is still the better end.

## What was not done

- **The large circles.** The seventeen that went had two to six files each. Nine of those that remain have 8 to 63 files, and several are most of a crate.
- **The session's circle.** `Call` lends each command the state of every folder, and each folder keeps its state beside functions that take a `Call`. Breaking that means
  parting state from functions in most of 46 files, on the way of a put. One file does name the libraries: `libraries.rs`.
- **`serving.rs` and `transaction/mod.rs`.** `Shard` and `Transaction` each have methods in seven files, which is the most that `xtask/tests/structure.rs` allows. So only plain types
  could get new files, and the methods on watches joined `waiting.rs`. Reads from replicas should become a part that owns its state.

A search for runs of six repeated lines found no logic that the product's new code has twice: only lists of fields and of variants. One public function had no caller, and is gone.
