# An import missed a script's write

**Found by** independent testing of the operator's tools.

**How it showed.** A script wrote to an edkv source during the last import, which exited with 0 without that write.

**The cause.** When the source's log has grown, the import looks for a called command with the flag `write`. `EVAL` lacks the flag, and edkv does not count a script's own calls, as Redis does.

**The fix.** For an edkv source, `EVAL` and `EVALSHA` count as writes. Counting a script's calls in the node would not have helped with sources of earlier builds.

**The test.** `a_write_of_a_script_or_a_transaction_shows_in_the_exit_code`.

**The cost.** A script that only reads, beside a key that expires, gives exit code 1. `EVAL_RO` does not.
