# A read-only script could publish, and was sent again

2027-01-09

**Found by** independent testing of the clients, by reading.

**How it showed.** `EVAL_RO` ran `PUBLISH`. Both clients send an unanswered `eval_ro` again, so a subscriber could get the message twice.

**Cause.** Only the store's commands counted as writes.

**Fix.** `PUBLISH` and `SPUBLISH` are errors in a read-only script. Valkey gave the same error for both when we tried it.

**Tests.** `a_read_only_script_cannot_publish` fails without the fix.

**Cost.** A script that publishes needs `EVAL`.
