# A pop of a durable key can lose its job

2027-01-09

Found by independent testing of the clients. It is open.

- **How it showed.** A leader heard no follower for 3 s. A pop within `durably` got `UNKNOWN`, and then survived, so nobody had the job.
- **Cause.** A durable key's reply is withheld for 2 s. `UNKNOWN` then replaces the job and its receipt.
- **Lead.** The node could wait until it knows the pop's fate, which it learns as a follower too. That was not built: redis-py would time out first and pop again, so a long stall would lose the job in silence, where it is now reported.
- **Test.** `a_pop_of_a_durable_key_loses_no_job_in_a_stall`, which is expected to fail.
