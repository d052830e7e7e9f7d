# A slow upload renewed a pipeline's budget

2027-01-10. **A part stays open.**

**Found by** testing of [an earlier fix](3620-brief-waits-outlasted-a-pipelines-budget.md). A pipeline of go-redis that took a second to arrive could outlast the library's 3 s, and its first write counted twice.

**Cause.** Each pause in the upload began a new budget, since the client might not have begun its wait. But its bytes may already have been in the network.

**Fix.** A pause begins a new budget only while the pipeline has had no write. A transaction writes only at `EXEC`, so a slow one still commits.

**Cost.** A pipeline of writes that takes over 3 s to arrive has its later writes sent back, and its later durable ones after 1.2 s. `ED.HOLD` lengthens that.

**What stays open.** If a pause falls exactly between two requests, the node sees the same bytes at the same times as for two pipelines. To count them as one would end the budget of a busy connection that sends one command after another. So nothing was built.

**Tests.** `a_pipeline_that_has_written_keeps_its_clock_through_a_pause_in_its_upload`, and the expected failure `a_pipeline_keeps_its_clock_although_its_upload_pauses_between_two_requests`. Both imitate the library, and go-redis itself was not run.
