# Calling a removed node

2027-01-09

A removed node that [knows no member](1980-what-stays-for-operators.md#a-removed-node-that-knows-no-member) never exits. We tried a fix in "Try: have the members call the nodes that they have seen removed", and took it out.

Each member remembered the removed nodes' peer addresses, and kept calling them. The removed node took the caller for a stranger, heard its own watchword, learned the placement, and exited.
That passed with members that had run since the removal. It failed once the members had restarted, which is likely by the time that an old disk returns.

The placement keeps no peer address for a removed node, so a restarted member has nobody to call. To store that address there takes a new cluster version.
By reading, the calls are also unsafe as they were. A removed node answers with a witness's testimony and its clock, and either can restart the member.

So the bug is open. A fix needs the address and the watchword on disk, and a call that believes no answer.
