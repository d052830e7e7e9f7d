# A new leader let an import undo a write

**Found by** a review of the known issues.

**How it showed.** An application wrote while an import ran, and the shard's lead then moved. The new leader let the import delete the synced write.

**The cause.** Only the node that took a write noted it, and each node went by its own note.

**The fix.** A node tells most nodes of its note before it saves the note and takes the write. A node that has gained a lead asks most nodes before it takes an import's write. So some node does both.
The exchange has connections of its own, which `8d601802` refuses.

**What we did not choose.** A new leader could refuse every running import. But an import that meets a failover must complete, and the dead leader cannot say that it took no write.

**The tests.** `a_running_import_undoes_no_write_that_only_an_earlier_leader_took`, and `a_running_import_undoes_no_write_through_a_leader_that_was_down_at_that_write`.

**The cost.** The first write after an import dials every node. In single runs on loopback it took 7 to 30 ms, and 260 ms with a node down or frozen. If most nodes are silent, it goes ahead after 2 s.
A running import pauses as long at each change of leader. A node of `8d601802` logs a refused call for each exchange.

**What is left.** A node that has never had a record notes no write. That is one that was down at the first import's beginning, was added since, or runs `8d601802`.
To ask the others before each new leader's first write would delay every failover of every cluster.
