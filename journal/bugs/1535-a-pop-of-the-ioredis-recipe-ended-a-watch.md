# A pop of the ioredis recipe ended a watch

2027-01-09

Found by independent testing of the clients. No release had this bug.

- **How it showed.** A program watched a key, popped within `durably`, and then committed its transaction over a rival's write.
- **Cause.** [The pop](1400-three-recipes-dropped-a-popped-job.md) is a hidden transaction, whose `EXEC` ended the connection's watches.
- **Fix.** A client that has sent `WATCH` pops on connections of its own. The other recipes never share a watch's connection.
- **Test.** `a_pop_of_the_ioredis_recipe_ends_no_watch`
- **Cost.** A second set of connections for such a client. Its pops do not wait for its earlier calls that were not awaited.
