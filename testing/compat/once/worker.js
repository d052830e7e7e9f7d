// Counts fares and works on jobs with ioredis or node-redis. See crates/edkv/tests/e2e/libraries/once.rs.

import { setTimeout as sleep } from "node:timers/promises";
import { Cluster } from "ioredis";
import { createCluster } from "redis";

const [library, wholeFare, jobs, ...addresses] = process.argv.slice(2);
const seeds = addresses.map((address) => ({ host: address.split(":")[0], port: Number(address.split(":")[1]) }));
// The transaction's `ED.ONCE` leaves the prefix out.
const [keyPrefix, fare] = [wholeFare.slice(0, 4), wholeFare.slice(4)];
let count, send;

if (library === "ioredis") {
  const client = new Cluster(seeds, { keyPrefix }).on("error", () => {});
  count = async (id) => {
    const [error, total] = (await client.multi().call("ED.ONCE", fare, id).incr(fare).exec())[1];
    return error ? Promise.reject(error) : total;
  };
  send = (id, ...command) => client.call("ED.ONCE", jobs, id, "WHOLE", ...command);
} else {
  const client = createCluster({ rootNodes: seeds.map((socket) => ({ socket })), keyPrefix }).on("error", () => {});
  await client.connect();
  count = async (id) => (await client.multi().incr(fare).addCommand(fare, false, ["ED.ONCE", fare, id]).exec())[0];
  send = (id, ...command) => client.sendCommand(jobs, false, ["ED.ONCE", jobs, id, "WHOLE", ...command]);
}

async function untilAnswered(call) {
  for (; ; await sleep(50)) {
    try {
      return await call();
    } catch (error) {
      console.log(`error ${error}`);
    }
  }
}

for (let number = 1; ; number++) {
  const total = await untilAnswered(() => count(`fare-${number}`));
  const length = await untilAnswered(() => send(`push-${number}`, "RPUSH", jobs, `${number}`));
  const popped = await untilAnswered(() => send(`pop-${number}`, "BLPOP", jobs, "1"));
  console.log(`${number} ${total} ${length} ${popped?.[1]}`);
}
