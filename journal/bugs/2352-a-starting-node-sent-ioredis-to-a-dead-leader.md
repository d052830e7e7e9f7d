# A starting node sent ioredis to a dead leader

2027-01-09

Found by the check of the promises (`mix-wide-5`, seed 400101).

- **How it showed.** Stock ioredis sent `SET`s of 1 to 40 in one pipeline, 50 ms after the leader was killed. Each succeeded, and the key ended as 38.
  In the record, three nodes named the new leader within 40 ms. A fourth, which was starting on a full disk, named the dead one for over 600 ms.
- **Cause.** After `MOVED` to a dead node, [ioredis shuffles the pipeline](1195-ioredis-shuffled-a-pipeline-after-a-crash.md). A starting node had two ways to give such a reply.
  - While it waited for room, it stopped asking who leads. It closed its ports, but went on answering the connections that it had.
  - Only the links between nodes noted that a peer's port was closed, and a loading node has no links.
- **Fix.** A starting node asks who leads until its data are loaded, and notes the closed ports that it meets. It asks every 100 ms in place of 200, so that an answer comes while ioredis is held.
- **Cost.** Twice as many questions while a node loads. A loading node holds redis-py and ioredis while the last leader is dead, for up to 4 and 5 s.
- **What is left.** As with any node, a leader can die just after it was named. A loading node asks three random members at a time, so in a larger cluster it can take longer than the hold to find a closed port. That matters only if the failover takes longer too. The recipe keeps the order in both cases.
- **Tests.** `a_start_that_waits_for_room_goes_on_following_the_leaders` and `a_loading_node_holds_a_command_rather_than_name_a_leader_that_has_died`
