# An import missed a node that came and went

**Found by** independent testing of the operator's tools.

**How it showed.** Between two imports, a node was added, took a synced write to a key that expires, and was removed. The last import undid the write, and exited with 0.

**The cause.** A new node has no record, and so notes no write. The import compared only the present nodes' ids, which were as before.

**The fix.** Each node shows that its record may lack a write once any node has been added, as it does after a restart.

**The test.** `an_import_undoes_no_write_that_a_node_took_which_has_come_and_gone`.

**The cost.** None beyond what [the rules](../../docs/operations/migrating.md#the-steps) already said.
