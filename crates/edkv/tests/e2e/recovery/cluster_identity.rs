//! A cluster's id keeps an operator's mistakes with disks and machines from losing synced data.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Result, ensure};
use edkv_cluster::AdminOp;
use edkv_core::bootstrap::{Request, Stage};
use edkv_lab::{Cluster, Connection, Node, Options, PATIENCE, wait_for, wait_until};
use edkv_wire::key_for_shard;

use crate::recovery::lost_majorities::start_listening;
use crate::support::{Records, Router, is_refusal, single, small, start};
use crate::tools::init::{edkv, is_empty, start_empty, wait_for_status};

fn replace(cluster: &Cluster, old: &str) -> Result<()> {
    let new = cluster.start_spare(cluster.node(old).zone())?.entry();
    cluster.admin(&AdminOp::Replace { old: old.to_owned(), new })?;
    cluster.node(old).wait_for_exit().map(drop)
}

fn ask_newcomer(node: &Node, request: &Request) -> Result<Stage> {
    let reply = node.connect()?.call(&["ED.INIT".as_bytes(), node.id().as_bytes(), &postcard::to_stdvec(request)?])?;
    Ok(postcard::from_bytes(reply.as_bytes().unwrap_or_default())?)
}

/// Where the data directory of `node` is kept while its volume is unmounted.
fn elsewhere(node: &Node) -> PathBuf {
    node.data_dir().with_extension("unmounted")
}

pub(crate) fn member_files(directory: &Path) -> Result<Vec<PathBuf>> {
    let paths = fs::read_dir(directory)?.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
    Ok(paths.into_iter().filter(|path| path.extension().is_some_and(|it| it == "member")).collect())
}

/// Has every machine forget that it was in a cluster.
pub(crate) fn delete_member_files(cluster: &Cluster) -> Result<()> {
    let mut directories = cluster.nodes().iter().map(Node::runtime_dir).chain([cluster.dir().to_owned()]);
    directories.try_for_each(|directory| Ok(member_files(&directory)?.iter().try_for_each(fs::remove_file)?))
}

#[test]
fn a_disk_of_an_earlier_cluster_of_the_same_file_is_refused_named_and_left_alone() -> Result<()> {
    let cluster = start(small())?;
    let (mut router, c0, live) = (Router::new(&cluster), cluster.node("c0"), Records::small(100..200));
    router.save(&Records::small(0..100))?;
    edkv(&cluster, &["backup", "drill"], 0)?;
    start_empty(&cluster)?;
    edkv(&cluster, &["init", "--from", "drill"], 0)?;
    // The trial cluster gets the later terms.
    cluster.node("a0").restart()?;
    cluster.wait_ready()?;
    cluster.stop_all()?;
    c0.save_disk()?;
    start_empty(&cluster)?;
    delete_member_files(&cluster)?;
    cluster.init(&[])?;
    router.save(&live)?;

    c0.stop()?;
    c0.restore_disk()?;
    c0.start()?;
    let status = wait_for_status(&cluster, 7, "refuses calls from \"c0\"")?;
    assert!(status.contains("runs a node of another cluster"), "{status}");
    for node in [cluster.node("a0"), c0] {
        wait_until("the refusal to be logged", || Ok(node.log().contains("is of the cluster with id")))?;
    }
    router.check(&live)?;
    assert!(router.check(&Records::small(0..1)).is_err());
    // The node does not block commands while waiting for a leader that cannot be elected.
    wait_until(
        "both peers to be refused",
        || Ok(c0.status()?.problems.concat().matches("refuses calls").count() == 2),
    )?;
    let mut client = Connection::open_as(c0.addresses().client, PATIENCE / 2, &cluster.credentials())?;
    client.call(&["ED.HOLD", &PATIENCE.as_millis().to_string()])?;
    assert!(is_refusal(&client.call(&["GET", "record:0"])?));
    let kept = c0.status()?;
    assert!(!kept.ready && kept.replicas.iter().map(|replica| replica.keys).sum::<u64>() == 100);

    c0.stop()?;
    c0.wipe_disk()?;
    c0.start()?;
    cluster.wait_ready()
}

#[test]
fn a_shard_whose_every_disk_is_wiped_stays_down_even_through_an_init() -> Result<()> {
    let cluster = start(Options { nodes_per_zone: 2, ..small() })?;
    Router::new(&cluster).save(&Records::small(0..100))?;
    let placement = cluster.current_placement()?;
    let (victims, key): (Vec<&Node>, _) = (cluster.replicas(0).collect(), key_for_shard(0, 6));
    victims.iter().for_each(|node| node.kill());
    victims.iter().try_for_each(|node| node.wipe_disk().and_then(|()| node.start()))?;
    assert!(edkv(&cluster, &["init"], 0)?.contains("already exists"));

    wait_for_status(&cluster, 6, "can be rebuilt only from 2 other replicas, and 0 answer")?;

    // A recovery of other shards admits these nodes.
    for node in &victims {
        let placement = Arc::new(placement.clone());
        let seen = wait_for("the node to listen", || ask_newcomer(node, &Request::Describe))?;
        ensure!(matches!(seen, Stage::Emptied { .. }), "it is {seen}");
        ask_newcomer(node, &Request::Join { seen, placement })?;
    }
    for node in victims {
        wait_for("the node to join", || node.placement())?;
        let mut client = node.connect()?;
        // An election takes little more than a lease, and this timeout covers several.
        client.call(&["ED.HOLD", "3000"])?;
        assert!(is_refusal(&client.call(&["GET", &key])?));
        assert_eq!(node.http_get("/ready")?.0, 503);
    }
    wait_for_status(&cluster, 6, "`edkv recover").map(drop)
}

#[test]
fn no_node_says_that_it_is_ready_while_a_shard_is_down_elsewhere() -> Result<()> {
    let cluster = start(Options { nodes_per_zone: 2, shards: 2, ..single() })?;
    let (holder, victim) = (cluster.home_node(0), cluster.home_node(1));
    victim.kill();
    wait_until("the other node to say so", || Ok(holder.http_get("/ready")?.0 == 503))?;
    assert!(holder.status()?.ready && holder.serving()? == [0]);
    victim.start()?;
    cluster.wait_ready()
}

#[test]
fn a_survivor_of_a_dead_cluster_neither_claims_nor_removes_the_nodes_of_the_next() -> Result<()> {
    let cluster = start(Options { spares_per_zone: 1, ..small() })?;
    let (mut router, records, survivor) = (Router::new(&cluster), Records::small(0..100), cluster.node("a1"));
    router.save(&records)?;
    ["a0", "b0"].into_iter().try_for_each(|old| replace(&cluster, old))?;
    cluster.wait_ready()?;
    edkv(&cluster, &["backup", "nightly"], 0)?;

    start_empty(&cluster)?;
    survivor.start()?;
    wait_for("the survivor to run", || survivor.placement())?;
    edkv(&cluster, &["init", "--from", "nightly"], 0)?;
    wait_for_status(&cluster, 0, "refuses calls from \"a1\"")?;
    survivor.restart()?;
    wait_for("the survivor to run", || survivor.placement())?;
    assert!(cluster.nodes().iter().all(|node| node.pid().is_some()));
    survivor.kill();
    router.check(&records)
}

#[test]
fn one_survivor_does_not_claim_empty_nodes_and_no_init_makes_a_cluster_around_it() -> Result<()> {
    let cluster = start(small())?;
    let wiped = [cluster.node("a0"), cluster.node("b0")];
    wiped.iter().for_each(|node| node.kill());
    wiped.iter().try_for_each(|node| node.wipe_disk().and_then(|()| node.start()))?;
    wait_for_status(&cluster, 6, "takes the word of 2 of its other nodes, and has 1")?;
    assert!(edkv(&cluster, &["init"], 0)?.contains("already exists"));
    assert!(wiped.iter().all(|node| is_empty(&node.data_dir())));
    Ok(())
}

#[test]
fn a_start_with_the_volumes_not_mounted_leaves_the_disks_usable() -> Result<()> {
    let cluster = start(small())?;
    let (mut router, records) = (Router::new(&cluster), Records::small(0..100));
    router.save(&records)?;
    let marks = router.mark_all()?;
    cluster.stop_all()?;
    for node in cluster.nodes() {
        fs::rename(node.data_dir(), elsewhere(node))?;
        node.start()?;
        assert!(wait_for("it to listen", || node.status())?.problems[0].contains("is its volume mounted?"));
    }

    // One volume is mounted under its running node. With the third still missing, only the freshness markers let the
    // two nodes serve.
    let [a0, b0] = ["a0", "b0"].map(|id| cluster.node(id));
    cluster.node("c0").stop()?;
    a0.stop()?;
    [a0, b0].iter().try_for_each(|node| fs::rename(elsewhere(node), node.data_dir()))?;
    a0.start()?;
    router.check(&records)?;
    router.sync_from(&marks)
}

#[test]
fn an_init_makes_no_cluster_on_nodes_whose_volumes_are_not_mounted() -> Result<()> {
    let cluster = start(small())?;
    let (mut router, records) = (Router::new(&cluster), Records::small(0..100));
    router.save(&records)?;
    cluster.stop_all()?;
    for node in cluster.nodes() {
        fs::rename(node.data_dir(), elsewhere(node))?;
        node.start()?;
    }
    assert!(edkv(&cluster, &["init"], 1)?.contains("only unmounted, mount them"));
    assert!(cluster.nodes().iter().all(|node| !node.data_dir().exists()));
    cluster.nodes().iter().try_for_each(|node| fs::rename(elsewhere(node), node.data_dir()))?;
    cluster.wait_ready()?;
    router.check(&records)
}

#[test]
fn an_init_makes_no_cluster_on_rebooted_nodes_whose_volumes_are_not_mounted() {
    let cluster = start(single()).unwrap();
    let a0 = cluster.node("a0");
    Router::new(&cluster).save(&Records::small(0..10)).and_then(|()| cluster.stop_all()).unwrap();
    fs::rename(a0.data_dir(), elsewhere(a0)).unwrap();
    a0.delete_marker().and_then(|()| start_listening(&[a0])).unwrap();
    let output = cluster.tool(&["init", "--cluster=cluster.toml"]).unwrap().output().unwrap();
    assert_eq!(output.status.code(), Some(1), "the init makes an empty cluster");
}

#[test]
fn a_node_that_could_not_remember_its_cluster_starts_only_if_its_file_names_the_id() -> Result<()> {
    let cluster = start(single())?;
    let (a0, id) = (cluster.node("a0"), cluster.current_placement()?.cluster_id);
    let start_forgetful =
        || a0.start_stand_in(a0.serve_command()?.env("EDKV_STATE_DIR", cluster.dir().join("missing")));
    let check_refused = |count| {
        start_forgetful()?;
        ensure!(!a0.wait_for_exit()?.success() && a0.log().matches("cannot keep the member file").count() == count);
        Ok(())
    };
    a0.stop().and_then(|()| check_refused(1))?;
    fs::rename(a0.data_dir(), elsewhere(a0))?;
    check_refused(2)?;

    fs::rename(elsewhere(a0), a0.data_dir())?;
    fs::write(cluster.file_path(), format!("id = \"{id}\"\n{}", cluster.file().to_toml()))?;
    start_forgetful().and_then(|()| cluster.wait_ready())
}

#[test]
fn unmounted_volumes_that_a_shard_cannot_do_without_stay_usable_though_most_nodes_are_up() -> Result<()> {
    for (replicas, unmounted) in [(3, 2), (1, 1)] {
        let cluster = start(Options { replicas, nodes_per_zone: 2, ..small() })?;
        let (mut router, records) = (Router::new(&cluster), Records::small(0..100));
        router.save(&records)?;
        let (marks, victims) = (router.mark_all()?, cluster.replicas(5).take(unmounted).collect::<Vec<_>>());
        victims.iter().try_for_each(|node| node.stop())?;
        for node in &victims {
            fs::rename(node.data_dir(), elsewhere(node))?;
            node.start()?;
            wait_until("it to hear the other nodes", || Ok(node.log().contains("can be rebuilt only from")))?;
        }
        victims.iter().try_for_each(|node| fs::rename(elsewhere(node), node.data_dir()))?;
        cluster.wait_ready()?;
        router.check(&records)?;
        router.sync_from(&marks)?;
    }
    Ok(())
}

#[test]
fn a_volume_that_is_mounted_after_its_node_has_joined_is_not_written_to() -> Result<()> {
    let cluster = start(small())?;
    let (mut router, records, node) = (Router::new(&cluster), Records::small(0..100), cluster.node("c0"));
    router.save(&records)?;
    node.stop()?;
    fs::rename(node.data_dir(), elsewhere(node))?;
    node.start()?;
    cluster.wait_ready()?;

    node.pause();
    fs::rename(node.data_dir(), node.data_dir().with_extension("hidden"))?;
    fs::rename(elsewhere(node), node.data_dir())?;
    node.resume();
    assert!(!node.wait_for_exit()?.success() && node.log().contains("replaced while it was in use"));
    node.start()?;
    cluster.wait_ready()?;
    router.check(&records)
}

#[test]
fn recover_admits_empty_nodes_that_outnumber_the_rest_though_every_shard_has_a_quorum() -> Result<()> {
    let cluster = start(Options { spares_per_zone: 2, ..small() })?;
    let (mut router, records) = (Router::new(&cluster), Records::small(0..100));
    router.save(&records)?;
    let zone = [cluster.node("a0"), cluster.add_node("a")?, cluster.add_node("a")?];
    edkv(&cluster, &["node", "progress", "--timeout=60s"], 0)?;
    cluster.wait_ready()?;
    let marks = router.mark_all()?;
    zone.iter().try_for_each(|node| node.stop())?;
    zone.iter().try_for_each(|node| node.wipe_disk().and_then(|()| node.start()))?;
    zone.iter().try_for_each(|node| wait_for("it to listen", || node.status().map(drop)))?;
    wait_for_status(&cluster, 7, "run `edkv recover`")?;

    assert!(edkv(&cluster, &["recover"], 1)?.contains("none will change"));
    assert!(zone.iter().all(|node| is_empty(&node.data_dir())));
    edkv(&cluster, &["recover", "--yes", "--timeout=60s"], 0)?;
    cluster.wait_ready()?;
    router.check(&records)?;
    router.sync_from(&marks)
}

#[test]
fn a_lone_node_starts_though_either_file_that_names_its_cluster_is_damaged() -> Result<()> {
    let cluster = start(single())?;
    let (mut router, records, node) = (Router::new(&cluster), Records::small(0..100), cluster.node("a0"));
    router.save(&records)?;
    for name in ["cluster_meta", "identity"] {
        node.stop()?;
        fs::write(node.data_dir().join(name), "noise")?;
        node.start()?;
        router.check(&records)?;
    }
    Ok(())
}

#[test]
fn a_node_whose_every_peer_was_replaced_while_it_was_away_says_so_and_recover_tells_it_of_the_new_ones() -> Result<()> {
    let cluster = start(Options { spares_per_zone: 1, ..small() })?;
    let (mut router, records, absent) = (Router::new(&cluster), Records::small(0..100), cluster.node("c0"));
    router.save(&records)?;
    absent.stop()?;
    absent.save_disk()?;
    absent.start()?;
    ["a0", "b0"].into_iter().try_for_each(|old| replace(&cluster, old))?;
    cluster.wait_ready()?;

    absent.stop()?;
    absent.restore_disk()?;
    absent.start()?;
    wait_until("it to ask for an operator", || Ok(absent.status()?.problems.concat().contains("run `edkv recover`")))?;
    ensure!(absent.placement()?.node_named("a0").is_some(), "it believed a node that it did not know");
    let printed = edkv(&cluster, &["recover", "--addr", &cluster.node("a1").entry().client], 1)?;
    assert!(printed.contains("no shard has lost its quorum"), "{printed}");
    cluster.wait_ready()?;
    router.check(&records)
}

fn with_an_old_disk_of_c0_and_no_first_node() -> Result<Cluster> {
    let cluster = start(Options { spares_per_zone: 1, ..small() })?;
    let c0 = cluster.node("c0");
    c0.stop().and_then(|()| c0.save_disk()).and_then(|()| c0.start()).and_then(|()| cluster.wait_ready())?;
    ["c0", "a0", "b0"].into_iter().try_for_each(|old| replace(&cluster, old))?;
    c0.restore_disk().map(|()| cluster)
}

#[test]
fn a_removed_node_exits_although_its_disk_knows_only_other_removed_nodes() -> Result<()> {
    let cluster = with_an_old_disk_of_c0_and_no_first_node()?;
    let absent = cluster.node("c0");
    let mut file = cluster.file().clone();
    file.nodes = ["a1", "b1", "c0", "c1"].map(|id| cluster.node(id).entry()).into();
    fs::write(cluster.file_path(), file.to_toml())?;
    absent.start()?;
    assert!(absent.wait_for_exit()?.success() && absent.log().matches("has been removed").count() >= 2);
    Ok(())
}

#[test]
#[should_panic(expected = "known issue: the node runs on")]
fn a_removed_node_exits_although_it_knows_of_no_present_member() {
    let exits = || -> Result<bool> {
        let cluster = with_an_old_disk_of_c0_and_no_first_node()?;
        start_listening(&[cluster.node("c0")])?;
        Ok(crate::support::holds_within(3, || Ok(cluster.node("c0").pid().is_none())))
    };
    assert!(exits().unwrap(), "known issue: the node runs on");
}

/// To `c0`, the new members look like two strangers with certificates, until they give its watchword.
#[test]
fn a_node_whose_every_peer_was_replaced_while_it_was_away_catches_up_by_itself() -> Result<()> {
    let cluster = start(Options { spares_per_zone: 1, secure: true, ..small() })?;
    let absent = cluster.node("c0");
    absent.stop()?;
    ["a0", "b0"].into_iter().try_for_each(|old| replace(&cluster, old))?;
    absent.start()?;
    wait_until("it to catch up", || Ok(absent.placement()?.has_removed("b0")))?;
    cluster.wait_ready()
}

/// While `c0` is away, the members renew their keys, stop together, and are replaced. So no memory keeps the watchword of
/// `c0`, which returns with a new key, and cannot open its own file.
fn return_after_a_whole_stop(members_keep_their_keys: bool) -> Result<Cluster> {
    let cluster = start(Options { spares_per_zone: 1, secure: true, ..small() })?;
    let (absent, members) = (cluster.node("c0"), ["a0", "b0"].map(|id| cluster.node(id)));
    let saved = |id: &str| fs::read_to_string(cluster.node(id).data_dir().join("watchwords"));
    for id in ["a0", "b0", "c0"] {
        let is_whole = |text: String| text.contains("sha256") && text.matches("sealed").count() == 3;
        wait_until("every watchword to be saved", || Ok(is_whole(saved(id)?)))?;
    }
    absent.stop()?;
    let earlier = [saved("a0")?, saved("b0")?];
    // The lab gives a node a new key whenever it makes the node's command.
    let commands = [members[0].serve_command()?, members[1].serve_command()?];
    wait_until("the new keys to seal them", || Ok(saved("a0")? != earlier[0] && saved("b0")? != earlier[1]))?;
    members.iter().try_for_each(|node| node.stop().map(drop))?;
    for (node, mut command) in members.iter().zip(commands) {
        if members_keep_their_keys { node.start_stand_in(&mut command)? } else { node.start()? }
    }
    Router::new(&cluster).mark_all()?;
    ["a0", "b0"].into_iter().try_for_each(|old| replace(&cluster, old))?;
    absent.start()?;
    Ok(cluster)
}

#[test]
#[ignore = "cargo xtask slow"]
fn a_node_catches_up_with_new_peers_after_a_whole_stop() -> Result<()> {
    let cluster = return_after_a_whole_stop(true)?;
    wait_until("it to catch up", || Ok(cluster.node("c0").placement()?.has_removed("b0")))?;
    cluster.wait_ready()
}

#[test]
#[ignore = "cargo xtask slow"]
#[should_panic(expected = "known issue: the node needs an operator")]
fn a_node_catches_up_with_new_peers_after_a_whole_stop_that_changed_every_key() {
    let cluster = return_after_a_whole_stop(false).unwrap();
    let absent = cluster.node("c0");
    let has_caught_up = || anyhow::Ok(absent.placement()?.has_removed("b0"));
    let has_given_up = || anyhow::Ok(absent.status()?.problems.concat().contains("run `edkv recover`"));
    wait_until("it to meet the new members", || Ok(has_caught_up()? || has_given_up()?)).unwrap();
    assert!(has_caught_up().unwrap(), "known issue: the node needs an operator");
}

/// The old disk is from when `a0` was the only node, so nothing on it names `a1`, which has served the shards since.
#[test]
fn recover_through_an_old_disk_spares_shards_that_have_moved_to_a_node_that_it_never_knew() {
    let recover = || {
        let cluster = start(Options { spares_per_zone: 1, ..single() })?;
        let old = cluster.node("a0");
        old.stop()?;
        old.save_disk()?;
        old.start()?;
        cluster.wait_ready()?;
        cluster.add_node("a")?;
        cluster.admin(&AdminOp::Drain("a0".to_owned()))?;
        cluster.wait_ready()?;
        Router::new(&cluster).save(&Records::small(0..100))?;

        old.stop()?;
        old.restore_disk()?;
        // As on a disk from before a removal. Otherwise `a1` would introduce itself.
        fs::remove_file(old.data_dir().join("watchwords"))?;
        old.start()?;
        wait_until("it to ask for an operator", || {
            Ok(old.status()?.problems.concat().contains("which it does not know"))
        })?;
        anyhow::Ok(cluster.tool(&["recover", "--yes", "--addr", &old.entry().client])?.output()?)
    };
    let output = recover().unwrap();
    // On a busy machine, the command may give up waiting for a history that it has begun.
    let has_gone_ahead = output.status.success() || String::from_utf8_lossy(&output.stderr).contains("GOES ON FROM");
    assert!(!has_gone_ahead, "recover begins a history beside one that serves: {output:?}");
}

#[test]
fn an_old_disk_keeps_what_its_machine_knew_of_newer_nodes_through_a_reboot() -> Result<()> {
    let cluster = start(Options { spares_per_zone: 1, ..single() })?;
    let old = cluster.node("a0");
    old.stop().and_then(|()| old.save_disk()).and_then(|()| old.start())?;
    cluster.wait_ready()?;
    cluster.add_node("a")?;
    cluster.wait_ready()?;

    cluster.kill_all();
    old.restore_disk().and_then(|()| old.start())?;
    wait_until("it to save a1's id", || Ok(old.data_dir().join("unlisted").exists()))?;
    old.stop().and_then(|()| old.delete_marker())?;
    start_listening(&[old])?;
    let refusal = edkv(&cluster, &["recover", "--yes", "--timeout=60s"], 1)?;
    assert!(refusal.contains("--rule-out 'a1'"), "{refusal}");
    Ok(())
}

#[test]
fn a_machine_that_boots_with_an_old_disk_tells_a_recovery_of_the_newer_nodes() -> Result<()> {
    let cluster = start(Options { spares_per_zone: 1, ..single() })?;
    let old = cluster.node("a0");
    let path = old.data_dir().join("identity");
    let identity = fs::read(&path)?;
    cluster.add_node("a").and_then(|_| cluster.wait_ready())?;
    cluster.kill_all();
    old.wipe_disk().and_then(|()| old.delete_marker())?;
    fs::create_dir_all(old.data_dir()).and_then(|()| fs::write(path, identity))?;
    start_listening(&[old])?;
    let refusal = edkv(&cluster, &["recover", "--yes", "--empty", "--timeout=60s"], 1)?;
    assert!(refusal.contains("--rule-out 'a1'"), "{refusal}");
    Ok(())
}
