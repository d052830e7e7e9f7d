# Importing by comparing

2027-01-05

`edkv import` must copy, verify, survive a failover of edkv, and resume after being killed. Only the chosen option was built, so the others have no figures.

## Where the keys come from

| Option | For | Against |
|---|---|---|
| Act as a replica (`PSYNC`), and parse the RDB | Follows later writes, so the writers hardly stop | Hosted services forbid it. It needs a parser for every encoding of two diverging formats, and a translation of every write command. |
| `DUMP` | One command for each key, and atomic | The same parser. A large key stalls the source. |
| **`SCAN`, and ordinary reads** | Needs only read permission. The same code reads edkv. | The writers must stop for the last run. |

## How it recovers

The first idea was to keep each batch until its sync succeeded, and to save the scan's cursor in a file. That is three mechanisms with verification, and a saved cursor means nothing after the source restarts.

Verification has to read both sides anyway. So there is only a *pass*: mark, compare, write what is missing, sync. A pass that wrote nothing to a shard, and whose sync succeeded, has read a
durable copy of every key. Any other shard gets another pass. The price is that a failover or a rerun costs a whole scan of the source.

## It overwrites nothing by default

If a rerun overwrote keys, then one rerun after the cutover would undo synced writes. So a key that differs is named and kept, unless `--replace` is given, as with `MIGRATE`.

That works only if the import never leaves half a key of its own. A large hash takes many commands, and a failover can lose one in the middle while the next leader accepts the rest. So a collection is built
under a temporary key, synced from a mark, and only then renamed. Small collections take the same path. `MULTI` would save them a sync, at the price of a second path.

## Measured

Three nodes with one client thread each, Redis 7.0 and the import shared eight cores, with no delay between the nodes. The machine was shared and busy, and each figure is one run with `--rate 1GB` or below the default rate.

| Source | Time | The import's memory |
|---|---|---|
| 1,000,000 strings of 100 bytes (`DEBUG POPULATE 1000000 key 100`), both passes | 36 s | 13 MB |
| The same again, unchanged, with `--replace --delete` | 20 s | 12 MB |
| 100,000 hashes of 10 fields | 11 s | 17 MB |
| One sorted set of 2,000,000 members, on other cores that were overloaded fourfold | 74 s | 575 MB |

The import is one thread, and was busy for two thirds of the first run. It reads one master at a time. A hundred million keys would therefore stop the writers for over half an hour, unless
several imports share the keys by `--match`. Following the source's changes is the cure, and is not built.

## What the tests found

The verifying pass could not read a hash of 4 MiB values back: [`HSCAN` refused it](006-bugs-found.md#store-hscan-refused-a-hash-of-large-values).
