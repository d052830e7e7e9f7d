<?php
// Writes with phpredis, on its default settings. See crates/edkv/tests/e2e/libraries/defaults.rs.

[, , $host, $port] = $argv;
$client = new RedisCluster(null, ["$host:$port"]);

while (true) {
    foreach (array_slice($argv, 4) as $key) {
        try {
            echo @$client->set($key, "amsterdam") ? "$key\n" : "error {$client->getLastError()}\n";
        } catch (RedisClusterException | RedisException $error) {
            echo "error {$error->getMessage()}\n";
        }
        usleep(5000);
    }
}
