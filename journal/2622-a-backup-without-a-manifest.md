# A backup without a manifest, again

2027-01-10

## The problem

A backup of `8d601802` that has lost its `manifest.json` is restored without its users, on nodes without passwords, with only a warning. [Two attempts](bugs/2287-a-backup-passed-for-an-older-one.md) had tried to tell it from a backup of `5e345bc4`.
The plan was to stop telling them apart: any backup without a manifest needs `--allow-missing-users`.

## What we tried

| Rule | Result |
|---|---|
| Always ask for the flag | It would pass `a_backup_that_may_have_lost_its_users_needs_a_flag_where_the_nodes_have_no_passwords`. But the stored backups of `5e345bc4` and `89a44e3` have no manifest, and must restore with their old command. We tried the first of them, and it was refused. |
| Ask if the label's history is the cluster's id | We guessed that only cluster version 3 names a history after its init. The labels of all four stored backups have that. |
| Ask unless the files are of version 2 | The two old samples are of version 2, and the test's files of version 1. That fits the samples, and says nothing about users. |
| Have every new backup ask for its manifest | The test would pass, since it makes its backup with this build. But its files stand for those of `8d601802`, which stay as they are. Since 0.1.0, a backup that has users asks already. So this would only hide the bug. |

None was built. We tried the first by giving `edkv init` a password, which turns the same refusal on.

## The choice

Nothing changes, and the test stays an expected failure. The two rules contradict each other for files with the same bytes, and opening old data comes first.
The bug takes a backup of `8d601802` with users, none of them durable, no data of cluster version 3, a lost file, and new nodes without passwords.
It ends when a release may ask for a flag for the backups of `5e345bc4`.
