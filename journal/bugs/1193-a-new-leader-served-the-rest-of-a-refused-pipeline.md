# A new leader served the rest of a pipeline that it had refused

2027-01-09

Found by independent testing of stock libraries.

- **How it showed.** A pipeline of 2,000 `RPUSH`es from stock redis-py succeeded, and its first few hundred elements came last.
- **Cause.** The node forgot its refusals when a read ended between two requests, or after 250 ms.
- **Fix.** [A refusal stands until the library has read it](../1190-a-refusal-stands-until-the-library-has-read-it.md).
- **Test.** `a_new_leader_serves_nothing_behind_a_refusal_until_the_library_has_read_it`, and the two tests after it. `every_library_follows_a_lead_that_comes_back` shows that no library is stranded.
- **Cost.** See that page.
