# A removed password went on working

2027-01-09

Found by a review of the known limits. [1680](../1680-access-rules.md) has the options.

**How it showed.** Connections stayed after their password was removed, by a rule or from a file. `resetpass` also left a password that was only in another node's file.

**Cause.** A connection did not remember its password. A node retired only the passwords in its own files.

**Fix.** A connection stays only while its user accepts the password of its login, or one that the connection has set itself. `resetpass` first asks every node for the user's passwords, by a forwarded `ACL GETUSER`. A removed stored password is retired too, since a file may have the same one.

**Tests.** `removing_a_password_closes_just_the_connections_that_used_it`, `taking_a_password_out_of_its_file_closes_the_connections_that_used_it`, `resetpass_ends_a_password_that_is_only_in_another_nodes_file`.

**Cost.** Clients reconnect at the end of a rotation. Each connection takes 67 more bytes.
