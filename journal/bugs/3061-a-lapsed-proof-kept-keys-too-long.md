# A leader served on after its proof against a jump had lapsed

**Found by** the simulator: `held-locks`, seed 95, once other changes had shifted its draws.

**How it showed.** Every clock was right, but a leader would have expired keys by a time that was 34 ms behind. No key expired early.

**Cause.** The shard's lock had been held for 4 s, so the leader's last measurements of the other clocks were from before a gap. Such measurements count only while reports prove that the monotonic clock has not jumped.
The allowance for drift grows with their age, so the proof held at first, and then failed. The leader fell back on the last known time, which is a range. It went on serving, since only a new gap stopped that.

**A wrong guess.** That an overtaken report had taken back what a later one had shown. A fix for that changed nothing: the simulator hands in such reports in order.

**Fix.** A leader stops serving whenever the proof fails, until the next measurement.

**Test.** Seed 95 of `held-locks`, which is one of the fixed seeds. It has no script of its own, so a shift of the draws can take it away. 2,000 seeds passed.
