// Get, sync, charge, with node-redis.

import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { createCluster } from "redis";

export async function connect(host, port, password, caFile) {
  const socket = caFile && { tls: true, ca: readFileSync(caFile) };
  const redis = createCluster({
    rootNodes: [{ socket: { host, port } }],
    defaults: { password, socket },
    // Or it would dial a crashed leader for five seconds before it looked for another.
    topologyRefreshOnReconnectionAttemptStrategy: 100,
  });
  await redis.on("error", console.error).connect();
  return redis;
}

export function call(redis, command, key, ...rest) {
  return redis.sendCommand(key, false, [command, key, ...rest]);
}

// What `read` returns, once no failover can erase it. It may read any keys that share a slot with `key`.
export async function durably(redis, key, read) {
  for (const deadline = Date.now() + 30_000; ; await sleep(50)) {
    try {
      const mark = await call(redis, "ED.MARK", key);
      const value = await read();
      await call(redis, "ED.SYNC", key, mark);
      return value;
    } catch (error) {
      // LOST, or no verdict: forget the value, and start again.
      if (Date.now() > deadline) throw error;
    }
  }
}
