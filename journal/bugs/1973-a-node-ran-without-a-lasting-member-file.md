# A node ran without a lasting member file

**Found by** a review of the known issues.

**How it showed.** A node that could not write in its `--state-dir` only warned. After a reboot, `edkv init` made an empty cluster over its unmounted volume, and an earlier cluster's disk served. Our own compose file and manifests gave no such directory.

**The cause.** The file was optional, so that the unit and manifests of `8d601802` would keep working.

**The fix.** Such a node does not start, unless its cluster file names the id. The compose file and the manifests have a second volume. A cluster file in a pipe puts the default beside the data directory.

**The test.** `a_node_that_could_not_remember_its_cluster_starts_only_if_its_file_names_the_id`.

**The cost.** An upgrade step where the cluster file's directory is not writable: install the new unit or manifests, set `EDKV_STATE_DIR`, or add the `id` line.
