# A crowd of slow clients

2027-01-10

## The problem

Of 3,000 clients that each took 1.5 s to log in, about 400 were in after 20 s. A port has 1,024 places for connections that have not logged in. At the limit it closed the oldest once that had had a second, which was always the one nearest to its login.

## The options

| Option | Why not |
|---|---|
| A longer grace | It moves the cliff, and idle connections then hold up the port for that much longer. |
| More places | It moves the cliff too, and strangers get more descriptors and memory. |
| Never close the older half | Chosen. It was already the rule within the grace, so this deletes a case. |

The older half keep their places for the whole 10 s of a login, and newcomers pass through the younger half. So some 500 clients get in for each span of their slowness, whatever that is.

## A wrong guess

Sparing the older half of each host is not enough. If every client has a host of its own, each half is empty. So among the hosts with the most places, the port closes the connection of middle age.

The port now waits for the grace of the connection that it would close, and no longer for the oldest's. So it calls a flood after a quarter of its places, and not half, or the start of a flood would cost two graces.

## The result

In one run of a debug build on four cores, 3000 of 3000 clients were in after 9.2 s, and the node closed 15895 connections. The unit test covers one host, five, and a host for each client. It failed on the old code.
