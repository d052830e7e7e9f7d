# Asking the hypervisor

2027-01-08

Partly superseded by [1590](1590-old-copies-and-stopped-clocks.md): the device is used by default, and pauses are looked for.

**The problem.** A machine that is restored with its memory, or paused with its clocks, looks to itself as if nothing had happened. Only the hypervisor knows. We read what Linux gives a guest's process.

| Source | What a process gets | Verdict |
|---|---|---|
| VM generation id (`drivers/virt/vmgenid.c`) | Not the id, which goes to the kernel's random numbers. Only a uevent, some time after the machine runs | The node could vote or answer first |
| **VMClock's generation counter** (`vmclock-abi.h`, `drivers/ptp/ptp_vmclock.c`) | A page that can be mapped. The counter has changed before a restored machine runs | Built |
| VMClock's disruption marker | The same page. The marker changes at a live migration. Nothing says that a plain pause changes it | It gives no duration, so every migration would have to end the leases, and lose unsynced puts with no failure |
| VMClock's time | Optional, and computed from the processor's counter | Stops with that counter, unless the hypervisor updates the page |
| The host's clock as a PTP device (`ptp_kvm`, which we did not read) | A system call and a call to the host for each reading | Sound only if read for every batch of requests, and no file can stand in for it in a test. Not built |

**The choice.** Each reading of the boot clock compares the mapped counter with its value at the start: one load without `--vmclock`, and three with it. A timer would leave a gap in which a restored node votes.
The thread that notices replaces the process. The freshness marker names the generation beside the boot id, so the new process is a new incarnation, also if the snapshot was taken while the node was down.

**A wrong idea.** To end a paused leader's lease, we thought of adding a lease to the clock at each disruption. That also ends the leases that the node has granted as a follower, early, which lets a second leader serve.

**Why it is off by default.** It has met only an ordinary file, and never a hypervisor. The driver sets no mode for its device, so only root can read it unless an operator allows more. Make it the default once it has run on a real one.

**The test** is `a_restored_node_answers_nothing_more_and_starts_again_as_after_a_reboot`. It takes no real snapshot.
