"""A client for edkv, on top of redis-py.

client = edkv.Client("127.0.0.1:7000")
scope = client.scope()
trip = scope.get("trip:981").value
scope.sync()  # raises edkv.Lost if a failover may have erased the trip
charge(trip)
"""

from ._client import Client
from ._errors import Error, Lost, Rejected, Unavailable, Unknown
from ._scope import Scope
from ._types import Answer, Loss, Operation, Receipt

__all__ = [
    "Answer",
    "Client",
    "Error",
    "Loss",
    "Lost",
    "Operation",
    "Receipt",
    "Rejected",
    "Scope",
    "Unavailable",
    "Unknown",
]
