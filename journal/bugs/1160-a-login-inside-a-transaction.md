# A login inside a transaction gave admin rights, and skipped the durable flag

2027-01-09

Found by independent testing of the commands, and of connections.

## How it showed

`MULTI`, `AUTH billing`, `SET`, `EXEC` got `OK` from a leader that was cut off, although `billing` is durable. With the data password, `MULTI`, `AUTH guest`, `ACL LIST`, `EXEC` showed every hash, although neither login may run `ACL LIST`.

## The cause

A transaction runs its commands on keys first, so the `SET` ran before the `AUTH`. And a subcommand was checked in two halves: against the user's rules when it was queued, and against the node's passwords when it ran, by then for another user.

## The fix

`admit` makes the whole check, subcommands included, before a request is queued or run. After a queued `AUTH` or `HELLO` with arguments, only another such command may be queued.
We first meant to refuse every login inside `MULTI`. But a login at the end of a transaction was always right, so it stays.

## The tests

`a_queued_login_lends_no_right_to_the_other_queued_commands` and `a_command_is_queued_only_if_it_is_well_formed_and_can_run_in_its_place`.

## The cost

A program that logs in at the start of a transaction gets `EXECABORT`, and must log in before `MULTI`.
