# An import's probes misjudged two users

**Found by** a review of [the fix for wider rights](2300-wider-rights-disarmed-an-imports-guard.md), which caused both.

**How it showed.** A user with `~app:* (~* +get)` passed for unlimited, and recorded that the cluster was empty. Another user's last import then deleted synced keys. And a user with `~app:*:loc` could not finish an import with `--match 'app:*:loc'`.

**The cause.** The probes were only `GET`s, and their keys used only the text before the pattern's first wildcard.

**The fix.** The probes are `GET` and `EXISTS`, on keys that fill in each `*` of the pattern.

**The tests.** `a_selector_for_get_does_not_pass_for_the_right_to_list_every_key`, and `a_user_migrates_the_keys_of_its_own_pattern_with_a_star_inside`.

**The cost.** None.

**What is left.** A selector that allows both commands, and no scan, still passes. Only the server could say exactly what a scan hides. A `--match` with `?`, `[`, `\` or four stars still needs wider rights than itself.
