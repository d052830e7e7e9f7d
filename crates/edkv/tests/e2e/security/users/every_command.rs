//! Walks the table of commands: each passes the check of its user and the gate of durability, however it is sent.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use edkv_lab::{Connection, Node};

use super::{change, expect, log_in, say, shown, with_eve};
use crate::commands::durable_keys::{last_reply, patient, send, start_with_rule};
use crate::support::wait_until;

/// The key under test, for which `#` stands. It is a durable key, or forbidden. `%` is an ordinary key of its slot.
const KEY: &str = "trip:{t}hush";

/// Commands on keys, and valid arguments for them.
const ON_KEYS: &[(&str, &str)] = &[
    (
        "get getdel getex bitcount decr incr strlen pfadd type hgetall hkeys hlen hrandfield hvals expiretime persist \
         pexpiretime pttl ttl zcard zpopmax zpopmin zrandmember llen lpop rpop scard smembers spop srandmember xlen sort \
         sort_ro ed.get ed.del",
        "#",
    ),
    (
        "set ed.set append bitpos decrby delifeq getbit getset incrby incrbyfloat setnx hget hdel hexists hmget hscan \
         hstrlen expire expireat pexpire pexpireat ed.zexpires geohash geopos zmscore zrank zrem zrevrank zscan zscore \
         ed.lscan lindex lpos lpush lpushx rpush rpushx sadd sismember smismember srem sscan ed.xscan xdel xsetid",
        "# 0",
    ),
    (
        "getrange psetex setbit setex setrange substr hset hincrby hincrbyfloat hmset hsetnx ed.zadd zadd geodist zcount \
         zincrby zrange zrangebyscore zremrangebyrank zremrangebyscore zrevrange zrevrangebyscore lrange lrem lset ltrim \
         xack xrange xrevrange",
        "# 1 1",
    ),
    ("mget pfcount pfmerge del exists touch unlink sdiff sdiffstore sinter sinterstore sunion sunionstore", "% #"),
    ("copy rename renamenx rpoplpush", "# %"),
    ("mset msetnx", "# 1 % 1"),
    ("msetex", "2 % 1 # 1"),
    ("bitfield bitfield_ro", "# GET u8 0"),
    ("bitop", "NOT % #"),
    ("memory", "USAGE #"),
    ("object", "ENCODING #"),
    ("hexpire hexpireat hpexpire hpexpireat", "# 1 FIELDS 1 f"),
    ("hexpiretime hgetdel hgetex hpersist hpexpiretime hpttl httl", "# FIELDS 1 f"),
    ("hsetex", "# FIELDS 1 f v"),
    ("ed.geoadd geoadd", "# 1 1 m"),
    ("geosearch", "# FROMLONLAT 1 1 BYRADIUS 1 km"),
    ("geosearchstore", "% # FROMLONLAT 1 1 BYRADIUS 1 km"),
    ("georadius georadius_ro", "# 1 1 1 km"),
    ("georadiusbymember georadiusbymember_ro", "# m 1 km"),
    ("zdiff zinter zintercard zunion sintercard", "2 % #"),
    ("zdiffstore zinterstore zunionstore", "% 1 #"),
    ("zlexcount zrangebylex zremrangebylex zrevrangebylex", "# - +"),
    ("zmpop", "2 % # MIN"),
    ("zrangestore", "% # 0 1"),
    ("linsert", "# BEFORE a b"),
    ("lmove", "# % LEFT LEFT"),
    ("lmpop", "2 % # LEFT"),
    ("smove", "# % m"),
    ("xadd", "# 1 f v"),
    ("xautoclaim xclaim", "# g c 0 1"),
    ("xgroup", "CREATE # g 0"),
    ("xinfo", "STREAM #"),
    ("xpending", "# g"),
    ("xtrim", "# MAXLEN 0"),
];

/// Commands that wait for ever, and a write that ends each wait. A stream has the group `g`.
const BLOCKING: &[(&str, &str)] = &[
    ("blpop % # 0", "RPUSH # 1"),
    ("brpop % # 0", "RPUSH # 1"),
    ("blmove # % LEFT LEFT 0", "RPUSH # 1"),
    ("brpoplpush # % 0", "RPUSH # 1"),
    ("blmpop 0 2 % # LEFT", "RPUSH # 1"),
    ("bzpopmax % # 0", "ZADD # 1 m"),
    ("bzpopmin % # 0", "ZADD # 1 m"),
    ("bzmpop 0 2 % # MIN", "ZADD # 1 m"),
    ("xread BLOCK 0 STREAMS % # 0 0", "XADD # 1 f v"),
    ("xreadgroup GROUP g c BLOCK 0 STREAMS # >", "XADD # 1 f v"),
];

/// Reads of whole shards. The slot is that of [`KEY`].
const ON_SHARDS: &str = "SCAN 0, ED.SCAN t 0, KEYS *, ED.KEYS *, RANDOMKEY, DBSIZE, ED.DBSIZE, \
                         CLUSTER COUNTKEYSINSLOT 15891, CLUSTER GETKEYSINSLOT 15891 9, \
                         CLUSTER SLOT-STATS SLOTSRANGE 15891 15891";

#[derive(Clone, Copy)]
enum Way {
    Plain,
    Queued,
    Scripted,
}

/// A request for each command on keys, sent in this way. Each has an ordinary key of its own.
fn requests(way: Way) -> impl Iterator<Item = String> {
    let plain = ON_KEYS.iter().flat_map(|(names, args)| names.split(' ').map(move |name| format!("{name} {args}")));
    let blocking = BLOCKING.iter().map(|(request, _)| request.replace("BLOCK 0 ", "").replace(" 0", " 0.01"));
    let blocking = blocking.map(|request| request.replace("0.01 0.01", "0 0"));
    // This form is neither queued nor scripted.
    let once = matches!(way, Way::Plain).then(|| "ed.once % id WHOLE INCR #".to_owned());
    plain.chain(blocking).chain(once).enumerate().map(move |(number, request)| {
        let request = request.replace('#', KEY).replace('%', &format!("{{t}}own{number}"));
        match way {
            Way::Plain => request,
            Way::Queued => format!("MULTI; {request}; EXEC"),
            Way::Scripted => format!("EVAL return(redis.call(unpack(ARGV))) 1 {{t}}own {request}"),
        }
    })
}

/// A script may not use these, which would add nothing to their plain forms.
fn is_kept_from_scripts(request: &str) -> bool {
    request.starts_with("EVAL") && ["ed.set", "ed.get", "ed.del"].iter().any(|name| request.contains(name))
}

fn names_in(admin: &mut Connection, category: &str) -> Result<BTreeSet<String>> {
    let listed = say(admin, &format!("ACL CAT {category}"))?;
    Ok(listed.trim_matches(['[', ']']).split(' ').map(|name| first_word(name, '|')).collect())
}

fn first_word(text: &str, separator: char) -> String {
    text.split(separator).next().unwrap_or_default().to_owned()
}

/// Blocks each of [`BLOCKING`] on a key of its own. Returns the connections, and the writes that would end their waits.
fn block_all(node: &Node, connect: impl Fn() -> Result<Connection>) -> Result<(Vec<Connection>, String)> {
    let (mut admin, mut waiters, mut writes) = (node.connect()?, Vec::new(), Vec::new());
    for (number, (request, write)) in BLOCKING.iter().enumerate() {
        let spelt =
            |text: &str| text.replace('#', &format!("{KEY}{number}")).replace('%', &format!("{{t}}own{number}"));
        if request.starts_with('x') {
            expect(&mut admin, &spelt("XGROUP CREATE # g 0 MKSTREAM"), "OK");
        }
        let mut waiter = connect()?;
        waiter.send(&Vec::from_iter(spelt(request).split(' ')))?;
        waiters.push(waiter);
        writes.push(spelt(write));
    }
    wait_until("the waits", || Ok(say(&mut admin, "CLIENT LIST")?.matches("flags=b").count() == BLOCKING.len()))?;
    Ok((waiters, writes.join("; ")))
}

#[test]
fn the_walks_have_every_command_on_keys() -> Result<()> {
    const WITHOUT_A_KEYS_DATA: &str = "dbsize ed.fate ed.feed ed.follow ed.mark ed.scan ed.slots ed.sync flushall flushdb \
                                       ed.dbsize ed.note ed.role ed.keys function keys randomkey scan";
    let (_cluster, mut admin, _) = with_eve("+ping")?;
    let mut listed = &names_in(&mut admin, "read")? | &names_in(&mut admin, "write")?;
    listed.retain(|name| !WITHOUT_A_KEYS_DATA.split(' ').any(|other| other == name));
    assert_eq!(listed, requests(Way::Plain).map(|request| first_word(&request, ' ')).collect());
    let blocking = BLOCKING.iter().map(|(request, _)| first_word(request, ' ')).chain(["ed.follow".into()]);
    assert_eq!(names_in(&mut admin, "blocking")?, blocking.collect());
    Ok(())
}

#[test]
fn no_request_reads_writes_or_tracks_a_forbidden_key() -> Result<()> {
    let (_cluster, mut admin, mut eve) = with_eve("+@all ~{t}own*")?;
    say(&mut admin, &format!("SET {KEY} 1250"))?;
    say(&mut eve, "HELLO 3; CLIENT TRACKING ON")?;
    for (way, refusal) in [(Way::Plain, "NOPERM"), (Way::Queued, "EXECABORT"), (Way::Scripted, "ERR ACL failure")] {
        requests(way).for_each(|request| expect(&mut eve, &request, refusal));
    }
    for request in malformed() {
        let reply = say(&mut eve, &format!("MULTI; {request}; EXEC"))?;
        assert!(!reply.contains("1250") && !reply.contains("WRONGTYPE"), "{request} got {reply}");
    }
    expect(&mut admin, &format!("GETSET {KEY} 1"), "1250");
    expect(&mut eve, "PING", "PONG");
    Ok(())
}

/// Each plain request with a word missing, or with too low or too high a count.
fn malformed() -> impl Iterator<Item = String> {
    let spoil = |request: String| {
        let words = Vec::from_iter(request.split(' '));
        let shortened = (1..words.len()).map(|at| [&words[..at], &words[at + 1..]].concat().join(" "));
        Vec::from_iter(shortened.chain([" 1 ", " 3 "].map(|count| request.replace(" 2 ", count))))
    };
    let spoilt = requests(Way::Plain).flat_map(spoil).filter(|request| request.contains(KEY));
    spoilt.enumerate().map(|(number, request)| request.replace("own", &format!("own{number}-")))
}

#[test]
fn no_log_shows_a_forbidden_key_or_channel() -> Result<()> {
    let (cluster, mut admin, mut eve) = with_eve("+@all ~{t}own*")?;
    let mut monitor = log_in(cluster.node("a0"), "eve")?;
    expect(&mut monitor, "MONITOR", "OK");
    say(&mut admin, "CONFIG SET slowlog-log-slower-than 0")?;
    for request in [Way::Plain, Way::Queued, Way::Scripted].into_iter().flat_map(requests).chain(malformed()) {
        say(&mut admin, &request)?;
        let log = say(&mut eve, "SLOWLOG GET")?;
        assert!(!log.contains("hush"), "{request} is in {log}");
    }
    // A monitor may miss any one line.
    let mut last_lines = cluster.node("a0").connect()?;
    std::thread::spawn(move || while say(&mut last_lines, "GET {t}own-end; BLPOP pause 0.05").is_ok() {});
    while let Some(line) = Some(shown(&monitor.receive()?)).filter(|line| !line.contains("own-end")) {
        assert!(!line.contains("hush"), "{line}");
    }

    change(&mut admin, "SETUSER eve ~*")?;
    say(&mut admin, "PUBLISH hush 1; SPUBLISH hush 1; EVAL redis.call('publish',ARGV[1],1) 0 hush; GET seen")?;
    let log = say(&mut eve, "SLOWLOG GET -1")?;
    assert!(log.contains("seen") && !log.contains(" hush"), "{log}");
    Ok(())
}

#[test]
fn a_scripts_error_shows_a_value_only_to_those_who_may_read_it() -> Result<()> {
    let (cluster, mut admin, mut eve) = with_eve("+@all ~own")?;
    expect(&mut admin, "SET code HUSH; EVAL return(redis.error_reply(redis.call('get','code')..'\\32used')) 0", "HUSH");
    assert!(say(&mut admin, "INFO errorstats")?.contains("HUSH"));
    assert!(!say(&mut eve, "INFO errorstats")?.contains("HUSH"));
    assert_eq!(cluster.node("a0").metric(r#"edkv_errors_total{error="ERR"}"#)?, 1.0);
    Ok(())
}

#[test]
fn every_blocked_command_ends_once_its_key_is_forbidden() -> Result<()> {
    let (cluster, mut admin, _) = with_eve("+@all ~*")?;
    let (waiters, writes) = block_all(cluster.node("a0"), || log_in(cluster.node("a0"), "eve"))?;
    change(&mut admin, "SETUSER eve resetkeys ~{t}own*")?;
    say(&mut admin, &writes)?;
    for (mut waiter, (request, _)) in waiters.into_iter().zip(BLOCKING) {
        assert!(shown(&waiter.receive()?).starts_with("NOPERM"), "{request}");
    }
    Ok(())
}

#[test]
fn a_command_is_queued_only_if_it_is_well_formed_and_can_run_in_its_place() -> Result<()> {
    const NEVER_QUEUED: &str = "acl|deluser acl|setuser client|reply cluster|countkeysinslot cluster|getkeysinslot \
        cluster|slot-stats command|getkeysandflags command|help dbsize ed.after ed.archive ed.backup ed.client ed.confirmclock ed.cutover ed.dbsize ed.deadline ed.families ed.fate \
        ed.feed ed.follow ed.forward ed.heir ed.init ed.keys ed.link ed.note ed.place ed.preparereboot ed.recover ed.returnedusers ed.revoke ed.role ed.scan ed.slots ed.sync ed.tail ed.ticket \
        flushall flushdb keys monitor multi randomkey scan watch";
    let (_cluster, mut admin, _) = with_eve("+ping")?;
    let names = say(&mut admin, "ACL CAT fast")? + &say(&mut admin, "ACL CAT slow")?;
    let mut names = BTreeSet::from_iter(names.split(['[', ']', ' ']));
    names.retain(|name| !["", "discard", "exec", "quit", "reset"].contains(name));
    let mut is_queued = |request: String| {
        let is_queued = say(&mut admin, &format!("MULTI; {request}"))? == "QUEUED";
        expect(&mut admin, if is_queued { "DISCARD" } else { "EXEC" }, if is_queued { "OK" } else { "EXECABORT" });
        anyhow::Ok(is_queued)
    };
    let mut never_queued = Vec::new();
    for &name in &names {
        let with_args = |count| format!("{}{}", name.replace('|', " "), " 1".repeat(count));
        let queued = (0..8).map(|count| is_queued(with_args(count))).collect::<Result<Vec<_>>>()?;
        match queued.iter().position(|&is_queued| is_queued) {
            _ if names.iter().any(|other| other.starts_with(&format!("{name}|"))) => {
                assert!(!queued[1..].contains(&true), "{name} takes an unknown subcommand")
            }
            Some(count) => {
                let follows_a_login = is_queued(format!("AUTH eve pw; {}", with_args(count)))?;
                assert_eq!(follows_a_login, ["auth", "hello"].contains(&name), "{name} after AUTH");
            }
            None => never_queued.push(name),
        }
    }
    assert_eq!(never_queued.join(" "), NEVER_QUEUED);
    for request in
        ["XGROUP CREATE", "XINFO GROUPS k g", "OBJECT FREQ", "SCRIPT LOAD", "COMMAND COUNT 1", "HELLO 3; GET k"]
    {
        assert!(!is_queued(request.into())?, "{request}");
    }
    Ok(())
}

#[track_caller]
fn assert_tells_nothing(request: &str, reply: &str) {
    assert!(["UNKNOWN", "LOST", "MOVED", "CLUSTERDOWN"].contains(&&*first_word(reply, ' ')), "{request} got {reply}");
}

/// Sends `setup` to a leader that has been cut off, and then each of `requests` on a connection of its own. Returns their
/// last replies.
fn replies_without_a_majority(setup: &str, requests: &[String]) -> Result<Vec<String>> {
    let cluster = start_with_rule(patient())?;
    let (a0, mut watcher) = (cluster.node("a0"), cluster.node("a0").connect()?);
    // So that no later `WATCH` needs a majority.
    expect(&mut watcher, "WATCH {t}watched", "OK");
    cluster.change_network(|network| network.isolate(&["a0"]));
    let _writer = send(a0, &format!("{setup}; SET sent 1"))?;
    wait_until("the writes", || Ok(say(&mut watcher, "GET sent")? == "1"))?;
    let sent = requests.iter().map(|request| send(a0, request)).collect::<Result<Vec<_>>>()?;
    sent.into_iter().map(|sent| Ok(shown(&last_reply(sent)?))).collect()
}

fn assert_all_withheld(setup: &str, requests: impl IntoIterator<Item = impl Into<String>>) -> Result<()> {
    let requests = Vec::from_iter(requests.into_iter().map(Into::into));
    let replies = replies_without_a_majority(setup, &requests)?;
    requests.iter().zip(replies).for_each(|(request, reply)| assert_tells_nothing(request, &reply));
    Ok(())
}

#[test]
fn every_plain_command_waits_for_its_durable_key() -> Result<()> {
    assert_all_withheld(&format!("SET {KEY} 1"), requests(Way::Plain).chain(ON_SHARDS.split(", ").map(Into::into)))
}

#[test]
fn every_queued_command_waits_for_its_durable_key() -> Result<()> {
    assert_all_withheld(&format!("SET {KEY} 1"), requests(Way::Queued))
}

#[test]
fn every_scripted_command_waits_for_its_durable_key() -> Result<()> {
    assert_all_withheld(&format!("SET {KEY} 1"), requests(Way::Scripted).filter(|it| !is_kept_from_scripts(it)))
}

#[test]
fn every_blocked_command_waits_for_its_durable_key() -> Result<()> {
    let cluster = start_with_rule(patient())?;
    let a0 = cluster.node("a0");
    let (waiters, writes) = block_all(a0, || a0.connect())?;
    cluster.change_network(|network| network.isolate(&["a0"]));
    let _writer = send(a0, &writes)?;
    for (mut waiter, (request, _)) in waiters.into_iter().zip(BLOCKING) {
        assert_tells_nothing(request, &shown(&waiter.receive().context(*request)?));
    }
    Ok(())
}

#[test]
fn a_flush_waits_where_any_key_may_be_durable() -> Result<()> {
    assert_all_withheld("PING", ["FLUSHALL LOCAL"])
}

#[test]
fn the_error_of_a_limit_waits_for_its_durable_key() -> Result<()> {
    let pushes = vec![format!("RPUSH {KEY}{}", " 1".repeat(2000)); 60].join("; ");
    let script = format!(r#"EVAL_RO "while redis.call('llen', KEYS[1]) > 1 do end" 1 {KEY}"#);
    assert_all_withheld(&pushes, [format!("SORT_RO {KEY}"), format!("MULTI; SORT_RO {KEY}; EXEC"), script])
}

/// A library would send the transaction again after a refusal, without its `WATCH`.
#[test]
fn a_watched_transaction_that_has_read_a_durable_key_never_runs_again() -> Result<()> {
    let ends = ["UNWATCH".to_owned(), format!("SETRANGE {KEY} 4194304 x")];
    let requests = ends.map(|end| format!("WATCH {{t}}watched; MULTI; GET {KEY}; {end}; EXEC"));
    for reply in replies_without_a_majority(&format!("SET {KEY} 1"), &requests)? {
        assert!(reply.starts_with("UNKNOWN") || reply.starts_with("LOST"), "{reply}");
    }
    Ok(())
}

/// A read that ran again after each wait would never end on a busy stream.
#[test]
fn a_read_of_a_stream_waits_only_for_the_entries_that_it_saw() -> Result<()> {
    let cluster = start_with_rule(patient())?;
    let (a0, followers) = (cluster.node("a0"), ["b0", "c0"].map(|id| cluster.node(id)));
    let add = |id: &str| {
        let _writer = send(a0, &format!("XADD {KEY} {id} f v; SET sent {id}"))?;
        wait_until("the entry", || Ok(say(&mut a0.connect()?, "GET sent")? == id))
    };
    followers.iter().for_each(|node| node.pause());
    add("1")?;
    let reader = send(a0, &format!("XREAD BLOCK 0 STREAMS {KEY} 0"))?;
    wait_until("the read", || Ok(say(&mut a0.connect()?, "CLIENT LIST")?.contains("cmd=xread")))?;
    add("2")?;
    followers.iter().for_each(|node| node.resume());
    assert_eq!(shown(&last_reply(reader)?), format!("[[{KEY} [[1-0 [f v]]]]]"));
    Ok(())
}
