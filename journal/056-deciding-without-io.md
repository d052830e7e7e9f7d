# Whatever decides does no I/O

2027-01-04

*Written afterwards, from the code and its history. No other design was built, so there is nothing to compare.*

The protocol's worst cases need several faults within milliseconds, and a failure among real processes never comes twice in the
same way. To find such a case and then replay it, the code that decides must depend on nothing but what it is given.

So `ed-raft` has had no clock, socket, file or thread since its first commit (`43ec573`). It is handed the time, and returns what it wants
sent and stored. [A lint](../crates/ed-raft/clippy.toml) keeps it so, and bans hash maps too, whose order is random. The store and
the shard (`62697ab`) follow the same rule, and the log reaches files only through a trait. The registry and the gossip began among the
node's threads, and had to be freed from them (`ffa8db8`) before they could be simulated.

## What it gave

- [The simulator](017-simulating-the-protocol-and-the-node.md) runs the code that serves, and [a model checker](015-checking-ed-raft-exhaustively.md)
  searches real replicas.
- The host chooses when to collect. So [the beat](029-when-to-send-and-flush.md) was a change to the node's threads, and no rule of the protocol had to change for it.

## What it costs

- The host has [duties](../docs/internals/protocol.md#building-on-the-crate) that the crate cannot enforce, such as reading the clock after the request.
- A replica cannot read its log back, so a follower that is far behind [needs a snapshot](014-what-ed-raft-leaves-out.md#reading-the-log-back-from-disk).
- The simulator is blind to the shell of threads that it leaves out, and [many bugs](006-bugs-found.md) were there. The worst was that two threads
  [could give a replica times out of order](006-bugs-found.md#ed-raft-a-late-lane-could-take-back-a-promise-and-leave-two-leaders-serving).
  The simulator passed a million seeds over that, until it was taught to do the same.
