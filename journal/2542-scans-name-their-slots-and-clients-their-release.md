# Scans name their slots, and clients their release

## Scans and feeds

After a split, `ED.SCAN key` came both from a program that meant the key's old shard and from one that meant its half.
[The bytes were the same](2252-what-a-split-cannot-show.md), so the first missed keys in silence. Now the program says which slots it means,
and the leader replies `SPLIT` unless it has exactly those.

| Option | Why not |
|---|---|
| Scan the whole family | The second program would list each key several times, and a feed has no stream for a family. |
| Accept any range within the shard | A scan would have to filter, and a stream cannot. Equality is one rule for both. |
| Refuse the form without slots everywhere | It is right on a shard that was never split, which is most of them. |
| Refuse it from the upgrade on | A node of 0.1.0 rejects `SLOTS`, so no program could run through a rolling upgrade of a split cluster. |

So the refusal begins when version 4 is finalized. The memory of each slot's last `ED.FEED` went at once. It let another consumer's `ED.FEED`
pass for one's own, and the steps in the manual of 0.1.0 check `ED.SLOTS` before and after, so they never needed it.

Our clients send the slots. If a node answers that the command has too many arguments, they send the old form and check the slots afterwards.

`edkv split` did not ask at first whether any program had used the old form. [A second reader](2665-a-second-reading-of-marks-and-scans.md) added that, and brought the memory back until finalizing.

## Old clients

0.1.0 told three generations of our clients apart by their greetings, and half served two of them. One of those still got a wrong answer.
A connection that greets like our clients, and shows no release of 0.1.0 or later, now gets one error for every command on keys.

My first guess was to refuse the greeting itself. But `ED.IDS` comes before `ED.FAMILIES`, and the Python client of 0.1.0 probes its seeds with
`ED.HOLD 0`, `ED.IDS` and `ED.SHARDS` alone. So only commands on keys are refused.

New clients send `ED.CLIENT 0.2.0`, and `ED.FAMILIES` too, for nodes of 0.1.0. `CLIENT SETINFO` would have done, but a node of 0.1.0 takes a
name there for a Redis library's.

## The handshake without checksums

It could not go wholly. The watchdog of 0.1.0 sends its death notice behind a first line without `+`, and without reading the answer.
So a member that calls in that way is still heard, but its answer has no testimony and no clock, and no build takes it for a welcome. A dialler
acts on no answer that lacks a checksum.
