"""The parts of the lab that decide or measure something."""

import unittest

from lab import Errand

NO_ROOM = "error: the nodes that could take shards 0, 2 have no room, so nothing changed"


class TestErrands(unittest.TestCase):
    def test_a_drain_may_lack_room_only_while_another_disk_is_full(self):
        drain = Errand(("node", "drain", "b1"), 10, 11, 2, NO_ROOM)
        for full in ("b0", 9, 12), ("b0", 10.5, 10.6), ("b0", 7, 8.1):
            self.assertTrue(drain.is_expected([full]), full)
        for full in ("b1", 9, 12), ("a0", 9, 12), ("b0", 11.1, 12), ("b0", 7, 7.9):
            self.assertFalse(drain.is_expected([full]), full)
        self.assertFalse(drain.is_expected([]))

    def test_a_full_disk_excuses_no_other_refusal(self):
        full = [("b0", 9, 12)]
        self.assertFalse(Errand(("node", "drain", "b1"), 10, 11, 2, "error: no such node").is_expected(full))
        self.assertFalse(Errand(("node", "undrain", "b1"), 10, 11, 2, NO_ROOM).is_expected(full))
