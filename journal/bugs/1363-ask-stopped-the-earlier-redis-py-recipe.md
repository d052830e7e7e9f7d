# `ASK` stopped the earlier redis-py recipe

2027-01-09

Found by independent testing of [the rule for refusals](../1190-a-refusal-stands-until-the-library-has-read-it.md). No release had this bug.

- **How it showed.** After a lead had come back, each pipeline on that shard raised `AskError`.
- **Cause.** That recipe retries a pipeline's commands after `MOVED`, but not after `ASK`, and so never sent `ASKING`.
- **Fix.** redis-py gets `MOVED` to the same node, and `ASK` only for a command that then comes by itself, or for `EXEC`. Only `ASKING` ends the refusal, as before.
- **Test.** `redis_py_gets_ask_only_for_a_command_that_it_has_sent_again_by_itself`
- **Cost.** One more round trip when a lead comes back.
