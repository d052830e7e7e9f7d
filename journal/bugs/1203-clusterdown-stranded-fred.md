# `CLUSTERDOWN` stranded fred, and made ioredis reorder calls

2027-01-09

Found by the tests of libraries with default settings.

- **How it showed.** After a shard had been down for 5 s, fred never wrote again, and ioredis sent each waiting call to a random node.
- **Cause.** The node chose to refuse after 5 s. We had called that unavoidable.
- **Fix.** Their commands on keys are held without limit. fred sends no name, and is known by its `CLIENT ID` and `CLUSTER INFO` before any command on keys. The hold alone did not mend the test: after `MOVED`, fred connected again, read `cluster_state:degraded`, and gave up for good. So its `CLUSTER INFO` is held until every shard serves, or fred times out. After a crash or a stop, fred still needs a `ReconnectPolicy`, since no node can open its connection for it.
- **Test.** `fred_writes_again_after_a_slow_handover`, `redis_py_is_refused_before_its_timeout_and_ioredis_never`
- **Cost.** These two libraries get no error during an outage.
