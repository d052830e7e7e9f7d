# Four small guards

2027-01-10

Independent testing found all four. Each has a test that failed first. Nothing was timed, since none is on a request's path.

**A running client never trusted a new authority.** The Rust client read its file every second, but took only the revocation lists. So `edkv feed` exited at the first restart after a change of authority.
It now takes the whole file, as the nodes and Python's client do. That deleted a rule about authorities with one name, which existed only because new lists were mixed with old roots. An unusable file changes nothing.
`the_peers_authority_is_changed_without_a_restart` relied on the old behaviour: it took the authority of the client certificate out of the file that its clients read. It now renews that certificate too.

**`--tls-key <(command)` was refused.** A node reads its certificates twice at the start, and then every second. It already kept a copy of a piped password in memory, and now does so for all five files of TLS.
The copy is named after its path, and no longer after its flag, since one pipe may hold both the certificate and the key. The watchdog and a restart inherit it.

**A `max_memory` above the cgroup's limit was accepted in silence.** The node now warns in its log and in `edkv status`. It does not refuse, because the setting is the whole cluster's, and one small node would then stay down.
It does not lower the limit by itself either, since a cgroup can be enlarged while the node runs.

**The command line sent its password in clear text.** Without `--tls-ca` it now refuses any peer beyond loopback, unless it has `--plaintext`, or the variable that the nodes already use.
Checking `--addr` would have missed names, and the addresses that nodes give in redirections, so the check is on each connected socket.
The mark is on the `Password`, since a new field of `Credentials` would break programs that build one. The libraries' default is unchanged. The password of an import's source has no such guard yet.
