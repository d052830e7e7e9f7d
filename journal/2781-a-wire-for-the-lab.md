# A wire for the lab

2027-01-10

## The problem

The lab's relay ends each connection and makes another, so a node's TCP only ever sees loopback. It hid that a lone link stalls under BBR, and collapses under Reno at 0.5% loss ([2780](2780-a-link-is-a-bundle-of-connections.md)).
A test needs a node's own socket to meet delay and loss. It should need no privilege, change nothing in the machine's network, and leave the nodes' client addresses where tests and people dial them.

## The options

Only the chosen one was built.

| Option | Why not |
|---|---|
| netem on a veth pair | This kernel lacks it: `tc` says that the kind is unknown. Containers often do too. |
| One namespace, and one TUN device that mirrors addresses | A packet then does not show which node sent it, so one zone cannot be sick. |
| The whole lab in a namespace, with a veth to each node | No hop for clients. But `edkv dev` could not be reached from another shell, and each test would have to run itself again. |
| A veth from the machine to each node | Needs root, and changes the machine's network. |
| **A namespace for each node, with its client ports forwarded** | Chosen. |

## How it works

A process with threads cannot enter a user namespace, so each node has a holder, `edkv namespace`. It binds the client and HTTP ports first, and then moves. Those sockets stay in the machine's network, and the existing relay carries their connections inside with no delay.
The holder sends its TUN device to the lab, where one thread applies the same `Network` that the relay obeys. So every older fault works on the wire too.

Peer addresses are in 127.255.0.0/16, with `route_localnet`. Nodes therefore need no `--insecure`, and a stray dial from outside stays on the machine.

`tun-rs` with `netconfig-rs` would have replaced one `ioctl` and five calls of `ip`. They added 29 packages to the lock file, among them a second `nix` and two versions of the netlink crates, and would ship in the released program. We kept to `rustix`.

## Limits

- At first no fault of a disk or a clock worked on the wire. Their library was preloaded through `/proc/PID/fd`, which another user namespace may not open, and the loader only warns. `edkv torture --wire sick-leader` showed it. The library is now a file there.
- A narrow path is one queue for all of two nodes' connections, where the relay narrows each connection alone. So heartbeats wait behind entries, as on a real link.
- A client's request takes one more hop, which was not timed.
- A namespace may choose only an algorithm in the machine's `tcp_allowed_congestion_control`. Here that is Reno and BBR, so CUBIC was not run.
- Root takes the same way as any user, through a user namespace. It was run only as root, since `/dev/net/tun` is closed to others on this machine.
- Losses are independent. Real ones come in bursts.

## What it found

`edkv torture --short --replicas 3 --wire sick-leader` breaks the claim that very narrow links lose no put. There, 16 KiB a second carry all of a node's connections.
In one run each, 0.1.0 gave 37 answers of `LOST`, this build 62, and this build held to version 3, and so without bundles, none. That is not traced, and too few runs to say whether bundles make it worse.
They might: a bundle opens three connections and sends bytes twice even where the path has a queue, and the pacer does not count the second copy.
