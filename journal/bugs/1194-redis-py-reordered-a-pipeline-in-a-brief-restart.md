# redis-py reordered a pipeline in a brief restart

2027-01-09

Found by independent testing of stock libraries.

- **How it showed.** A pipeline of `SET` 1 to 40 succeeded within 3 s of a restart of all nodes, and left 5.
- **Cause.** After a redirection, redis-py sends a pipeline's commands one by one. If one then gets `CLUSTERDOWN`, even once, redis-py goes on with the others and applies that one last. Nodes that were stopping or loading said `CLUSTERDOWN` at once.
- **Fix.** redis-py gets `MOVED` to the same node in place of that `CLUSTERDOWN`, and retries it in order. A loading node holds the command first. To close the connection without a reply would make redis-py repeat the writes that were answered.
- **A wrong guess.** We first thought that prompt refusals used up the command's eleven tries, and only added the hold. The case still failed, in its twelfth restart.
- **Test.** `a_stopping_node_gives_redis_py_no_clusterdown`, `a_node_that_is_loading_holds_the_command_of_a_library_that_a_refusal_would_reorder`
- **Cost.** In an outage, redis-py reports a timeout or a broken connection, and not the node's reason.
