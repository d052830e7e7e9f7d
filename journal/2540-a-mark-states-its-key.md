# A mark states that its key is whole

## The problem

A library such as ioredis puts its `keyPrefix` before the keys of plain commands, and not before the key of `ED.MARK`. The mark
and the sync then go to one shard, and the work to another. 0.1.0 guessed at that: from the library's name, from the commands that
followed a mark, and from a sample of 256 stored keys. A doubtful mark covered every shard.

The guess failed both ways. An unnamed library with a rare kind of key got a confirmation for a lost put. So did a mark of ioredis
that redis-py synced, because the sync's connection judged the key again, and narrowed the receipt. And a mark of every shard reported
losses of shards that the program never used.

## The options

| Option | Why not |
|---|---|
| Stop narrowing a wide receipt | That ends the second case only. |
| Every doubtful mark covers every shard | [Tried before](bugs/1770-a-plain-sync-needed-every-shard.md): a plain sync then needs every shard. |
| Trust a key with a hash tag | A prefix such as `{app}:` is common with ioredis, and moves such a key. |
| Trust a connection that has sent `ED.HOLD 0` | Any library can send that, and the manual offers it to all. |
| **Refuse, unless something shows that the key is whole** | Chosen |

Four things show it: a library that has no prefix option, a plain command on the same slot in the mark's transaction, a stream's name,
or the caller's word (`WHOLE` or `SHARD`). The error names the transaction and durable keys first, since a caller can add `WHOLE` without
the prefix. A transaction's refusal is `EXECABORT` even after `WATCH`, where a nil would make the program try again for ever.

`prefixes.rs`, `Family::Cluster` and a hook in the way of every command went. A saved receipt of every shard is still recognised by its tag,
only so that it gets an error that says what to do.

## What it costs

Hand-written clients and `redis-cli` must add a word. About fifty raw marks and syncs in our own tests did. `WHOLE` is a syntax error
on a node of 0.1.0, so a program that must run through the upgrade uses the transaction.

A node of 0.1.0 forwards redis-rs's commands without that library's name, and does so whenever a lead returns to an upgraded node. Refusing
those marks would have failed the recipe in every rolling upgrade. So until finalizing, a bare mark passes if a peer forwards it with no name.
That also lets through fred, which has no prefix option, and valkey-glide, whose PHP binding has one. Such a program is refused as soon as it reaches an
upgraded leader itself.

My first version refused a mark on any node. That broke test programs which send a mark only to be redirected to the leader, so now the leader refuses.

The promise check sends `WHOLE`, and leaves it out of its record, so that the judge did not change.
