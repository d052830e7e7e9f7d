# A second reading of standbys and clocks

2027-01-10

A second reader, a model, read [the standby](2560-an-import-writes-to-a-standby.md) and [the fixes of one machine's clocks](2601-two-faults-of-one-machines-clocks.md), and tried to break them.

## What was fixed

**Two imports at once added a part of a hash.** Each import deletes every temporary key that it finds, and the other one goes on writing to its own. A count of the elements catches that, unless some of them expire, since the count had to allow for those.
A live cluster got 32,840 of 50,000 fields, and no later import would overwrite them. The bug is older than standbys, but `--only-missing` invites several teams to import at once.
Such a collection now begins with a marker, and is renamed only if removing the marker succeeds. Our first version gave every collection a marker. That would cost each a round trip, and a count is exact where nothing expires.

**A follower that went down at a pause outvoted the right clock.** If the third replica's last vote was still valid when the paused leader resumed, that vote and the leader's own made the last known time exact again.
When the vote ended, the live follower's right clock was ruled out. Lifetimes were then short by the whole pause until the third replica returned, and a lock of 5 s vanished at that return. The tests had brought the replica back before its vote ended.
The last known time now follows no majority between a follower's leap and the other clocks' reports.

**A handover dropped the deadlines that were still to be postponed.** A leader now stays while it has such writes and waits for reports, which lasts until the silent replica's vote ends.

## What is open

Each has a test that is expected to fail, and a known issue.

- A handover that begins before any follower has answered still leaves the deadlines short. The protocol can release the term before the shard has seen a report.
- The members and fields of a key that is renamed or copied in that time are not postponed. The leader would have to follow copies through all its suspects.
- With a replica down, a jump of the other follower's clocks by 2 h gave a lock of 5 s a life of 2 h. The author had noted this price of postponing, but no page for users did.

We did not try a split in that time. From the code, the child would have no suspects.

`edkv promote` does not know whether the last import succeeded, as its page says. A promotion beside a running import can also leave temporary keys, which only `--only-missing` then deletes.

## The tests that were rewritten

| Test | Verdict |
|---|---|
| `a_peer_whose_boot_clock_jumps_ahead_stops_nobody` | Sound. Its old readings were exactly those of a restore, so no code could pass it and the tests of restores. The jump and the assertion are the same. |
| `a_leader_that_was_paused_with_its_clocks_shortens_no_life_before_it_hears_a_follower` | Sound, and stricter in what a client sees of the key's life. It no longer checks `PEXPIRETIME` before the first answer, which is still early. Its cases missed the faults above. |
| `a_thousand_failovers_and_restarts_make_no_key_late` | The bound on `PTTL` had been widened to 150 ms early, which would also hide a deadline that moved. The reason is true, since `PTTL` gives the least time. The test now also wants the exact `PEXPIRETIME`, and a key that lives through each millisecond before its deadline. |
| The tests of imports that now make a standby | As strict or stricter: they also check the refusal's words, or the exit code. |
| The tests of the record of a cut-over | They went with their code. |
| Four tests that a plain import brings back no deleted key | Weaker on purpose, for a cluster that was never a standby, which includes one that was restored from a backup. The changelog says so. |

## What we tried in vain

- Four rounds of follow, import and promote on three nodes. Each had two promotions at once, a running `--replace --delete`, four durable writers and a killed node. All 5,313 confirmed writes were there, and none was confirmed before a promotion began.
- The page on migrating, against Redis 8.8 and Valkey, with each mode of `XNACK`. Repeating `init --standby`, `follow` or the last import after a promotion changed nothing.
- A `BLPOP` that waited across `edkv follow`, and durable reads across a promotion.
- Promoting with full memory, and with a full disk. The latter is now a test.
