# One decision, and refusals that only the client ends

2027-01-10

## The problem

A dozen functions in five files chose between holding, forwarding, redirecting and refusing. They asked twenty methods of an enum of libraries, and the server tested for `"redis-py"` twice more.
A fork such as valkey-py therefore got none of its parent's treatment.

Three known issues and one new find came from guesses about whether a client had read a refusal:

- A client with no name was served when it sent the same bytes twice. Two equal writes of a pipeline passed for a retry.
- fred's refusals ended with their batch, since it cannot follow `ASK`.
- After `ED.RESUME`, a refusal stood although `CLIENT REPLY OFF` had hidden it.
- A named library was never disconnected, so Jedis's pipelines got `ASK` for good.

## What was done

1. `crates/edkv-session/tests/decisions/table` recorded 16 kinds of client in 40 scenes, on the old code. It runs real sessions and shards on a scripted clock, in half a second.
2. `libraries.rs` became the one table of traits, and `decide` the one function from facts to a hold, a forward or a reply. A command that meets no obstacle is served without it, so a put gathers no facts.
3. The difference in the recorded table was read line by line. It has only the new rows' libraries, the budgets of [2500](2500-one-clock-for-each-request.md), a sync's `TIMEOUT`, and the rule below.

The three lists of refusals became two maps by shard. A library keeps one standing refusal for each shard that has ever redirected it, and each of its commands used to search that list.

## The rule

A refusal ends only at `ASKING` or `ED.RESUME`. Any other client needs a new connection, and the node closes the old one when every reply has been sent.

| Client | Options | Choice |
|---|---|---|
| fred | `CLUSTERDOWN` makes it drop the connection with replies outstanding, and send those writes again. `MOVED` to the same node makes it read the slots before each command, which reorders them. | `TRYAGAIN`, for which its source has no handling, and a close as soon as it is quiet. It now needs its `ReconnectPolicy` here too. |
| No name, one request at a time | `ASK` at once fails a program that knows only `MOVED`, even if it connects anew for each redirection, as many do. `MOVED` and a close at once races with phpredis's retry on the same socket. | `MOVED`, then `ASK`, then `MOVED` and a close. Each kind of client gets through at the first step that it understands. |
| No name, in a transaction | phpredis follows no `ASK` there. | `MOVED` and a close. The recipe of 0.1.0 connects again when its `DISCARD` fails. |
| Jedis, or an unknown name | Waiting for a long silence never heals a busy gateway. | `ASK`, and a close at the first quiet moment after a second. |
| Libraries that always follow `ASK` | A close could cut a long pipeline, which redis-py and redis-rs would send again. | Never closed, as before. |

## The cost

A program that knows only `MOVED`, and keeps its connection, used to be served at its second try. It now sees one `ASK`, and then a closed connection. No rule can serve it in place: its retry has the same bytes as the rest of a pipeline.

An unknown library that streams one pipeline for over a second, just as a lead returns, can be disconnected between two of its requests. It then acts as after a crash.

Two exceptions remain. node-redis sends none of a pipeline's refused commands again. A lone plain read of a client with no name leaves no standing refusal, since programs look for the leader that way.

## Tests that changed

| Test | Change |
|---|---|
| `a_write_of_fred_overtakes_no_refused_write`, `a_write_that_an_unnamed_client_pipelines_twice_overtakes_no_refused_write`, `a_client_that_wants_no_replies_is_served_again_although_it_has_sent_ed_resume` | They are no longer expected to fail. Their steps are the same. |
| The end-to-end tests' `is_refusal` and `Router` | `ASK` counts as a refusal, as the manual has always said. |
| `a_client_that_knows_only_moved_is_served_once_it_has_followed_one` | Replaced by `a_client_that_knows_only_moved_is_served_on_its_next_connection`. |
| `a_transaction_of_the_phpredis_recipe_is_sent_back_before_its_exec`, `a_reading_transaction_of_the_phpredis_recipe_is_forwarded_when_the_lead_leaves_again` | They connect again, as the recipe does. |
| `after_five_seconds_everything_that_waited_gets_clusterdown` | Its last read follows `ASKING`. |
| `a_sync_that_outlasts_the_lead_is_answered_although_its_client_sends_nothing_more` | It accepts `TIMEOUT` in place of `ERR CLUSTERDOWN`. |
| `a_write_that_was_held_in_vain_gets_a_refusal_that_the_old_recipes_know` | Deleted with its known issue. Recipes from before 0.1.0 are not supported. |
