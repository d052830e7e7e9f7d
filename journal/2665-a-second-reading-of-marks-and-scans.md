# A second reading of marks, scans and old clients

A second reader was given the changes of [2540](2540-a-mark-states-its-key.md), [2541](2541-no-receipt-waits-for-a-relative.md) and
[2542](2542-scans-name-their-slots-and-clients-their-release.md), and looked first for a sync that confirms a lost put.

## Found and fixed

**A guard went before its replacement came.** 0.1.0 promises that `ED.SCAN key 0 FEED` fails if the shard was split since `ED.FEED key`.
That check went at the upgrade, but slots are required only from finalizing. On an upgraded cluster at version 3, a feed, a split and a scan
gave one half's keys with no error. The check is back, until finalizing. Refusing the form at once would have stopped every consumer of a split
shard during a rolling upgrade.

**A greeting vouched for a library's keys.** A program that sends `ED.HOLD 0` and checks `ED.ID` gets an error that tells it to send `ED.CLIENT`.
After that, a bare mark passed although the connection had named itself ioredis. Our clients name no library, so the greeting now counts only without
such a name. A library that gives no name is still believed.

Both were seen on the build before the fix, with a script that takes the steps of the new tests.

## Added

`edkv split` now reads from each node how many scans and feeds have named no slots. It asks at a terminal, and only warns otherwise. Requiring a flag would
have stopped the scripts of 0.1.0, and those of any user who had once typed `ED.FEED key`. The count is lost at a restart, and a node of 0.1.0 has none.

## Tried in vain

| Attempt | Why it holds |
|---|---|
| A cut between a put and its stamp | The stamp leaves out the shard's cuts from the receipt's own epoch on. If the replica has gone, the count is too low. Read only. |
| A late or missing count of a relative | Every count comes from behind a barrier and before the reply, so it can only be too low. Read only. |
| Marks saved under 0.1.0, of split shards and others | They synced after a rolling upgrade. |
| The Python client, the redis-py recipe and the command line, of both releases | Each worked on 0.1.0 before and after a split, on a mixed cluster, and on new nodes before and after finalizing. |

## What stands

- The receipt of `ED.GET` or `ED.SET` is of the key as it was sent. A program whose library adds a prefix only to plain commands can still sync from such a receipt,
  and so confirm another shard than that of its plain put. The same holds if it sends the transaction's `GET` as a raw command. No node can see that.
- Until finalizing, a bare mark passes if a node of 0.1.0 forwards it with no library's name.
- Counting relatives takes no step of a split, and holds no lock for longer than one look. It costs each holder one letter for each new leader, and each node a pass over all shards
  for each version of the placement. That is nothing at 256 shards, and has not been measured at thousands.

## The rewritten tests

Each deleted test went with its code: marks of every shard, the sampling of keys, the second encoding of receipts, or builds before 0.1.0. The rewritten ones
expect a refusal where they expected a wide receipt, and are as strict. The exception was the test of a scan for a stream, which ran only after finalizing, and so no longer
saw the guard above. A new test has that.

Two tests that were not rewritten had lost their point. Each has a stranger answer a node's query with a forged placement, and its line had no checksum. The node now
ignores any such line, so they would have passed without the check of the certificate. Their answers now have checksums.
