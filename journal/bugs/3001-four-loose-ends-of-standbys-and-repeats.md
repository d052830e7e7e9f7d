# Four loose ends of standbys and repeats

2027-01-10

Readers had found these, and [two](../2945-a-second-reading-of-the-standby.md) [pages](../2980-the-failure-work-measured.md) left them open.

| What could happen | The fix |
|---|---|
| `edkv follow` without `--discard` deleted the keys of a promoted shard that had been recovered, under a placement that had missed the promotion. It took any shard that was no primary for a copy | Only a shard that reports a copy is one. We had guessed that a recovered standby forgets that too, and would now need `--discard`. It does not forget |
| A leader that had postponed a deadline kept that in mind after a discard. It refused absolute deadlines, and could have shortened the life of a copied key | A shard whose keys are a copy, or are about to be, forgets its postponements |
| After a recovery or a promotion, a repeat showed a receipt of the old history. Our clients reject that, so a write that had survived ended as `Unknown` | Such a repeat shows the present receipt, which covers the write |
| The Python client took a question's receipt for the shard's latest, so a later write that never arrived could get `Lost` | It ignores such receipts, as the Rust client does |

One case of the first page stands. If no running node has heard of a cluster's first role, a refounding makes it the primary that it was before. No surviving disk can tell otherwise.
