# A clock that stops with its machine

2027-01-05

Found by the audit of `89a44e3`, among the limits that the documents admitted.

## How it shows

A hypervisor pauses a leader's machine, and hides the pause from its clocks. The others elect a leader. When the machine resumes, its lease seems to run
still. For the rest of that lease, or until it hears of the new term, it answers gets with stale data and acknowledges puts that are lost. Syncs
are not affected.

## Why there is no fix

Take a second run, with no pause. The machine's memory and clocks are the same in both when the next request arrives. In the second run the leader must
answer a put without waiting for a peer, which is the purpose of edkv. So it answers in the first.

- **Another clock does not help.** The nodes already read the boot clock, which runs through a suspend. The wall clock is stopped by the same pause, and is set
  right only later.
- **A round trip before each get** would make gets right, at a round trip between zones for each. Puts would still be acknowledged and lost. A client that needs this has it
  already: a durable read, or a sync, [trusts no clock](055-a-sync-trusts-no-clock.md).

## The test

`a_leader_whose_clock_stopped_during_a_pause_shows_nothing_stale`, in `ed-raft`, is expected to fail. The guide said only that a paused process is no danger, and now
names this case.
