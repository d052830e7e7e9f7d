# A Rust put hung for 25 s after slow replies

2027-01-09

Found by independent testing of our own clients.

**How it showed.** A client read 150 MB in 12 s while it put. At a crash a second later, the puts in flight and their scopes' syncs took 23 to 27 s.

**Cause.** A backlog raised the link's deadline without a limit, and the deadline never came down. `Unknown` is held back until the deadline has passed.

**Fix.** A backlog raises the deadline only as far as the call's own, and the next write lowers it again. Each unanswered write waits for the deadline that was sent ahead of it, and not for the link's last. Python's deadline never exceeded `reply_timeout`.

**Test.** `an_unanswered_put_ends_in_its_own_time_whatever_the_backlog_and_later_puts` and `the_deadline_comes_down_again_after_a_backlog`.

**Cost.** A write that a node reaches after the call's `timeout` now fails as `Unavailable`. It used to succeed late.
