<?php
// Lets a test drive phpredis: each line names a method, `swap` or `hurry`, and its arguments.
// See crates/edkv/tests/e2e/libraries/recipes.rs.

require __DIR__ . "/recipes/phpredis.php";

[, $class, $host, $port] = $argv;
$login = getenv("CLUSTER_ID") ? ["default@" . getenv("CLUSTER_ID"), "none"] : null;
$redis = new $class(null, ["$host:$port"], 0, 0, false, $login);

while ($line = fgets(STDIN)) {
    $words = explode(" ", trim($line));
    try {
        if ($words[0] === "swap") {
            echo $redis->multi()->set($words[1], $words[2])->exec() === [true] ? "won\n" : "aborted\n";
        } elseif ($words[0] === "hurry") {
            $redis = new $class(null, ["$host:$port"], 1, 1, false, $login);
            echo "OK\n";
        } else {
            $result = $redis->{$words[0]}(...array_slice($words, 1));
            echo $result === $redis ? "queued" : str_replace("\n", "", var_export($result, true)), "\n";
        }
    } catch (RedisClusterException $error) {
        echo "error {$error->getMessage()}\n";
    }
}
