# The asyncio client took a long reply for silence

2027-01-06

Found by a tester of the clients, on real processes.

## How it showed

Over a healthy link of 100 Mbit/s, the asyncio feed reader never got a snapshot of 250 keys of 600 kB. With 256 shards that were 1 MB behind, it got an eighth of the changes in a minute, and 1,232 errors.

## The cause

A node counted as silent until a *whole* reply had been parsed. All the shards' replies shared the link, timed out together, and were fetched again. And the reads of a snapshot's page shared one timeout, whatever their size.

## The fix

Any byte ends a silence. A feed's reply that is arriving may outlast the call's time. A snapshot asks again for a page's unanswered reads, as long as each timeout brings some answers.

## The tests

`test_a_reply_that_is_still_arriving_is_not_silence` and `test_a_snapshot_goes_on_while_each_timeout_brings_some_answers`.

## What it costs

One reading of the clock for each piece that the asyncio client receives. A feed stays with a node that is slow but never silent.
