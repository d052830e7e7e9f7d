//! `edkv init`, the nodes that wait for it, and restoring a backup with it.

use std::fs;
use std::path::Path;
use std::process::Stdio;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use edkv_client::Client;
use edkv_lab::{Cluster, Connection, Node, Options, PATIENCE, wait_for, wait_until};
use edkv_secure::{Credentials, Password};
use edkv_wire::ErrorReply;
use edkv_wire::resp::Reply;

use crate::support::{Process, Records, Router, address, bulk, complaint, single, small, start};

/// Runs `edkv`, checks that the exit code is `code`, and returns all the output.
pub(crate) fn edkv(cluster: &Cluster, args: &[&str], code: i32) -> Result<String> {
    let mut command = if args[0] == "init" { cluster.init_command() } else { cluster.tool(&args[..1])? };
    let output = command.args(&args[1..]).current_dir(cluster.dir()).output()?;
    let printed = String::from_utf8([output.stdout, output.stderr].concat())?;
    ensure!(output.status.code() == Some(code), "edkv {args:?}: {}\n{printed}", output.status);
    Ok(printed)
}

/// Waits until `edkv status` exits with `code` and prints `words`.
pub(crate) fn wait_for_status(cluster: &Cluster, code: i32, words: &str) -> Result<String> {
    wait_for(words, || {
        let printed = edkv(cluster, &["status", "--timeout=2s"], code)?;
        ensure!(printed.contains(words), "{printed}");
        Ok(printed)
    })
}

/// Starts the nodes of the cluster file on empty disks, with every other node down.
pub(crate) fn start_empty(cluster: &Cluster) -> Result<()> {
    cluster.kill_all();
    cluster.nodes().iter().try_for_each(|node| node.wipe_disk().and_then(|()| node.start()))
}

pub(crate) fn is_empty(directory: &Path) -> bool {
    directory.read_dir().map_or(0, Iterator::count) == 0
}

fn text(path: &Path) -> &str {
    path.to_str().expect("the lab's paths are text")
}

#[test]
fn an_empty_node_creates_nothing_answers_its_probes_and_says_what_it_waits_for() -> Result<()> {
    let cluster = Cluster::prepare(small())?;
    let (a0, b0) = (cluster.node("a0"), cluster.node("b0"));
    [a0, b0].iter().try_for_each(|node| node.start())?;
    assert_eq!(wait_for("a0 to listen", || a0.http_get("/health"))?.0, 200);
    assert_eq!(a0.http_get("/ready")?.0, 503);
    assert!(matches!(a0.connect()?.call(&["SET", "k", "v"])?, Reply::Error(ErrorReply::ClusterDown(_))));
    wait_for_status(&cluster, 6, "for `edkv init`")?;
    wait_until("a0 to log it", || Ok(a0.log().contains("for `edkv init`")))?;

    let printed = edkv(&cluster, &["init", "--wait=1s"], 6)?;
    assert!(printed.contains("c0 at") && printed.contains("Nothing changed"), "{printed}");
    b0.stop()?;
    assert!([a0, b0].iter().all(|node| !node.data_dir().exists() && is_empty(&node.runtime_dir())));

    let mut waiting = Process(cluster.init_command().stdout(Stdio::null()).spawn()?);
    cluster.nodes().iter().try_for_each(Node::start)?;
    assert!(waiting.wait_for_exit()?.success());
    assert_eq!(cluster.nodes().iter().map(|node| Ok(node.serving()?.len())).sum::<Result<usize>>()?, 6);
    Ok(())
}

#[test]
fn only_an_administrator_can_claim_a_node() -> Result<()> {
    let cluster = Cluster::start_uninitialized(Options { secure: true, ..single() })?;
    let (node, secrets) = (cluster.node("a0"), cluster.secrets().context("it is secure")?);
    let open = |credentials| Connection::open_as(node.addresses().client, PATIENCE, &credentials);
    let mut user = wait_for("a0 to listen", || node.connect())?;
    let mut anonymous = open(Credentials { password: None, ..cluster.credentials() })?;
    assert!(format!("{:?}", anonymous.call(&["ED.STATUS"])?).contains("NOAUTH"));
    assert!(open(Credentials { password: Some(Password::new("guess")), ..cluster.credentials() }).is_err());
    assert!(open(Credentials { tls: None, ..cluster.credentials() }).is_err());
    assert!(format!("{:?}", user.call(&["AUTH", "admin", "guess"])?).contains("WRONGPASS"));
    assert!(user.call(&["PING"]).is_err());

    assert!(edkv(&cluster, &["init", "--password-file", text(&secrets.password_file)], 1)?.contains("NOPERM"));
    assert!(!node.data_dir().exists());
    cluster.init(&[])?;
    wait_until("the audit line", || Ok(node.log().contains("ran ED.INIT: this node is sealed")))
}

#[test]
fn on_a_cluster_that_exists_it_changes_nothing_then_or_later() -> Result<()> {
    let cluster = start(small())?;
    let (mut router, c0) = (Router::new(&cluster), cluster.node("c0"));
    edkv(&cluster, &["backup", "monday"], 0)?;
    cluster.change_network(|network| network.isolate(&["c0"]));
    wait_until("c0 to stop serving", || Ok(c0.serving()?.is_empty()))?;
    router.save(&Records::small(0..100))?;
    let marks = router.mark_all()?;

    assert!(edkv(&cluster, &["init", "--from", "monday"], 1)?.contains("already exists"));
    assert!(edkv(&cluster, &["init", "--cancel"], 1)?.contains("nothing to cancel"));
    c0.pause();
    assert!(edkv(&cluster, &["init"], 0)?.contains("already exists"));
    c0.resume();
    cluster.heal();
    cluster.wait_ready()?;
    router.sync_from(&marks)?;
    router.check(&Records::small(0..100))
}

#[test]
fn an_init_that_fails_halfway_is_pending_until_it_is_finished_or_cancelled() -> Result<()> {
    let cluster = Cluster::start_uninitialized(small())?;
    let obstacle = cluster.node("c0").data_dir().join("identity.partial");
    fs::create_dir_all(&obstacle)?;
    let fail = || {
        let printed = edkv(&cluster, &["init"], 5)?;
        ensure!(printed.contains("node c0") && printed.contains("`edkv init --cancel`"), "{printed}");
        wait_for_status(&cluster, 6, "is pending")
    };
    fail()?;
    edkv(&cluster, &["init", "--cancel"], 0)?;
    assert!(is_empty(&cluster.node("a0").data_dir()));
    assert!(!edkv(&cluster, &["status", "--timeout=2s"], 6)?.contains("pending"));

    fail()?;
    fs::remove_dir(obstacle)?;
    cluster.node("a0").restart()?;
    fs::write(cluster.dir().join("other.toml"), cluster.file().to_toml().replace("shards = 6", "shards = 7"))?;
    assert!(
        complaint(&mut cluster.tool(&["init", "--cluster=other.toml"])?)?.contains("another cluster file or backup")
    );
    assert!(edkv(&cluster, &["init"], 0)?.contains("All 6 shards serve"));
    cluster.wait_ready()
}

#[tokio::test]
async fn a_backup_is_restored_into_a_new_cluster_each_time_and_of_any_shape() -> Result<()> {
    let (cluster, large) = (start(small())?, Records::large(1));
    let mut router = Router::new(&cluster);
    router.save(&large)?;
    router.call(&["HSET", "driver", "name", "7"])?;
    router.call(&["ED.SET", "{driver}:shift", "early", "EX", "100000", "DURABLE"])?;
    edkv(&cluster, &["backup", "monday/"], 0)?;
    assert!(edkv(&cluster, &["backup", "monday"], 1)?.contains("exists already"));

    for _ in 0..2 {
        router.save(&Records::small(200..300))?;
        let marks = router.mark_all()?;
        start_empty(&cluster)?;
        cluster.init(&["--from", text(&cluster.dir().join("monday"))])?;
        router.check(&large)?;
        assert_eq!(router.call(&["GET", "record:299"])?, Reply::Nil);
        for ((key, mark), question) in marks.iter().flat_map(|mark| [(mark, "ED.SYNC"), (mark, "ED.FATE")]) {
            let reply = router.call(&[question, key, mark])?;
            ensure!(matches!(reply, Reply::Error(ErrorReply::Err(_))), "{question} {mark} got {reply:?}");
        }
        let cluster_id = Some(cluster.current_placement()?.cluster_id.to_string());
        let options = edkv_client::Options { cluster_id, timeout: PATIENCE, ..Default::default() };
        let client = Client::connect_with([address(&cluster, "a0")], options).await?;
        assert_eq!(client.get_durable("{driver}:shift").await?.value, Some(b"early".to_vec()));
    }

    for (shards, replicas) in [(1, 1), (17, 5)] {
        let other = Cluster::start_uninitialized(Options { shards, replicas, ..small() })?;
        other.init(&["--from", text(&cluster.dir().join("monday"))])?;
        // Each replica has its own copy from the start, and keeps it.
        other.kill_all();
        other.nodes().iter().try_for_each(Node::start)?;
        let mut router = Router::new(&other);
        router.check(&large)?;
        assert_eq!(router.call(&["HGET", "driver", "name"])?, bulk("7"));
        assert!(router.call(&["TTL", "{driver}:shift"])?.as_int::<i64>() > Some(90_000));
        for node in other.nodes() {
            let keys: u64 = node.status()?.replicas.iter().map(|replica| replica.keys).sum();
            assert_eq!(keys as usize, large.numbers.len() + 2);
        }
    }
    Ok(())
}

/// Even with as many shards, another cluster has none of the client's writes.
#[tokio::test]
async fn a_client_does_not_follow_to_another_cluster_whatever_its_number_of_shards() -> Result<()> {
    let mut cluster = start(Options { shards: 7, ..single() })?;
    let route = Arc::new(Mutex::new(address(&cluster, "a0")));
    let dialled = route.clone();
    let dial = Arc::new(move |_: &str| dialled.lock().unwrap().clone());
    let options = edkv_client::Options { dial, timeout: Duration::from_secs(3), ..Default::default() };
    // The seed leads to each new cluster too, as a load balancer would.
    let (seed, balanced) = (tokio::net::TcpListener::bind("127.0.0.1:0").await?, route.clone());
    let seed_address = seed.local_addr()?.to_string();
    tokio::spawn(async move {
        while let Ok((mut near, _)) = seed.accept().await {
            let node = balanced.lock().unwrap().clone();
            tokio::spawn(async move {
                tokio::io::copy_bidirectional(&mut near, &mut tokio::net::TcpStream::connect(node).await?).await
            });
        }
    });
    let client = Client::connect_with([seed_address], options).await?;
    for shards in [7, 8, 6] {
        cluster = start(Options { shards, ..single() })?;
        *route.lock().unwrap() = address(&cluster, "a0");
        let deadline = Instant::now() + PATIENCE;
        let is_served = loop {
            match client.get("trip").await {
                Ok(_) => break true,
                Err(error) if error.to_string().contains("does not know this client's") => break false,
                Err(error) => ensure!(Instant::now() < deadline, "with {shards} shards: {error}"),
            }
        };
        assert!(!is_served, "with {shards} shards");
    }
    Ok(())
}

#[test]
fn a_backup_that_is_damaged_incomplete_or_mixed_touches_no_node() -> Result<()> {
    let (cluster, other) = (start(single())?, start(single())?);
    Router::new(&cluster).save(&Records::small(0..100))?;
    [&cluster, &other].iter().try_for_each(|it| edkv(it, &["backup", "monday"], 0).map(drop))?;
    start_empty(&cluster)?;
    let (last, restore) = ("monday/shard-00005.backup", ["init", "--from", "monday"]);

    fs::File::options().write(true).open(cluster.dir().join(last))?.set_len(200)?;
    assert!(edkv(&cluster, &restore, 1)?.contains("cut short"));
    fs::copy(other.dir().join(last), cluster.dir().join(last))?;
    assert!(edkv(&cluster, &restore, 1)?.contains("several clusters"));
    fs::remove_file(cluster.dir().join(last))?;
    assert!(edkv(&cluster, &restore, 1)?.contains("holds 5 of 6 shards"));
    assert!(!cluster.node("a0").data_dir().exists());
    Ok(())
}
