"""One zone's dispatch service. It can serve any city, and is quickest for the cities that its own zone leads.

    POST /CITY/ping?driver=&longitude=&latitude=     a put: answered from the leader's memory
    POST /CITY/search?longitude=&latitude=           the nearest drivers
    POST /CITY/assign?trip=&longitude=&latitude=     the trip's driver, once no failover can change that
    POST /CITY/finish?trip=&driver=&fare=            a put: records the fare, and frees the driver
    POST /CITY/charge?trip=                          charges the fare, once no failover can lose it

Every key of a city has the city as its hash tag, so one shard has them all. Each request is safe to repeat.
"""

import argparse
import json
import sys
import time
from collections.abc import Callable
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path
from socketserver import ForkingMixIn
from typing import Any
from urllib.parse import parse_qsl, urlsplit

import edkv

SEARCH_METRES = 2000
SEARCH_COUNT = 10
POSITION_SECONDS = 600

ASSIGN = """
local driver = redis.call('GET', KEYS[1])
if driver then return driver end
for place = 2, #ARGV do
    if redis.call('HSETNX', KEYS[2], ARGV[place], ARGV[1]) == 1 then
        redis.call('SET', KEYS[1], ARGV[place])
        return ARGV[place]
    end
end
"""
FINISH = """
redis.call('SET', KEYS[1], ARGV[3])
if redis.call('HGET', KEYS[2], ARGV[1]) == ARGV[2] then redis.call('HDEL', KEYS[2], ARGV[1]) end
"""

Reply = dict[str, Any]


class Dispatch:
    def __init__(self, client: edkv.Client, ledger: Path) -> None:
        self.client, self.ledger = client, ledger

    def ping(self, city: str, driver: str, longitude: str, latitude: str) -> Reply:
        position = {driver: (float(longitude), float(latitude))}
        return timed(lambda: self.client.geoadd(f"{{{city}}}:drivers", position, ttl=POSITION_SECONDS))

    def search(self, city: str, longitude: str, latitude: str) -> Reply:
        centre = float(longitude), float(latitude)
        found = self.client.nearest(f"{{{city}}}:drivers", centre, SEARCH_METRES, SEARCH_COUNT).value
        return {"drivers": [it.member.decode() for it in found]}

    def assign(self, city: str, trip: str, longitude: str, latitude: str) -> Reply:
        drivers, scope = self.search(city, longitude, latitude)["drivers"], self.client.scope()
        driver = scope.eval(ASSIGN, [f"{{{city}}}:trip:{trip}", f"{{{city}}}:busy"], [trip, *drivers]).value
        # Without this, a failover could free the driver after the rider has been told.
        scope.sync()
        return {"driver": driver and driver.decode()}

    def finish(self, city: str, trip: str, driver: str, fare: str) -> Reply:
        keys, cents = [f"{{{city}}}:fare:{trip}", f"{{{city}}}:busy"], int(fare)
        return timed(lambda: self.client.eval(FINISH, keys, [driver, trip, cents]))

    def charge(self, city: str, trip: str) -> Reply:
        """Charges nothing if a failover has lost the fare. The driver's phone then sends `finish` again."""
        scope = self.client.scope()
        fare = scope.get(f"{{{city}}}:fare:{trip}").value
        if fare is None:
            return {"fare": None}
        scope.sync()
        # The ledger stands for a payment service, which takes the trip as its idempotency key.
        with self.ledger.open("a") as ledger:
            ledger.write(json.dumps([city, trip, int(fare)]) + "\n")
        return {"fare": int(fare)}


def timed(put: Callable[[], object]) -> Reply:
    began = time.perf_counter()
    put()
    return {"put_ms": 1000 * (time.perf_counter() - began)}


def serve(zone: str, port: int, dispatch: Dispatch) -> None:
    methods: list[Callable[..., Reply]] = [
        dispatch.ping,
        dispatch.search,
        dispatch.assign,
        dispatch.finish,
        dispatch.charge,
    ]
    actions = {method.__name__: method for method in methods}

    class Handler(BaseHTTPRequestHandler):
        protocol_version, disable_nagle_algorithm, wbufsize = "HTTP/1.1", True, -1

        def do_POST(self) -> None:
            try:
                url = urlsplit(self.path)
                _, city, action = url.path.split("/")
                status, reply = HTTPStatus.OK, actions[action](city, **dict(parse_qsl(url.query)))
            except (edkv.Unavailable, edkv.Unknown, edkv.Lost) as error:
                status, reply = HTTPStatus.SERVICE_UNAVAILABLE, {"error": repr(error)}
            except (edkv.Rejected, KeyError, TypeError, ValueError) as error:
                status, reply = HTTPStatus.BAD_REQUEST, {"error": repr(error)}
            body = json.dumps({"zone": zone, **reply}).encode()
            self.send_response_only(status)
            self.send_header("Content-Type", "application/json")
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    # A process for each connection. Threads would wait for each other in the interpreter, for milliseconds.
    class Server(ForkingMixIn, HTTPServer):
        request_queue_size, max_children = 128, 256

        def handle_error(self, *args: Any) -> None:
            # HAProxy's health checks end with a reset.
            if not isinstance(sys.exception(), ConnectionError):
                super().handle_error(*args)

    Server(("127.0.0.1", port), Handler).serve_forever()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--zone", required=True)
    parser.add_argument("--port", required=True, type=int)
    parser.add_argument("--seeds", required=True, help="the nodes' client addresses, with commas")
    parser.add_argument("--node", required=True, help="the client address of this zone's node")
    parser.add_argument("--host", required=True, help="where `edkv dev` gives this zone's way to the other nodes")
    parser.add_argument("--ledger", required=True, type=Path)
    args = parser.parse_args()

    def dial(address: str) -> str:
        return address if address == args.node else f"{args.host}:{address.rpartition(':')[2]}"

    client = edkv.Client(*map(dial, args.seeds.split(",")), dial=dial)
    serve(args.zone, args.port, Dispatch(client, args.ledger))


if __name__ == "__main__":
    main()
