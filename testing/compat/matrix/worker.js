// Pipelines and a blocking wait, with stock ioredis or node-redis. See e2e/libraries/holding/matrix.rs.

import { setTimeout as sleep } from "node:timers/promises";
import { Cluster } from "ioredis";
import { createCluster } from "redis";

const [library, host, port, length] = process.argv.slice(2);
const [seed, isIoredis] = [{ host, port: Number(port) }, library === "ioredis"];

function connect() {
  if (isIoredis) return new Cluster([seed]).on("error", () => {});
  return createCluster({ rootNodes: [{ socket: seed }] }).on("error", () => {}).connect();
}

async function push(client, key) {
  const batch = isIoredis ? client.pipeline() : client.multi();
  for (let number = 0; number < length; number++) batch[isIoredis ? "rpush" : "rPush"](key, `${number}`);
  if (!isIoredis) await batch.execAsPipeline();
  else for (const [error] of await batch.exec()) if (error) throw error;
  return `pushed ${key}`;
}

async function wait(client) {
  const job = await client[isIoredis ? "blmove" : "blMove"](`{b}${library}:todo`, `{b}${library}:done`, "LEFT", "LEFT", 0);
  return job ? "moved" : "nil";
}

[push, wait].forEach(async (step) => {
  for (let number = 0, client; ; number++, await sleep(2)) {
    const key = `{b}${library}:${step.name}:${number}`;
    try {
      console.log(await step((client ??= await connect()), key));
    } catch (error) {
      console.log("failed", key, error.message);
    }
  }
});
