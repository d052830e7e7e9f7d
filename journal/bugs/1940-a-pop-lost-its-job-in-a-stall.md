# A pop lost its job in a stall

2027-01-09

**Found by** independent testing of the recipes.

**How it showed.** While the disks hung for 2 s, `LPOP` of a durable key got `UNKNOWN`. The pop then survived, so the job was in no queue, and no worker had it.

**Cause.** Every withheld write had one time limit. After any other write, a read tells what has happened. A pop's reply has the only copy of the job.

**Fix.** A pop waits for its fate for as long as its replica serves, and 10 s more. That covers pops in a `MULTI` or a script. A node that forwards a plain pop waits too.

**Cost.** The connection's later replies wait behind the pop. On a leader that is cut off, that now takes 10 s, and not 2.

**Test.** `a_pop_of_a_durable_key_loses_no_job_in_a_stall`.

## What is left

| Case | Limit | Why no longer |
|---|---|---|
| redis-py | 4 s | At 5 s the library hangs up and pops again, and its caller never hears of the first pop. |
| A library with an unknown name, and our own clients | 2 s | They may do the same sooner. Ours drop the connection after 3 s, with every other call on it. |
| A forwarded script | 5 s | The forwarding node does not know whether the script pops. |
| A leader that is cut off | 10 s | A choice. A library with no timeout would stay there for the whole partition, while a majority serves. |

**The proof for a client that hangs up.** The followers have been sent the pop, and are silent until the client has gone. In one run they have stored the pop, and in the other they never will.
To reply with the job would show a write that the second run erases. To say nothing, or to refuse, loses the job in the first run.
Nor can a later leader undo the pop: its log is the same as if the old leader had heard from a follower, replied, and crashed.
