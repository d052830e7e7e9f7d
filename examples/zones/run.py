"""Runs a dispatch service in three zones of `edkv dev`, behind HAProxy, and fails one zone's node under traffic.

    python3 examples/zones/run.py --edkv target/release/edkv

It needs HAProxy 2.6 or later with Lua, and edkv's Python client. It prints how many puts took under 1 ms, and exits
with an error if an answer or a route was wrong. docs/guide/zones.md explains the design.
"""

import argparse
import json
import math
import os
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import edkv
from traffic import PATIENCE, City, Phone, Put, require

HERE = Path(__file__).resolve().parent
ZONES = ["a", "b", "c"]
HOMES = {"amsterdam": "a", "athens": "a", "berlin": "b", "bern": "b", "cairo": "c", "chicago": "c"}
REMEDIES = {"kill": ["start", "a0"], "pause": ["resume", "a0"], "partition": ["heal"]}
SETTLING_SECONDS = 2
"""The puts of this time after each change are reported apart."""


class Site:
    """The cluster, the three services and HAProxy. They use the 500 ports from `port`."""

    def __init__(self, program: str, port: int, directory: Path) -> None:
        self.program, self.port, self.directory = program, port, directory
        self.seeds = [f"127.0.0.1:{port + node}" for node in range(3)]
        self.balancer_port, self.ledger = port + 450, directory / "ledger"

    def start(self, stack: ExitStack, follows_leaders: bool) -> None:
        dev = [self.program, "dev", "--zone-addresses", "--port", str(self.port), "--data", str(self.directory)]
        stack.enter_context(running(dev))
        wait_until("the cluster is ready", self.is_ready)
        for city, zone in HOMES.items():
            home = [self.program, "home", zone, "--key", city, "--addr", ",".join(self.seeds)]
            subprocess.run(home, check=True, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

        nodes = [f"127.0.0.1:{self.port + 200 + node}" for node in range(3)]
        variables = {
            "EDKV_LUA": str(HERE.parents[1] / "deploy/haproxy.lua"),
            "EDKV_HTTP": ",".join(nodes if follows_leaders else []),
            "LISTEN": f"127.0.0.1:{self.balancer_port}",
        }
        for number, zone in enumerate(ZONES, 1):
            port, seeds = self.balancer_port + number, ",".join(self.seeds)
            flags = [f"--zone={zone}", f"--port={port}", f"--seeds={seeds}", f"--host=127.0.{number}.1"]
            flags.append(f"--node={self.seeds[number - 1]}")
            stack.enter_context(running([sys.executable, str(HERE / "service.py"), *flags, f"--ledger={self.ledger}"]))
            variables[f"SERVICE_{zone.upper()}"] = f"127.0.0.1:{port}"
            Phone(port, "nowhere").ask("search", longitude=0, latitude=0)
        stack.enter_context(running([find_haproxy(), "-db", "-f", str(HERE / "haproxy.cfg")], **variables))

    def order(self, *words: str) -> subprocess.CompletedProcess[str]:
        command = [self.program, "dev", "--data", str(self.directory), *words]
        return subprocess.run(command, check=False, capture_output=True, text=True)

    def is_ready(self) -> bool:
        return self.order("ready").returncode == 0

    def is_routed(self, client: edkv.Client, is_wanted: Callable[[str, str], bool]) -> bool:
        """Whether each city is led from a zone that `is_wanted`, and both HAProxy and the client know that zone."""
        zones = client.zones()
        for city in HOMES:
            zone, phone = self.order("leader", city).stdout[:1], Phone(self.balancer_port, city)
            if not (is_wanted(city, zone) and zones.of(city) == zone):
                return False
            if any(phone.ask("search", longitude=0, latitude=0)["zone"] != zone for _ in ZONES):
                return False
        return True


@contextmanager
def running(command: list[str], **variables: str) -> Iterator[None]:
    environment = os.environ | variables
    with subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL, env=environment) as process:
        try:
            yield
        finally:
            process.terminate()


def find_haproxy() -> str:
    return shutil.which("haproxy") or shutil.which("/usr/sbin/haproxy") or sys.exit("install haproxy")


def wait_until(what: str, is_true: Callable[[], bool]) -> None:
    deadline = time.monotonic() + PATIENCE
    while not is_true():
        if time.monotonic() > deadline:
            raise TimeoutError(f"after {PATIENCE} s it is still not true that {what}")
        time.sleep(0.1)


def play(site: Site, client: edkv.Client, args: argparse.Namespace) -> list[tuple[str, float]]:
    """Fails a0 and mends it. Returns each period's title, and the time at which the period began."""

    def observe(is_wanted: Callable[[str, str], bool]) -> None:
        time.sleep(args.seconds)
        if not args.round_robin:
            wait_until("requests follow the leaders", lambda: site.is_routed(client, is_wanted))

    def is_at_home(city: str, zone: str) -> bool:
        return zone == HOMES[city]

    periods = [("all is well", time.monotonic())]
    observe(is_at_home)

    failed = time.monotonic()
    site.order(args.fault, "a0").check_returncode()
    periods += [(f"the first 2 s after `{args.fault} a0`", failed), ("a0 is away", failed + SETTLING_SECONDS)]
    time.sleep(SETTLING_SECONDS)
    observe(lambda _, zone: zone in ("b", "c"))

    periods.append(("a0 takes its shards back", time.monotonic()))
    site.order(*REMEDIES[args.fault]).check_returncode()
    wait_until("every shard is at home", site.is_ready)
    time.sleep(SETTLING_SECONDS)
    periods.append(("all is well again", time.monotonic()))
    observe(is_at_home)
    return periods


def report(puts: list[Put], periods: list[tuple[str, float]]) -> None:
    print(f"{'':38}{'PUTS':>7}{'UNDER 1 MS':>12}{'P50 MS':>8}{'P99 MS':>8}{'MAX MS':>8}")
    for (title, began), (_, ended) in zip(periods, [*periods[1:], ("", math.inf)]):
        if ms := sorted(put.ms for put in puts if began <= put.ended < ended):
            share, figures = sum(it < 1 for it in ms) / len(ms), (ms[len(ms) // 2], ms[len(ms) * 99 // 100], ms[-1])
            print(f"{title:38}{len(ms):7}{share:12.2%}" + "".join(f"{it:8.2f}" for it in figures))
    (_, failed), (_, mended) = periods[1], periods[3]
    late = [it.ended for it in puts if failed < it.ended < mended and HOMES[it.city] == "a" and it.zone in ("a", "")]
    print(f"Zone a answered its last put {max(late, default=failed) - failed:.2f} s after the failure.")


def check_charges(client: edkv.Client, cities: list[City], ledger: Path) -> int:
    """Every charge is for a record that still exists, and every trip has been charged. Returns their number."""
    charges = {(city, trip, fare) for city, trip, fare in map(json.loads, ledger.read_text().splitlines())}
    trips = {(city.name, trip, fare) for city in cities for trip, fare in city.fares.items()}
    require(charges == trips, f"the ledger and the trips differ in {charges ^ trips}")
    for city, trip, fare in charges:
        stored = client.get(f"{{{city}}}:fare:{trip}", durable=True).value
        require(stored == b"%d" % fare, f"trip {trip} was charged {fare}, but its record is {stored!r}")
    return len(charges)


def run(site: Site, client: edkv.Client, args: argparse.Namespace) -> None:
    cities, stop = [City(name, site.balancer_port) for name in HOMES], threading.Event()
    for city in cities:
        # The riders expect to find every driver, so these first positions must outlast any failover.
        while not is_stored(client, f"{{{city.name}}}:drivers", city.places):
            pass
    work = [function for city in cities for function in city.work(stop)]
    with ThreadPoolExecutor(len(work)) as threads:
        results = [threads.submit(function) for function in work]
        try:
            time.sleep(1)
            periods = play(site, client, args)
        finally:
            stop.set()
    for result in results:
        result.result()
    report([put for city in cities for phone in city.phones for put in phone.puts], periods)
    print(f"Every answer was right, and each of {check_charges(client, cities, site.ledger)} charges has its record.")


def is_stored(client: edkv.Client, key: str, positions: dict[str, tuple[float, float]]) -> bool:
    with suppress(edkv.Lost, edkv.Unknown):
        client.geoadd(key, positions, durable=True)
        return True
    return False


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--edkv", default="edkv", help="the program (default: the one on the PATH)")
    parser.add_argument("--port", type=int, default=7000, help="the first of 500 free ports (default: 7000)")
    parser.add_argument("--seconds", type=float, default=5, help="how long each steady period lasts (default: 5)")
    parser.add_argument("--fault", choices=REMEDIES, default="kill", help="what happens to a0 (default: kill)")
    parser.add_argument("--round-robin", action="store_true", help="balance without the map, to compare")
    args = parser.parse_args()
    with ExitStack() as stack:
        site = Site(args.edkv, args.port, Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="edkv-zones-"))))
        site.start(stack, follows_leaders=not args.round_robin)
        run(site, stack.enter_context(edkv.Client(*site.seeds, timeout=PATIENCE)), args)


if __name__ == "__main__":
    main()
