# `eval` failed as `Rejected` although the script had written

2027-01-09

**Found by** independent testing of the clients.

**How it showed.** A script ran `INCR` and then met `WRONGTYPE`. Both clients gave the error that means that nothing changed.

**Cause.** A script's own error undoes nothing, and the reply did not say whether there was anything to undo.

**Fix.** For our clients, the node ends such an error with `; the script's earlier writes stay`, and they report `Unknown`. A message counts as a write. Other clients, and ours of `8d601802`, get the text as before.
Undoing the writes would break scripts that count an attempt and then refuse it. `Unknown` for every script's error would end a scope at each failed condition.

**Tests.** `a_script_is_rejected_only_if_it_has_changed_nothing` and `a_scripts_error_is_its_own_whatever_it_says` fail without the fix. The second used to expect `Rejected` after a write.

**Cost.** Such an error fails the later syncs of its scope. A node of `8d601802` does not add the words, so the fix needs upgraded nodes.

The tester's script caught only `Rejected`, so it was run as a copy that also takes `Unknown` after a write.
