# A slow census failed a sync

2027-01-09

**Found by** independent testing of planned work.

**How it showed.** A sync reported a cut from before its mark.

**Cause.** A mark waited only 150 ms for its node to count the relatives' cuts.

**Fix.** It waits for as long as a census may take, which is 2 s. A client that asks for quick refusals gets `TRYAGAIN` meanwhile.

**Tests.** `a_mark_skips_earlier_cuts_although_its_census_is_slow`.

**Cost.** If a relative is down when the counts are renewed, marks wait for 2 s, once.
