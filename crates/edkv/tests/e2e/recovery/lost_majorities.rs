//! `edkv recover`. `edkv torture` also tests recovery under load and with crashes, and `edkv-sim cluster` interrupts
//! every step.

use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, Result, bail, ensure};
use edkv_cluster::{AdminOp, Placement};
use edkv_lab::{Cluster, Flushes, Node, Options, wait_for, wait_until};
use edkv_server::backup;
use edkv_wire::resp::Reply;
use edkv_wire::status::{LifeStatus, ReplicaStatus};
use edkv_wire::{Receipt, key_for_shard};

use crate::backups::backup_and_inspect::{check_disowned, edkv};
use crate::support::{
    EDKV, Process, Records, Router, address, bulk, holds_within, impatient, led_by_a0, losing, receipt, single, small,
    start,
};

fn wait_for_advice(cluster: &Cluster, advice: &str) -> Result<()> {
    wait_for(advice, || {
        let printed = edkv(cluster, &["status"], "", 6)?;
        let lines: Vec<_> = printed.lines().filter(|line| line.starts_with("Nobody")).collect();
        ensure!(lines.len() == 2 && lines[0].contains("shards 0-5:"), "{printed}");
        ensure!(lines.iter().all(|line| line.contains(advice)) && !printed.contains("no majority"), "{printed}");
        Ok(())
    })
}

pub(crate) fn start_listening(nodes: &[&Node]) -> Result<()> {
    nodes.iter().try_for_each(|node| node.start())?;
    nodes.iter().try_for_each(|node| wait_for("the node to listen", || node.status().map(drop)))
}

/// Restarts three nodes, of which only `a0` keeps its disk.
pub(crate) fn lose_majority(cluster: &Cluster) -> Result<()> {
    let nodes = ["a0", "b0", "c0"].map(|id| cluster.node(id));
    cluster.kill_all();
    nodes[1..].iter().try_for_each(|node| node.wipe_disk())?;
    start_listening(&nodes)
}

fn wipe(nodes: &[&Node]) -> Result<()> {
    nodes.iter().for_each(|node| node.kill());
    nodes.iter().try_for_each(|node| node.wipe_disk())?;
    start_listening(nodes)
}

fn id_line(placement: &Placement) -> String {
    format!("\nid = \"{}\"\n", placement.latest_id())
}

fn meta_group(node: &Node) -> Result<ReplicaStatus> {
    node.status()?.meta_group.context("it has no replica of the meta group")
}

/// The set-aside file of `node` that contains `value`.
fn set_aside(node: &Node, value: &str) -> Result<PathBuf> {
    for path in backup::list(&node.data_dir())? {
        let mut file = backup::Reader::open(&path)?;
        while let Some(chunk) = file.next_chunk()? {
            if chunk.windows(value.len()).any(|bytes| bytes == value.as_bytes()) {
                return Ok(path);
            }
        }
    }
    bail!("{} has not set aside {value:?}", node.id())
}

#[test]
fn a_shard_that_lost_two_disks_goes_on_from_the_third_once_the_operator_agrees() -> Result<()> {
    let cluster = start(small())?;
    let (mut router, name) = (Router::new(&cluster), cluster.file().name.as_str());
    router.save(&Records::small(0..200))?;
    let marks = router.mark_all()?;
    edkv(&cluster, &["backup", "monday"], "", 0)?;
    assert!(edkv(&cluster, &["recover", "--yes"], "", 1)?.contains("no shard has lost its quorum"));
    for source in ["--timeout=5s", "--empty", "--from=monday"] {
        assert!(edkv(&cluster, &["recover", "--yes", "--shard=2", source], "", 1)?.contains("has not lost its quorum"));
    }

    // With c0 gone, whatever is synced next is certainly on a0.
    cluster.node("c0").kill();
    (0..6).try_for_each(|shard| cluster.wait_for_leader(shard).map(drop))?;
    router.save(&Records::small(0..300))?;
    cluster.node("b0").kill();
    wait_for_advice(&cluster, "Start b0 and c0")?;
    assert!(edkv(&cluster, &["recover", "--yes"], "", 1)?.contains("needs 2 of its nodes running"));

    wipe(&[cluster.node("b0"), cluster.node("c0")])?;
    wait_for_advice(&cluster, "half or more of its disks have lost data")?;
    let status = edkv(&cluster, &["status"], "", 6)?;
    assert!(!status.contains("reconnect the missing nodes"), "{status}");
    assert!(edkv(&cluster, &["recover", "--yes", "--empty"], "", 1)?.contains("still has a copy"));
    let warning = edkv(&cluster, &["recover"], "yes", 1)?;
    assert!(warning.contains("EVEN IF IT WAS SYNCED") && warning.contains("b0 (lost data)"), "{warning}");
    wait_for_advice(&cluster, "`edkv recover`")?;

    let printed = edkv(&cluster, &["recover"], name, 0)?;
    assert!(printed.contains("Recovered: shards 0-5 and the meta group"), "{printed}");
    cluster.wait_ready()?;
    cluster.kill_all();
    cluster.nodes().iter().try_for_each(|node| node.start())?;
    router.check(&Records::small(0..300))?;
    check_disowned(&mut router, &marks)?;
    router.save(&Records::small(300..400))?;
    // Epochs are counters, and do not depend on a clock.
    let old_epoch = Receipt::parse(marks[0].1.as_bytes())?.epoch;
    assert!((old_epoch + 1..1_000).contains(&Receipt::parse(router.mark_all()?[0].1.as_bytes())?.epoch));
    wait_until("c0 to have the new id", || Ok(printed.contains(&id_line(&cluster.node("c0").placement()?))))
}

#[test]
fn a_recovery_within_a_lease_of_the_loss_is_not_fooled_by_the_leader() -> Result<()> {
    recover_at_once(start(losing())?)
}

/// The meta group keeps a longer lease than the setting. The shards have had two old leases to take the new one.
#[test]
fn a_recovery_within_the_meta_groups_own_lease_of_the_loss_is_not_fooled_by_its_leader() -> Result<()> {
    let mut options = losing();
    options.timing.lease = std::time::Duration::from_secs(2);
    let cluster = start(options)?;
    edkv(&cluster, &["config", "set", "timing.lease", "500ms"], "", 0)?;
    std::thread::sleep(std::time::Duration::from_secs(4));
    recover_at_once(cluster)
}

/// The leaders go on serving under the long lease, which no node reports.
#[test]
fn a_recovery_just_after_a_long_lease_was_lowered_does_not_say_that_all_is_well() -> Result<()> {
    let cluster = start(led_by_a0())?;
    edkv(&cluster, &["config", "set", "timing.lease", "60s", "--timeout=60s"], "", 0)?;
    std::thread::sleep(std::time::Duration::from_secs(2));
    edkv(&cluster, &["config", "set", "timing.lease", "1500ms", "--timeout=60s"], "", 0)?;
    cluster.node("c0").kill();
    wipe(&[cluster.node("b0")])?;
    // On a busy machine the lease may be over by now, or never have begun.
    let output = cluster.tool(&["recover", "--yes", "--wait=5s"])?.output()?;
    let printed = String::from_utf8([output.stdout, output.stderr].concat())?;
    let is_recovered = printed.contains("Recovered: shards 0-5 and the meta group");
    assert!(is_recovered || (!output.status.success() && !printed.contains("no shard has lost")), "{printed}");
    Ok(())
}

/// Until they reach each other, replicas that all answer cannot know whether they can elect a leader.
#[test]
fn a_recovery_does_not_say_that_all_is_well_while_no_shard_has_a_leader() -> Result<()> {
    let cluster = start(small())?;
    ["a0", "b0"].into_iter().for_each(|node| cluster.change_network(|network| network.isolate(&[node])));
    wait_for_advice(&cluster, "enough replicas are running")?;
    let printed = edkv(&cluster, &["recover", "--yes", "--timeout=60s", "--wait=1s"], "", 1)?;
    assert!(printed.contains("no quorum could be confirmed for shards 0-5 and the meta group"), "{printed}");
    Ok(())
}

/// As behind a tunnel or a port mapping: b0 and c0 listen at the spares' addresses, and nothing answers at their own.
#[test]
fn a_recovery_confirms_a_quorum_at_the_addresses_that_it_was_given() -> Result<()> {
    let cluster = start(Options { spares_per_zone: 1, ..small() })?;
    let [a0, b1, c1] = ["a0", "b1", "c1"].map(|id| address(&cluster, id));
    for (node, listen) in [(cluster.node("b0"), &b1), (cluster.node("c0"), &c1)] {
        let mut serve = Command::new(EDKV);
        serve.args(["serve", "--threads", "1", "--node", node.id(), "--cluster"]).arg(cluster.file_path());
        serve.arg("--data").arg(node.data_dir()).arg("--runtime-dir").arg(node.runtime_dir());
        serve.args(["--listen-client", listen, "--listen-peer", &node.addresses().listen_peer.to_string()]);
        node.kill();
        node.start_stand_in(&mut serve)?;
    }
    wait_for("the command to find every quorum", || {
        let printed = edkv(&cluster, &["recover", "--wait=5s", &format!("--addr={a0},{b1},{c1}")], "", 1)?;
        ensure!(printed.contains("no shard has lost its quorum"), "{printed}");
        Ok(())
    })
}

#[test]
fn the_loss_that_a_sync_reports_after_a_recovery_names_a_recovery() -> Result<()> {
    let cluster = start(small())?;
    cluster.kill_all();
    wipe(&[cluster.node("b0"), cluster.node("c0")])?;
    start_listening(&[cluster.node("a0")])?;
    edkv(&cluster, &["recover", "--yes", "--timeout=60s"], "", 0)?;
    let Reply::Error(error) = Router::new(&cluster).call(&["ED.SYNC", "trip", "WHOLE"])? else {
        bail!("the sync succeeded")
    };
    assert!(error.to_string().starts_with("LOST") && error.to_string().contains("a recovery"), "{error}");
    Ok(())
}

fn recover_at_once(cluster: Cluster) -> Result<()> {
    let (mut router, records) = (Router::new(&cluster), Records::small(0..50));
    router.save(&records)?;
    let has_caught_up = |node: &Node| Ok(node.status()?.replicas.iter().map(|it| it.keys).sum::<u64>() == 50);
    wait_until("a0 to hold every key", || has_caught_up(cluster.node("a0")))?;
    cluster.node("c0").kill();
    wipe(&[cluster.node("b0")])?;
    let printed = edkv(&cluster, &["recover", "--yes", "--give-up=c0"], "", 0)?;
    assert!(printed.contains("Recovered: shards 0-5 and the meta group"), "{printed}");
    router.check(&records)
}

#[test]
fn three_nodes_of_five_are_enough() -> Result<()> {
    let cluster = start(Options { replicas: 5, ..small() })?;
    let (mut router, records) = (Router::new(&cluster), Records::small(0..50));
    let [a0, b0, c0, d0, e0] = ["a0", "b0", "c0", "d0", "e0"].map(|id| cluster.node(id));
    [d0, e0].iter().for_each(|node| node.kill());
    router.save(&records)?;
    a0.kill();
    wipe(&[b0, c0])?;
    start_listening(&[a0])?;
    edkv(&cluster, &["recover", "--yes", "--give-up=d0,e0"], "", 0)?;
    router.check(&records)?;
    router.save(&Records::small(50..100))?;
    start_listening(&[d0, e0])?;
    cluster.wait_ready()
}

/// Is refused a recovery from `c0`, while `a0` is down with the only copy of the synced key `fare`. Returns that put's receipt.
fn try_to_recover_while_the_best_disk_is_down(cluster: &Cluster) -> Result<String> {
    let (mut router, [b0, c0]) = (Router::new(cluster), ["b0", "c0"].map(|id| cluster.node(id)));
    router.save(&Records::small(0..50))?;
    c0.kill();
    let only_on_two = receipt(&router.call(&["ED.SET", "fare", "1250 cents", "DURABLE"])?)?;
    // The next flush records that the put has committed.
    router.call(&["ED.SET", "{fare}:tip", "100", "DURABLE"])?;
    cluster.kill_all();
    b0.wipe_disk()?;
    start_listening(&[b0, c0])?;
    wait_for_advice(cluster, "Start a0")?;
    let refusal = edkv(cluster, &["recover", "--yes"], "", 1)?;
    assert!(refusal.contains("shards 0-5 and the meta group") && refusal.contains("--give-up 'a0'"), "{refusal}");
    Ok(only_on_two)
}

#[test]
fn a_recovery_keeps_a_synced_put_whose_disk_was_only_down() {
    let cluster = start(led_by_a0()).unwrap();
    try_to_recover_while_the_best_disk_is_down(&cluster).unwrap();
    cluster.node("a0").start().and_then(|()| cluster.wait_ready()).unwrap();
    let fare = Router::new(&cluster).call(&["GET", "fare"]).unwrap();
    assert_eq!(fare, bulk("1250 cents"), "the synced put is only set aside");
}

#[test]
fn a_replica_that_returns_after_a_recovery_confirms_nothing_and_its_keys_are_set_aside() -> Result<()> {
    let cluster = start(led_by_a0())?;
    let (mut router, [a0, b0, c0]) = (Router::new(&cluster), ["a0", "b0", "c0"].map(|id| cluster.node(id)));
    let only_on_two = try_to_recover_while_the_best_disk_is_down(&cluster)?;
    assert!(edkv(&cluster, &["recover", "--yes", "--give-up=a0"], "", 0)?.contains("a0 (down)"));
    assert_eq!(router.call(&["GET", "fare"])?, Reply::Nil);
    let marks = router.mark_all()?;

    cluster.change_network(|network| network.isolate(&["a0"]));
    a0.start()?;
    let verdict = wait_for("a0 to listen", || impatient(a0)?.call(&["ED.FATE", "fare", &only_on_two]))?;
    assert!(matches!(&verdict, Reply::Error(error) if error.is_refusal()), "{verdict:?}");
    cluster.heal();
    cluster.wait_ready()?;
    router.sync_from(&marks)?;
    assert_eq!(router.call(&["GET", "fare"])?, Reply::Nil);

    // That file is a backup like any other.
    let from = format!("--from={}", set_aside(a0, "1250 cents")?.display());
    let shard = format!("--shards={}", Receipt::parse(only_on_two.as_bytes())?.shard);
    wipe(&[b0, c0])?;
    wait_until("a0's lease to run out", || Ok(a0.serving()?.is_empty()))?;
    edkv(&cluster, &["recover", "--yes", &shard, &from], "", 0)?;
    assert_eq!(router.call(&["GET", "fare"])?, bulk("1250 cents"));
    Ok(())
}

#[test]
fn a_shard_that_lost_every_copy_stays_down_until_the_operator_chooses_what_it_holds() -> Result<()> {
    let cluster = start(Options { nodes_per_zone: 2, ..small() })?;
    let (mut router, victims) = (Router::new(&cluster), cluster.replicas(0).collect::<Vec<_>>());
    let (key, large) = (key_for_shard(0, 6), Records::large(1));
    router.save(&large)?;
    router.call(&["ED.SET", &key, "early", "DURABLE"])?;
    edkv(&cluster, &["backup", "monday"], "", 0)?;

    for (source, expected) in [("--from=monday", bulk("early")), ("--empty", Reply::Nil)] {
        let mark = receipt(&router.call(&["ED.SET", &key, "late", "DURABLE"])?)?;
        wipe(&victims)?;
        wait_for("the advice to choose", || {
            let printed = edkv(&cluster, &["status"], "", 6)?;
            ensure!(printed.contains("`edkv recover --from BACKUP`, or `--empty`"), "{printed}");
            Ok(())
        })?;
        assert!(edkv(&cluster, &["recover", "--yes"], "", 1)?.contains("no running node has a copy of shard"));
        assert!(cluster.leader(0).is_none());

        edkv(&cluster, &["recover", "--yes", source], "", 0)?;
        cluster.wait_ready()?;
        assert_eq!(router.call(&["GET", &key])?, expected);
        check_disowned(&mut router, &[(key.clone(), mark)])?;
        if expected != Reply::Nil {
            router.check(&large)?;
        }
    }
    Ok(())
}

#[test]
fn a_backup_replaces_the_keys_of_a_named_shard_only_once_they_are_set_aside() -> Result<()> {
    let cluster = start(small())?;
    let (mut router, [a0, b0, c0]) = (Router::new(&cluster), ["a0", "b0", "c0"].map(|id| cluster.node(id)));
    let key = key_for_shard(0, 6);
    router.call(&["ED.SET", &key, "early", "DURABLE"])?;
    edkv(&cluster, &["backup", "monday"], "", 0)?;
    c0.kill();
    wait_for("a durable put", || receipt(&router.call(&["ED.SET", &key, "the only copy", "DURABLE"])?))?;
    cluster.kill_all();
    a0.delete_marker()?;
    start_listening(&[a0, b0])?;

    let restore = ["recover", "--yes", "--give-up=c0", "--shards=0", "--from=monday"];
    let (path, aside) = (cluster.dir().join("monday/shard-00000.backup"), cluster.dir().join("whole"));
    std::fs::copy(&path, &aside)?;
    std::fs::File::options().write(true).open(&path)?.set_len(aside.metadata()?.len() - 1)?;
    assert!(edkv(&cluster, &restore, "", 1)?.contains("cut short"));
    std::fs::remove_file(&path)?;
    assert!(edkv(&cluster, &restore, "", 1)?.contains("does not hold shard 0"));
    std::fs::rename(aside, path)?;
    let other = start(Options { shards: 2, ..single() })?;
    edkv(&other, &["backup", &cluster.dir().join("foreign").to_string_lossy()], "", 0)?;
    let refusal = edkv(&cluster, &["recover", "--yes", "--shards=0", "--from=foreign"], "", 1)?;
    assert!(refusal.contains("the backup is of 2 shards"), "{refusal}");

    assert!(edkv(&cluster, &restore, "", 0)?.contains("(HAS 1 KEYS)"));
    assert_eq!(router.call(&["GET", &key])?, bulk("early"));
    [a0, b0].iter().try_for_each(|node| set_aside(node, "the only copy").map(drop))
}

/// `a0` has the longest log of the meta group, but has rebooted, so `a0` and `b0` are not a quorum. `c0` is down.
fn stuck_on_a0_and_b0() -> Result<Cluster> {
    let cluster = start(led_by_a0())?;
    Router::new(&cluster).save(&Records::small(0..50))?;
    cluster.node("b0").kill();
    cluster.admin(&AdminOp::Pace(3))?;
    cluster.kill_all();
    cluster.node("a0").delete_marker()?;
    start_listening(&[cluster.node("a0"), cluster.node("b0")])?;
    Ok(cluster)
}

#[test]
fn a_recovery_outlasts_a_restart_of_a_seeded_node_that_had_rebooted() -> Result<()> {
    let cluster = stuck_on_a0_and_b0()?;
    let [a0, b0] = ["a0", "b0"].map(|id| cluster.node(id));
    b0.kill();
    b0.delete_marker()?;
    start_listening(&[b0])?;
    cluster.change_network(|network| network.isolate(&["a0"]));
    let mut recovery =
        Process(cluster.tool(&["recover", "--yes", "--give-up=c0", "--wait=30s", "--timeout=60s"])?.spawn()?);
    wait_until("the new history to begin", || Ok(meta_group(a0)?.is_recovered && meta_group(b0)?.is_recovered))?;
    b0.kill();
    start_listening(&[b0])?;
    cluster.heal();
    assert!(recovery.wait_for_exit()?.success());
    Router::new(&cluster).check(&Records::small(0..50))
}

/// The command is interrupted as soon as a0 and b0 are in a new cluster. Then a0 is lost, and c0 returns in the old one.
#[test]
fn a_refounding_that_is_interrupted_is_finished_by_the_next_run_whichever_nodes_are_left() -> Result<()> {
    let cluster = stuck_on_a0_and_b0()?;
    let [a0, b0, c0] = ["a0", "b0", "c0"].map(|id| cluster.node(id));
    cluster.change_network(|network| network.isolate(&["a0"]));
    let printed = edkv(&cluster, &["recover", "--yes", "--give-up=c0", "--wait=0s"], "", 5)?;
    assert!(printed.contains("recovery of the meta group is pending") && printed.contains("again"), "{printed}");

    cluster.kill_all();
    start_listening(&[b0, c0])?;
    edkv(&cluster, &["recover", "--yes", "--give-up=a0", "--timeout=60s"], "", 0)?;
    let (mut router, records) = (Router::new(&cluster), Records::small(0..100));
    router.check(&Records::small(0..50)).and_then(|()| router.save(&records))?;
    cluster.admin(&AdminOp::Pace(4))?;
    cluster.heal();
    a0.start()?;
    cluster.wait_ready()?;
    wait_for("the cluster to be healthy", || edkv(&cluster, &["status"], "", 0))?;
    router.check(&records)
}

/// The first run gives up just before its recovery takes effect, so only the second can give the operator the id.
#[test]
fn a_run_that_finds_a_pending_recovery_finished_gives_its_id() -> Result<()> {
    let (cluster, shard, ids) = with_one_stuck_shard()?;
    cluster.change_network(|network| network.partition(&ids[0], &ids[1]));
    let printed = edkv(&cluster, &["recover", "--yes", "--timeout=60s", "--wait=0s", "--give-up", &ids[2]], "", 5)?;
    assert!(printed.contains("does not serve yet") && !printed.contains("id = "), "{printed}");
    cluster.heal();
    let placement = cluster.wait_for_leader(shard)?.placement()?;
    cluster.nodes().iter().try_for_each(Node::start)?;
    cluster.wait_ready()?;

    let printed = edkv(&cluster, &["recover", "--yes", "--timeout=60s"], "", 1)?;
    assert!(printed.contains("no shard has lost its quorum") && printed.contains(&id_line(&placement)), "{printed}");
    let named = format!("--cluster-id={}", placement.latest_id());
    assert!(!edkv(&cluster, &["recover", "--yes", "--timeout=60s", &named], "", 1)?.contains("id = "));
    Ok(())
}

/// The meta group works, and a shard on other nodes has lost its quorum. Returns the shard, and its nodes. Two have
/// rebooted, and the third is down.
fn with_one_stuck_shard() -> Result<(Cluster, u32, [String; 3])> {
    let cluster = start(Options { nodes_per_zone: 2, ..small() })?;
    Router::new(&cluster).save(&Records::small(0..50))?;
    let placement = cluster.placement();
    let is_apart = |&shard: &u32| placement.group(shard).holders().all(|node| !placement.meta_group.is_held_by(node));
    let shard = placement.slots.shards().find(is_apart).context("every shard shares a node with the meta group")?;
    let nodes = Vec::from_iter(cluster.replicas(shard));
    nodes.iter().for_each(|node| node.kill());
    nodes[..2].iter().try_for_each(|node| node.delete_marker())?;
    start_listening(&nodes[..2])?;
    let ids = [0, 1, 2].map(|place| nodes[place].id().to_owned());
    Ok((cluster, shard, ids))
}

#[test]
fn a_recovery_goes_no_further_than_a_close_that_is_not_on_disk_and_shows_as_pending_until_it_is_run_again() -> Result<()>
{
    let (cluster, shard, ids) = with_one_stuck_shard()?;
    let [one, other, _] = ids.each_ref().map(|id| cluster.node(id));
    let replica = || one.status()?.replicas.into_iter().find(|it| it.shard == shard).context("it has no replica");
    let (old_history, only) = (replica()?.history, format!("--shards={shard}"));
    other.set_flushes(Flushes::Hung)?;
    let printed = edkv(&cluster, &["recover", "--yes", "--timeout=2s", &only, "--give-up", &ids[2]], "", 5)?;
    assert!(printed.contains("needs 2 of its nodes") && printed.contains("is pending"), "{printed}");
    other.set_flushes(Flushes::Normal)?;

    // With every node back, the shard would have a quorum. It stays closed, even through a restart.
    cluster.kill_all();
    start_listening(&Vec::from_iter(cluster.nodes()))?;
    wait_for("the status to say so", || {
        let printed = edkv(&cluster, &["status"], "", 6)?;
        ensure!(printed.contains(&format!("A recovery of shard {shard} is pending")), "{printed}");
        Ok(())
    })?;
    assert_eq!((replica()?.history, replica()?.life), (old_history, LifeStatus::Closed));

    let first_id = cluster.current_placement()?.cluster_id;
    let printed = edkv(&cluster, &["recover", "--yes", "--timeout=60s"], "", 0)?;
    cluster.wait_ready()?;
    let placement = cluster.current_placement()?;
    assert!(printed.contains(&id_line(&placement)) && placement.cluster_id == first_id, "{printed}");
    Router::new(&cluster).check(&Records::small(0..50))
}

#[test]
#[should_panic(expected = "known issue: the shard stays closed")]
fn a_shard_whose_recovery_was_abandoned_serves_once_all_its_nodes_are_back() {
    let (cluster, shard, ids) = with_one_stuck_shard().unwrap();
    let [_, hung, down] = ids.each_ref().map(|id| cluster.node(id));
    hung.set_flushes(Flushes::Hung).unwrap();
    edkv(&cluster, &["recover", "--yes", "--timeout=2s", "--give-up", down.id()], "", 5).unwrap();
    hung.set_flushes(Flushes::Normal).and_then(|()| start_listening(&[down])).unwrap();
    assert!(holds_within(5, || Ok(cluster.leader(shard).is_some())), "known issue: the shard stays closed");
}

#[test]
fn a_recovery_only_admits_an_empty_node_that_completes_a_quorum() -> Result<()> {
    let cluster = start(small())?;
    let (mut router, records) = (Router::new(&cluster), Records::small(0..50));
    edkv(&cluster, &["config", "set", "write_off_after", "2s", "--timeout=60s"], "", 0)?;
    cluster.node("c0").kill();
    wait_until("the write-off", || {
        let status = cluster.node("a0").status()?;
        Ok(status.replicas.iter().chain(&status.meta_group).all(|it| it.written_off == ["c0"]))
    })?;
    router.save(&records)?;
    wipe(&[cluster.node("b0")])?;
    assert!(edkv(&cluster, &["recover", "--yes", "--timeout=60s"], "", 0)?.contains("none will change"));
    router.check(&records)
}

#[test]
fn a_silent_node_does_not_use_up_a_recoverys_patience() -> Result<()> {
    let cluster = start(small())?;
    cluster.node("a0").pause();
    let printed = edkv(&cluster, &["recover", "--yes", "--timeout", "1s"], "", 1)?;
    assert!(printed.contains("no shard has lost its quorum"), "{printed}");
    Ok(())
}

/// A leader that no other replica could replace stays leader for ten leases after its last follower has gone.
#[test]
fn a_recovery_waits_for_a_leader_that_has_lost_its_quorum_to_step_down() -> Result<()> {
    let cluster = start(led_by_a0())?;
    let (mut router, records) = (Router::new(&cluster), Records::small(0..50));
    let [a0, b0, c0] = ["a0", "b0", "c0"].map(|id| cluster.node(id));
    router.save(&records)?;
    c0.kill();
    std::thread::sleep(small().timing.lease * 2);
    wipe(&[b0])?;
    wait_until("a0's lease to run out", || Ok(a0.serving()?.is_empty()))?;

    edkv(&cluster, &["recover", "--yes", "--give-up=c0"], "", 0)?;
    assert_eq!(a0.serving()?.len(), cluster.file().shards as usize);
    router.check(&records)
}

/// Shard 0 is moving from its leader `a0` to `a1`, which `a0` cannot reach.
fn with_a_stalled_move() -> Result<Cluster> {
    let cluster = start(Options { spares_per_zone: 1, ..small() })?;
    wait_until("a0 to lead", || Ok(cluster.node("a0").serving()?.contains(&0)))?;
    cluster.change_network(|network| network.partition("a0", "a1"));
    cluster.admin(&AdminOp::Add(cluster.node("a1").entry()))?;
    let has_heard = |node: &Node| node.placement().is_ok_and(|placement| placement.shards[0].is_moving());
    let new = cluster.start_spare("a")?;
    wait_until("the move to begin", || Ok(cluster.nodes().iter().chain([new]).all(has_heard)))?;
    Ok(cluster)
}

pub(crate) fn confirms_a_put(node: &Node, shard: u32) -> bool {
    let reply = node.connect().and_then(|mut it| it.call(&["ED.SET", &key_for_shard(shard, 6), "1", "DURABLE"]));
    reply.is_ok_and(|reply| receipt(&reply).is_ok())
}

/// Otherwise `b0` and `c0` would keep confirming puts, all of which the new history would later erase.
#[test]
fn the_two_ends_of_a_move_do_not_begin_a_new_history_while_the_old_one_has_a_majority() -> Result<()> {
    let cluster = with_a_stalled_move()?;
    edkv(&cluster, &["backup", "monday", "--timeout=60s"], "", 0)?;
    ["b0", "c0"].iter().for_each(|id| cluster.node(id).kill());
    cluster.heal();
    wait_until("a0 to give up", || Ok(cluster.node("a0").status()?.replicas[0].leader.is_none()))?;

    for source in ["--timeout=5s", "--from=monday"] {
        let refusal = edkv(&cluster, &["recover", "--yes", "--shards=0", source], "", 1)?;
        assert!(refusal.contains("needs 3 of its nodes running, and has 2"), "{refusal}");
    }
    Ok(())
}

/// The command reaches all four nodes, but the nodes do not all reach each other.
#[test]
fn a_backup_is_refused_while_two_nodes_of_a_move_are_cut_off_and_the_other_two_are_a_majority() -> Result<()> {
    let cluster = with_a_stalled_move()?;
    edkv(&cluster, &["backup", "monday", "--timeout=60s"], "", 0)?;
    let mut router = Router::new(&cluster);
    cluster.change_network(|network| network.isolate(&["a1", "b0"]));
    let printed = edkv(&cluster, &["recover", "--yes", "--shards=0", "--from=monday"], "", 1)?;
    assert!(printed.contains("has not lost its quorum"), "{printed}");
    wait_until("the old history to confirm a put", || Ok(cluster.nodes().iter().any(|it| confirms_a_put(it, 0))))?;
    cluster.heal();
    cluster.wait_ready()?;
    assert_eq!(router.call(&["GET", &key_for_shard(0, 6)])?, bulk("1"));
    Ok(())
}

/// The command reaches three of the four nodes, of which only two reach each other. `c0` returns after the command.
#[test]
#[ignore = "cargo xtask slow"]
fn a_recovery_does_not_serve_on_two_nodes_of_a_move() -> Result<()> {
    let cluster = with_a_stalled_move()?;
    let [a0, a1, b0, c0] = ["a0", "a1", "b0", "c0"].map(|id| cluster.node(id));
    let (mut router, key) = (Router::new(&cluster), key_for_shard(0, 6));
    // With b0 down, a0's log grows longer than b0's. A reboot then leaves a0 unverified, so the two are not a quorum.
    b0.kill();
    wait_for("a durable put", || receipt(&router.call(&["ED.SET", &key, "1250", "DURABLE"])?))?;
    cluster.kill_all();
    a0.delete_marker()?;
    cluster.change_network(|network| network.isolate(&["a1"]));
    start_listening(&[a0, a1, b0])?;
    edkv(&cluster, &["recover", "--yes", "--give-up=c0", "--shards=0", "--wait=5s"], "", 5)?;

    // The new history has a1, b0 and c0 as its voters, so a0 and b0 are no quorum of either history.
    wait_until("the new history to spread", || Ok(b0.status()?.replicas[0].is_recovered))?;
    // A replica that has just started cannot vote until a lease has passed.
    std::thread::sleep(small().timing.lease * 3);
    assert!(![a0, a1, b0].iter().any(|node| confirms_a_put(node, 0)));
    cluster.heal();
    c0.start()?;
    cluster.wait_ready()?;
    assert_eq!(router.call(&["GET", &key])?, bulk("1250"));
    Ok(())
}

/// A sole replica needs no other vote. If the backup were restored at the move's target, both the source and the target
/// would serve.
#[test]
fn a_backup_is_refused_for_a_lone_replica_that_serves_while_it_moves() -> Result<()> {
    let cluster = start(Options { spares_per_zone: 2, ..single() })?;
    cluster.add_node("a")?;
    cluster.wait_ready()?;
    edkv(&cluster, &["backup", "monday"], "", 0)?;
    cluster.change_network(|network| network.partition("a0", "a2"));
    let (old, new) = (cluster.node("a0"), cluster.add_node("a")?);
    let shard = wait_for("a move to stall", || {
        let placement = old.placement()?;
        old.serving()?.into_iter().find(|&shard| placement.group(shard).is_moving()).context("none has")
    })?;

    let restore = ["recover", "--yes", "--from=monday", &format!("--shards={shard}")];
    assert!(edkv(&cluster, &restore, "", 1)?.contains("has not lost its quorum"));
    assert_eq!((confirms_a_put(old, shard), confirms_a_put(new, shard)), (true, false));
    cluster.heal();
    cluster.wait_ready()
}

#[test]
fn a_recovery_does_not_wait_for_a_node_that_a_shard_is_leaving_or_that_is_down() -> Result<()> {
    let cluster = with_a_stalled_move()?;
    let (mut router, records) = (Router::new(&cluster), Records::small(0..100));
    cluster.node("a1").kill();
    cluster.node("c0").kill();
    router.save(&records)?;
    wipe(&[cluster.node("b0"), cluster.node("c0")])?;
    edkv(&cluster, &["recover", "--yes", "--give-up=a1", "--wait=1h"], "", 0)?;
    router.check(&records)
}

#[test]
fn a_node_that_the_old_meta_group_had_removed_goes_on_once_the_cluster_is_recovered_from_it() -> Result<()> {
    let cluster = start(Options { spares_per_zone: 1, ..small() })?;
    let [a0, b0, c0] = ["a0", "b0", "c0"].map(|id| cluster.node(id));
    a0.kill();
    cluster.admin(&AdminOp::Replace { old: "a0".to_owned(), new: cluster.start_spare("a")?.entry() })?;
    wait_until("c0 to hear of the removal", || Ok(c0.placement()?.has_removed("a0")))?;
    let has_saved = || Ok(std::fs::read_to_string(c0.data_dir().join("cluster_meta"))?.contains(r#""removed":[{"#));
    wait_until("c0 to save that", has_saved)?;
    cluster.kill_all();
    b0.wipe_disk()?;
    start_listening(&[a0, b0])?;
    edkv(&cluster, &["recover", "--yes", "--give-up=c0", "--rule-out=a1"], "", 0)?;

    b0.kill();
    start_listening(&[c0])?;
    wait_until("c0 to refuse a0", || Ok(a0.log().contains("is of the cluster with id")))?;
    b0.start()?;
    // c0 knows what the new cluster lacks, so only an operator can move it there.
    let refusal = wait_for("a refusal", || edkv(&cluster, &["recover", "--yes"], "", 1))?;
    assert!(refusal.contains("several clusters"), "{refusal}");
    edkv(&cluster, &["recover", "--yes", &format!("--cluster-id={}", a0.placement()?.latest_id())], "", 0)?;
    wait_for("the cluster to be healthy", || edkv(&cluster, &["status"], "", 0)).map(drop)
}

/// Only one node still knows that the shards have moved, and that node has lost its log too.
#[test]
fn a_shard_that_has_moved_and_then_lost_every_disk_can_be_recovered() -> Result<()> {
    let cluster = start(Options { spares_per_zone: 1, ..small() })?;
    let [a0, a1, b0, c0] = ["a0", "a1", "b0", "c0"].map(|id| cluster.node(id));
    cluster.admin(&AdminOp::Replace { old: "a0".to_owned(), new: cluster.start_spare("a")?.entry() })?;
    a0.wait_for_exit()?;
    cluster.admin(&AdminOp::Home { shards: (0..6).collect(), zone: "b".to_owned() })?;
    cluster.wait_ready()?;

    cluster.kill_all();
    let cluster_meta = std::fs::read(a1.data_dir().join("cluster_meta"))?;
    [a1, b0, c0].iter().try_for_each(|node| node.wipe_disk())?;
    std::fs::create_dir_all(a1.data_dir())
        .and_then(|()| std::fs::write(a1.data_dir().join("cluster_meta"), cluster_meta))?;
    start_listening(&[b0, c0, a1])?;
    let through_a1 = format!("--addr={}", a1.addresses().client);
    let status = edkv(&cluster, &["status", &through_a1], "", 6)?;
    assert!(status.contains("shards 0-5: no running node has a copy") && !status.contains("elect"), "{status}");
    let printed = edkv(&cluster, &["recover", "--yes", "--empty", &through_a1], "", 0)?;
    assert!(
        printed.contains("ALL IS LOST") && printed.contains("Recovered: shards 0-5 and the meta group"),
        "{printed}"
    );
    cluster.wait_ready()
}
