# A frozen node's clients

2027-01-08

## The problem

The kernel keeps a frozen process's connections open, and accepts new ones. The shards have new leaders within a lease, but a library with no reply timeout waits for as long as the freeze lasts. Other nodes cannot reach that library.

## The options

| Option | Verdict |
|---|---|
| The watchdog kills the node | Each pause becomes a restart, which takes a large node many seconds. |
| The node passes each socket to the watchdog | A system call for each connection, and no close would end a connection. |
| The watchdog borrows the sockets with `pidfd_getfd`, resets the connections, and accepts and resets new ones | Built first. phpredis takes a connection that opened for a live node, and stayed for the whole freeze. |
| **The same, but the watchdog shuts the listener down** | New connections are refused, as after a crash. The node listens again by itself. |

A freeze is a process whose processor time stands still for five leases, and at least a second, while the watchdog runs. That needs no message from the node, and a node that is only starved does not count.

A reset drops the requests that the node has not read, and the node runs no request of a connection that was reset. So a library can repeat only a write that ran and was not answered, as after a crash.

## Measured

`cargo xtask measure gaps`, with development builds on busy cores, one run each. A node that leads a third of the shards is frozen for 20 s. The figures are the longest times without a write to some shard.

| Library | No watchdog | Accept and reset | **Refuse** | A kill |
|---|---|---|---|---|
| redis-py | 5.1 s | 1.4 | 1.1 | 1.0 |
| ioredis | 20 | 1.5 | 1.2 | 0.4 |
| node-redis | 20 | 7.1 | 6.7 | 5.8 |
| redis-rs | 20 | 1.3 | 1.1 | 1.3 |
| valkey-glide | 20 | 1.3 | 1.1 | 0.3 |
| phpredis | 20 | 20 | 1.1 | 0.2 |
| fred | 20 | For ever | For ever | For ever |

When the node led every shard, the figures were within 0.2 s of those, except that phpredis waited for the thaw, since it knew no other master. go-redis was not measured.

## What it costs, and what is left

fred with no `ReconnectPolicy` used to go on after the thaw. It now never reconnects, as after any crash.

A paused machine or container freezes the watchdog too. A container's seccomp profile may forbid `pidfd_getfd`. Only a reply timeout covers those. The leave that Yama needs is given, but our machine has no Yama to try it on.

The labs' `pause` now freezes the watchdog too, so that their tests still send old requests to a node that wakes.
