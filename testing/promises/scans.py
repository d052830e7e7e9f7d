"""`SCAN` on every master, as a library does it, and the rule that a lead which moves hides no shard."""

import contextlib
import time
from collections.abc import Iterator
from typing import Any

import harness
import load
from marked import Finding

TITLES = {"D23": "a SCAN of all masters misses no shard"}


@contextlib.contextmanager
def scanning(lab: Any, every_shard: bool = False) -> Iterator[None]:
    """Each shard has one synced key that every scan must list. A scan that gets an error is given up.

    With `every_shard`, there are keys for the shards that splits will make, and `ED.SCAN` visits every shard too.
    """
    keys = [lab.key(shard, "sentinel") for shard in range(lab.shards)]
    keys += [f"{{town{number}}}sentinel" for number in range(100 * every_shard)]
    for key in keys:
        lab.write("SET", key, "here")

    def masters() -> list[int]:
        slots = lab.call("CLUSTER", "SLOTS")
        if harness.refused(slots) or sum(last - first + 1 for first, last, *_ in slots) < 16384:
            raise ConnectionError("some slot has no master")
        return list({row[2][1] for row in slots})

    def listed_by(port: int) -> Iterator[str]:
        with contextlib.closing(harness.Connection(port, 6)) as connection:
            cursor = None
            while cursor != "0":
                if harness.refused(reply := connection("SCAN", cursor or 0, "MATCH", "*sentinel", "COUNT", 5000)):
                    raise ConnectionError(reply)
                cursor = reply[0]
                yield from reply[1]

    def scan() -> None:
        since, found = time.monotonic(), set[str]()
        with contextlib.suppress(OSError):
            for port in (ports := masters()):
                time.sleep(0.15)  # Time for a lead to move.
                found.update(listed_by(port))
            lab.note("scan", since=since, ports=ports, missed=sorted(set(keys) - found))

    def visit() -> None:
        """As docs/operations/splitting.md says, for the slots that have a key to find."""
        since, found = time.monotonic(), set[str]()
        left = {load.slot_of(key.removesuffix("sentinel").encode()): key for key in keys}
        with contextlib.closing(harness.Router(lab, 1)) as router:
            while left:
                key = next(iter(left.values()))
                if harness.refused(slots := router.call("ED.SLOTS", key, patience=1)):
                    return
                cursor, options = None, ["SLOTS", f"{slots[1]}-{slots[2]}", "MATCH", "*sentinel", "COUNT", 1000]
                while cursor != "0":
                    reply = router.call("ED.SCAN", key, cursor or 0, *options, patience=1)
                    if harness.refused(reply, "SPLIT"):
                        break
                    if harness.refused(reply):
                        return
                    cursor, more = reply
                    found.update(more)
                    time.sleep(0.005)
                else:
                    left = {slot: key for slot, key in left.items() if not slots[1] <= slot <= slots[2]}
        lab.note("scan", promise="V4", since=since, missed=sorted(set(keys) - found))

    with harness.repeating(scan, scan, *[visit, visit] * every_shard):
        yield


def findings(notes: list[dict[str, Any]]) -> Iterator[Finding]:
    for note in notes:
        if note["kind"] == "scan":
            began = note["since"] - notes[0]["at"]
            yield (
                note.get("promise", "D23"),
                f"the scan from {began:.3f} missed {note['missed']}" if note["missed"] else None,
            )
