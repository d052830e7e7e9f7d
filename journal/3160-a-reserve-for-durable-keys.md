# A reserve of memory for durable keys

2027-01-10

One user could fill the keys' share, and every write to a durable key then got `OOM`. Billing stopped for somebody else's leak.

## Where the memory comes from

| Option | Why not, or what it costs |
|---|---|
| Part of the keys' 9/16 | A cluster that is nearly full would get `OOM` at the upgrade. |
| The 1/16 for a snapshot | A follower must be able to catch up just when the node is full. |
| The 3/16 for overhead | Nothing enforces that share, so nothing would make room. |
| **A quarter of the connections' 2/16** | That share is enforced, and already varies with the keys. It shrinks only by what the reserve holds. |

So the reserve is 1/32 of `max_memory`, and the process's bound does not move. The connections keep their 24 MiB, which leaves no reserve at 192 MiB or less.

A large shard's snapshot borrows from the connections too, and both cannot have the same bytes. The reserve gives way, since the other keys must lose nothing.
That matters only under 2.25 GiB, with one shard of over a quarter of the limit. A test adds up the shares for every size of the largest shard.

## Who may use it

The store asks only when it is about to refuse a write. It then reads the effect, and checks that each changed key is a durable key, or that the user is durable.
The flag that withholds a reply would not do: it is set by any durable key that is merely read, and by every `ED.ONCE`.
A put on a node with 16 MiB free pays one comparison and two more words of its transaction. That was not measured.

Followers report what is left of their reserve in a third variant of the figure that was an `Option`. A report without a reserve has the released bytes, and there is none before version 4.

## Naming the prefixes

A count for each prefix would cost every put a lookup. `ED.PREFIXES` takes one key in so many when it is asked, 2,048 in all, and `edkv status` asks only the fullest node.
A sample of keys can miss one huge list among millions of small keys. The table therefore shows what it has not accounted for. Finding such a key needs a walk over all of them, which we did not build.

## What is left

- Durable keys can fill the reserve themselves. No user has a quota.
- Fragmentation lowers the keys' share, and the reserve with it, until the node has compacted its memory.
- The simulator's nodes have no reserve. The rules have unit tests, and one test on real nodes rebuilds a follower while half of the reserve is in use.
- Consumer groups could already drain a full node, since `42e0ad70`. Its reproduction passes.
