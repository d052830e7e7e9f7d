# Reading durably, by fates and not by a sync

2027-01-05

## The problem

One crash that lost two writes gave over 3,000 answers of `LOST`. Billing took each trip's receipt from a queue and synced from it. A sync covers everybody's
writes since that receipt's epoch began, so after a cut it fails for every trip still in the queue, however old and safe. And every application had to write
the same loop: read, sync, and on `LOST` begin again in a new scope.

## The options

Billing is 3,000 trips behind when the leader crashes with two more, on three nodes 6 ms apart. Each trip is then charged, ten at a time:

    cargo test -p edkv --test e2e after_a_cut -- --nocapture

| Way | Errors | Answers of `LOST` | Median time of a charge |
|---|---|---|---|
| A scope: adopt, get and sync | 3,002 | 3,002 | 6.9 ms |
| `durably`: get, and then the fates of both receipts at once | 2 | 2 | 0.11 ms |

The times are of three runs on a crowded machine, with the client beside the leader. A fourth, on a busier one, gave 11.8 and 0.18 ms. The counts were the same in each.

Under load, `edkv torture billing` has both kinds of charge wait up to 3 s between the get and its confirmation, while leaders are killed. These runs, the last with five replicas, reached
100,000 to 150,000 puts a second on a crowded machine. We stopped two more for lack of time, before their verdicts.

| Charges by a scope | Answered `LOST` | Attempts by `durably` | Repeated | Failed as lost |
|---|---|---|---|---|
| 213,390 | 8,062 (3.8%) | 53,741 | 11 (0.02%) | 0 |
| 46,555 | 4,485 (9.6%) | 11,783 | 41 (0.3%) | 0 |
| 116,303 | 4,229 (3.6%) | 29,299 | 44 (0.2%) | 0 |

Three more ways were not built.

- **The old loop inside the client, with fates only after a `LOST`.** It hides the error, but keeps all 3,002 answers, and each charge waits for a majority.
- **A sync that succeeds if the caller's own receipt survived.** That breaks promise 4: a sync covers other clients' puts too.
- **`ED.GET DURABLE`,** which exists. It is one round trip for one key. It cannot cover several keys, a hash, or another service's receipt.

## The choice

`durably(read)` gives `read` a handle that can get, mark and adopt, and then asks about the receipts that the handle collected.

- **A get or an adopted write is judged by its fate.** A leader knows the fate of a committed entry without asking anybody, so a record that survived costs
  two round trips to the leader and none across zones. Losses form a suffix, so one question for each epoch is enough.
- **A lost get repeats the attempt, and a lost adopted write is an error.** Reading again would find an older fare, and charge that.
- **A mark still costs a sync,** because a plain command has no receipt.
- **The handle is no `Scope`.** A scope can write, and a repeated attempt would then replay a lost put.

No promise changes, and nor does the server. `Scope::sync` fails as it did. `durably` promises what a fate of `DURABLE` promises, for each thing that it read, and
is documented as saying nothing of other writes.

## How it is checked

Eight scenarios hold both clients to it, and each client reads a fare on a real leader that then crashes. In torture, billing now makes a quarter as many charges again with
`durably`, in every scenario, and the checker refutes any whose trip is later missing. With a `durably` that ignored its verdicts, the short form of `billing` failed in three runs of three.
