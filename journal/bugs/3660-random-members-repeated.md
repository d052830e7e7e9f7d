# Random members repeated

2027-01-10.

**Found by** independent testing of commands. On a leader's `replica` address, `SRANDMEMBER` of a busy key gave one member every time. `SPOP`'s choices repeated after each restart, and on every shard.

**The cause.** A store seeded its choices from its hash seed, which a whole cluster shares. A leader answers such a read from a new store after each commit, so each began the same sequence.

**The fix.** Each replica mixes its own random instance number into its store's choices. A twin goes on from its source's state, and the source mixes in the commit index before each copy.
The replica's own generator is not drawn from, so the simulator's seeds keep their schedules.

**The tests** are in `edkv-core`'s `replica/chance.rs`. Both fail without the fix.

**The cost.** Two hashes of 16 bytes for each copy.

**The first case** marked its shard in a way that 0.2.0 refuses, so a copy took its receipt from a durable put. The case of [the stream from Redis 6](3664-a-stream-from-redis-6-was-never-imported.md) likewise had to run `edkv follow` first. Both copies fail without their fixes.
