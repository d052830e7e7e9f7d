# The last checks, and CI's time

2027-01-08

## Torture at full load

`1588b089` ran on 12 or 16 cores, beside other work. Time ran out before either set had ended.

- **Three replicas:** the first 22 scenarios, and `split`. All kept the promises, and all but `sick-leader` passed.
- **Five replicas:** `sigterm`, `kill`, `death-notice`, `divergent-tail`, `greedy`, `zone-partition`, `old-disk`, `recover` and `drain`. All passed.

In `sick-leader`, one node's links passed only small packets, and the harness waited 90 s for the others to serve its shards. Yet the logs show that it gave up 21 shards, and that another node began to serve each at once. We did not find what the harness was missing.

## A fresh sweep

The same build ran 182,560 seeds from 4,410,000,000 on, with about 40 s for each target. Two failed, and both are known issues.

- **`recovery` 4410004715.** A new leader's range of times began 34 ms early, although every clock was right. That can only delay an expiry. We did not trace it.
- **`field-expiry` 4410000382.** Two commands 23 ms apart gave a field lives of 189 and 166 ms, which is one deadline. The second changed nothing, and rightly got the first's receipt.

## CI's time

CI took 27 minutes. Three steps left most cores idle.

| Step | Before | Change |
|---|---|---|
| The test that a seed always does the same | 2,900 runs on one thread, in a program that took 515 s | A thread for each target |
| The mutants | 214 s, one at a time, though most fall to their first seeds | Six at once, with eight threads each |
| `ed-raft`'s searches | The simulator waited 140 s for them | Nothing waits for them |

We timed no change by itself. The simulator's own profile is flat. We left the tests on real clusters a quiet machine, since their leases need one.
