# Strangers could shut new clients out

2027-01-09

Found by a review of the known limits. [1680](../1680-access-rules.md) has the options.

**How it showed.** Over 1,000 idle connections a second filled the kernel's backlog.

**Cause.** The port [waited out each connection's grace](../851-a-storm-of-handshakes.md), whoever had opened it.

**Fix.** The host with the most places loses one, at every port. Once evictions outnumber logins by half the places, the port waits for no grace. The older half of that host's places keep theirs, so a slow crowd of real clients still gets in.

**Tests.** `a_flood_of_idle_connections_does_not_hold_up_the_port`, `a_flood_does_not_evict_a_slow_caller_of_another_host`.

**Cost.** A crowd from one host that is too slow for the grace has more of its handshakes cut. That was not measured.

**What is left.** The first second of a flood still delays new connections.
