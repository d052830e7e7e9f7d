//! ACL users: what their rules bind on one node. `cluster` has the changes through faults.

mod built_in;
mod cluster;
mod every_command;
mod guessing;
mod known_issues;
mod late_changes;
mod like_valkey;
mod odd_arguments;
mod removals;
mod starts;

use anyhow::{Context, Result, ensure};
use edkv_lab::{Cluster, Connection, Node, Options};
use edkv_wire::resp::Reply;
use edkv_wire::status::NodeStatus;

use crate::support::{single, start, wait_until};
use crate::tools::init::edkv;

/// A reply in one line. An error begins with its code.
fn shown(reply: &Reply) -> String {
    match reply {
        Reply::Error(error) => error.to_string(),
        Reply::Int(number) => number.to_string(),
        Reply::Array(items) => format!("[{}]", Vec::from_iter(items.iter().map(shown)).join(" ")),
        other => other.as_str().unwrap_or("nil").to_owned(),
    }
}

/// Sends commands that have semicolons between them, and returns the last one's reply.
pub(crate) fn say(connection: &mut Connection, commands: &str) -> Result<String> {
    let replies = commands.split("; ").map(|command| connection.call(&Vec::from_iter(command.split(' '))));
    Ok(shown(replies.collect::<Result<Vec<_>>>()?.last().context("there is no command")?))
}

#[track_caller]
fn expect(connection: &mut Connection, commands: &str, beginning: &str) {
    let reply = say(connection, commands).unwrap_or_else(|_| "closed".into());
    assert!(reply.starts_with(beginning), "{commands} should get {beginning}, but got {reply}");
}

/// Sends `ACL change` until it has a result, as a slow machine may need, and waits until the node enforces it.
pub(crate) fn change(admin: &mut Connection, change: &str) -> Result<()> {
    let mut reply = String::new();
    wait_until(change, || {
        reply = say(admin, &format!("ACL {change}"))?;
        Ok(!reply.starts_with("UNKNOWN") && !reply.starts_with("LOADING"))
    })?;
    ensure!(reply == "OK" || reply.parse::<u32>().is_ok(), "{change} got {reply}");
    Ok(())
}

/// Every user of these tests has the password `pw`.
pub(crate) fn log_in(node: &Node, user: &str) -> Result<Connection> {
    edkv_lab::wait_for("the login", || {
        let mut connection = node.connect()?;
        let reply = say(&mut connection, &format!("AUTH {user} pw"))?;
        ensure!(reply == "OK", "{reply}");
        Ok(connection)
    })
}

/// One node with one shard, a connection that may do everything, and one of the user `eve`, who has `rules`.
fn with_eve(rules: &str) -> Result<(Cluster, Connection, Connection)> {
    let cluster = start(Options { shards: 1, ..single() })?;
    let mut admin = cluster.node("a0").connect()?;
    change(&mut admin, &format!("SETUSER eve on >pw {rules}"))?;
    let eve = log_in(cluster.node("a0"), "eve")?;
    Ok((cluster, admin, eve))
}

#[test]
fn key_patterns_bind_every_way_to_a_key() -> Result<()> {
    let (_cluster, mut admin, mut eve) = with_eve("+@all -del ~{t}own* %R~{t}seen*")?;
    say(&mut admin, "CONFIG SET slowlog-log-slower-than 0; MSET {t}own 1 {t}seen 2 {t}fare hush")?;
    say(&mut admin, "EVAL return(redis.call('get',ARGV[1])) 1 {t}own {t}fare")?;
    let denied = "GET {t}fare, MGET {t}own {t}fare, SET {t}seen 3, COPY {t}fare {t}own2, RENAME {t}own {t}seen, \
        WATCH {t}fare, BLPOP {t}own2 {t}fare 0, XREAD STREAMS {t}fare 0, ED.GET {t}fare, ED.SET {t}seen 3, \
        ED.DEL {t}own, ED.ZADD {t}fare 1 m, ED.LSCAN {t}fare 0, EVAL return 1 {t}fare, FLUSHALL, ED.BACKUP BEGIN 0, \
        DBSIZE, ED.DBSIZE, CLUSTER COUNTKEYSINSLOT 15891, CLUSTER SLOT-STATS SLOTSRANGE 15891 15891";
    denied.split(", ").for_each(|command| expect(&mut eve, command, "NOPERM"));
    expect(&mut eve, "MULTI; SET {t}own 5; GET {t}fare; EXEC", "EXECABORT");
    expect(&mut eve, "EVAL return(redis.call('get','{t}fare')) 1 {t}own", "ERR ACL failure in script");
    expect(&mut eve, "MULTI; EVAL return(redis.call('get','{t}fare')) 1 {t}own; EXEC", "[ERR ACL failure in script");
    expect(&mut eve, "MGET {t}own {t}seen", "[1 2]");
    expect(&mut eve, "BITFIELD {t}seen GET u8 0", "[50]");
    expect(&mut eve, "BITFIELD {t}seen GET u8 0 INCRBY u8 0 1", "NOPERM");
    expect(&mut eve, "ED.SET {t}own 1 DURABLE", "[OK");
    for listing in ["KEYS *", "SCAN 0 COUNT 100", "ED.SCAN t 0 COUNT 100", "SLOWLOG GET -1"] {
        let (hers, whole) = (say(&mut eve, listing)?, say(&mut admin, listing)?);
        assert!(hers.contains("{t}seen") && !hers.contains("fare") && whole.contains("fare"), "{listing}: {hers}");
    }
    let log = say(&mut admin, "ACL LOG")?;
    assert!(log.contains("count 2 reason key context lua object {t}fare username eve"), "{log}");
    change(&mut admin, "SETUSER eve +del")?;
    expect(&mut eve, "ED.DEL {t}own DURABLE", "[1");
    Ok(())
}

#[test]
fn the_feed_shows_only_the_keys_that_the_user_may_read() -> Result<()> {
    let (cluster, mut admin, mut eve) = with_eve("+@read %R~{t}seen* (+exists ~*) (+ed.feed ~*)")?;
    edkv(&cluster, &["config", "set", "feed.keep", "4MiB", "--timeout=60s"], 0)?;
    wait_until("the feed", || Ok(say(&mut eve, "ED.FEED t")?.starts_with("[feed:")))?;
    let read = format!("XREAD STREAMS {}", say(&mut eve, "ED.FEED t")?.trim_matches(['[', ']']));
    say(&mut admin, "SET {t}fare hush; SET {t}seen 1; ED.SET {t}fare hush2 DURABLE")?;
    wait_until("the changes", || Ok(say(&mut eve, &read)?.contains("[op set key {t}seen value 1]] [")))?;
    let changes = say(&mut eve, &read)?;
    assert!(changes.ends_with("[op skip]]]]]") && !changes.contains("fare") && !changes.contains("hush"), "{changes}");

    say(&mut admin, "HSET {t}fares a 1; RENAME {t}fares {t}seen2")?;
    wait_until("the copy", || Ok(say(&mut eve, &read)?.starts_with("STALE")))?;
    let after_the_set = changes.split(['[', ' ']).rfind(|word| word.contains('-')).context("an id")?;
    let stream = read.split(' ').nth(2).context("a stream")?;
    let wide_reads = ["XREAD", "ED.FOLLOW"].map(|it| format!("{it} PREFIX {{t}} STREAMS {stream} {after_the_set}"));
    for read in &wide_reads {
        let changes = say(&mut eve, read)?;
        assert!(changes.contains("[op reread key {t}seen2]") && !changes.contains("fare"), "{changes}");
    }
    assert!(!say(&mut eve, "ED.SCAN t 0 COUNT 100 FEED {t}")?.contains("fare"));
    eve.send_raw(b"PING\r\nED.FOLLOW BLOCK 0\r\n")?;
    eve.receive()?;
    change(&mut admin, "SETUSER eve -ed.feed")?;
    assert!(shown(&eve.receive()?).starts_with("NOPERM"));
    wide_reads.iter().for_each(|read| expect(&mut eve, read, "NOPERM"));
    expect(&mut eve, &read, "NOPERM");
    Ok(())
}

#[test]
fn an_open_connection_loses_what_is_revoked_even_while_it_waits() -> Result<()> {
    let (cluster, mut admin, mut eve) = with_eve("+@all ~*")?;
    let node = cluster.node("a0");
    let mut waiters = [log_in(node, "eve")?, node.connect()?];
    for (waiter, count) in waiters.iter_mut().zip(1..) {
        waiter.send(&["BLPOP", "jobs", "0"])?;
        wait_until("the wait", || Ok(say(&mut admin, "CLIENT LIST")?.matches("flags=b").count() >= count))?;
    }
    say(&mut eve, "MULTI; SET {t}own 1; SET {t}fare 1")?;
    change(&mut admin, "SETUSER eve resetkeys ~{t}own")?;

    assert!(shown(&waiters[0].receive()?).starts_with("NOPERM"));
    say(&mut admin, "RPUSH jobs first")?;
    assert_eq!(shown(&waiters[1].receive()?), "[jobs first]");
    expect(&mut eve, "EXEC", "EXECABORT");
    expect(&mut admin, "EXISTS {t}own {t}fare", "0");

    change(&mut admin, "SETUSER eve off")?;
    expect(&mut eve, "PING", "closed");
    change(&mut admin, "SETUSER eve on")?;
    let mut eve = log_in(node, "eve")?;
    expect(&mut eve, "ACL DELUSER eve", "1");
    expect(&mut eve, "PING", "closed");
    expect(&mut node.connect()?, "AUTH eve pw", "WRONGPASS");
    Ok(())
}

#[test]
fn channel_patterns_bind_publishers_and_end_subscriptions() -> Result<()> {
    let (cluster, mut admin, mut eve) = with_eve("+@all ~own &news")?;
    for command in ["PUBLISH fares 1", "SPUBLISH fares 1", "SUBSCRIBE news fares", "PSUBSCRIBE new*"] {
        expect(&mut eve, command, "NOPERM");
    }
    expect(&mut eve, "EVAL return(redis.call('publish','fares',1)) 0", "ERR ACL failure in script");
    let mut monitor = log_in(cluster.node("a0"), "eve")?;
    expect(&mut monitor, "MONITOR", "OK");
    expect(&mut eve, "SUBSCRIBE news", "[subscribe news 1]");
    change(&mut admin, "SETUSER eve -subscribe -monitor")?;
    wait_until("both to be closed", || Ok(!say(&mut admin, "CLIENT LIST")?.contains("user=eve")))
}

#[test]
fn tracking_ends_with_the_right_to_it() -> Result<()> {
    let (_cluster, mut admin, mut eve) = with_eve("+@all ~*")?;
    expect(&mut eve, "HELLO 3; CLIENT TRACKING ON BCAST", "OK");
    change(&mut admin, "SETUSER eve -client|tracking")?;
    expect(&mut admin, "SET fare 1", "OK");
    expect(&mut eve, "PING", "closed");
    Ok(())
}

#[test]
fn a_bad_rule_changes_nothing_and_no_password_is_kept_or_shown() -> Result<()> {
    let (cluster, mut admin, mut eve) = with_eve(">sesame +@all -@admin ~own")?;
    let before = say(&mut admin, "ACL LIST")?;
    for rules in ["eve off +nothing", "eve off (+get", "eve off <other", "eve off ~a\nb", "new on db=1", "a\tb on"] {
        expect(&mut admin, &format!("ACL SETUSER {rules}"), "ERR");
    }
    expect(&mut admin, "MULTI; ACL SETUSER eve off; EXEC", "EXECABORT");
    expect(&mut eve, "ACL SETUSER eve ~*", "NOPERM");
    expect(&mut eve, "GET hush", "NOPERM");
    assert_eq!(say(&mut admin, "ACL LIST")?, before);

    let hash = edkv_acl::PasswordHash::of(b"sesame").to_string();
    let (hers, whole) = (say(&mut eve, "ED.PLACEMENT")?, say(&mut admin, "ED.PLACEMENT")?);
    assert!(whole.contains(&hash) && !whole.contains("sesame") && !hers.contains(&hash));
    cluster.node("a0").stop()?;
    let log = cluster.node("a0").log();
    for line in ["audit: ran ACL SETUSER: eve is now on", "forbade ACL SETUSER", "forbade GET: on a key", "user=eve"] {
        assert!(log.contains(line), "no {line} in {log}");
    }
    assert!(!log.contains("sesame") && !log.contains(&hash) && !log.contains("hush"), "{log}");
    Ok(())
}

#[test]
fn the_command_line_and_the_client_need_only_the_rights_for_their_calls() -> Result<()> {
    use edkv_client::{Client, Event};
    let (cluster, mut admin, _) = with_eve("+set +@read ~own*")?;
    edkv(&cluster, &["config", "set", "feed.keep", "4MiB", "--timeout=60s"], 0)?;
    for (key, code) in [("own", 0), ("fare", 2)] {
        let mut put = cluster.tool(&["put", key, "1", "--durable", "--user=eve", "--timeout=60s"])?;
        let output = put.env("EDKV_PASSWORD", "pw").output()?;
        assert_eq!(output.status.code(), Some(code), "{output:?}");
    }
    say(&mut admin, "SET fare 1")?;
    let mut options = edkv_client::Options { timeout: edkv_lab::PATIENCE, ..Default::default() };
    options.credentials.password = Some(edkv_secure::Password::new("pw").of_user("eve"));
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let client = Client::connect_with([crate::support::address(&cluster, "a0")], options).await?;
        let mut feed = client.feed(Default::default());
        assert!(matches!(feed.next().await?, Event::Snapshot { keys, .. } if keys.records.len() == 1));
        for key in ["own2", "own3"] {
            say(&mut admin, &format!("MSET {key}{{t}} 1 fare{{t}} {key}"))?;
            let Event::Changes { changes, .. } = feed.next().await? else { panic!("the feed began again") };
            assert!(changes.len() == 1 && changes[0].key.starts_with(key.as_bytes()), "{changes:?}");
        }
        Ok(())
    })
}

#[test]
fn no_fast_command_changes_or_copies_the_cluster() -> Result<()> {
    let (_cluster, _, mut eve) = with_eve("+@fast ~*")?;
    for command in ["ED.PLACE x", "ED.INIT x y", "ED.RECOVER x y", "ED.BACKUP x"] {
        expect(&mut eve, command, "NOPERM");
    }
    expect(&mut eve, "GET k", "nil");
    Ok(())
}

#[test]
fn a_login_ends_what_the_new_user_could_not_have_begun() -> Result<()> {
    let (cluster, ..) = with_eve("+@all -monitor -subscribe -client ~* &*")?;
    for command in ["MONITOR", "SUBSCRIBE a", "CLIENT TRACKING ON"] {
        let mut connection = cluster.node("a0").connect()?;
        connection.send_raw(format!("HELLO 3\r\n{command}\r\nAUTH eve pw\r\nECHO open\r\n").as_bytes())?;
        let mut replies = std::iter::from_fn(|| connection.receive().ok()).map(|reply| shown(&reply)).skip(2);
        assert_eq!(replies.next().as_deref(), Some("OK"));
        assert!(replies.all(|reply| reply != "open"), "{command} goes on");
    }
    Ok(())
}

#[test]
fn a_wait_that_failed_in_silence_leaves_nothing_to_the_next_command() -> Result<()> {
    let (_cluster, mut admin, mut eve) = with_eve("+@all ~*")?;
    eve.send_raw(b"CLIENT REPLY SKIP\r\nXREAD BLOCK 0 STREAMS s $\r\nBRPOP jobs 0\r\n")?;
    wait_until("the wait", || Ok(say(&mut admin, "INFO clients")?.contains("blocked_clients:1")))?;
    expect(&mut admin, "RPUSH jobs first", "1");
    change(&mut admin, "SETUSER eve -xread")?;
    assert_eq!(shown(&eve.receive()?), "[jobs first]");
    Ok(())
}

#[test]
fn info_counts_only_the_keys_that_the_user_may_read() -> Result<()> {
    let (_cluster, mut admin, mut eve) = with_eve("+@all ~own")?;
    say(&mut admin, "ED.SET fare 1 DURABLE")?;
    let info = say(&mut eve, "INFO everything")?;
    assert!(info.contains("cluster_enabled") && !info.contains("Keyspace"), "{info}");
    expect(&mut eve, "INFO keyspace", "NOPERM");
    let status: NodeStatus = serde_json::from_slice(eve.call(&["ED.STATUS"])?.as_bytes().unwrap_or_default())?;
    assert_eq!(Vec::from_iter(status.replicas.iter().map(|it| (it.keys, it.hides_keys))), [(0, true)]);
    assert!(say(&mut admin, "INFO")?.contains("Keyspace"));
    Ok(())
}

#[test]
fn status_finds_a_cluster_healthy_although_default_may_not_count_its_keys() -> Result<()> {
    let cluster = start(single())?;
    change(&mut cluster.node("a0").connect()?, "SETUSER default resetkeys ~trip:*")?;
    edkv_lab::wait_until("a healthy status without counts", || {
        Ok(crate::backups::backup_and_inspect::edkv(&cluster, &["status"], "", 0)?.contains("hidden"))
    })
}
