# A fresh start was refused although the operator had asked for it

**Found by** following the manual of `8d601802` on the new build.

**How it showed.** The operator emptied the nodes, and deleted the member files in `--runtime-dir`, as that manual says. `edkv init` still refused. And `edkv dev` did not start again after `wipe a b c`.

**The cause.** The lasting copy was still there, and a missing copy in memory was always taken for a reboot.

**The fix.** An empty file, `*.joined`, stays beside the copy in memory. A reboot takes both, so if only the copy has gone, an operator has deleted it. `edkv dev` has no volumes, and deletes the lasting copies as it starts.

**The test.** `a_cluster_starts_afresh_once_the_operator_has_deleted_the_member_file_in_memory` and `a_cluster_whose_disks_were_all_wiped_starts_afresh`.

**The cost.** One more file in tmpfs.
