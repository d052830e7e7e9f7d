# Ids under durability remote

2027-01-10

## The problem

A library's [`ED.ONCE`](2840-writes-that-are-safe-to-repeat.md) hides its write until that commits. Under [`durability remote`](3080-durability-remote.md), a reader of a plain key saw the write before the standby had it.
If the region was then lost, the write's repeat brought back a put that had been seen to vanish. An expected failure showed the first half of that.

## The options

Only the last was built, and none was timed.

| Option | Verdict |
|---|---|
| The leader hides the keys until the ack | It would pass the old test. But the next leader, a split's child and a replica do not know those keys, so the bug stays. The list has no bound while the standby is away, and every get would have to look at it. Worst, one unconfirmed push would hide its queue for the whole outage, and every plain pop would then take a job and get `UNKNOWN` |
| A new leader or a replica hides each slot that has an id | Snapshots and splits do carry that. But our own clients' ids look the same in the log, and are in most slots. A failover without the standby would stop plain gets |
| The new primary refuses ids that it does not know | It cannot tell a repeat from a first try, so it would refuse all for up to seven days |
| **The write may change only durable keys** | Those already wait for the standby, through failovers, splits and replicas |

## The rule

The check is of the effect, since a script may change keys that it has not declared. A write may still read plain keys. If such a read finds an expired key, its deletion is in the effect too, so the write waits for the leader to delete that.
A repeat of an id from before the setting gets its first reply. Our own clients are exempt, since their repeats only ask. A `durable` user is not, since other users read its keys without waiting.

**The cost is real.** A program that gives ids to writes of plain keys gets errors once `remote` is set, until its keys are added to `durable_keys`. That includes the recipes' `durably` around a pop.
The error says what to do, nothing is lost, and it shows while both regions are healthy. No release has had either feature.

Keys that are taken out of `durable_keys` while the standby is away show their unconfirmed writes, with or without ids. The feed and keyspace events still wait only for their region.

## The tests that changed

| Test | Change |
|---|---|
| `a_write_with_an_id_is_hidden_until_the_standby_has_it` | Its key is now durable. A new test has the plain key, in four forms of the write, and expects no key and no id to be stored |
| `without_its_standby_a_source_takes_puts_and_confirms_nothing` | Its write with an id is first sent before `remote` is set. The key is still plain, and the repeat must still not be confirmed without the standby |
| The simulator's `regions` | Its writes with ids go to a durable key. It also sends such writes to a plain key, and reads that. The mutant is `repeat-a-write-to-a-plain-key` |
