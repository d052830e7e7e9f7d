# A malformed subcommand did not abort its transaction

2027-01-09

Found by an independent comparison with Valkey.

## How it showed

`MULTI`, `SET`, `XGROUP CREATE`, `EXEC` applied the `SET`. So did a transaction with `SCRIPT LOAD` and no script, or with `CLIENT REPLY`.

## The cause

Queueing checked only the arity of the command. The store's subcommands were known only to their own functions.

## The fix

The store's rows list their subcommands, and queueing checks every subcommand's name and arity. `CLIENT REPLY` is refused when it is queued.

## The tests

`a_command_is_queued_only_if_it_is_well_formed_and_can_run_in_its_place`, which walks the table.

## The cost

None.
