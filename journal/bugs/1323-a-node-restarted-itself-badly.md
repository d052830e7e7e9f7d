# A node that restarted itself died, or kept to one core

2027-01-09

Found by independent testing of nodes.

## How it showed

After a restore that `--vmclock` reported, a node whose program had been replaced aborted. A busy node came back on one core.

## The cause

The path in `/proc/self/exe` ends in " (deleted)" once the file is gone. The thread that calls `exec` is usually a loop that has pinned itself, and the new program inherits that mask.

## The fix

If the path is gone, the node and its watchdog run `/proc/self/exe` itself. That is the running build, so a restore never becomes an unplanned upgrade. The thread takes the main thread's cores before `exec`.

## The tests

`a_restored_node_starts_again_although_its_programs_file_is_gone` and `a_restored_node_starts_again_on_all_its_cores`.

## The cost

After such a restart without its file, the process is named `exe` until its next start.
