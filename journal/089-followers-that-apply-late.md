# Followers that apply late

2027-01-05

Two of a put's three writes to a table are on followers, which serve no client. `076c5f9` lets a follower gather committed entries and apply them together. It applies them first if it is to lead or to
take a checkpoint. Environment variables set how long it waits, or make it discard the entries, which shows the most that any such design could save.

| A follower applies | CPU for a put, µs, under [the spread load](086-caching-freed-blocks.md#figures) | Resident, MiB | Longest gap after a kill with 4,000,000 keys, ms |
|---|---|---|---|
| At once | 5.61 | 1,775 | 137, 174, 227 |
| Every 25 ms | 5.42 | 1,807 | 144, 139, 145 |
| Every 500 ms, or 1 MiB | 5.61 | 1,933 | Not run |
| Only for a checkpoint, or at 16 MiB | Not run | 340 more, with 4,000,000 keys | 591, 572, 556 |
| Never | 4.51 | 711 | Not run. It would be most of a restart: 1.6 s with half as many keys |

The gaps are from `edkv bench --start --node-cores 1 --keys 4000000 --puts 100000 --gets 0 --syncs 100 --duration 18s --event kill`, before crashes were made quicker to detect. In two more pairs a compiler shared
the nodes' cores, and the first two rows had 308 and 287 ms against 425 and 349. Applying only for checkpoints also raised put p99 to 135 ms. With 400,000 keys and 3,000 syncs a second, waiting 25 ms saved 2%.

We had guessed that applying was two thirds of the work. It is a fifth. And a late follower still pays nearly all of that: the misses of a batch [already overlap](042-fetching-keys-side-by-side.md), and the
entries themselves go cold while they wait.

So waiting saves 3%, at the price of a rule that every reader of a follower's table must keep, and not applying saves 20%, for seconds at each takeover. `3566791` removed the trial.
