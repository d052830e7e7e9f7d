# What a client may send again, and in what order

2027-01-04

> **Superseded in part** by [A refusal stands until the client resumes](092-a-refusal-stands-until-the-client-resumes.md): the order of writes after a refusal.

## The problem

Our clients pipeline, and say `ED.HOLD 0`, so a node refuses a write at once when its window is full or it is handing
over. A refused write is safe to send again. But by the time the refusal arrives, later writes are on the wire. A node
can refuse the rest of the batch that it read, yet the client cannot know where that batch ended: a write in the next
packet may be accepted. Sending the refused one again would then put an old location on top of a newer one. This came
from reading the rules, not from a failure.

## The options

None of these was timed. The choice is about which answers are right.

1. **Send it again anyway.** The two writes overlapped, so either order is linearizable. But a caller who made them in
   order expects the second to stand, and would never learn otherwise.
2. **One write to a key at a time.** Always in order, with no new error. It costs a table look-up on every put, and
   holds a hot key to one write per round trip: 167 a second across zones that are 6 ms apart.
3. **Stop the shard's line at the first refusal**, collect every reply still owed, and send the refused calls again in
   order. If a later write to the same key got through, or may have, fail the earlier one as not applied. A read that
   overtook a refused write to its key is asked again behind it.

We took 3. It costs nothing until something is refused, and the rare error is one that callers handle anyway.

## Two things that followed

**A call begins when it is made.** With lazy futures, "the order in which calls were made" would be the order of first
polls, and a dropped future would leave a scope unaware of a write that was already sent. So the router, not the
future, enters a call's outcome in its scope. That leaves one gap: a write that fails as not applied after its future
was dropped. A sync would then succeed without it, and nobody would know. So syncs fail while such a failure is unseen.

**A sync takes nothing out of its scope.** The first idea was to take the receipts out, and to put them back on
failure. Then a second sync, from another task, finds nothing to do, and succeeds while the first is about to report a
loss. A lock around syncs would mend that, but makes each wait out the timeouts of those before it. Instead every sync
copies the receipts, and one is dropped only when its shard has confirmed it and nothing newer has been noted.

## What it costs

Against a stub server that only parses and answers, one client on one thread, with 512 calls in flight (half puts, half
gets, 64-byte values), made 350,000 to 1,000,000 calls a second over three runs, at 760 to 1,430 ns of CPU a call with
the kernel's share. The machine was busy (load 20 on 32 cores). No function of the client took more than 5% of the
profile. A call makes two allocations, for its request and its reply channel, and a get a third for its value. A slab
could save the first two, and was left unbuilt: the allocator was about 2% of the profile.
