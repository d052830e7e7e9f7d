# Clients met shards that their maps lacked

The torture scenario `split` failed twice on a loaded machine. A client can learn a child's number from a receipt or a feed long before its map has the child.

## A feed stopped

A Rust feed heard of shard 65 from the error `SPLIT`. When a reply was late, its line looked up that shard's leader in a map of 65 shards, and panicked.
`Feed::next` then gave only errors, which the scenario's consumer retries without a word. A line now goes by the shard that the map has for the stream's name, as Python's did.

Two more faults were found by reading. A feed of a named shard that the map lacked said for ever that there was no such shard. And a Python feed whose line died gave no error.

## A true receipt was rejected

`fate` was rejected after 1.003 s. The first guess was a node with an old placement. But that is how long a client looked for a receipt's shard, before it said that the cluster had none.

| Option | Why not |
|---|---|
| Look for longer | A cut-off client or a lagging node can outlast any time. |
| Always say `Unavailable` | A receipt of no shard would be retried for ever, and programs rely on its rejection. |
| **Ask the leaders** | Chosen. It costs an `ED.SLOTS` for each shard, but only after that second. |

Both clients now reject the receipt only if the leaders of all slots name lower shards. Otherwise they keep looking, and end with `Unavailable`.

## On starved cores

With these fixes, twelve runs of the short scenario shared twelve cores with a build. That is a third of what CI gives a run. Every promise held in all twelve, but eleven failed "A split fails no call", with 101 to 47,370 failed calls.
The doubling took about ten times as long as in the two runs above, which had passed that check. We ran no control on the old code.
A leader may drain for a whole lease in each attempt, and the scenario's lease is 3 s, so two attempts would outlast a call. That is a guess.
