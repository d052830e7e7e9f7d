# Pacing checkpoints

2027-01-04

All groups share one log, so its oldest segment can go only when every group that has a record there has taken a
checkpoint. The obvious rule is to ask a group once its oldest record is a whole budget of log behind. But a node's
groups start together, so they would all be asked together, every time, and flushes would queue behind the node's whole
state. We did not build that.

Instead the groups queue by age, and one is served for each `budget / n` bytes of log. The oldest is asked as soon as
waiting would make any of the queue late. The rule keeps no state and reads no clock, so a restart cannot upset it.

Our first version took `n` to be the length of the queue. In a test with 16 unevenly loaded groups and about 22 budgets
of log, where some 350 checkpoints would do, it asked for 549. A group leaves the queue after each checkpoint until its
next record, so the pace kept changing, and each change could only bring checkpoints forward. With `n` as the number of
all groups, idle or not, the same test passes its bound of 400. The price is that when few groups are busy, their
checkpoints may come closer together than they need to.

Every start adds a segment however little it writes, so a node that restarts in a loop would collect files without
ever using its budget. The budget therefore shrinks once there are 32 more segments than it can explain.
