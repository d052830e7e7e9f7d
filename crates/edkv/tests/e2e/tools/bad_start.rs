//! A node that is started with wrong arguments reports the mistake, and harms nothing.

use std::fs;
use std::net::{TcpListener, TcpStream};
use std::path::Path;
use std::process::{Command, Stdio};

use anyhow::{Context, Result};
use edkv_cluster::{AdminOp, ClusterFile, NodeEntry};
use edkv_lab::{Cluster, Options};

use crate::support::{EDKV, Process, Records, Router, complaint, single, small, start, wait_until};

/// Flags that keep a second process off the first process's ports.
const ANY_PORTS: [&str; 6] =
    ["--listen-client", "127.0.0.1:0", "--listen-peer", "127.0.0.1:0", "--listen-http", "127.0.0.1:0"];
const NEWCOMERS: [&str; 3] = ["a1", "b1", "c1"];

/// `edkv serve` with `text` as its cluster file, and with its freshness marker in the directory of `cluster`.
fn serve_with(cluster: &Cluster, text: &str, node: &str, data: &Path) -> Result<Command> {
    let file = cluster.dir().join("other.toml");
    fs::write(&file, text)?;
    let mut command = Command::new(EDKV);
    command.args(["serve", "--threads", "1", "--node", node]).arg("--cluster").arg(file).arg("--data").arg(data);
    command.arg("--runtime-dir").arg(cluster.node("a0").runtime_dir().with_file_name("other"));
    Ok(command)
}

fn assert_says(complaint: &str, expected: &str) {
    assert!(complaint.contains(expected), "no {expected:?} in: {complaint}");
}

#[test]
fn a_wrong_cluster_file_is_refused_by_the_name_of_the_field() -> Result<()> {
    let cluster = Cluster::prepare(small())?;
    let (text, data) = (cluster.file().to_toml(), cluster.node("a0").data_dir());
    let refusal = |text: &str, node| complaint(&mut serve_with(&cluster, text, node, &data)?);
    assert_says(&refusal(&text.replace("replicas = 3", "replicas = 4"), "a0")?, "`replicas`");
    assert_says(&refusal(&text.replace("lease", "leash"), "a0")?, "`leash`");
    assert!(!data.exists());
    Ok(())
}

/// The node cannot tell a typo from the id of a node that will be added later, so the node waits.
#[test]
fn a_node_that_is_not_in_the_cluster_file_says_so_and_writes_nothing() -> Result<()> {
    let cluster = Cluster::prepare(small())?;
    let stand_in = cluster.node("a0");
    stand_in.start_stand_in(&mut serve_with(&cluster, &cluster.file().to_toml(), "z9", &stand_in.data_dir())?)?;
    wait_until("it to name the id", || Ok(stand_in.log().contains("has no [[node]] whose id is \"z9\"")))?;
    assert!(!stand_in.data_dir().exists());
    Ok(())
}

#[test]
fn a_port_in_use_is_named() -> Result<()> {
    let cluster = Cluster::prepare(single())?;
    let (node, addresses) = (cluster.node("a0"), cluster.node("a0").addresses());
    // A child that another test is forking briefly holds a copy of each socket, so a released port may not be free yet.
    // So take the ports in the reverse of the node's order, and release them together.
    let (ports, mut squatters) = ([addresses.http, addresses.listen_peer, addresses.client], Vec::new());
    for address in ports {
        squatters.push(TcpListener::bind(address)?);
        node.start()?;
        assert!(!node.wait_for_exit()?.success());
        assert_says(node.log().lines().last().unwrap_or_default(), &address.to_string());
    }
    drop(squatters);
    let is_free = |address| TcpStream::connect(address).is_err();
    wait_until("the ports to be free", || Ok(ports.iter().all(is_free)))?;
    node.start()?;
    cluster.init(&[])?;
    cluster.wait_ready()
}

#[test]
fn a_data_directory_takes_one_process_of_one_node() -> Result<()> {
    let cluster = start(small())?;
    let (owner, mut router, records) = (cluster.node("a0"), Router::new(&cluster), Records::small(0..100));
    router.save(&records)?;
    let refusal = |file: &ClusterFile, node| {
        complaint(serve_with(&cluster, &file.to_toml(), node, &owner.data_dir())?.args(ANY_PORTS))
    };

    assert_says(&refusal(cluster.file(), "a0")?, "locked");
    owner.stop()?;
    assert_says(&refusal(cluster.file(), "b0")?, "belongs to");
    let renamed = ClusterFile { name: "falcon".to_owned(), ..cluster.file().clone() };
    assert_says(&refusal(&renamed, "a0")?, "belongs to");

    owner.start()?;
    cluster.wait_ready()?;
    router.check(&records)
}

#[test]
fn a_peer_from_another_cluster_is_refused_by_name() -> Result<()> {
    let cluster = start(small())?;
    let (mut router, records) = (Router::new(&cluster), Records::small(0..100));
    let marks = router.mark_all()?;

    let foreign = ClusterFile { name: "falcon".to_owned(), ..cluster.file().clone() };
    let mut command = serve_with(&cluster, &foreign.to_toml(), "b0", &cluster.dir().join("impostor"))?;
    let _impostor = Process(command.args(ANY_PORTS).stderr(Stdio::null()).spawn()?);
    wait_until("a0 to name the other cluster", || Ok(cluster.node("a0").log().contains("falcon")))?;

    router.save(&records)?;
    router.sync_from(&marks)?;
    router.check(&records)
}

/// A cluster of three that has never had an admin operation, and its cluster file with three more nodes added. In a new
/// cluster made from that file, some shards would be only on the new nodes.
fn with_longer_file() -> Result<(Cluster, String)> {
    let cluster = start(Options { shards: 8, spares_per_zone: 1, ..small() })?;
    let mut file = cluster.file().clone();
    for spare in NEWCOMERS.map(|id| cluster.node(id)) {
        file.nodes.push(NodeEntry { peer: spare.addresses().listen_peer.to_string(), ..spare.entry() });
    }
    Ok((cluster, file.to_toml()))
}

fn start_newcomers(cluster: &Cluster, text: &str) -> Result<()> {
    let commands = NEWCOMERS.map(|id| serve_with(cluster, text, id, &cluster.node(id).data_dir()));
    NEWCOMERS.into_iter().zip(commands).try_for_each(|(id, command)| cluster.node(id).start_stand_in(&mut command?))
}

/// Waits until each new node has logged `words`, and fails if any has served a shard.
fn wait_for_newcomers_to_say(cluster: &Cluster, words: &str) -> Result<()> {
    let logs = || NEWCOMERS.map(|id| cluster.node(id).log());
    let has_served = || logs().iter().any(|log| log.contains("serving shard"));
    wait_until(words, || Ok(has_served() || logs().iter().all(|log| log.contains(words))))?;
    assert!(!has_served(), "a shard has been created a second time");
    Ok(())
}

#[test]
fn nodes_that_were_only_written_into_the_cluster_file_wait_to_be_added() -> Result<()> {
    let (cluster, text) = with_longer_file()?;
    let (mut router, records) = (Router::new(&cluster), Records::small(0..100));
    router.save(&records)?;
    start_newcomers(&cluster, &text)?;
    wait_for_newcomers_to_say(&cluster, "waiting for `edkv node add")?;

    let file: ClusterFile = text.parse()?;
    for id in NEWCOMERS {
        assert!(!cluster.node(id).data_dir().exists());
        cluster.admin(&AdminOp::Add(file.node(id).context("it was written in")?.clone()))?;
    }
    cluster.wait_ready()?;
    router.check(&records)
}

#[test]
fn nodes_that_were_only_written_into_the_cluster_file_make_nothing_while_the_cluster_is_down() -> Result<()> {
    let (cluster, text) = with_longer_file()?;
    cluster.stop_all()?;
    start_newcomers(&cluster, &text)?;
    wait_for_newcomers_to_say(&cluster, "or for `edkv init`")?;
    let init =
        || Command::new(EDKV).args(["init", "--wait=1s", "--cluster=other.toml"]).current_dir(cluster.dir()).output();
    assert_eq!(init()?.status.code(), Some(6));

    cluster.nodes().iter().try_for_each(|member| member.start())?;
    wait_for_newcomers_to_say(&cluster, "waiting for `edkv node add")?;
    assert_says(&String::from_utf8(init()?.stdout)?, "already exists");
    assert!(NEWCOMERS.iter().all(|id| !cluster.node(id).data_dir().exists()));
    Ok(())
}
