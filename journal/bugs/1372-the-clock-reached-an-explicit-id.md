# The clock reached an explicit id

2027-01-09

Found by independent testing of [the fix for stream ids](1142-a-stream-gave-its-ids-again.md).

**How it showed.** A stream had the durable id `T-7`, a few seconds ahead. A failover lost its automatic ids up to `T-67`. An `XADD` in the very millisecond `T` then gave `T-20`.

**Cause.** A leader used its own band of sequence numbers only while the stream was ahead of its time.

**Fix.** The band also applies if the stream's last id is of the present millisecond, and this leader has not given the stream an id in that millisecond.
The sequence number alone cannot show that, since other streams raise the shard's count.

**Test.** `no_lost_id_is_given_again_when_the_clock_reaches_an_explicit_id`.

**Cost.** A leader keeps the hashes of up to 16,384 keys for one millisecond. After an explicit id or a rename in that millisecond, or more streams than that, the millisecond's other ids may have 19 digits.
