# A jump of every clock deleted synced keys

**Found by** a review of the limits that had been called impossible.

**How it showed.** Every node's wall clock was set two hours ahead, as by one bad source of time. Each key with an hour to live was deleted for good. A restart of most nodes did the same after a jump of most clocks.

**Cause.** A step counted as confirmed once every voter had made it, whatever its size. A new process knew of no earlier step.

**Fix.** The voters confirm only a step of up to 10 s, and `edkv node confirm-clocks` confirms a larger one. The file `clock` carries a step through restarts, and shows one that was made while the process was down. See [the design](../1650-expiry-in-doubt.md).

**Tests.** `keys_expire_by_elapsed_time_after_a_jump_of_every_clock`, and `a_jump_of_every_clock_erases_no_key_through_restarts_until_it_is_confirmed` on real nodes.

**Cost.** After a true correction of every clock, keys that have just expired are refused until an operator confirms. That includes a single node in a virtual machine that slept with its boot clock.
