# Watchwords outlived a revocation

2027-01-09

Found by a review of the known limits. [1680](../1680-access-rules.md) has the options.

**How it showed.** With a revoked key's watchwords and a second certificate, a stranger could give a placement to a node that was alone.

**Cause.** Only a removal renewed the watchwords.

**Fix.** A node that has a revocation list takes no watchword.

**Tests.** `a_watchword_does_not_outlive_the_revocation_of_a_key_that_could_read_it`.

**Cost.** Such a node needs an operator if every member that it knew was replaced while it was away.
