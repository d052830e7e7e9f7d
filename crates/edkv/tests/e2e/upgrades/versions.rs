//! Cluster versions, `edkv upgrade`, and what a node does with data of a newer build. `edkv torture upgrade` tests
//! rolling upgrades under load.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use edkv_cluster::AdminOp;
use edkv_core::framing;
use edkv_lab::{Build, Cluster, Node, Options, PRETEND_VARIABLE, Previous, wait_for, wait_until};
use edkv_wire::resp::Reply;
use edkv_wire::{Version, Versions, key_for_shard};
use serde_json::Value;

use crate::backups::backup_and_inspect::edkv;
use crate::support::{EDKV, Records, Router, complaint, single, small, start};

const KEEP_A_FEED: [&str; 4] = ["config", "set", "feed.keep", "1MiB"];
const ZADD: [&str; 4] = ["ZADD", "drivers", "1", "ann"];
const AT_VERSION_1: Option<Previous> = Some(Previous::Pretended(Version::FIRST));

fn newest() -> u32 {
    Versions::of_build().newest.0
}

fn start_at_version_1(options: Options) -> Result<Cluster> {
    let cluster = Cluster::start_uninitialized(options)?;
    cluster.init(&["--cluster-version=1"])?;
    cluster.wait_ready().map(|()| cluster)
}

/// The previous build's command line.
fn old_tool() -> Command {
    let mut command = Command::new(EDKV);
    command.env(PRETEND_VARIABLE, "1");
    command
}

pub(super) fn files(node: &Node) -> Result<BTreeMap<PathBuf, Vec<u8>>> {
    fs::read_dir(node.data_dir())?.map(|file| Ok(file?.path()).and_then(|it| Ok((it.clone(), fs::read(it)?)))).collect()
}

/// Waits for the node to exit. The node must ask for a newer build, and must not advise moving its data away.
pub(super) fn check_it_stops(node: &Node, reason: &str) -> Result<()> {
    let (status, log) = (node.wait_for_exit()?, node.log());
    let last = log.lines().rfind(|line| line.starts_with("error: ")).unwrap_or_default();
    ensure!(status.code() == Some(1) && last.contains(reason), "{status}: {}", node.log_tail());
    ensure!(last.contains("run a newer edkv") && !last.contains("away") && !log.contains("lost data"), "{log}");
    Ok(())
}

fn save_a_sorted_set(cluster: &Cluster) -> Result<()> {
    let mut router = Router::new(cluster);
    let marks = router.mark_all()?;
    assert_eq!(router.call(&ZADD)?, Reply::Int(1));
    router.sync_from(&marks)
}

#[test]
fn new_features_wait_for_finalizing_and_finalizing_waits_for_every_node() -> Result<()> {
    let cluster = start_at_version_1(small())?;
    let refusal = format!("{:?}", Router::new(&cluster).call(&ZADD)?);
    assert!(refusal.contains("needs cluster version 2") && refusal.contains("edkv upgrade finalize"), "{refusal}");
    assert!(edkv(&cluster, &KEEP_A_FEED, "", 2)?.contains("needs cluster version 2"));
    for command in ["upgrade", "status"] {
        let shown = edkv(&cluster, &[command], "", 0)?;
        assert!(shown.contains("at version 1") && shown.contains("would enable sorted sets"), "{shown}");
        assert!(!shown.contains("rolled back"), "no build of version 1 can open these directories: {shown}");
    }

    let c0 = cluster.node("c0");
    assert_eq!((c0.metric("edkv_cluster_version")?, c0.metric("edkv_newest_version")?), (1.0, newest().into()));
    c0.stop()?;
    assert!(edkv(&cluster, &["upgrade", "finalize"], "", 1)?.contains("no answer from c0"));
    let nodes = BTreeSet::from(["a0", "b0"].map(String::from));
    let refusal = cluster.admin(&AdminOp::Finalize { version: Version::SECOND, nodes }).unwrap_err();
    assert!(refusal.to_string().contains("c0 is not known"), "{refusal}");
    c0.start().and_then(|()| cluster.wait_ready())?;

    assert!(edkv(&cluster, &["upgrade", "finalize", "--timeout=60s"], "", 0)?.contains("Finalized"));
    save_a_sorted_set(&cluster)?;
    // Once the command has returned, every disk has the new version.
    cluster.kill_all();
    c0.start()?;
    assert_eq!(wait_for("c0 to answer", || c0.metric("edkv_cluster_version"))?, f64::from(newest()));
    cluster.nodes().iter().try_for_each(Node::start).and_then(|()| cluster.wait_ready())?;
    assert!(edkv(&cluster, &["upgrade", "finalize"], "", 0)?.contains("already"));
    edkv(&cluster, &KEEP_A_FEED, "", 0)?;
    Ok(())
}

/// The meta group is recovered from a disk of before the finalizing, while the node with the sorted set is away.
#[test]
fn a_recovery_does_not_undo_the_finalizing() -> Result<()> {
    let cluster = start_at_version_1(Options { nodes_per_zone: 2, ..single() })?;
    let holds_meta_group = |node: &&Node| node.status().is_ok_and(|status| status.meta_group.is_some());
    let (holders, others): (Vec<_>, Vec<_>) = cluster.nodes().iter().partition(holds_meta_group);
    let (holder, other) = (holders[0], others[0]);
    let zadd = ["ZADD", &key_for_shard(other.serving()?[0], 6), "1", "ann"].map(str::to_owned);
    holder.stop().and_then(|()| holder.save_disk())?;
    holder.start().and_then(|()| cluster.wait_ready())?;
    edkv(&cluster, &["upgrade", "finalize", "--timeout=60s"], "", 0)?;
    assert_eq!(other.connect()?.call(&zadd)?, Reply::Int(1));
    cluster.nodes().iter().try_for_each(Node::stop)?;

    holder.restore_disk().and_then(|()| holder.start())?;
    let own = wait_for("the node to listen", || holder.status())?.replicas[0].shard;
    let (shards, rule_out) = (format!("--shards={own}"), format!("--rule-out={}", other.id()));
    edkv(&cluster, &["recover", "--yes", &shards, &rule_out, "--timeout=60s"], "", 0)?;
    let id = holder.placement()?.latest_id();
    other.start().and_then(|()| wait_for("the node to listen", || other.status()))?;
    edkv(&cluster, &["recover", "--yes", &format!("--cluster-id={id}"), "--timeout=60s"], "", 0)?;
    wait_until("the recovered placement to spread", || Ok(other.placement()?.ids.contains(&id)))?;
    assert_eq!(other.metric("edkv_cluster_version")?, f64::from(newest()));
    wait_until("the later version to spread", || Ok(holder.metric("edkv_cluster_version")? == f64::from(newest())))?;

    let shown = edkv(&cluster, &["upgrade"], "", 0)?;
    assert!(
        shown.contains(&format!("is at version {}", newest())) && !shown.contains("can still be rolled back"),
        "{shown}"
    );
    assert_eq!(Router::new(&cluster).call(&zadd.each_ref().map(String::as_str))?, Reply::Int(0));
    let saved = || {
        Ok(fs::read_to_string(holder.data_dir().join("cluster_meta"))?.lines().nth(2) == Some(&newest().to_string()))
    };
    wait_until("the later version to be saved", saved)?;
    Ok(())
}

/// The only node that runs has a sorted set, and a placement of before the finalizing.
#[test]
fn data_of_a_later_version_than_the_placement_does_not_invite_a_rollback() -> Result<()> {
    let cluster = start_at_version_1(Options { nodes_per_zone: 2, ..single() })?;
    let lacks_meta_group = |node: &&Node| node.status().is_ok_and(|status| status.meta_group.is_none());
    let node = cluster.nodes().iter().find(lacks_meta_group).context("every node holds the meta group")?;
    let (key, placement_file) = (key_for_shard(node.serving()?[0], 6), node.data_dir().join("cluster_meta"));
    let earlier = fs::read(&placement_file)?;
    edkv(&cluster, &["upgrade", "finalize", "--timeout=60s"], "", 0)?;
    assert_eq!(node.connect()?.call(&["ZADD", &key, "1", "ann"])?, Reply::Int(1));
    cluster.nodes().iter().try_for_each(Node::stop)?;

    fs::write(&placement_file, earlier)?;
    node.start()?;
    wait_until("the node to read its keys", || Ok(node.status()?.data_version == Some(Version(3))))?;
    let shown = edkv(&cluster, &["upgrade"], "", 0)?;
    assert!(shown.contains("Roll no node back") && !shown.contains("can still be rolled back"), "{shown}");
    Ok(())
}

#[test]
fn a_backup_with_sorted_sets_is_kept_out_of_a_cluster_at_version_1() -> Result<()> {
    let source = start(single())?;
    save_a_sorted_set(&source)?;
    edkv(&source, &["backup", "saved"], "", 0)?;
    let from = format!("--from={}", source.dir().join("saved").display());

    let cluster = Cluster::start_uninitialized(single())?;
    let refusal = cluster.init(&[&from, "--cluster-version=1"]).unwrap_err();
    assert!(refusal.to_string().contains("need cluster version 3"), "{refusal}");
    cluster.init(&["--cluster-version=1"])?;
    assert!(edkv(&cluster, &["recover", "--yes", "--shards=0-5", &from], "", 1)?.contains("needs cluster version 3"));
    Ok(())
}

#[test]
fn a_placement_of_a_newer_build_stops_the_start_and_is_left_alone() -> Result<()> {
    let cluster = start(single())?;
    let (node, records) = (cluster.node("a0"), Records::small(0..10));
    Router::new(&cluster).save(&records)?;
    node.stop()?;
    let path = node.data_dir().join("cluster_meta");
    let original = fs::read_to_string(&path)?;
    let (_, body) = original.split_once('\n').context("the first line is a checksum")?;
    let with_setting = body.replace(r#""settings":{"#, r#""settings":{"colour":"red","#);
    let (of_layout, of_version) = (format!("99{}", &body[1..]), format!("{}98{}", &body[..2], &body[3..]));
    for (newer, reason) in
        [(of_layout, "cluster version 99"), (of_version, "cluster version 98"), (with_setting, "colour")]
    {
        fs::write(&path, format!("{:08x}\n{newer}", crc32fast::hash(newer.as_bytes())))?;
        let before = files(node)?;
        node.start()?;
        check_it_stops(node, reason)?;
        assert!(files(node)? == before);
    }
    fs::write(&path, original)?;
    node.start()?;
    Router::new(&cluster).check(&records)
}

/// A build with the old frames may claim the same versions, and accepts only a second line of exactly three words.
#[test]
fn a_build_with_other_frames_is_no_peer_in_either_direction() -> Result<()> {
    let cluster = start(small())?;
    let (a0, b0, id) = (cluster.node("a0"), cluster.node("b0"), cluster.current_placement()?.cluster_id);
    let mut stream = TcpStream::connect(a0.addresses().peer)?;
    write!(stream, "edkv-peer 3-{} lab b0 a0\n{id} 0 1\n", newest())?;
    let answer = BufReader::new(&stream).lines().next().context("there is no answer")??;
    assert!(answer.starts_with("refused") && answer.contains("stop every node"), "{answer}");

    b0.kill();
    let listener = wait_for("the port to be free", || Ok(TcpListener::bind(b0.addresses().listen_peer)?))?;
    let details = wait_for("a member to call", || {
        let mut lines = BufReader::new(listener.accept()?.0).lines();
        ensure!(lines.next().context("it hung up")??.ends_with(" b0"), "it is a query");
        Ok(lines.next().context("it hung up")??)
    })?;
    assert_eq!(details.split(' ').count(), 4, "{details}");
    wait_for("a0 to answer", || a0.status().map(drop))
}

#[test]
fn an_unknown_message_stops_a_node_if_it_comes_from_a_member() -> Result<()> {
    let cluster = start(small())?;
    let (a0, placement) = (cluster.node("a0"), cluster.current_placement()?);
    let call = |versions: &str, cluster_id: &str| {
        let mut stream = TcpStream::connect(a0.addresses().peer)?;
        write!(stream, "edkv-peer {versions} lab b0 a0\n{cluster_id} 0 1 r3\n")?;
        let answer = BufReader::new(&stream).lines().next().context("there is no answer")??;
        anyhow::Ok((stream, answer))
    };
    let id = placement.cluster_id.to_string();
    let (n, ours) = (newest(), format!("versions {0}-{0}", newest()));
    let [earlier, later, shared] = [(1, n - 1), (n + 1, n + 2), (n, n + 1)].map(|(from, to)| format!("{from}-{to}"));
    for (versions, cluster_id, why) in [(&earlier, &*id, &*ours), (&later, &id, &ours), (&shared, "7", "id")] {
        let (_, answer) = call(versions, cluster_id)?;
        assert!(answer.starts_with("refused") && answer.contains(why), "{answer}");
    }
    a0.check_ready()?;

    // A variant that this build lacks, and then a known variant that lacks this build's fields.
    for variant in [99u32, 0] {
        let ((mut stream, answer), mut frame) = (call(&shared, &id)?, Vec::new());
        assert!(answer.starts_with("welcome"), "{answer}");
        framing::encode(&variant, &mut frame);
        stream.write_all(&frame)?;
        check_it_stops(a0, "cannot follow b0")?;
        a0.start()?;
        wait_for("a0 to be ready", || a0.check_ready())?;
    }
    Ok(())
}

#[test]
#[ignore = "cargo xtask slow"]
fn a_new_cluster_starts_at_the_newest_version_that_all_its_nodes_have() -> Result<()> {
    for (upgraded, expected) in [(0, 1), (2, 1), (3, newest())] {
        let cluster = Cluster::prepare(Options { previous: AT_VERSION_1, ..small() })?;
        cluster.nodes()[..upgraded].iter().for_each(|node| node.install(Build::Current));
        cluster.nodes().iter().try_for_each(Node::start)?;
        cluster.init(&[])?;
        let shown: Value = serde_json::from_str(&edkv(&cluster, &["upgrade", "--json"], "", 0)?)?;
        assert_eq!((&shown["cluster_version"], &shown["can_finalize"]), (&expected.into(), &false.into()));
        if expected == 1 {
            let old = ["a0", "b0", "c0"][upgraded..].join(", ");
            let refusal = edkv(&cluster, &["upgrade", "finalize"], "", 1)?;
            assert!(refusal.contains(&format!("version {} is missing from {old}", newest())), "{refusal}");
        }
    }
    Ok(())
}

#[test]
#[ignore = "cargo xtask slow"]
fn the_previous_build_stops_at_a_finalized_cluster_with_sorted_sets() -> Result<()> {
    check_previous_build_stops_after(save_a_sorted_set, "a change of kind 34")
}

#[test]
#[ignore = "cargo xtask slow"]
fn the_previous_build_stops_at_a_finalized_cluster_with_a_feed() -> Result<()> {
    let keep_a_feed = |cluster: &Cluster| {
        edkv(cluster, &KEEP_A_FEED, "", 0)?;
        let mut router = Router::new(cluster);
        wait_until("the feed to start", || Ok(router.call(&["ED.FEED", "drivers"])?.as_array().is_some()))?;
        router.call(&["SET", "drivers", "ann"]).map(drop)
    };
    check_previous_build_stops_after(keep_a_feed, "a change of kind 7")
}

/// `use_feature` must write the key `drivers` last. `in_log` is what the previous build must say about the log.
fn check_previous_build_stops_after(use_feature: fn(&Cluster) -> Result<()>, in_log: &str) -> Result<()> {
    let cluster = Cluster::start(Options { previous: AT_VERSION_1, spares_per_zone: 1, ..small() })?;
    let (c0, records) = (cluster.node("c0"), Records::small(0..100));
    Router::new(&cluster).save(&records)?;
    for node in cluster.nodes() {
        node.install(Build::Current);
        node.restart().and_then(|()| cluster.wait_ready())?;
    }
    let (cluster_meta, before_finalizing) = (c0.data_dir().join("cluster_meta"), files(c0)?);
    edkv(&cluster, &["upgrade", "finalize", "--timeout=60s"], "", 0)?;
    use_feature(&cluster)?;
    wait_for("c0 to store the key", || {
        ensure!(files(c0)?.values().any(|bytes| bytes.windows(7).any(|it| it == b"drivers")));
        Ok(())
    })?;

    c0.stop()?;
    c0.install(Build::Previous);
    let before = files(c0)?;
    c0.start().and_then(|()| check_it_stops(c0, &format!("cluster version {}", newest())))?;
    assert!(files(c0)? == before);
    // As if the entry had reached c0 before the placement did.
    fs::write(&cluster_meta, &before_finalizing[&cluster_meta])?;
    // These are saved with the placement's version, and would stop the node before it had read its log.
    let hints =
        ["clock", "clocks", "covered", "sightings", "silences", "watchwords"].map(|name| c0.data_dir().join(name));
    hints.iter().filter(|&path| before.contains_key(path)).try_for_each(fs::remove_file)?;
    c0.start().and_then(|()| check_it_stops(c0, in_log))?;
    let said = complaint(old_tool().arg("inspect").arg(c0.data_dir()))?;
    assert!(said.contains(in_log) && said.contains("Nothing is damaged"), "{said}");
    c0.install(Build::Current);
    c0.start().and_then(|()| cluster.wait_ready())?;
    assert!(!c0.log().contains("lost data"));

    let late = cluster.add_node("a")?;
    check_it_stops(late, "cannot join")?;
    assert!(!late.data_dir().exists());
    late.install(Build::Current);
    late.start().and_then(|()| cluster.wait_ready())?;
    Router::new(&cluster).check(&records)
}

/// The operator rolls a node back between the command's check and its operation.
#[test]
#[ignore = "cargo xtask slow"]
fn a_running_node_of_the_previous_build_stops_when_the_cluster_is_finalized() -> Result<()> {
    let cluster = Cluster::prepare(Options { previous: AT_VERSION_1, ..small() })?;
    cluster.nodes()[..2].iter().for_each(|node| node.install(Build::Current));
    cluster.nodes().iter().try_for_each(Node::start)?;
    cluster.init(&[]).and_then(|()| cluster.wait_ready())?;
    let nodes = cluster.nodes().iter().map(|node| node.id().to_owned()).collect();
    cluster.admin(&AdminOp::Finalize { version: Version::SECOND, nodes })?;
    check_it_stops(cluster.node("c0"), "cluster version 2")
}

#[test]
#[ignore = "cargo xtask slow"]
fn the_previous_build_restores_only_a_backup_that_it_can_read() -> Result<()> {
    let (source, records) = (start(single())?, Records::small(0..100));
    Router::new(&source).save(&records)?;
    edkv(&source, &["backup", "plain"], "", 0)?;
    save_a_sorted_set(&source)?;
    edkv(&source, &["backup", "sorted"], "", 0)?;
    let [plain, sorted] = ["plain", "sorted"].map(|name| format!("--from={}", source.dir().join(name).display()));

    let cluster = Cluster::start_uninitialized(Options { previous: AT_VERSION_1, ..single() })?;
    let said = complaint(old_tool().args(["init", &sorted, "--cluster"]).arg(cluster.file_path()))?;
    assert!(said.contains("cluster version 3") && !said.contains("damaged"), "{said}");
    let refusal = cluster.init(&[&sorted]).unwrap_err();
    assert!(refusal.to_string().contains("a0 runs a build without cluster version 3"), "{refusal}");
    assert!(!cluster.node("a0").data_dir().exists());
    cluster.init(&[&plain])?;
    Router::new(&cluster).check(&records)
}
