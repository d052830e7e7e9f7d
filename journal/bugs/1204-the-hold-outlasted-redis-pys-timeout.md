# The hold outlasted redis-py's timeout

2027-01-09

Found by reading redis-py's code.

- **How it showed.** A command that was held to the limit got no reply within redis-py's default timeout.
- **Cause.** Both were 5 s. After a timeout, redis-py sends a node's whole part of a pipeline again, with the writes that other shards have applied. After a refusal it sends only the refused ones.
- **Fix.** redis-py's commands are held for 4 s. The retry comes alone, and is held until redis-py gives it up and looks for another leader.
- **Test.** `redis_py_is_refused_before_its_timeout_and_ioredis_never`
- **Cost.** None.
