# Simulating large values and half-broken machines

2027-01-05

A million seeds had passed, and yet a plain stop under values of 256 KiB lost 362 of 2,404 acknowledged puts. A leader with a hung
disk kept the lead for ever, and one wrong wall clock erased synced keys. The simulator could see none of that, for three reasons:

- A message or a flush took the same time whatever its size, and every entry was under 100 bytes.
- Losing puts within the window was always allowed, whatever had caused the loss.
- `progress` was demanded only after every fault had ended, and all machines shared one wall clock.

`docs/simulator.md` says what it does now. This page says why, and what it finds in the code from before the fixes.

## Choices

**Trials, and not only more faults.** The new faults also strike at random, where the old rules check them. But "planned work loses
nothing" and "serves while the fault lasts" hold only if nothing else is wrong. One option was to work out from a random run when a
majority had been healthy. That needs a model of the product's own timeouts, which would forgive the bugs that it copied. It was not
built. A trial does one thing to a healthy group, so its check is a few lines and knows nothing of the product. Three trials in ten
follow a run of random faults, so that they begin from whatever state those left.

**Scaled sizes.** Nearly all seeds divide every size and bandwidth by 256 to 1,024, headers included. One in 200 has real sizes, which
would show a bound in bytes that the product does not take from its settings.

**A link is a scheduler, and not a formula.** Giving each message a finishing time as it is sent costs no events. But a time that has
been given cannot change when another connection becomes busy or the link narrows. So connections take turns of at most a 64th of a lease.

**A flush takes what was there when it began.** The old model let a flush take along whatever arrived while it waited, which makes a
slow disk look twice as fast as it is. Seeds without sizes keep the old way, as one more interleaving.

**Expiry is inferred from replies.** With a wrong clock about, a key may rightly expire late, so the model cannot know which keys have
gone. It looks for a set of expired keys that explains each reply, first among the overdue ones. If only a key that is not yet due explains
it, `expiry` is broken. Seeds with true clocks are still checked to the millisecond.

## What it finds in the old code

The checks were written from the reports of the bugs, before any fix existed. At c9056e1, whose handover, steering, stop and expiry are
still those of 0699a59:

    cargo run -p edkv-sim -- node --seeds 10000 --keep-going
    cargo run -p edkv-sim -- raft --seeds 10000 --keep-going

| Rule | `node`: seeds that fail | First | `raft`: seeds that fail | First |
|---|---|---:|---|---:|
| `planned` | 140 (of 956 trials) | 207 | 11 (of 370 trials) | 957 |
| `silent-loss` | 78 | 62 | | |
| `outage` | 281 (of 318 trials) | 29 | 593 (of 673 trials) | 8 |
| `expiry` | 77 | 94 | | |

No other rule broke. `flapping` could not, since the sick leader never lost the lead. The two sweeps took 34 s and 8 s on six threads of
a busy machine. By kind, among the first 4,000 seeds of `node`:

| What happened | Failed | Of | A seed for `node --replay` | What it shows |
|---|---:|---:|---:|---|
| A stop of one machine | 35 | 155 | 207 | 3 puts lost with flushes of 59 ms; and a stop that loses puts and reports nothing |
| A stop of all | 8 | 81 | 483 | 11 puts lost |
| A change of home | 12 | 71 | 208 | 33 puts lost |
| A move | 2 | 78 | 678 | 2 puts lost |
| Hung disk | 22 | 22 | 55 | No durable write for 10.1 s, until the fault ended |
| Crawling writes | 23 | 23 | 233 | None for 36 leases |
| Very slow flushes | 15 | 23 | 329 | |
| Small messages only | 36 | 36 | 40 | None for 71 leases |
| Crawling link | 16 | 23 | 29 | None for 71 leases |
| A wrong wall clock | 28 | 371 | 94 | A key that was not due read as missing |

At that commit a sweep passed over the new rules unless it was told to seek one, so that the tests stayed usable until the fixes came.

## What it found after the fixes

The first fixes passed about 10,000 seeds. Longer sweeps then found seven more bugs, which `006-bugs-found.md` lists: a queue of snapshots with no bound, a drifting clock, and
five rare ways to a long outage or a loss. With every seed forced to be a trial, such cases come seven times as often, and that is how the last of them were hunted.

### A lone entry on a crawling link

The rule for stalls first let a lone entry crawl at 64 KiB a second, so as not to lose it. In two of 30,000 `node` seeds the shard then took no write for over 8 s,
beside two followers whose probes passed in 10 ms. A test on real nodes even demanded that: the leader had to stay while 3 MiB crossed its own slow links, for 48 s.

| Option | For | Against |
|---|---|---|
| Keep the leader (22d2926) | The one put survives | No write for minutes, though a majority is healthy. `outage` would need an exception |
| Resign, as for a deep queue | The bound of 3 s has no exception, and the rule has one term fewer | That put is lost, if it was not synced |

We chose to resign. A leader whose own link is far worse than its followers' has failed, and a failure may erase the tail. When all links are slow no probe shows a better
replica, so the leader stays: 8,359 trials with every machine slow held no election. A planned stop still crawls to the end of its tail.

### Two crawling links of five

Two of five machines on crawling links (27 KB/s, with three shards), so narrow that heartbeats starve too. The leader loses its lease before any probe is asked for, the other sick
replica wins with its longer log, and then the first wins again. The shard took no write for 28 leases. That was one of 4,000 `node` seeds forced to be trials, so about one plain
seed in 27,000; 15,000 such `raft` seeds were clean. Nothing that was promised about data was broken.

To see the case often, we forced 1,760 `node` seeds to be that trial: five replicas, with the leader's link and one other narrow.

| | Outages over 15 leases | The longest |
|---|---:|---:|
| Before | 13 | 22.5 |
| A deposed leader stands back once another has begun a term | 14 | 22.5 |
| The delay of pulses adds up | 4 | 21.0 |
| **And a follower that meets a late pulse probes before it campaigns** | 1 | 15.8 |

The first idea came from the description above, and cured nothing, so it was never committed. In the traces two terms were enough. Each pulse was only a little later than the one before, so none
counted as old, and they renewed the promises for three or four leases after the leader had stepped down. Then the other sick replica won, since nobody had asked it to probe.

**What still fails** is the one seed. The sick leader also restarts, so no pulse is late. The other sick replica wins, takes four leases to settle, and then eight to resign. By the odds of
that trial, this is about one plain seed in two million. `outage` makes no exception for it.

## The shortcuts

Each brings back one old bug, or a half of its fix. The first seed that catches it, at 86860bc:

| Shortcut | Target | Rule | Seed |
|---|---|---|---:|
| `hand-over-in-a-fixed-time` | node | `planned` | 14 |
| `stop-in-a-fixed-time` | node | `planned` | 564 |
| `stop-without-a-word` | node | `silent-loss` | 562 |
| `lead-on-with-a-hung-disk` | raft | `outage` | 40 |
| `lead-on-while-pulses-pass` | raft | `outage` | 42 |
| `go-home-to-a-sick-node` | node | `flapping` | 55 |
| `resign-without-a-probe` | node | `needless-election` | 290 |
| `expire-by-the-own-clock` | node | `expiry` | 362 |
| `snapshot-after-snapshot` | node | `backlog` | 29 |

All the older shortcuts were still caught at c9056e1. The rarest were `vote-at-once` (seed 115,318), `sync-from-the-lease` (33,236) and `witness-ignores-votes` (23,110).

## Where a check was wrong

- **Clock errors of a few milliseconds.** A key expired 2 ms early by a clock that was 6 ms ahead. No exchange of messages can show so small an error, unless keys expire late with
  true clocks, which another check forbids. Seeds with errors of 5 s and more allow nothing early. Seeds with smaller errors allow two leases.
- **Members were compared too soon.** Once shards applied their logs in slices, a member could have committed everything and not yet hold it. The comparison now waits, and a member that
  never applies its log breaks `progress`.
