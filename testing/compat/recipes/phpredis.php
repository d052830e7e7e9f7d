<?php
// A `RedisCluster` whose calls throw on an error. phpredis itself returns `false`, so a refused `get` passes for a missing
// key, and a refused `setnx` for a key that is taken.
//
// Keep the keys of each call in one slot. phpredis splits any other call, and remembers only its last part's error.

final class CheckedCluster
{
    private RedisCluster $redis;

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

    // PHP would pass these cursors to `__call` by value.
    public function scan(&$cursor, ...$rest) { return $this->__call("scan", [&$cursor, ...$rest]); }
    public function hscan($key, &$cursor, ...$rest) { return $this->__call("hscan", [$key, &$cursor, ...$rest]); }
    public function zscan($key, &$cursor, ...$rest) { return $this->__call("zscan", [$key, &$cursor, ...$rest]); }
}
