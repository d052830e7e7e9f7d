# An audit log that cannot be flooded

2027-01-05

## The problem

Failed logins, backups, orders and `FLUSHALL` left no trace. But a stranger can fail to log in thousands of times a second, so a line for each would fill the disk.
Nothing here was timed: no put passes through this code.

## Where a line is made

| Option | Why not |
|---|---|
| Each command logs itself | The next command forgets. |
| The dispatcher logs each administrative command with its arguments | Arguments carry chunks of keys, and mistyped passwords. |
| **The dispatcher logs the name and the outcome; a command may add a description** | Taken. A command that adds nothing is still logged, and leaks nothing. |

## How it is bounded

One allowance for all lines would let a flood of failed logins hide an order. Two, for strangers and for administrators, would let the 1,024 steps that begin a backup hide a
`FLUSHALL`. So each kind of line has its own, and each command too. The names of commands are fixed, which bounds the number of allowances.

The acceptor already dropped any complaint that it had made within the last minute. That rule is wrong for commands: after drain, undrain and drain, the log would end
with the undrain. A command's line is therefore held back only for a second, which is enough for a backup's chunks and an order's retries.

An administrator can still hide the 129th order of a minute behind 128 others. The count of suppressed lines shows that it happened.

## One guess for each connection

A session closed at its first wrong password, but only once the running command had ended, and one `EXEC` ran up to 256 `AUTH`s. Before a login, a connection had 16 guesses.
Refusing `AUTH` inside `MULTI` would have closed the one way that we knew of. Instead all guesses pass through one function, which judges none after a wrong one.
