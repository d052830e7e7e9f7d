# Whom a node believes

2027-01-08

Partly superseded by [1594](bugs/1594-a-copy-took-a-nodes-place.md): an exact copy needs the operator's word.

Partly superseded by [715](715-sealed-watchwords.md): no disk holds a watchword in clear.

Three known issues were one question: a node has no current list of members, and somebody tells it one. Nothing here was measured.

## An empty node

`--join` gave addresses and no names, so any two certificates of the authority could pose as a cluster. A cluster file gave names, but one was enough, and a file often still names a removed node.

Now `--join` takes `ID=ADDRESS`, and a node with a certificate believes only what a majority of the named nodes say. Half is not enough: with `a0` and `c0` named, "`a0` says that `c0` was removed" and the same from a thief of `c0`'s key
about `a0` are mirror images. The price is that a file which is half stale, or that mostly names nodes which have yet to join, no longer lets a node in. The node says so. Without certificates a name proves nothing, so bare addresses still work there.

## A node whose every peer was replaced

| Option | Verdict |
|---|---|
| One secret in the placement, renewed at each removal, with the old ones kept | The first design. The placement goes to clients, to backups, to `edkv recover` and to a node that has just been removed, and each path would have had to strip the secret. The list also grows for ever |
| Members sign introductions with their keys | Needs a chain for each generation of members, and outlives the certificates |
| **Each node has its own secret, which gossip gives to all members** | Stays out of the placement, and takes one entry for each node. A node that is down cannot renew its secret, which is just what its new peers need |

The caller sends the watchword as it is, since TLS has by then proved that the listener is its owner. A node that returns on a disk from before a removal has an old watchword, and still needs an operator.

## A second machine with a node's id

Any machine could announce a new address for a node that was down. We first added a flag to `owner`, set when the cluster had admitted the directory. But the replicas already know: one that is empty or damaged says so until a leader has filled it.
So a machine may move its node's address only if some replica of it has lost nothing, or if the operator has said so. An old copy is [accused](440-witnesses-accuse-old-disks.md) first, and then has none.
An exact copy of a stopped node is the same bytes as a disk that has moved, and must be let in.

## A member's key

We looked again for a fix to [171](bugs/171-a-members-key-controls-the-cluster.md). Orders signed by the operator would stop a thief from adding a node, and so pass the test. But the thief can lead the member's shards,
and can have others moved to it by lying about health. The claim would stay true with its test green, so we left both.
