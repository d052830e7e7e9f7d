# A closed feed went on scanning

2027-01-09

Found by a reading of the Python client, and confirmed by independent testing.

**How it showed.** A blocking feed that was closed during a snapshot read the rest of the shard into memory, for nobody.

**Cause.** Closing cancels a feed's tasks, but a thread cannot be cancelled.

**Fix.** A snapshot looks whether its feed is closed before each page and each round of reads.

**Test.** `closing_a_blocking_python_feed_stops_its_snapshot`.

**Cost.** None.
