"""Runs against a real cluster of two shards, which `a0` leads. The caller does whatever this prints."""

import sys
import threading
from unittest import mock

import edkv

KEYS = [b"key:%d" % number for number in range(100)]


def connect() -> edkv.Client:
    return edkv.Client(sys.argv[1], timeout=60, reply_timeout=30)


def put_all(client: edkv.Client, version: bytes) -> None:
    scope = client.scope()
    for key in KEYS:
        scope.put(key, version)
    scope.sync()


def follow_to(feed: edkv.Feed, version: bytes) -> tuple[int, int]:
    """Reads until the copies have `version` of every key. Returns how many changes and snapshots that took."""
    copies: dict[int, edkv.ShardCopy] = {}
    changes = snapshots = 0
    with feed:
        while sum(it.value == version for copy in copies.values() for it in copy.values()) < len(KEYS):
            event = feed.next(60)
            assert event
            copy = copies.setdefault(event.shard, edkv.ShardCopy())
            if isinstance(event, edkv.Split):
                copies[event.child] = copy.split_off(event.slots)
            elif isinstance(event, edkv.Snapshot):
                copies[event.shard], snapshots = event.keys, snapshots + 1
            else:
                changes += len(event.changes)
                for change in event.changes:
                    copy.apply(change)
    assert sum(map(len, copies.values())) == len(KEYS)
    return changes, snapshots


client, marker, adopter, follower = connect(), connect(), connect(), connect()
beginning = client.feed_end()
running = client.feed(beginning)
early = client.mark(client.key_for_shard(0))
for version, shards in (b"1", 3), (b"2", 8), (b"3", 8):
    put_all(client, version)
    input(f"edkv split --to {shards}\n")
everything = marker.scope()
everything.mark_all()
assert len(follower.feed_end().cursors) == 8
end = client.feed_end()
with mock.patch("threading.Thread", wraps=threading.Thread) as threads, client.feed(end):
    assert threads.call_count < len(end.cursors), "a feed that has a position needs no thread for each shard"
input("edkv home --shards 0-6 b\n")
assert follow_to(running, b"3") == (300, 0)
assert follow_to(connect().feed(beginning), b"3") == (300, 0)
assert follow_to(follower.feed(), b"3") == (0, 8)

last = client.key_for_shard(7)
scope = adopter.scope()
for receipt in early, client.mark(client.key_for_shard(0)), client.put(last, "kept"):
    scope.adopt(receipt)
scope.sync()
everything.sync()
input("cut off\n")
client.put(last, "doomed")
input("crash\n")
try:
    everything.sync()
except edkv.Lost:
    sys.exit(0)
sys.exit("the marks have missed a shard")
