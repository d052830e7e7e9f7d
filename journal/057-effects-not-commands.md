# The log holds effects, not commands

2027-01-04

*Written afterwards, from the code and its history. Only this design was built, in `1787724`.*

Most replicated stores log a command, and every replica runs it once it has committed. Here the leader has already run it and answered,
before the log has gone anywhere. Whatever the followers do later must come to exactly what that client was told.

With commands in the log, that would need every command to give the same result on every replica, at any later time and in any later version. One
that reads the clock, as anything that meets an expiry does, would have to carry its time with it. So the leader logs [what each key became](../crates/edkv-store/src/effect.rs).
`INCR` logs the sum, `EXPIRE` a Unix time, and a key that has expired is deleted by an entry like any other.

## What followed

- A follower needs no clock and none of the commands' logic. There are six kinds of change, however many commands there are.
- A `MULTI` is one effect and so one entry, which a cut cannot split.
- Snapshots and records in memory use the same encoding, so a put [allocates once](007-the-layout-of-a-shards-table.md), for the log and the table together.

## What it costs

- An effect can be far larger than its command, since it holds the whole of any string that it changes. One that would pass 16 MiB is refused. Hashes log only the fields
  that change, and renaming one names its source, so that a large hash does not make large entries.
- A get that finds an expired key is a write, and may have to wait for room in the window. Once, in a very small window, [expired keys stayed](006-bugs-found.md#store-in-a-small-window-expired-keys-stayed).
