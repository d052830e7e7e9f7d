// A durable read (read, sync, then act) with node-redis.

import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { createCluster, ErrorReply } from "redis";

const MAY_PASS = /^(LOST|TIMEOUT|TRYAGAIN|CLUSTERDOWN|MOVED) /;

export async function connect(host, port, { password, caFile, keyPrefix } = {}) {
  const socket = caFile && { tls: true, ca: readFileSync(caFile) };
  const redis = createCluster({
    rootNodes: [{ socket: { host, port } }],
    defaults: { password, socket },
    keyPrefix,
    // Without this, node-redis dials a crashed leader for five seconds before it looks for another.
    topologyRefreshOnReconnectionAttemptStrategy: 100,
  });
  await redis.on("error", console.error).connect();
  return redis;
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
      const mark = await call(redis, "ED.MARK", key);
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
