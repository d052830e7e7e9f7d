# Bugs

One page for each: how it showed, its cause, the fix, the test and the cost. [The known issues](../../docs/known-issues.md) are those still open.

## Lost data and wrong answers

- 118 [The reply to `EXEC` lost an element](118-exec-lost-an-element.md)
- 119 [A write overtook a refused one, after `ED.RESUME`](119-a-write-overtook-a-refused-one.md)
- 121 [A lease outlived its granters](121-a-lease-outlived-its-granters.md)
- 122 [A replica that was deleted and started again voted under an old membership](122-an-empty-replica-voted.md)
- 123 [A replica was deleted before the leader had flushed its removal](123-deleted-before-the-leader-flushed.md)
- 135 [A silent clock kept its vote](135-a-silent-clock-kept-its-vote.md)
- 136 [`TIME` repeated a wrong clock](136-time-repeated-a-wrong-clock.md)
- 139 [A freshness marker went back in time with its disk](139-a-marker-went-back-with-its-disk.md)
- 140 [Damage to a log's end passed for a torn write](140-damage-passed-for-a-torn-write.md)
- 141 [Old keys were saved with a gap](141-old-keys-saved-with-a-gap.md)
- 143 [A cancelled recovery took effect](143-a-cancelled-recovery-took-effect.md)
- 144 [A second recovery chose the abandoned history](144-the-abandoned-history-won.md)
- 145 [A recovery fenced a shard's former nodes](145-a-recovery-fenced-the-former-nodes.md)
- 146 [An init made an empty cluster over unmounted volumes](146-an-init-over-unmounted-volumes.md)
- 151 [A watch missed a delete](151-a-watch-missed-a-delete.md)
- 156 [A disk from the time of a recovery elected itself, and the replicas then differed in silence](156-a-disk-from-a-recovery-elected-itself.md)
- 157 [Overlapping moves stacked a shard's voters in one zone](157-overlapping-moves-stacked-a-zone.md)
- 158 [A recovered shard served with two voters, and one move gave a zone both of a quorum](158-a-recovered-shard-had-two-voters.md)
- 166 [The lost seed that broke `history`](166-the-lost-seed.md)
- 180 [An old disk brought back a deleted replica, which voted with the next old disk](180-an-old-disk-brought-back-a-deleted-replica.md)
- 194 [An abandoned placement replaced the meta group's own](194-an-abandoned-placement-returned.md)
- 208 [A replaced machine returned after a move, and voted with the next old disk](208-a-machine-returned-after-a-move.md)
- 215 [Removed members took a shard over when all its present disks were lost](215-a-roll-call-of-empty-disks.md)
- 216 [Two replaced machines booted again, and passed for a power cut](216-replaced-machines-booted-again.md)
- 218 [A fence on an old disk brought back a cancelled recovery](218-an-old-fence-brought-back-a-cancelled-recovery.md)
- 243 [A fence on an old, empty disk brought back a replaced recovery](243-an-empty-disk-brought-back-a-replaced-recovery.md)
- 244 [Two clocks that were wrong in turn passed for a majority](244-two-clocks-that-were-wrong-in-turn.md)
- 225 [A shard that was moving back to old replicas served their state](225-a-move-back-to-old-replicas.md)
- 226 [An old disk hid that a recovery was cancelled](226-an-old-disk-hid-a-cancellation.md)
- 227 [`status` and `recover` counted a shared vote twice](227-a-shared-vote-counted-twice.md)
- 223 [An abstention hid two returned machines from a deposed leader](223-an-abstention-hid-a-returned-machine.md)
- 250 [A sync with no receipt succeeded after a restore](250-a-sync-succeeded-after-a-restore.md)
- 247 [An old fence outranked a later recovery of an earlier generation](247-an-old-fence-outranked-a-later-recovery.md)
- 249 [Two exceptions let an old fence through](249-two-exceptions-let-an-old-fence-through.md)
- 272 [The old disk of a learner brought back a failed recovery](272-a-learners-old-disk-brought-back-its-recovery.md)
- 275 [The old disk of a recovery's source began a second log](275-two-logs-committed-in-one-term.md)
- 305 [The old disk of a voter brought back a failed recovery](305-a-voters-old-disk-brought-back-its-recovery.md)
- 306 [A learner went on with a recovery after its fence was lifted](306-a-lifted-learner-went-on.md)
- 307 [`edkv recover` could choose an abandoned history of the same generation](307-two-recoveries-of-one-generation.md)
- 325 [A `SCAN` cursor did not fit in a double](325-a-cursor-did-not-fit-a-double.md)
- 326 [A new leader set deadlines before it had heard the third clock](326-a-new-leader-had-heard-two-clocks.md)
- 310 [The commands mixed two clusters](310-the-commands-mixed-two-clusters.md)
- 311 [A delayed admin operation landed after the next one](311-a-delayed-operation-landed-after-the-next.md)
- 313 [A removal that was undone said "Done"](313-a-removal-that-was-undone-said-done.md)
- 327 [With five replicas, a voter's old disk still brought back a failed recovery](327-one-of-three-voters-came-back-old.md)
- 353 [A stale member's campaign ended an old disk's doubt](353-a-stale-campaign-ended-a-doubt.md)
- 354 [A paused follower vouched for a leader that was long gone](354-a-paused-follower-vouched-for-a-leader.md)
- 355 [An old disk's own uncommitted voter let a failed recovery in](355-an-uncommitted-voter-opened-the-door.md)
- 357 [A put went to another cluster](357-a-put-went-to-another-cluster.md)
- 358 [A failed recovery dismissed the replicas of the next](358-a-failed-recovery-dismissed-the-next.md)
- 359 [An earlier recovery had the later placement](359-an-earlier-recovery-had-the-later-placement.md)
- 363 [A stopped clock vouched for a leader](363-a-stopped-clock-vouched-for-a-leader.md)
- 365 [Slow heartbeats outlasted a new leader's wait for clocks](365-slow-heartbeats-outlasted-the-wait-for-clocks.md)
- 540 [A job was popped for a worker that had hung up](540-a-job-went-to-a-worker-that-had-hung-up.md)
- 542 [A node that had just started named itself as every master, and a scan missed keys](542-a-fresh-node-named-itself-every-master.md)
- 830 [A flush emptied other leaders' shards](830-a-flush-emptied-other-leaders-shards.md)
- 833 [A leader's probes filled its link](833-a-leaders-probes-filled-its-link.md)
- 831 [One clock dated a refounding](831-one-clock-dated-a-refounding.md)
- 811 [A drained node emptied the cluster](811-a-drained-node-emptied-the-cluster.md)
- 990 [A paused leader told a consumer that it had caught up](990-a-paused-leader-said-caught-up.md)
- 1101 [A scope confirmed its own lost put](1101-a-scope-confirmed-its-own-lost-put.md)
- 1102 [A sync skipped its key's shard](1102-a-sync-skipped-its-keys-shard.md)
- 1103 [A mark through a fixed key covered one half](1103-a-fixed-key-covered-one-half.md)
- 1104 [A key prefix made a sync confirm another shard](1104-a-key-prefix-made-a-sync-confirm-another-shard.md)
- 1105 [A fate outlasted a child's recovery](1105-a-fate-outlasted-a-childs-recovery.md)
- 1107 [A Python scope missed a failed write in a transaction](1107-a-python-scope-missed-a-failed-transaction.md)
- 1131 [A feed of named shards lost half a shard, or never followed one](1131-a-named-feed-lost-half-a-shard.md)
- 1133 [A copy that was begun across a split lacked half the shard](1133-a-copy-lacked-half-a-shard.md)
- 1134 [`ED.FOLLOW` refused the streams of a split](1134-follow-refused-a-splits-streams.md)
- 1141 [`ED.FOLLOW BLOCK` gave nil over durable changes](1141-nil-after-a-block.md)
- 1142 [A stream gave its ids again](1142-a-stream-gave-its-ids-again.md)
- 1143 [A subscriber on a new node missed messages](1143-a-new-nodes-subscriber-missed-messages.md)
- 1145 [`edkv feed --json` dropped a repeated field](1145-json-dropped-a-repeated-field.md)
- 1163 [Scans showed a durable key's write that could be lost, and a flush could be undone](1163-scans-and-flushes-of-durable-keys.md)
- 1164 [A queued `UNWATCH` took a transaction apart](1164-a-queued-unwatch.md)
- 1165 [A malformed subcommand did not abort its transaction](1165-a-malformed-subcommand-in-a-transaction.md)
- 1166 [Some errors passed by the wait for durable keys](1166-errors-that-passed-the-gate.md)
- 1167 [`NOLOOP` hid an expiry](1167-noloop-hid-an-expiry.md)
- 1169 [Some events and rights were not Valkey's, and commands of the documented sizes were refused](1169-events-rights-and-sizes.md)
- 1170 [A transaction committed without its `WATCH`, and a crash aborted transactions for watches that had ended](1170-a-second-lost-watch.md)
- 1172 [A watch that a handover had broken tied its connection to one slot for good](1172-a-dead-watch-tied-its-connection.md)
- 1205 [A wait with no timeout got nil](1205-an-endless-wait-got-nil.md)
- 1220 [An old meta group became a shard](1220-an-old-meta-group-became-a-shard.md)
- 1221 [Unreadable files counted as missing](1221-unreadable-files-counted-as-missing.md)
- 1222 [An old command line saved half a shard](1222-an-old-backup-saved-half-a-shard.md)
- 1223 [A backup with damaged users verified](1223-damaged-users-verified.md)
- 1226 [A drain ended before its move](1226-a-drain-ended-before-its-move.md)
- 1227 [A new home handed its shards back](1227-a-new-home-handed-its-shards-back.md)
- 1228 [A recovery took users and durable keys back](1228-a-recovery-took-rules-back.md)
- 1236 [Nodes with expired certificates were healthy](1236-expired-certificates-were-healthy.md)
- 1237 [Status went by a cut-off node](1237-status-went-by-a-cut-off-node.md)
- 1238 [A backup went by a cut-off node](1238-a-backup-went-by-a-cut-off-node.md)
- 1241 [Status missed the unserved half of a split](1241-status-missed-half-of-a-split.md)
- 1243 [A file with fewer slots seeded a shard](1243-a-file-with-fewer-slots-seeded-a-shard.md)
- 1256 [A move gave a zone two clocks](1256-a-move-gave-a-zone-two-clocks.md)
- 1257 [Moves confirmed a step of the clocks](1257-moves-confirmed-a-step-of-the-clocks.md)
- 1272 [A snapshot changed a replica's scan order](1272-a-snapshot-changed-a-replicas-scan-order.md)
- 1273 [A scan that went round the replicas never ended](1273-a-scan-over-replicas-never-ended.md)
- 1274 [A library with no replica mode read stale values](1274-a-library-read-a-replica-by-accident.md)
- 1275 [A redirected replica read was not durable](1275-a-redirected-replica-read-was-not-durable.md)
- 1278 [A committed transaction published nothing if its client had left](1278-a-departed-clients-transaction-published-nothing.md)
- 1279 [A fresh delivery could seem idle](1279-a-fresh-delivery-could-seem-idle.md)
- 1301 [A total over all masters missed a shard](1301-a-total-missed-a-shard.md)
- 1302 [A second process flushed an old list](1302-a-second-process-flushed-an-old-list.md)
- 1303 [A list of masters from before an upgrade hid a shard](1303-a-list-from-before-an-upgrade.md)
- 1350 [A `WATCH` of another slot forgot a watch that a rival had broken](1350-a-second-watch-forgot-the-first.md)
- 1371 [A restarted node published past a new one](1371-a-restarted-node-published-past-a-new-one.md)
- 1372 [The clock reached an explicit id](1372-the-clock-reached-an-explicit-id.md)
- 1402 [A redirected scan showed speculation](1402-a-redirected-scan-showed-speculation.md)
- 1410 [A library added up the whole cluster](1410-a-library-added-up-the-whole-cluster.md)
- 1420 [A split during an upgrade let a sync confirm a lost put](1420-a-split-during-an-upgrade-confirmed-a-lost-put.md)
- 1502 [A put's receipt covered one half](1502-a-puts-receipt-covered-one-half.md)
- 1503 [A scan or a feed covered one half](1503-a-scan-or-a-feed-covered-one-half.md)
- 1504 [Marks beside the last release](1504-marks-of-the-last-release.md)
- 1505 [An unnamed library's prefix](1505-an-unnamed-librarys-prefix.md)
- 1506 [A slow census failed a sync](1506-a-slow-census-failed-a-sync.md)
- 1507 [Totals were refused for good](1507-totals-were-refused-for-good.md)
- 1508 [A repeated flush left a shard](1508-a-repeated-flush-left-a-shard.md)
- 1509 [ED.KEYS outlasted the recipe's timeout](1509-ed-keys-outlasted-the-timeout.md)
- 1510 [Scans after READONLY showed speculation](1510-readonly-scans-showed-speculation.md)
- 1511 [A mark of every shard missed a failover](1511-a-mark-of-every-shard-missed-a-failover.md)
- 1560 [A recovery passed over a disk that was only down](1560-a-recovery-passed-over-a-disk-that-was-down.md)
- 1561 [A machine forgot its cluster at a reboot](1561-a-machine-forgot-its-cluster-at-a-reboot.md)
- 1562 [A revocation stayed undone after its node had returned](1562-a-revocation-stayed-undone.md)
- 1563 [Clocks chose between two refoundings](1563-clocks-chose-between-two-refoundings.md)
- 1564 [The status sided with the larger part](1564-status-sided-with-the-larger-part.md)
- 1565 [The guard of the cutover had gaps](1565-the-guard-of-the-cutover-had-gaps.md)
- 1566 [A backup without its manifest verified](1566-a-backup-without-its-manifest-verified.md)
- 1567 [A stream gave its ids again after a restore](1567-a-stream-gave-ids-again-after-a-restore.md)
- 1568 [A needless recovery failed although it had mended the cluster](1568-a-needless-recovery-failed.md)
- 1569 [A backup needed more places than full nodes had](1569-a-backup-needed-more-places-than-nodes-had.md)
- 1590 [A bad sector kept its node down](1590-a-bad-sector-kept-a-node-down.md)
- 1591 [The right disks counted as old copies](1591-the-right-disks-counted-as-old.md)
- 1592 [An undone flush passed for a torn write](1592-an-undone-flush-passed-for-a-torn-write.md)
- 1593 [A restored machine passed for current](1593-a-restored-machine-passed-for-current.md)
- 1594 [A copy took a node's place](1594-a-copy-took-a-nodes-place.md)
- 1595 [A paused leader kept its lease](1595-a-paused-leader-kept-its-lease.md)
- 1596 [A damaged handshake accused sound disks](1596-a-damaged-handshake-accused-sound-disks.md)
- 1651 [A jump of every clock deleted synced keys](1651-a-jump-of-every-clock-deleted-synced-keys.md)
- 1652 [An expired key was shown beside a wrong clock](1652-an-expired-key-was-shown-beside-a-wrong-clock.md)
- 1655 [A directory with only the file `confirmed` passed for a new one](1655-a-directory-with-only-its-confirmed-end.md)
- 1770 [A plain client's sync needed every shard](1770-a-plain-sync-needed-every-shard.md)
- 1771 [A split shard refused its feed](1771-a-split-shard-refused-its-feed.md)
- 1772 [ioredis added up the surviving masters](1772-ioredis-added-up-the-surviving-masters.md)
- 1773 [The scans of all shards repeated keys](1773-the-scans-of-all-shards-repeated-keys.md)
- 1785 [One slewed clock restarted every peer](1785-one-slewed-clock-restarted-every-peer.md)
- 1786 [A rebooted node could not be given its address](1786-a-rebooted-node-could-not-be-given-its-address.md)
- 1787 [A small step of a clock held puts for `replica_max_age`](1787-a-small-step-held-puts-for-a-replicas-age.md)
- 1800 [The member file doubled every two seconds](1800-the-member-file-doubled.md)
- 1801 [Old disks got past the member file](1801-old-disks-got-past-the-member-file.md)
- 1802 [A fresh start was refused although the operator had asked for it](1802-a-fresh-start-was-refused.md)
- 1803 [One key disarmed the guard of the cutover](1803-one-key-disarmed-the-guard-of-the-cutover.md)
- 1804 [An old copy served beside a blank marker](1804-an-old-copy-beside-a-blank-marker.md)
- 1657 [A late election prolonged a stop](1657-a-late-election-prolonged-a-stop.md)
- 1940 [A pop lost its job in a stall](1940-a-pop-lost-its-job-in-a-stall.md)
- 1941 [A prefix that no connection showed](1941-a-prefix-that-no-connection-showed.md)
- 1942 [MONITOR showed a durable key's write early](1942-monitor-showed-a-write-early.md)
- 1972 [A restored stream gave an id again](1972-a-restored-stream-gave-an-id-again.md)
- 1973 [A node ran without a lasting member file](1973-a-node-ran-without-a-lasting-member-file.md)
- 1977 [A restore dropped patterns of `durable_keys`](1977-a-restore-dropped-durable-keys.md)
- 2000 [One boot clock restarted every peer](2000-one-boot-clock-restarted-every-peer.md)
- 2001 [A key was shown past a skipped deadline](2001-a-key-was-shown-past-a-skipped-deadline.md)
- 2002 [A lifetime that began in doubt was too long](2002-a-lifetime-began-in-doubt.md)
- 2003 [A small step of every clock was believed at once](2003-a-small-step-was-believed-at-once.md)
- 2040 [A node that was away published past a new one](2040-a-node-that-was-away-published-past-a-new-one.md)
- 1892 [A damaged end passed for a displaced disk](1892-a-damaged-end-passed-for-a-displaced-disk.md)
- 2100 [One machine's jump deleted synced keys](2100-one-machines-jump-deleted-synced-keys.md)
- 2200 [Silent clocks jumped with the leader's own](2200-silent-clocks-jumped-with-the-leaders-own.md)
- 2201 [A fast clock outran the allowance for drift](2201-a-fast-clock-outran-the-allowance-for-drift.md)
- 2202 [A paused leader ruled out a right clock](2202-a-paused-leader-ruled-out-a-right-clock.md)
- 2203 [A step grew while its shard slept](2203-a-step-grew-in-sleep.md)
- 2210 [A heartbeat carried a jump to a follower](2210-a-heartbeat-carried-a-jump.md)
- 2250 [Witnesses lagged by three seconds](2250-witnesses-lagged-by-three-seconds.md)
- 2251 [A rebooted peer forgot the clocks](2251-a-rebooted-peer-forgot-the-clocks.md)
- 2287 [A backup passed for an older one](2287-a-backup-passed-for-an-older-one.md)
- 2325 [An old copy of a lone replica led](2325-an-old-copy-of-a-lone-replica-led.md)
- 3061 [A leader served on after its proof against a jump had lapsed](3061-a-lapsed-proof-kept-keys-too-long.md)
- 3381 [A scan listed a discarded key](3381-a-scan-listed-a-discarded-key.md)
- 3720 [A stop beside a rebuilding node stranded puts](3720-a-stop-beside-a-rebuild-stranded-puts.md)
- 3750 [A promotion took a recovered standby for whole](3750-a-promotion-took-a-recovered-standby-for-whole.md)
- 3752 [A sharded message went nowhere](3752-a-sharded-message-went-nowhere.md)
- 3753 [A woken leader answered before it invalidated](3753-a-woken-leader-answered-before-it-invalidated.md)
- 3754 [A script lost the number that it took](3754-a-script-lost-the-number-that-it-took.md)
- 3755 [A slow upload renewed a pipeline's budget](3755-a-slow-upload-renewed-a-pipelines-budget.md)
- 3756 [The Rust client took any shard's receipt](3756-the-rust-client-took-any-shards-receipt.md)
- 3757 [Half a shard passed for a whole one](3757-half-a-shard-passed-for-a-whole-one.md)
- 3759 [A replaced import can still write](3759-a-replaced-import-can-still-write.md)
- 3920 [Old backups were refused](3920-old-backups-were-refused.md)
- 3921 [A script outwaited its library](3921-a-script-outwaited-its-library.md)

## Hangs, and shards that stopped

- 500 [Random faults on real processes, and five holes around recoveries](500-five-holes-around-recoveries.md)
- 117 [A connection was never answered again](117-a-connection-was-never-answered.md)
- 120 [Heavy commands waited as long as the node had been frozen](120-heavy-commands-waited-out-a-freeze.md)
- 132 [A snapshot that the quorum needed was begun again for ever](132-a-snapshot-was-begun-again-for-ever.md)
- 133 [One sick follower took the snapshots that the majority needed](133-one-follower-took-every-snapshot.md)
- 137 [Records of two histories were spliced](137-two-histories-were-spliced.md)
- 138 [A node that started on a full disk exited](138-a-start-on-a-full-disk.md)
- 142 [A shard with forgotten voters could not be recovered](142-forgotten-voters.md)
- 149 [A placement was too large to store](149-a-placement-too-large-to-store.md)
- 153 [A short lease could not be undone](153-a-short-lease-could-not-be-undone.md)
- 176 [With a slow name server, no peer was dialled again](176-slow-names-were-never-dialled.md)
- 177 [systemd gave up on a node whose address came late](177-systemd-gave-up.md)
- 182 [Failed handovers kept a shard down](182-failed-handovers-had-no-backoff.md)
- 183 [The lead went to a replica that had not applied its log](183-the-lead-went-to-an-unapplied-log.md)
- 184 [One slow or hung follower stopped writers](184-a-slow-follower-stopped-writers.md)
- 186 [The table of epochs outgrew a frame](186-the-table-of-epochs-outgrew-a-frame.md)
- 192 [Nodes named different leaders for ever after two recoveries](192-two-leaders-of-one-epoch.md)
- 193 [A move waited for five of a lease that had been undone](193-a-pause-outlived-its-lease.md)
- 195 [A stalled link was never dialled again](195-stalled-links.md)
- 260 [Health probes kept an idle cluster down](260-probes-kept-an-idle-cluster-down.md)
- 196 [Gossip was slow or mute without a zone](196-gossip-without-a-zone.md)
- 206 [One full disk stopped every shard on its node](206-one-full-disk-stopped-its-shards.md)
- 209 [A slow follower never finished its snapshot](209-a-slow-follower-never-caught-up.md)
- 220 [A snapshot waited for a checkpoint that never began](220-a-snapshot-waited-for-a-checkpoint.md)
- 221 [A stop kept the lease under which it began](221-a-stop-kept-an-old-lease.md)
- 213 [One follower's full memory stops a shard's growth](213-a-full-follower-stops-growth.md)
- 251 [A rolling upgrade from 89a44e3 stopped every node](251-two-builds-stopped-each-other.md)
- 252 [`edkv recover` believed a leader that had just lost its quorum](252-recover-believed-a-lease.md)
- 256 [A node announced its new addresses to a meta group that had moved](256-new-addresses-went-to-an-old-meta-group.md)
- 248 [A fence of the same generation passed for a cancellation](248-a-rival-fence-passed-for-a-cancellation.md)
- 270 [Failed attempts at one entry passed for progress](270-failed-attempts-passed-for-progress.md)
- 328 [The source of a recovery doubted the history that it had begun](328-a-source-doubted-its-own-history.md)
- 360 [A longer route passed for a queue](360-a-longer-route-passed-for-a-queue.md)
- 367 [Writers waited for a handover that could not begin](367-writers-waited-for-a-handover-that-could-not-begin.md)
- 368 [A returning replica could not ask the leader](368-a-returning-replica-could-not-ask-the-leader.md)
- 832 [Lua allocated outside a call's protection](832-lua-allocated-outside-its-protection.md)
- 810 [An old string hid from a script's meter](810-an-old-string-hid-from-the-meter.md)
- 1106 [Syncs across a split timed out](1106-syncs-across-a-split-timed-out.md)
- 1162 [`XREAD` of a busy durable stream never replied](1162-xread-of-a-busy-durable-stream.md)
- 1231 [A rolling restart failed a backup](1231-a-rolling-restart-failed-a-backup.md)
- 1232 [A backup shut itself out of full nodes](1232-a-backup-shut-itself-out.md)
- 1233 [A restore locked itself out](1233-a-restore-locked-itself-out.md)
- 1234 [A split hung a backup](1234-a-split-hung-a-backup.md)
- 1239 [One broken link left a backup partial](1239-one-link-left-a-backup-partial.md)
- 1242 [An operation circled in a cut-off zone](1242-an-operation-circled-in-a-cut-off-zone.md)
- 1251 [A leader whose log waited for checkpoints never resigned](1251-a-paused-leader-never-resigned.md)
- 1253 [A stop never ended](1253-a-stop-never-ended.md)
- 1254 [A hung disk was never written off](1254-a-hung-disk-was-never-written-off.md)
- 1255 [Stuck shards kept their node's budget for large writes](1255-stuck-shards-kept-the-budget.md)
- 1276 [A replica that was cut off never redirected](1276-a-cut-off-replica-never-redirected.md)
- 1277 [`XREAD BLOCK` failed with a library's replica reads](1277-xread-block-failed-with-replica-reads.md)
- 1322 [Connections took the log's descriptors](1322-connections-took-the-logs-descriptors.md)
- 1323 [A node that restarted itself died, or kept to one core](1323-a-node-restarted-itself-badly.md)
- 1324 [The watchdog kept the old lease](1324-the-watchdog-kept-the-old-lease.md)
- 1382 [A bad sector in a small file kept its node down](1382-a-bad-sector-in-a-small-file.md)
- 1421 [A split of a restored shard failed syncs](1421-a-split-of-a-restored-shard-failed-syncs.md)
- 1621 [A shared stall lost puts](1621-a-shared-stall-lost-puts.md)
- 1622 [A link check never expired](1622-a-link-check-never-expired.md)
- 1623 [A write larger than the window was lost](1623-a-write-larger-than-the-window-was-lost.md)
- 1624 [Write-offs that never came](1624-write-offs-that-never-came.md)
- 1625 [A lost link test rested too long](1625-a-lost-link-test-rested-too-long.md)
- 1653 [A disk that just met each deadline held a shard's writers for good](1653-a-disk-that-just-met-each-deadline.md)
- 1654 [A quick repair moved a shard that had no leader](1654-a-quick-repair-moved-a-shard-with-no-leader.md)
- 1711 [A drain waited for a dead node](1711-a-drain-waited-for-a-dead-node.md)
- 1712 [Elections starved each other](1712-elections-starved-each-other.md)
- 1713 [A split paused its shard again and again](1713-a-split-paused-its-shard-in-vain.md)
- 1830 [Heartbeats kept a sick leader](1830-heartbeats-kept-a-sick-leader.md)
- 1860 [A split never began beside a slow disk](1860-a-split-never-began-beside-a-slow-disk.md)
- 1861 [A failed repeat disarmed the guard of a plain import](1861-a-failed-repeat-disarmed-a-plain-import.md)
- 1862 [The documents' contradictions, read again](1862-contradictions-read-again.md)
- 1900 [A home never gained on slow disks, and the first fix cost safety](1900-a-home-never-gained-on-slow-disks.md)
- 1901 [A split allowed every disk one lease](1901-a-split-allowed-every-disk-one-lease.md)
- 1902 [A candidate gave up votes that were being flushed](1902-a-candidate-gave-up-votes-that-were-being-flushed.md)
- 1921 [A repeated link test passed for a stall](1921-a-repeated-link-test-passed-for-a-stall.md)
- 1922 [A stalled write counted as delivered](1922-a-stalled-write-counted-as-delivered.md)
- 1923 [A link rested into the next fault](1923-a-link-rested-into-the-next-fault.md)
- 1924 [Each term forgave a hung disk](1924-each-term-forgave-a-hung-disk.md)
- 1925 [A wait for credit hid a sick leader](1925-a-wait-for-credit-hid-a-sick-leader.md)
- 1893 [The second flush kept a shard from its home](1893-a-second-flush-kept-a-home-away.md)
- 1894 [A sick leader's late probes held up an election](1894-late-probes-held-up-an-election.md)
- 2320 [Sick leaders that outlasted three seconds](2320-sick-leaders-that-outlasted-three-seconds.md)
- 2321 [Slow disks ran up the terms of a split](2321-slow-disks-ran-up-the-terms-of-a-split.md)
- 2322 [A new home still handed the lead back](2322-a-new-home-still-handed-the-lead-back.md)
- 2323 [Two flushes fill the window](2323-two-flushes-fill-the-window.md)
- 2324 [A pause passed for a step of the clock](2324-a-pause-passed-for-a-step-of-the-clock.md)
- 2370 [A limit on the drain stopped splits beside a slow disk](2370-a-limit-on-the-drain-stopped-splits.md)
- 2341 [A stop left an unsettled term unreleased](2341-a-stop-left-an-unsettled-term-unreleased.md)
- 3382 [A thread took the signal with it](3382-a-thread-took-the-signal-with-it.md)
- 3383 [A reboot waited for nobody](3383-a-reboot-waited-for-nobody.md)
- 3721 [A busy shard never got its third voter back](3721-a-busy-shard-never-got-its-third-voter.md)
- 3722 [Writers waited for a dead follower](3722-writers-waited-for-a-dead-follower.md)
- 3724 [Other keys' expiry stopped a search](3724-other-keys-expiry-stopped-a-search.md)
- 3751 [Wipes that interrupt rebuilds](3751-wipes-that-interrupt-rebuilds.md)
- 3821 [A new leader counted on its dead predecessor](3821-a-new-leader-counted-on-the-dead.md)
- 3860 [A successor queued for its last entries](3860-a-successor-queued-for-its-last-entries.md)
- 3861 [A lifted limit admitted a whole backlog](3861-a-lifted-limit-admitted-a-whole-backlog.md)
- 3862 [A rebooted node heard nothing for a second](3862-a-rebooted-node-heard-nothing-for-a-second.md)
- 3863 [Unverified replicas kept a node from leading](3863-unverified-replicas-kept-a-node-from-leading.md)
- 3940 [An earlier stop used up a later one's wait](3940-an-earlier-stop-used-up-a-later-ones-wait.md)
- 3941 [The status said degraded, and gave no reason](3941-degraded-with-no-reason.md)
- 3970 [A command lost its cluster when that was deposed](3970-a-command-lost-its-cluster-when-that-was-deposed.md)
- 3980 [A follower that reported passed for silent](3980-a-follower-that-reported-passed-for-silent.md)

## The clients and the import

- 124 [A put that was given up landed later](124-a-put-that-was-given-up-landed-later.md)
- 125 [Short deadlines kept an asyncio client with a dead leader](125-short-deadlines-kept-a-dead-leader.md)
- 127 [An error told of a write that was lost](127-an-error-told-of-a-lost-write.md)
- 128 [Reads outlived `durably`](128-reads-outlived-durably.md)
- 129 [A snapshot ended inside an entry](129-a-snapshot-ended-inside-an-entry.md)
- 130 [A sync hung after Ctrl-C](130-a-sync-hung-after-ctrl-c.md)
- 131 [A sync missed a put that failed at once](131-a-sync-missed-a-put-that-failed-at-once.md)
- 160 [redis-rs applied a pipeline twice](160-redis-rs-applied-a-pipeline-twice.md)
- 169 [The import deleted keys on the wrong server's word](169-the-import-deleted-on-a-wrong-servers-word.md)
- 170 [The import missed keys, and exited with 0](170-the-import-missed-keys.md)
- 201 [A scope's sync outlasted its timeout](201-a-sync-outlasted-its-timeout.md)
- 202 [With a slow name server, the clients dialled no node](202-clients-and-slow-names.md)
- 205 [A feed reader's snapshot chases a renamed key](205-a-snapshot-chases-a-rename.md)
- 235 [A `WATCH` vanished, and updates were lost](235-a-watch-vanished.md)
- 236 [A client followed a restore, and kept its old number of shards](236-a-client-kept-its-number-of-shards.md)
- 237 [In a pipeline, a sync overtook its put, and an old put overtook a new one](237-a-sync-overtook-its-put.md)
- 238 [The Rust client ran two reads of one key out of order](238-a-read-overtook-a-read.md)
- 239 [A scope confirmed an adopted receipt that was never issued](239-a-scope-confirmed-a-receipt-from-the-future.md)
- 240 [The asyncio client took a long reply for silence](240-a-long-reply-passed-for-silence.md)
- 241 [`--json` printed nothing for a bad argument](241-json-printed-nothing.md)
- 264 [With no leader for a while, the redis-py recipe still reordered a pipeline](264-redis-py-came-back-to-a-failed-command.md)
- 265 [After a handover, a long ioredis pipeline timed out](265-an-ioredis-pipeline-timed-out-in-its-queue.md)
- 266 [An aborted transaction left a refusal standing](266-an-aborted-transaction-left-a-refusal.md)
- 257 [An import's own temporary key kept it from finishing](257-an-imports-leftovers-filled-the-memory.md)
- 246 [After a change of leader, a busy Python client was refused for seconds](246-a-pool-was-refused-again-and-again.md)
- 271 [A redis-py pipeline over two shards kept failing after a handover](271-a-pipeline-over-two-shards-kept-failing.md)
- 312 [An import verified a sorted set whose members then expired](312-an-import-verified-members-that-expire.md)
- 330 [A large request made libraries repeat other writes](330-a-large-request-repeated-other-writes.md)
- 331 [The Python client cut a `memoryview` short](331-a-view-was-cut-short.md)
- 332 [A duplicate of the ioredis client had no guards](332-a-duplicate-had-no-guards.md)
- 333 [phpredis took a refusal for a missing key](333-phpredis-took-a-refusal-for-a-miss.md)
- 285 [`LOST` blamed a failover for a restore](285-lost-blamed-a-failover-for-a-restore.md)
- 286 [With its recipe, redis-py counted the keys of one node](286-redis-py-counted-one-nodes-keys.md)
- 334 [A large redis-py pipeline ran twice](334-a-large-pipeline-ran-twice.md)
- 335 [A redis-py pipeline went to two leaders of one shard](335-a-pipeline-went-to-two-leaders.md)
- 336 [A planned restart made redis-py repeat answered writes](336-a-restart-repeated-answered-writes.md)
- 329 [An import followed an address into another cluster](329-an-import-followed-to-another-cluster.md)
- 350 [One slow handover strands fred](350-a-slow-handover-strands-fred.md)
- 390 [phpredis committed a transaction without its `WATCH`](390-phpredis-lost-its-watch.md)
- 391 [A rejected `EXEC` left its transaction open](391-a-rejected-exec-left-multi-open.md)
- 392 [`MOVED` gave an IPv6 address in brackets](392-moved-had-brackets.md)
- 394 [A refused `FLUSHALL` erased its pipeline's later puts](394-a-flushall-landed-after-its-pipeline.md)
- 395 [The redis-rs recipe applied a pipeline that it called aborted](395-an-aborted-pipeline-was-applied.md)
- 471 [Four bugs in the recipes](471-four-bugs-in-the-recipes.md)
- 380 [node-redis reordered calls that were not awaited](380-node-redis-reordered-calls.md)
- 400 [An import from a source that was loading missed a database](400-an-import-from-a-loading-source.md)
- 401 [An import that could not run `EXISTS` deleted nothing](401-an-import-without-exists.md)
- 403 [A durable write that spans a recovery is not called rejected](403-a-durable-write-across-a-recovery.md): a lead, and no bug.
- 901 [A new leader lacked a script that it had been sent](901-a-new-leader-lacked-a-script-that-it-had-been-sent.md)
- 1108 [A Rust scope never forgave a failure](1108-a-rust-scope-never-forgave-a-failure.md)
- 1132 [An interrupted Python pipeline wrote late](1132-an-interrupted-pipeline-wrote-late.md)
- 1135 [A feed kept the shards that a restore had removed](1135-a-feed-kept-shards-that-were-gone.md)
- 1136 [A feed gave old changes after a recovered child's snapshot](1136-old-changes-after-a-childs-snapshot.md)
- 1137 [The reads of a Rust snapshot expired in their queue](1137-a-snapshots-reads-expired.md)
- 1138 [A Rust put hung for 25 s after slow replies](1138-a-put-hung-after-slow-replies.md)
- 1139 [`durably` failed with `Lost` where it must read again](1139-durably-failed-with-lost.md)
- 1140 [Python took a script's error for a broken connection](1140-a-scripts-error-broke-the-connection.md)
- 1144 [A snapshot that holds still](1144-a-snapshot-that-holds-still.md)
- 1173 [The phpredis recipe ran a command outside its transaction](1173-phpredis-ran-a-command-outside-its-transaction.md)
- 1191 [The ioredis recipe lost a job for each 6 s that a worker waited](1191-the-ioredis-recipe-lost-jobs.md)
- 1192 [Celery lost tasks in a handover, and ran others twice](1192-celery-lost-tasks-in-a-handover.md)
- 1193 [A new leader served the rest of a pipeline that it had refused](1193-a-new-leader-served-the-rest-of-a-refused-pipeline.md)
- 1194 [redis-py reordered a pipeline in a brief restart](1194-redis-py-reordered-a-pipeline-in-a-brief-restart.md)
- 1195 [ioredis shuffled a pipeline after a crash](1195-ioredis-shuffled-a-pipeline-after-a-crash.md)
- 1196 [The redis-py recipe misrouted and reordered pipelines](1196-the-redis-py-recipe-misrouted-pipelines.md)
- 1197 [The node-redis recipe went on after a call had got no answer](1197-the-node-redis-recipe-went-on-after-no-answer.md)
- 1198 [A held write landed after its client had closed TLS](1198-a-held-write-landed-after-tls-had-closed.md)
- 1199 [The phpredis recipe cut `sscan` short](1199-the-phpredis-recipe-cut-sscan-short.md)
- 1200 [Celery and BullMQ recorded finished jobs as failed](1200-finished-jobs-were-recorded-as-failed.md)
- 1201 [One crash, partition or freeze stopped Celery](1201-one-fault-stopped-celery.md)
- 1202 [ioredis got sharded messages twice](1202-ioredis-got-sharded-messages-twice.md)
- 1203 [`CLUSTERDOWN` stranded fred, and made ioredis reorder calls](1203-clusterdown-stranded-fred.md)
- 1204 [The hold outlasted redis-py's timeout](1204-the-hold-outlasted-redis-pys-timeout.md)
- 1224 [An import missed a script's write](1224-an-import-missed-a-script.md)
- 1225 [An import left out hidden keys](1225-an-import-left-out-hidden-keys.md)
- 1229 [A repeated import undid synced writes](1229-a-repeated-import-undid-writes.md)
- 1230 [An import kept an old idle time](1230-an-import-kept-an-old-idle-time.md)
- 1270 [A failed sync made a worker drop its job](1270-a-failed-sync-made-a-worker-drop-its-job.md)
- 1360 [`ASK` mixed up fred's replies](1360-ask-mixed-up-freds-replies.md)
- 1361 [A timed-out write of ioredis landed after a partition](1361-a-timed-out-write-of-ioredis-landed-after-a-partition.md)
- 1362 [A plain ioredis subscriber went deaf](1362-a-plain-ioredis-subscriber-went-deaf.md)
- 1363 [`ASK` stopped the earlier redis-py recipe](1363-ask-stopped-the-earlier-redis-py-recipe.md)
- 1370 [`Unknown` came before the deadline](1370-unknown-came-before-the-deadline.md)
- 1373 [A closed feed went on scanning](1373-a-closed-feed-went-on-scanning.md)
- 1380 [A partial import erased the record of the cutover](1380-a-partial-import-erased-the-cutover.md)
- 1381 [A plain import ignored the cutover](1381-a-plain-import-ignored-the-cutover.md)
- 1400 [Three recipes dropped a popped job](1400-three-recipes-dropped-a-popped-job.md)
- 1531 [A recipe dropped a job that a pipeline had popped](1531-a-recipe-dropped-a-job-that-a-pipeline-popped.md)
- 1532 [Libraries repeated or shuffled a pipeline in a handover](1532-libraries-repeated-or-shuffled-a-pipeline-in-a-handover.md)
- 1533 [Three libraries were held without limit](1533-three-libraries-were-held-without-limit.md)
- 1534 [node-redis failed for a second when the lead came back](1534-node-redis-failed-for-a-second-when-the-lead-came-back.md)
- 1535 [A pop of the ioredis recipe ended a watch](1535-a-pop-of-the-ioredis-recipe-ended-a-watch.md)
- 1536 [Two libraries' transactions stay broken after a handover](1536-two-libraries-transactions-stay-broken-after-a-handover.md)
- 1537 [valkey-glide shuffles a pipeline after a crash](1537-valkey-glide-shuffles-a-pipeline-after-a-crash.md)
- 1538 [The node-redis recipe took another call's loss for its pop's](1538-the-node-redis-recipe-took-another-calls-loss.md)
- 1539 [A redirected replica read of ioredis was not durable](1539-a-redirected-replica-read-of-ioredis-was-not-durable.md)
- 1540 [A pop of a durable key can lose its job](1540-a-pop-of-a-durable-key-can-lose-its-job.md)
- 1815 [A forwarded script ran hundreds of times](1815-a-forwarded-script-ran-hundreds-of-times.md)
- 1816 [redis-rs was never told of a new leader](1816-redis-rs-was-never-told-of-a-new-leader.md)
- 1817 [The released recipes gave up in an outage](1817-the-released-recipes-gave-up-in-an-outage.md)
- 1818 [fred stopped at its first transaction after a handover](1818-fred-stopped-at-its-first-transaction-after-a-handover.md)
- 1819 [Forwarding took the last open files](1819-forwarding-took-the-last-open-files.md)
- 1943 [The old recipes gave up in an outage](1943-old-recipes-gave-up-in-an-outage.md)
- 1944 [A transaction committed after an abort that nobody read](1944-an-unread-abort-committed.md)
- 1945 [BullMQ failed finished jobs in a partition](1945-bullmq-failed-finished-jobs-in-a-partition.md)
- 1946 [A recipe's pop lost its job with its reply](1946-a-recipes-pop-lost-its-job-with-its-reply.md)
- 1947 [A failover failed a Celery chord](1947-a-failover-failed-a-chord.md)
- 1948 [A Celery task was queued twice](1948-a-celery-task-was-queued-twice.md)
- 1970 [An import guessed who had written](1970-an-import-guessed-who-had-written.md)
- 2021 [A write before a transaction was applied twice](2021-a-write-before-a-transaction-was-applied-twice.md)
- 2022 [fred stopped if a transaction met a handover](2022-fred-stopped-if-a-transaction-met-a-handover.md)
- 2023 [A leader's `TRYAGAIN` reached a library](2023-a-leaders-tryagain-reached-a-library.md)
- 2024 [A long forwarded pipeline was cut](2024-a-long-forwarded-pipeline-was-cut.md)
- 2025 [phpredis began no transaction after a handover](2025-phpredis-began-no-transaction-after-a-handover.md)
- 2026 [phpredis misread its replies after a refused `EXEC`](2026-phpredis-misread-its-replies-after-a-refused-exec.md)
- 2027 [A forwarded write ignored its deadline](2027-a-forwarded-write-ignored-its-deadline.md)
- 2028 [A sync that met a handover got no reply](2028-a-sync-that-met-a-handover-got-no-reply.md)
- 2060 [A recipe could not drain a full node](2060-a-recipe-could-not-drain-a-full-node.md)
- 2061 [A pop kept no copy if its user lacked `SET`](2061-a-pop-kept-no-copy-without-set.md)
- 2062 [Live watches aborted forwarded transactions](2062-live-watches-aborted-forwarded-transactions.md)
- 2063 [A `WATCH` erased an unread abort](2063-a-watch-erased-an-unread-abort.md)
- 2064 [A forwarded transaction ran in pieces](2064-a-forwarded-transaction-ran-in-pieces.md)
- 2065 [A silent write was not forwarded](2065-a-silent-write-was-not-forwarded.md)
- 2066 [A forwarded write outlived `CLIENT KILL`](2066-a-forwarded-write-outlived-client-kill.md)
- 2080 [The note of a write was trusted too far](2080-the-note-of-a-write-was-trusted-too-far.md)
- 2081 [`edkv status` called healthy nodes down](2081-status-called-healthy-nodes-down.md)
- 2082 [A source looked empty to a limited user](2082-a-source-looked-empty-to-a-limited-user.md)
- 2220 [Aborts that had been read failed unwatched transactions](2220-read-aborts-failed-unwatched-transactions.md)
- 2221 [`CLIENT KILL` succeeded before a forwarded write's deadline](2221-client-kill-succeeded-too-early.md)
- 2222 [A forwarded write outlived its client](2222-a-forwarded-write-outlived-its-client.md)
- 2223 [A mark inside `MULTI` missed a library's prefix](2223-a-mark-inside-multi-missed-a-prefix.md)
- 2224 [Silent writes were dropped for good](2224-silent-writes-were-dropped-for-good.md)
- 2225 [The phpredis recipe hung when a lead returned](2225-the-phpredis-recipe-hung-when-a-lead-returned.md)
- 2226 [The redis-rs recipe lost a forwarded pop](2226-the-redis-rs-recipe-lost-a-forwarded-pop.md)
- 2227 [phpredis began no transaction after a redirection](2227-phpredis-began-no-transaction-after-a-redirection.md)
- 2229 [Another transaction hid an unread abort](2229-another-transaction-hid-an-unread-abort.md)
- 2230 [The phpredis recipe hung in a handover](2230-the-phpredis-recipe-hung-in-a-handover.md)
- 2280 [Changes cancelled in an import's checksum](2280-changes-cancelled-in-an-imports-checksum.md)
- 2281 [A new leader let an import undo a write](2281-a-new-leader-let-an-import-undo-a-write.md)
- 2282 [A delete passed for an expiry](2282-a-delete-passed-for-an-expiry.md)
- 2283 [An import missed a node that came and went](2283-an-import-missed-a-node-that-came-and-went.md)
- 2288 [An import by a user with key patterns](2288-an-import-by-a-user-with-key-patterns.md)
- 2300 [Wider rights disarmed an import's guard](2300-wider-rights-disarmed-an-imports-guard.md)
- 2304 [A node without a record let an import undo a write](2304-a-node-without-a-record-let-an-import-undo-a-write.md)
- 2350 [The ioredis recipe made BullMQ record finished jobs as failed](2350-the-ioredis-recipe-made-bullmq-fail-finished-jobs.md)
- 2351 [BullMQ recorded finished jobs as failed while the whole cluster was down](2351-bullmq-failed-finished-jobs-in-an-outage.md)
- 2352 [A starting node sent ioredis to a dead leader](2352-a-starting-node-sent-ioredis-to-a-dead-leader.md)
- 2353 [Three recipes could not pop on a full disk](2353-three-recipes-could-not-pop-on-a-full-disk.md)
- 2354 [The redis-rs recipe hid why a transaction failed](2354-the-redis-rs-recipe-hid-why-a-transaction-failed.md)
- 2235 [A mark beside a script or an `ED.GET` missed a library's prefix](2235-a-mark-beside-a-script-missed-a-prefix.md)
- 2236 [Another client's lost watch hung the phpredis recipe](2236-another-watch-hung-the-phpredis-recipe.md)
- 2237 [A transaction of reads hung the phpredis recipe in a second handover](2237-a-reading-transaction-hung-the-phpredis-recipe.md)
- 2314 [An import did not name the missing pattern](2314-an-import-did-not-name-the-missing-pattern.md)
- 2315 [Two nodes without a record of the import](2315-two-nodes-without-a-record.md)
- 2317 [An import's probes misjudged two users](2317-an-imports-probes-misjudged-two-users.md)
- 3723 [Plain puts waited behind durable keys](3723-plain-puts-waited-behind-durable-keys.md)
- 3930 [Durable keys waited for a leader that was cut off](3930-durable-keys-waited-for-a-leader-that-was-cut-off.md)
- 3931 [Durable keys failed on a node at `maxclients`](3931-durable-keys-failed-on-a-full-node.md)

## Security

- 980 [Where users, tracking and silence meet](980-where-features-meet.md)
- 126 [Python trusted the system's authorities](126-python-trusted-the-systems-authorities.md)
- 171 [Why a member's key controls the cluster](171-a-members-key-controls-the-cluster.md)
- 172 [A removed node's key gave an empty node a placement](172-a-removed-key-forged-a-placement.md)
- 173 [A caller that was never added gave a node a placement](173-a-stranger-gave-a-placement.md)
- 174 [A stranger answered a query at a member's address](174-a-stranger-answered-for-a-member.md)
- 175 [Callers without a password used up a node's files](175-strangers-used-up-the-descriptors.md)
- 187 [`recover` through a lone node's old disk began a second history](187-recover-through-a-lone-old-disk.md)
- 1160 [A login inside a transaction gave admin rights, and skipped the durable flag](1160-a-login-inside-a-transaction.md)
- 1161 [A login from before its user stayed `default`](1161-a-login-from-before-its-user.md)
- 1168 [`SLOWLOG`, `MONITOR`, tracking and the metrics told of what a user may not read](1168-logs-and-tracking-told-of-forbidden-keys.md)
- 1681 [A removal of a user said `OK` too early](1681-a-removal-said-ok-too-early.md)
- 1682 [A removed password went on working](1682-a-removed-password-went-on.md)
- 1683 [A comment was a password](1683-a-comment-was-a-password.md)
- 1684 [Guesses at a password were not slowed](1684-guesses-were-not-slowed.md)
- 1685 [Passwords crossed the network in clear text by default](1685-passwords-crossed-in-clear.md)
- 1686 [Strangers could shut new clients out](1686-strangers-shut-clients-out.md)
- 1687 [Counts told of forbidden keys](1687-counts-told-of-forbidden-keys.md)
- 1688 [The removal of a node was reported as done too early](1688-a-removal-of-a-node-was-done-too-early.md)
- 1689 [Watchwords outlived a revocation](1689-watchwords-outlived-a-revocation.md)
- 1690 [Clients stayed with a revoked node](1690-clients-stayed-with-a-revoked-node.md)
- 1845 [Two kinds of removal said `OK` while a node still took the old password](1845-some-removals-were-not-confirmed.md)
- 1846 [Only a hexadecimal password could be changed in its file](1846-only-hexadecimal-passwords-could-be-changed.md)
- 1971 [A backup in doubt lost its users](1971-a-backup-in-doubt-lost-its-users.md)
- 1974 [`INFO` counted forbidden keys](1974-info-counted-forbidden-keys.md)
- 1975 [A recovery kept a revoked password of `admin`](1975-a-recovery-kept-a-revoked-admin-password.md)
- 1976 [A removed node ran on](1976-a-removed-node-ran-on.md)
- 2285 [A password that did not exist logged in](2285-a-password-that-did-not-exist-logged-in.md)
- 2286 [A revocation that left no trace](2286-a-revocation-that-left-no-trace.md)
- 2301 [Two more passwords that did not exist](2301-two-more-passwords-that-did-not-exist.md)
- 2303 [A stopped recovery lost a revocation](2303-a-stopped-recovery-lost-a-revocation.md)
- 2316 [A deleted user returned](2316-a-deleted-user-returned.md)
- 2318 [A missing admin passed for silence](2318-a-missing-admin-passed-for-silence.md)
- 2319 [A recovery dropped the durable flag](2319-a-recovery-dropped-the-durable-flag.md)
- 3540 [A deleted user brought itself back](3540-a-deleted-user-brought-itself-back.md)
- 3541 [An abandoned grant undid a removal](3541-an-abandoned-grant-undid-a-removal.md)
- 3542 [A starting node believed its disk's users](3542-a-starting-node-believed-its-disks-users.md)
- 3543 [A new user hid a deleted one](3543-a-new-user-hid-a-deleted-one.md)
- 3544 [Tracking outlived its right](3544-tracking-outlived-its-right.md)
- 3545 [The slow log showed a lost durable write](3545-the-slow-log-showed-a-lost-durable-write.md)
- 3546 [A repeated creation said OK](3546-a-repeated-creation-said-ok.md)
- 3547 [A grant outlived its held login](3547-a-grant-outlived-its-held-login.md)

## Lost puts, disk, memory and the rest

- 116 [A closed consumer's connection was kept](116-a-closed-consumer-was-kept.md)
- 147 [A recovery lowered the cluster version](147-a-recovery-lowered-the-cluster-version.md)
- 148 [A removal was reported as done](148-a-removal-that-was-not-done.md)
- 150 [A recovery from a backup passed `max_memory`](150-a-recovery-passed-max-memory.md)
- 152 [A change of lease lost puts](152-a-change-of-lease-lost-puts.md)
- 154 [A restored disk was full for ever](154-a-restored-disk-was-full-for-ever.md)
- 161 [A restart hid a release](161-a-restart-hid-a-release.md)
- 162 [A needless write passed the window](162-a-needless-write-passed-the-window.md)
- 167 [A recovery from a backup failed on tight disks](167-a-restore-on-tight-disks.md)
- 178 [A health probe that fitted in a burst](178-a-probe-that-fitted-in-a-burst.md)
- 261 [A leader of several shards resigned on an ample link](261-a-leader-of-several-shards-resigned.md)
- 185 [A slow follower never took a checkpoint, and a move left one behind](185-a-slow-follower-never-checkpointed.md)
- 191 [A snapshot beside a checkpoint passed `max_memory`](191-a-snapshot-beside-a-checkpoint.md)
- 197 [A drain filled the zone's other node](197-a-drain-filled-the-other-node.md)
- 198 [The status was healthy beyond `max_memory`](198-healthy-beyond-max-memory.md)
- 199 [An admin operation waited behind puts](199-an-admin-operation-waited-behind-puts.md)
- 200 [A starved read kept the lease from being renewed](200-a-starved-read-held-the-lease.md)
- 203 [A full node refused an overwrite of the same size](203-an-overwrite-split-a-leaf.md)
- 204 [A search of a narrow polygon was refused](204-a-polygon-was-its-rectangle.md)
- 207 [A quota was forgotten, and met again and again](207-a-quota-was-forgotten.md)
- 210 [Change feeds filled a node that had no keys](210-feeds-filled-an-empty-node.md)
- 211 [Copies, TLS clients and finished syncs passed `max_memory`](211-three-ways-past-max-memory.md)
- 212 [Fragmentation took the keys' share](212-fragmentation-took-the-keys-share.md)
- 214 [`edkv dev` with many nodes was never ready](214-dev-with-many-nodes.md)
- 253 [A backup failed when shards moved to new nodes](253-a-backup-missed-new-nodes.md)
- 254 [A removed node reported a loss that had not happened](254-a-removed-node-reported-a-loss.md)
- 255 [A new `move_rate` did not reach a copy that was under way](255-a-new-move-rate-missed-running-copies.md)
- 258 [No alert fired when every node waited to join](258-no-alert-when-every-node-waits.md)
- 259 [`edkv node replace` reported success for a node that never ran](259-a-node-that-never-ran-was-done.md)
- 308 [A node with an outdated `max_memory` cut the feed](308-an-outdated-limit-cut-the-feed.md)
- 309 [A leader lost puts when its standard error blocked](309-a-blocked-log-stopped-a-leader.md)
- 370 [Admin operations that ran at once undid each other](370-operations-undid-each-other.md)
- 371 [`edkv status` asked for a node that was running](371-status-asked-for-a-running-node.md)
- 278 [The audit log could miss the end of an init](278-the-audit-log-missed-a-seal.md)
- 361 [An init took another version than it was given](361-an-init-took-another-version.md)
- 362 [`edkv inspect` passed a damaged placement](362-inspect-passed-a-damaged-placement.md)
- 402 [A stop just after a move reports a loss that has not happened](402-a-stop-just-after-a-move.md): open.
- 393 [`edkv dev` was ready before its nodes knew their new addresses](393-dev-was-ready-too-soon.md)
- 483 [Six things that we had assumed of Linux and mimalloc](483-what-we-assumed-of-linux.md)
- 580 [Two faulty leaders in turn stopped writes for over fifteen leases](580-two-faulty-leaders-in-turn.md)
- 725 [A faulty leader's outages, and one return](725-the-last-outages-of-faulty-leaders.md)
- 541 [A backlog of wide entries could not be read, and a group's name was not paid for](541-a-backlog-was-too-much-work.md)
- 600 [A partial backup left out a shard that served](600-a-partial-backup-left-out-a-live-shard.md)
- 900 [Old versions of a hash took a node past `max_memory`](900-old-versions-took-a-node-past-max-memory.md)
- 902 [A node dropped the reply that said it had joined](902-a-node-dropped-the-reply-to-its-joining.md)
- 991 [A short log took long to replay](991-a-short-log-took-long-to-replay.md)
- 1235 [A split voided earlier backups for recoveries](1235-a-split-voided-earlier-backups.md)
- 1252 [A clean stop beside a bad disk lost puts](1252-a-stop-beside-a-bad-disk-lost-puts.md)
- 1258 [A leader kept a range of times beyond its allowance for drift](1258-a-stale-range-of-times.md)
- 1259 [A node announced its old addresses over an operator's new ones](1259-a-node-announced-its-old-addresses.md)
- 1261 [A little room was worse than none](1261-a-little-room-was-worse-than-none.md)
- 1271 [A full node refused `XREADGROUP NOACK`](1271-a-full-node-refused-noack.md)
- 1320 [One write invalidated caches for seconds](1320-one-write-invalidated-for-seconds.md)
- 1321 [A script that published held its shard for seconds](1321-a-script-that-published-held-its-shard.md)
- 1325 [Messages took memory without bound](1325-messages-took-memory-without-bound.md)
- 1326 [A start loaded the whole parent once for each child](1326-a-start-loaded-a-parent-for-each-child.md)
- 1327 [Users with thousands of patterns stalled a node](1327-many-patterns-stalled-a-node.md)
- 1351 [A stop trusted disks that had shown nothing](1351-a-stop-trusted-disks-that-had-shown-nothing.md)
- 1401 [Messages took memory for each peer](1401-messages-took-memory-for-each-peer.md)
- 1740 [A full node refused every pop from a sorted set of 17,476 members](1740-a-full-node-refused-pops.md)
- 1741 [Connections within their limits ended a node that had many peers](1741-connections-took-the-last-descriptor.md)
- 1742 [A node that started again found its piped password gone](1742-a-restart-found-its-pipe-empty.md)
- 2711 [A node that started again found its port held by its own watchdog](2711-a-restart-met-a-half-started-watchdog.md)
- 1743 [`edkv status` said healthy although a node could not restart](1743-status-ignored-unusable-certificate-files.md)
- 1744 [`edkv node add` succeeded for a node that never started](1744-a-node-that-never-ran-was-added.md)
- 1745 [An empty node exited on a full disk](1745-an-empty-node-exited-on-a-full-disk.md)
- 1746 [`eval` failed as `Rejected` although the script had written](1746-a-rejected-script-had-written.md)
- 1747 [A read-only script could publish, and was sent again](1747-a-read-only-script-published.md)
- 1748 [A held message stopped its client's puts](1748-a-held-message-stopped-puts.md)
- 1750 [One `SUBSCRIBE` kept its thread for over a lease](1750-one-subscribe-kept-its-thread.md)
- 1890 [A large write found no room for its copies](1890-a-large-write-found-no-room-for-its-copies.md)
- 2204 [A stopping node started again](2204-a-stopping-node-started-again.md)
- 2211 [A reboot barred a rollback](2211-a-reboot-barred-a-rollback.md)
- 2284 [A refusal passed for silence](2284-a-refusal-passed-for-silence.md)
- 2302 [A restore during a stop](2302-a-restore-during-a-stop.md)
- 2310 [Dropped lines of a monitor were not counted](2310-dropped-lines-were-not-counted.md)
- 2311 [More refusals passed for an outage](2311-more-refusals-passed-for-an-outage.md)
- 2312 [A late alert for a cut](2312-a-late-alert-for-a-cut.md)
- 2313 [A signal just before a restart](2313-a-signal-just-before-a-restart.md)
- 2970 [Heartbeats that were queued ahead of an entry cost a put](2970-queued-heartbeats-cost-a-put.md)

## Limits, and whether they can be lifted

- 159 [A cursor could fit another leader](159-a-cursor-could-fit-another-leader.md)
- 163 [A majority of old disks](163-a-majority-of-old-disks.md)
- 164 [When no majority of clocks is right](164-when-no-majority-of-clocks-is-right.md)
- 165 [A clock that stops with its machine](165-a-clock-that-stops.md)
- 168 [Machines that return as a quorum of their own](168-quorums-that-return.md)
- 181 [Two replaced machines returned, and elected a lagging replica](181-replaced-machines-returned.md)
- 230 [Deletes of keys used up a stuck disk](230-deletes-used-up-a-stuck-disk.md)
- 228 [No node can tell which of two recoveries was abandoned](228-which-recovery-was-abandoned.md)
- 287 [Known issues that had no test](287-known-issues-that-had-no-test.md)
- 381 [An attempt at the delayed put that lands after another client's](381-a-delayed-put-of-another-client.md)
- 382 [A backup need not check its follower's epoch](382-a-backup-and-its-followers-epoch.md)
- 364 [Why a shard needs every replica after a power cut](364-why-a-power-cut-needs-every-replica.md)
- 369 [`FLUSHALL` on every node missed a shard](369-flushall-missed-a-shard.md)
- 812 [A second reading of changed tests and claimed limits](812-a-second-reading-of-tests-and-limits.md)

## The tests and checks themselves

- 115 [Four checks of the simulator that blamed a sound system](115-checks-that-blamed-a-sound-system.md)
- 134 [A lease without clocks](134-a-lease-without-clocks.md)
- 155 [Overload tests that passed by their seed](155-overloads-that-passed-by-their-seed.md)
- 179 [The promises, checked from outside](179-the-promises-checked-from-outside.md)
- 188 [A returned machine had caught up, and still counted as a lost disk](188-a-returned-machine-had-caught-up.md)
- 189 [What the fixes cost at Kestrel's load](189-what-the-fixes-cost.md)
- 190 [`greedy` failed again on a starved machine](190-greedy-failed-on-a-starved-machine.md)
- 217 [Making the simulator see the bugs that it had passed](217-the-simulator-and-the-old-memberships.md)
- 219 [The torture scenarios ran out of descriptors](219-torture-ran-out-of-descriptors.md)
- 245 [The judge took a slow read's nil for a delete](245-the-judge-mistook-a-slow-nil.md)
- 229 [The check of deletions blamed a replica that was installing a snapshot](229-a-check-of-deletions-and-a-snapshot.md)
- 222 [The check of deletions asked a replica what was on its disk](222-a-check-asked-the-replica-about-its-disk.md)
- 273 [Torture ran more scenarios at once than the machine could carry](273-torture-ran-too-many-scenarios-at-once.md)
- 274 [A test of the benchmark demanded a speed](274-a-test-of-the-benchmark-demanded-a-speed.md)
- 276 [Tests took a slow flush for a failure](276-tests-took-a-slow-flush-for-a-failure.md)
- 277 [The benchmark's searches failed its moves](277-the-benchmarks-searches-failed-its-moves.md)
- 356 [One mutant was caught only by luck](356-a-mutant-was-caught-only-by-luck.md)
- 601 [Large values no longer filled a window, and `greedy` saw handovers](601-large-values-no-longer-filled-a-window.md)
- 366 [Torture at full load, after the fixes](366-torture-at-full-load-after-the-fixes.md)
- 560 [A test counted dropped connections too early](560-a-test-counted-drops-too-early.md)
- 561 [Commands dialled a sample's old addresses](561-commands-dialled-a-samples-old-addresses.md)
- 562 [Three tests met a full disk](562-three-tests-met-a-full-disk.md)
- 620 [Two failures of a whole run](620-two-failures-of-a-whole-run.md): `edkv dev` missed a node that had just been added, and a test took a dropped socket for a closed one.
- 813 [What held when the newest rules were tried from outside](813-the-newest-rules-from-outside.md)
- 770 [A late response took back a lease](770-a-late-response-took-back-a-lease.md)
- 820 [A home's restart went unnoticed](820-a-homes-restart-went-unnoticed.md)
- 860 [A group slept away from its home for ever](860-asleep-away-from-home.md)
- 840 [A hung loop kept its sleeping shards for ever](840-a-hung-loop-kept-its-sleeping-shards.md)
- 841 [A second reading of the speed work and its changed tests](841-a-second-reading-of-the-speed-work.md)
- 861 [Six seeded bugs of the leases that the simulator missed](861-six-lease-bugs-that-the-simulator-missed.md)
- 862 [Slow returns, and crowded elections](862-slow-returns-and-crowded-elections.md)
- 870 [A turn lapsed between two tries](870-a-turn-lapsed-between-two-tries.md)
- 880 [Large writes took a leader past `max_memory`](880-large-writes-passed-max-memory.md)
- 881 [A test raced with the end of a crossing](881-a-test-raced-with-a-crossing.md)
- 905 [One restart confirmed a step of most clocks](905-a-restart-confirmed-a-step.md)
- 908 [Only one refusal of a direct write was understood](908-a-refused-direct-write.md)
- 910 [Old losses in planned work, run again](910-old-losses-run-again.md)
- 995 [A returning zone's catching up filled a link](995-catching-up-filled-a-link.md)
- 996 [Followers remembered a restarted home's old failures](996-followers-remembered-old-failures.md)
- 1002 [A short log took long to replay](1002-a-short-log-took-long-to-replay.md)
- 1004 [An unused turn held other shards](1004-an-unused-turn-held-other-shards.md)
- 1041 [Followers put off flushes that somebody waited for](1041-followers-put-off-awaited-flushes.md)
- 1086 [Clients met shards that their maps lacked](1086-clients-met-shards-that-their-maps-lacked.md)
- 1087 [A follower did not say that it lacked memory](1087-a-follower-did-not-say-that-it-lacked-memory.md)
- 1174 [A counter of 99 after 100 heavy transactions](1174-a-counter-of-99.md)
- 1710 [The check's proxy excused too much](1710-the-proxy-excused-too-much.md)
- 1714 [The old failures, run again](1714-old-failures-run-again.md)
- 1715 [A second reading of eased checks](1715-a-second-reading-of-eased-checks.md)
- 1891 [A healed link of the lab delivered a dead node's bytes](1891-a-healed-link-delivered-a-dead-nodes-bytes.md)
- 2212 [A limit on doubt was raised](2212-a-limit-on-doubt-was-raised.md)
- 2715 [Torture compared the epochs of two shards](2715-torture-compared-two-shards-epochs.md)
- 2971 [A repeat gave a later receipt than its write's](2971-a-repeat-gave-a-later-receipt.md)
- 2972 [A test of stranded memory counted the program's code](2972-a-test-counted-the-programs-code.md)
- 3000 [A test assumed that a key had been swept](3000-a-test-assumed-that-a-key-had-been-swept.md)
- 3001 [Four loose ends of standbys and repeats](3001-four-loose-ends-of-standbys-and-repeats.md)
- 3004 [A crawling leader took a second tail](3004-a-crawling-leader-took-a-second-tail.md)
- 3005 [Busy shards took all the memory for windows](3005-busy-shards-took-all-the-memory-for-windows.md)
- 3006 [A large hash was refused while it fitted](3006-a-large-hash-was-refused-while-it-fitted.md): explained in 3300.
- 3300 [What the garbage thread freed was not reused](3300-what-the-garbage-thread-freed-was-not-reused.md)
- 3301 [Small huge pages came unasked](3301-small-huge-pages-came-unasked.md)
- 3302 [Connections kept their share beside fragmentation](3302-connections-kept-their-share-beside-fragmentation.md)
- 3303 [A forgotten shard's number was given out again](3303-a-forgotten-shards-number-was-given-out-again.md): fixed in 3500.
- 3320 [An idle node kept its checkpoints' buffer](3320-an-idle-node-kept-its-checkpoints-buffer.md)
- 3321 [A tiny node counted its own code against its keys](3321-a-tiny-node-counted-its-code-against-its-keys.md)
- 3006 [A large hash was refused while it fitted](3006-a-large-hash-was-refused-while-it-fitted.md): not explained.
- 3351 [An empty standby was promoted while its import attached](3351-an-empty-standby-was-promoted-while-its-import-attached.md)
- 3402 [Turns at the memory went unused](3402-turns-at-the-memory-went-unused.md)
- 3500 [A forgotten shard's receipt was confirmed](3500-a-forgotten-shards-receipt-was-confirmed.md)
- 3501 [Half a shard passed for a whole backup](3501-half-a-shard-passed-for-a-whole-backup.md)
- 3502 [The Rust client's map only grew](3502-the-rust-clients-map-only-grew.md)
- 3503 [A restart forgot the relatives' cuts](3503-a-restart-forgot-the-relatives-cuts.md)
- 3560 [A Redis cluster never heard of its new master](3560-a-redis-cluster-never-heard-of-its-new-master.md)
- 3561 [A loading node sent clients back](3561-a-loading-node-sent-clients-back.md)
- 3562 [A slow disk raised its own ceiling](3562-a-slow-disk-raised-its-own-ceiling.md)
- 3563 [Socket.IO published through random nodes](3563-socket-io-published-through-random-nodes.md)
- 3564 [Tests that assumed a quick disk](3564-tests-that-assumed-a-quick-disk.md)
- 3520 [A mistaken recovery emptied the sound cluster](3520-a-mistaken-recovery-emptied-the-sound-cluster.md): one case is open.
- 3521 [A recovery took a slow node for an absent one](3521-a-recovery-took-a-slow-node-for-an-absent-one.md)
- 3522 [Two refoundings counted the same versions](3522-two-refoundings-counted-the-same-versions.md)
- 3523 [A split never ended after a recovery](3523-a-split-never-ended-after-a-recovery.md)
- 3524 [A member that was seen in a third cluster counted as gone](3524-a-member-seen-in-a-third-cluster-counted-as-gone.md): one case is open.
- 3525 [A recovery took in a sound node that stayed out](3525-a-recovery-took-in-a-sound-node-that-stayed-out.md)
- 3526 [A backup lacked the rule of a recovered cluster](3526-a-backup-lacked-the-rule-of-a-recovered-cluster.md)
- 3480 [A start took gigabytes](3480-a-start-took-gigabytes.md)
- 3481 [A Python reply reached the wrong call](3481-a-python-reply-reached-the-wrong-call.md)
- 3482 [Threads reordered a Python pipeline after a split](3482-threads-reordered-a-python-pipeline.md)
- 3483 [Python hung in a signal's handler, and in a forked child](3483-python-hung-in-a-handler-or-a-child.md)
- 3484 [A witness could not save, and said nothing](3484-a-witness-could-not-save-and-said-nothing.md)
- 3485 [A failed region deposed the forced one](3485-a-failed-region-deposed-the-forced-one.md)
- 3486 [A full disk kept a spare file](3486-a-full-disk-kept-a-spare-file.md)
- 3487 [Ids on a full node](3487-ids-on-a-full-node.md): partly open.
- 3620 [Brief waits outlasted a pipeline's budget](3620-brief-waits-outlasted-a-pipelines-budget.md)
- 3621 [A held publish ignored its budget](3621-a-held-publish-ignored-its-budget.md)
- 3622 [A switchover lost popped jobs](3622-a-switchover-lost-popped-jobs.md)
- 3623 [A switchover rejected our clients' puts](3623-a-switchover-rejected-puts.md)
- 3624 [A library's repeat got a later receipt](3624-a-librarys-repeat-got-a-later-receipt.md)
- 3625 [A pop by another name lost its job](3625-a-pop-by-another-name-lost-its-job.md)
- 3626 [MONITOR showed a write with an id](3626-monitor-showed-a-write-with-an-id.md)
- 3460 [A check was smaller than the message that blocked the link](3460-a-check-was-smaller-than-what-blocked-the-link.md)
- 3590 [A stall went unreported to the node's other shards](3590-a-stall-went-unreported.md)
- 3591 [A leader on a narrow link took tail after tail](3591-a-narrow-leader-took-tail-after-tail.md)
- 3592 [An idle leader without a lease stayed](3592-an-idle-leader-without-a-lease-stayed.md)
- 3593 [One report passed for a stall](3593-one-report-passed-for-a-stall.md)
- 3594 [Three faults of the simulator](3594-three-faults-of-the-simulator.md)
- 3596 [A link too narrow for a release](3596-a-link-too-narrow-for-a-release.md): open.
- 3460 [A check was smaller than the message that blocked the link](3460-a-check-was-smaller-than-what-blocked-the-link.md): open.
- 3640 [One large reply made a cluster unrestorable](3640-one-large-reply-made-a-cluster-unrestorable.md)
- 3641 [A cut-over missed a recovered shard](3641-a-cutover-missed-a-recovered-shard.md)
- 3642 [A standby showed keys that Redis never had](3642-a-standby-showed-keys-that-redis-never-had.md)
- 3643 [An empty Redis emptied its standby](3643-an-empty-redis-emptied-its-standby.md)
- 3660 [Random members repeated](3660-random-members-repeated.md)
- 3661 [`ED.ZEXPIRES` counted an expired member](3661-zexpires-counted-an-expired-member.md)
- 3662 [A transaction waited for its own expired members](3662-a-transaction-waited-for-its-own-members.md)
- 3663 [Idle consumers broke `XPENDING` and `XINFO CONSUMERS`](3663-idle-consumers-broke-xpending.md): partly open.
- 3664 [A stream from Redis 6 was never imported](3664-a-stream-from-redis-6-was-never-imported.md)
- 3665 [`edkv feed --json` dropped a field, and `edkv inspect` missed damage](3665-feed-and-inspect-left-things-out.md): partly open.
- 3644 [An import made Redis evict keys](3644-an-import-made-redis-evict-keys.md)
- 3645 [Every named user could send a chunk](3645-every-named-user-could-send-a-chunk.md)
- 3646 [An empty append-only file passed the guard](3646-an-empty-append-only-file-passed-the-guard.md)
- 3647 [A standby lacked a field that expires](3647-a-standby-lacked-a-field-that-expires.md)
- 3648 [A recovery of shard 0 forgets an import](3648-a-recovery-of-shard-0-forgets-an-import.md): fixed in 3750.
- 3649 [An import waited for room again and again](3649-an-import-waited-for-room-again-and-again.md)
- 3488 [A restore in torture kept a quorum](3488-a-restore-in-torture-kept-a-quorum.md): one detail is not explained.
