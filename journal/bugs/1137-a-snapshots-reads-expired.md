# The reads of a Rust snapshot expired in their queue

2027-01-09

Found by independent testing of our own clients.

**How it showed.** With 1,000 hashes of 200 KB behind 100 Mbit/s, the reader gave `Unavailable` every 5.6 s, and never a snapshot.

**Cause.** A read with a receipt is a transaction, which a node treats as a write. The client gave those reads a write's deadline, and the node reached most of them after it.

**Fix.** A link has no deadline until its first real write, and a feed's links never write. Python already lifted the deadline for such reads.

**Test.** `no_deadline_cuts_short_the_reads_of_a_link_that_has_not_written`.

**Cost.** None. On a link that also writes, such reads can still fail as `Unavailable` behind a backlog of more than `timeout`.
