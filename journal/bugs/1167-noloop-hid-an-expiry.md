# `NOLOOP` hid an expiry

2027-01-09

Found by independent testing of connections.

## How it showed

A client had cached a key. Its own `COPY` of that key found it expired, and the client got no invalidation. Valkey does the same.

## The cause

Every change to a key that a write names counted as the client's own write.

## The fix

A request that meets an expired key, field or member spares its client no invalidation. Sparing only a command's destinations would have missed `SET ... XX`.

## The tests

`noloop_hides_no_expiry_that_a_clients_own_write_finds`.

## The cost

Such a request also invalidates the keys that it did write.
