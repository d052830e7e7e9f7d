// A durable read (read, sync, then act) with ioredis.

import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { Cluster, ReplyError } from "ioredis";

const MAY_PASS = /^(LOST|TIMEOUT|TRYAGAIN|CLUSTERDOWN|MOVED) /;

export async function connect(host, port, { password, caFile, keyPrefix } = {}) {
  const tls = caFile && { ca: readFileSync(caFile) };
  const redisOptions = { password, tls, commandTimeout: 3000 };
  // A timeout does not make ioredis look for another leader, so it must refresh its slot map regularly.
  const redis = new Cluster([{ host, port }], { redisOptions, keyPrefix, slotsRefreshInterval: 2000 });
  return redis.on("error", console.error);
}

// Sends an `ED.` command. ioredis cannot tell where the key is in one, so it would add no prefix and pick a node at
// random. In a pipeline, it follows the commands that it does know.
export async function call(redis, command, key, ...rest) {
  const fullKey = Buffer.concat([Buffer.from(redis.options.keyPrefix ?? ""), Buffer.from(key)]);
  const [, [error, reply]] = await redis.pipeline().exists(key).call(command, fullKey, ...rest).exec();
  if (error) throw error;
  return reply;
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
      const isReply = error instanceof ReplyError;
      if ((isReply ? !MAY_PASS.test(error.message) : failedReads > 1) || Date.now() > deadline) throw error;
      if (isReply) failedReads = 0;
    }
  }
}
