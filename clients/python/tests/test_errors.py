"""The texts of errors."""

import unittest

import edkv


class Texts(unittest.TestCase):
    def test_a_loss_by_a_restore_blames_no_failover(self):
        resume = edkv.Receipt(1, 2, 5, 42)
        self.assertIn("a failover or a recovery erased", str(edkv.Lost([edkv.Loss(3, 41, resume)])))
        self.assertIn("shard 2 was restored from a backup", str(edkv.Lost([edkv.Loss(0, 0, resume)])))

    def test_a_loss_with_no_epoch_may_be_in_another_half_of_a_split_shard(self):
        self.assertIn("one of several shards", str(edkv.Lost([edkv.Loss(0, 0, edkv.Receipt(1, 2, 5, 42))])))
