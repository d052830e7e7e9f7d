# One map for a crowd

2027-01-10

When 9,000 clients asked a node of 2,048 shards for `CLUSTER SLOTS`, the last waited 4 s, although the crowd [shared one survey and one encoding](850-one-survey-for-a-crowd.md).

We had blamed the permit for heavy commands, which each reply takes. But what ran under the permit was a copy of 194 kB into a new buffer, which the connection then kept, since it is under 256 KiB.
That is 1.7 GB of fresh pages. So a session now sends a long reply straight from the shared bytes, if no output is before it. It is charged for the whole reply until that has been sent,
because a client that does not read may be its last holder.

Test builds, in turn, on two cores of a shared machine, beside 30,000 puts and 1,500 syncs a second. The node's CPU time includes that load.

| Three runs | Before | After |
|---|---|---|
| `CLUSTER SLOTS`: the last answer | 3.7, 4.2, 4.2 s | 0.8, 0.8, 1.3 s |
| The node's CPU time | 4.7, 5.3, 5.2 s | 1.2, 1.3, 1.6 s |
| Other clients' put p99 | 3.0, 1.7, 1.9 ms | 1.1, 2.0, 46 ms |
| Their sync p99 | 81, 23, 36 ms | 54, 31, 340 ms |
| `ED.SHARDS`, which ran first: the last answer | 2.5, 2.8, 2.6 s | 1.0, 1.2, 1.3 s |
| Other clients' put p99 | 1.5, 3.8, 1.6 ms | 3.2, 7.9, 2.4 ms |
| Their sync p99 | 58, 193, 131 ms | 195, 295, 264 ms |

The storm is shorter, but harder on the others while it lasts, since the copy no longer paces it. In the third run the load generator was itself 3 ms late.
The target of 0.5 s is missed. The one thread that played the crowd took 0.5 to 0.7 s by itself.

**The permit stays.** Dropping it was not built. A request that waited for a survey without it would need one client to drive that survey, and another to take over if that one left.
The permit is now held only for a moment, and it is all that spaces the writes.
