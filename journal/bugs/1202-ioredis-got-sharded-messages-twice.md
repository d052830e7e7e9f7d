# ioredis got sharded messages twice

2027-01-09

Found by independent testing of stock libraries.

- **How it showed.** After a rolling restart, up to 13 of 30 rooms of Socket.IO got each message twice, from then on.
- **Cause.** Every replica delivers sharded messages. ioredis subscribes at a slot's new master, and stays subscribed at the old one if that is still the master of other slots.
- **Fix.** ioredis's sharded subscriptions are taken only by the leader, which closes the connection when its lead ends. `sunsubscribe` would not do: by its code, ioredis subscribes again only if the slots that it then reads have already changed. Other clients' subscriptions still outlast a change of leader.
- **Test.** `ioredis_gets_a_sharded_message_once_after_a_handover`
- **Cost.** At a change of leader, ioredis misses that node's messages until it has subscribed again.
