# A second reading of losses, turns and checks

2027-01-10

A reader who wrote none of them tried to break `0639488a`, `12aaf586`, `ed050c82`, `55515e72`, `60b2e194`, `c7570f99`, `52574e28` and `f72dbc9a`. Two faults were found and fixed. Neither lost a put.

## Healthy nodes stepped aside for a zone that received badly

[The sum of all links](3400-lost-packets-among-few.md) counted a bad peer's link too. With a little loss everywhere, chance then gave a healthy node the lasting loss that it needed, and its peers none.
A zone that loses only what it receives resends nothing, so it passed for sounder. The test of a lossy zone had lost packets in both directions.

These are the spells of the 16 healthy nodes of `loss_tests.rs`, in three runs of a minute. A link carries 50 packets in a lease. Those to one zone lose 20%, and the others 0.3%.

| Peers in each other zone | With no sum | With the sum | Now |
|---|---|---|---|
| 1 | 0 | 25 | 0 |
| 2 | 0 | 9 | 0 |
| 4 | 0 | 2 | 0 |

The sum now leaves out each link that has lately lost over four times as much as most do. There is no spell either if the bad links lose 2% or 5%, or the others 0.1% to 1%.
A lossy zone steps aside as soon as before: the three rows of that page with 30 to 100 packets are unchanged. A loss in one direction was not tried on real processes.

On real processes, before the fix, six nodes took 3,000 puts a second with an MTU of 9,000. One node lost 10%, stepped aside alone within 2 s, and returned once.
A loss of 0.5% in every zone moved nothing. Nor did 2% in one zone within 20 s, which is the known issue of few packets. No answer was wrong.

## A forwarded read got `ERR CLUSTERDOWN`

[The record](3340-the-record-of-0.2.0.md) took this for an inexact page, but the code was wrong. A request that cannot be forwarded is refused while no command runs, so the node did not know that it was a read.
To see it, let `a0` forward a write of fred to `b0`. Kill `c0`, pause `b0`, send `GET` and `ED.MARK`, and kill `b0`. Both now get `TIMEOUT`.

## Only read

- **Turns at the memory.** Each end of a turn wakes the others, and a turn lends no memory. A starvation never expires, so a shard that was refused long ago gets its next turn at once. Turns still take a third of the time at most.
- **Connections beside fragmentation.** Idle connections may fill six eighths of the share, which is all that a cut of a quarter leaves. Requests over 3 KiB could then get `OOM`. That takes about 4,900 connections to a full and fragmented node of 256 MiB.
- **The other five commits** showed no fault. No changed test is less strict, and the new ones use fixed seeds or no clock.

## The adapted outside checks

| Check | As strict as before? |
|---|---|
| The cases of serving | Yes. They only add `SHARD` to a mark. The case of a wide mark is not adapted, and passes because its mark is refused. |
| The power cuts | **No.** A needless `LOST` after a clean stop of a split cluster is shown as a known issue, and no longer fails. A lost put still does, and the runs with `SHARD` allow no `LOST`. |
| The mixed recorder | It accepts `TRYAGAIN` for fred, which is documented. It accepts `ERR CLUSTERDOWN` for any named library, **which is more than the manual does** for node-redis and valkey-glide. A write with either error must still never land. Three former limits now fail. |
| The ledger | It is new. It accepts `EXECABORT` for a lost watch at any time after the first promotion, and does not check that a connection gets only one on a slot. The write must never land. |
