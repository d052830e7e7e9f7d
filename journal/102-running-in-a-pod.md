# Running in a pod

2027-01-05

We had no Kubernetes, and a podman that builds images but may not run them. So the tests take each container's command from the manifests, and run the command as process 1 of
a PID namespace. [The last section](#what-is-tested) says what that leaves out.

## What failed

We expected trouble from empty runtime directories and from new addresses. The nodes needed no change for either: a new pod is a reboot, and every dial resolves the name again.
A CPU quota was already counted. These failed:

| Failure | Cause |
|---|---|
| After a crash, a shard had no leader for the whole lease (set to 60 s, and given up after 40 s) | The kernel kills the watchdog with the namespace's process 1. |
| An orphan was still a zombie after 90 s | The node reaps nobody. |

Our clients could also [keep a connection to the wrong node](006-bugs-found.md#clients-a-stale-name-left-a-shard-unavailable-for-good). `edkv init` has no handler for SIGTERM either, and the kernel drops such a signal to process 1.

A listing of the image showed that podman's `WORKDIR` had created no directory. A compose volume would then have belonged to root. The Containerfile now copies the directory, and `cargo xtask dist` checks its owner.

## An init in the binary

| Option | For | Against |
|---|---|---|
| A handler in each subcommand, and a reaper in the node | No further process | Does nothing for the watchdog, and each new subcommand must remember. |
| `tini`, `docker run --init`, or a shared process namespace | Usual | A second program or a flag to remember. Those inits exit with their child, before the watchdog has spoken. |
| **As process 1, `edkv` runs itself in a child** | One place, for every subcommand | 50 lines, and a fourth process |

The options were not timed. The parent waits at most 2 s for orphans, so that a stray process cannot keep a dead container alive.

## The marker stays in the pod

A `hostPath` on the host's tmpfs would let the freshness marker outlive a pod, so that a replaced pod counted at once. But the restricted pod security standard forbids `hostPath`, and the gain is only in
one case: a pod that is replaced on the same host while another zone is down. The marker is therefore in an `emptyDir`, and the page states that case.

## No rolling updates

A StatefulSet's rolling update does not consult the disruption budget. One `kubectl apply` with a new image would stop all three zones together. That loses no put, but it is an outage. So the
update strategy is `OnDelete`. One StatefulSet for all zones would roll safely, but could not pin each node's name to a zone.

## A static glibc

The image is built from `scratch`, so the binary is static. musl would need a second C toolchain for ring and mimalloc. glibc since 2.34 has its `files` and `dns` resolvers built in, so a static
binary resolves names without loading a library. The archive's binary leaves out `dev`, `bench` and `torture`, since a static binary would ignore the library that the lab preloads to inject faults.

## What is tested

`cargo xtask compat containers` takes each container's arguments, environment and mounts from the manifests. It runs the command as process 1 of a PID namespace, with the secrets of `make-secrets`,
and a longer lease. Where there is load, every synced put is read back afterwards.

| Tested with plain processes | Result |
|---|---|
| Each pod is replaced in turn under load, with a new address behind its name and an empty runtime directory | No sync reports a loss. |
| The same, with a quota of a fifth of a core for each node | The same |
| All pods are stopped or killed at once, and return at each other's addresses while the names are stale | Every synced put survives. After SIGTERM, no sync reports a loss. |
| A container crashes while another pod is gone | The shards serve again. |
| A node crashes | The watchdog's death notice arrives. |
| SIGTERM to a node or an `init` that is still waiting, and an orphan in the container | Both end, and the orphan is reaped. |
| The manifests and the compose file, against their schemas | Valid |
| `podman build`, in `cargo xtask dist` | The image builds, in about 20 MB, and its user owns `/var/lib/edkv`. |

**Never run:** the image, Docker, Compose, `kubectl`, and any Kubernetes. So nothing has tested the scheduling, the budget, the kubelet's probes, volume ownership, the read-only root, seccomp,
a memory limit on a container, a cluster's DNS, or the steps for adding a node. The tests' names come from `/etc/hosts`, and an old address refuses connections, where a real one may be silent.
