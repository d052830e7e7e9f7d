# A long forwarded pipeline was cut

2027-01-09

Found by independent testing of stock libraries. No release had this bug.

- **How it showed.** After a handover, node-redis's pipeline of 3,000 slow scripts failed with `MOVED` after 5 s, in a healthy cluster.
- **Cause.** The limit of a hold counted from the pipeline's arrival, and so included the time behind the connection's own requests.
- **Fix.** It counts from the last answer that the shard gave the connection.
- **Test.** `a_forwarded_pipeline_may_take_longer_than_a_hold`
- **Cost.** None.
