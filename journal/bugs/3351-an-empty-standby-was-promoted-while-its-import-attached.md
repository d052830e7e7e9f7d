# An empty standby was promoted while its import attached

2027-01-10

Found by following the page on migrating, with a cluster of Redis 8.8.

## How it showed

`edkv promote`, one second after `edkv import --follow` had started, exited with 0 and made a primary with no keys. The import then failed with `READONLY`.
With `--stop-source`, the command said that no import was running. The manual says that it refuses while an import is unfinished.

## The cause

The import entered itself in [the note](../2910-following-a-redis.md) only after it had attached to Redis as a replica. Redis delays that by 5 s.

## The fix

The import now announces itself in the note before it attaches, and takes that back if it cannot attach.

It does not take an earlier import's place at that point. If it did, and then could not attach, it would have ended a sound import, or erased the record of a failed one.
The earlier entry keeps promotions away by itself.

## The test

`a_standby_is_not_promoted_while_its_import_attaches` fails without the fix, where `edkv promote` exits with 0.

## The cost

One more durable write for each import that follows. If the import is killed while it attaches, `edkv promote` wants another import, or `--force`.
A promotion can still overtake an import in the moments before it prints its first line.
