# Three recipes could not pop on a full disk

2027-01-09

Found by reading, beside [the same fix for redis-rs](2226-the-redis-rs-recipe-lost-a-forwarded-pop.md). No release had this bug.

- **How it showed.** With the recipes for redis-py, ioredis and node-redis, each pop within `durably` got `DISKFULL`. So workers could not drain the queue that filled the disk.
- **Cause.** A full disk takes only writes that shrink the data, and the pop's copy does not. The recipes [popped with no copy](2060-a-recipe-could-not-drain-a-full-node.md) only when memory was full.
- **Fix.** They do so after `DISKFULL` too.
- **Cost.** As with full memory, such a pop loses its job if its reply is lost.
- **Test.** `the_recipes_for_python_and_javascript_pop_on_a_full_disk`
