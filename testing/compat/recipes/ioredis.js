// A durable read (read, sync, then act) with ioredis.

import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { Cluster, Command, ReplyError } from "ioredis";

const MAY_PASS = /^(LOST|TIMEOUT|TRYAGAIN|CLUSTERDOWN|MOVED) /;

export async function connect(host, port, { password, caFile, keyPrefix } = {}) {
  const tls = caFile && { ca: readFileSync(caFile) };
  const redisOptions = { password, tls, commandTimeout: 3000 };
  // A timeout does not make ioredis look for another leader, so it must refresh its slot map regularly.
  const redis = new Cluster([{ host, port }], { redisOptions, keyPrefix, slotsRefreshInterval: 2000 });
  guardWatches(redis);
  keepPipelinesInOrder(redis);
  return redis.on("error", console.error);
}

// A watch lives in one connection. After a change of leader ioredis sends the transaction on another, where it would
// commit unchecked. So such an `EXEC` becomes a `DISCARD`.
function guardWatches(redis) {
  const watches = new Map(); // The connection on which each `WATCH` was last sent.
  const outcomes = new WeakMap(); // What to say if ioredis sends a watched `EXEC` again.
  const aborted = (exec) => exec.resolve(null);
  const unknown = (exec) => exec.reject(new Error("The watched transaction got no reply, and may have been applied."));

  // Returns whether any watch was on another connection than `node`.
  function endWatches(node) {
    const others = new Set([...watches.values()].filter((other) => other !== node));
    watches.clear();
    others.forEach((other) => other.unwatch().catch(() => {}));
    return others.size > 0;
  }

  redis.on("+node", (node) => {
    const send = node.sendCommand.bind(node);
    node.sendCommand = (command, stream) => {
      const name = command.name.toLowerCase();
      if (name === "watch") watches.set(command, node);
      // A connection that is not ready puts the command in a queue, from which it comes here again.
      if (node.status !== "ready") return send(command, stream);
      if (name === "discard" || (name === "unwatch" && !command.inTransaction)) endWatches(node);
      if (name !== "exec") return send(command, stream);

      let conclude = outcomes.get(command);
      if (!conclude && watches.size > 0) {
        if (endWatches(node)) conclude = aborted;
        outcomes.set(command, conclude ?? unknown);
      }
      if (!conclude) return send(command, stream);
      send(new Command("discard"), stream).then(() => conclude(command), (error) => command.reject(error));
      return command.promise;
    };
  });
}

// ioredis sends each refused command of a pipeline again by itself, so they race. This sends them one after another.
// A command that a later one on its slot has already overtaken is not sent again, and fails.
function keepPipelinesInOrder(redis) {
  const send = redis.sendCommand.bind(redis);
  const sent = new WeakMap(); // Each pipelined command's batch, and its first reply.
  const mayShareSlot = (a, b) => a.getSlot() == null || b.getSlot() == null || a.getSlot() === b.getSlot();

  async function resend(command, { batch, position }) {
    const succeeded = await (batch.succeeded ??= Promise.all(batch.commands.map((it) => sent.get(it).succeeds)));
    const overtakes = (later, at) => at > position && succeeded[at] && !later.inTransaction && mayShareSlot(command, later);
    if (command.isSettled) return; // It has timed out.
    const { error } = command.redirection;
    const isOvertaken = batch.commands.some(overtakes);
    // ioredis would pause for each `TRYAGAIN`, and once is enough.
    if (isOvertaken || (batch.hasResent && error.message.startsWith("TRYAGAIN"))) command.redirection = undefined;
    if (isOvertaken) return command.reject(error);
    batch.hasResent = true;
    await send(command);
  }

  redis.sendCommand = (command, stream, batch) => {
    if (batch && sent.get(command)?.batch !== batch) {
      const entry = { batch, position: (batch.commands ??= []).push(command) - 1 };
      entry.succeeds = new Promise((resolve) => {
        entry.noteFailure = () => resolve(false);
        command.promise.then(() => resolve(true), entry.noteFailure);
      });
      sent.set(command, entry);
    }
    const entry = command.redirection && sent.get(command);
    if (!entry) return send(command, stream, batch);
    entry.noteFailure();
    entry.batch.resent = Promise.resolve(entry.batch.resent).then(() => resend(command, entry)).catch(() => {});
    return command.promise;
  };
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
