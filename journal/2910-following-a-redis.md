# Following a Redis

2027-01-10

## The problem

Leaving Redis stopped its writers for a whole pass: 20 s for a million keys. And `edkv promote` could not tell whether the last import had succeeded, so a script that ignored one exit code opened a cluster with half of its keys.

## Following

`PSYNC` only tells which keys changed. A *round* reads each master's offset, waits for the streams to reach it, copies every named key again by the import's own code, and syncs. So edkv has every write from before the round, and one round after the source has stopped finishes the job.

| Choice | Taken | Not built, and why |
|---|---|---|
| What to do with a plain `SET` or `DEL` | Read the key again, like any other | Applying it directly spares the source three reads, but needs a second order of writes for each key, and the stream's database. A hot key is copied once a round as it is |
| Which arguments are keys | `COMMAND`'s first, last and step, asked once. If the keys move, every argument counts as one | `COMMAND GETKEYS` costs a round trip a command. A false key costs one `EXISTS` and one `DEL` |
| A command without keys, or a script's text | Another pass | A list of flushes would miss the next one that Redis adds |
| A single master that has failed over | The server that it now follows | Guessing among its replicas could pick one that was detached for another purpose |
| A verifying pass | None | The syncs already show what a failover lost. This exposed one rule that had relied on that pass: a `RENAME` of a temporary key that another import had deleted passed for an expiry |

## What `promote` knows

The import has only the data password, and may run on another machine, so the two commands talk through the standby.

| Where | For | Against |
|---|---|---|
| A key | No new format | `DBSIZE`, scans, `--delete` and users' key patterns all meet it |
| The placement | The meta group could refuse the stop itself | A data user would write to the placement |
| An `End` entry in each shard (kind 43) | As designed | It tells only of success. The request, the refusal's reason and the way to undo would need another channel, and every shard a write in the pause |
| **Two notes among shard 0's ids (kind 44)** | No new format. Snapshots, splits and failovers carry them, and the link fences them | An import cannot begin while shard 0 cannot commit |

An import enters itself durably before its first change, and leaves when it has succeeded. `promote` reads the note before the stop, so that a refusal changes nothing, and again after it, when no import can change it.
A following import never leaves. It answers one request with `Ready`, so a later `promote` cannot use an old answer after the operator has reopened Redis. It reopens Redis only after it has durably taken `Ready` back, which the fence refuses once shard 0 has stopped.
Only an admin can write the request, since it stops Redis. The stop adds a million to `min-replicas-to-write`, so the old value survives a killed import.

Holes that remain:

- If `Ready` is taken back between `promote`'s check and the stop, the second check fails, and the cluster stays stopped. Only `--force` opens it. That needs a stop that takes twice `--timeout`.
- Without `--stop-source`, a second without writes is the only evidence. Deletes do not count, since expiries look the same.
- A plain import that a later one has replaced goes on writing until it ends. One that follows notices within a round.
- The import's acknowledgements make it a good replica for the source's own `min-replicas-to-write`.

## Speed

Each key was a task with six round trips, and one step of a scan ran at a time. Small strings now go a step at a time through `STRLEN`, then `GET` and `PEXPIRETIME`, and then `SET NX`, with four steps in flight. The two changes were not measured apart.

These are single runs on a machine with a load of over 200, with the `edkv` crate not optimized. Three nodes, Redis 8.8 and the import shared four cores. The strings had 64 bytes.

| Run | First pass | Keys for each second of the import's CPU |
|---|---|---|
| Before, 100,000 keys | 7.9 s | 17,000 |
| After, 100,000 keys | 1.6 s | 92,000 |
| After, with `--follow`, 100,000 keys | 3.1 s | 49,000 |
| After, with `--follow`, 1,000,000 keys | 33 s | 46,000 |

`--follow` also sweeps edkv for keys that the source lacks, which still takes a task for each key. So do collections. The target of 200,000 keys a second has not been shown.

With one writer of random keys, the writers stopped for 0.32 s, from the first `NOREPLICAS` to the end of `promote`. With about 200,000 commands a second on a million keys, the rounds fell behind.
The cut-over then stopped the writers for 5 s, gave up, and reopened Redis. So it now rehearses the last round first, and refuses if that takes over a third of `--timeout`.

## The tests

Two fault tests cut shard 0's leader off before the import began, and so the import now waited for its note. They now cut it off between the note and the first key. A first way to do so cut it off twice within one lease, and failed on a starved machine.
Random commands on a real Valkey 9 left one consumer out of the copy: `XREADGROUP` makes a consumer, and tells no replica unless it delivers an entry. So the cut-over copies every stream with groups again, which lengthens the pause by their size.
The test with passwords found that an admin could not read the note, so no secure standby could have been promoted.
A real Redis 8.8 reports counters of `XADD ... IDMP` for every stream. edkv has none, and the comparison leaves them out.
