// ioredis and node-redis, with faults at chosen points: `node faults.js SCENARIO HOST:PORT...`.
// crates/edkv/tests/e2e/libraries/holding/recipes.rs runs this, and brings about each fault that it prints.

import assert from "node:assert/strict";
import { once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";

import { isNotConnectionError, Queue, Worker } from "bullmq";
import { Cluster, Command, Redis } from "ioredis";

import * as ioredis from "../recipes/ioredis.js";
import * as nodeRedis from "../recipes/node-redis.js";

const [name, seed] = process.argv.slice(2);
const [host, port] = [seed.split(":")[0], Number(seed.split(":")[1])];
const IN_SHARD_0 = "3560"; // Its slot is 0.

async function fault(words) {
  console.log(words);
  await once(process.stdin, "data");
}

async function untilAnswered(call) {
  for (;;) {
    try {
      return await call();
    } catch (error) {
      console.error(error.message);
      await sleep(50);
    }
  }
}

const scenarios = {
  async othersLoss() {
    const redis = await nodeRedis.connect(host, port);
    const mark = await nodeRedis.call(redis, "ED.MARK", "todo", "SHARD");
    redis.eval("return redis.error_reply('LOST by another call')", { keys: ["todo"] }).catch(() => {});
    await assert.rejects(nodeRedis.call(redis, "ED.FATE", "todo", mark), /not sent/);
  },

  async popWithinWatch() {
    const [redis, rival] = [await ioredis.connect(host, port), new Redis(port, host)];
    await redis.watch("seat");
    await Promise.all([rival.set("seat", "rider:2"), rival.rpush("{seat}todo", "trip:1")]);
    assert.equal(await ioredis.durably(redis, "seat", () => redis.lpop("{seat}todo")), "trip:1");
    assert.equal(await redis.multi().set("seat", "rider:1").exec(), null);
  },

  // The node closes the connection while it withholds the reply. The same pop outside `durably` shows what is right.
  async lostPops() {
    await fault("durable todo*");
    const operator = new Redis(port, host);
    const [list, set, scores] = [["rpush", "a", "b", "c"], ["sadd", "a"], ["zadd", 0.1, "a", 2, "b", 3, "c"]];
    const cases = [
      [ioredis, list, (redis) => redis.blpop("todo", 1)],
      [ioredis, set, (redis) => redis.spop("todo", 2)],
      [ioredis, scores, (redis) => redis.zpopmin("todo", 2)],
      [ioredis, ["hset", "b", "1"], (redis) => redis.call("hgetdel", "todo", "FIELDS", 2, "a", "b")],
      [nodeRedis, list, (redis) => redis.blPop("todo", 1)],
      [nodeRedis, set, (redis) => redis.sPopCount("todo", 2)],
      [nodeRedis, scores, (redis) => redis.zPopMinCount("todo", 2)],
    ];
    const transactions = async () => (await operator.info("commandstats")).match(/cmdstat_exec:calls=\d+/)?.[0];
    for (const [recipe, [add, ...elements], pop] of cases) {
      const fill = () => operator.del("todo").then(() => operator.call(add, "todo", ...elements));
      const redis = await recipe.connect(host, port);
      const expected = await fill().then(() => pop(redis));
      const before = await fill().then(transactions);
      await fault("hang a0");
      const popped = recipe.durably(redis, "todo", () => pop(redis));
      while ((await transactions()) === before) await sleep(20);
      await operator.client("KILL", "TYPE", "normal");
      await fault("flush a0");
      assert.deepEqual(await popped, expected);
    }
  },

  async uncopiedPops() {
    const operator = new Redis(port, host);
    for (const [recipe, pop] of [[ioredis, "zpopmin"], [nodeRedis, "zPopMinCount"]]) {
      const redis = await recipe.connect(host, port);
      // No log entry can hold the reply.
      const fill = () => Promise.all(Array.from({ length: 20_000 }, (_, job) => operator.zadd("todo", job, `${job}`.padStart(1000, "0"))));
      await assert.rejects(fill().then(() => recipe.durably(redis, "todo", () => redis[pop]("todo", 20_000))), /too much|exceed/);
      assert.equal(await operator.zcard("todo"), 20_000);
    }
  },

  async fullDisk() {
    const [operator, job] = [new Redis(port, host), "job".repeat(1000)];
    await operator.rpush("todo", job, job, job);
    await fault("fill a0");
    while (await operator.append("probe", "x").then(() => true, (error) => !/^DISKFULL/.test(error.message))) await sleep(20);
    for (const [recipe, pop] of [[ioredis, "lpop"], [nodeRedis, "lPop"]]) {
      const redis = await recipe.connect(host, port);
      await assert.rejects(recipe.durably(redis, "todo", () => redis[pop]("todo")), /DISKFULL/);
      assert.deepEqual(await operator.lrange("todo", 0, -1), [job, job, job]);
    }
  },

  async longWait() {
    const [first, second] = await Promise.all([ioredis, nodeRedis].map((recipe) => recipe.connect(host, port)));
    const jobs = Promise.all([
      untilAnswered(async () => (await first.blpop("first", 0))[1]),
      untilAnswered(async () => (await second.blPop("second", 0)).element),
    ]);
    await sleep(7500); // Longer than a recipe waits for any other reply.
    const producer = new Redis(port, host);
    for (const queue of ["first", "second"]) await producer.rpush(queue, "trip:1", "trip:2", "trip:3");
    assert.deepEqual(await jobs, ["trip:1", "trip:1"]);
  },

  async dyingLeader() {
    const [redis, numbers] = [await ioredis.connect(host, port), Array.from({ length: 40 }, (_, at) => at + 1)];
    await redis.exists(IN_SHARD_0);
    await fault("home b");
    await fault("pause b0");
    redis.slots[new Command("get", [IN_SHARD_0]).getSlot()] = [seed];
    const replies = redis.pipeline(numbers.map((number) => ["rpush", IN_SHARD_0, number])).exec();
    await sleep(300);
    await fault("kill b0");
    assert.deepEqual(await replies, numbers.map((number) => [null, number]));
  },

  // The same with stock ioredis.
  async dyingLeaderWithoutRecipe() {
    const [redis, numbers] = [new Cluster([{ host, port }]).on("error", console.error), Array.from({ length: 40 }, (_, at) => at + 1)];
    await redis.exists(IN_SHARD_0);
    await fault("home b");
    await fault("pause b0");
    redis.slots[new Command("get", [IN_SHARD_0]).getSlot()] = [seed];
    const replies = redis.pipeline(numbers.map((number) => ["rpush", IN_SHARD_0, number])).exec();
    await sleep(300);
    await fault("kill b0");
    if ((await replies).some(([error, length], at) => !error && length !== numbers[at])) await fault("known issue: the pipeline is shuffled");
  },

  // A node that is stopping says `CLUSTERDOWN` at once. The script stands for one.
  async clusterDown() {
    const script = "if redis.call('INCR', KEYS[1]) == 1 then return {err = 'CLUSTERDOWN stopping'} end return 'done'";
    assert.equal(await (await ioredis.connect(host, port)).eval(script, 1, "tries"), "done");
  },

  // The job's result waits behind a write that gets `UNKNOWN`.
  async unsentResult() {
    await fault("durable {bull}*");
    const options = { connection: await ioredis.connect(host, port), prefix: "{bull}" };
    await new Queue("trips", options).add("charge", {});
    async function charge() {
      await fault("hang a0");
      options.connection.set("{bull}note", "charged").catch(() => fault("flush a0"));
    }
    const worker = new Worker("trips", charge, { ...options, runRetryDelay: 100, lockDuration: 600_000 });
    worker.on("error", console.error);
    await new Promise((resolve, reject) => worker.on("completed", resolve).on("failed", (_, error) => reject(error)));
  },

  // The script stands for an outage that outlasts ioredis's tries. A script's own error is no outage.
  async longOutage() {
    const redis = await ioredis.connect(host, port);
    const failWith = (words) => redis.eval("return {err = ARGV[1]}", 1, "trip", words);
    await assert.rejects(failWith("CLUSTERDOWN stopping"), (error) => !isNotConnectionError(error));
    await assert.rejects(failWith("ERR no such trip"), isNotConnectionError);
  },

  // Stock ioredis, and a cluster that is down for 30 s.
  async resultInOutage() {
    const options = { connection: new Cluster([{ host, port }]).on("error", console.error), prefix: "{bull}" };
    await fault("durable {bull}*");
    await new Queue("trips", options).add("charge", {});
    async function charge(job) {
      job.moveToFailed = (error) => fault(`known issue: the finished job fails with ${error.message}`);
      // With no replica on its list, ioredis would hold the call until a node is back.
      while (options.connection.nodes("slave").length === 0) await new Promise((done) => options.connection.refreshSlotsCache(done));
      await fault("stop all");
      sleep(30_000).then(() => fault("start all"));
    }
    const worker = new Worker("trips", charge, { ...options, runRetryDelay: 100, lockDuration: 600_000 });
    await new Promise((resolve) => worker.on("error", console.error).on("completed", resolve));
  },

  async brokenConnection() {
    const [redis, operator] = [await nodeRedis.connect(host, port), new Redis(port, host)];
    const calls = Promise.allSettled([redis.blPop("{trip}new", 0), redis.rPush("{trip}bill", "981")]);
    while (!(await operator.info()).includes("blocked_clients:1")) await sleep(20);
    await operator.client("KILL", "TYPE", "normal");
    assert.deepEqual((await calls).map((call) => call.status), ["rejected", "rejected"]);
    assert.equal(await operator.llen("{trip}bill"), 0);
  },

  async shardedMessages() {
    const connect = () => new Cluster([{ host, port }], { shardedSubscribers: true }).on("error", console.error);
    const [subscriber, publisher, heard] = [connect(), connect(), []];
    await subscriber.on("smessage", (_, message) => heard.push(message)).ssubscribe(IN_SHARD_0);
    await fault("home b");
    await subscriber.exists(IN_SHARD_0);
    for (let number = 0; heard.length < 50; await sleep(20)) await publisher.spublish(IN_SHARD_0, number++);
    assert.deepEqual(heard, [...new Set(heard)]);
  },
};

await scenarios[name]();
process.exit();
