# `Unknown` came before the deadline

2027-01-09

Found by a reading of the Rust client, and confirmed by independent testing.

**How it showed.** A put was delayed by the network, and the client's runtime shut down. A caller on another runtime got `Unknown` at once, and wrote the key again. The first put then landed over the second.

**Cause.** The driver failed every call as it was dropped, since no timer would run afterwards.

**Fix.** A thread reports the unanswered writes when their deadlines have passed. If no thread can start, the shutdown itself waits.

**Test.** `a_put_whose_runtime_has_shut_down_does_not_land_after_a_later_one`.

**Cost.** Such a caller waits about 250 ms.
