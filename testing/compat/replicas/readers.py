"""Reads from replicas with a Python library. See crates/edkv/tests/e2e/commands/replica_reads.rs."""

import sys
import time
from collections.abc import Callable
from typing import Any

import edkv
import redis
from redis.cluster import LoadBalancingStrategy

Read = Callable[[], Any]
MAX_AGE, PATIENCE = 0.5, 60


def host_and_port(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    return host, int(port)


def with_redis_py(seed: str, wants_replicas: bool) -> tuple[Read, Read]:
    strategy = LoadBalancingStrategy.ROUND_ROBIN_REPLICAS if wants_replicas else None
    client = redis.RedisCluster(*host_and_port(seed), load_balancing_strategy=strategy)
    return lambda: client.get("k"), lambda: client.geosearch("drivers", longitude=4.9, latitude=52.3, radius=100)


def with_glide(seed: str, wants_replicas: bool) -> tuple[Read, Read]:
    import glide_sync as glide

    glide.Logger.set_logger_config(glide.LogLevel.OFF)  # Glide would log to stdout.
    options: dict[str, Any] = {"read_from": glide.ReadFrom.AZ_AFFINITY, "client_az": "b"} if wants_replicas else {}
    seeds = [glide.NodeAddress(*host_and_port(seed))]
    patient = glide.AdvancedGlideClusterClientConfiguration(connection_timeout=1000 * PATIENCE)
    client = glide.GlideClusterClient.create(
        glide.GlideClusterClientConfiguration(
            seeds, request_timeout=1000 * PATIENCE, advanced_config=patient, **options
        )
    )
    centre, area = glide.GeospatialData(4.9, 52.3), glide.GeoSearchByRadius(100, glide.GeoUnit.METERS)
    return lambda: client.get("k"), lambda: client.geosearch("drivers", centre, area)


def with_edkv(seed: str, wants_replicas: bool) -> tuple[Read, Read]:
    client = edkv.Client(seed, timeout=PATIENCE, reply_timeout=PATIENCE)
    for value in range(20 * wants_replicas):
        assert client.replicas_in("b").after(client.put("own", str(value))).get("own").value == b"%d" % value
    reader = client.replicas_in("b") if wants_replicas else client

    def search() -> list[bytes]:
        return [it.member for it in reader.nearest("drivers", (4.9, 52.3), 100, 1).value]

    return lambda: reader.get("k").value, search


def main(library: str, seed: str, replica_in_b: str) -> None:
    connect = {"redis-py": with_redis_py, "glide": with_glide, "edkv": with_edkv}[library]
    writer, watched = redis.RedisCluster(*host_and_port(seed)), redis.Redis(*host_and_port(replica_in_b))

    def hits() -> int:
        return int(watched.info("stats")["keyspace_hits"])

    writer.geoadd("drivers", (4.9, 52.3, "near"))
    get, _ = connect(seed, False)
    for value in range(50):
        writer.set("k", value)
        assert get() == b"%d" % value
    assert hits() == 0, "a library read a replica unasked"

    get, search = connect(seed, True)
    for read, wanted in (get, b"49"), (search, [b"near"]):
        enough, deadline = hits() + 10, time.monotonic() + PATIENCE
        while read() != wanted or hits() < enough:
            assert time.monotonic() < deadline, "the replica in zone b is not read"

    input("cut off\n")
    writer.set("k", "new")
    time.sleep(MAX_AGE)
    assert all(get() == b"new" for _ in range(10))


main(*sys.argv[1:])
