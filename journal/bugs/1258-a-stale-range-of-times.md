# A leader kept a range of times beyond its allowance for drift

**Found by** the simulator: `recovery`, seed 4410004715, at `8d601802`.

**How it showed.** A leader would have expired keys 34 ms late, although every clock was right.

**Cause.** With every other voter silent, the leader combined their last clocks into a range that never lapsed, but allowed for only two leases of drift. The lease was then raised from 100 ms to 1.2 s.
That gave the silent clocks their votes back, and the leader kept the old range for 550 ms while it awaited their reports.
Our first guess, a late thread's reading in `Clock::follow`, left the seed failing.

**Fix.** Such a range lapses after one lease. With that line alone, the seed passes at `8d601802`.

**Test.** `a_time_that_rests_on_silent_clocks_does_not_outlast_its_allowance_for_drift`.

**Cost.** None known.
