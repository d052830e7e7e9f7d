// Node.js libraries that are built on pushes, each through a failover: `node push.js NAME HOST:PORT`.
// crates/edkv/tests/e2e/libraries/on_scripts.rs runs this, and kills the leader.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";

import { createAdapter, createShardedAdapter } from "@socket.io/redis-adapter";
import Redis from "ioredis";
import { BasicPooledClientSideCache, createCluster } from "redis";
import { Server } from "socket.io";
import { io as connect } from "socket.io-client";

const [name, seed] = process.argv.slice(2);
const log = (error) => console.error(error.message);
// The adapters leave the errors of their commands unhandled. A failed assertion still ends the program.
process.on("unhandledRejection", log);

// Returns once the writes so far are durable, and their leader is dead.
async function failOver() {
  console.log("fail over");
  await once(process.stdin, "data");
}

async function until(condition) {
  while (!(await Promise.resolve(condition()).catch(log))) await sleep(20);
}

// The tests' lease is 7.5 times the default, so ioredis gets 7.5 times its usual 16 tries.
const ioredis = (options) => new Redis.Cluster([`redis://${seed}`], { maxRedirections: 120, ...options }).on("error", log);
const nodeRedis = (options) => createCluster({ rootNodes: [{ url: `redis://${seed}` }], ...options }).on("error", log).connect();

// While ioredis has a dead master for a slot, it sends each command to a random one, and those that are redirected fall behind.
async function learnLeaders(client) {
  if (!(client instanceof Redis.Cluster)) return;
  const readSlots = promisify(client.refreshSlotsCache).bind(client);
  // The first call may only join a reading that began before the election.
  await readSlots().then(() => readSlots());
}

// Two Socket.IO servers. What the first emits must reach a browser of the second.
async function socketIo(adapt, client) {
  const serve = async (publisher) => {
    const http = createServer().listen(0, "127.0.0.1");
    await once(http, "listening");
    const server = new Server(http, { adapter: adapt(publisher, await client()) });
    return server.on("connection", (socket) => socket.join("trip:7"));
  };
  const publisher = await client();
  const [first, second] = [await serve(publisher), await serve(await client())];
  const browser = connect(`http://127.0.0.1:${second.server.httpServer.address().port}`);

  for (const phase of ["before", "after"]) {
    if (phase === "after") await failOver();
    for (const [kind, audience] of Object.entries({ all: first, room: first.to("trip:7") })) {
      const [event, heard, sent] = [`${phase} ${kind}`, [], Array.from({ length: 200 }, (_, number) => number)];
      browser.on(event, (payload) => heard.push(payload));
      // Messages are lost until the library has subscribed, or has done so again.
      await until(() => audience.emit(event, "probe") && heard.length > 0);
      await learnLeaders(publisher);
      sent.forEach((number) => audience.emit(event, number));
      await until(() => sent.every((number) => heard.includes(number)));
      const numbers = heard.filter(Number.isInteger);
      // Both libraries spread a plain PUBLISH over all masters, and two connections' messages have no order.
      assert.deepEqual(adapt === createAdapter ? numbers.sort((a, b) => a - b) : numbers, sent);
    }
  }
}

async function cache() {
  const clientSideCache = new BasicPooledClientSideCache();
  const [reader, writer] = [await nodeRedis({ RESP: 3, clientSideCache }), ioredis()];
  const see = async (fare) => {
    await writer.set("fare", fare);
    await until(async () => (await reader.get("fare")) === fare);
    const hits = clientSideCache.stats().hitCount;
    await until(async () => (await reader.get("fare")) === fare && clientSideCache.stats().hitCount > hits);
  };
  for (const fare of ["1", "2", "3", "4"]) {
    if (fare === "3") await failOver();
    await see(fare);
  }
}

await {
  "socket.io": () => socketIo(createAdapter, ioredis),
  "socket.io-sharded": () => socketIo(createShardedAdapter, () => ioredis({ shardedSubscribers: true })),
  "socket.io-node-redis": () => socketIo(createAdapter, nodeRedis),
  "socket.io-node-redis-sharded": () => socketIo(createShardedAdapter, nodeRedis),
  cache,
}[name]();
process.exit(0);
