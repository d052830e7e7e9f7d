# What stays for operators

2027-01-09

Each argument here gives two runs that look the same to the node that must act, and says what it would break to wait or refuse in both. Nothing was measured.
A second reader refuted two of them, about the removed node and the hash in a backup. Those two faults are open bugs.

## A removed node that knows no member

| One run | The other run |
|---|---|
| `a0`, `b0` and `c0` have all been replaced. `c0` starts on an old disk, with its old cluster file. Its two peers do not answer, and no member dials a removed node. | The power has failed, and `c0` is the first to start. Its two peers do not answer. |

If `c0` exits in both, so does each node that starts well before its peers, and no cluster restarts by itself. If it waits in both, it serves nothing and harms nothing. So it waits.
With a current cluster file the runs differ, and [the node exits](bugs/1976-a-removed-node-ran-on.md).

**Refuted.** The runs look the same only because no member dials a removed node, and that is our choice. The members could dial it, and tell it. We have not built that.

## A stranger with an old watchword

| One run | The other run |
|---|---|
| While `c0` is down, `a0` and `b0` are replaced. `c0` returns, and reaches neither. The member `a1` calls with a valid certificate, the watchword of `c0`, and a later placement. | While `c0` is down, `a0` is removed. `c0` returns, and reaches no member. A thief has the key and the disk of `a0`, and a valid certificate for `a1`, which was never added. It sends the same bytes. |

Whatever the true `a1` can show, it may have got from `a0` alone, so the thief can show it too. Signatures of a majority of the old members would stop this thief, and not one who has two removed nodes.
To refuse both callers breaks the promise that a node whose every peer was replaced catches up by itself. An operator who prefers that gives the nodes a revocation list.

## A member's key

Let `a0` lead a shard.

| One run | The other run |
|---|---|
| A client sends `DEL fare` to `a0`, which sends that entry to its followers. | No client does. A thief with the key of `a0` has won the same election, and sends the same entry. |

The followers get the same bytes. If they refuse in both, no write is ever durable. They could tell the runs apart only if every client signed its requests, which no Redis library does.
And gets are answered from the leader's memory alone, so no follower could check those. [A second argument](bugs/171-a-members-key-controls-the-cluster.md) shows that one lying voter of three can lose a synced put.

That proves control of the shards which the member holds. In a cluster of three nodes, those are all. It does not prove that the key must be able to add a node, or to reach other shards.
Orders that the operator signs could stop that, in a new cluster version, if repair and balancing also waited for the operator. We have not built that.

## A password's hash in a backup

| One run | The other run |
|---|---|
| Every machine has burnt. The operator restores a backup on new nodes, with a new admin password, and runs `ACL GETUSER`. | A thief of that backup does the same. |

The nodes have the same files and get the same requests. The reply has the SHA-256 of each password, as in Redis, and as `8d601802` gives it. So whoever has a backup gets that hash, however the backup stores it.
To refuse in both runs means that a backup no longer restores its users, unless the operator has kept a second secret. That is an encrypted backup, which any tool for files can make.
A slow hash in place of SHA-256 would end `ACL GETUSER`'s reply, and the rollback to `8d601802`, whose nodes check passwords against the stored hash.

**Refuted.** The argument rests on `ACL GETUSER`'s reply and on a restore without a second secret, and the brief promises neither. So it shows what a fix would cost, and not that there is none.

## A label in a file of passwords

| One run | The other run |
|---|---|
| The operator changes the password to `kestrel-0123456789abcdef`, by adding that as a second line. | The operator adds the same line as a label. |

The file has the same bytes. To refuse every second line ends the way in which `8d601802` changes a password without a restart. So any rule is a guess, and can only be made stricter or looser.
