"""Makes the calls of `clients/scenarios.txt`. `crates/edkv-client/tests/scripted/scenarios.rs` runs this script.

The arguments are the client's options. Each line of input is `NAME CALL`. The script prints `NAME began` once later
calls are sure to be ordered after the call, and `NAME OUTCOME` when the call ends.
"""

import itertools
import math
import os
import sys
import threading

import edkv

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


def read(client, reads, steps):
    found = []
    for step, word in zip(steps[::2], steps[1::2]):
        if step == "get":
            found.append(short(reads.get(word).receipt))
        elif step == "adopt":
            reads.adopt(receipt(word))
        else:
            reads.mark(word)
            found.append(str(client.command("HGET", word, "fare")))
    return " ".join(found)


def make(client, scope, call, *args):
    match call, *args:
        case "put", key, value, *ttl:
            return short(client.put(key, value, ttl=float(*ttl) if ttl else None))
        case "put_zeros", key, length:
            return short(client.put(key, bytes(int(length))))
        case "get" | "get_durable", key:
            answer = client.get(key, durable=call != "get")
            return f"{answer.value.decode()} {short(answer.receipt)}"
        case "del" | "del_durable", key:
            answer = client.delete(key, durable=call != "del")
            return f"{'existed' if answer.value else 'absent'} {short(answer.receipt)}"
        case "mark", key:
            return short(client.mark(key))
        case "sync", start:
            return short(client.sync(receipt(start)))
        case "fate", about:
            return FATES[client.survived(receipt(about))]
        case "command", *words:
            return client.command(*words)
        case "durably", *steps:
            return client.durably(lambda reads: read(client, reads, steps))
        case "scope.adopt", receipts, *history:
            for fields in itertools.product(*map(numbers, receipts.split("-"))):
                scope.adopt(edkv.Receipt(int(*history) if history else 0xF, *fields))
        case "scope.put", key:
            scope.put(key, "1")
        case _:
            getattr(scope, call.removeprefix("scope.").replace("del", "delete"))(*args)
    return "ok"


def describe(error):
    if not isinstance(error, edkv.Lost):
        return type(error).__name__.lower() if isinstance(error, edkv.Error) else repr(error)
    cuts = [f"lost {loss.epoch} {loss.last_index} {short(loss.resume)}" for loss in error.losses]
    runs = itertools.groupby(operation.survived for operation in error.operations)
    return ", ".join(cuts + ["truncated"] * error.truncated + [f"{len(list(run))} {FATES[it]}" for it, run in runs])


class Observed(threading.Condition):
    """A scope's lock that signals when a sync has recorded the operations that the sync must wait for."""

    def wait_for(self, predicate):
        threading.current_thread().has_begun.set()
        return super().wait_for(predicate)


def obey():
    # A service may do all its work in other threads, so every scenario runs after the main thread has returned.
    threading.main_thread().join()
    options = dict(word.split("=") for word in sys.argv[1:])
    seeds, dial = options.pop("seeds").split(","), options.pop("dial", None)
    times = {name: math.inf if value == "max" else float(value) for name, value in options.items()}
    client = edkv.Client(*seeds, dial=lambda address: dial or address, **times)
    scope = client.scope()
    scope._lock = Observed()

    def run(name, *words):
        try:
            say(name, make(client, scope, *words))
        except Exception as error:  # noqa: BLE001 (any error is an outcome)
            say(name, describe(error))
        threading.current_thread().has_begun.set()

    for line in sys.stdin:
        name, call, *args = line.split()
        thread = threading.Thread(target=run, args=(name, call, *args), daemon=True)
        thread.has_begun = threading.Event()
        thread.start()
        if call in ("scope.sync", "scope.adopt"):
            thread.has_begun.wait()
        say(name, "began")


threading.Thread(target=obey).start()
