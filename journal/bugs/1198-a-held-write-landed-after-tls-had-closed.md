# A held write landed after its client had closed TLS

2027-01-09

Found by independent testing of the node.

- **How it showed.** An asyncio client gave a write up and closed its stream. The write was applied a second later.
- **Cause.** The node asked the kernel whether the client had left. TLS closes with a record, and asyncio keeps the socket open until that is answered.
- **Fix.** Before a command that has waited runs again, its TLS connection reads on, through up to 256 KiB.
- **Test.** `a_held_write_is_dropped_once_its_client_has_closed_tls`
- **Cost.** That much memory for each held connection. A close behind more input stays hidden, as TCP's does behind a full buffer.
