# What forwarding still costs

2027-01-09

Three [known issues](../docs/known-issues.md#redis-libraries) came with [forwarding](1530-forwarding-to-the-leader.md). None of the options below was built.

## Another client's watch aborts a forwarded transaction

A watch at the leader seems open, a rival has changed its key, and a transaction with no watch is forwarded to that slot. In one run the watch is another client's.
In the other it is this client's own. That connection has broken at the client's end, and the library has read the slots from a node that had not heard of the leader. Host, user and library can be the same in both.

| In both runs | Result |
|---|---|
| Serve it | The second run commits unchecked. |
| Wait until the watch ends | A pool may leave a watch open for ever, and the connection's later commands wait too. |
| Redirect it | The middle of a pipeline gets `MOVED`, and fred can stop. A new connection to the leader is then [aborted by the same rule](1171-whose-watch-is-it.md). |
| Abort it once | Built before. Nothing is applied. |

A watcher that names another library could be spared. That would not help a service whose workers share one library.

## A `WATCH` behind a forwarded write

This is no proof, and nothing was tried.

| Option | Why not |
|---|---|
| Forward the `WATCH` | After one `MOVED`, the library sends the transaction on its own, older connection to the leader. That inherits no open watch, and would commit unchecked. |
| Reply `OK`, and abort the transaction | The same, and no leader would know of the watch. |
| Redirect the write too | The `WATCH` may not have arrived yet. |

## A forwarded script's messages

This is no proof either. A plain `PUBLISH` leaves from the client's node, and a forwarded script's message from the leader. No node confirms a message, so the script has nothing to wait for.

| Option | Why not |
|---|---|
| Redirect a connection that has published | The script then runs on another connection, so the subscriber sees the same disorder, as with `8d601802`. And the pipeline may be repeated. |
| Return the messages with the reply, and publish them from the client's node | This would work. It needs a new exchange between nodes, and loses the messages of a script whose reply is lost. |
