# A standby showed keys that Redis never had

2027-01-10.

**Found by** independent testing of the operator's tools. Under `edkv import --follow`, a queue of 100 jobs lacked one from its middle in 296 of 2,000 reads, and a stream with a busy group was missing in 7 of 300. `edkv promote --force` made either permanent.

**Cause.** A collection was read in steps, and so came out as a mixture of its versions. That had been accepted because the next pass finds the difference, but a standby is read, and may be promoted, at any time.
A mixed stream could have a pending id above its last id. edkv refused to build that, and a round deleted the older copy of any key that it could not take.

**Fix.** While the source may take writes, edkv gets only contents that the source has had, and otherwise keeps its copy.

- A key is read with one command. For a stream, that is `XINFO STREAM FULL`. This applies up to 1 MiB in a pass, and up to 64 MiB in a round.
- A larger key is read in steps, and dropped if the replication stream has named it by the end of the read. The next round tries again.
- A round deletes the copy of a key that it cannot take only if the key has not changed again.

| Option | Why it was not built |
|---|---|
| Only steps, and the check by the replication stream | A busy key would never be copied until the cut-over. |
| Only single commands | A key of a gigabyte would stop Redis for seconds, and exceed the client's limit on replies. |
| `MULTI` or a script | Either needs rights beyond `+@read`, and holds Redis up for as long. |

**Cost.** Redis serves nobody else while it gives a changed key. That was not measured. A key of over 64 MiB that changes during every read is first copied at the cut-over.
If the source forbids `MEMORY USAGE`, every key counts as small.

**What one command does not cover.** Expiries are read just after the contents, so until the next round they may be of a later version. If a hash has fields that expire, one that is deleted between the two reads is taken to have expired.
Redis does not replicate every read by a group, so a stream that is read in steps may mix two counts of deliveries. The cut-over's last round reads a source that nobody writes to, and has none of these.

The limit of 64 MiB [was a mistake](3644-an-import-made-redis-evict-keys.md), and [the gap for fields that expire](3647-a-standby-lacked-a-field-that-expires.md) is closed.

**The tests** are in `import/busy_keys.rs`. A proxy changes the key before each of the import's commands.
