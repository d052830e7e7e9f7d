# A stranger's trial

2027-01-05

Can a reader who knows Raft and Redis work on edkv from the repository alone? A reader who had not seen the code tried three tasks at
`68a2884c`: to explain an election, to add a command, and to follow the README. All three succeeded. This page lists what got in the way.

## Explaining an election

`ARCHITECTURE.md` named the right files, and Raft's own words found the rest. The reader's account agreed with
[the protocol page](../docs/internals/protocol.md#elections).

| Obstacle | Change |
|---|---|
| The section began with a silent leader, and ended before any put. It did not name the code that sends or handles a death notice. | The section runs from the death to the first put, and names the functions. |
| The section said that `committed_meta.rs` records a whole or cut epoch. The choice is made in `Leader::start`. | Both are named. |
| A bare file name such as `role.rs` did not say which crate. | The section says so. |

## Adding a command

`HRANDFIELD`, `GETRANGE` and `SUBSTR` existed, and `LCS` is left out on purpose, so the reader added `BITCOUNT`. The function and its
row were enough for `redis-cli`, and the comparison with Redis 7.0 needed one more line.

| Obstacle | Change |
|---|---|
| The instructions said "a row in `edkv_store::COMMANDS`". The rows are in each type's `mod.rs`. | Corrected. |
| A read must also be listed in two clients. Only a search for `GETBIT` showed that. An end-to-end test would have failed later. | [A list of steps](../CONTRIBUTING.md#adding-a-command) |
| `get_to_copy` checks the work limit, and charges nothing. Copied from `GETBIT`, `BITCOUNT` would have scanned 4 MiB for the price of a lookup, thousands of times in one `MULTI`. | The same list. `BITCOUNT` pays for each byte. |
| Only the page on migrating had the whole list of what edkv lacks, and it named `BITCOUNT`. | The README and the page on commands link to that list. |

`BITCOUNT` also ran for 30 s on `edkv dev`, while each node was partitioned and then killed. Twelve clients each set the bit at their key's count, and
synced after every 30 bits. In 446,156 counts, with 22 `LOST` syncs and 15 rollbacks, no count fell below a synced count, and every synced count
matched the value's bytes. That script was not kept. The machine was shared.

## Following the README

Every command worked as shown, at the first attempt, including the lost put.

| Obstacle | Change |
|---|---|
| The first sentence said how edkv works. What edkv is for came after an example. | The purpose comes first. |
| "Lists, sets, streams or scripts" left out Pub/Sub, eviction and reads from replicas. Nothing said which types edkv has. | Two paragraphs say both. |
| "The cut" meant a partition, which the glossary forbids. | Corrected. `edkv bench --event cut` is now `--event partition`. |
| `redis-cli` was needed, and not introduced. | The README names its package. |

## Found on the way

- Many metrics' help texts made sense only in the order of the source file, such as "Its free space". Prometheus shows each text alone.
- A merge had put two rules of the simulator inside a row of another table, and the rule `feed` was not listed.
- The page on configuration lacked two flags of `edkv init`.
- One link in the journal was dead. `cargo test` now checks every link and anchor.

## Not changed

- `COMMAND` flags every read as `fast`, however long it takes.
- `edkv get` prints no newline into a pipe, which looks like a bug in a transcript. That is deliberate: a pipe gets the exact bytes.
- The errors for `LPUSH` and `EVAL` point to a file of the repository, which a user of a packaged binary may not have at hand.
