# Python took a script's error for a broken connection

2027-01-09

Found by independent testing of our own clients.

**How it showed.** For the errors `ERR invalid password` and `LOADING truck`, `eval` raised `Unknown`, and `eval_ro` ran again for 5 s. `ASK dispatcher` raised `ValueError`.

**Cause.** redis-py's parsers raise for those words, even inside the array of an `EXEC`.

**Fix.** The parsers now give a value for every error. Only a whole reply with which a node turns a connection away is raised. The Rust client has its own parser.

**Test.** `a_scripts_error_is_its_own_whatever_it_says`, with eleven texts and both clients.

**Cost.** The client replaces one method of redis-py's parser.
