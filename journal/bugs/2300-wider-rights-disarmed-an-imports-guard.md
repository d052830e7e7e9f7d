# Wider rights disarmed an import's guard

**Found by** independent testing of [the fix for users with key patterns](2288-an-import-by-a-user-with-key-patterns.md).

**How it showed.** A user with `~app:*` imported without `--match`, and was then given `~fare:*`. Its last import overwrote and deleted synced fares, without `--undo-later-writes`.

**The cause.** The record said that the cluster had been empty, and held for the same user and `--match`, whatever the user's rights had become.

**The fix.** A record holds for a later run only if its user could read every key of `--match`. Wider rights then show nothing new. If the user cannot, `--replace` and `--delete` always find the cluster in use.
The probes are now `GET`s, because `EXISTS` also passes with the right to write.

**The test.** `wider_rights_let_no_import_undo_the_keys_that_its_user_could_not_see`.

**The cost.** Such a user needs a `--match` within its rights, or `--undo-later-writes`, for every run but a first plain one. Each run warns of that.
