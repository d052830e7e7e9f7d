# `--json` printed nothing for a bad argument

2027-01-06

Found by a tester of the clients, on real processes.

The guide promises one object on stdout, also for a failure. A bad argument, or a `--password-file` that could not be read, ended the program before the code that prints it.

Both now print the object, and the exit codes are as before. The test is `a_key_is_put_synced_read_and_deleted`, which has two more cases. There is no cost.
