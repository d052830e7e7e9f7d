# The check's proxy excused too much

2027-01-09

Found by the check of the promises, whose missed bounds were again and again put down to its proxy, and sixty of whose starts had failed.

## The causes

- One Python process carried every link. On crowded cores it ran up to 0.88 s late, against a lease of 0.2 s.
- It gave each read a timer of its own. When a link's delay fell, later bytes overtook earlier ones, which TCP never does.
- A port was free for any other run until its node had bound it, and whenever that node was down. That fits the failed starts, whose logs were not kept.

## The fixes

`proxy.c` gives each direction of a connection a thread and a queue. The faults of a link are the same. In about 40 runs, two or more at a time on five cores of a machine with a load of up to 108,
its longest lag was under 0.08 s in all but one, which had 0.16 s. A run with a lag of over 0.1 s now says `STARVED`, with the sum. The judge still never sees that.

A run holds an abstract socket for each of its ports. A run that shows `ERROR` names its record, which keeps the error beside the nodes' logs.

## The tests

`testing/promises/test_network.py`

## What the proxy had hidden

[Elections that starved each other](1712-elections-starved-each-other.md). [The old failures, run again](1714-old-failures-run-again.md), has the rest.
