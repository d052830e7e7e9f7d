// Writes with ioredis or node-redis, on its default settings. See crates/edkv/tests/e2e/libraries/defaults.rs.

import { setTimeout as sleep } from "node:timers/promises";
import { Cluster } from "ioredis";
import { createCluster } from "redis";

const [library, host, port, ...keys] = process.argv.slice(2);
const seed = { host, port: Number(port) };
const client = library === "ioredis" ? new Cluster([seed]) : createCluster({ rootNodes: [{ socket: seed }] });
client.on("error", () => {});
if (library === "node-redis") await client.connect();

for (;;) {
  for (const key of keys) {
    console.log(await client.set(key, "amsterdam").then(() => key, (error) => `error ${error}`));
    await sleep(5);
  }
}
