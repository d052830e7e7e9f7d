"""A client for edkv, on top of redis-py.

client = edkv.Client("127.0.0.1:7000", cluster_id="5f0c2a9e41d7b683")
trip = client.durably(lambda reads: reads.get("trip:981"))
charge(trip.value)  # no failover can erase the trip now

`AsyncClient` has the same calls, for asyncio.
"""

from ._blocking import Client, Feed, Reads, Replicas, Scope
from ._changes import Change, Changes, FeedId, FeedPosition, Record, ShardCopy, Snapshot, Split
from ._client import AsyncClient
from ._errors import Error, Incomplete, Lost, Rejected, Unavailable, Unknown, Unreachable
from ._feed import AsyncFeed
from ._pipeline import AsyncPipeline, Pipeline, Queued
from ._reads import AsyncReads
from ._replicas import AsyncReplicas
from ._scope import AsyncScope
from ._types import Answer, Loss, Nearby, Operation, Position, Receipt
from ._zones import Zones

__all__ = [
    "Answer",
    "AsyncClient",
    "AsyncFeed",
    "AsyncPipeline",
    "AsyncReads",
    "AsyncReplicas",
    "AsyncScope",
    "Change",
    "Changes",
    "Client",
    "Error",
    "Feed",
    "FeedId",
    "FeedPosition",
    "Incomplete",
    "Loss",
    "Lost",
    "Nearby",
    "Operation",
    "Pipeline",
    "Position",
    "Queued",
    "Reads",
    "Receipt",
    "Record",
    "Rejected",
    "Replicas",
    "Scope",
    "ShardCopy",
    "Snapshot",
    "Split",
    "Unavailable",
    "Unknown",
    "Unreachable",
    "Zones",
]
