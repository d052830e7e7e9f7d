// Reads from replicas with ioredis. See crates/edkv/tests/e2e/commands/replica_reads.rs.

import assert from "node:assert/strict";
import { once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import { Cluster, Redis } from "ioredis";

const [MAX_AGE_MS, PATIENCE_MS] = [500, 60_000];
const [seed, replicaInB] = process.argv.slice(2).map((address) => `redis://${address}`);
const [writer, reader, watched] = [new Cluster([seed]), new Cluster([seed], { scaleReads: "slave" }), new Redis(replicaInB)];
const hits = async () => Number(/keyspace_hits:(\d+)/.exec(await watched.info("stats"))[1]);

await writer.geoadd("drivers", 4.9, 52.3, "near");
for (let value = 0; value < 50; value++) {
  await writer.set("k", value);
  assert.equal(await writer.get("k"), `${value}`);
}
assert.equal(await hits(), 0, "ioredis read a replica unasked");

const search = () => reader.geosearch("drivers", "FROMLONLAT", 4.9, 52.3, "BYRADIUS", 100, "m");
for (const [read, wanted] of [[() => reader.get("k"), "49"], [search, "near"]]) {
  const [enough, deadline] = [(await hits()) + 10, Date.now() + PATIENCE_MS];
  while (`${await read()}` !== wanted || (await hits()) < enough) {
    assert(Date.now() < deadline, "the replica in zone b is not read");
  }
}

console.log("cut off");
await once(process.stdin, "data");
await reader.set("k", "new");
await sleep(MAX_AGE_MS);
for (let count = 0; count < 10; count++) {
  assert.equal(await reader.get("k"), "new");
}
process.exit(0);
