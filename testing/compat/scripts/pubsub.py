"""redis-py's Pub/Sub, through a failover. crates/edkv/tests/e2e/libraries/on_scripts.rs runs this, and kills the leader."""

import sys

import redis

host, port = sys.argv[1].rsplit(":", 1)
client = redis.RedisCluster(host=host, port=int(port))
# The seed does not lead, and so outlives the failover. It hears the sharded channel as a follower.
subscriber = redis.Redis(host, int(port)).pubsub()
subscriber.subscribe("trip")
subscriber.ssubscribe("room")
news = subscriber.listen()
assert [next(news)["type"] for _ in range(2)] == ["subscribe", "ssubscribe"]


def exchange() -> None:
    for command, channel in ("SPUBLISH", "room"), ("PUBLISH", "trip"):
        for number in range(50):
            client.execute_command(command, channel, number)
        assert [int(next(news)["data"]) for _ in range(50)] == list(range(50))


exchange()
input("fail over\n")
exchange()
