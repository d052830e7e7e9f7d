<?php
// Lets a test drive phpredis: each line names a method and its arguments. See crates/edkv/tests/e2e/libraries.rs.

require __DIR__ . "/recipes/phpredis.php";

[, $class, $host, $port] = $argv;
$redis = new $class(null, ["$host:$port"]);

while ($line = fgets(STDIN)) {
    $words = explode(" ", trim($line));
    try {
        echo var_export($redis->{$words[0]}(...array_slice($words, 1)), true), "\n";
    } catch (RedisClusterException $error) {
        echo "error {$error->getMessage()}\n";
    }
}
