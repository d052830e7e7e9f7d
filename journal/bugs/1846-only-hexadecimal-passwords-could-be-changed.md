# Only a hexadecimal password could be changed in its file

2027-01-09

**Found by** independent testing of [1683](1683-a-comment-was-a-password.md).

**How it showed.** An operator added a base64 password as a second line, as the released manual says. The new password got `WRONGPASS`, and a node that crashed before the last step did not start.

**Cause.** The guard against comments took only hexadecimal lines for secrets.

**Fix.** A line also counts if it is long, and often switches between letters and digits or to a capital. Base64, UUIDs and generated passwords do, and words and dates do not.

**Tests.** `a_random_password_in_any_alphabet_is_changed_by_a_second_line`.

**Cost.** The rule is a guess. A comment of seven words in one, each with a capital, logs in. A phrase, a short password and a rare random one are still refused, with the reason.
