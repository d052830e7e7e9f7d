"""Shows that each rule for splits can fail."""

import unittest
from typing import Any

import busy
import scans
import splits
from histories import FACTOR
from history import History
from judge import Judge
from marked import Batch, Record
from test_judge import SETTINGS, Story
from test_pairs import TAG, audit, broken, pushes

KEY = TAG + busy.NAME


def judge(kind: str, *more: Batch, **fields: Any) -> set[str]:
    """The push at time 3 is lost."""
    batches = [audit([busy.whole(KEY)], [b"1", b"2"]), (kind, "", 0, 9, [], [fields], []), *more]
    return broken(splits.findings(Record(pushes("0.busy-writer", KEY) + batches), []))


def link(*more: Batch, **fields: Any) -> set[str]:
    usual = {"tags": [TAG, b"{1}"], "via": b"{1}", "since": 0, "sent": 5, "reply": b"1-0-1-9"}
    return judge("link", *more, **usual | fields)


def split_story() -> Story:
    story = Story()
    story.notes[0] = SETTINGS | {"has_splits": True}
    return story


def verdict_on(story: Story) -> set[str]:
    return set(Judge(History(story.batches, story.notes)).verdict.broken)


def with_splits(*steps: tuple[str, str]) -> set[str]:
    """The steps follow a fault."""
    story = split_story().note("fault", what="a crash")
    for command, reply in steps:
        story(command, reply)
    return verdict_on(story)


class Splits(unittest.TestCase):
    def test_a_sync_must_report_the_other_half_s_loss(self) -> None:
        self.assertEqual(link(), {"V1"})
        self.assertEqual(link(reply="LOST 0 0 1-0-1-9"), set())
        self.assertEqual(link(since=4), set())
        self.assertEqual(link(sent=2.5), set())
        self.assertEqual(link(reply="ERR the receipt is of shard 0"), {"V2"})

    def test_a_fate_must_agree_with_the_list(self) -> None:
        for value, fate, promises in (b"2", b"DURABLE", set()), (b"3", b"DURABLE", {"V2"}), (b"2", "LOST 1 0", {"V2"}):
            self.assertEqual(judge("fate", value=value, marks=[b"1-0-1-1", b"1-0-1-3"], fates=[fate] * 2), promises)

    def test_a_copy_misses_and_repeats_nothing(self) -> None:
        for promise in "V3", "C3":
            for values, is_last, is_right in (
                (b"1 2", 1, 1),
                (b"1", 0, 1),
                (b"1", 1, 0),
                (b"1 1", 0, 0),
                (b"1 2 3", 0, 0),
            ):
                digests = {KEY.decode(): splits.digest(values.split())}
                verdict = judge("copy", promise=promise, digests=digests, is_last=is_last, problem="")
                self.assertEqual(verdict, set() if is_right else {promise})

    def test_a_parent_never_serves_after_its_child(self) -> None:
        for at, promises in (4, set()), (2.5, {"V5"}):
            child: Batch = "0.busy-writer", "a0", 0, at, [(b"ED.MARK", TAG)], [b"1-4-2-3"], [at]
            self.assertEqual(link(child, since=4), promises)

    def test_a_scan_misses_no_key(self) -> None:
        note = {"kind": "scan", "promise": "V4", "at": 1, "since": 0, "missed": ["k"]}
        self.assertEqual(broken(scans.findings([note])), {"V4"})

    def test_the_receipt_that_lost_names_skips_only_earlier_cuts(self) -> None:
        story = split_story()
        story("ED.SET k 1", ["OK", "@2-9"])("ED.GET k", [None, "@3-9"])("ED.SYNC k @1-5", "LOST 0 0 h-0-3-9")
        story("ED.MARK k", "@3-9")("ED.SYNC k @3-9", "@3-9")
        self.assertFalse(Judge(History(story.batches, story.notes)).verdict.broken)
        story("ED.SET j 1", ["OK", "@3-10"])("ED.GET j", [None, "@4-10"])("ED.SYNC k @3-9", "@4-10")
        self.assertEqual(set(Judge(History(story.batches, story.notes)).verdict.broken), {"B5"})

    def test_a_cut_in_a_family_is_final(self) -> None:
        cut = "ED.SYNC k @2-5", "LOST 0 0 g-0-3-9"
        for later in "ED.SYNC k @2-5", "ED.SYNC k @2-6", "ED.SYNC k @1-4", "ED.SYNC k":
            self.assertEqual(with_splits(cut, (later, "@3-9")), {"B5"}, later)
            self.assertEqual(with_splits((later, "@3-9"), cut), set(), later)
        self.assertEqual(with_splits(cut, ("ED.SYNC k @3-9", "@3-9")), set())

    def test_only_a_sync_reports_a_cut_in_a_family_and_it_names_a_way_past(self) -> None:
        self.assertEqual(with_splits(("ED.SYNC k @2-5", "LOST 0 0 h-0-2-5")), {"D2"})
        self.assertEqual(with_splits(("ED.FATE k @2-5", "LOST 0 0 g-0-3-9")), {"D2"})
        self.assertEqual(with_splits(("ED.SYNC k", "@3-9"), ("ED.GET k DURABLE", "LOST 0 0 g-0-3-9")), {"B5"})

    def test_a_cut_in_a_family_needs_a_cause(self) -> None:
        def heal(story: Story) -> Story:
            return story.wait(2).note("healed", is_healthy=True, since=story.now, status="").wait(2)

        mark, cut = ("ED.MARK k", "@2-5"), ("ED.SYNC k @2-5", "LOST 0 0 g-0-3-9")
        self.assertEqual(verdict_on(split_story()(*mark)(*cut)), {"D2"})
        self.assertEqual(verdict_on(split_story()(*mark)(*cut).note("fault", what="a crash")), {"D2"})
        self.assertEqual(verdict_on(heal(split_story().note("fault", what="a crash"))(*mark)(*cut)), {"D2"})
        self.assertEqual(verdict_on(heal(split_story()(*mark).note("fault", what="a crash"))(*cut)), set())

    def test_only_a_split_explains_a_tagged_history(self) -> None:
        for story, promises in (Story(), {"B4"}), (split_story(), set()):
            story("ED.SET k 1", ["OK", "1-0-1-1"])("ED.SET k 2", ["OK", f"{1 + FACTOR:x}-0-1-2"])
            self.assertEqual(verdict_on(story), promises)
