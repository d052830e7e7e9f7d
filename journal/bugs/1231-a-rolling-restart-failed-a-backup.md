# A rolling restart failed a backup

**Found by** independent testing of the operator's tools.

**How it showed.** Two sources of one large shard were restarted in turn, and the backup exited with 1.

**The cause.** The time of an interrupted copy counted as time without progress, so two such rounds used up the command's patience.

**The fix.** A lost copy restarts the wait, up to the ten that a shard may lose. Each copy also begins from the latest status, so that a frozen node no longer costs a timeout for each shard. That part was not measured.

**The test.** `a_backup_outlasts_a_restart_of_each_source_in_turn`.

**The cost.** A backup whose copies all fail takes longer to give up.
