// Get, sync, charge, with node-redis.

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
    // Or it would dial a crashed leader for five seconds before it looked for another.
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

// What `read` returns, once no failover can erase it. It may read any keys that share a slot with `key`.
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
      // After a loss or without a verdict, forget the value and start again. An error that is no reply may be a
      // broken connection, but if `read` fails twice running while marks succeed, the error is its own.
      const isReply = error instanceof ErrorReply;
      if ((isReply ? !MAY_PASS.test(error.message) : failedReads > 1) || Date.now() > deadline) throw error;
      if (isReply) failedReads = 0;
    }
  }
}
