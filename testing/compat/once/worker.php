<?php
// Counts fares and works on jobs with phpredis. See crates/edkv/tests/e2e/libraries/once.rs.
// phpredis can send a command outside its transaction, so this uses only the short form.

[, , $fare, $jobs] = $argv;
$client = null;

function once(string $id, string $name, string $key, string ...$rest) {
    global $client, $argv;
    for (; ; usleep(50000)) {
        try {
            $client ??= @new RedisCluster(null, array_slice($argv, 4), 1, 6);
            $reply = @$client->rawCommand($key, "ED.ONCE", $key, $id, "WHOLE", $name, $key, ...$rest);
            if ($reply !== false) return $reply;
            echo "error {$client->getLastError()}\n";
        } catch (RedisClusterException | RedisException $error) {
            echo "error {$error->getMessage()}\n";
            $client = null;
        }
    }
}

for ($number = 1; ; $number++) {
    $total = once("fare-$number", "INCR", $fare);
    $length = once("push-$number", "RPUSH", $jobs, "$number");
    $job = once("pop-$number", "BLPOP", $jobs, "1")[1] ?? "nil";
    echo "$number $total $length $job\n";
}
