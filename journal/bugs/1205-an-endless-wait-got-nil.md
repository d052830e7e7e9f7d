# A wait with no timeout got nil

2027-01-09

Found by an independent check of the promises.

- **How it showed.** When the whole cluster stopped, `BLPOP key 0` got nil, which Redis never gives and workers do not expect.
- **Cause.** A stopping node ended each wait by moving its deadline. So did a connection with 8 MiB of requests behind a wait.
- **Fix.** At a stop, the wait is refused or redirected. Behind too many requests, a wait with no timeout gets an error.
- **Test.** `a_wait_for_data_is_refused_at_a_stop_and_gets_no_nil`
- **Cost.** None.
