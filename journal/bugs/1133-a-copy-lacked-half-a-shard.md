# A copy that was begun across a split lacked half the shard

2027-01-09

Found by a check of recorded requests against the promises.

**How it showed.** A consumer took the four steps of the guide. A split came between `ED.FEED` and the first `ED.SCAN`. Every step succeeded, and the copy lacked the other half's keys. This may be what left copies incomplete in an earlier run of the check of the promises, which was not repeated.

**Cause.** The stream stood for the whole shard, and the scan for the key's half. A cursor of 0 says nothing of when its consumer began.

**Fix.** A scan with `FEED` is refused unless it is for the shard's present stream. The steps now also compare `ED.SLOTS` before and after. [The node alone cannot be exact](../1130-which-slots-a-stream-covers.md) for a plain key.
A second way to a wrong copy was the index in the receipt of a sync across a split. The new steps do not depend on that index after a split.

**Test.** `a_scan_for_a_stream_fails_once_the_stream_has_been_split`.

**Cost.** On a shard that has been split, a change of leader between steps 1 and 2 also makes the consumer start over, and both steps need keys of one slot.
