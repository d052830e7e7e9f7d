# Forwarding took the last open files

2027-01-09

Found by independent testing of [forwarding](../1530-forwarding-to-the-leader.md). No release had this bug.

- **How it showed.** With a limit of 1,024 open files and 400 forwarded clients, a node held 1,020. The last 24 are kept for its log, and a node stops if that cannot open a file. No stop was seen.
- **Cause.** Each client opens a connection to each leader, and no share of the limit counted those.
- **Fix.** They may take only what the node's clients have left of their share. Otherwise the command is redirected.
- **Test.** `forwarding_leaves_the_node_its_own_descriptors`
- **Cost.** A node that is nearly full of clients forwards for few of them.
