# An abandoned grant undid a removal

2027-01-10

**Found by** independent testing of the server. An `ACL SETUSER` went to a node that was cut off, and its client timed out and left. A `DELUSER` elsewhere succeeded, and the grant then made the user again.

**The cause.** The change ran in a task that knew nothing of its connection, and was planned again whenever it had been overtaken.

**The fix.** The task [asks the connection](../../crates/edkv-server/src/commands/asker.rs) whether the client has hung up.

- A change gets a new basis only if the client is there after the node has that basis. So whatever overtook the change was not sent after the client had left.
- A change that has waited for 200 ms is dropped when its client leaves, as a held write is. The time counts from the connection's first change, so that a pipeline does not go on either.
- A partition can hide that the client has left. So a basis that is a second old is not renewed, and the command gets `UNKNOWN`.

Renewing the basis whenever the named users are unchanged was rejected on paper. A later `DELUSER` of a user that the grant has yet to make changes no user.

**The tests** are in `late_changes.rs`: a grant, a setting and a pipeline whose clients have left, and a change that was held for long. All failed before.

**The cost.** A change that a fault holds for a second while another succeeds must be sent again. A waiting change wakes its connection every 20 ms.

**What is left.** A `CONFIG SET` that changes nothing leaves no trace in the placement. So an earlier one can still follow it for up to 5 s, if the node cannot see that the earlier one's client has left.
