# A second reading of users, certificates and CI

2027-01-10

A second reader went through [2620](2620-users-are-never-merged.md) to [2624](2624-no-pop-without-a-copy.md), and [CI's new stages](2641-quick-tests-and-stages.md), from the diffs.

## Found and fixed

- **`edkv recover --users FILE` could undo a revocation that had survived.** A file without the line of `default` or `admin`, or with that line from `ACL LIST`, dropped its retired passwords. Those then logged in again wherever a node's file had them.
  The command now refuses such a file and names the missing word. Adding the word silently was the other choice, but the cluster would then not have the users of the file.
- **That file escaped two rules of `ACL SETUSER`.** `+@all -flushal` was accepted, and left the user `FLUSHALL`. And `default` could share a password with `admin`.
- **`edkv init --from` panicked on a backup of one shard.** The shared `parallel::map` works on the caller's thread if there is one item, and that thread runs an event loop. Another developer saw the panic.
- **`edkv import` sent its source's password in clear text.** A user whose target's password is guarded expects the same for the source, and a forgotten `--from-tls-ca` is the usual slip. The same `--plaintext` allows it.

## Tests that were wrong

- The recipes' tests for Python and JavaScript required that a pop of 20,000 short jobs be refused as too much work. Scripts are timed, so that depends on the machine, and others saw it fail in half of their runs. We could not make it fail.
  The jobs now have 250 bytes, as in the Rust test, so no value can hold their copy on any machine. All three accept any of the limits' errors, and still require that every job is left.
- `a_node_that_has_taken_a_put_names_itself_in_every_later_list` repeated a refused write on one raw connection, where only `ASKING` now ends a refusal. It waited in vain in two runs of four. Each try now has its own connection, and the lists are still read on the old ones.
- `a_watchword_does_not_outlive_the_revocation_of_a_key_that_could_read_it` spoke the handshake without the checksums that it now needs. It sends and checks them.

## Left

- `large_values_that_have_been_deleted_strand_no_memory` failed twice in a build whose package `edkv` was not optimised. Of the 32 MiB that it allows beyond the heap, the program's own mapped code took 26, and other memory 9. These diffs allocate nothing on that path. The test is unchanged.
- A node of 0.1.0 that joins a recovered cluster saves no users, and a file can store a password that was only in the nodes' files. The manual now says both.

## The rewritten tests, and CI

The tests of the merge went with the merge, and their successors check more: the durable keys, unchanged users and the saved list. The case of two lists from one authority is no longer a refusal, and a new test covers both orders.

No commit to CI removed a test or changed its tier, apart from the move of the end-to-end program. We compared the names of all tests before and after each commit, and every file of that program is a module of it.
No count of seeds or cases shrank, and 20 more targets get drawn seeds. Each stage's result reaches the exit code. Only Rust files under `src/` feed a seed, so a comment there changes it, and a document or a commit message does not.

## Tried in vain, by reading

Borrowing memory without bound through a transaction that reads, acknowledges and writes; borrowing on a full disk; a restart that loses a piped file; a revoked peer that pads its chain.
