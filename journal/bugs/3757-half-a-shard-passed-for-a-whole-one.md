# Half a shard passed for a whole one

2027-01-10

**Found by** independent testing of recoveries. The file that 0.1.0 sets aside for the lower half of a forgotten split names no slots, and was restored as the whole shard.

**Cause.** A file without slots was judged by its shard's number alone. `edkv recover --from` had the same fault.

**Fix.** Such a file is in doubt, unless a manifest lists it, or it has the name that `edkv backup` gives. `edkv init` then needs `--allow-missing-shards`, and `--verify` exits with 7. `edkv recover` refuses it if there has been a refounding since its history began, since only a refounding forgets a split. The keys prove nothing: `edkv split --isolate` can cut a single slot off.

**Cost.** Whole shards that 0.1.0 set aside need the flag too. `edkv recover` has no such flag, so they reach it only by way of a restore and a new backup. A file that is renamed to `shard-00000.backup` still passes.

**Tests.** `half_a_shard_that_an_earlier_release_set_aside_is_no_whole_backup`, which was an expected failure, and `a_half_that_an_earlier_release_set_aside_recovers_no_shard`.
