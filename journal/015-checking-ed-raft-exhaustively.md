# Checking ed-raft exhaustively

2027-01-04

## The question

A simulator samples long stories, and can miss one that needs an exact order of a dozen events. A model checker tries
every order, but usually of a model, which can be right while the code is wrong. A `Replica` can be cloned and hashed,
so stateright can search the real thing. Would it get far enough to be worth keeping?

## Making it small enough

A real replica has clocks, counters and a random seed, so few states ever repeat. We did not try a move for each
message and each flush; the search was made coarse from the start.

- A link delivers or loses all that is queued on it. It may wait for ever, which stands for partitions and pauses.
- Time moves a whole lease at once, and timers fire only when the search says so.
- Disks flush at once unless they are stalled.
- Gets and fates are asked of every replica after every move, so they are not moves.
- Each kind of event has a budget. So the search ends by running out of stories, and needs no limit on depth.

## What it reaches

Three replicas. An *election* is a budget of one put, one lease of time and one timer, in any order.

| Budget | States | Runs |
|---|---:|---|
| election, one sync | 503,054 | always |
| election, one lost link's worth of messages | 109,028 | always |
| election, one stalled disk | 313,890 | always |
| election, one restart | 232,333 | always |
| election, one old or empty disk | 1,508,763 | always |
| election, one sync, the leader's clock stopped | 146,832 | always |
| founding: election, one restart | 57,416 | always |
| handover, one put, one loss | 212,242 | always |
| handover, one put, one sync, one restart | 4,107,477 | on request |
| election, two puts, one sync | 6,786,516 | on request |
| election, two timers, one restart | 8,738,622 | on request |
| election, a stalled disk, a restart, a loss | 12,800,230 | on request |
| election, an old or empty disk, a restart | 17,044,889 | on request |

The first eight took 12 seconds on eight threads, and the rest under six minutes. The last five were counted before the
simulator's first three fixes to known loss. No search broke a promise, except that the stopped clock breaks gets, as it
must. Each further event multiplies the states by about 5 to 65. Two whole elections in a row had passed 2.3 million
states when we stopped that search after 20 seconds, and it was not kept.

## Can it fail?

Three tests have the host neglect a duty (a stopped clock, trusting an old disk, a sync with no barrier), and demand
that the search finds the damage. We also broke the core by hand, once, in seven ways. The searches that always run
caught six: serving before settling, serving with no lease, voting just after a start, counting a replica that has
only caught up, serving after a release, and calling every epoch whole.

They missed a leader that counts its own unflushed log. We guessed that a stall and a restart would show it, and 3.0
million states did not. Links keep their order, so the third replica always got the entry before any vote. It takes a
lost message as well, and the search with all three does catch it.

## The verdict

Kept. It is cheap, and within its sizes it covers orders that nobody would think to write down. But it has found no bug
of its own. The wrong answers in [the list](006-bugs-found.md) need two bad disks, a message overtaken on its link, or
another history, and it has none of those. Nor has it five replicas, changes of members, or any span of time shorter
than a lease.

## The scripts, checked the same way

The scripts' expected output was written before they were run, and each difference was explained before either side was
changed. To see whether they could fail, we broke the core in 42 ways, one line each. Eight of those passed every
script. In three cases a script for just that rule was passing for the wrong reason: one candidate, for instance, was
refused for its short log, and never met the promise under test. With those rewritten and four added, 41 are caught. The
one left has a follower commit up to the end of its log instead of the part that it has compared; we found no short
story in which those differ.
