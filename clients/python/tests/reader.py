"""Reads one key for each line of input, and prints the value or the error.

`crates/edkv/tests/e2e/clients/unreachable_nodes.rs` runs this script with a seed, and with `ADDRESS=ADDRESS_TO_DIAL` for each node.
"""

import sys

import edkv

dial_overrides = dict(word.split("=") for word in sys.argv[2:])
client = edkv.Client(sys.argv[1], suspect_after=0.5, dial=lambda address: dial_overrides[address])
for line in sys.stdin:
    try:
        print((client.get(line.strip()).value or b"").decode(), flush=True)
    except edkv.Error as error:
        print(type(error).__name__, error, flush=True)
