// A durable read (read, sync, then act) with node-redis.

import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { createCluster, ErrorReply, WatchError } from "redis";

const MAY_PASS = /^(LOST|TIMEOUT|TRYAGAIN|CLUSTERDOWN|MOVED) /;
const UNSERVED = /^(LOST|UNKNOWN|TRYAGAIN|CLUSTERDOWN|MOVED|ASK) /;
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
  redis.on("connect", () => leaveSilentMasters(redis));
  return redis.on("error", console.error);
}

// A timeout does not make node-redis look for another leader, and a paused or unreachable node closes no connection.
async function leaveSilentMasters(redis) {
  const pause = (value) => sleep(1000, value, { ref: false });
  const ifSilent = ({ client, address }) => Promise.race([client?.ping().then(() => {}, () => {}), pause(address)]);
  for (await pause(); redis.isOpen; await pause()) {
    const silent = new Set((await Promise.all(redis.masters.map(ifSilent))).filter(Boolean));
    if (silent.size > 0) await redis._self._slots.rediscover(undefined, silent).catch(console.error);
  }
}

// node-redis sends each call that gets `MOVED` again by itself, while later ones go straight to the new leader. It also
// takes longer to send a `DEL` or an `MSET` than a `SET`. So a call waits for the earlier ones on its keys' tags. A call
// without a key waits for all earlier ones. If one of those is refused or gets no reply, it fails likewise, and is not sent.
function keepCallsInOrder(redis) {
  const latest = new Map(); // The end of each busy tag's last call. One under `null` counts for every other tag.
  const unfinished = new Set(); // The end of each call, which gives its error if it stayed unserved.
  const isUnserved = (error) => (error instanceof ErrorReply ? UNSERVED.test(error.message) : !(error instanceof WatchError));

  function takeTurn(keys, name, run) {
    const tags = FOR_EVERY_TAG.test(name) ? [null] : keys.map(tagOf);
    const earlier = keys.length > 0 ? tags.map((tag) => latest.get(tag) ?? latest.get(null)) : [...unfinished];
    if (tags.includes(null)) latest.clear();
    const runIfServed = (errors) => (errors.some(Boolean) ? Promise.reject(errors.find(Boolean)) : run());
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

// Returns the result of `read` once no failover can erase it. `read` may use any keys in the slot of `key`.
export async function durably(redis, key, read) {
  for (let deadline = Date.now() + 30_000, failedReads = 0; ; await sleep(50)) {
    try {
      const mark = await call(redis, "ED.MARK", key, "SHARD");
      failedReads++;
      const value = await read();
      failedReads = 0;
      await call(redis, "ED.SYNC", key, mark);
      return value;
    } catch (error) {
      // If the sync reports a loss or fails, discard the value and retry. An error that is not a reply may be a
      // broken connection, but if `read` fails twice in a row while marks succeed, the error comes from `read`.
      const isReply = error instanceof ErrorReply;
      if ((isReply ? !MAY_PASS.test(error.message) : failedReads > 1) || Date.now() > deadline) throw error;
      if (isReply) failedReads = 0;
    }
  }
}
