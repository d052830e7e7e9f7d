# Greedy clients in torture

2027-01-05

## The problem

No torture scenario had a client that asked for too much, so slow commands and unbounded replies went unnoticed. `greedy` aims five kinds of greed at one shard, beside the
ordinary load. The greedy clients may get any answer. What is checked is everybody else: no election, no failed call, and no process past `max_memory`, by the kernel's own peak.

## What it found

Every run was on a busy machine, with 32 cores.

| Server | Form | Load average | Result |
|---|---|---|---|
| Memory bounded, commands not yet | Short | Not noted | **Failed:** elections, 9 lost writes, 1,132 failed calls |
| Both bounded, with the clients' share of memory made 32 times as large | Short | Not noted | **Failed,** as it should: a peak of 661 MiB, of 256 |
| Both bounded | Short, 12 runs | 25 to 90 | 11 passed, and the ten peaks that were noted lay from 213 to 246 MiB. **One failed:** a node answered no client for 3 s. |
| Both bounded | Full, at 20,000 puts a second | 30 | Passed, with a lease of 200 ms and a peak of 2,699 MiB of 4,096 |
| Both bounded | Full, at 150,000 | 53 | **Failed:** 766,272 of 18 million calls ran out of time. No election or loss, and a peak of 2,888 MiB. |

The last run was overloaded before any greed began: calls took up to 5 s on every node. But nearly all the failures were on the greedy clients' node.

## A crowd gets past the pacer

In the short run that failed, the silence began with the twelve connections that read no replies, and the other four nodes answered within 90 ms. So the machine was not the whole cause.

A connection rests only *after* a slow command. So each of many connections gets one, and they run back to back. With each connection sending one `MGET` of 64 values of 3 MiB,
a put to another shard of the node waited for 0.28 s behind 12 connections, 1.07 s behind 100, and 3.05 s behind 300 (one run, load 65). That shows the hole. It does not show how twelve
connections came to take 3 s, and that run had no instruments.

Making new connections wait their turn would not mend it, since a `PING` makes a connection old. What might: run each command with little work first, and if that is not enough,
undo it and have it wait for its turn. That has not been built.
