# Overlapping moves stacked a shard's voters in one zone

2027-01-05

## How it showed

While one move of a shard waited for a node that had not started, two more in another zone finished their copies. That zone then had three voters of five, and confirmed
syncs while cut off. With one such move it had two of four, so its loss stopped the shard, for as long as the other move waited.

## The cause

No old voter was removed until every new member voted, and the leader knew nothing of zones.

## The fix

The leader knows each node's zone. It promotes a learner only while there is no extra voter, and removes the extra voter as soon as the rest are in enough zones.
A leader that is itself that voter hands over, and does not wait for a home that cannot vote yet. While another move is unfinished, the old replica stays as a learner:
removed, it would hear from no leader, and its node would be unready and unable to redirect clients.

## What remains

Each swap still passes through four voters, two of them in one zone. That is no quorum, but the loss of that zone just then stops a shard of three until the zone returns.
Removing first is worse, since two voters survive the loss of neither. Only Raft's joint consensus avoids both, and it was not tried.
`a_shard_serves_after_losing_a_zone_just_as_a_move_there_swaps_its_voters` is expected to fail.

## The tests

`each_move_swaps_its_voter_without_waiting_for_another_move` and `three_moves_at_once_take_turns_wherever_the_home_is`, which fail without the fix.

## The cost

Overlapping moves take one more membership entry each, and perhaps one more handover. No format changed. Nothing was measured.
