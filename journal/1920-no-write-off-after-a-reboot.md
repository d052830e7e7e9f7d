# No write-off after a reboot

2027-01-09

`8d601802` promised that a shard with one replica down and another rebooted waits until the absent one is written off, after five minutes. That holds only if the write-off comes first.
We had narrowed the promise to say so. It now has its old words again, and the case that breaks it is a known issue.

## Why time does not help

The replicas are a, b and c, in a cluster of three nodes. a leads, and never restarts.

| | Run 1 | Run 2 |
|---|---|---|
| 1 | b's disk is copied, and a is cut off | c's machine dies, and b loses power |
| 2 | b and c elect a leader, and sync a put | |
| 3 | c's machine dies. b reboots on the copy, and reaches a | b reboots, and reaches a |

In step 2, b and c must serve, or the loss of one node would stop a shard. From step 3 on, a and b hold the same bytes and hear the same in both runs, however long they wait.
If they ever write c off and serve, run 1 has lost a synced put to one old disk. So they wait in both.

## What this does not show

It covers a power cut that comes with the other replica's failure. A shorter `write_off_after` would cover reboots that come later, and a token would cover clean stops.
[Each of those stops the shard in another case](1626-stops-that-protect-data.md), and we changed neither. Nothing was measured.
