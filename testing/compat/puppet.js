// Lets a test drive ioredis or node-redis. crates/edkv/tests/e2e/libraries/recipes.rs describes the requests and the answers.

import { createInterface } from "node:readline";
import { Cluster } from "ioredis";
import { createCluster } from "redis";

const [library, keyPrefix, host, port, password, caFile] = process.argv.slice(2);
const { connect, call, durably } = await import(`./recipes/${library}.js`);
let redis;
if (process.env.NO_RECIPE) await dropRecipe();
else redis = await connect(host, Number(port), { clusterId: process.env.CLUSTER_ID, password, caFile, keyPrefix });

async function readAloud(key) {
  let value = "nothing";
  try {
    return (value = await redis.get(key));
  } finally {
    console.log("read", value);
  }
}

async function count(key) {
  if (library === "ioredis") return (await redis.multi().hincrby(key, "n", 1).expire(key, 600).exec())[0][1];
  return (await redis.multi().hIncrBy(key, "n", 1).expire(key, 600).exec())[0];
}

async function burst(key, count, width = 1000) {
  const pipeline = redis.pipeline();
  for (let number = 1; number <= count; number++) pipeline.set(key, String(number).padEnd(width));
  const replies = await pipeline.get(key).exec();
  for (const [error] of replies) if (error) throw error;
  return `${Number(replies.at(-1)[1])} ${Number(await redis.get(key))}`;
}

async function save(key, count) {
  const pipeline = redis.pipeline().exists(key);
  for (let number = 1; number <= count; number++) pipeline.call("ED.SET", key, number, "DURABLE");
  for (const [error] of await pipeline.exec()) if (error) throw error;
  return redis.get(key);
}

async function race(key, value) {
  redis.set(key, value).catch(() => {});
  await new Promise((resolve) => setTimeout(resolve, 50));
  return redis.get(key);
}

async function flood(key, count) {
  const ways = [
    () => redis.incr(key),
    () => redis.incr(key),
    () => new Promise((resolve, reject) => redis.incr(key, (error, value) => (error ? reject(error) : resolve(value)))),
    async () => (await redis.pipeline().incr(key).exec())[0][1],
    async () => (await redis.multi().incr(key).exec())[0][1],
    async () => (await redis.pipeline().multi().incr(key).exec().exec())[2][1][0],
  ];
  const calls = [];
  for (let number = 0; number < count; number++) {
    calls.push(ways[number % ways.length]().catch(() => undefined));
    await new Promise((resolve) => setTimeout(resolve, 10));
  }
  const counts = (await Promise.all(calls)).filter(Boolean);
  if (counts.some((it, at) => it <= counts[at - 1])) return `reordered ${counts}`;
  return `in order ${counts.length}`;
}

async function overtake(key) {
  const ways = {
    call: async () => (await redis.call("ED.GET", key, "DURABLE"))[0] === "new",
    pipeline: async () => (await redis.pipeline().call("ED.GET", key).exec())[0][1][0] === "new",
    flush: async () => (await Promise.all([redis.flushall(), redis.get(key)]))[1] === null,
  };
  const early = [];
  for (const [name, isInOrder] of Object.entries(ways)) {
    await redis.set(key, "oldest");
    const puts = Promise.all([redis.set(key, "old"), redis.set(key, "older"), redis.set(key, "new")]);
    const [, inOrder] = await Promise.all([puts, isInOrder()]);
    if (!inOrder) early.push(name);
  }
  return early.join() || "nothing";
}

async function chase(key, count) {
  const calls = [];
  for (let number = 0; number < count; number++) {
    calls.push(redis.incr(key).catch(() => undefined));
    await new Promise(setImmediate);
  }
  const counts = (await Promise.all(calls)).filter(Boolean);
  return counts.some((it, at) => it <= counts[at - 1]) ? "reordered" : `in order ${counts.length}`;
}

async function follow(key, value) {
  redis.set(key, value).catch(() => {});
  return redis.get(key);
}

async function ping(count) {
  return (await Promise.all(Array.from({ length: count }, () => redis.ping()))).length;
}

async function hurry(key, count) {
  const hurried = redis.withCommandOptions({ timeout: 200, rejectInFlight: true });
  const ends = await Promise.allSettled(Array.from({ length: count }, () => hurried.set(key, "late")));
  const errors = ends.map((end) => end.reason).filter(Boolean);
  return `${errors.length} failed, ${new Set(errors).size} timed out`;
}

async function mingle(key) {
  const ways = {
    del: () => redis.del(key),
    mset: () => redis.mSet([[key, "other"]]),
    flush: () => redis.flushAll(),
    multi: () => redis.multi().set(key, "other").exec(),
    pipeline: () => redis.multi().get(`${key}:other`).set(key, "other").execAsPipeline(),
    call: () => call(redis, "ED.SET", key, "other"),
    tagged: () => redis.del([`{${key}}:other`, key]),
  };
  const wrong = [];
  for (const [name, write] of Object.entries(ways)) {
    await Promise.all([write(), redis.set(key, "last")]);
    if ((await redis.get(key)) !== "last") wrong.push(`late ${name}`);
    await Promise.all([redis.set(key, "old"), redis.set(key, "old"), write()]);
    if ((await redis.get(key)) === "old") wrong.push(`early ${name}`);
  }
  return wrong.join() || "nothing";
}

async function leave(key) {
  await Promise.all([redis.set(key, "old"), redis.set(key, "new"), redis.close()]);
  return "OK";
}

async function duplicate(option) {
  if (library === "ioredis") redis = option ? redis.duplicate([], { [option]: true }) : redis.duplicate();
  else redis = await redis.duplicate().connect();
  return "OK";
}

async function dropRecipe() {
  if (library === "ioredis") redis = new Cluster([{ host, port }]).on("error", console.error);
  else redis = await createCluster({ rootNodes: [{ socket: { host, port } }] }).on("error", console.error).connect();
  return "OK";
}

// node-redis offers `WATCH` only on the client of one node.
let watcher;

async function watch(key) {
  watcher = library === "ioredis" ? redis : await redis.getNodeClientForKey(key);
  return watcher.watch(key);
}

async function swap(key, value) {
  return (await watcher.multi().set(key, value).exec()) ? "won" : "aborted";
}

function masters() {
  return library === "ioredis" ? redis.nodes("master") : redis.masters.map((it) => redis.nodeClient(it));
}

async function find(pattern) {
  const found = await Promise.all(masters().map(async (master) => (await master).keys(pattern)));
  return new Set(found.flat()).size;
}

async function scan(pattern) {
  const found = new Set();
  for await (const master of masters()) {
    let cursor = "0";
    do {
      const step = ["SCAN", cursor, "MATCH", pattern];
      const [next, keys] = await (library === "ioredis" ? master.call(...step) : master.sendCommand(step));
      keys.forEach((key) => found.add(key));
      cursor = next;
    } while (cursor !== "0");
  }
  return found.size;
}

async function obey(order, key, ...rest) {
  if (order === "set") return redis.set(key, ...rest);
  if (order === "GET") return redis.get(key);
  if (order === "count") return count(key);
  if (order === "burst") return burst(key, ...rest);
  if (order === "save") return save(key, ...rest);
  if (order === "race") return race(key, ...rest);
  if (order === "flood") return flood(key, ...rest);
  if (order === "overtake") return overtake(key);
  if (order === "chase") return chase(key, ...rest);
  if (order === "follow") return follow(key, ...rest);
  if (order === "ping") return ping(key);
  if (order === "hurry") return hurry(key, ...rest);
  if (order === "mingle") return mingle(key);
  if (order === "leave") return leave(key);
  if (order === "stock") return dropRecipe();
  if (order === "duplicate") return duplicate(key);
  if (order === "watch") return watch(key);
  if (order === "swap") return swap(key, ...rest);
  if (order === "find") return find(key);
  if (order === "refresh") return new Promise((done) => redis.refreshSlotsCache((error) => done(error ?? "OK")));
  if (order === "scan") return scan(key);
  if (order === "bill") return `charged ${await durably(redis, key, () => readAloud(key))}`;
  return call(redis, order, key, ...rest);
}

for await (const line of createInterface({ input: process.stdin })) {
  console.log(String(await obey(...line.split(" ")).catch((error) => `error ${error}`)));
}
process.exit();
