# A scan listed a discarded key

2027-01-10

**Found by** [a second reading of `durability remote`](../3210-a-second-reading-of-durability-remote.md#what-is-left), and then shown with a test.

**How it showed.** An old primary has a durable key that its standby never confirmed. A `KEYS`, `SCAN`, `ED.SCAN`, `RANDOMKEY` or `DBSIZE` arrives after the stop, and waits for an ack. `edkv follow --discard` then deletes the keys, and all five answered with that key.

**The cause.** The discard sets `durability region`, which ends every wait for an ack. The stop and the discard show one history, so the page still counted as durable. Reads of named keys had been mended, but scans do not pass through `Shard::serve`.

**The fix.** A shard that is no primary holds a scan that would need an ack, as it does a `GET`. It decides that before it lists a key, since `KEYS` keeps what each step has found.

**The test.** `an_old_primary_shows_no_unconfirmed_write_as_it_discards_its_keys` now has all five. The simulator does not judge replies that overlap a change of role, so there is no mutant.

**The cost.** While a primary has ended for a switchover, such a scan is held until the next role, and not only until the ack.
