//! `edkv import --follow` of keys that change between any two of its reads.

use std::collections::BTreeSet;
use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::thread;

use anyhow::{Context, Result, ensure};
use edkv_lab::{Cluster, Connection, PATIENCE, wait_until};
use edkv_wire::resp::{Reply, RequestParser};

use super::following::{CUT_OVER, FOLLOWING, NO_DELAY, follow, newest_redis, wait_until_it_says};
use super::redis::{Redis, VALKEY};
use super::{Import, standby};
use crate::backups::backup_and_inspect::edkv;
use crate::support::{Router, bulk, single};

/// How many numbers each key has. Redis scans no smaller hash in steps.
const COUNT: u64 = 600;
/// Moves each key on by `ARGV[1]` numbers.
const ADVANCE: &str = "
    for _ = 1, tonumber(ARGV[1]) do
        local new = redis.call('incr', 'newest')
        local old = new - 600
        redis.call('rpush', 'busy list', new)
        redis.call('rpush', 'busy large list', string.rep('0', 3000) .. new)
        redis.call('sadd', 'busy set', '+' .. new)
        redis.call('hset', 'busy hash', new, '')
        redis.call('zadd', 'busy zset', new, new)
        redis.call('xadd', 'busy stream', 'maxlen', 600, new .. '-1', 'job', new)
        redis.call('xreadgroup', 'group', 'billing', 'ann', 'streams', 'busy stream', '>')
        if old > 0 then
            redis.call('lpop', 'busy list')
            redis.call('lpop', 'busy large list')
            redis.call('srem', 'busy set', '+' .. old)
            redis.call('hdel', 'busy hash', old)
            redis.call('zrem', 'busy zset', old)
            redis.call('xack', 'busy stream', 'billing', old .. '-1')
        end
    end";
/// Too large for one reply, so no read of it succeeds until the cut-over.
const LARGE: &str = "busy large list";
/// The commands that show those numbers.
const READS: [&[&str]; 7] = [
    &["LRANGE", "busy list", "0", "-1"],
    &["LRANGE", LARGE, "0", "-1"],
    &["SMEMBERS", "busy set"],
    &["HKEYS", "busy hash"],
    &["ZRANGE", "busy zset", "0", "-1"],
    &["XRANGE", "busy stream", "-", "+"],
    &["XPENDING", "busy stream", "billing", "-", "+", "1000"],
];

/// Gives the command that Redis is to run before a request of the import, if any.
type Meddler = fn(&[&[u8]]) -> Option<&'static [&'static str]>;

/// Starts an import whose requests go through `meddler`.
fn follow_through(meddler: Meddler, cluster: &Cluster, redis: &Redis) -> Result<Import> {
    let source = redis.servers[0].address;
    let listener = TcpListener::bind((source.ip(), 0))?;
    let address = listener.local_addr()?.to_string();
    thread::spawn(move || {
        listener.incoming().flatten().for_each(|client| drop(thread::spawn(move || relay(client, source, meddler))));
    });
    Import::spawn(&mut Import::command(cluster, &address, &["--follow"])?)
}

fn relay(mut client: TcpStream, source: SocketAddr, meddler: Meddler) -> Result<()> {
    let (mut server, mut writer) = (TcpStream::connect(source)?, Connection::open(source, PATIENCE)?);
    [&client, &server].iter().try_for_each(|it| it.set_nodelay(true))?;
    let (mut from, mut to) = (server.try_clone()?, client.try_clone()?);
    thread::spawn(move || io::copy(&mut from, &mut to).and_then(|_| to.shutdown(Shutdown::Write)));
    let (mut parser, mut input, mut buffer) = (RequestParser::default(), Vec::new(), [0; 4096]);
    while let count @ 1.. = client.read(&mut buffer)? {
        input.extend(&buffer[..count]);
        while let Some(request) = parser.parse(&input)? {
            if let Some(command) = meddler(&Vec::from_iter(request.args.iter())) {
                writer.call(command)?;
            }
            server.write_all(request.wire)?;
            let used = request.wire.len();
            input.drain(..used);
        }
    }
    Ok(server.shutdown(Shutdown::Write)?)
}

/// The first number in `reply`, which must have [`COUNT`] numbers in a row. `None` if there is no key.
fn first_number(reply: &Reply) -> Result<Option<u64>> {
    let number = |item: &Reply| item.as_array().map_or(item, |row| &row[0]).as_str()?.split('-').next()?.parse().ok();
    let items = reply.as_array().unwrap_or_default();
    let numbers: BTreeSet<u64> = items.iter().map(number).collect::<Option<_>>().context("it has no numbers")?;
    let Some(&first) = numbers.first() else { return Ok(None) };
    ensure!(numbers.iter().copied().eq(first..first + COUNT), "Redis never had {numbers:?}");
    Ok(Some(first))
}

#[test]
#[ignore = "cargo xtask compat"]
fn a_standby_keeps_up_with_busy_keys_and_shows_only_versions_that_redis_had() -> Result<()> {
    let cluster = standby(single())?;
    let redis = Redis::single(&cluster, &newest_redis(), &NO_DELAY)?;
    redis.servers[0].call(&["XGROUP", "CREATE", "busy stream", "billing", "0", "MKSTREAM"])?;
    redis.servers[0].call(&["EVAL", ADVANCE, "0", &COUNT.to_string()])?;
    let advance: Meddler =
        |words| words.iter().any(|it| it.starts_with(b"busy")).then_some(&["EVAL", ADVANCE, "0", "1"]);
    let import = follow_through(advance, &cluster, &redis)?;

    let (mut router, mut versions) = (Router::new(&cluster), READS.map(|_| BTreeSet::new()));
    let mut look = || {
        for (read, seen) in READS.iter().zip(&mut versions) {
            let first = first_number(&router.call(read)?).with_context(|| format!("{read:?}"))?;
            ensure!(first.is_some() || seen.is_empty(), "{read:?} finds nothing any more");
            seen.extend(first);
        }
        Ok(READS.iter().zip(&versions).all(|(read, seen)| read[1] == LARGE || seen.len() >= 3))
    };
    // A wait would outlast an error.
    wait_until("three versions of each small key", || {
        Ok(look().unwrap_or_else(|error: anyhow::Error| panic!("{error:#}")))
    })?;
    wait_until_it_says(&import, &format!("\"{LARGE}\" is not copied yet"), 1)?;
    let said = import.stderr()?;
    assert!(said.lines().any(|line| line.starts_with(FOLLOWING) && line.contains(LARGE)), "{said}");
    look()?;
    edkv(&cluster, &CUT_OVER, "", 0)?;
    import.expect(0)?;
    redis.check_copied(&cluster, &[])
}

#[test]
#[ignore = "cargo xtask compat"]
fn a_key_whose_type_changes_under_each_read_keeps_its_older_copy() -> Result<()> {
    const REPLACE: &str = "redis.call('del', 'trip') redis.call(ARGV[1], 'trip', 'new') redis.call('incr', 'reads')";
    let cluster = standby(single())?;
    let redis = Redis::single(&cluster, &newest_redis(), &NO_DELAY)?;
    redis.call(&["SET", "trip", "old"])?;
    let replace: Meddler = |words| match words {
        [b"LRANGE", b"trip", ..] => Some(&["EVAL", REPLACE, "0", "sadd"]),
        [b"SMEMBERS" | b"SSCAN", b"trip", ..] => Some(&["EVAL", REPLACE, "0", "rpush"]),
        _ => None,
    };
    let import = follow_through(replace, &cluster, &redis)?;
    wait_until_it_says(&import, FOLLOWING, 1)?;
    redis.servers[0].call(&["EVAL", REPLACE, "0", "rpush"])?;
    wait_until("three rounds", || Ok(redis.call(&["INCRBY", "reads", "0"])?.as_int::<u64>() > Some(3)))?;
    assert_eq!(Router::new(&cluster).call(&["GET", "trip"])?, bulk("old"));
    Ok(())
}

#[test]
#[ignore = "cargo xtask compat"]
fn a_hash_that_loses_a_field_before_its_expiries_are_read_keeps_its_older_copy() -> Result<()> {
    const SWAP: &str = "if redis.call('exists', 'swaps') == 1 then local n = redis.call('incr', 'swaps') \
        redis.call('hsetex', 'cab', 'ex', 9000, 'fields', 1, n, 'new') redis.call('hdel', 'cab', n - 1) end";
    let cluster = standby(single())?;
    let redis = Redis::single(&cluster, VALKEY, &NO_DELAY)?;
    redis.call(&["HSETEX", "cab", "EX", "9000", "FIELDS", "2", "driver", "ann", "0", "old"])?;
    let swap: Meddler = |words| matches!(words, [b"HPEXPIRETIME", b"cab", ..]).then_some(&["EVAL", SWAP, "0"]);
    let import = follow_through(swap, &cluster, &redis)?;
    wait_until_it_says(&import, FOLLOWING, 1)?;
    redis.call(&["SET", "swaps", "0"])?;
    redis.servers[0].call(&["EVAL", SWAP, "0"])?;
    wait_until(
        "three rounds",
        || Ok(redis.call(&["GET", "swaps"])?.as_str().context("no count")?.parse::<u64>()? > 3),
    )?;
    assert_eq!(Router::new(&cluster).call(&["HLEN", "cab"])?, Reply::Int(2));
    Ok(())
}

#[test]
#[ignore = "cargo xtask compat"]
fn following_asks_redis_for_no_large_reply() -> Result<()> {
    let cluster = standby(single())?;
    let redis = Redis::single(&cluster, &newest_redis(), &NO_DELAY)?;
    let limit_replies = |to| redis.servers[0].call(&["CONFIG", "SET", "client-output-buffer-limit", to]);
    let long = "x".repeat(2000);
    // The stream takes little memory, since its entries share the name of their field.
    let add = |n: u32| {
        redis.call(&["HSET", "cabs", &n.to_string(), &long]).and(redis.call(&["XADD", "events", "*", &long, "1"]))
    };
    (0..2000).try_for_each(|n| add(n).map(drop))?;
    redis.servers[0].call(&["XGROUP", "CREATE", "events", "billing", "$"])?;
    limit_replies("normal 2mb 0 0")?;
    let (import, mut router) = (follow(&cluster, &redis, &[])?, Router::new(&cluster));
    add(2000)?;
    for count in [["HLEN", "cabs"], ["XLEN", "events"]] {
        wait_until("the change", || Ok(router.call(&count)? == Reply::Int(2001)))?;
    }
    edkv(&cluster, &CUT_OVER, "", 0)?;
    assert!(!import.expect(0)?.stderr.contains("Another pass"));
    limit_replies("normal 0 0 0")?;
    redis.check_copied(&cluster, &[])
}

#[test]
#[ignore = "cargo xtask compat"]
fn a_compressed_list_and_a_stream_with_a_short_end_are_not_taken_for_small() -> Result<()> {
    let cluster = standby(single())?;
    let redis = Redis::single(&cluster, &newest_redis(), &[NO_DELAY, ["--list-compress-depth", "1"]].concat())?;
    let limit_replies = |to| redis.servers[0].call(&["CONFIG", "SET", "client-output-buffer-limit", to]);
    let long = "x".repeat(2000);
    for _ in 0..2000 {
        redis.call(&["RPUSH", "jobs", &long]).and(redis.call(&["XADD", "events", "*", &long, "1"]))?;
    }
    redis.call(&["XADD", "events", "*", "ping", "1"])?;
    limit_replies("normal 2mb 0 0")?;
    let import = follow(&cluster, &redis, &[])?;
    edkv(&cluster, &CUT_OVER, "", 0)?;
    assert!(!import.expect(0)?.stderr.contains("Another pass"));
    limit_replies("normal 0 0 0")?;
    redis.check_copied(&cluster, &[])
}
