# A release names what was shown

2027-01-10

## The problem

A term ended whole only if the next leader's log ended exactly at its release. So a stopping leader had to wait for entries that no client had seen, and a node that gave up exited with no release.
[One special case](bugs/2341-a-stop-left-an-unsettled-term-unreleased.md) covered a tail of one settle entry, and failed with two.

## The options

| Option | Why |
|---|---|
| A case for two settle entries | An admission or a check of the disks would need the next |
| The host records the highest index in any reply | A store on every get. It would only spare durable writes that nobody has read yet |
| **The last write, or the last commit if that is later** | The log already knows it, and it covers every read |

A mark used to name the end of the log, which could be a change of membership. It now names the same entry as a release would.

## No new bytes

An old release is also true under the new meaning, so the encoding stays. A node of 0.1.0 would take a shorter release for a cut, so leaders name the end of the log until version 4.
Of two releases of one term, a replica keeps the lower, unless that is a death notice. A claim and a handover still name the end of the log, since they compare whole logs.

A node that gives up on a stop now releases its terms, and waits half a lease for those to be sent and stored. A node that has lost time does not take that path, and so releases nothing.

## A release that nobody heard

`a_stop_in_a_flood_loses_nothing_although_every_link_stalls_for_many_leases` cut two epochs once other changes had shifted its timing. A stopping leader with no tail stepped down 0.6 s into a stall of every link, and exited 0.1 s later with its release still queued.
A stopping leader now ends its term only under a lease, or after ten leases of silence. A stop with no majority takes up to that long.
