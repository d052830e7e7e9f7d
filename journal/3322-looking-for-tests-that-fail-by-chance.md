# Looking for tests that fail by chance

2027-01-10

**The problem.** Four runs of CI in a row each failed in one test, a different one each time.

**The method.** The tiers of real processes ran again and again on 12 cores, which builds shared. A pass says little, so a temporary patch also logged how near each run came to its limits:
each peak of memory, each wait of over 15 s, and the time that each `holds_within` used. The tests that came nearest were then repeated by themselves. That found more than the whole rounds did.

## The rounds

| Tree | Tests | At once | Passed | Failed, and why |
|---|---|---|---|---|
| `9f4b5171` | `e2e`, `slow` and `compat`, shuffled | 24 | 1,294 | 2: [small huge pages](bugs/3301-small-huge-pages-came-unasked.md). One of them failed every time on this host |
| `9f4b5171` | Those that are new since 0.1.0 or expected to fail, four times | 28 | 816 | |
| `9f4b5171` | Torture | 7 | 89 | |
| `9f4b5171` | CI's promises | 1 | 5 | |
| `6e4b45b5` | `e2e`, twice | 32 | 1,971 | 1: the test of `--version`, because the checkout had moved on since the build |
| `6e4b45b5` | `slow` and `compat`, twice | 32 | 620 | |
| `6e4b45b5` | The test of stranded memory | 4 | 8 | None, but it had [no margin](bugs/3320-an-idle-node-kept-its-checkpoints-buffer.md). After the fix it passed 24 times |
| `4ec98c9b` | Five new or changed tests | 12 | 190 | None, but the test of signals counted a watchdog's start as the node's. Corrected, it passed 100 times |
| With the buffer's fix | `overload` and `disks`, twice | 14 | 247 | 1: [a tiny node's code](bugs/3321-a-tiny-node-counted-its-code-against-its-keys.md) |
| The same | That test | 5 | 96 | 4: the same. After the fix it passed 200 times, 14 at once |
| The same | `the_largest_values_and_a_slow_follower`, and the repair of a full disk | 6 | 49 | 1: the first, below |
| `06ffc84c`, with the buffer's fix | Torture | 6 | 89 | |
| `52574e28` | `e2e`, `slow` and `compat`, partly beside torture | 24 | 1,299 | 1: the test of `--version`, as above |
| `52574e28` | CI's promises, beside those | 1 | 5 | |
| `f72dbc9a` | `overload`, three times, on 20 cores | 14 | 228 | |
| `f72dbc9a` | `the_largest_values_and_a_slow_follower` | 5 | 60 | |

## The thinnest margins

| Test | Seen | Limit |
|---|---|---|
| `the_largest_values_and_a_slow_follower` | 242 to 252 MiB, and once 258, in 27 runs | 256 |
| The other tests of full memory | Up to 234 MiB | 256 |
| The tests of memory on a small node | Up to 89 MiB | 104 |
| `a_node_whose_disk_stays_full_is_repaired` | 9.4 to 10.9 s, in 26 runs | 15 |
| Two tests of feeds on a small disk | Up to 4.4 s | 10 |
| Leaders on narrow links | Up to 53 s, which the link's speed sets | 90 |

At the first one's peaks, the leader's heap had 186 to 209 MiB: 143 of keys, 27 to 41 of connections, and up to 24 of entries. The program's mapped code had 29, and about 9 are fixed.
The program and fragmentation may have 24. The excess lowers the keys' share, but those keys were already there, and the connections' share gave up nothing.
Since `f72dbc9a` it does, and 63 runs peaked at up to 248 MiB, with a median of 239. That is still the thinnest margin.
