# A forwarded command runs once, and no pop is forwarded

2027-01-10

## The problem

Testing by strangers found six faults in [forwarding](1530-forwarding-to-the-leader.md), and three more had tests that were expected to fail. Each came from one of five guesses.

| The guess | What it did |
|---|---|
| A client that was there when a write first left is still there 2 s later. | A write or a blocking pop landed after its client had closed the connection. |
| A leader that is silent for 2.5 s will never answer. | A pop that the leader had taken got `UNKNOWN`, and its job was gone. A sync with `TIMEOUT 100` took 5 s. |
| A transaction that writes no key can be sent again. | Its `PUBLISH` was delivered twice. |
| An error in a node's words is a node's. | A script that returned such words ran again. |
| `EVAL` with the source does what `EVALSHA` does. | A user without the right to `EVAL` got `NOPERM`. |

## The rules

- **A write starts within 200 ms of a time at which its client was there.** That time is the request's arrival, or the host's last look at the socket. There is no longer deadline.
- **Nothing is sent again after a broken line.** Writes get `UNKNOWN`, and the reads behind the last write are redirected.
- **The leader marks what has run.** A script's or a transaction's reply follows one bulk string, the prelude. So a bare error is the leader's own, and its code is its type.
- **The prelude carries the messages,** which leave from the client's node. It is part of the reply, so `LOST` and `UNKNOWN` erase it with no code of their own. A sharded message stays with the leader only if the client's node has no replica, and so could not send it.
- **A command travels as its own bytes.** The source for `EVALSHA` goes ahead in `ED.FORWARD`, which only the peer port accepts.
- **The decision to forward comes before any error is built.** Nothing catches a `MOVED`, or erases a refusal.

## Pops

A node can be cut off just after the leader has taken the job. Only the last option was built.

| Option | Verdict |
|---|---|
| Wait for as long as a local pop would | This outlasts a stall of 4 s. A reset, or a longer cut, still loses the job while the client and the leader are both well. |
| The leader keeps the reply until it is fetched | A store of replies with its own expiry, which a change of leader loses. |
| Push the job back | Nobody knows whether the reply had arrived. |
| **Redirect every pop** | The job then crosses one connection, as it does without a handover. |

Nobody knows whether a script pops before it has run. Redirecting all scripts would put `MOVED` into most pipelines of BullMQ. So the leader undoes a script that pops, as it undoes one that passes its limit, and answers `DIRECT`.
Such a script can still get `UNKNOWN` when its line breaks, but it has then taken nothing. The simulator's first check forbade that `UNKNOWN`, and failed on seed 10. The check now asks whether the pop has landed.

The cost is one `MOVED` in the middle of a pipeline that has a pop, once for each connection and handover. redis-rs gets `ERR CLUSTERDOWN` there if the pop follows a write.

## A refused request still goes again

The plan was to forward each command strictly once, and to redirect it after any refusal. That is "Forward each command strictly once, and never a pop" (`2193e416`).
With that rule switched on, three of four tests of a healthy cluster failed, in one run each.

| Test | Strictly once | As built |
|---|---|---|
| An endless pipeline through five handovers | redis-rs got `CLUSTERDOWN` | Passes |
| redis-rs's recipe through six handovers | `ERR CLUSTERDOWN` | Passes |
| A write behind 150 large reads | `MOVED` in the pipeline's middle | Passes |
| Seven stock libraries through five handovers | Passes | Passes |

So a request that a leader has *said* it did not run is held like one that never left. It gets the same 200 ms, after the same look at its client, and within the same hold. The bug had been the longer deadline, and not the second try.

Two tests of watches then failed. A forwarded transaction waits up to 0.5 s for another client's watch, and had relied on the long deadline to outlast that. The leader now remembers the start of that wait across its refusals.

## With 0.1.0

| From | To | What happens |
|---|---|---|
| This build | 0.1.0 | `ED.FORWARD` is unknown there, so the line never opens, and the command is redirected at once. An old leader could neither undo a pop nor mark a reply. A rolling upgrade seldom moves a lead this way. |
| 0.1.0 | This build | Served as before, with the old node's faults. That node does not name redis-rs, so its bare marks pass until the upgrade is finalized. |

## The simulator

The target `forwarding` has real sessions at both ends of each line. It found two faults in its first 200 seeds.

- **Seed 0.** A script wrote, and returned its own `TRYAGAIN`, behind another write of redis-rs. The node rewrote that as "the command was not applied". This needs no forwarding, and 0.1.0 has it too.
- **Seed 173.** A write had waited behind a forwarded command. The end of that wait restarted its clock, so nobody looked for its client, and it landed late. The wait now restarts only the hold.

Seeds 0 to 199, 1000 to 2999 and 5000 to 5199 then passed. The second sweep had 2.3 million forwarded writes, of which 23,303 got no answer. Each of the seven new mutants falls within the first 20 seeds.

It missed one fault that a test of redis-rs's recipe caught. A line had begun to name redis-rs, so the leader reworded its own `MOVED` for that library. The line now gives the name last.

The work made the product about 170 lines longer, against the aim of making it shorter. The prelude, the undoing of pops and the return of messages are new, and cost more than the timers that went.

## Tests that changed

| Test | Change |
|---|---|
| `a_pipeline_is_forwarded_once_and_in_order_to_a_leader_that_is_far_away` | Now `a_pipeline_for_a_leader_that_is_far_away_is_redirected_whole`. No write crosses a round trip of 600 ms any more. |
| `a_forwarded_pop_takes_nothing_for_a_client_that_has_left` | Now `a_blocked_pop_behind_a_write_of_redis_rs_waits_nowhere_after_a_handover`. The pop never reaches the leader. |
| `redis_rs_applies_a_pipeline_once_without_its_recipe` | The blocking pop behind the write is now refused. The write is still applied once, and the job stays. |
| The two tests of `CLIENT KILL` | The reply must wait for the write's deadline, which was up to 2 s and is now 200 ms. |
