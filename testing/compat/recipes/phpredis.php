<?php
// A `RedisCluster` whose calls throw on an error. phpredis itself returns `false`, so a `setnx` that gets `OOM` passes
// for a key that is taken.
//
// Keep the keys of each call in one slot. phpredis splits any other call, and remembers only its last part's error.
// If a call in a transaction throws, so do all later calls, until you call `discard`.

final class CheckedCluster
{
    private RedisCluster $redis;
    // Each watched key, with the connection that has its watch.
    private array $watches = [];
    // The keys that were watched for the open transaction, and that none of its commands has used yet.
    private array $unusedKeys = [];
    private $lastKey = null;
    private bool $isInFailedTransaction = false;

    // Takes the arguments of `new RedisCluster`.
    public function __construct(...$arguments)
    {
        $this->redis = new RedisCluster(...$arguments);
    }

    public function __call($name, $arguments)
    {
        // phpredis would queue the call, and return itself for an answer.
        if ($this->isInFailedTransaction && strtolower($name) !== "discard") {
            throw new RedisClusterException("the transaction has failed, so discard it or make a new object");
        }
        $this->isInFailedTransaction = false;
        $this->unusedKeys = array_filter($this->unusedKeys, fn($key) => $key !== ($arguments[0] ?? null));
        $this->lastKey = $arguments[0] ?? $this->lastKey;
        $this->redis->clearLastError();
        try {
            $result = $this->redis->$name(...$arguments);
        } catch (Exception $error) {
            $this->redis->close(); // Or a late reply would pass for the next call's.
            throw $this->failure($error);
        }
        if ($error = $this->redis->getLastError()) {
            throw $this->failure(new RedisClusterException($error));
        }
        return $result === $this->redis ? $this : $result;
    }

    private function failure($error)
    {
        $this->isInFailedTransaction = $this->redis->getMode() !== Redis::ATOMIC;
        return $error;
    }

    public function exec()
    {
        try {
            return $this->__call("exec", []);
        } catch (RedisClusterException $error) {
            // phpredis now connects again, and after a lost watch the node aborts one transaction on each new connection.
            if (!$this->isInFailedTransaction) $this->unwatchAt([$this->lastKey]);
            throw $error;
        } finally {
            // phpredis sends `EXEC` only to the nodes for which it has queued a command. Any other keeps its watches.
            if (!$this->isInFailedTransaction) $this->unwatchAt(array_splice($this->unusedKeys, 0));
        }
    }

    // phpredis returns `true` even if this call times out, and its reply may still come.
    public function discard()
    {
        try {
            return $this->__call("discard", []);
        } finally {
            // Its reply does not matter. A watch that is only dropped makes the node abort other transactions.
            $this->unwatchAt(array_splice($this->unusedKeys, 0));
            $this->redis->close();
        }
    }

    private function unwatchAt($keys)
    {
        try {
            foreach ($keys as $key) $this->__call("rawCommand", [(string) $key, "UNWATCH"]);
        } catch (RedisClusterException) {
            // The connections have been closed, which ends their watches too.
        }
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
        if (!$this->__call("unwatch", [])) {
            $this->redis->close(); // phpredis throws nothing if this call times out, and its reply may still come.
            return false;
        }
        return true;
    }

    // If a watch's connection breaks, phpredis would send the transaction on another. The node aborts that only if it has
    // seen the break too, which a firewall can prevent. From `multi` on, phpredis follows no redirection.
    public function multi(...$arguments)
    {
        [$watches, $this->watches] = [$this->watches, []];
        foreach ($watches as [$key, $connection]) {
            if ($this->connectionFor($key) !== $connection) {
                $this->redis->close(); // Ends the watches that are left on the old connection.
                throw new RedisClusterException("the watch on $key has been lost, so start again");
            }
        }
        $this->unusedKeys = [...$this->unusedKeys, ...array_column($watches, 0)];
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
    public function sscan($key, &$cursor, ...$rest) { return $this->__call("sscan", [$key, &$cursor, ...$rest]); }
    public function zscan($key, &$cursor, ...$rest) { return $this->__call("zscan", [$key, &$cursor, ...$rest]); }
}
