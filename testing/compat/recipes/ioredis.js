// A durable read (read, sync, then act) with ioredis.

import { AsyncLocalStorage } from "node:async_hooks";
import { randomUUID } from "node:crypto";
import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { Cluster, Command, ReplyError } from "ioredis";

const MAY_PASS = /^(LOST|TIMEOUT|TRYAGAIN|(ERR )?CLUSTERDOWN|MOVED) /;
const UNSERVED = /^(LOST|UNKNOWN|TRYAGAIN|(ERR |TIMEOUT )?CLUSTERDOWN|MOVED|ASK) /;
const GIVEN_UP = /^(An earlier call|Too many Cluster redirections|Command (timed out|aborted)|(CLUSTERDOWN|TRYAGAIN) )/;
const SILENT_MS = 6000; // A node that has lost the lead answers well within this time.
const POPS = /^(b?[lr]pop|spop|b?zpop(min|max)|b?[lz]mpop|b?lmove|b?rpoplpush|h?getdel)$/i;
const SCRIPTS = /^eval(sha)?$/i;
const UNASKED = "`durably` may run its function again, so send each pop by itself, and no XREADGROUP.";
const takes = (name) => POPS.test(name) || /^xreadgroup$/i.test(name);
const running = new AsyncLocalStorage(); // The `Taken` of the `durably` that a call is in.
const FOR_EVERY_SLOT = /^(flushall|flushdb|unwatch|wait|waitaof)$/i;
const FOR_TRANSACTIONS = /^(multi|exec|discard)$/i;
const slotOf = (command) => command.getSlot() ?? null;
// ioredis does not know that an `ED.` command's key comes first.
const edKeysOf = (command) => (/^ed\./i.test(command.name) ? command.args.slice(0, 1) : []);

export async function connect(host, port, { clusterId, password, caFile, keyPrefix } = {}) {
  const tls = caFile && { ca: readFileSync(caFile) };
  const login = clusterId ? { username: `default@${clusterId}`, password: password ?? "none" } : { password };
  // Set no `commandTimeout`. A pop that has timed out still waits in the node, and takes a job for nobody.
  const redisOptions = { ...login, tls };
  return guarded(new Cluster([{ host, port }], { redisOptions, keyPrefix, slotsRefreshInterval: 2000 }));
}

function guarded(redis) {
  const duplicate = redis.duplicate.bind(redis);
  redis.duplicate = (...args) => guarded(duplicate(...args));
  // Calls in ioredis's own queues would be overtaken by all others. `keepCallsInOrder` pipelines calls in its place.
  redis.options.enableAutoPipelining = false;
  guardWatches(redis);
  keepCallsInOrder(redis);
  divertPops(redis);
  redis.on("+node", (node) => leaveIfSilent(redis, node));
  return redis.on("error", console.error);
}

// A paused or unreachable node closes no connection. Its calls fail once the oldest is overdue, and its slot has another
// master. The connection is closed too, so that none of them runs later.
function leaveIfSilent(redis, node) {
  let [oldest, since] = [];
  const timer = setInterval(() => {
    const first = node.commandQueue?.peekFront();
    if (first !== oldest) [oldest, since] = [first, Date.now()];
    if (!first || Date.now() - since < SILENT_MS) return;
    if (redis.slots[slotOf(first.command)]?.[0] === `${node.options.host}:${node.options.port}`) return;
    node.flushQueue(new Error("Command timed out"));
    node.stream.destroy();
  }, 500).unref();
  node.once("end", () => clearInterval(timer));
}

// If a watch's connection breaks, ioredis sends the transaction on another. The node aborts that only if it has seen the
// break too, which a firewall can prevent. So such an `EXEC` becomes a `DISCARD`.
function guardWatches(redis) {
  const watches = new Map(); // The connection on which each `WATCH` was last sent.
  const outcomes = new WeakMap(); // What to say if ioredis sends a watched `EXEC` again.
  const aborted = (exec) => exec.resolve(null);
  const unknown = (exec) => exec.reject(new Error("The watched transaction got no reply, and may have been applied."));
  const tidying = new WeakSet(); // The recipe's own `UNWATCH`es, which end no watch of another connection.

  function tidy(node) {
    const unwatch = new Command("unwatch");
    tidying.add(unwatch);
    node.sendCommand(unwatch).catch(() => {});
  }

  // Returns whether any watch was on another connection than `node`.
  function endWatches(node) {
    const others = new Set([...watches.values()].filter((other) => other !== node));
    watches.clear();
    others.forEach(tidy);
    return others.size > 0;
  }

  // A watch that has failed guards nothing. But one that timed out may still begin, and abort some later transaction.
  function forget(watch, node) {
    if (watches.delete(watch) && ![...watches.values()].includes(node)) tidy(node);
  }

  redis.on("+node", (node) => {
    const send = node.sendCommand.bind(node);
    node.sendCommand = (command, stream) => {
      const name = command.name.toLowerCase();
      if (name === "watch") {
        watches.set(command, node);
        command.promise.catch(() => forget(command, node));
      }
      // A connection that is not ready puts the command in a queue, from which it comes here again.
      if (node.status !== "ready") return send(command, stream);
      if (name === "discard" || (name === "unwatch" && !command.inTransaction && !tidying.has(command))) endWatches(node);
      if (name !== "exec") return send(command, stream);

      let conclude = outcomes.get(command);
      if (!conclude && watches.size > 0) {
        if (endWatches(node)) conclude = aborted;
        outcomes.set(command, conclude ?? unknown);
      }
      if (!conclude) return send(command, stream);
      send(new Command("discard"), stream).then(() => conclude(command), (error) => command.reject(error));
      return command.promise;
    };
  });
}

// ioredis sends a refused call again after later ones have run. So a call or a pipeline waits for the earlier ones on its
// slots, and fails if one of those stays unserved. The calls that wait for one slot go together, as a pipeline.
function keepCallsInOrder(redis) {
  const [send, pipeline, quit] = [redis.sendCommand, redis.pipeline, redis.quit].map((it) => it.bind(redis));
  const latest = new Map(); // Each busy slot's last turn. One under `null` counts for every other slot.
  const begun = new WeakSet(); // The commands that have had their turn.
  const turnOf = new WeakMap();
  const notSent = (cause) => new Error("An earlier call on this slot failed, so this one was not sent.", { cause });
  const errorOf = (reply) => reply.then(() => undefined, (error) => error);
  const isUnserved = (error) => error && (!(error instanceof ReplyError) || UNSERVED.test(error.message));
  const errorsOfPipeline = (replies) => (replies ?? []).map(([error]) => error);
  const keySlotOf = (command) => slotOf(command) ?? slotOf(new Command("get", edKeysOf(command)));

  // Calls `run`, which sends `commands`, after the earlier turns of their slots. Until then, calls may join `group`.
  function takeTurn(commands, run, errorsOf, group) {
    const known = [...new Set(commands.map(keySlotOf))].filter((slot) => slot !== null);
    const has = (names) => commands.some((command) => names.test(command.name));
    const isForAll = has(FOR_EVERY_SLOT) || (known.length === 0 && has(FOR_TRANSACTIONS));
    const slots = isForAll ? [null] : known;
    const turns = isForAll ? [...latest.values()] : slots.map((slot) => latest.get(slot) ?? latest.get(null));
    const earlier = turns.filter(Boolean).map((it) => it.unserved);
    if (isForAll) latest.clear();
    const turn = { group, commands };
    function begin() {
      for (const command of commands) turnOf.set(command, turn);
      return run();
    }
    function runIfServed(errors) {
      turn.group = undefined;
      const cause = errors.find(Boolean);
      if (!cause) return begin();
      const error = notSent(cause);
      for (const command of commands) {
        command.promise.catch(() => {});
        command.reject(error);
      }
      throw error;
    }
    function end(errors) {
      for (const slot of slots) if (latest.get(slot) === turn) latest.delete(slot);
      errors.filter(isUnserved).forEach(nameOutage);
      return errors.find(isUnserved);
    }
    const result = earlier.length > 0 ? Promise.all(earlier).then(runIfServed) : begin();
    turn.unserved = result.then((value) => end(errorsOf(value)), (error) => end([error]));
    for (const slot of slots) latest.set(slot, turn);
    return result.then((value) => value); // A failure that the caller ignores is still an unhandled rejection.
  }

  // ioredis would send a pipeline's redirected commands all at once, and each would find its own way to the leader.
  function resendInOrder(command, turn) {
    command.redirection = undefined; // It may be stale by the time that the command is sent.
    turn.resent ??= Promise.all(turn.commands.slice(0, turn.commands.indexOf(command)).map((it) => errorOf(it.promise)));
    turn.resent = turn.resent.then(async (errors) => {
      const cause = errors.find(isUnserved);
      if (cause) command.reject(notSent(cause));
      return [cause ?? (await errorOf(send(command)))];
    });
    return command.promise;
  }

  redis.sendCommand = (command, stream, batch) => {
    if (command.redirection && turnOf.has(command)) return resendInOrder(command, turnOf.get(command));
    const isNew = !batch && !begun.has(command);
    begun.add(command);
    if (!isNew) return send(command, stream, batch);
    if (command.getKeys().length === 0) command.keys = edKeysOf(command);
    const last = slotOf(command) !== null && latest.get(slotOf(command));
    // A pipeline would call a callback for each attempt, and would fail as a whole for keys of several slots.
    if (!last || command.callback || command.getKeys().length > 1) {
      const reply = takeTurn([command], () => send(command), () => []);
      if (command.callback) reply.catch(() => {});
      return reply;
    }
    const group = (last.group ?? pipeline()).sendCommand(command);
    const at = group.length - 1;
    group.replies ??= takeTurn(group._queue, () => group.exec(), errorsOfPipeline, group);
    return group.replies.then((replies) => (replies[at][0] ? Promise.reject(replies[at][0]) : replies[at][1]));
  };

  for (const name of ["pipeline", "multi"]) {
    const make = redis[name].bind(redis);
    redis[name] = (...args) => {
      const made = make(...args);
      const exec = made.exec;
      made.exec = (...rest) => {
        // In a pipeline, this may only end a transaction.
        if (name === "pipeline" && made._transactions > 0) return exec.apply(made, rest);
        made.exec = exec;
        if (running.getStore()?.redis === redis) {
          if (made._queue.some((command) => takes(command.name))) return alsoTo(rest[0], Promise.reject(new Error(UNASKED)));
          made._queue.forEach(forbidWrites);
        }
        return alsoTo(rest[0], takeTurn(made._queue, () => made.exec(), errorsOfPipeline));
      };
      return made;
    };
  }

  redis.quit = (callback) => {
    const waiting = [...latest.values()].map((turn) => turn.unserved);
    return alsoTo(callback, Promise.all(waiting).then(() => quit()));
  };
}

// BullMQ knows an outage by one word. After any other error in storing a result, it records the finished job as failed.
function nameOutage(error) {
  if (GIVEN_UP.test(error.message) && !/ECONNREFUSED/.test(error.message)) error.message += " (an outage, like ECONNREFUSED)";
}

function alsoTo(callback, promise) {
  if (callback) promise.then((value) => callback(null, value), callback);
  return promise;
}

// Sends an `ED.` command. ioredis cannot tell where the key is in one, so it would add no prefix and pick a node at
// random.
export async function call(redis, command, key, ...rest) {
  const fullKey = Buffer.concat([Buffer.from(redis.options.keyPrefix ?? ""), Buffer.from(key)]);
  const request = new Command(command, [fullKey, ...rest], { replyEncoding: "utf8" });
  return redis.sendCommand(Object.assign(request, { keys: [fullKey] }));
}

// Makes a script read-only. ioredis chooses between `EVAL` and `EVALSHA` as it writes the command.
function forbidWrites(command) {
  if (!SCRIPTS.test(command.name)) return;
  const choose = command.toWritable.bind(command);
  command.toWritable = (socket) => choose(socket) && new Command(`${command.name}_ro`, command.args).toWritable(socket);
}

// Hands each pop within a `durably` to its `Taken`.
function divertPops(redis) {
  const send = redis.sendCommand;
  const seen = new WeakSet(); // ioredis sends a redirected command again.
  // A pop's transaction would end the program's watches, so a client that watches pops on connections of its own.
  let [hasWatched, spare] = [];
  const popper = () => (hasWatched ? (spare ??= redis.duplicate()) : redis);
  redis.on("end", () => (spare = spare?.disconnect()));
  redis.sendCommand = (command, stream, batch) => {
    const { name, args, replyEncoding } = command;
    hasWatched ||= /^watch$/i.test(name);
    if (!(takes(name) || SCRIPTS.test(name)) || seen.has(command)) return send(command, stream, batch);
    seen.add(command);
    const taken = running.getStore();
    if (batch || taken?.redis !== redis) return send(command, stream, batch);
    forbidWrites(command);
    if (!takes(name)) return send(command);
    if (!POPS.test(name)) return alsoTo(command.callback, Promise.reject(new Error(UNASKED)));
    const keys = command.getKeys().slice(0, 1);
    async function popOnce(id) {
      const once = Object.assign(new Command("ED.ONCE", [...keys, id]), { keys });
      const transaction = popper().multi().sendCommand(once).sendCommand(new Command(name, args, { replyEncoding }));
      const replies = await transaction[replyEncoding ? "exec" : "execBuffer"]().catch((error) => [[error.previousErrors?.[0] ?? error]]);
      if (!replies) throw new Error("Another caller's watch has aborted the pop.");
      const [error, value] = replies.at(-1);
      return error ? Promise.reject(error) : value;
    }
    return alsoTo(command.callback, taken.pop([name, ...args], popOnce, (all) => send(new Command("exists", all))));
  };
}

// The pops of one `durably`. Each has an id, so it takes one job however often it is sent, and its reply is durable.
// When `read` runs again, its pops give what they gave before.
class Taken {
  pops = new Set();
  unfinished = new Set();
  deadline = Date.now() + 30_000;
  isGivenUp = false;
  isNested = Boolean(running.getStore()?.redis);

  constructor(redis, key) {
    Object.assign(this, { redis, key });
  }

  // `popOnce` runs the pop with an id, in a transaction, where it never waits. `exists` sends `EXISTS` for whole keys.
  pop(words, popOnce, exists) {
    if (this.isNested) return Promise.reject(new Error("The outer `durably` may run again, so an inner one must not pop."));
    const command = JSON.stringify(words);
    const earlier = [...this.pops].find((pop) => !pop.isGiven && pop.command === command);
    if (earlier) return Promise.resolve(Object.assign(earlier, { isGiven: true }).value);
    const seconds = /^b/i.test(words[0]) ? Number(words.at(/mpop$/i.test(words[0]) ? 1 : -1)) || Infinity : 0;
    const began = Date.now();
    const result = this.poll(command, popOnce, () => exists(keysOf(words)), began + 1000 * seconds).finally(() => {
      this.deadline += Date.now() - began;
      this.unfinished.delete(result);
    });
    this.unfinished.add(result);
    return result;
  }

  async poll(command, popOnce, mayHaveJob, until) {
    while (!this.isGivenUp) {
      const value = await running.run(undefined, untilAnswered, popOnce);
      if (!(value === null || value.size === 0 || (Array.isArray(value) && value.length === 0))) {
        this.pops.add({ command, value, isGiven: true });
        return value;
      }
      // Even a pop that finds nothing logs its id, so the wait only reads.
      do {
        if (Date.now() >= until) return value;
        await sleep(50);
      } while (!this.isGivenUp && !(await mayHaveJob().catch(() => true)));
    }
    throw new Error("`read` has ended before its pop.");
  }

  // Runs `read`, and ends any pop that it leaves waiting.
  async run(read) {
    for (const pop of this.pops) pop.isGiven = false;
    this.isGivenUp = false;
    try {
      return await running.run(this, read);
    } finally {
      this.isGivenUp = true;
      await Promise.allSettled(this.unfinished);
    }
  }
}

// The keys that a blocking pop waits for.
function keysOf([name, ...args]) {
  if (/mpop$/i.test(name)) return args.slice(2, 2 + Number(args[1]));
  return args.slice(0, /(move|push)$/i.test(name) ? 1 : -1);
}

class Unanswered extends Error {}

// Sends a pop until it is answered, or its id is about to expire.
async function untilAnswered(popOnce) {
  for (const [id, deadline] = [randomUUID(), Date.now() + 540_000]; ; await sleep(50)) {
    try {
      return await popOnce(id);
    } catch (cause) {
      if (cause instanceof ReplyError && !MAY_PASS.test(cause.message) && !/^UNKNOWN /.test(cause.message)) throw cause;
      if (Date.now() > deadline) throw new Unanswered("The shard has not answered for 9 minutes.", { cause });
    }
  }
}

// Returns the result of `read` once no failover can erase it. `read` may read or pop any keys in the slot of `key`.
// If this fails after a pop, the error's `popped` has what has been popped.
export async function durably(redis, key, read) {
  const taken = new Taken(redis, key);
  try {
    const value = await readUntilSynced(taken, read);
    if ([...taken.pops].every((pop) => pop.isGiven)) return value;
    throw new Error("`read` ran again, and left out a pop that had taken something.");
  } catch (error) {
    throw taken.pops.size > 0 ? Object.assign(error, { popped: [...taken.pops].map((pop) => pop.value) }) : error;
  } finally {
    taken.redis = undefined; // What `read` has left running pops as usual.
  }
}

async function readUntilSynced(taken, read) {
  for (let failedReads = 0; ; await sleep(50)) {
    try {
      const mark = await call(taken.redis, "ED.MARK", taken.key, "SHARD");
      failedReads++;
      const value = await taken.run(read);
      failedReads = 0;
      await call(taken.redis, "ED.SYNC", taken.key, mark);
      return value;
    } catch (error) {
      // If the sync reports a loss or fails, discard the value and retry. An error that is not a reply may be a
      // broken connection, but if `read` fails twice in a row while marks succeed, the error comes from `read`.
      const isReply = error instanceof ReplyError;
      if (error instanceof Unanswered || Date.now() > taken.deadline) throw error;
      if (isReply ? !MAY_PASS.test(error.message) : failedReads > 1) throw error;
      if (isReply) failedReads = 0;
    }
  }
}
