"""Shows that the rules for collections and for frozen nodes can fail."""

import unittest

import frozen
import layouts
from marked import Record
from test_pairs import TAG, audit, broken

TRAIL = TAG + layouts.TRAIL


def digests(*items: bytes) -> list[bytes]:
    model = layouts.Model()
    model.apply((b"RPUSH", TRAIL, *items))
    return model.digests()


class Layouts(unittest.TestCase):
    def judge(self, told: list[bytes], audited: list[bytes]) -> set[str]:
        """The push of `a` is lost, and that of `b` survives."""
        batches = [audit(layouts.reads(TRAIL), [b"b"], audited)]
        for at, (name, reply) in enumerate([(b"a", digests(b"a")), (b"b", told)]):
            body = [(b"RPUSH", TRAIL, name), (b"RPUSH", TRAIL + b"-list", name), layouts.reads(TRAIL)[1]]
            replies = [b"OK", *[b"QUEUED"] * 3, [1, 1, reply]]
            batches.append(("0.layout", "a0", 0, at, [(b"MULTI",), *body, (b"EXEC",)], replies, [at] * 5))
        return broken(layouts.findings(Record(batches)))

    def test_a_lost_element_must_leave_no_trace(self) -> None:
        self.assertEqual(self.judge(digests(b"b"), digests(b"b")), set())
        self.assertEqual(self.judge(digests(b"a", b"b"), digests(b"b")), {"D30"})
        self.assertEqual(self.judge(digests(b"b"), digests(b"a")), {"D30"})


class Frozen(unittest.TestCase):
    def test_a_connection_is_reset_and_the_node_listens_again(self) -> None:
        for outcome, is_back, promises in ("reset", True, set()), ("silence", True, {"A17"}), ("reset", False, {"A17"}):
            note = {"kind": "frozen", "outcome": outcome, "is_back": is_back}
            self.assertEqual(broken(frozen.findings([note])), promises)
