# `edkv feed --json` dropped a repeated field

2027-01-09

Found by reading, in independent testing of our own clients.

**How it showed.** For `XADD trip * stop north stop south`, the line had only `south`.

**Cause.** Each field became a member of one JSON object, under the field's name.

**Fix.** The second value is under `field:stop\2`, and so on. No field's own name looks like that, since names are printed with their backslashes doubled.

**Test.** `json_has_every_value_of_a_repeated_field`.

**Cost.** `field:stop` now has the first value, and not the last.
