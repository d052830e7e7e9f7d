# Renewing certificates, and backing up part of a cluster

2027-01-05

Two small decisions about day-to-day care. Nothing was measured.

## How a node learns of a new certificate

A renewal needed a rolling restart, and nothing warned of an expiry.

| Option | For | Against |
|---|---|---|
| SIGHUP, or a command | The operator says when the files are complete | Every tool that renews needs a hook. Kubernetes swaps a mounted secret and tells nobody. |
| inotify | No delay | Follows inodes, so a swapped symbolic link needs special handling |
| Read the files every second | Works however the files change | May see a certificate whose key has not arrived yet |

We chose polling. Its drawback needs no extra code, because a node must keep its certificate when the new files are bad anyway. The cost is one line in the log, and the
alert waits five minutes for that reason. The node compares contents, since a copy may keep a file's time.

The watchdog is another process, and had loaded the certificate when the node started. After a change of authority its death notice would have been refused, and every
failover would have waited for the lease. It now reads the files again before it sends.

## What a backup does when a shard is down

`edkv backup` stopped at the first shard without a leader. That is just when an operator wants a backup: before `edkv recover`.

We considered a flag. But a nightly job without the flag would save nothing during an outage, and nobody wants fewer shards than can be had. So the command always saves what
it can. The risk is that a script takes the result for a whole backup, and deletes an older one. So the exit code is 7, and the directory keeps the name `NAME.partial`, as after an
interruption.

There is no manifest of missing shards. Every file says how many shards the cluster has, so a restore finds the gaps itself, also when a file was lost later.
