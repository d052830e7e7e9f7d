//! `edkv import --follow`, and what `edkv promote` knows of imports.

use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread;

use anyhow::{Context, Result, ensure};
use edkv_cluster::{AdminOp, RoleChange};
use edkv_lab::{Authority, Cluster, Connection, Options, PATIENCE, wait_for, wait_until};
use edkv_wire::resp::Reply;
use edkv_wire::slot;
use edkv_wire::standby::{Role, RoleId};

use super::redis::{REDIS, Redis, Server, VALKEY};
use super::{Import, as_import, key_count, link_of, promote, standby};
use crate::backups::backup_and_inspect::edkv;
use crate::security::users::{change, say};
use crate::support::{Router, address, bulk, single, small, start};

pub(super) const NO_DELAY: [&str; 2] = ["--repl-diskless-sync-delay", "0"];
pub(super) const CUT_OVER: [&str; 3] = ["promote", "--stop-source", "--timeout=60s"];
pub(super) const FOLLOWING: &str = "Following the source.";

/// `A` and `B` stand for two keys of one slot, and `N` for a number. Many fail for the key's type, which does no harm.
const COMMANDS: &str = "SET A N|SET A N EX 9000|SET A N PX 20|APPEND A N|INCR A|SETRANGE A 3000 N|GETEX A EX 8000|GETDEL A|\
    MSET A N B N|DEL A B|UNLINK A|EXPIRE A 7000|PEXPIRE A 10|PERSIST A|RENAME A B|COPY A B REPLACE|SETBIT A N 1|BITOP NOT B A|\
    HSET A N N|HDEL A N|HINCRBYFLOAT A N 0.5|HEXPIRE A 6000 FIELDS 1 N|SADD A N N|SPOP A|SMOVE A B N|SUNIONSTORE B A|\
    ZADD A N N|ZPOPMIN A|ZUNIONSTORE B 1 A|ZMPOP 1 A MAX|ZRANGESTORE B A 0 -1|GEOADD A N N N|RPUSH A N N|LPOP A|\
    LMOVE A B LEFT RIGHT|SORT A ALPHA STORE B|PFADD A N|XADD A * N N|XGROUP CREATE A g 0 MKSTREAM|XTRIM A MAXLEN 2|\
    XREADGROUP GROUP g N COUNT 1 STREAMS A >|XGROUP DESTROY A g|MULTI;DEL A;HSET A N N;RPUSH B N;EXEC|\
    EVAL redis.call('del',KEYS[1])redis.call('sadd',KEYS[1],'x')redis.call('set',KEYS[2],ARGV[1]) 2 A B N";

/// How many of them share a round trip.
const BATCH: u64 = 20;

/// Random writes to a source, from another thread.
#[derive(Default)]
struct Load {
    is_over: AtomicBool,
    sent: AtomicU64,
}

impl Load {
    /// Runs `test` meanwhile.
    fn on(servers: &[SocketAddr], test: impl FnOnce(&Self) -> Result<()>) -> Result<()> {
        struct Ends<'a>(&'a AtomicBool);
        impl Drop for Ends<'_> {
            fn drop(&mut self) {
                self.0.store(true, Relaxed);
            }
        }
        let load = Self::default();
        thread::scope(|scope| {
            let _ends = Ends(&load.is_over);
            scope.spawn(|| load.write(servers));
            test(&load)
        })
    }

    /// Every server gets every command, so that whichever is the key's master takes it.
    fn write(&self, servers: &[SocketAddr]) {
        let (mut rng, commands) = (fastrand::Rng::with_seed(68), Vec::from_iter(COMMANDS.split('|')));
        let mut connections = Vec::from_iter(servers.iter().map(|&it| Connection::open(it, PATIENCE).ok()));
        while !self.is_over.load(Relaxed) {
            let mut batch = Vec::new();
            for _ in 0..BATCH {
                let (tag, [a, b]) = (rng.u32(..100), [(); 2].map(|()| rng.u32(..8)));
                for command in commands[rng.usize(..commands.len())].split(';') {
                    batch.push(Vec::from_iter(command.split(' ').map(|word| match word {
                        "A" => format!("{{{tag}}}{a}"),
                        "B" => format!("{{{tag}}}{b}"),
                        "N" => rng.u32(..5).to_string(),
                        word => word.to_owned(),
                    })));
                }
            }
            let run = |it: &mut Connection| {
                batch.iter().all(|words| it.send(words).is_ok()) && batch.iter().all(|_| it.receive().is_ok())
            };
            connections.iter_mut().for_each(|it| drop(it.take_if(|it| !run(it))));
            self.sent.fetch_add(BATCH, Relaxed);
        }
    }

    fn goes_on(&self) -> Result<()> {
        let goal = self.sent.load(Relaxed) + 2000;
        wait_until("more writes", || Ok(self.sent.load(Relaxed) >= goal))
    }
}

pub(super) fn wait_until_it_says(import: &Import, words: &str, times: usize) -> Result<()> {
    wait_for(words, || {
        let said = import.stderr()?;
        ensure!(said.matches(words).count() >= times, "{said}");
        Ok(())
    })
}

pub(super) fn follow(cluster: &Cluster, redis: &Redis, flags: &[&str]) -> Result<Import> {
    let import = Import::start(cluster, redis, &[&["--follow"], flags].concat())?;
    wait_until_it_says(&import, FOLLOWING, 1).map(|()| import)
}

fn takes_writes(server: &Server) -> bool {
    !server.call(&["DEL", "nothing"]).is_err_and(|error| error.to_string().contains("NOREPLICAS"))
}

pub(super) fn lone(cluster: &Cluster, program: &str) -> Result<Redis> {
    let redis = Redis::single(cluster, program, &NO_DELAY)?;
    redis.populate(10).map(|()| redis)
}

/// Redis 7.0 would do, but a newer one sends more kinds of command.
pub(super) fn newest_redis() -> String {
    std::env::var("EDKV_TEST_REDIS").unwrap_or(REDIS.to_owned())
}

/// Both sides must have the same keys, even after all of edkv's nodes have crashed.
fn check_same(cluster: &Cluster, redis: &Redis) -> Result<()> {
    cluster.kill_all();
    cluster.nodes().iter().try_for_each(edkv_lab::Node::start)?;
    cluster.wait_ready()?;
    wait_until("the short expiries", || {
        let lifetimes = redis.keys()?.into_iter().map(|key| redis.call(&[&b"PTTL"[..], &key]));
        Ok(lifetimes.collect::<Result<Vec<_>>>()?.iter().all(|it| it.as_int::<u64>().is_none_or(|ms| ms > 1000)))
    })?;
    redis.check_copied(cluster, &[])?;
    let (mut router, keys) = (Router::new(cluster), redis.keys()?);
    for key in &keys {
        let times: [&[u8]; 9] = [b"HPEXPIRETIME", key, b"FIELDS", b"5", b"0", b"1", b"2", b"3", b"4"];
        if let Ok(expected) = redis.call(&times) {
            assert_eq!(router.call_bytes(&times)?, expected);
        }
    }
    wait_until("edkv to have no other key", || Ok(key_count(cluster)? == keys.len()))
}

fn wait_until_linked(replica: &Server) -> Result<()> {
    wait_until("the replica", || Ok(replica.text(&["INFO"])?.contains("master_link_status:up")))
}

fn follows_a_lone_server_through_failovers(program: &str) -> Result<()> {
    let cluster = standby(small())?;
    let mut redis = lone(&cluster, program)?;
    let (master, replica) = (redis.servers[0].address, Server::start(&cluster, program, 9, &NO_DELAY)?);
    replica.call(&["REPLICAOF", &master.ip().to_string(), &master.port().to_string()])?;
    wait_until_linked(&replica)?;
    Load::on(&[master, replica.address], |load| {
        let import = follow(&cluster, &redis, &[])?;
        load.goes_on()?;
        redis.servers[0].call(&["FLUSHALL"])?;
        wait_until_it_says(&import, FOLLOWING, 2)?;
        redis.servers[0].call(&["FAILOVER"])?;
        wait_until_it_says(&import, FOLLOWING, 3)?;
        for node in cluster.nodes() {
            load.goes_on()?;
            node.kill();
            node.start()?;
            cluster.wait_ready()?;
        }
        edkv(&cluster, &CUT_OVER, "", 0)?;
        import.expect(0)?.says("CONFIG SET min-replicas-to-write 0");
        load.goes_on()
    })?;
    let old = std::mem::replace(&mut redis.servers[0], replica);
    assert_eq!(
        old.call(&["CONFIG", "GET", "min-replicas-to-write"])?.as_array().context("a pair")?[1],
        bulk("1000000")
    );
    assert!(!takes_writes(&redis.servers[0]));
    check_same(&cluster, &redis)
}

#[test]
#[ignore = "cargo xtask compat"]
fn a_lone_redis_is_left_under_load_after_a_flush_and_failovers_on_both_sides() -> Result<()> {
    follows_a_lone_server_through_failovers(&newest_redis())
}

#[test]
#[ignore = "cargo xtask compat"]
fn a_lone_valkey_is_left_under_load_after_a_flush_and_failovers_on_both_sides() -> Result<()> {
    follows_a_lone_server_through_failovers(VALKEY)
}

fn move_slot(slot: u16, from: &Server, to: &Server, all: &[Server]) -> Result<()> {
    let (slot, [from_id, to_id]) = (slot.to_string(), [from, to].map(|it| it.text(&["CLUSTER", "MYID"])));
    let (to_id, [ip, port]) = (to_id?, [to.address.ip().to_string(), to.address.port().to_string()]);
    to.call(&["CLUSTER", "SETSLOT", &slot, "IMPORTING", &from_id?])?;
    from.call(&["CLUSTER", "SETSLOT", &slot, "MIGRATING", &to_id])?;
    while let Some([key]) = from.call(&["CLUSTER", "GETKEYSINSLOT", &slot, "1"])?.as_array() {
        from.call(&["MIGRATE", &ip, &port, key.as_str().context("a key")?, "0", "60000"])?;
    }
    [to, from]
        .into_iter()
        .chain(all)
        .try_for_each(|it| it.call(&["CLUSTER", "SETSLOT", &slot, "NODE", &to_id]).map(drop))
}

fn follows_a_cluster_through_resharding_and_a_failover(program: &str) -> Result<()> {
    let cluster = standby(small())?;
    let mut redis = Redis::cluster(&cluster, program, &NO_DELAY)?;
    redis.populate(100)?;
    let replica = redis.add_node(&cluster, program, &NO_DELAY)?;
    replica.call(&["CLUSTER", "REPLICATE", &redis.servers[0].text(&["CLUSTER", "MYID"])?])?;
    wait_until_linked(&replica)?;
    let addresses = Vec::from_iter(redis.servers.iter().chain([&replica]).map(|it| it.address));
    Load::on(&addresses, |load| {
        let import = follow(&cluster, &redis, &[])?;
        let moved = (0..100).map(|tag| slot(format!("{tag}").as_bytes())).find(|it| it / 4096 == 1).context("a tag")?;
        for (passes, [from, to]) in [(2, [1, 2]), (3, [2, 1])] {
            load.goes_on()?;
            move_slot(moved, &redis.servers[from], &redis.servers[to], &redis.servers)?;
            wait_until_it_says(&import, FOLLOWING, passes)?;
        }
        wait_for("the failover", || {
            drop(replica.call(&["CLUSTER", "FAILOVER", "TAKEOVER"]));
            ensure!(redis.servers[0].text(&["INFO"])?.contains("master_link_status:up"));
            Ok(())
        })?;
        // The server of --from goes for good.
        drop(std::mem::replace(&mut redis.servers[0], replica));
        let leader = cluster.leader(0).context("a leader")?;
        leader.kill();
        leader.start()?;
        load.goes_on()?;
        // It is refused for as long as the import is in a pass.
        wait_for("the cut-over", || edkv(&cluster, &CUT_OVER, "", 0))?;
        import.expect(0)?;
        load.goes_on()
    })?;
    check_same(&cluster, &redis)
}

#[test]
#[ignore = "cargo xtask compat"]
fn a_redis_cluster_is_left_under_load_after_resharding_and_a_failover() -> Result<()> {
    follows_a_cluster_through_resharding_and_a_failover(&newest_redis())
}

#[test]
#[ignore = "cargo xtask compat"]
fn a_valkey_cluster_is_left_under_load_after_resharding_and_a_failover() -> Result<()> {
    follows_a_cluster_through_resharding_and_a_failover(VALKEY)
}

#[test]
fn a_standby_is_not_promoted_over_a_failed_import_until_that_is_repeated_or_forced() -> Result<()> {
    for is_forced in [false, true] {
        let (source, other, cluster) = (start(single())?, start(single())?, standby(single())?);
        let import = ["import", "--from", &address(&source, "a0")];
        Router::new(&source).call(&["ED.SET", "fare", "paid", "DURABLE"])?;
        as_import(&cluster)?.call(&["SET", "fare", "due"])?;
        edkv(&cluster, &import, "", 1)?;
        edkv(&cluster, &["import", "--from", &address(&other, "a0")], "", 0)?;
        cluster.node("a0").restart()?;
        cluster.wait_ready()?;
        assert!(edkv(&cluster, &["promote", "--timeout=60s"], "", 1)?.contains("has failed"));
        link_of(&cluster)?;
        if is_forced {
            edkv(&cluster, &["promote", "--force", "--timeout=60s"], "", 0)?;
        } else {
            edkv(&cluster, &[&import[..], &["--replace"]].concat(), "", 0)?;
            assert!(edkv(&cluster, &CUT_OVER, "", 1)?.contains("needs a running"));
        }
        promote(&cluster)?;
        assert_eq!(Router::new(&cluster).call(&["GET", "fare"])?, bulk(if is_forced { "due" } else { "paid" }));
    }
    Ok(())
}

#[test]
fn only_an_admin_asks_for_a_cutover_and_only_a_writer_of_the_link_changes_the_note() -> Result<()> {
    let cluster = standby(single())?;
    let (link, mut admin, mut user) =
        (link_of(&cluster)?, cluster.node("a0").connect()?, cluster.node("a0").connect()?);
    let mut says = |request: &[&str], words: &str| {
        let reply = format!("{:?}", user.call(request)?);
        ensure!(reply.contains(words), "{request:?}: {reply}");
        Ok(())
    };
    change(&mut admin, "SETUSER reader on >secret ~* +@read")?;
    change(&mut admin, "SETUSER writer on >secret ~* +@read +@write")?;
    says(&["AUTH", "reader", "secret"], "OK")?;
    says(&["ED.NOTE", "", &link, "", "text"], "NOPERM")?;
    says(&["AUTH", "writer", "secret"], "OK")?;
    says(&["ED.CUTOVER", "", &link, "text"], "NOPERM")?;
    says(&["ED.NOTE", "", "0000000000000001", "", "text"], "READONLY")?;
    says(&["ED.NOTE", "", &link, "", "first"], "OK")?;
    says(&["ED.NOTE", "", &link, "", "second"], "OK")?;
    says(&["SET", "key", "value"], "READONLY")?;
    wait_until("the note", || Ok(admin.call(&["ED.NOTE", ""])? == Reply::Array(vec![bulk("first"), bulk("")])))?;
    assert_eq!(say(&mut admin, "DBSIZE")?, "0");
    Ok(())
}

#[test]
#[ignore = "cargo xtask compat"]
fn a_cutover_that_fails_leaves_the_source_taking_writes() -> Result<()> {
    let cluster = standby(single())?;
    let redis = lone(&cluster, VALKEY)?;
    let (import, server) = (follow(&cluster, &redis, &[])?, &redis.servers[0]);
    let is_refused = |flags: &[&str], why: &str| {
        let said = edkv(&cluster, flags, "", 1)?;
        ensure!(said.contains(why) && takes_writes(server), "{said}");
        link_of(&cluster).map(drop)
    };
    Load::on(&[server.address], |load| {
        load.goes_on().and_then(|()| is_refused(&["promote", "--timeout=60s"], "still being written"))
    })?;
    server.call(&["CONFIG", "SET", "min-replicas-max-lag", "0"])?;
    is_refused(&CUT_OVER, "min-replicas-max-lag")?;
    server.call(&["CONFIG", "SET", "min-replicas-max-lag", "10"])?;
    redis.call(&["SETRANGE", "string:1", "5000000", "x"])?;
    is_refused(&CUT_OVER, "\"string:1\": the string has")?;
    redis.call(&["MOVE", "string:1", "1"])?;
    is_refused(&CUT_OVER, "database 1")?;
    redis.call(&["SETRANGE", "string:3", "5000000", "x"])?;
    edkv(&cluster, &[&CUT_OVER[..], &["--force"]].concat(), "", 0)?;
    import.expect(0)?;
    redis.check_copied(&cluster, &[b"string:3"])
}

#[test]
#[ignore = "cargo xtask compat"]
fn the_source_takes_writes_again_if_promote_dies_and_the_operator_is_told_how_if_the_import_does() -> Result<()> {
    let cluster = standby(single())?;
    let redis = lone(&cluster, VALKEY)?;
    let (import, server, link) = (follow(&cluster, &redis, &[])?, &redis.servers[0], link_of(&cluster)?);
    // All that a `promote` has done, if it dies after its request.
    let ask = |id: u32, secs: u32| {
        let limit = serde_json::json!({ "secs": secs, "nanos": 0 });
        let request = serde_json::json!({ "id": id, "stops_source": true, "is_forced": false, "time_limit": limit });
        Router::new(&cluster).call(&["ED.CUTOVER", "", &link, &request.to_string()])
    };
    ask(1, 3)?;
    wait_until_it_says(&import, "The source takes writes again.", 1)?;
    redis.call(&["SET", "fare", "due"])?;

    wait_until("the import to follow", || Ok(Router::new(&cluster).call(&["GET", "fare"])? == bulk("due")))?;
    ask(2, 600)?;
    let note =
        || Ok(format!("{:?}", Router::new(&cluster).call(&["ED.NOTE", ""])?.as_array().map(|it| it[0].as_str())));
    wait_until("the import to be ready", || note().map(|it: String| it.contains("Ready")))?;
    assert!(!takes_writes(server));
    drop(import);
    let said = edkv(&cluster, &["promote", "--stop-source", "--timeout=2s"], "", 1)?;
    let undo = format!("`CONFIG SET min-replicas-to-write 0` to {}", server.address);
    assert!(said.contains("The source may be stopped.") && said.contains(&undo), "{said}");

    server.call(&["CONFIG", "SET", "min-replicas-to-write", "0"])?;
    redis.call(&["SET", "fare", "paid"])?;
    let import = follow(&cluster, &redis, &[])?;
    edkv(&cluster, &CUT_OVER, "", 0)?;
    import.expect(0)?;
    check_same(&cluster, &redis)
}

#[test]
#[ignore = "cargo xtask compat"]
fn one_team_leaves_while_the_others_write_and_their_wait_does_not_count_the_import() -> Result<()> {
    let cluster = standby(single())?;
    let redis = lone(&cluster, VALKEY)?;
    Load::on(&[redis.servers[0].address], |load| {
        let import = follow(&cluster, &redis, &["--match", "hash:*"])?;
        redis.call(&["HSET", "hash:new", "fare", "due"])?;
        assert_eq!(redis.servers[0].call(&["WAIT", "1", "600"])?, Reply::Int(0));
        assert!(edkv(&cluster, &CUT_OVER, "", 1)?.contains("--match"));
        redis.call(&["HSET", "hash:new", "fare", "paid"])?;
        promote(&cluster)?;
        import.expect(0)?;
        load.goes_on()
    })?;
    assert!(takes_writes(&redis.servers[0]));
    assert_eq!((Router::new(&cluster).call(&["HGET", "hash:new", "fare"])?, key_count(&cluster)?), (bulk("paid"), 11));
    Ok(())
}

#[test]
#[ignore = "cargo xtask compat"]
fn an_import_that_follows_ends_at_a_later_import_or_a_forced_promotion() -> Result<()> {
    let cluster = standby(single())?;
    let redis = lone(&cluster, VALKEY)?;
    let (first, second) = (follow(&cluster, &redis, &[])?, follow(&cluster, &redis, &[])?);
    first.expect(1)?.says("a later import");
    edkv(&cluster, &["promote", "--force", "--timeout=60s"], "", 0)?;
    redis.call(&["DEL", "string:1"])?;
    second.expect(1)?;
    assert_eq!(Router::new(&cluster).call(&["GET", "string:1"])?, bulk("1"));
    Import::start(&cluster, &redis, &["--follow"])?.expect(1)?.says("--follow needs a standby");
    Ok(())
}

#[test]
#[ignore = "cargo xtask compat"]
fn following_works_with_passwords_tls_and_the_documented_permissions_and_not_without_psync() -> Result<()> {
    const PAGE: &str = include_str!("../../../../../docs/operations/migrating.md");
    let cluster = standby(Options { secure: true, ..single() })?;
    let (authority, ip) =
        (Authority::create(&cluster.dir().join("redis"))?, cluster.node("a0").addresses().client.ip());
    let (issued, secrets) = (authority.issue(&ip.to_string())?, cluster.secrets().context("it is secure")?);
    let paths = [&authority.certificate(), &issued.certificate, &issued.key].map(|path| path.display().to_string());
    let [ca, cert, key] = paths.each_ref().map(String::as_str);
    let tls = ["--tls-port", "9100", "--tls-ca-cert-file", ca, "--tls-cert-file", cert, "--tls-key-file", key];
    let redis = Redis::single(&cluster, REDIS, &[&tls[..], &NO_DELAY].concat())?;
    redis.populate(10)?;
    let import = || {
        let flags =
            ["--follow", "--from-user=import", "--from-tls-ca", ca, "--from-tls-cert", cert, "--from-tls-key", key];
        let mut command = Import::command(&cluster, &format!("{ip}:9100"), &flags)?;
        command.env("EDKV_PASSWORD_FILE", &secrets.password_file).env("EDKV_TLS_CA", secrets.authority.certificate());
        Import::spawn(command.env("EDKV_FROM_PASSWORD", "PASSWORD"))
    };
    let acl = |rules: &str| redis.servers[0].call(&Vec::from_iter(rules.split(' ')));
    PAGE.lines().filter(|line| line.starts_with("ACL SETUSER")).try_for_each(|line| acl(line).map(drop))?;
    acl("ACL SETUSER import -psync")?;
    import()?.expect(1)?.says("If the source forbids PSYNC");
    assert_eq!(key_count(&cluster)?, 0);
    acl("ACL SETUSER import +psync")?;
    let import = import()?;
    wait_until_it_says(&import, FOLLOWING, 1)?;
    redis.call(&["SET", "fare", "paid"])?;
    let mut cut_over = cluster.tool(&CUT_OVER)?;
    cut_over
        .env("EDKV_PASSWORD_FILE", &secrets.admin_password_file)
        .env("EDKV_TLS_CA", secrets.authority.certificate());
    Import::spawn(&mut cut_over)?.expect(0)?;
    import.expect(0)?;
    redis.check_copied(&cluster, &[])
}

#[test]
#[ignore = "cargo xtask compat"]
fn a_standby_is_not_promoted_while_its_import_attaches() -> Result<()> {
    let cluster = standby(single())?;
    let redis = Redis::single(&cluster, REDIS, &["--repl-diskless-sync-delay", "3600"])?;
    redis.populate(10)?;
    redis.servers[0].call(&["ACL", "SETUSER", "default", "-psync"])?;
    Import::start(&cluster, &redis, &["--follow"])?.expect(1)?.says("Nothing changed");
    assert!(edkv(&cluster, &CUT_OVER, "", 1)?.contains("needs a running"));

    redis.servers[0].call(&["ACL", "SETUSER", "default", "+psync"])?;
    let import = Import::start(&cluster, &redis, &["--follow"])?;
    wait_until_it_says(&import, "Attaching", 1)?;
    assert!(edkv(&cluster, &["promote", "--timeout=60s"], "", 1)?.contains("still copying"));
    redis.servers[0].call(&["CONFIG", "SET", "repl-diskless-sync-delay", "0"])?;
    wait_until_it_says(&import, FOLLOWING, 1)?;
    edkv(&cluster, &CUT_OVER, "", 0)?;
    import.expect(0)?;
    redis.check_copied(&cluster, &[])
}

#[test]
#[ignore = "cargo xtask compat"]
fn a_cutover_that_was_killed_after_the_stop_is_finished_only_by_force() -> Result<()> {
    let cluster = standby(single())?;
    let redis = lone(&cluster, VALKEY)?;
    let import = follow(&cluster, &redis, &[])?;
    // All that such a `promote` has done.
    let request = r#"{"id": 7, "stops_source": true, "is_forced": false, "time_limit": {"secs": 600, "nanos": 0}}"#;
    Router::new(&cluster).call(&["ED.CUTOVER", "", &link_of(&cluster)?, request])?;
    wait_until("the import to be ready", || {
        let notes = Router::new(&cluster).call(&["ED.NOTE", ""])?;
        Ok(notes.as_array().and_then(|it| it[0].as_str()).is_some_and(|it| it.contains("Ready")))
    })?;
    let seen = cluster.node("a0").placement()?.version;
    cluster.admin(&AdminOp::Role(RoleChange { role: Role::Stopped, id: RoleId::from_entropy(7), seen }))?;
    drop(import);
    redis.servers[0].call(&["CONFIG", "SET", "min-replicas-to-write", "0"])?;
    redis.call(&["SET", "fare", "paid"])?;
    for command in [&CUT_OVER[..], &["promote", "--timeout=60s"]] {
        assert!(edkv(&cluster, command, "", 1)?.contains("may have taken writes since"));
    }
    edkv(&cluster, &["promote", "--force", "--timeout=60s"], "", 0)?;
    // The note is no hindrance after a later stop.
    let seen = cluster.node("a0").placement()?.version;
    cluster.admin(&AdminOp::Role(RoleChange { role: Role::Stopped, id: RoleId::from_entropy(8), seen }))?;
    promote(&cluster)
}

#[test]
fn a_primary_for_which_no_source_was_stopped_refuses_a_cutover() -> Result<()> {
    let cluster = start(single())?;
    assert!(edkv(&cluster, &CUT_OVER, "", 1)?.contains("a primary already"));
    promote(&cluster)
}

#[test]
#[ignore = "cargo xtask compat"]
fn a_writer_that_only_deletes_holds_a_cutover_up_and_expiries_do_not() -> Result<()> {
    let cluster = standby(single())?;
    let redis = lone(&cluster, VALKEY)?;
    let script = |text: &str| redis.servers[0].call(&["EVAL", text, "0"]);
    script("for n = 1, 3000 do redis.call('SET', 'job:' .. n, n) end")?;
    let import = follow(&cluster, &redis, &[])?;
    let mut cut_over = Import::spawn(&mut cluster.tool(&["promote", "--timeout=60s"])?)?;
    let mut jobs = 1..=3000;
    while cut_over.is_running()? {
        redis.call(&["DEL", &format!("job:{}", jobs.next().context("no job is left")?)])?;
        thread::sleep(std::time::Duration::from_millis(20));
    }
    cut_over.expect(1)?.says("still being written");
    script("for n = 1, 3000 do redis.call('SET', 'job:' .. n, n, 'PX', 20 * n) end")?;
    promote(&cluster)?;
    import.expect(0).map(drop)
}

#[test]
#[ignore = "cargo xtask compat"]
fn no_other_import_changes_the_keys_of_one_that_follows() -> Result<()> {
    let (other, cluster) = (start(single())?, standby(single())?);
    let (redis, from) = (lone(&cluster, VALKEY)?, address(&other, "a0"));
    let mut router = Router::new(&other);
    (0..3000).try_for_each(|n| router.call(&["SET", &format!("string:{n}"), "other"]).map(drop))?;
    let earlier = Import::spawn(&mut Import::command(&cluster, &from, &["--replace", "--keys-per-second=100"])?)?;
    wait_until("its first key", || Ok(key_count(&cluster)? > 0))?;
    let import = follow(&cluster, &redis, &[])?;
    earlier.expect(1)?.says("a later import");
    Import::spawn(&mut Import::command(&cluster, &from, &["--replace"])?)?.expect(1)?.says("shares none");
    edkv(&cluster, &CUT_OVER, "", 0)?;
    import.expect(0)?;
    edkv(&cluster, &CUT_OVER, "", 0)?;
    check_same(&cluster, &redis)
}

/// The later import has the same link, so edkv cannot tell their writes apart.
#[test]
#[should_panic(expected = "known issue: a replaced import can still write")]
fn an_import_whose_place_was_taken_changes_no_key() {
    let is_taken = || -> Result<bool> {
        let (source, cluster) = (start(single())?, standby(single())?);
        Router::new(&source).call(&["ED.SET", "fare", "paid", "DURABLE"])?;
        let mut earlier = as_import(&cluster)?;
        edkv(&cluster, &["import", "--replace", "--delete", "--from", &address(&source, "a0")], "", 0)?;
        Ok(earlier.call(&["SET", "fare", "due"])? == crate::support::ok())
    };
    assert!(!is_taken().unwrap(), "known issue: a replaced import can still write");
}

#[test]
#[ignore = "cargo xtask compat"]
fn an_import_follows_on_through_splits_under_load() -> Result<()> {
    let cluster = standby(single())?;
    let redis = lone(&cluster, VALKEY)?;
    Load::on(&[redis.servers[0].address], |load| {
        let import = follow(&cluster, &redis, &[])?;
        load.goes_on()?;
        edkv(&cluster, &["split", "--to=8", "--timeout=60s"], "", 0)?;
        wait_until_it_says(&import, FOLLOWING, 2)?;
        // It is refused for as long as the import is in a pass.
        wait_for("the cut-over", || edkv(&cluster, &CUT_OVER, "", 0))?;
        import.expect(0).map(drop)
    })?;
    check_same(&cluster, &redis)
}
