# Splitting the node

2027-01-05

Twenty files of `edkv-server` imported one struct, `Node`, which in turn imported many of them. No signature showed what a thread
touched, and no file could be read before the others.

## Options

1. **Keep `Node`, and give each part a trait with the methods that it needs.** The struct would still know everything, and each
   part would gain a type parameter or a dynamic call. Not built.
2. **Split `Node`, and share each part by `Arc`.** Every task and connection would clone several. Not built.
3. **Split `Node`, and share each part by `&'static`.** The threads already outlived `serve`, so nothing was ever freed. A reference
   is `Copy`, and `Session` loses its lifetime, so a row of the command table can name `Session::sync` directly.

We took the third (`7f3f55d`). The parts are in `state/`, and only `lifecycle::start` knows them all. Each queue between threads is in
`state/` too, and not beside the thread that reads it: a replica schedules its worker and the worker locks the replica, which was the
centre of the circle. `tests/layers.rs` fails if a module imports a higher one.

The cost: `serve` cannot be run twice in one process without a leak, and the crate grew from 8,486 lines to 8,867, mostly of imports
and wiring. The replication workers still use nearly every part. The test checks the twelve top-level modules, and not the files
within one: those of `commands/` all extend `Session`.

## Speed

Instructions for each `SET`, under `valgrind --tool=callgrind --toggle-collect='edkv_server::commands::*Session*::run'`. One node with one
replica of eight shards and `--threads 1` took 20,000 new keys with values of 100 bytes, in pipelines of 20. Both were release builds,
with rustix's `use-libc` feature, without which Valgrind crashes on the vDSO.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Before | 6,605 | 6,606 | 6,615 |
| After | 6,602 | 6,602 | 6,581 |

That covers a put up to its reply, and not replication. Latency could not be compared, because the machine was busy. In three turns of
`edkv bench --start --puts 50000 --duration 10s` on six cores, put p99 was 2.6, 2.5 and 15.9 ms before, and 2.5, 12.8 and 17.8 ms after.
Another load shared those cores for at least the last three of the six runs. Three more turns at 300,000 puts a second, on overloaded
cores, ranged from 9 ms to unanswered puts after, and from 205 to 811 ms before. No answer was wrong.
