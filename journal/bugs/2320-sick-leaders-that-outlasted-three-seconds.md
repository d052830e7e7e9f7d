# Sick leaders that outlasted three seconds

2027-01-09

**Found by** CI's drawn seeds, in [1894](1894-late-probes-held-up-an-election.md) and [1925](1925-a-wait-for-credit-hid-a-sick-leader.md), and by a sweep for more.

**How it showed.** A leader with faulty links stopped its shard for over fifteen leases, in a few seeds of a million. No answer was wrong.

Such seeds are too rare to count. So a temporary patch ran only the trials of a sick leader's links, and printed each outage. We traced the longest.

| Cause | Fix | Test |
|---|---|---|
| Behind a long queue, followers answered only old rounds. The leader took them for silent, and its deadline stood still. | Once a follower has met the challenge, one that says that it waits could take over. | `a_sick_leaders_late_probes_hold_up_no_election` |
| A queued `Congested` put off the election of a follower that had passed its link test. | That follower ignores it. | The same |
| A leader that was deposed just before its deadline claimed the next term. | It goes on probation as if it had resigned. | The same |
| A sick leader restarted. A rival's first pre-vote came over a lease later, since the rival had waited for the queue. That passed for proof that the fault was shared, and the leader won again. | After a restart, that proof takes four leases. | `a_sick_leader_that_restarts_leaves_the_next_term_to_others` |
| A sick leader died before it had asked a question. Its successor was sick too, and got the whole deadline. | A leader that is elected two leases late is on trial. | `a_sick_successor_is_on_trial_after_a_late_election` |
| Writers waited seven leases for a follower's credit, or for the budget without the leader's noting it. The whole deadline began only then. | The wait is noted when the write is appended. | `a_wait_for_a_followers_credit_counts_against_a_sick_leader`, `a_wait_for_the_budget_counts_against_a_sick_leader_at_its_next_write` |

The tests are seeds, and each failed before the fixes.

These seeds, from 9300000000, had no part in the fixes. The counts are of outages, before and after.

| Target | Seeds | Trials | Over 12 leases | Over 15 | Longest |
|---|---|---|---|---|---|
| `raft` | 800,000 | 19,117 | 20, 8 | 1, 0 | 16.5, 13.25 |
| `node` | 100,000 | 1,135 | 15, 13 | 2, 0 | 18.75, 14.0 |

The patch watched each fault for only 24 leases, and skipped seeds with earlier random faults. So it shows a lower rate, and not that no seed fails.

**What failed.**

- Followers kept their baseline for late probes, where it now moves every two leases. That did not mend 1894, and half as many outages again took over eleven leases.
- A large write had its turn after three leases without credit. That mended 1925, but homes no longer caught up in a flood, and two overload tests failed. It still failed one when limited to followers that had stored nothing for four leases.

**The cost.** A leader whose links crawl gives up its tail sooner in those cases. It still needs a follower that has shown much better links.
