# An import did not name the missing pattern

**Found by** a review of imports.

**How it showed.** A user with `~app:*` could not import the hash `app:1`, and got a bare `NOPERM`.

**The cause.** Any key but a string is built under a temporary key, which that pattern does not match.

**The fix.** The error and the guide name the pattern that the user also needs.

**The test.** `an_import_names_the_pattern_that_its_user_lacks_for_a_hash`.

**The cost.** None.
