# A restored stream gave an id again

**Found by** a review of the known issues.

**How it showed.** A reader that had kept an id of the old cluster could skip entries of the restored one, in two ways. The restore ended within a second of that id. Or the stream's last id was an explicit one with the highest sequence number, and both clusters went on with the same next id.

**The cause.** Ids can be a second ahead of the clock. `edkv recover` waited for that long, and `edkv init --from` did not. And a backup has no ceiling, so a restored shard took itself for one that had never given an id.

**The fix.** A restore waits for a second before it makes the cluster. A store that has loaded keys from a snapshot always takes its own band of sequence numbers.

**The test.** `a_restore_outlasts_the_time_by_which_a_lost_stream_id_can_be_ahead` and `no_restore_gives_the_id_after_the_highest_sequence_number_again`.

**The cost.** A second for each restore.
