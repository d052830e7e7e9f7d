# Guesses at a password were not slowed

2027-01-09

Found by a review of the known limits. [1680](../1680-access-rules.md) has the options.

**How it showed.** One host could try passwords as fast as it could connect.

**Cause.** Only each connection was limited, to one guess.

**Fix.** After 20 different wrong passwords, a host's logins as that user take turns, ten a second, before they are judged.

**Tests.** `one_host_has_ten_guesses_a_second_however_many_connections_it_opens`, `a_transaction_gives_a_guesser_no_more_turns`, and the tests in `net/guesses.rs`.

**Cost.** A right login from the guesser's own address, as the same user, waits for its turn too. That login is refused if 50 others are waiting.

**What is left.** A guesser with many addresses has ten guesses a second for each.
