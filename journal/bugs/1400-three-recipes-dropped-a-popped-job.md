# Three recipes dropped a popped job

2027-01-09

**Found by** independent testing of the fix for redis-py.

**How it showed.** A worker popped within the `durably` of the recipe for ioredis, node-redis or redis-rs, and the leader crashed after its mark. A synced job was popped, and nobody did it.

**Cause.** [That fix](1270-a-failed-sync-made-a-worker-drop-its-job.md) changed only one recipe.

**Fix.** In each recipe, a pop within `durably` asks for its own fate, and gives the same job if the function runs again. An error after a pop says what was popped.

**Test.** The four tests in `synced_pops`.

**Cost.** A waiting pop polls every 50 ms. A pop inside a pipeline, a transaction or a script is still taken for a read. A pop whose reply is lost with its connection still loses its job, as with Redis.
