# A removed node ran on

**Found by** a review of the known issues.

**How it showed.** A removed node returned with a disk that knew only other removed nodes. It never exited, although its cluster file named the present members.

**The cause.** A node heard of its removal only from a node in its own placement.

**The fix.** If its cluster file names a node that its disk lacks, the node asks the named nodes, and exits once most of them say that it was removed. It takes no placement from them.

**The test.** `a_removed_node_exits_although_its_disk_knows_only_other_removed_nodes`.

**The cost.** Such a node asks once a second after its start, until a majority has answered.
