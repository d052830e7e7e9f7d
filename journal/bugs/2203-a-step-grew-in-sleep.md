# A step grew while its shard slept

**Found by** independent testing of clocks on real nodes.

**How it showed.** Every wall clock of an idle cluster stepped ahead, and was set back three minutes later. New lifetimes were still refused, for a step of 12 s that nobody had made, until an operator confirmed it.

**The cause.** Drift can hide a small step in a gap between two readings. So while a step was unconfirmed, each gap added a sixteenth of its length. A sleeping replica has only gaps.

**The fix.** A gap in which the node has watched its clocks adds nothing. A lone replica has no such watch, so the allowances are also dropped once the step itself has been undone.

**The tests.** `a_step_does_not_grow_while_its_shard_sleeps`, and `a_step_that_is_undone_after_many_gaps_leaves_nothing_to_confirm`.

**The cost.** None that we know of.
