# `edkv feed --json` dropped a field, and `edkv inspect` missed damage

2027-01-10.

**Found by** independent testing of the command line. A stream's field `a` that was not UTF-8 replaced its field `a_hex`. An inspection exited with 0 beside a damaged file of a superseded history.

**The cause.** The first name becomes `a_hex` in JSON. The inspection listed those files, and never read them.

**The fix.** Only where the names would clash, the binary field is `a\1_hex`. The inspection reads each such file to its end.
A directory with no `cluster_meta` still verifies if it has `identity`, since a node may never have saved a later placement.

**What is left.** `edkv feed --snapshot` prints no expiries of fields or members, because the client's `Record` has none. That is a known issue.

**The tests** are `json_keeps_a_field_that_is_not_text_apart_from_one_with_its_hex_name` and `damage_to_a_file_of_a_superseded_history_is_reported`. Both fail without the fixes.

**The cost.** An inspection also reads the set-aside files.
