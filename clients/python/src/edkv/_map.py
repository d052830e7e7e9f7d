"""The client's cached map of shard leaders, and the refreshes that keep the map current."""

import itertools
import math
import random
import time
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, replace
from typing import Any

from ._cluster import Cluster
from ._errors import Unavailable
from ._lock import SHARED
from ._pool import GiveUp, Pool, Unanswered
from ._runtime import Args, Runtime
from ._slots import SlotMap
from ._zones import Claim

DEPOSED_TIMEOUT_FACTOR = 4
"""If another leader is known, a silent node is abandoned after this many times `suspect_after`. A node that was
merely slow would have answered by then.
"""
REFRESH_INTERVAL = 0.015
"""The minimum time between two refreshes of one shard, however many calls wait for the shard."""
FULL_REFRESH_INTERVAL = 1.0
"""The full lists of nodes and shards are long, so a refresh fetches them at most this often."""
PERIODIC_REFRESH_INTERVAL = 60.0
"""The full lists are fetched this often even when nothing is wrong. Clients are not told when followers are
replaced, and a client that knew only the former followers would have no node to ask when the leader died.
"""
SEEDS_AT_ONCE = 3
"""The most seeds that are queried at once when the client falls back on its seeds."""


@dataclass(frozen=True)
class Shard:
    """The cached entry for one shard. Entries are replaced and never modified, so threads read them without a lock."""

    epoch: int
    leader: str | None
    replicas: tuple[str, ...]
    slots: range


class Map:
    def __init__(
        self,
        runtime: Runtime,
        seeds: Sequence[str],
        pool: Pool,
        cluster: Cluster,
        suspect_after: float,
        dial: Callable[[str], str],
    ) -> None:
        self._runtime, self._seeds, self._pool, self._dial = runtime, seeds, pool, dial
        self.time_limit = DEPOSED_TIMEOUT_FACTOR * suspect_after
        self.shards: list[Shard] = []
        """By number. It never shrinks, since a call may still name a shard that a recovery has forgotten."""
        self._slots: SlotMap | None = None
        self._cluster, self._listed_in = cluster, cluster.id
        """The cluster's id when the slots were listed. Under one id the map only grows, so a shorter list is merely old.
        A recovery may undo a split, and a later split may give the number to other slots.
        """
        self._addresses: dict[bytes, str] = {}
        self._replica_addresses: dict[tuple[str, str], str] = {}
        """By each node's zone and client address."""
        self._zones: dict[str, str] = {}
        """By each node's client address."""
        self._next_refresh: dict[int, float] = {}
        self._fully_refreshed_at = time.monotonic()
        self._next_seeds = itertools.cycle(random.sample(seeds, len(seeds)))
        self._seeds_at_once, self._seeds_asked_at = min(SEEDS_AT_ONCE, len(seeds)), -math.inf
        self._stuck_since: dict[int, float] = {}
        """By shard: when the shard's calls began to fail. Cleared by a successful call."""
        self._confirmed_leaders: dict[int, tuple[str, str]] = {}
        """By shard: a replica, and the leader that the replica reported while this client could not reach that
        leader.
        """

    async def load(self, seeds: Sequence[str]) -> None:
        """Queries all `seeds` in parallel, so that a silent seed causes no delay."""
        failures = []

        async def is_loaded(_: float) -> bool:
            return bool(self.shards)

        async def ask(seed: str) -> None:
            try:
                asked_in = self._cluster.id
                described = list((await self._describe(seed, None, is_loaded, math.inf)).values())
                with SHARED:
                    if not self.shards:
                        self._slots, self.shards = SlotMap([shard.slots for shard in described]), described
                        self._listed_in = asked_in
            except (Unanswered, ValueError) as error:
                failures.append(str(error))

        await self._runtime.in_parallel(ask, seeds)
        if not self.shards:
            raise Unavailable(f"cannot reach the cluster: {'; '.join(failures)}")

    async def claims(self) -> list[Claim]:
        """What one node of each zone says of the leaders' zones, or if none of those answers, the seeds."""
        views: list[dict[int, Shard]] = []

        async def has_others(silence: float) -> bool:
            return bool(views) and silence > self.time_limit

        async def ask(address: str) -> None:
            with suppress(Unanswered):
                views.append(await self._describe(address, None, has_others, math.inf))

        nodes = sorted(self._zones.items(), key=lambda _: random.random())
        one_of_each = {zone: self._dial(node) for node, zone in nodes}
        for addresses in list(one_of_each.values()), self._seeds:
            await self._runtime.in_parallel(ask, addresses)
            if views:
                shards = (shard for view in views for shard in view.values())
                return [(it.epoch, it.slots, zone) for it in shards if (zone := self._zones.get(it.leader or ""))]
        raise Unavailable("no node has said which zones lead")

    def shard_of(self, key: bytes) -> int:
        return self.slots().shard_of(key)

    def shard_count(self) -> int:
        return len(self.slots().ranges)

    def knows(self, shard: int) -> bool:
        """Whether the map has `shard`, and no recovery can have given that number to other slots."""
        return self._listed_in == self._cluster.id and shard < self.shard_count()

    def slots(self) -> SlotMap:
        if self._slots is None:
            raise RuntimeError("the client is not connected: use `async with AsyncClient(...)`, or await the client")
        return self._slots

    def replica_address(self, shard: int, zone: str) -> str | None:
        """The `replica` address of the node in `zone` that holds `shard`."""
        found = (self._replica_addresses.get((zone, node)) for node in self.shards[shard].replicas)
        return next(filter(None, found), None)

    def redirect(self, shard: int, leader: str) -> None:
        with SHARED:
            self.shards[shard] = replace(self.shards[shard], leader=leader)

    def note_served(self, shard: int) -> None:
        self._stuck_since.pop(shard, None)
        self._confirmed_leaders.pop(shard, None)

    async def refresh_periodically(self, node: str, until: float) -> None:
        """Fetches the whole map from `node`, which is known to be up, if the periodic refresh is due."""
        if self._claim_full_refresh(PERIODIC_REFRESH_INTERVAL):
            await self.ask_ids(node, until)
            await self._learn_from(node, None, {}, until)

    async def hear_from_new_shard(self, node: str, until: float) -> None:
        """Call when `node` has answered for a shard that the map has not, or has with other slots."""
        if self._claim_full_refresh(REFRESH_INTERVAL):
            await self.ask_ids(node, until)
            await self._learn_from(node, None, {}, until)

    async def find(self, shard: int, until: float) -> bool:
        """Fetches the whole map until it `knows` `shard`. Returns False if the time `until` comes first."""
        while not self.knows(shard):
            if time.monotonic() >= until:
                return False
            await self._learn_from(random.choice(list(self._addresses.values())), None, {}, until)
            if not self.knows(shard):
                await self._runtime.sleep(REFRESH_INTERVAL)
        return True

    async def ask_ids(self, node: str, until: float) -> None:
        await self._pool.ask_ids(self._dial(node), self._is_too_long, until)

    def who_confirms(self, shard: int, leader: str) -> str | None:
        """Returns a replica whose latest report is that `leader` leads the shard, if there is one."""
        replica, named = self._confirmed_leaders.get(shard, (None, None))
        return replica if named == leader else None

    async def refresh(self, doubted: Mapping[int, str | None], until: float) -> None:
        """Asks for the current leaders of the shards in `doubted`, which maps each shard to the leader that failed.

        Skips any shard that another call is refreshing or has just refreshed. Ends by the time `until`.
        """
        with SHARED:
            now = time.monotonic()
            shards = [shard for shard in doubted if now >= self._next_refresh.get(shard, now)]
            # The claim expires, in case Ctrl-C keeps this call from ending it.
            self._next_refresh.update(dict.fromkeys(shards, now + FULL_REFRESH_INTERVAL))
        if not shards:
            return
        try:
            await self._fall_back_on_seeds(doubted, until)
            asked, shard = None if self._claim_full_refresh(FULL_REFRESH_INTERVAL) else shards, random.choice(shards)
            # Ask the shard's replicas first, since they learn of a new leader first. Then ask any node, since the shard
            # may have moved off all the known replicas.
            for nodes in (self.shards[shard].replicas, self._addresses.values()):
                others = [node for node in nodes if node != doubted[shard]]
                if others and await self._learn_from(random.choice(others), asked, doubted, until):
                    return
        finally:
            with SHARED:
                self._next_refresh.update(dict.fromkeys(shards, time.monotonic() + REFRESH_INTERVAL))

    async def _fall_back_on_seeds(self, doubted: Mapping[int, str | None], until: float) -> None:
        """Queries the seeds again, in case every known node has been replaced. Seed names are resolved afresh.

        This waits longer than a failover takes, so that a failover does not send every client to the seeds.
        """
        with SHARED:
            now = time.monotonic()
            stuck_since = min(self._stuck_since.setdefault(shard, now) for shard in doubted)
            if now - max(stuck_since, self._seeds_asked_at) < FULL_REFRESH_INTERVAL:
                return
            self._seeds_asked_at = now
            seeds = list(itertools.islice(self._next_seeds, self._seeds_at_once))

        async def ask(seed: str) -> None:
            with suppress(Unanswered):
                asked_in = self._cluster.id
                self._learn(await self._describe(seed, None, self._is_too_long, until), doubted, asked_in)

        await self._runtime.in_parallel(ask, seeds)

    def _claim_full_refresh(self, interval: float) -> bool:
        with SHARED:
            now = time.monotonic()
            is_due = now - self._fully_refreshed_at > interval
            if is_due:
                self._fully_refreshed_at = now
            return is_due

    async def _is_too_long(self, silence: float) -> bool:
        return silence > self.time_limit

    async def _learn_from(
        self, node: str, shards: Sequence[int] | None, doubted: Mapping[int, str | None], until: float
    ) -> bool:
        """Updates the map from `node`, and returns whether `node` answered. A wrong answer only costs a refused
        call.
        """
        if time.monotonic() >= until:
            return False
        asked_in = self._cluster.id
        try:
            described = await self._describe(self._dial(node), shards, self._is_too_long, until)
        except Unanswered:
            described = {}
        for number in doubted.keys() & (described or doubted):
            # Only another replica's report counts. A non-replica keeps naming a leader that died along with its
            # followers.
            heard = described.get(number)
            if heard and heard.leader and heard.leader != node and node in heard.replicas:
                self._confirmed_leaders[number] = (node, heard.leader)
            elif node in self._confirmed_leaders.get(number, ())[:1]:
                self._confirmed_leaders.pop(number, None)
        self._learn(described, doubted, asked_in)
        return bool(described)

    def _learn(self, described: Mapping[int, Shard], doubted: Mapping[int, str | None], asked_in: int | None) -> None:
        """The node that has `described` the shards knows the id `asked_in`."""
        with SHARED:
            if asked_in == self._cluster.id and (asked_in != self._listed_in or len(described) > self.shard_count()):
                self._take_slots(described, asked_in)
            for number in described.keys() & range(len(self.shards)):
                known, heard = self.shards[number], described[number]
                is_doubted = number in doubted and known.leader == doubted[number]
                if heard.epoch > known.epoch or (is_doubted and heard.leader not in (known.leader, None)):
                    self.shards[number] = heard
                elif heard.epoch == known.epoch and heard.replicas != known.replicas:
                    self.shards[number] = replace(known, replicas=heard.replicas)

    def _take_slots(self, described: Mapping[int, Shard], listed_in: int | None) -> None:
        """Takes the slots of a full list. The shards come first, since threads read both without a lock."""
        with suppress(KeyError, ValueError):
            listed = [described[number] for number in range(len(described))]
            slots, known = SlotMap([shard.slots for shard in listed]), self.slots().ranges
            for number, shard in enumerate(listed):
                # No split changes a shard's first slot.
                if number >= len(known) or known[number].start != shard.slots.start:
                    self.shards[number : number + 1] = [shard]
                    self._cluster.forget_histories_of(number)
            self._slots, self._listed_in = slots, listed_in

    async def _describe(
        self, address: str, shards: Sequence[int] | None, give_up: GiveUp, until: float
    ) -> dict[int, Shard]:
        """Fetches a node's view of `shards`. If `shards` is None, fetches all shards and the node list."""
        questions: list[Args] = [("ED.NODES",), ("ED.SHARDS",)] if shards is None else [("ED.SHARDS", *shards)]
        replies: list[Any] = await self._pool.call(address, questions, give_up, 0.0, lambda: True, until)
        for question, rows in zip(questions, replies):
            if not isinstance(rows, list) or not rows:
                raise Unanswered(f"no answer to {question[0]!s} from {address}: {rows}")
        if shards is None:
            self._addresses = {row[0]: row[2].decode() for row in replies[0]}
            self._zones = {row[2].decode(): row[1].decode() for row in replies[0]}
            self._replica_addresses = {(it[1].decode(), it[2].decode()): it[3].decode() for it in replies[0] if it[3:]}
        known = self._addresses
        return {
            number: Shard(
                epoch, known.get(leader), tuple(known[it] for it in replicas if it in known), range(first, last + 1)
            )
            for number, first, last, epoch, leader, _, replicas, *_ in replies[-1]
        }
