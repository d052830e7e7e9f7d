// The recipes for ioredis and node-redis take no job in a pipeline, a transaction or a script. See e2e/libraries/synced_pops.rs.

const [library, address] = process.argv.slice(2);
const { connect, durably } = await import(`./recipes/${library}.js`);
const [host, port] = address.split(":");
const redis = await connect(host, Number(port));
const lua = "return redis.call(ARGV[1], KEYS[1])";

redis.defineCommand?.("run", { lua, numberOfKeys: 1 });
const queue = (command) => redis.multi().addCommand("todo", false, [command, "todo"]);
const ways = {
  ioredis: [
    async (command) => (await redis.pipeline().call(command, "todo").exec())[0][1],
    async (command) => (await redis.multi().call(command, "todo").exec())[0][1],
    (command) => redis.run("todo", command),
  ],
  "node-redis": [
    async (command) => (await queue(command).execAsPipeline())[0],
    async (command) => (await queue(command).exec())[0],
    (command) => redis.eval(lua, { keys: ["todo"], arguments: [command] }),
  ],
};
const alone = (command) => (redis.call ? redis.call(command, "todo") : redis.sendCommand("todo", false, [command, "todo"]));
const nested = (command) => durably(redis, "todo", () => alone(command));
for (const send of [...ways[library], nested]) {
  console.log(await durably(redis, "todo", () => send("lpop")).catch(() => durably(redis, "todo", () => send("llen"))));
}
process.exit();
