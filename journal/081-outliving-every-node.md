# Outliving every node, and naming a leader that is out of reach

2027-01-05

## The problem

Our clients used their seeds once. One that was idle while every node was replaced had nobody left to ask, and failed until its process was restarted.
And a client that was firewalled from a healthy leader said "no leader could be reached in time", while `edkv status` elsewhere showed nothing wrong.

## When to ask the seeds

Nothing was measured here. The options differ in what they miss.

| Ask the seeds | But |
|---|---|
| With every refresh of the map, once a minute | A client would be stranded for up to a minute. |
| Whenever a shard is in doubt | Every client would open new connections to the same few nodes in every failover. |
| When no known node answers | One survivor that is partitioned from the rest goes on answering, and never knows better. |
| When a shard's calls have got nowhere for a second | A long outage costs each client up to three connections a second. |

We took the last. Seeds are asked three at a time, in turn, because some callers list every node. The name is looked up each time. The Rust client also dials all
of a name's addresses at once, where it had tried them in order and let a silent first one use up its time.

A seed with another number of shards is ignored. One of another cluster with as many shards cannot be told apart, since `ED.NODES` gives no cluster id. That cluster rejects every old receipt.

## When to say that a leader is up

Only on the word of another replica of the shard, which hears the leader at first hand. A node that holds no replica goes on naming a leader that has died with all of its followers.
The word is dropped when that replica says otherwise, or stops answering. The error is still `Unavailable`, so a caller that retries needs no change. Its message names the replica, the
leader's address and what came of dialling it. With a `timeout` shorter than a lease, a leader that has just died can still be reported as up.

## How it is checked

Four scenarios, and both clients on real clusters in `crates/edkv/tests/e2e/reaching.rs`. A test cannot change the DNS, so there the seed is `localhost`, with a port that forwards to a node of the test's choice.
