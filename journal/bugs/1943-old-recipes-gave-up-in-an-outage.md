# The old recipes gave up in an outage

2027-01-09

**Found by** a review of what had changed for programs of `8d601802`.

**How it showed.** If an outage of over 5 s began between the mark and the read, `durably` of that release's ioredis and redis-py recipes failed. It used to try again for 30 s.

**Cause.** These libraries reorder commands after `CLUSTERDOWN`, so a node now says `ERR CLUSTERDOWN`. The old recipes do not know that code.

**Fix.** A read, or a transaction of reads, gets `TIMEOUT`, as a mark did. No library retries that by itself, and every `durably` does.

**Cost.** None is known.

**Test.** `a_read_that_was_held_in_vain_times_out`.

## What is left

The old recipes hold back the calls behind a write only after `TRYAGAIN`, `CLUSTERDOWN`, `MOVED`, or no reply. They send the same bytes as the bare libraries, so both get the same answer.

| Answer | Why not |
|---|---|
| One of the three codes, or a closed connection | The bare library sends the write again by itself, after later ones. That was the bug of `8d601802`, and no caller sees an error. |
| Silence until the recipe's own timeout of 6 s | The calls to sound shards that wait behind the write would time out too, and then be applied. |
| Refuse the connection's later writes for good | ioredis never replaces the connection, so it could not write after an outage. |

`a_write_that_was_held_in_vain_gets_a_refusal_that_the_old_recipes_know` is expected to fail.
