<?php
// Stock phpredis has no pipelines and no threads, so this takes turns at pushing and waiting. See e2e/libraries/holding/matrix.rs.

[, $library, $host, $port, $length] = $argv;
for ($number = 0, $client = null; ; $number++, usleep(2000)) {
    $key = "{b}$library:push:$number";
    try {
        $client ??= @new RedisCluster(null, ["$host:$port"], 1, 60);
        for ($value = 0; $value < $length; $value++) {
            if (!@$client->rPush($key, $value)) throw new RedisClusterException("{$client->getLastError()}");
        }
        @$client->brpoplpush("{b}$library:todo", "{b}$library:done", 1);
        echo "pushed $key\n";
    } catch (RedisClusterException | RedisException $error) {
        echo "failed $key ", trim($error->getMessage()), "\n";
        $client = null;
    }
}
