# A feed reader's snapshot chases a renamed key

2027-01-05

Superseded by [1144](1144-a-snapshot-that-holds-still.md), which fixes it.

Found by the audit of `89a44e3`, among the issues that were already known.

## How it showed

By reading, and then through a proxy that renames one key between any two of the reader's requests. The snapshot goes on for as long as the renames do. It gives no wrong copy.

## The cause

A rename is a `copy` in the feed, which names its source and not the value. The reader must therefore read the value once, under the name that the key has at that moment. It learns each name
from a reply, and by the time its read arrives, the key has another.

## Why it is not fixed

No client can do better with the present commands: whatever it reads was chosen before the last rename, and a transaction cannot read a key that an earlier command of its own has named.
It takes a command that lists keys and their values in one step, or a feed that repeats the whole value in each rename. The first is a new feature, and the second makes a rename as heavy as its value.

## The test

`a_snapshot_ends_although_one_key_is_renamed_in_every_round_trip` is expected to fail.
