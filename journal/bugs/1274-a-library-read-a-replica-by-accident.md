# A library with no replica mode read stale values

2027-01-09

**Found by** independent testing of the clients.

**How it showed.** On a cluster with `replica` addresses, valkey-glide and redis-rs gave stale `GET`s of a durable key after the leader had crashed. Neither was told to read replicas.

**Cause.** With no connection to a slot's master, those libraries ask any listed node, and count on `MOVED`. A Redis replica serves only after `READONLY`, which edkv ignored.

| Option | Verdict |
|---|---|
| `MOVED` without `READONLY`, as in Redis | Right, but breaks every program that connects to the address by itself, as the guide shows |
| `MOVED` only for connections that name a library | A library need not name itself |
| List the address only after `READONLY` | A library may read the list on another connection |
| **Without `READONLY`, answer with no age at all** | Chosen |

**Fix.** A follower holds such a read until it has applied the mark of a query that it sent after the read had arrived, and redirects the read after 200 ms.
A leader waits until what it has read is durable. Reads share their queries.

**Tests.** `without_readonly_a_replica_address_shows_every_acknowledged_write`, and `a_replica_that_is_cut_off_shows_an_old_value_only_while_readonly_holds`.

**Cost.** One or two round trips to the leader for each pipeline of a connection without `READONLY`.
