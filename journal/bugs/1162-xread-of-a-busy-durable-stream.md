# `XREAD` of a busy durable stream never replied

2027-01-09

Found by independent testing of the commands.

## How it showed

With 1,700 entries a second and 3 ms between the nodes, `XREAD` gave no reply in 8 s. With `BLOCK` it gave nil over thousands of confirmed entries.

## The cause

`blocking::run` overwrote the withheld reply with its own progress. So the read ran again after each wait, and each time saw a newer entry that was not durable.

## The fix

The withheld reply stays, and carries the blocked command's deadline and pinned ids. Those are needed again only if the reply is lost.

## The tests

`a_read_of_a_stream_waits_only_for_the_entries_that_it_saw`. `every_blocked_command_waits_for_its_durable_key` walks the other blocking commands.

## The cost

None.
