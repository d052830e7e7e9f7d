"""Where a call goes, and whether it is sent again."""

import random
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from typing import Any

import redis
from redis.crc import REDIS_CLUSTER_HASH_SLOTS, key_slot
from redis.exceptions import MovedError

from ._errors import Error, Lost, Rejected, Unavailable, Unknown
from ._pool import Args, NotApplied, Pool, Unanswered
from ._types import Loss, Receipt

RETRY_PAUSE = 0.005
DEPOSED_PATIENCE = 4
"""A deposed leader is given up after this many times `suspect_after`. One that is merely slow would answer."""
NODE_LIST_INTERVAL = 1.0
"""The list of nodes is long and rarely changes, so a survey asks for it at most this often."""
REFRESH_INTERVAL = 60.0
"""It is asked for this often in any case. Followers are replaced without a word to any client, and one that knew of
none of the new ones would have nobody to ask when the leader died."""


@dataclass(frozen=True)
class Shard:
    """What the client believes about a shard. It is replaced whole, so threads can share it without a lock."""

    epoch: int
    leader: str | None
    replicas: tuple[str, ...]


class Router:
    def __init__(
        self,
        seeds: Sequence[str],
        pool: Pool,
        timeout: float,
        suspect_after: float,
        dial: Callable[[str], str],
    ) -> None:
        self.pool = pool
        self._timeout, self._suspect_after, self._dial = timeout, suspect_after, dial
        self._addresses: dict[bytes, str] = {}
        self._nodes_asked_at = float("-inf")
        failures = []
        for seed in seeds:
            try:
                self._shards = self._describe(seed, give_up=lambda _: False)
                return
            except (NotApplied, Unanswered) as error:
                failures.append(str(error))
        raise Unavailable(f"cannot reach the cluster: {'; '.join(failures)}")

    @property
    def shard_count(self) -> int:
        return len(self._shards)

    def shard_of(self, key: bytes) -> int:
        return key_slot(key) * self.shard_count // REDIS_CLUSTER_HASH_SLOTS

    def call(self, name: str, key: bytes, rest: Args, writes: bool) -> Any:
        """Sends a command to the leader of its key. A write is sent again only if it was certainly not applied."""
        shard, deadline = self.shard_of(key), time.monotonic() + self._timeout
        first = True
        while True:
            leader = self._shards[shard].leader
            try:
                return self._attempt(shard, leader, (name, key, *rest))
            except Unanswered as error:
                if writes:
                    raise Unknown(f"a write to shard {shard} may or may not have been applied: {error}") from error
                trouble: Exception = error
            except NotApplied as error:
                trouble = error
            # The first redirection is followed at once. Otherwise, wait a little and ask another node who leads.
            if not first or self._shards[shard].leader == leader:
                time.sleep(RETRY_PAUSE)
                self._survey(shard, leader)
            first = False
            if time.monotonic() >= deadline:
                raise Unavailable(f"shard {shard} is unavailable, and nothing was changed: {trouble}") from trouble

    def _attempt(self, shard: int, leader: str | None, args: Args) -> Any:
        """Sends the command once."""
        if leader is None:
            raise NotApplied("it has no leader")

        def deposed(silence: float) -> bool:
            self._survey(shard, leader)
            taken_over = self._shards[shard].leader not in (leader, None)
            return taken_over and silence > DEPOSED_PATIENCE * self._suspect_after

        reply = self.pool.call(self._dial(leader), args, deposed)
        if not isinstance(reply, redis.ResponseError):
            if time.monotonic() - self._nodes_asked_at > REFRESH_INTERVAL:
                self._learn_from(leader, shard, doubted=None)
            return reply
        if isinstance(reply, MovedError):
            self._shards[shard] = replace(self._shards[shard], leader=str(reply).partition(" ")[2])
        raise _classify(reply)

    def _survey(self, shard: int, doubted: str | None) -> None:
        """Asks another of the shard's replicas who leads it, and failing that any node: it may have left them all."""
        for nodes in (self._shards[shard].replicas, self._addresses.values()):
            others = [node for node in nodes if node != doubted]
            if others and self._learn_from(random.choice(others), shard, doubted):
                return

    def _learn_from(self, node: str, shard: int, doubted: str | None) -> bool:
        """Returns whether `node` answered. A wrong answer costs a refusal, nothing more."""
        patience = DEPOSED_PATIENCE * self._suspect_after
        try:
            described = self._describe(self._dial(node), give_up=lambda silence: silence > patience)
        except (NotApplied, Unanswered):
            return False
        for number, (known, heard) in enumerate(zip(self._shards, described)):
            names_another = number == shard and known.leader == doubted and heard.leader not in (doubted, None)
            if heard.epoch > known.epoch or names_another:
                self._shards[number] = heard
            elif heard.epoch == known.epoch and heard.replicas != known.replicas:
                self._shards[number] = replace(known, replicas=heard.replicas)
        return True

    def _describe(self, address: str, give_up: Callable[[float], bool]) -> list[Shard]:
        def ask(command: str) -> Any:
            rows = self.pool.call(address, (command,), give_up)
            if not isinstance(rows, list) or not rows:
                raise Unanswered(f"{address} answered {command} with {rows!r}")
            return rows

        if time.monotonic() - self._nodes_asked_at > NODE_LIST_INTERVAL or not self._addresses:
            self._addresses = {row[0]: row[2].decode() for row in ask("ED.NODES")}
            self._nodes_asked_at = time.monotonic()
        known = self._addresses
        return [
            Shard(epoch, known.get(leader), tuple(known[replica] for replica in replicas if replica in known))
            for _, _, _, epoch, leader, _, replicas, *_ in ask("ED.SHARDS")
        ]


def _classify(error: redis.ResponseError) -> NotApplied | Unanswered | Error:
    match error.status_code:
        case "MOVED" | "TRYAGAIN" | "CLUSTERDOWN":
            return NotApplied(f"the node said {error.status_code} {error}")
        case "TIMEOUT" | "UNKNOWN":
            return Unanswered(f"the node said {error}")
        case "LOST":
            _, epoch, last_index, resume, *_ = str(error).split(" ")
            return Lost([Loss(int(epoch), int(last_index), Receipt.parse(resume))])
        case _:
            return Rejected(str(error))
