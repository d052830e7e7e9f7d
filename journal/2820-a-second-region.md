# A second region

2027-01-10

## The problem

A lost region lost everything since the last backup. [A standby](2560-an-import-writes-to-a-standby.md) already had one writer and a logged fence, so the job was to make another cluster that writer,
without costing the source's puts anything. [`standby/mod.rs`](../crates/edkv-core/src/standby/mod.rs) lists the rules. Only the chosen option of each choice below was built.

## The choices

**A batch is a setting.** A leader must not speculate on a batch, since only its commit decides whether it counts. We first planned a second path through the leader's commit, for entries that were never speculative.
But a role is already such an entry: it takes a step in the undo log that undoes nothing, and acts when it commits. A batch does the same, with the source's changes nested in its body. Code that does not know the kind then
sees no key in it, which is the safe mistake. The price is that a copy's leader may change no key, so even its reads go through the read-only path, and blocked readers and caches are told at the commit.

**One rule, `Progress::after`,** says whether an entry continues what a shard has. The store runs it at each commit, and the leader runs it ahead, on what it has proposed. So the relay asks from the proposed position, and never waits for a commit.

**The source makes the standby's entries.** The standby checks them and proposes the same bytes. The source's leader only clones references under its lock, and copies on a thread of its own.

**Pulling, and not `edkv-copy`'s reader.** [The plan](2680-one-way-to-copy-a-shard.md) was a `Reader` for each shard. That is a request for each shard and round: at 2,048 shards, some 60,000 a second.
A lane asks one node for all of its shards in one request, and each request names its positions, so any can be lost or repeated. Nothing of the reader was left to use. Pushing would save up to one round trip of lag, but needs a window and a state for each connection.

**Retention follows the reader.** Keeping a fixed tail on every replica needs no state, but holds 4 MiB or more for each shard all the time, and a node at its share of memory for logs takes the slow path for every put.
The leader instead treats the standby's committed position as a lagging follower's. That goes into `keep_after`, so followers keep the same entries, and a failover needs no new snapshot. A reader beyond the buffer is dropped, and all is freed.

**A discard is the role's entry.** A new link deletes the keys as it commits, so no replica can have the link and the old keys. A stop keeps the position, so an abandoned promotion can go on following.

**A full standby overdraws a little.** If it stopped at the limit, it would never reach the deletions by which a source with the same limit makes room. Each shard may grow by a thirty-second, and then stands still.

**The lag needs no shared clock.** It is the time since the standby *asked* the last question whose answer was complete and has committed. That overstates it by half a round trip.

**A standby's id is its link,** and a promoted one lists the source's ids, the link and the reign. The link is in that list so that the standby's own readers, and `edkv promote` itself, keep their connections.
A deposed primary shows only the id of its stop, which sends our clients to their other seeds.

**Swapped addresses.** Besides refusing an ancestor, `--discard` refuses two clusters that share no id, since a mistyped address would otherwise wipe a stranger.

**`edkv detach` is new.** The source must refuse splits while it has a standby, so there has to be a way to give a dead one up.

**The login is the node's own admin password,** so no secret enters the placement. `edkv follow` has every node try it before anything is deleted.

**`--source-routes`** exists because the lab needed the relays, and no client, to cross a slow link. It is also what a gateway between regions needs.

**A promotion takes at least a second.** A lost stream id may be that far ahead of the clocks, as in a recovery.

## The hole in recoveries

A seed now holds a stop of version 0 if its replica has logged any role, even in its uncommitted tail. Every real order outranks it, and a placement without one leaves it in force.
A shard that is recovered from a backup, or as empty, has no such witness. Under a placement from before the first `follow` it is still a primary, while its surviving siblings are not.

## Where the next slices go

| Slice | Seam |
|---|---|
| `durability remote` | An ack belongs beside `Ask::committed`, as a new variant of `Wish`. `Shard::ask_source` must pass a barrier first, and `Shard::read_for_standby` is where the source hears it. The setting joins `COPIED_SETTINGS`, and `Following::plan` must refuse a discard under it. A recovered source shard still serves its link, and must stop counting its acks. A salvage already applies the batches in its tail. |
| The archive | `Answer::of_entries` and `Outgoing::read` make self-contained entries from a position, so an object can be a list of them, and a restore can feed `Shard::take_from_source`. Raft has one reader: pass it the lower of the two positions. `Source` needs a variant, and `Store::take_up_role` must treat it as `COPYING`. |
| Planned promotions | `may_lose_writes` is what makes a plain `promote` refuse. `RegionChange::Depose` stops the source, and should drain and log `End` first, which `is_copied` must let through. `take_up_role` must then keep the keys for the link that `End` names. |
| Live splits | `Regions::hindrance_to_split` refuses them. A batch must end before a `Split` entry, which `is_copied` now drops. |

## The tests

The simulator's `regions` records the source's committed keys whenever it answers, and compares every replica of the standby with the record of its position. Its first run panicked in the harness, which drew moves for zones of one node.
The model's rules for late batches, speculation, staging, discards and whole copies are mutants, as are divergence, expiry and swapped addresses. Those for acks, splits and fates wait for their slices.
The store's checks of the link and of the stop are second defences, which no leader reaches, so a unit test has them.

An end-to-end test once lost a connection that it had opened just after `edkv init --follow`. A node closes its clients' connections a moment after its id changes, and the command had not waited for that. It now does.

All eight mutants fell within 60 seeds. Seeds 0 to 199 and 70,000 to 71,499 passed.

## What was measured

Nothing was measured on a quiet machine, or at a million puts a second. These are single runs of a test build, under `edkv dev --standby`, on 32 cores with a load average of over 100.
Six probes each put a key in the source, and read it in the standby every 2 ms until it showed. That includes the source's own replication.

| Run | Result |
|---|---|
| 64 shards, 50,000 puts a second | From a put to the standby's read: p50 99 ms, p99 190. The source's own put p99 was 105 ms. The promotion took 1.2 s. |
| 2,048 shards, 10,000 puts a second | The source missed about half of the puts, and the lag had a p99 of 2.6 s. There was no run without a standby to compare. The promotion took 4.5 s. |
| 2,048 idle shards | A lag of 126 ms. The relays took 1.07 cores in the standby, and 0.34 in the source. The promotion took 2.9 s, of which the command computed for 1.6. |

The last run showed that each round locked every replica of the standby, and now it locks only the leaders. The gain was not measured. An idle shard still costs two locks a round in the standby, and one in the source.
A connection that remembered its last positions could leave idle shards out altogether.
