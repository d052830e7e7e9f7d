<?php
// A `RedisCluster` whose calls throw on an error. phpredis itself returns `false`, so a refused `get` passes for a missing
// key, and a refused `setnx` for a key that is taken.
//
// Keep the keys of each call in one slot. phpredis splits any other call, and remembers only its last part's error.

final class CheckedCluster
{
    private RedisCluster $redis;
    // Each watched key, with the connection that has its watch.
    private array $watches = [];

    // Takes the arguments of `new RedisCluster`.
    public function __construct(...$arguments)
    {
        $this->redis = new RedisCluster(...$arguments);
    }

    public function __call($name, $arguments)
    {
        $this->redis->clearLastError();
        $result = $this->redis->$name(...$arguments);
        if ($error = $this->redis->getLastError()) {
            throw new RedisClusterException($error);
        }
        return $result === $this->redis ? $this : $result;
    }

    public function watch(...$keys)
    {
        $result = $this->__call("watch", $keys);
        foreach ($keys as $key) {
            $this->watches[] = [$key, $this->connectionFor($key)];
        }
        return $result;
    }

    public function unwatch()
    {
        $this->watches = [];
        return $this->__call("unwatch", []);
    }

    // A watch lives in one connection. After a change of leader phpredis would send the transaction on another, where it
    // would commit unchecked. From `multi` on, it follows no redirection.
    public function multi(...$arguments)
    {
        foreach ($this->watches as [$key, $connection]) {
            if ($this->connectionFor($key) !== $connection) {
                $this->watches = [];
                $this->redis->close(); // Ends the watches that are left on the old connection.
                throw new RedisClusterException("the watch on $key has been lost, so start again");
            }
        }
        $this->watches = [];
        return $this->__call("multi", $arguments);
    }

    // The id and both addresses. A node that restarts uses its ids again.
    private function connectionFor($key)
    {
        return array_slice(explode(" ", $this->__call("rawCommand", [(string) $key, "CLIENT", "INFO"])), 0, 3);
    }

    // PHP would pass these cursors to `__call` by value.
    public function scan(&$cursor, ...$rest) { return $this->__call("scan", [&$cursor, ...$rest]); }
    public function hscan($key, &$cursor, ...$rest) { return $this->__call("hscan", [$key, &$cursor, ...$rest]); }
    public function zscan($key, &$cursor, ...$rest) { return $this->__call("zscan", [$key, &$cursor, ...$rest]); }
}
