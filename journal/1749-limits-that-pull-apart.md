# Where the limits on memory and time pull against other promises

2027-01-09

Six known issues were read again. None was fixed, and no fix was built or measured. Each has a test that is expected to fail. These are the reasons
against the fix by waiting or refusing, and not proofs that no design could do better. None of the six gives a wrong answer.

| Issue | Waiting or refusing would | What a fix needs |
|---|---|---|
| A full follower holds a shard twice while a snapshot arrives | Stop the shard for good once another replica is down. The follower is then needed, and no delete can commit to make room. | Dropping the old keys from memory first, while the disk keeps them |
| A slow follower's snapshot never ends under overwrites | Let one slow follower stop the writers, which `writes_do_not_wait_for_the_snapshot_of_a_slow_follower` forbids | A transfer that keeps no old values alive |
| Copies on two shards pass a follower's memory | Refuse each `COPY` that is larger than the shard's equal part of the free memory, even on an idle cluster | A reservation on each follower, which is a new peer message |
| A full voter keeps an old replica from being deleted | Waiting is what happens now. The voter's disk still lists the old replica, and may need its vote after a restart. | A way to store a membership ahead of the log |
| What a `COPY` shares stays scattered | Refusing is what happens now | Moving a shared node for all its owners together |
| BullMQ's `drain` passes a script's 36 ms | Refusing is what happens now. The script is one atomic step of any length, and a shard may be held for about 50 ms. | Running long scripts beside the shard, with only their slot locked |
