# Running in a pod

January 2027. We had no Kubernetes, and a podman that builds images but may not run them. So the tests take each container's command from the manifests, and run the command as process 1 of
a PID namespace. [The page on containers](../docs/operations/containers.md#what-is-tested) says what that leaves out.

## What failed

We expected trouble from empty runtime directories and from new addresses. The nodes needed no change for either: a new pod is a reboot, and every dial resolves the name again.
A CPU quota was already counted. These failed:

| Failure | Cause |
|---|---|
| After a crash, a shard had no leader for the whole lease (set to 60 s, and given up after 40 s) | The kernel kills the watchdog with the namespace's process 1. |
| An orphan was still a zombie after 90 s | The node reaps nobody. |

Our clients could also [keep a connection to the wrong node](bugs-found.md#clients-a-stale-name-left-a-shard-unavailable-for-good). `edkv init` has no handler for SIGTERM either, and the kernel drops such a signal to process 1.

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
