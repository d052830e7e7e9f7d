// Get, sync, charge, with ioredis.

import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { Cluster } from "ioredis";

export async function connect(host, port, password, caFile) {
  const tls = caFile && { ca: readFileSync(caFile) };
  const redisOptions = { password, tls, commandTimeout: 3000 };
  // A timeout does not make ioredis look for another leader, so it must look all the time.
  const redis = new Cluster([{ host, port }], { redisOptions, slotsRefreshInterval: 2000 });
  return redis.on("error", console.error);
}

// ioredis cannot tell where the key is in a command that it does not know, and would pick a node at random.
// In a pipeline, it follows the commands that it does know.
export async function call(redis, command, key, ...rest) {
  const [, [error, reply]] = await redis.pipeline().exists(key).call(command, key, ...rest).exec();
  if (error) throw error;
  return reply;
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
