# A split paused its shard again and again

2027-01-09

Found by torture's `split` [on starved cores](1086-clients-met-shards-that-their-maps-lacked.md#on-starved-cores), where calls failed after 5 s of refusals.

## How it showed

We gave one follower of three a slow disk, and ran `edkv split` for 12 s under one client's puts. The guide says that the shard serves on while a replica is behind.

| Lease | The follower's flush | Puts were paused for |
|---|---|---|
| 200 ms | 150 ms | 4.1 s, in pauses of one lease |
| 3 s, as in that scenario | 2.5 s | 6.0 s, in two pauses |

Three runs of the scenario on two cores did not end within 200 s, so it is inferred that starved nodes meet the same fault.

## The cause

A follower with a slow disk answers in time, and so counts as fit. The leader drained for a whole lease, and declined. The command then gave the order again.

## The fix

The leader first sees every disk, its own too, flush an entry within half a lease of its commit. It serves meanwhile. A handover to the home already had that check, and the two now share it. Neither run above pauses a put any more.

## The test

`a_split_pauses_no_put_while_one_disk_is_too_slow_for_its_drain`

## The cost, and what is left

A split can begin one flush later. If a majority of the disks is that slow, the commits are slow too, the check passes, and each attempt still pauses the shard for a lease.
