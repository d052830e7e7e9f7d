# Lists, sets, streams and scripts in torture

8 January 2027

Torture's load had only strings. Its checker reasons about one key at a time, with a value that names its put.

| Option | Verdict |
|---|---|
| A second checker for sequences, with its own rules for syncs, suffixes, fates and the window | Not built. Every rule would be written twice |
| **An element is a key that is written once, and a read of its collection is a get of every element** | Chosen. All the old rules apply unchanged. Only repeats and order need new ones |

A pop fits that model badly: one of unknown outcome may have taken any element, and so would excuse every loss. So a script moves the job to a second list,
behind a value of the take's own, and another script reads both lists at once. A take is then an element too, and a take that is half applied shows as a repeated or a lost job.

A read grows into as many gets as its collection has elements, so a shard begins new collections after 320 elements. That is enough to outgrow the packed forms.

The load is off by default, and `--collections` adds it, so that each scenario's workload stays what its bounds were set for. CI runs three scenarios with it.
Consumer groups, blocking pops, trimming and the feed's changes of collections are not covered.
