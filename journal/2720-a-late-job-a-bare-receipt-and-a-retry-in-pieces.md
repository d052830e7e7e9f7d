# A late job, a bare receipt, and a retry in pieces

2027-01-10

[2695](2695-a-second-reading-of-budgets-and-refusals.md) and [2701](2701-a-second-reading-of-the-last-fixes.md) left three faults open. One is fixed. For the other two, no rule can be exact.

## A blocking pop took its job too late

A library's timeout runs while `BLPOP` waits, and the node's budget began anew when the job came. So a brief stall after a late job made redis-py pop again, and the job was gone with no error.

**The rule.** A blocking command takes a durable job under the budget that began with its request. In the first half it takes the job, and is answered before the library's timeout. Later it takes nothing, and is sent back with `ASK`. The retry has a whole budget.
This is the rule that every other durable write already had.

| Option | Why not, or why |
|---|---|
| Pass a barrier before a late pop | The stall can begin between the barrier and the pop's commit. That shortens the window to a round trip, and does not close it. |
| `UNKNOWN` before the timeout | The job is still lost, after however brief a stall. |
| Answer nil early | A program may take nil to mean that its whole timeout has passed, and `BLPOP q 0` expects none. |
| Push the job back if its client has hung up | The push is a second entry, which the same stall can lose while the pop commits. It needs an inverse for each command, and a reply that was sent can still go unread. |
| **Send the command back** | Chosen. The others were rejected by reasoning, and not built. |

2695 feared that the worker would lose its place. It does not: a woken client has a turn of 50 ms, in which its queue wakes nobody else for that job, and sending it back does not end the turn.
Five workers of stock redis-py that had waited for 2.8 to 4 s got five jobs in the order of their calls.

Stock libraries sent `BLPOP q 4`. The job came at 3.4 s, and both followers were paused for about 2 s:

| | 0.1.0 | Now |
|---|---|---|
| redis-py 8.2 | Nil at 9.4 s, and the list is empty | The job, at 5.5 s |
| valkey-py 6.2 | `UNKNOWN`, and the list is empty | The job, at 5.4 s |

Two libraries needed more than the rule:

- Jedis lifts its timeout for a blocking command, and throws if a redirection comes over 10 s after the call. rueidis sends no `PING` while it blocks. Both were read in their sources, and not run. Neither is sent back, and their blocking pops now have no budget. Jedis used to get a needless `UNKNOWN` 1.6 s into a stall.
- go-redis lengthens its timeout for a blocking command by itself, but not in a pipeline. The node cannot be sure that a command is alone, so go-redis is sent back in both cases. The rest of its pipeline now keeps the first clock too.

**The cost** is one more round trip for a durable job that ends a long wait. A library's client for a single Redis follows no `ASK`, so it gets an error there, with the job in place. A retry that finds its job taken waits for its whole timeout again.

**What is left.** A stall that outlasts the budget still ends in `UNKNOWN`, as for a plain pop. A client that hangs up by itself after its pop has run loses the job, as with Redis. So does one whose timeout ends while the reply from a key that is not durable is on the wire.

## A sync from the receipt of a bare key

A mark needs `WHOLE` from a library that can add a prefix. Could `ED.GET` and `ED.SET` follow the same rule? Take two programs on ioredis:

| Program | Sends | Its sync must |
|---|---|---|
| No prefix. Some other service writes `app:trip`. | `ED.GET trip`, `ED.SYNC trip RECEIPT` | Succeed, whatever becomes of `app:trip` |
| The prefix `app:`, left out of both commands | The same, and `SET app:trip` to another shard's leader | Fail if that put is lost |

Every node gets the same bytes in both cases, and nothing links the put's connection to the sync's. So a node can only refuse both programs, or serve both.

For a mark, refusing both was worth it. A mark's key stands for other commands' keys, and a wrong one never shows. The key of `ED.GET` or `ED.SET` is the key that is read or written, and the receipt and the sync are true of that command.
A program that lacks the prefix there gets nil for every key that it has put, so its first test shows the mistake. And the refusal would stop every right use from `redis-cli`, ioredis, node-redis, Jedis and go-redis, including the manual's first example. 0.1.0's guide already said to add the prefix.
A caller would answer the error by adding `WHOLE`, which the node cannot check either. So the entry stays listed.

## A retry that arrives in pieces

A library retries a pipeline as `ASKING`, write, `ASKING`, read. If the first packet is sent back again, as after a pause, the `ASKING` in the second packet ends the new refusal, and the read overtakes the write.
`the_second_piece_of_a_retry_does_not_overtake_its_refused_first_piece` now shows that, and is expected to fail. The second packet has the same bytes as the honest retry of some other command, which must be served.

| Option | Why not |
|---|---|
| Count `ASK`s and `ASKING`s | A pool answers an `ASK` on any connection, and an `ASKING` may answer another node. The counts err both ways. |
| Demand the refused command's bytes after `ASKING` | [2501](2501-one-decision-and-no-guessed-retry.md) deleted that guess, since equal writes pass for a retry. And if the retry takes another connection, this one never serves again. |
| Close a connection whose retry is refused | This is exact about order. But a close between two packets makes the library send the whole pipeline again, with the writes that other shards have applied. The same two faults would then repeat writes. |
| Give a refused retry a final error | A pool's retry often meets another connection's old refusal, with no second fault. Those calls would fail. |
