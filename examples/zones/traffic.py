"""The drivers and riders of one city. They know only the load balancer, and check every answer."""

import json
import math
import random
import threading
import time
import uuid
from collections.abc import Callable
from functools import partial
from http import HTTPStatus
from http.client import HTTPConnection, HTTPException
from typing import Any, NamedTuple
from urllib.parse import urlencode

DRIVERS = 25
RIDERS = 2
PINGS_A_SECOND = 100
TRIPS_A_SECOND = 4
"""For each rider."""
PATIENCE = 60


class WrongAnswer(Exception):
    pass


class Put(NamedTuple):
    ended: float
    city: str
    zone: str
    ms: float


class Phone:
    """One connection to the load balancer."""

    def __init__(self, port: int, city: str) -> None:
        self.connection, self.city = HTTPConnection("127.0.0.1", port, timeout=PATIENCE), city
        self.puts: list[Put] = []

    def ask(self, action: str, **arguments: object) -> Any:
        """Repeats the request until it is answered. A put that fails counts as an infinitely slow one."""
        deadline = time.monotonic() + PATIENCE
        while time.monotonic() < deadline:
            try:
                self.connection.request("POST", f"/{self.city}/{action}?{urlencode(arguments)}")
                response = self.connection.getresponse()
                status, body = response.status, response.read()
            except (OSError, HTTPException):
                self.connection.close()
                status, body = HTTPStatus.SERVICE_UNAVAILABLE, b""
            require(status in (HTTPStatus.OK, HTTPStatus.SERVICE_UNAVAILABLE), f"{action} got {status}: {body!r}")
            reply = json.loads(body) if status == HTTPStatus.OK else {}
            if action in ("ping", "finish"):
                self.puts.append(Put(time.monotonic(), self.city, reply.get("zone", ""), reply.get("put_ms", math.inf)))
            if reply:
                return reply
            time.sleep(0.02)
        raise TimeoutError(f"{action} in {self.city} got no answer for {PATIENCE} s")


class City:
    """Its drivers wait on a grid, over 500 m apart, and never stray more than 80 m from their places."""

    def __init__(self, name: str, port: int) -> None:
        self.name, self.phones = name, [Phone(port, name) for _ in range(1 + RIDERS)]
        self.places = {f"{name}-{it}": (4.9 + it % 5 / 100, 52.3 + it // 5 / 200) for it in range(DRIVERS)}
        self.fares: dict[str, int] = {}
        """By trip, those that have been charged."""
        self._busy: dict[str, str] = {}

    def near(self, driver: str) -> dict[str, float]:
        longitude, latitude = (it + random.uniform(-0.0005, 0.0005) for it in self.places[driver])
        return {"longitude": longitude, "latitude": latitude}

    def ping(self, phone: Phone) -> None:
        driver = random.choice(list(self.places))
        phone.ask("ping", driver=driver, **self.near(driver))

    def ride(self, phone: Phone) -> None:
        trip, nearest, fare = uuid.uuid4().hex, random.choice(list(self.places)), random.randrange(500, 5000)
        here = self.near(nearest)
        found = phone.ask("search", **here)["drivers"]
        require(found[:1] == [nearest] and set(found) <= self.places.keys(), f"near {nearest} were {found}")

        driver = phone.ask("assign", trip=trip, **here)["driver"]
        require(driver in self.places, f"trip {trip} got the driver {driver}")
        require(self._busy.setdefault(driver, trip) == trip, f"{driver} has two trips")
        require(phone.ask("assign", trip=trip, **here)["driver"] == driver, f"trip {trip} has two drivers")
        del self._busy[driver]

        charged = None
        while charged is None:
            phone.ask("finish", trip=trip, driver=driver, fare=fare)
            charged = phone.ask("charge", trip=trip)["fare"]
        require(charged == fare, f"trip {trip} cost {fare}, and was charged {charged}")
        self.fares[trip] = fare

    def work(self, stop: threading.Event) -> list[Callable[[], None]]:
        """A function for each of the city's threads."""
        pings = partial(repeat, partial(self.ping, self.phones[0]), PINGS_A_SECOND, stop)
        return [pings, *(partial(repeat, partial(self.ride, it), TRIPS_A_SECOND, stop) for it in self.phones[1:])]


def repeat(step: Callable[[], None], rate: float, stop: threading.Event) -> None:
    """Keeps to a random schedule, and so catches up after a stall."""
    due = time.monotonic()
    while not stop.wait(max(0, due - time.monotonic())):
        step()
        due += random.expovariate(rate)


def require(is_right: bool, otherwise: str) -> None:
    if not is_right:
        raise WrongAnswer(otherwise)
