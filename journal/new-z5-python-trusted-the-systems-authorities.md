# Python trusted the system's authorities

2027-01-05

## How it showed

A Python client accepted a node whose certificate `tls_ca` had not signed, because the machine's own list held the authority that had.

## The cause

redis-py loads the system's authorities, and then adds the file that it is given.

## The fix

Both Python clients make their own TLS context, from `tls_ca` alone.

## The test

`it_logs_in_over_tls` makes the system trust the cluster's authority, and gives each client another.

## What it costs

A client whose nodes have certificates from a public authority must name that authority in `tls_ca`, as in Rust. The file is read at each dial. Nothing was measured.
