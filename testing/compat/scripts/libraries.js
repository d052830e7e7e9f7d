// Node.js libraries that are built on scripts, each through a failover: `node libraries.js NAME HOST:PORT`.
// crates/edkv/tests/e2e/libraries/on_scripts.rs runs this, and kills the leader.

import assert from "node:assert/strict";
import { once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";

import { FlowProducer, Queue, QueueEvents, Worker } from "bullmq";
import Redis from "ioredis";
import { RateLimiterRedis, RateLimiterRes } from "rate-limiter-flexible";
import Redlock from "redlock";

const [name, seed] = process.argv.slice(2);
// The tests' lease is 7.5 times the default, so ioredis gets 7.5 times its usual 16 tries.
const connection = new Redis.Cluster([`redis://${seed}`], { maxRedirections: 120 });
const times = (count, act) => Array.from({ length: count }, (_, number) => act(number));

// Returns once the writes so far are durable, and their leader is dead.
async function failOver() {
  console.log("fail over");
  await once(process.stdin, "data");
}

async function until(condition) {
  while (!(await condition())) await sleep(20);
}

async function redlock() {
  const locks = new Redlock([connection], { retryCount: -1, retryDelay: 2, retryJitter: 2 });
  const addOne = async () => {
    const lock = await locks.lock("counter-lock", 60_000);
    await connection.set("counter", Number(await connection.get("counter")) + 1);
    await lock.unlock();
  };
  const held = await locks.lock(["{trip}a", "{trip}b"], 600_000);
  await Promise.all(times(20, addOne));
  await failOver();
  await assert.rejects(new Redlock([connection], { retryCount: 0 }).lock("{trip}b", 1000), { name: "LockError" });
  await (await held.extend(600_000)).unlock();
  await Promise.all(times(20, addOne));
  assert.equal(await connection.get("counter"), "40");
}

async function limiter() {
  const limiter = new RateLimiterRedis({ storeClient: connection, points: 30, duration: 600 });
  const admitted = async () => {
    const results = await Promise.allSettled(times(20, () => limiter.consume("rider")));
    results.forEach(({ reason }) => assert(!reason || reason instanceof RateLimiterRes, reason));
    return results.filter(({ reason }) => !reason).length;
  };
  assert.equal(await admitted(), 20);
  await failOver();
  assert.equal(await admitted(), 10);
}

async function bullmq() {
  const options = { connection, prefix: "{bull}" };
  const [queue, events, done] = [new Queue("trips", options), new QueueEvents("trips", options), new Set()];
  const add = (kind, count, opts) => queue.addBulk(times(count, (n) => ({ name: kind, data: { n }, opts })));
  const work = async (job) => {
    if (job.name === "flaky" && job.attemptsMade === 0) throw new Error("try again");
    await job.updateProgress(50);
    done.add(`${job.name} ${job.data.n}`);
    return job.name === "sum" ? Object.values(await job.getChildrenValues()).reduce((a, b) => a + b) : job.data.n;
  };
  await events.waitUntilReady();

  // The first script of the worker finds these all due, and moves a thousand at once.
  await add("delayed", 1100, { delay: 1 });
  await add("urgent", 20, { priority: 1 });
  await add("flaky", 20, { attempts: 2, backoff: 10 });
  await add("plain", 500, { removeOnComplete: true });
  // A job whose reply the failover has swallowed waits for its lock to expire, which takes 30 s by default.
  const worker = new Worker("trips", work, { ...options, concurrency: 8, lockDuration: 2000, stalledInterval: 500 });
  [worker, events].forEach((emitter) => emitter.on("error", (error) => console.error(error.message)));
  await until(() => done.size > 50);
  await failOver();

  const children = times(3, (n) => ({ name: "part", queueName: "trips", data: { n: n + 1 } }));
  const flow = await new FlowProducer(options).add({ name: "sum", queueName: "trips", data: {}, children });
  assert.equal(await flow.job.waitUntilFinished(events), 6);
  await until(async () => (await queue.getJobCountByTypes("wait", "active", "delayed", "prioritized")) === 0);
  assert.equal(done.size, 1644);
  assert.deepEqual(await queue.getJobCounts("completed", "failed"), { completed: 1144, failed: 0 });

  await queue.upsertJobScheduler("tick", { every: 20, limit: 2 }, { name: "tick" });
  await until(() => done.has("tick undefined"));
  await worker.close();
  await queue.obliterate({ force: true });
  assert.equal(await queue.getCompletedCount(), 0);
}

// Needs no failover.
async function drain() {
  const queue = new Queue("trips", { connection, prefix: "{bull}" });
  for (let batch = 0; batch < 60; batch++) await queue.addBulk(times(1000, (n) => ({ name: "plain", data: { n } })));
  await queue.drain();
  assert.equal(await queue.count(), 0);
}

await { redlock, limiter, bullmq, drain }[name]();
process.exit(0);
