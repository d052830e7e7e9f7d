# A recipe never pops without a copy

2027-01-10

## The problem

A recipe's pop keeps a copy of its reply, so that a lost reply loses no job. [If the copy did not fit](bugs/2060-a-recipe-could-not-drain-a-full-node.md), the recipe popped without one. In a stall, that lost all 20,000 jobs of the test's pop.

## The options

1. Push the job back after `UNKNOWN`. The client has no job to push, and no successor knows whether the old leader replied.
2. Split a large pop into small ones. That changes an atomic command into several, and does nothing for a full node.
3. Fail, and take nothing. Chosen: the node undoes a script that meets a limit, so the fix only deletes the fallback from four recipes.

## The cost

`durably` may be unable to drain a full node. The operator adds room, or knowingly uses plain pops or a consumer group.

## The tests

`a_pop_that_a_recipe_cannot_copy_outlasts_a_stall` required that the pop return during a stall that never ends, which no right answer can do. It now requires the refusal, and that smaller pops then get all 20,000 jobs in order.
The four other tests of such pops, in Rust, Python and JavaScript, expected the fallback. They now expect the refusal, and count the jobs that are left.
