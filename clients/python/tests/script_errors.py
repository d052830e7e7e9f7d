"""On a real cluster: whatever a script's error says, the script has run once, and its writes decide the error."""

import asyncio
import sys
from collections.abc import Awaitable, Callable
from typing import Any

import edkv

TEXTS = [
    "ERR invalid password",
    "ERR max number of clients reached",
    "LOADING truck",
    "ASK dispatcher",
    "MOVED house",
    f"MOVED 1 {sys.argv[1]}",
    "NOAUTH rider",
    "WRONGPASS word",
    "TRYAGAIN tomorrow",
    "LOST luggage",
    "UNKNOWN street",
]
FAIL = "return redis.error_reply(ARGV[1])"


async def check(call: Callable[..., Awaitable[Any]], key: str) -> None:
    for runs, text in enumerate(TEXTS, 1):
        for name, script in ("eval", f"redis.call('INCR', KEYS[1]) {FAIL}"), ("eval_ro", FAIL):
            try:
                await call(name, script, [key], [text])
            except (edkv.Rejected, edkv.Unknown) as error:
                assert isinstance(error, edkv.Unknown) == (name == "eval"), repr(error)
                assert text.partition(" ")[2] in str(error), error
            else:
                sys.exit(f"{text} was no error")
        assert (await call("get", key)).value == b"%d" % runs, text


async def main() -> None:
    with edkv.Client(sys.argv[1], timeout=60, reply_timeout=30) as blocking:
        await check(lambda name, *args: asyncio.to_thread(getattr(blocking, name), *args), "blocking")
    async with edkv.AsyncClient(sys.argv[1], timeout=60, reply_timeout=30) as client:
        await check(lambda name, *args: getattr(client, name)(*args), "asyncio")


asyncio.run(main())
