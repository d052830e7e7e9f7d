"""Makes the calls of `clients/scenarios.txt`. `crates/edkv-client/tests/scripted/scenarios.rs` runs this script.

The arguments are `blocking` or `asyncio`, and then the client's options. Each line of input is `NAME CALL`. The
script prints `NAME began` once later calls are sure to be ordered after the call, and
`NAME OUTCOME` when the call ends.
"""

import asyncio
import functools
import inspect
import itertools
import math
import os
import sys
import threading

import edkv
from edkv import _scope_state, _threads

FATES = {True: "safe", False: "gone", None: "undecided"}


def say(name, words):
    os.write(1, f"{name} {words}\n".encode())


def receipt(short):
    return edkv.Receipt.parse(f"f-{short}")


def short(receipt):
    return str(receipt).partition("-")[2]


def numbers(text):
    first, _, end = text.partition("..")
    return range(int(first), int(end) if end else int(first) + 1)


def text(value):
    """A result as words. A number has no needless decimals, and anything with parts is its parts in order."""
    match value:
        case None:
            return "nil"
        case bool():
            return "yes" if value else "no"
        case bytes():
            return value.decode()
        case float():
            return f"{value:g}"
        case edkv.Receipt():
            return short(value)
        case edkv.FeedId():
            return str(value)
        case edkv.Change():
            return text([part for part in vars(value).values() if part not in (None, b"")])
        case edkv.Record():
            return text([value.value, *filter(None, [value.expires_at])])
        case edkv.Answer() | edkv.Nearby() | edkv.Changes() | edkv.Snapshot():
            return text(list(vars(value).values()))
        case dict():
            return text(sorted(value.items()))
        case list() | tuple():
            return " ".join(filter(None, map(text, value)))
    return str(value)


async def done(result):
    """The result of a call of either client."""
    return await result if inspect.isawaitable(result) else result


def data_call(target, call, key, *words):
    """Makes one of the calls that a client, a scope and a durable read share."""
    options = {"ttl": float(words[-1][4:])} if words and words[-1].startswith("ttl=") else {}
    options |= {"durable": True} if words and words[-1] == "durable" else {}
    args = [(int if word.lstrip("-").isdigit() else float)(word) for word in words if word.lstrip("-")[:1].isdigit()]
    match call, *words[: len(words) - len(options)]:
        case "zadd", member, _:
            return target.zadd(key, {member: args[0]}, **options)
        case "geoadd", member, *_:
            return target.geoadd(key, {member: tuple(args)}, **options)
        case "zincrby", member, _:
            return target.zincrby(key, member, *args)
        case "eval" | "eval_ro", script, *rest:
            return getattr(target, call)(script, [key], rest)
        case ("eval",):
            return target.eval(key, [])
        case "nearest", *_:
            return target.nearest(key, tuple(args[:2]), *args[2:])
        case "zrange" | "zrange_by_score", *_:
            return getattr(target, call)(key, *args)
        case _, *rest:
            return getattr(target, call.replace("del", "delete"))(key, *rest, **options)


async def read(client, reads, steps):
    found = []
    for step, word in zip(steps[::2], steps[1::2]):
        if step == "get":
            found.append(short((await done(reads.get(word))).receipt))
        elif step == "adopt":
            reads.adopt(receipt(word))
        elif step == "zcard":
            found.append(text(await done(reads.zcard(word))))
        else:
            await done(reads.mark(word))
            found.append(str(await done(client.command("HGET", word, "fare"))))
    return " ".join(found)


class Calls:
    def __init__(self, client):
        self.client, self.scope, self.feed = client, client.scope(), None

    async def make(self, call, *args):
        client = self.client
        match call, *args:
            case "put", key, value, *ttl:
                return await done(client.put(key, value, ttl=float(*ttl) if ttl else None))
            case "put_zeros", key, length:
                return await done(client.put(key, bytes(int(length))))
            case "get" | "get_durable", key:
                return await done(client.get(key, durable=call != "get"))
            case "del" | "del_durable", key:
                answer = await done(client.delete(key, durable=call != "del"))
                return "existed" if answer.value else "absent", answer.receipt
            case "zones", *keys:
                zones = await done(client.zones())
                return " ".join(zones.of(key) or "none" for key in keys)
            case "sync", start:
                return await done(client.sync(receipt(start)))
            case "fate", about:
                return FATES[await done(client.survived(receipt(about)))]
            case "durably", *steps:
                run = _threads.run if isinstance(client, edkv.Client) else lambda attempt: attempt
                return await done(client.durably(lambda reads: run(read(client, reads, steps))))
            case "get_after_durably", key:
                keep = (lambda reads: reads) if isinstance(client, edkv.Client) else functools.partial(asyncio.sleep, 0)
                reads = await done(client.durably(keep))
                try:
                    return await done(reads.get(key))
                except RuntimeError:
                    return "too late"
            case "feed", *cursors:
                self.feed = client.feed(edkv.FeedPosition.parse(" ".join(cursors)))
                return "ok"
            case ("feed_end",):
                return await done(client.feed_end())
            case ("feed.position",):
                return "at", self.feed.position
            case ("feed.next",):
                event = await done(self.feed.next())
                return type(event).__name__.lower(), event, "at", self.feed.position
        if call.startswith("scope."):
            return await self.make_in_scope(call.removeprefix("scope."), *args)
        return await done(data_call(client, call, *args))

    async def make_in_scope(self, call, *args):
        match call, *args:
            case "adopt", receipts, *history:
                for fields in itertools.product(*map(numbers, receipts.split("-"))):
                    self.scope.adopt(edkv.Receipt(int(*history) if history else 0xF, *fields))
            case "put", key:
                await done(self.scope.put(key, "1"))
            case "get" | "del" | "mark" | "mark_all" | "sync", *_:
                await done(getattr(self.scope, call.replace("del", "delete"))(*args))
            case _:
                return await done(data_call(self.scope, call, *args))
        return "ok"

    async def report(self, name, *words):
        try:
            say(name, text(await self.make(*words)))
        except Exception as error:  # noqa: BLE001 (any error is an outcome)
            say(name, describe(error))


def describe(error):
    if not isinstance(error, edkv.Lost):
        return type(error).__name__.lower() if isinstance(error, edkv.Error) else repr(error)
    cuts = [f"lost {loss.epoch} {loss.last_index} {short(loss.resume)}" for loss in error.losses]
    runs = itertools.groupby(operation.survived for operation in error.operations)
    return ", ".join(cuts + ["truncated"] * error.truncated + [f"{len(list(run))} {FATES[it]}" for it, run in runs])


def arguments():
    options = dict(word.split("=") for word in sys.argv[2:])
    seeds, dial = options.pop("seeds").split(","), options.pop("dial", None)
    times = {name: math.inf if value == "max" else float(value) for name, value in options.items()}
    return seeds, {"dial": lambda address: dial or address, **times}


def signal_begun_in(owner, method_name):
    method = getattr(owner, method_name)

    def signalling(*args):
        getattr(threading.current_thread(), "has_begun", threading.Event()).set()
        return method(*args)

    setattr(owner, method_name, signalling)


def obey_in_threads():
    # A service may do all its work in other threads, so every scenario runs after the main thread has returned.
    threading.main_thread().join()
    seeds, options = arguments()
    calls = Calls(edkv.Client(*seeds, **options))
    # A sync has begun once it waits for earlier operations, or goes on to check the scope.
    signal_begun_in(_threads.Semaphore, "acquire")
    signal_begun_in(_scope_state.ScopeState, "check_health")

    def run(*words):
        _threads.run(calls.report(*words))
        threading.current_thread().has_begun.set()

    for line in sys.stdin:
        name, call, *args = line.split()
        thread = threading.Thread(target=run, args=(name, call, *args), daemon=True)
        thread.has_begun = threading.Event()
        thread.start()
        if call in ("scope.sync", "scope.adopt", "feed"):
            thread.has_begun.wait()
        say(name, "began")


async def obey_in_tasks():
    seeds, options = arguments()
    calls, tasks = Calls(await edkv.AsyncClient(*seeds, **options)), []
    while words := (await asyncio.to_thread(sys.stdin.readline)).split():
        tasks.append(asyncio.create_task(calls.report(*words)))
        await asyncio.sleep(0)
        say(words[0], "began")


if sys.argv[1] == "asyncio":
    asyncio.run(obey_in_tasks())
else:
    threading.Thread(target=obey_in_threads).start()
