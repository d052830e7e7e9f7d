# Two bugs that stay open, and tests for three others

2027-01-10

## A replaced import can still write

We looked for [a cure](2955-a-second-reading-of-following-a-redis.md#open) in what the nodes already know. Nothing was built.

| Option | Why not |
|---|---|
| A shard refuses a writer that the note no longer names | Only shard 0 has the note. Every other shard knows only the link, which both imports name |
| The later import takes a new link | Only an admin can make one. It would also end the imports of other keys |
| The later import closes the earlier one's connections | The earlier one connects again, and sends what it had queued |
| The import writes only soon after it has read the note | It can be frozen between that reading and the write, so the bug only gets rarer |
| `edkv promote` waits until each replaced import has said that it has ended | A killed import never says so. To run it again is the documented remedy, and would then always need `--force` |

A cure needs each shard to log which imports it takes, which is a new kind of entry.

## An old backup without its manifest

[The two rules](2622-a-backup-without-a-manifest.md) still contradict each other for files with the same bytes. The backups of `5e345bc4` must restore with their old command, so nothing changed.

## Known issues that had no test

| Issue | Its test |
|---|---|
| A leader on a link of 1 MB a second keeps its shard | A script of Raft: after a tail of twenty leases, the leader takes another write |
| A failover waits for the only other replica | A script of Raft, which holds that replica's entries |
| A backlog divides a node's shards unevenly | One case of `sick-nodes`, with up to 48 seeds. In 4 of the first 12, one peer took all twelve shards |

A single seed would pass as soon as a change shifted the draws, and so turn CI red. So fourteen cases were tried with twelve seeds each, for one that fails often.
With two narrow nodes of five, `SlowAndNarrow(34, 60)` missed a bound on the outage in 4 of 12 seeds, which is far above the one in 600 of drawn cases.
That test was not added, since all 48 seeds passed with changes to stepping aside and to link checks that were under way.

The other issues without a test are figures of speed, need real machines or another library, or have no confirmed cause.

## Parsers

`ED.SLOW`'s reply is JSON. It now has property tests, and is a kind of the fuzzer `messages`, which has not been run since.
No Rust or Python code parses the page `/zones`: the clients build their map from the lists of nodes and shards. Only `deploy/haproxy.lua` does, with one pattern of Lua's, and it has no such tests.
