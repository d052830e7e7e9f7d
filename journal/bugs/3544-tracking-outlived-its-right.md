# Tracking outlived its right

2027-01-10

**Found by** independent testing of the server. After `ACL SETUSER app -@all`, a connection with `CLIENT TRACKING ON BCAST` still got the name of each key that changed.

**The cause.** A change of rules, and a new login, checked the connection's subscriptions and its monitor, but not its tracking. Invalidations were filtered only by key patterns.

**The fix.** `Pushes::are_allowed` checks the tracking with the subscriptions, and the connection is closed. To end the tracking in silence would leave the client's cache stale.

**The tests** are `tracking_ends_with_the_right_to_it` and `a_login_ends_what_the_new_user_could_not_have_begun`. Both failed before.

**The cost.** None.
