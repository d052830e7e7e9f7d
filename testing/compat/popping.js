// A worker that pops with the recipe for ioredis or node-redis, and prints each job. See crates/edkv/tests/e2e/libraries/synced_pops.rs.

import { setTimeout as sleep } from "node:timers/promises";

const [library, address] = process.argv.slice(2);
const { connect, durably } = await import(`./recipes/${library}.js`);
const [host, port] = address.split(":");
const redis = await connect(host, Number(port));

async function pop() {
  console.log("waiting");
  if (library === "ioredis") return (await redis.blpop("todo", 0))[1];
  // node-redis takes no waiting pop to the new leader, so this waits for that leader under the old mark.
  while (!(await redis.exists("todo").catch(() => 0))) await sleep(50);
  return (await redis.blPop("todo", 0)).element;
}

for (;;) console.log(await durably(redis, "todo", pop));
