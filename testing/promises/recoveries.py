"""Lets the judge read a record through `edkv recover`, which gives a shard a new history and disowns its receipts.

The scenarios recover only from a replica that has every synced write. So all the rules hold, as through a failover.
Allowed besides are one new history for each recovery, an error for the earlier histories' receipts, and `LOST` for a
sync that has no receipt.
"""

import collections
import itertools

from histories import Histories

EXCUSED = "TRYAGAIN a recovery has replaced that history"


def first_replies(batches, history_of):
    """By shard and history, when a client first got a receipt."""
    first = collections.defaultdict(dict)
    for _, _, shard, _, commands, replies, times in batches:
        for words, reply, replied in zip(commands, replies, times):
            if words[0] not in (b"ED.FATE", b"ED.SCAN", b"ED.FEED") and words[0].startswith(b"ED."):
                if not isinstance(reply, str) and reply != b"QUEUED":
                    history = history_of(reply[1] if isinstance(reply, list) else reply)
                    first[shard][history] = min(replied, first[shard].get(history, replied))
    return first


class Recoveries:
    """`notes` are those of the kind "recovery". Each has the `shards` that may get one new history, between
    its `since` and the next note's."""

    def __init__(self, batches, notes, has_splits):
        self.history_of = Histories(batches, has_splits).of
        self.histories = set()  # The (shard, history) that a recovery explains.
        self.replaced = {}  # By (shard, history): when its successor first answered.
        self.since = {}  # By shard: when the first recovery that took effect began.
        for shard, first in first_replies(batches, self.history_of).items() if notes else []:
            histories, used = sorted(first, key=first.get), None
            for old, new in itertools.pairwise(histories):
                latest = next((note for note in reversed(notes) if note["since"] < first[new]), None)
                if latest and latest is not used and shard in latest["shards"]:
                    used = latest
                    self.since.setdefault(shard, latest["since"])
                    self.histories.add((shard, new))
                    self.replaced[shard, old] = first[new]

    def is_disowned(self, shard, words, sent):
        """Whether a sync or a fate query asks about a history whose successor had answered before it was sent."""
        has_receipt = words[0] in (b"ED.SYNC", b"ED.FATE") and len(words) > 2
        return has_receipt and sent > self.replaced.get((shard, self.history_of(words[2])), sent)

    def excuse(self, shard, words, reply, replied):
        """Turns the errors that a recovery is meant to cause into plain refusals."""
        if words[0] in (b"ED.SYNC", b"ED.FATE") and isinstance(reply, str) and replied > self.since.get(shard, replied):
            is_replaced = len(words) > 2 and (shard, self.history_of(words[2])) in self.replaced
            if reply.startswith("ERR") and is_replaced or reply.startswith("LOST") and len(words) == 2:
                return EXCUSED
        return reply
