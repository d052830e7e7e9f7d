# A member's key, again

2027-01-09

[An earlier argument](1980-what-stays-for-operators.md#a-members-key) proves that a stolen key controls its member's shards. It left open whether the key must be able to add a node. Nothing was timed, and no second reader has checked this page.

## The attempt

In `Try: take no new node from gossip on a replica of the meta group`, such a replica hears of a new node only from its own log. The forged placement of `one_members_key_cannot_add_a_node` was then ignored. `Remove four attempts that failed` takes it out:

- **Six other tests failed,** before we ended the run. They add nodes, or replace them. One is `a_node_whose_every_peer_was_replaced_while_it_was_away_catches_up_by_itself`. We did not trace each, but a replica whose leader is a new node can hear of that node in no other way.
- **It would have stopped no thief,** by reading. A node outside the meta group has only gossip. And the key of a replica of that group can write to the log.

## The two runs

Let `a0` lead the meta group.

| One run | The other run |
|---|---|
| The operator gives `edkv node add z9` to `a0`, which checks the admin password, and sends the new placement to its followers. | A thief with the key of `a0` has won the same election, and sends the same entry. |

The followers get the same bytes. If they refuse in both, no dead node can ever be replaced.

That holds while `a0` may run `8d601802`, whose entries have no proof of the operator, and in any cluster that has no admin password. It does not hold for a later cluster version, in which an order could be signed with a secret of the operator's.
We have not built that. The thief would still control every shard that repair or balancing gives to the member.
