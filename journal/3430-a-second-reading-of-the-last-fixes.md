# A second reading of the last fixes

2027-01-10

Someone who wrote none of these changes tried to break them from their diffs, and with a release build of `4ec98c9b`. **That found no bug in the product.** Nothing was compiled, and no tier of tests was run.

| Change | What was suspected | What was seen |
|---|---|---|
| [Ids under `remote`](3380-ids-under-durability-remote.md) | Our clients are refused | Their ids are not hidden, so the rule skips them. `edkv put --durable` to a plain key succeeds |
| | An effect on a durable key has a part with no key, and is refused | `XADD *`, `XREADGROUP`, `HSETEX`, `SETRANGE`, `COPY` and a script that publishes all succeed |
| | A refusal changes something | A refused `BLPOP` leaves its element, and a refused `RENAME` its source |
| | A script that reads an expired plain key waits for ever | It succeeds |
| [Scans of a stopped primary](bugs/3381-a-scan-listed-a-discarded-key.md) | A standby's scans are held too | A standby has `durability region`, also after a planned switchover. `SCAN` and `DBSIZE` answer on both sides under a flood of durable writes |
| [Signals](bugs/3382-a-thread-took-the-signal-with-it.md) | A child inherits the mask, and cannot be ended | The watchdog does inherit it, but its node ends it with `SIGKILL`. The memory holder has no mask. `edkv dev` stopped six nodes, and left no process |
| [The allocator](bugs/3300-what-the-garbage-thread-freed-was-not-reused.md) | Other tests take the blocks that the new test counts | 325 runs of the crate's tests passed, three at a time on four cores |
| Three commits that move code | A body changed on the way | With imports, comments, visibility and the new views left out, the lines that differ are wrapping, paths, one constructor's arguments and two temporaries |

These were only read: [huge pages](bugs/3301-small-huge-pages-came-unasked.md), [the reboot before finalizing](bugs/3383-a-reboot-waited-for-nobody.md), [the import's announcement](bugs/3351-an-empty-standby-was-promoted-while-its-import-attached.md), the new messages, and `c7570f99`, `27a576db`, `7a6b629e` and `60b2e194`.
Splits, recoveries and forced promotions were not tried.

## The tests that changed

| Test | Verdict |
|---|---|
| `a_write_with_an_id_is_hidden_until_the_standby_has_it` | The old test wrote a plain key, and that write is now refused. The two tests that replace it cover both kinds of key, and use no real time |
| `an_old_primary_shows_no_unconfirmed_write_as_it_discards_its_keys` | Stricter: six reads in place of one |
| `without_its_standby_a_source_takes_puts_and_confirms_nothing` | It keeps every assertion, and adds two |
| The simulator's `regions` | The old write with an id has a durable key now, and a new one has a plain key, with a reader |
| `no_thread_can_take_a_signal_to_stop_away_from_the_one_that_restarts` | `699a97b5` makes it wait for the node's own start, which is stricter |

One wait can never succeed after its first try. The third test repeats `ED.ONCE tips 2` until it is refused, but an id that has been applied keeps its first reply.
That is harmless today, since two changes that wait for the standby come between the setting and that try.
