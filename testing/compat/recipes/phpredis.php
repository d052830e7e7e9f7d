<?php
// A `RedisCluster` whose calls throw on an error. phpredis itself returns `false`, so a `setnx` that gets `OOM` passes
// for a key that is taken.
//
// Keep the keys of each call, and of each transaction, in one slot. phpredis splits any other call, and remembers only its
// last part's error. If a call in a transaction throws, so do all later calls, until you call `discard`.
//
// Watches and transactions use a plain `Redis`, which never replaces its connection in the middle of one. `RedisCluster`
// would commit without the watch, or send a queued command to another master, which runs it at once.

final class CheckedCluster
{
    private const MAX_REDIRECTIONS = 5;
    private const SHARED_OPTIONS = [
        Redis::OPT_PREFIX, Redis::OPT_SERIALIZER, Redis::OPT_COMPRESSION, Redis::OPT_COMPRESSION_LEVEL,
        Redis::OPT_REPLY_LITERAL, Redis::OPT_NULL_MULTIBULK_AS_NULL,
    ];

    private RedisCluster $redis;
    // The plain connections, by address.
    private array $nodes = [];
    // Where the watch or the transaction is, or else the last one was.
    private ?string $address = null;
    private bool $isWatching = false;
    private bool $hasLostWatch = false;
    // The calls of the open transaction, if there is one.
    private ?array $queued = null;
    private bool $isInFailedTransaction = false;

    // Takes the arguments of `new RedisCluster`. The plain connections take none from php.ini.
    public function __construct(
        $name, $seeds, private $timeout = 0, private $read_timeout = 0, $persistent = false, private $auth = null,
        private $context = null,
    ) {
        $tls = $context === null ? [] : [$context];
        $this->redis = new RedisCluster($name, $seeds, $timeout, $read_timeout, $persistent, $auth, ...$tls);
    }

    public function __call($name, $arguments)
    {
        $this->checkTransaction();
        if ($this->queued !== null) return $this->queue($name, $arguments);
        $this->redis->clearLastError();
        try {
            $result = $this->redis->$name(...$arguments);
        } catch (Exception $error) {
            $this->redis->close(); // Or a late reply would pass for the next call's.
            throw $error;
        }
        if ($error = $this->redis->getLastError()) throw new RedisClusterException($error);
        return $result;
    }

    // PHP would pass these cursors to `__call` by value.
    public function scan(&$cursor, ...$rest) { return $this->__call("scan", [&$cursor, ...$rest]); }
    public function hscan($key, &$cursor, ...$rest) { return $this->__call("hscan", [$key, &$cursor, ...$rest]); }
    public function sscan($key, &$cursor, ...$rest) { return $this->__call("sscan", [$key, &$cursor, ...$rest]); }
    public function zscan($key, &$cursor, ...$rest) { return $this->__call("zscan", [$key, &$cursor, ...$rest]); }

    public function watch(...$keys)
    {
        $this->checkTransaction();
        return $this->send("watch", $keys) && $this->isWatching = true;
    }

    public function unwatch()
    {
        $this->checkTransaction();
        if ($this->queued !== null) return $this; // The watches last until `exec`.
        try {
            return !$this->isWatching || $this->send("unwatch", []);
        } finally {
            $this->isWatching = $this->hasLostWatch = false;
        }
    }

    public function multi()
    {
        $this->checkTransaction();
        if ($this->queued !== null) throw new RedisClusterException("a transaction is open already");
        try {
            if ($this->hasLostWatch) {
                $this->unwatch();
                throw new RedisClusterException("a watch has been lost, so start again");
            }
            $this->queued = [];
            if ($this->isWatching) $this->send("getMode", []);
        } catch (RedisClusterException $error) {
            $this->endTransaction();
            throw $error;
        }
        return $this;
    }

    public function exec()
    {
        $this->checkTransaction();
        try {
            $results = $this->send("exec", []);
            // A program without a watch would take `false` for success.
            return is_array($results) || $this->isWatching ? $results : throw new RedisClusterException("the transaction has failed");
        } finally {
            $this->endTransaction();
        }
    }

    public function discard()
    {
        try {
            if (!$this->isInFailedTransaction && ($this->queued || $this->isWatching)) $this->send("discard", []);
        } catch (RedisClusterException) {
            // The connection has been closed, which ends the transaction too.
        }
        $this->endTransaction();
        return true;
    }

    public function close()
    {
        $this->abandonNode();
        $this->nodes = [];
        return $this->redis->close();
    }

    // A watch that is only dropped makes the node abort other clients' transactions.
    public function __destruct()
    {
        $this->queued ??= [];
        $this->discard();
    }

    private function checkTransaction()
    {
        if ($this->isInFailedTransaction) {
            throw new RedisClusterException("the transaction has failed, so discard it or make a new object");
        }
    }

    private function endTransaction()
    {
        if ($this->queued === null) return;
        $this->isWatching = $this->hasLostWatch = $this->isInFailedTransaction = false;
        $this->queued = null;
    }

    private function queue($name, $arguments)
    {
        // `RedisCluster` takes a first argument that only chooses the node.
        if (in_array(strtolower($name), ["rawcommand", "echo", "ping", "time"])) array_shift($arguments);
        $result = $this->send($name, $arguments);
        if (!$result instanceof Redis) return $result;
        $this->queued[] = [$name, $arguments];
        return $this;
    }

    // Makes a call on a plain connection. Without a watch, a redirected transaction begins again on the next node.
    private function send($name, $arguments)
    {
        for ($redirections = 0; ; $redirections++) {
            try {
                $node = $this->node();
                if ($this->queued !== null && $node->getMode() === Redis::ATOMIC) {
                    // Or a watch that another client has lost since the last transaction would abort this one.
                    if (!$this->isWatching) self::call($node, "unwatch", []);
                    foreach ([["multi", []], ...$this->queued] as $call) self::call($node, ...$call);
                }
                return self::call($node, $name, $arguments);
            } catch (RedisException $error) {
                $mayFollow = !$this->isWatching && $name !== "exec" && $redirections < self::MAX_REDIRECTIONS;
                if (!$mayFollow || !preg_match('/^MOVED \d+ (\S+:\d+)/', $error->getMessage(), $moved)) {
                    $this->abandonNode();
                    throw new RedisClusterException($error->getMessage(), 0, $error);
                }
                $this->leaveFor($moved[1]);
            }
        }
    }

    private static function call($node, $name, $arguments)
    {
        $node->clearLastError();
        $result = $node->$name(...$arguments);
        return $node->getLastError() ? throw new RedisException($node->getLastError()) : $result;
    }

    private function leaveFor($address)
    {
        try {
            $this->nodes[$this->address]->discard();
        } catch (RedisException) {
            unset($this->nodes[$this->address]);
        }
        $this->address = $address;
    }

    private function abandonNode()
    {
        unset($this->nodes[$this->address ?? ""]);
        $this->hasLostWatch = $this->hasLostWatch || $this->isWatching;
        [$this->address, $this->isWatching, $this->isInFailedTransaction] = [null, false, $this->queued !== null];
    }

    // The connection for `address`, or else for any master that answers.
    private function node()
    {
        $masters = array_map(fn($master) => implode(":", $master), $this->redis->_masters());
        shuffle($masters);
        foreach ($this->address === null ? $masters : [$this->address] as $this->address) {
            try {
                $node = $this->nodes[$this->address] ??= $this->connect($this->address);
            } catch (RedisException $error) {
                continue;
            }
            foreach (self::SHARED_OPTIONS as $option) $node->setOption($option, $this->redis->getOption($option));
            return $node;
        }
        throw $error ?? new RedisException("no master is known");
    }

    private function connect($address)
    {
        [$node, $colon] = [new Redis(), strrpos($address, ":")];
        [$host, $port] = [substr($address, 0, $colon), (int) substr($address, $colon + 1)];
        [$scheme, $tls] = $this->context === null ? ["", []] : ["tls://", ["stream" => $this->context]];
        $node->connect($scheme . $host, $port, $this->timeout, null, 0, $this->read_timeout, $tls);
        if ($this->auth !== null) self::call($node, "auth", [$this->auth]);
        // Tells the node that no lost watch is this connection's.
        self::call($node, "unwatch", []);
        return $node;
    }
}
