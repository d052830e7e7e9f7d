# A rebooted node heard nothing for a second

2027-01-10

Found by measuring a zone's return on twelve servers. Every node that returned received nothing for 1.1 s after it had loaded. One machine hides this, because a process that is killed resets its sockets.

## The cause

The survivors' old connections were silent, and TCP had backed off. A new connection replaces a silent one only after a second's grace, so that a peer which was only paused loses nothing that is on the way.

## The fix

Every handshake already shows the peer's incarnation. If that has changed since the old connection was made, there is no grace.
`silent_connections_to_a_node_that_has_rebooted_are_known_to_be_dead` checks that a reboot is told from a stall. It asserts no time, and the gain has not been measured on separate machines.

A node whose process restarts behind a partition, with no reboot, still waits for that second.
