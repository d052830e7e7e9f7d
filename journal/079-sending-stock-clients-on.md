# Sending stock clients on from a partitioned leader

2027-01-05

## The problem

A leader that was partitioned from its peers stepped down and answered `CLUSTERDOWN` for as long as the partition lasted. The other replicas had a new leader within 300 ms, but
five of the seven libraries that we test never asked another node. `MOVED` is the one reply that all of them follow. The old leader cannot know where to, and a wrong guess must not loop:
`redis-cli -c` and phpredis follow `MOVED` without any limit.

## Who may guess

A node that hears nobody cannot tell whether the others have a leader, or are each alone too. So if every such node redirected, three lone nodes would form a loop. Some node must say `CLUSTERDOWN`.

| Rule | Verdict |
|---|---|
| Any replica with no leader names another, once for each connection | Loops for a client that reconnects, as node-redis does. |
| Any replica with no leader names one with a higher id | Cannot loop, but the highest id is never helped. |
| Close the clients' connections | Leaves pipelined writes unknown, and fred does not reconnect. |
| **Only a leader that has lost its quorum guesses, and it names a follower that answered in its term** | Each guess leads to a later term, so none loops. |

Only the last was built. It names the follower whose silence cost it the majority, which with five replicas passes over one that is on its own side and one that has long been down.
A follower names its old leader until its lease runs out, so the guess begins a lease and a half after the step down: about 600 ms into a partition, by default.
For the same reason a replica no longer believes gossip about the leader of its own term.

## What we had guessed wrong

- **That `MOVED` would be enough.** node-redis ignores the address, and asks the same node for `CLUSTER SLOTS`. So that reply carries the guess too. It also gave the partitioned node every shard that
  it merely followed, and now gives those to their last known leaders. `KEYS` and `SCAN` still count them as the node's own, and fail.
- **That `CLUSTERDOWN` was harmless for a moment.** One such reply makes fred close its connection, and by default it never reconnects. The old leader says `TRYAGAIN` until it guesses.
- **That every client should get the guess.** Ours would take it for a leader that is [up but out of reach](081-outliving-every-node.md). They say `ED.HOLD 0`, and get `CLUSTERDOWN` as before.

## Measured

    cargo test -p edkv --test e2e measure_gaps -- --ignored --nocapture

Each library has one seed and no other setting, and writes to six shards in turn, beside 15,000 checked puts a second. The figure is the longest time, in seconds, for which some shard took no write from it.
Ranges are of six runs: three in which the node led every shard, and three in which it led a third. Old and new ran side by side, on a crowded machine. The checker found nothing in any run.

| Library | Partition of 20 s, before | After | Kill for 20 s, before | After | The killed node's return, before | After |
|---|---|---|---|---|---|---|
| redis-py 8.2 | 0.5 to 1.2 | 0.5 to 0.8 | 1.7 to 2.2 | 1.0 to 1.7 | 0.2 to 0.3 | 0.1 to 0.3 |
| ioredis 6.2 | 0.4 to 1.1 | 0.6 to 0.9 | 0.4 to 0.5 | 0.4 to 0.6 | 0.2 to 0.4 | 0.2 to 0.3 |
| node-redis 6.4 | 20 | 0.6 to 0.7 | 5.7 to 6.0 | 5.8 to 6.0 | 0.2 to 0.4 | 0.2 to 0.3 |
| redis-rs 1.8 | 20 | 1.5 to 1.6 | 1.3 to 1.4 | 1.3 to 1.4 | 0.1 to 0.2 | 0.1 to 0.2 |
| valkey-glide 2.7 | 20 | 0.6 | 0.3 to 0.4 | 0.3 to 0.4 | 0.2 to 1.5 | 0.1 to 2.9 |
| fred 10.1 | for ever | 0.5 to 0.7 | for ever | for ever | for ever | for ever |
| phpredis 5.3 | 20 | 0.5 to 0.8 | 0.3 to 0.4, or 20 if the node led every shard | the same | stuck in 1 of 6 | stuck in 1 of 6 |

redis-rs pauses for 1.28 s after any `TRYAGAIN`. We have not explained valkey-glide's timeouts at a return.

## What it costs

If both followers are dead, the guess names a dead node, and libraries report a broken connection where they had `CLUSTERDOWN`. We killed both and started only the one that was not named.
redis-py, ioredis and valkey-glide resumed. **node-redis and phpredis went on dialling the dead node**, where before they had resumed. A dead machine is as silent as a partition, so the leader cannot
tell. We chose to help in the single fault at the price of the double one.

A leader that restarts during its partition has forgotten its guess. A replica that comes back with an old disk, and hears gossip but no other replica, can name the old leader that names it.

That loop, and the guess of a follower whose process has died, were [mended later](006-bugs-found.md#routing-a-guess-named-a-dead-follower-and-an-old-disk-closed-a-loop).

## After a kill: whether the server can help

It could, but only by a trick for one library, and we built none. These trials were against two scripted nodes, three times each.

**node-redis** dials a dead master for 5 s before it asks anybody else.

| A surviving master | Resumes after | But |
|---|---|---|
| Does nothing | 5.7 to 5.9 s | |
| Answers one of its own commands with a `MOVED` to itself | 0.12 to 0.18 s | Every other library is refused too, and a pipeline can lose its order. |
| Pushes Redis Enterprise's `SMIGRATED` notice | 0.12 to 0.14 s | It adds a vendor's protocol, and a subscription for each connection. |

Neither reaches a client whose only master has died. One setting, which [the recipe](../testing/compat/recipes/node-redis.js) has, covers both cases. If applications cannot set it, the push is the one to build.

**phpredis 5.3** marks a node as failed, for the life of the object, if it finds the connection closed before a write and cannot reconnect. It then sends that node's commands to any other master. Once the leader is
home again, that one says `MOVED`, and with the default of no timeout the call never ends.

| Remedy | Resumes after | But |
|---|---|---|
| None | never: 110,000 `MOVED` in 8 s | |
| The server spells the address differently after each restart | 0.06 s | Certificates no longer match. And phpredis 5.3.7 crashes on a `MOVED` to an unknown address, if the old master had no listed replica. |
| The application sets timeouts of 1 s, and makes a new object after an exception | 1.1 s | |

The manual gives the last.
