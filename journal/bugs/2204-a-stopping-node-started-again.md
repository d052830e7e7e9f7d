# A stopping node started again

**Found by** independent testing of clocks on real nodes.

**How it showed.** A node got `SIGTERM`, and learned during its stop that its machine had lost time. It started again, and served on, so a script that waited for its exit hung.

**The cause.** Lost time and a witness's accusation both replace the process, and the new one knows of no signal.

**The fix.** A node that has been signalled closes its log in the same way, and exits with 1.

**The test.** `a_node_that_learns_of_lost_time_while_it_stops_does_not_start_again`.

**The cost.** None. A signal in the instant between that check and the new program is still not passed on.
