# Every revocation list counts

2027-01-10

## The problem

Independent testing gave the nodes an authority's list in two parts, each with its own distribution point. The second part revoked a node, and that node rejoined.

We read rustls-webpki 0.103.17 (`crl/mod.rs` and `crl/types.rs`) for the whole family:

| The file has | webpki | Now |
|---|---|---|
| Several lists of one authority | Reads the first that it finds authoritative | All count |
| A list whose point is not the certificate's, or that is only for authorities | Skips it, and we allow an unknown status | It counts |
| An intermediate authority, and its root's list that revokes it | Never checks a trusted certificate | All that it has signed is revoked |
| Lists of several authorities | Chooses by the issuer's name | The same. Two authorities with one name are still refused |
| An expired list | Heeds it, as we have asked | The same |
| A delta list, or an indirect one | Refuses to parse it | The same: the node keeps its earlier files, and says why |

Nobody had reported the third row. Its test failed on the old code too.

## The options

1. Refuse any second list of an authority. That is the smallest change, but a refused file leaves the revoked node in, and one list with the wrong point would still be skipped.
2. Run rustls once for each list. That costs a path's signatures for each, and still skips by scope.
3. After rustls has accepted a chain, look each certificate up in every list of its issuer. Chosen. It takes one search of a tree for each, and was not timed.

A list counts although its signature may not have been checked. It is in the file that names the trusted authorities, so whoever can write it can do worse. rustls still gets the lists, and so refuses a file whose first list is another key's.

Ending an open connection became simpler. It used to verify the old chain twice, with and without the lists, at the time of its handshake. Now it does the same lookup.

## The cost

An entry that a newer list has dropped stays revoked while the older list is in the file. Python's client uses OpenSSL, which still reads one list for each certificate.

`a_list_that_would_be_misread_is_refused_and_changes_nothing` lost its row for a second list, which is no longer refused. `every_list_counts_whatever_its_distribution_point_and_its_place` requires that it revokes.
