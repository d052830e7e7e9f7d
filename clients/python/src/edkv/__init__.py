"""A client for edkv, on top of redis-py.

client = edkv.Client("127.0.0.1:7000")
trip = client.durably(lambda reads: reads.get("trip:981"))
charge(trip.value)  # no failover can erase the trip now
"""

from ._client import Client
from ._errors import Error, Lost, Rejected, Unavailable, Unknown, Unreachable
from ._reads import Reads
from ._scope import Scope
from ._types import Answer, Loss, Operation, Receipt

__all__ = [
    "Answer",
    "Client",
    "Error",
    "Loss",
    "Lost",
    "Operation",
    "Reads",
    "Receipt",
    "Rejected",
    "Scope",
    "Unavailable",
    "Unknown",
    "Unreachable",
]
