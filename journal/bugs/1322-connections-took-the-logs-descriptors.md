# Connections took the log's descriptors

2027-01-09

Found by independent testing of limits.

## How it showed

A node with 64 threads and 1,024 descriptors exited with "Too many open files", although its connections were within the documented limits.

## The cause

Connections could take over three quarters of the limit, whatever the node's threads and links needed.

## The fix

`net/descriptors.rs` divides the limit. The threads, the files, the links that the placement calls for, and unauthenticated connections come first. Clients and operators get the rest. A node with too little for 16 clients refuses to start, and says what to change.
Links are left out of that refusal, since their number is an upper estimate, and a growing cluster must not keep a node from restarting.

## The tests

`connections_leave_a_node_with_many_threads_descriptors_for_its_disk` and `a_node_without_descriptors_for_clients_does_not_start`.

## The cost

With a low limit on open files, a node takes fewer clients than before. Clients that are connected when the cluster grows keep their places.
An idle node with two threads holds 51 descriptors, so half of 256 is no longer for clients. `operators_reach_a_node_that_is_at_its_limit_of_clients` now fills half of 512.
