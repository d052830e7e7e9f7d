// A durable read (read, sync, then act) with node-redis.

import { AsyncLocalStorage } from "node:async_hooks";
import { randomUUID } from "node:crypto";
import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { createCluster, ErrorReply, WatchError } from "redis";

const MAY_PASS = /^(LOST|TIMEOUT|TRYAGAIN|(ERR )?CLUSTERDOWN|MOVED) /;
const UNSERVED = /^(LOST|UNKNOWN|TRYAGAIN|(ERR )?CLUSTERDOWN|MOVED|ASK) /;
const POPS = /^(b?[lr]pop|spop|b?zpop(min|max)|b?[lz]mpop|b?lmove|b?rpoplpush|h?getdel)$/i;
const SCRIPTS = /^eval(sha)?$/i;
const UNASKED = "`durably` may run its function again, so send each pop by itself, and no XREADGROUP.";
const takes = (name) => POPS.test(name) || /^xreadgroup$/i.test(name);
const running = new AsyncLocalStorage(); // The `Taken` of the `durably` that a call is in.
const FOR_EVERY_TAG = /^(flushall|flushdb)$/i;
// A key's hash tag, or else the whole key. Keys with the same tag are in one slot.
const tagOf = (key) => Buffer.from(key).toString("latin1").replace(/^[^{]*\{([^}]+)\}.*$/s, "$1");

export async function connect(host, port, { clusterId, password, caFile, keyPrefix } = {}) {
  const socket = caFile && { tls: true, ca: readFileSync(caFile) };
  const login = clusterId ? { username: `default@${clusterId}`, password: password ?? "none" } : { password };
  const redis = createCluster({
    rootNodes: [{ socket: { host, port } }],
    defaults: { ...login, socket },
    commandOptions: { timeout: 6000, rejectInFlight: true }, // A node may hold a command for 5 s.
    keyPrefix,
    // Without this, node-redis dials a crashed leader for five seconds before it looks for another.
    topologyRefreshOnReconnectionAttemptStrategy: 100,
  });
  await guarded(redis).connect();
  return redis;
}

function guarded(redis) {
  const { duplicate } = redis;
  redis.duplicate = function (...args) {
    return guarded(duplicate.apply(this, args));
  };
  keepCallsInOrder(redis);
  divertPops(redis);
  redis.on("connect", () => leaveSilentMasters(redis));
  return redis.on("error", console.error);
}

// A timeout does not make node-redis look for another leader, and a paused or unreachable node closes no connection.
// Nor would node-redis leave an old leader that forwards its calls.
async function leaveSilentMasters(redis) {
  const pause = (value) => sleep(1000, value, { ref: false });
  const ifSilent = ({ client, address }) => Promise.race([client?.ping().then(() => {}, () => {}), pause(address)]);
  for (await pause(); redis.isOpen; await pause()) {
    const silent = new Set((await Promise.all(redis.masters.map(ifSilent))).filter(Boolean));
    // node-redis would fail the calls that an old leader is still forwarding.
    const sound = redis.masters.filter(({ client, address }) => client?.isReady && !silent.has(address)).map((it) => it.client);
    for (const client of sound) client.destroy = () => void client.close().catch(() => {});
    if (redis.isOpen) await redis._self._slots.rediscover(undefined, silent).catch(console.error);
    for (const client of sound) delete client.destroy;
  }
}

// node-redis sends each call that gets `MOVED` again by itself, while later ones go straight to the new leader. It also
// takes longer to send a `DEL` or an `MSET` than a `SET`. So a call waits for the earlier ones on its keys' tags. A call
// without a key waits for all earlier ones. If one of those is refused or gets no reply, it fails likewise, and is not sent.
function keepCallsInOrder(redis) {
  const latest = new Map(); // The end of each busy tag's last call. One under `null` counts for every other tag.
  const unfinished = new Set(); // The end of each call, which gives its error if it stayed unserved.
  const isUnserved = (error) => (error instanceof ErrorReply ? UNSERVED.test(error.message) : !(error instanceof WatchError));
  // These two errors would tell of the wrong call's fate.
  const notSent = (cause) =>
    /^(LOST|UNKNOWN) /.test(cause.message) ? new Error("An earlier call failed, so this one was not sent.", { cause }) : cause;

  function takeTurn(keys, name, run) {
    const tags = FOR_EVERY_TAG.test(name) ? [null] : keys.map(tagOf);
    const earlier = keys.length > 0 ? tags.map((tag) => latest.get(tag) ?? latest.get(null)) : [...unfinished];
    if (tags.includes(null)) latest.clear();
    const runIfServed = (errors) => (errors.some(Boolean) ? Promise.reject(notSent(errors.find(Boolean))) : run());
    const result = earlier.some(Boolean) ? Promise.all(earlier).then(runIfServed) : run();
    function finish(error) {
      unfinished.delete(end);
      for (const tag of tags) if (latest.get(tag) === end) latest.delete(tag);
      return isUnserved(error) && error;
    }
    const end = result.then(() => finish(), finish);
    if (keys.length === 0) unfinished.clear(); // This call ends after all of those, and so stands for them.
    unfinished.add(end);
    for (const tag of tags) latest.set(tag, end);
    return result;
  }

  const { _self: core, Multi } = redis;
  const execute = core._executeWithPolicies.bind(core);
  core._executeWithPolicies = (parser, ...rest) =>
    takeTurn(parser.keys, parser.commandIdentifier.command, () => execute(parser, ...rest));

  // In a transaction or a pipeline, each command's first argument is taken for its key.
  const inTurn = (send) => (firstKey, isReadonly, commands) => {
    const keys = [firstKey, ...commands.map(({ args }) => args[1])].filter((key) => key !== undefined);
    return takeTurn(keys, "multi", () => send(firstKey, isReadonly, commands));
  };
  redis.Multi = function (sendMulti, sendPipeline, ...rest) {
    return new Multi(inTurn(sendMulti), inTurn(sendPipeline), ...rest);
  };

  for (const name of ["close", "quit"]) {
    const stop = redis[name].bind(redis);
    redis[name] = () => Promise.all(unfinished).then(stop);
  }
}

// Sends an `ED.` command. `sendCommand` adds no prefix by itself.
export function call(redis, command, key, ...rest) {
  const fullKey = Buffer.concat([Buffer.from(redis._keyPrefix ?? ""), Buffer.from(key)]);
  return redis.sendCommand(fullKey, false, [command, fullKey, ...rest]);
}

// Refuses a pop, and makes a script read-only. node-redis names a script anew after `NOSCRIPT`.
function forbidTaking(args) {
  let [name] = args;
  if (takes(name)) throw new Error(UNASKED);
  const get = () => (SCRIPTS.test(name) ? `${name}_RO` : name);
  if (SCRIPTS.test(name)) Object.defineProperty(args, 0, { get, set: (other) => (name = other) });
}

// Hands each pop within a `durably` to its `Taken`.
function divertPops(redis) {
  const { _self: core, Multi } = redis;
  const execute = core._executeWithPolicies;
  const ownTaken = () => running.getStore()?.redis?._self === core && running.getStore();
  const checked = (send) => (firstKey, isReadonly, commands) => {
    if (ownTaken()) commands.forEach(({ args }) => forbidTaking(args));
    return send(firstKey, isReadonly, commands);
  };
  redis.Multi = function (sendMulti, sendPipeline, ...rest) {
    return new Multi(checked(sendMulti), checked(sendPipeline), ...rest);
  };
  core._executeWithPolicies = (parser, isReadonly, options, makeCall) => {
    const taken = ownTaken();
    if (!taken) return execute(parser, isReadonly, options, makeCall);
    if (!POPS.test(parser.commandIdentifier.command)) {
      forbidTaking(parser.redisArgs);
      return execute(parser, isReadonly, options, makeCall);
    }
    const { firstKey: key, redisArgs, preserve } = parser;
    // The call names the function that shapes its reply only to the client that it runs on.
    const shape = makeCall(parser)({ _executeCommand: (...args) => args[3], sendCommand() {} });
    function popOnce(id) {
      const transaction = redis.withCommandOptions(options).multi();
      transaction.addCommand(key, false, ["ED.ONCE", key, id]);
      transaction.addCommand(key, false, Object.assign([...redisArgs], { preserve }), shape);
      return transaction.exec().then(([, value]) => value, (error) => Promise.reject(error.replies?.[error.errorIndexes[0]] ?? error));
    }
    return taken.pop(redisArgs, popOnce, (keys) => redis.sendCommand(key, false, ["EXISTS", ...keys]));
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
      if (cause instanceof ErrorReply && !MAY_PASS.test(cause.message) && !/^UNKNOWN /.test(cause.message)) throw cause;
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
      const isReply = error instanceof ErrorReply;
      if (error instanceof Unanswered || Date.now() > taken.deadline) throw error;
      if (isReply ? !MAY_PASS.test(error.message) : failedReads > 1) throw error;
      if (isReply) failedReads = 0;
    }
  }
}
