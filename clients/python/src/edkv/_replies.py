"""How both runtimes parse an error reply. A script chooses the words of its own errors.

By some words redis-py takes a connection for broken, even in the middle of an array, and others it fails to parse.
"""

from typing import Any

import redis
from redis.exceptions import MaxClientsReachedError

DISMISSALS = "NOAUTH ", "WRONGPASS ", "LOADING this node "


class Dismissal(redis.ResponseError):
    """Words with which a node turns a connection away, if they are a whole reply and not a part of one."""

    def __init__(self, text: str, failure: redis.RedisError) -> None:
        super().__init__(text)
        self.failure = failure


def keep_errors_as_values(parser: Any) -> None:
    """Makes one of redis-py's parsers give a `ResponseError` for every error reply."""
    parse = parser.parse_error

    def parse_error(text: str) -> redis.ResponseError:
        try:
            error = parse(text)
        except ValueError:
            return redis.ResponseError(text)
        if isinstance(error, MaxClientsReachedError) or text.startswith(DISMISSALS):
            return Dismissal(text, error)
        return error if isinstance(error, redis.ResponseError) else redis.ResponseError(text)

    parser.parse_error = parse_error
