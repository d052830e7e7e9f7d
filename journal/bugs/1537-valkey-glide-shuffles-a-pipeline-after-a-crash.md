# valkey-glide shuffles a pipeline after a crash

2027-01-09

Found by independent testing of stock libraries.

- **How it showed.** The first pipeline after a leader's crash succeeded, and its list began with 9, 12 and 14.
- **Cause.** With no connection to a slot's master, the library sends each command to a random node. Both live nodes' counts showed parts of that one pipeline. The new leader applied its part at once, and the rest came later.
- **Not fixed.** The leader gets the tenth command first, with the same bytes as from a program that sent only that one. Use an atomic batch.
- **What changed.** Forwarding at first covered every command of this library, so nothing would have told it of the new leader. `a_library_that_has_written_nothing_here_is_redirected` guards against that.
