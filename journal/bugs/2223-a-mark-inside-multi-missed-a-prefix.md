# A mark inside `MULTI` missed a library's prefix

2027-01-09

Found by a review of [the guard for prefixes](1505-an-unnamed-librarys-prefix.md).

- **How it showed.** A connection that named ioredis took its mark in a transaction. A put of the prefixed key was lost on another shard, and the sync succeeded.
- **Cause.** A transaction's marks never asked whether their key may lack a prefix.
- **Fix.** If a transaction has no key but those of its marks, they are taken like a mark outside `MULTI`. Beside a plain command, a mark that lacks its prefix gets `CROSSSLOT`, or is of the right slot anyway.
- **Cost.** Such a mark covers every shard where a plain one would.
- **Test.** `a_mark_inside_multi_covers_every_shard_unless_a_plain_command_shares_its_slot`
