# A counter of 99 after 100 heavy transactions

2027-01-09

Found once by an end-to-end test on a starved machine, with no change of leader.

## How it showed

`a_put_overtakes_a_crowd_of_connections_with_one_heavy_command_each` discarded its replies, so nobody could tell whether an `EXEC` had been refused, or acknowledged and not applied.

## The attempt to repeat it

We ran the same steps on three nodes of `8d601802`, and kept every reply. In each of 34 rounds, one or two nodes were paused for 0.1 to 1.6 s, with a lease of 1.5 s. Every other round limited the hold to 200 ms.

Of 3,400 transactions, 2,944 were acknowledged and 456 refused, 267 of those with `TRYAGAIN`. Five rounds ended below 100. In 33 rounds the acknowledged counts were exactly 1 to the counter's value.
In the other, the leader changed, one acknowledged transaction was erased, and a sync said `LOST`.

So a stall can leave the counter short by a refusal, which is the likely cause. That is no proof for the one old run. The product was not changed.

## The test

The test now requires each `EXEC` to succeed, and prints the reply of one that does not.
