"""Lets `splits.py` drive our Python client's feed reader, which keeps a copy of some lists.

An order is a word and the lists' keys. The answer is JSON, with each copy's length and checksum. After `reopen`, the reader
goes on from its saved position, and after `restart` it begins with snapshots. `finish` first waits until it has caught up.
"""

import json
import sys
import threading
import time
import traceback
import zlib
from typing import Any

import edkv


class Copier:
    def __init__(self, client: edkv.Client, keys: list[str]) -> None:
        self.client, self.keys, self.lock = client, keys, threading.Lock()
        self.copies: dict[int, edkv.ShardCopy] = {}
        self.order, self.problem = "restart", ""
        threading.Thread(target=self._follow, daemon=True).start()

    def _follow(self) -> None:
        saved = ""
        try:
            while True:
                with self.lock:
                    if self.order == "restart":
                        saved, self.copies = "", {}
                    self.order = "stay"
                with self.client.feed(edkv.FeedPosition.parse(saved), prefixes=self.keys) as feed:
                    while self.order == "stay":
                        try:
                            self._apply(feed.next(0.1))
                        except edkv.Error:
                            time.sleep(0.01)
                    saved = str(feed.position)
        except Exception:  # noqa: BLE001 (the judge reports it)
            self.problem = traceback.format_exc()

    def _apply(self, event: Any) -> None:
        with self.lock:
            match event:
                case edkv.Snapshot(shard, keys):
                    self.copies[shard] = keys
                case edkv.Split(shard, child, slots):
                    self.copies[child] = self.copies[shard].split_off(slots)
                case edkv.Changes(shard, changes):
                    for change in changes:
                        self.copies[shard].apply(change)

    def digests(self) -> dict[str, tuple[int, int]]:
        """A key that is in two shards' copies gets the elements of both."""
        lists: dict[str, list[bytes]] = {key: [] for key in self.keys}
        with self.lock:
            for key, record in (it for copy in self.copies.values() for it in copy.items()):
                lists[key.decode()] += [value for _, value in sorted(record.value.items())]
        return {key: (len(values), zlib.crc32(b" ".join(values))) for key, values in lists.items()}

    def catch_up(self) -> None:
        deadline, lengths = time.monotonic() + 6, [self.client.command("LLEN", key) for key in self.keys]
        while time.monotonic() < deadline and [length for length, _ in self.digests().values()] != lengths:
            time.sleep(0.05)


def main() -> None:
    client, copier = edkv.Client(":".join(sys.argv[1:])), None
    for line in sys.stdin:
        order, *keys = line.split()
        copier = copier or Copier(client, keys)
        if order == "finish":
            copier.catch_up()
        print(json.dumps({"digests": copier.digests(), "problem": copier.problem}), flush=True)
        copier.order = order


if __name__ == "__main__":
    main()
