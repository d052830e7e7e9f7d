# Access rules that hold on every path

2027-01-09

Bugs 1681 to 1690 were known limits of logins and keys. No fix changes a format. Only one option for each was built.

## A removal, and a node that cannot be reached

| Option | Verdict |
|---|---|
| A node serves users only under a lease from the meta group | Puts and gets would stop with the meta group. |
| A lease from a majority of any of the node's shards | Keeps puts going. But `edkv recover` must log in where no majority is left, so the built-in users would need a second rule. |
| **The removal does not say `OK`** | One rule, and no clock. The removal still takes effect wherever it can. |

A released node gives the same answer whether it has the change or has waited 1.5 s in vain. So only an answer within 1.2 s counts, and a slow node is asked again.

## Guesses

Our first thought was to delay only `WRONGPASS`, or to exempt a password that the host has used before. Both slow nobody, since a guesser can take a missing `OK` for a refusal.

Take two runs. In one, a client behind the guesser's address sends the right password. In the other, the guesser's next guess is right. The node sees the same bytes from the same address.
If it answers the first at once however many guesses came before, it tells the guesser at once of each guess. So slowing guesses must slow right logins of that address and user. It need not slow any other, and does not.
A limit for each user over all addresses would let any stranger slow every login, so there is none.

A second reader: the proof stands. It shows that right logins must be slowed, and not that they must fail. They do fail while 50 logins of that address and user wait for a turn.

## Watchwords

To draw new watchwords at a revocation fails: the list reaches the nodes one by one, and a node without it passes the new watchwords to the thief. So a node with a list takes none.

## Clear text

`--insecure` would have served as the operator's word, but it also drops the checks for a password and peer certificates. So clear text has a flag of its own, with a variable that can be set before the upgrade.

## A member's key

Take three nodes. In one run, `a0` is cut off, `b0` leads with the vote of `c0`, a client deletes every key and syncs, and `c0` dies. `b0` then reaches `a0`, and sends the deletions.
In the other, a thief with the key of `b0` wins the same vote, and makes up the same deletions. `a0` and `c0` receive the same bytes in both runs, since a Redis client signs nothing, and a member knows the hashes that check its login.
To refuse in both stops a shard whose majority runs. So a member's key controls that member's shards, and with one node in each zone those are all shards.

This does not cover adding and removing nodes, or other nodes' shards. Those need placements that a majority of the meta group has signed, and orders that the operator has signed: new formats, and a new key for operators.
That was not attempted, and `one_members_key_cannot_add_a_node` still fails.

A second reader: the proof stands for stock clients, and only for the shards of which the member has a replica.

## Advisories

`cargo deny check advisories` fetches its database from the internet, which CI cannot reach. It was not run.
