//! `edkv import`, from real Redis, Valkey and edkv servers.

mod busy_keys;
mod cutover;
mod faults;
mod following;
mod from_edkv;
mod limited_users;
mod lost_keys;
mod queues;
pub(crate) mod redis;
mod standbys;

use std::fs;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use edkv_lab::{Authority, Cluster, Connection, Node, Options, wait_for};
use edkv_wire::resp::Reply;
use edkv_wire::{MAX_KEY_BYTES, MAX_VALUE_BYTES};
use rustix::process::{Pid, Signal, kill_process};

use self::queues::{add_lists_sets_and_streams, key_place};
use self::redis::{REDIS, Redis, VALKEY};
use crate::backups::backup_and_inspect::edkv;
use crate::support::{Process, Router, bulk, ok, single, small};

/// An import that is running. Its output goes to files, so that no pipe can fill.
struct Import {
    process: Process,
    dir: tempfile::TempDir,
}

/// An import that has ended.
#[derive(Debug)]
struct Ended {
    code: Option<i32>,
    stdout: String,
    stderr: String,
}

impl Import {
    fn command(cluster: &Cluster, from: &str, flags: &[&str]) -> Result<Command> {
        cluster.tool(&[&["import", "--timeout", "60s", "--from", from], flags].concat())
    }

    fn start(cluster: &Cluster, redis: &Redis, flags: &[&str]) -> Result<Self> {
        Self::spawn(&mut Self::command(cluster, &redis.servers[0].address.to_string(), flags)?)
    }

    fn spawn(command: &mut Command) -> Result<Self> {
        let dir = tempfile::tempdir()?;
        let [stdout, stderr] = ["stdout", "stderr"].map(|name| fs::File::create(dir.path().join(name)));
        Ok(Self { process: Process(command.stdin(Stdio::null()).stdout(stdout?).stderr(stderr?).spawn()?), dir })
    }

    fn is_running(&mut self) -> Result<bool> {
        Ok(self.process.0.try_wait()?.is_none())
    }

    /// Stops the import's process, so that the import sees only the outcome of `change`.
    fn while_paused(&self, change: impl FnOnce() -> Result<()>) -> Result<()> {
        let pid = Pid::from_child(&self.process.0);
        kill_process(pid, Signal::STOP)?;
        change()?;
        Ok(kill_process(pid, Signal::CONT)?)
    }

    fn stderr(&self) -> Result<String> {
        Ok(fs::read_to_string(self.dir.path().join("stderr"))?)
    }

    #[track_caller]
    fn expect(mut self, code: i32) -> Result<Ended> {
        let status = self.process.wait_for_exit()?;
        let [stdout, stderr] = ["stdout", "stderr"].map(|name| fs::read_to_string(self.dir.path().join(name)));
        let ended = Ended { code: status.code(), stdout: stdout?, stderr: stderr? };
        assert_eq!(ended.code, Some(code), "{:.2000}\n{}", ended.stdout, ended.stderr);
        Ok(ended)
    }
}

/// A test that fails may never have looked at what the import said.
impl Drop for Import {
    fn drop(&mut self) {
        eprintln!("--- the import said:\n{:.20000}", self.stderr().unwrap_or_default());
    }
}

impl Ended {
    #[track_caller]
    fn says(&self, words: &str) {
        assert!(self.stderr.contains(words), "{}", self.stderr);
    }

    /// Checks the list of keys that were not taken. Each of `expected` is the start of a line, and a part of its reason.
    #[track_caller]
    fn names(&self, expected: &[(&str, &str)]) {
        let lines: Vec<_> = self.stdout.lines().map(|line| line.rsplit_once('\t').unwrap_or_default()).collect();
        assert_eq!(lines.len(), expected.len(), "{:.2000}", self.stdout);
        for (key, why) in expected {
            let is_named = lines.iter().any(|(start, reason)| start.starts_with(key) && reason.contains(why));
            assert!(is_named, "{key} is not named for {why:?} in {:.2000}", self.stdout);
        }
    }
}

/// Starts a cluster with `edkv init --standby`.
fn standby(options: Options) -> Result<Cluster> {
    let cluster = Cluster::start_uninitialized(options)?;
    cluster.init(&["--standby"])?;
    cluster.wait_ready().map(|()| cluster)
}

fn promote(cluster: &Cluster) -> Result<()> {
    edkv(cluster, &["promote", "--timeout=60s"], "", 0).map(drop)
}

/// The link of a standby.
fn link_of(cluster: &Cluster) -> Result<String> {
    let reply = Router::new(cluster).call(&["ED.ROLE", ""])?;
    let Some([role, link, _]) = reply.as_array() else { anyhow::bail!("{reply:?}") };
    anyhow::ensure!(*role == bulk("following"), "{reply:?}");
    Ok(link.as_str().context("it has no link")?.to_owned())
}

/// A connection like those of an import that began under `link`.
fn connect_as(node: &Node, link: &str) -> Result<Connection> {
    let mut connection = wait_for("the node", || node.connect())?;
    for request in [["ED.HOLD", "0"], ["ED.LINK", link], ["ED.HOLD", "30000"]] {
        assert_eq!(connection.call(&request)?, ok());
    }
    Ok(connection)
}

/// A connection by which a lone standby gets what an earlier import might have left.
fn as_import(cluster: &Cluster) -> Result<Connection> {
    connect_as(cluster.node("a0"), &link_of(cluster)?)
}

/// How many keys edkv holds, temporary ones included.
fn key_count(cluster: &Cluster) -> Result<usize> {
    let count =
        |node: &edkv_lab::Node| node.connect()?.call(&["DBSIZE", "LOCAL"])?.as_int::<usize>().context("no DBSIZE");
    edkv_lab::wait_for("the number of keys", || cluster.nodes().iter().map(count).sum())
}

fn add_unusual_keys(redis: &Redis) -> Result<()> {
    let every_byte: Vec<u8> = (0..=255).collect();
    for key in [&b""[..], b"{}", b"}{", b"{a}{b}", b"\r\n", &every_byte, &[b'k'; MAX_KEY_BYTES]] {
        redis.call(&[b"SET", key, key])?;
    }
    redis.call(&[&b"SET"[..], b"largest", &vec![7; MAX_VALUE_BYTES], b"EX", b"9000"])?;
    for key in [&b"h{}\xff\0"[..], b"h}{", &[b'h'; MAX_KEY_BYTES]] {
        redis.call(&[b"HSET", key, &every_byte, b"", b"", &every_byte, &[b'f'; MAX_KEY_BYTES], b"1"])?;
    }
    for field in ["1", "2", "3", "4", "5", "6", "7", "8", "9"] {
        redis.call(&[&b"HSET"[..], b"large values", field.as_bytes(), &field.as_bytes().repeat(MAX_VALUE_BYTES)])?;
    }
    // A small sorted set and a large one have different encodings, which print scores differently.
    for (key, others) in [("few scores", 0), ("many scores", 200)] {
        redis.grow("ZADD", key, others)?;
        for score in ["inf", "-inf", "-0", "0.1", "5e-324", "1.7976931348623157e308", "9007199254740993", "1e21"] {
            redis.call(&[b"ZADD", key.as_bytes(), score.as_bytes(), &[b"\xfe", score.as_bytes()].concat()])?;
        }
    }
    add_lists_sets_and_streams(&mut |command| redis.owner(command[key_place(command)]).call(command))?;
    redis.call(&["GEOADD", "places", "13.361389", "38.115556", "Palermo"])?;
    for (command, key) in [("HSET", "large hash"), ("ZADD", "large zset")] {
        redis.grow(command, key, 150_000)?;
        redis.call(&["EXPIRE", key, "9000"])?;
    }
    Ok(())
}

fn copies_everything(program: &str, source: fn(&Cluster, &str, &[&str]) -> Result<Redis>) -> Result<()> {
    let cluster = standby(small())?;
    let redis = source(&cluster, program, &[])?;
    redis.populate(700)?;
    add_unusual_keys(&redis)?;
    let keys = redis.keys()?.len();

    let first = Import::start(&cluster, &redis, &[])?.expect(0)?;
    first.says(&format!("Pass 1: wrote {keys} keys, and verified 0.\nPass 2: wrote 0 keys, and verified {keys}."));
    assert_eq!(key_count(&cluster)?, keys);
    cluster.kill_all();
    cluster.nodes().iter().try_for_each(edkv_lab::Node::start)?;
    redis.check_copied(&cluster, &[])?;

    let again = Import::start(&cluster, &redis, &["--json"])?.expect(0)?;
    let report: serde_json::Value = serde_json::from_str(&again.stdout)?;
    assert_eq!([&report["passes"], &report["written"], &report["verified"]], [1, 0, keys], "{report}");
    Ok(())
}

#[test]
#[ignore = "cargo xtask compat"]
fn one_redis_is_copied_exactly() -> Result<()> {
    copies_everything(REDIS, Redis::single)
}

#[test]
#[ignore = "cargo xtask compat"]
fn a_valkey_cluster_is_copied_exactly() -> Result<()> {
    copies_everything(VALKEY, Redis::cluster)
}

#[test]
#[ignore = "cargo xtask compat"]
fn every_key_that_cannot_be_taken_is_named_and_the_rest_are_copied() -> Result<()> {
    let cluster = standby(single())?;
    let redis = Redis::single(&cluster, VALKEY, &[])?;
    let (long_key, long_value) = (vec![b'k'; MAX_KEY_BYTES + 1], vec![0; MAX_VALUE_BYTES + 1]);
    redis.populate(10)?;
    let unfit: [&[&[u8]]; 8] = [
        &[b"SET", b"{1}edkv-import-in-progress:", b"x"],
        &[b"RPUSH", b"list \xff\"\t", b"x", &long_value],
        &[b"SADD", b"set", b"x", &long_key],
        &[b"XADD", b"stream", b"*", b"x", &long_value],
        &[b"SET", &long_key, b"x"],
        &[b"SET", b"string", &long_value],
        &[b"HSET", b"value", b"small", b"x", b"large", &long_value],
        &[b"ZADD", b"member", b"1", &long_key],
    ];
    unfit.iter().try_for_each(|command| redis.call(command).map(drop))?;
    for command in [&["SELECT", "3"][..], &["SET", "elsewhere", "3"], &["SELECT", "0"]] {
        redis.call(command)?;
    }

    Import::start(&cluster, &redis, &[])?.expect(1)?.names(&[
        ("0\t\"list \\xff\\\"\\t\"", "an element has"),
        ("0\t\"set\"", "the name of a field or member has"),
        ("0\t\"{1}edkv-import", "temporary keys"),
        ("0\t\"stream\"", "an entry of the stream has"),
        ("0\t\"kkkk", "the key has 65537 bytes"),
        ("0\t\"string\"", "the string has 4194305 bytes"),
        ("0\t\"value\"", "the value of a field has"),
        ("0\t\"member\"", "the name of a field or member has"),
        ("3\t\"elsewhere\"", "only one database"),
    ]);
    redis.check_copied(&cluster, &unfit.map(|command| command[1]))?;
    assert_eq!(key_count(&cluster)?, 30);

    Import::start(&cluster, &redis, &["--match", "hash:*"])?.expect(0)?.says("10 keys are verified and durable.\n");
    Import::start(&cluster, &redis, &["--db", "3"])?.expect(0)?.says("edkv also has 30 keys");
    assert_eq!(Router::new(&cluster).call(&["GET", "elsewhere"])?, bulk("3"));
    Ok(())
}

#[test]
#[ignore = "cargo xtask compat"]
fn fields_keep_their_own_expiries() -> Result<()> {
    let cluster = standby(single())?;
    let redis = Redis::single(&cluster, VALKEY, &[])?;
    redis.grow("HSET", "large", 3000)?;
    redis.call(&["HEXPIRE", "large", "9000", "FIELDS", "2", "1", "99"])?;
    redis.call(&["HSETEX", "small", "EX", "8000", "FIELDS", "2", "1", "one", "2", "two"])?;
    let check = || {
        for key in ["large", "small"] {
            let times = ["HPEXPIRETIME", key, "FIELDS", "3", "1", "2", "99"];
            assert_eq!(Router::new(&cluster).call(&times)?, redis.call(&times)?);
        }
        redis.check_copied(&cluster, &[])
    };
    Import::start(&cluster, &redis, &[])?.expect(0)?;
    check()?;

    redis.call(&["HPERSIST", "large", "FIELDS", "1", "99"])?;
    Import::start(&cluster, &redis, &[])?.expect(1)?.names(&[("0\t\"large\"", "--replace")]);
    Import::start(&cluster, &redis, &["--replace"])?.expect(0)?;
    check()
}

#[test]
#[ignore = "cargo xtask compat"]
fn a_second_run_overwrites_and_deletes_only_when_told_to() -> Result<()> {
    let cluster = standby(single())?;
    let redis = Redis::cluster(&cluster, REDIS, &[])?;
    Import::start(&cluster, &redis, &["--delete"])?.expect(1)?.says("the source is empty");
    redis.populate(10)?;
    Import::start(&cluster, &redis, &[])?.expect(0)?;

    let changes: [&[&str]; 6] = [
        &["SET", "string:1", "new"],
        &["PERSIST", "string:2"],
        &["EXPIRE", "string:4", "20000"],
        &["HDEL", "hash:3", "0"],
        &["ZINCRBY", "zset:3", "1e-9", "1"],
        &["SET", "hash:5", "now a string"],
    ];
    changes.iter().try_for_each(|command| redis.call(command).map(drop))?;
    redis.call(&["DEL", "zset:7"])?;
    let mut router = Router::new(&cluster);
    let cautious = Import::start(&cluster, &redis, &[])?.expect(1)?;
    let keys = changes.map(|command| format!("0\t\"{}\"", command[1]));
    cautious.names(&keys.each_ref().map(|key| (key.as_str(), "--replace")));
    cautious.says("edkv also has 1 keys");
    assert_eq!((router.call(&["GET", "string:1"])?, key_count(&cluster)?), (bulk("1"), 30));

    Import::start(&cluster, &redis, &["--replace", "--delete", "--match", "hash:*"])?.expect(0)?.says("Deleted 0");
    Import::start(&cluster, &redis, &["--replace", "--delete"])?.expect(0)?.says("Deleted 1 keys");
    assert_eq!(router.call(&["EXISTS", "zset:7"])?, Reply::Int(0));
    redis.check_copied(&cluster, &[])
}

#[test]
#[ignore = "cargo xtask compat"]
fn passwords_and_tls_work_on_both_sides_with_the_documented_permissions() -> Result<()> {
    const PAGE: &str = include_str!("../../../../../docs/operations/migrating.md");
    let cluster = standby(Options { secure: true, ..single() })?;
    let (authority, ip) =
        (Authority::create(&cluster.dir().join("redis"))?, cluster.node("a0").addresses().client.ip());
    let (issued, secrets) = (authority.issue(&ip.to_string())?, cluster.secrets().context("it is secure")?);
    let paths = [&authority.certificate(), &issued.certificate, &issued.key].map(|path| path.display().to_string());
    let [ca, cert, key] = paths.each_ref().map(String::as_str);
    let tls = ["--tls-port", "9100", "--tls-ca-cert-file", ca, "--tls-cert-file", cert, "--tls-key-file", key];
    let redis =
        Redis::single(&cluster, REDIS, &[&tls[..], &["--cluster-enabled", "yes", "--tls-cluster", "yes"]].concat())?;
    let server = &redis.servers[0];
    server.call(&["CLUSTER", "ADDSLOTSRANGE", "0", "16383"])?;
    edkv_lab::wait_for("the Redis cluster", || redis.populate(10))?;
    let acl = PAGE.lines().find(|line| line.starts_with("ACL SETUSER")).context("the page has no ACL")?;
    server.call(&acl.split(' ').collect::<Vec<_>>())?;
    server.call(&["CONFIG", "SET", "requirepass", "the default user's"])?;

    let import = |flags: &[&[&str]], password: Option<&str>| {
        let mut command = Import::command(&cluster, &format!("{ip}:9100"), &flags.concat())?;
        command.env("EDKV_PASSWORD_FILE", &secrets.password_file).env("EDKV_TLS_CA", secrets.authority.certificate());
        Import::spawn(command.envs(password.map(|password| ("EDKV_FROM_PASSWORD", password))))
    };
    let (tls, user) =
        (["--from-tls-ca", ca, "--from-tls-cert", cert, "--from-tls-key", key], ["--from-user", "import"]);
    import(&[], None)?.expect(1)?.says("--from-tls-ca");
    import(&[&tls], None)?.expect(1)?.says("it needs a password");
    let refused = import(&[&tls, &user], Some("a wrong one"))?.expect(1)?;
    assert!(refused.stderr.contains("WRONGPASS") && !refused.stderr.contains("a wrong one"), "{refused:?}");
    import(&[&tls, &user], Some("PASSWORD"))?.expect(0)?.says("wrote 30 keys");
    import(&[&tls], Some("the default user's"))?.expect(0)?.says("verified 30");
    redis.check_copied(&cluster, &[])
}

/// Redis 6 has no `PEXPIRETIME`, and some hosted services have no `MEMORY`.
#[test]
#[ignore = "cargo xtask compat"]
fn a_source_without_newer_commands_keeps_its_expiries() -> Result<()> {
    let cluster = standby(single())?;
    let hidden = ["--rename-command", "PEXPIRETIME", "HIDDEN1", "--rename-command", "MEMORY", "HIDDEN2"];
    let redis = Redis::single(&cluster, REDIS, &hidden)?;
    redis.populate(100)?;
    Import::start(&cluster, &redis, &[])?.expect(0)?.says("300 keys are verified");
    let mut router = Router::new(&cluster);
    for key in redis.keys()? {
        let times = [redis.call(&[&b"HIDDEN1"[..], &key])?, router.call_bytes(&[b"PEXPIRETIME", &key])?];
        let [theirs, ours] = times.map(|time| time.as_int::<i64>().unwrap_or_default());
        assert!((theirs..=theirs + 1000).contains(&ours), "{theirs} became {ours}");
    }
    Ok(())
}

#[test]
#[ignore = "cargo xtask compat"]
fn the_rate_limits_hold() -> Result<()> {
    let cluster = standby(single())?;
    let redis = Redis::single(&cluster, REDIS, &[])?;
    (0..200).try_for_each(|n| redis.call(&["SET", &n.to_string(), &"x".repeat(1000)]).map(drop))?;
    // Each run reads at least 200 keys, and 200 kB.
    for limit in [["--rate", "100kB"], ["--keys-per-second", "100"]] {
        let began = Instant::now();
        Import::start(&cluster, &redis, &limit)?.expect(0)?;
        assert!(began.elapsed() > Duration::from_millis(1800), "{limit:?} was exceeded");
    }
    Ok(())
}

#[test]
#[ignore = "cargo xtask compat"]
fn a_sorted_set_whose_members_expire_only_in_edkv_is_not_verified() -> Result<()> {
    let cluster = standby(single())?;
    let (redis, mut router) = (Redis::single(&cluster, REDIS, &[])?, as_import(&cluster)?);
    redis.call(&["ZADD", "drivers", "1", "ann", "2", "bob"])?;
    router.call(&["ZADD", "drivers", "1", "ann"])?;
    router.call(&["ED.ZADD", "drivers", "PX", "6000000", "DURABLE", "2", "bob"])?;
    Import::start(&cluster, &redis, &[])?.expect(1)?.names(&[("", "another value or expiry")]);
    Import::start(&cluster, &redis, &["--replace"])?.expect(0)?;
    for key in ["drivers", "missing"] {
        assert_eq!(router.call(&["ED.ZEXPIRES", key])?, Reply::Int(0));
    }
    redis.check_copied(&cluster, &[])
}
