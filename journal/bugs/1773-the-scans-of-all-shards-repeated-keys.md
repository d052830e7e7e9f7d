# The scans of all shards repeated keys

2027-01-09

**Found by** independent testing of [the guard for fixed keys](1503-a-scan-or-a-feed-covered-one-half.md), before any release had the fault.

**How it showed.** The documents of `8d601802` advise `ED.SCAN` on each shard for a total that repeats no key. After a split, that gave 176 of 100 keys, with no error. That release's import from a split cluster failed on every try.

**Cause.** Each scan listed its key's whole family, with keys that another node led.

**Fix.** `ED.SCAN key` lists the key's present shard, [as `ED.FEED` does](1771-a-split-shard-refused-its-feed.md). Its word `SHARD` is gone.

**Test.** `the_scans_of_all_parts_list_each_key_once`.

**Cost.** `a_scan_through_a_fixed_key_lists_both_halves_or_fails` is expected to fail again.

**Why no rule serves both.** A program with one key for each former shard sends `ED.SCAN k 0`. So does one that will then ask `ED.SLOTS k`, and scan the other half. The family is a wrong answer for the second, and a refusal stops it for good.
Only the second follows the documents.

**A second reader.** As with the feed, a refusal would cost a change of the program. So this is a choice, and stays a known issue.
