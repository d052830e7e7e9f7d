# A subscriber on a new node missed messages

2027-01-09

Found by an audit of the known issues.

**How it showed.** `SUBSCRIBE` on a node that had just been added was confirmed, and a node that had not heard of the new one sent it nothing.

**Cause.** A subscription waited only for the peers that had connected.

**Fix.** An added node confirms no subscription while an older node answers its handshake with "no such node". A node that does not answer counts as a failed link, as ever.

**Test.** `a_subscriber_on_a_new_node_gets_the_messages_of_a_node_that_missed_its_joining`, which was expected to fail. It used to need the confirmation during the partition. Now it publishes as soon as the confirmation comes, and heals the partition then, or after 8 s.

**Cost.** After each start, an added node dials each older node once more. A frozen one delays its first subscriptions by 4 s, and one that is cut off from all who know the new node delays them until that ends.
