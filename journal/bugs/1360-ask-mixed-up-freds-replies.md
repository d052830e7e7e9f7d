# `ASK` mixed up fred's replies

2027-01-09

Found by independent testing of [the rule for refusals](../1190-a-refusal-stands-until-the-library-has-read-it.md). No release had this bug.

- **How it showed.** In a clean handover, a pipeline of fred succeeded although its last write was never applied.
- **Cause.** fred takes the connection's next reply for that of its `ASKING`, even if earlier commands are unanswered. So one `ASK` was swallowed, and its command got the `OK`.
- **Fix.** fred gets no `ASK`: its refusals end with their batch again. fred is now known by `CLIENT ID` and `INFO server`, since a setting turns its `CLUSTER INFO` off.
- **Test.** `fred_gets_each_reply_of_a_pipeline_after_the_lead_has_come_back`
- **Cost.** A late piece of fred's pipeline can overtake a refused one, as `a_write_of_fred_overtakes_no_refused_write` shows. `MOVED` to the same node was not tried: fred sends a command only three times, and reads the slots again before each, which reorders a pipeline by itself.
