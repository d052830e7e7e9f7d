# Expiry in doubt

2027-01-09

Superseded in part: [skipped deadlines](bugs/2001-a-key-was-shown-past-a-skipped-deadline.md) and [new lifetimes](bugs/2002-a-lifetime-began-in-doubt.md).

## The problem

[An earlier page](bugs/164-when-no-majority-of-clocks-is-right.md) shows that the nodes cannot tell a wrong jump of their clocks from a correction. It concluded that they must guess. They can refuse.

## The options

Only the last was built.

| Option | What goes wrong |
|---|---|
| Keep to the old time, for new lifetimes too | After a true correction, `EXAT` keys are shown past their deadlines. The confirmation then deletes every key that was written meanwhile, early. |
| Move every deadline by the jump | It needs a new effect and a pass over all keys, and is wrong for `EXAT` after a true correction. |
| Refuse every key whose deadline lies between the two times | A jump of two hours refuses nearly every key that has a lifetime, although its elapsed time is known. |
| **Let the deadlines that a jump skipped go by elapsed time, and refuse those that the later clock has run past** | An `EXAT` key from before a true correction is shown until the operator confirms. |

Members and fields get the third rule. A collection knows only its earliest and its latest deadline, so the fourth would take a search in each command.

## The bounds

Half a second of doubt is tolerated, since one wrong leader's clock leaves 150 ms at the default lease. All voters together still confirm a step of up to 10 s. Otherwise an ordinary step by NTP would need an operator,
and expired locks would be refused until then. Such a step can delete a key that much early.

## What is left

**A majority that boots with clocks ahead.** If every clock is two hours ahead after a short power cut, each node reads what it would read after a cut of two hours. Refusing in both would have every power cut end in an operator's command.
That argument does not cover a boot after which one clock disagrees: the shard could refuse until the clocks agree. That was not built, since a cluster with one clock that is always behind would then expire nothing after a power cut.
Each node would have to record its last time, so that the lengths of the outage can be compared.

**A lifetime that begins in doubt** counts from the later clock, and keeps that deadline if the earlier clock proves right. Refusing such writes would stop the dispatch service's updates for one wrong clock and one absent replica.
