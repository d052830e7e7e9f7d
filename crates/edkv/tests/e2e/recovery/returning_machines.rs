//! Machines that return after the cluster has gone on without them, and that are a quorum by themselves.

use std::fs;
use std::path::PathBuf;
use std::process::Stdio;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use edkv_client::{Client, Put};
use edkv_cluster::{AdminOp, ClusterId};
use edkv_lab::{Cluster, Node, Options, PATIENCE, wait_for, wait_until};
use edkv_wire::key_for_shard;
use edkv_wire::resp::Reply;
use edkv_wire::status::LifeStatus;

use crate::placement::settings::{at_addresses_of, restart_with};
use crate::recovery::cluster_identity::{delete_member_files, member_files};
use crate::recovery::lost_majorities::{confirms_a_put, lose_majority, start_listening};
use crate::support::{Process, Records, Router, address, bulk, holds_within, impatient, single, small, start};
use crate::tools::init::{edkv, start_empty};

fn ever_confirm_a_put(nodes: &[&Node]) -> bool {
    wait_until("a durable put", || Ok(nodes.iter().any(|node| confirms_a_put(node, 0)))).is_ok()
}

/// The copy of the member file that outlasts a reboot. The machines of a test share its directory.
pub(super) fn lasting_member_file(cluster: &Cluster, node: &Node) -> Result<PathBuf> {
    let in_memory = member_files(&node.runtime_dir())?.pop().context("the node has no member file")?;
    Ok(cluster.dir().join(in_memory.strip_prefix(node.runtime_dir())?))
}

/// The shards have moved from `a0`, which was down, to `a1`. Now only `a0` and an empty `c0` run, cut off from the rest.
fn with_a1_in_no_placement(is_c0_new: bool) -> Result<Cluster> {
    let cluster = start(Options { spares_per_zone: 1, ..small() })?;
    let [a0, a1, b0, c0] = ["a0", "a1", "b0", "c0"].map(|id| cluster.node(id));
    a0.kill();
    cluster.admin(&AdminOp::Replace { old: "a0".to_owned(), new: cluster.start_spare("a")?.entry() })?;
    wait_until("a1 to take over", || Ok(b0.placement()?.has_removed("a0") && a1.status()?.ready))?;
    c0.kill();
    ensure!(ever_confirm_a_put(&[a1, b0]), "a1 and b0 are no quorum");
    cluster.kill_all();
    c0.wipe_disk()?;
    if is_c0_new {
        fs::remove_file(lasting_member_file(&cluster, c0)?)?;
        c0.delete_marker()?;
    }
    for (one, other) in [("a0", "a1"), ("a0", "b0"), ("c0", "a1"), ("c0", "b0")] {
        cluster.change_network(|network| network.partition(one, other));
    }
    start_listening(&[a0, c0])?;
    Ok(cluster)
}

/// Recovers the cluster, and returns its new id.
pub(super) fn recover(cluster: &Cluster) -> Result<ClusterId> {
    recover_with(cluster, &[])
}

pub(super) fn recover_with(cluster: &Cluster, flags: &[&str]) -> Result<ClusterId> {
    let printed = edkv(cluster, &[&["recover", "--yes", "--timeout=60s"], flags].concat(), 0)?;
    let line = printed.lines().find_map(|line| line.strip_prefix("id = ")).context("it printed no id")?;
    Ok(line.trim_matches('"').parse()?)
}

/// Whether any of `nodes` confirms a put of a client that names `id`.
fn confirm_a_put_for(cluster: &Cluster, nodes: &[&Node], id: ClusterId) -> Result<bool> {
    let seeds = Vec::from_iter(nodes.iter().map(|node| node.addresses().client.to_string())).join(",");
    let mut put = cluster.tool(&["put", &key_for_shard(0, 6), "1", "--durable", "--timeout=2s"])?;
    Ok(put.env("EDKV_ADDR", seeds).env("EDKV_CLUSTER_ID", id.to_string()).output()?.status.success())
}

/// Restarts `nodes` with `id` in their cluster files.
pub(super) fn restart_with_id(cluster: &Cluster, nodes: &[&Node], id: ClusterId) -> Result<()> {
    fs::write(cluster.file_path(), format!("id = \"{id}\"\n{}", cluster.file().to_toml()))?;
    nodes.iter().for_each(|node| node.kill());
    start_listening(nodes)
}

/// Checks that `nodes`, which are a quorum of an old history, confirm nothing once the id is named.
fn check_that_the_id_stops(cluster: &Cluster, nodes: &[&Node], id: ClusterId) -> Result<()> {
    ensure!(ever_confirm_a_put(nodes), "nothing can have told them of the recovery");
    ensure!(
        !confirm_a_put_for(cluster, nodes, id)?,
        "the old history confirms a put of a client that names the new id"
    );
    restart_with_id(cluster, nodes, id)?;
    std::thread::sleep(small().timing.lease * 5);
    for node in nodes {
        let status = node.status()?;
        let is_waiting = status.replicas.iter().chain(&status.meta_group).all(|it| it.life == LifeStatus::Waiting);
        ensure!(is_waiting && !status.ready && !confirms_a_put(node, 0), "{status:?}");
    }
    Ok(())
}

#[test]
fn a_node_that_a_recovery_has_never_heard_of_confirms_nothing_once_the_new_id_is_named() -> Result<()> {
    for is_c0_new in [false, true] {
        let cluster = with_a1_in_no_placement(is_c0_new)?;
        // Unless it is a new machine, c0 remembers a1, and the operator wrongly rules that out.
        let flags: &[&str] = if is_c0_new { &["--give-up=b0"] } else { &["--give-up=b0", "--rule-out=a1"] };
        let (id, old_quorum) = (recover_with(&cluster, flags)?, ["a1", "b0"].map(|id| cluster.node(id)));
        assert!(confirm_a_put_for(&cluster, &[cluster.node("a0")], id)?);
        start_listening(&old_quorum)?;
        ensure!(ever_confirm_a_put(&old_quorum) && !confirm_a_put_for(&cluster, &old_quorum, id)?);
        restart_with_id(&cluster, &[cluster.node("b0")], id)?;
        wait_until("a1 to lose its quorum", || Ok(old_quorum[0].serving()?.is_empty()))?;
        std::thread::sleep(small().timing.lease * 5);
        assert!(!old_quorum.iter().any(|node| confirms_a_put(node, 0)));
    }
    Ok(())
}

#[test]
fn a_node_that_a_recovery_has_never_heard_of_keeps_no_old_history_alive() -> Result<()> {
    let cluster = with_a1_in_no_placement(true)?;
    let refusal = edkv(&cluster, &["recover", "--yes", "--timeout=60s"], 1)?;
    assert!(refusal.contains("--give-up 'b0'"), "{refusal}");
    let [old_quorum, others] = [["a1", "b0"], ["a0", "c0"]].map(|ids| ids.map(|id| cluster.node(id)));
    start_listening(&old_quorum)?;
    assert!(ever_confirm_a_put(&old_quorum) && !others.iter().any(|node| confirms_a_put(node, 0)));
    assert!(others[0].placement()?.foundings.is_empty());
    Ok(())
}

/// Checks that a recovery refuses because of `a1`, which may be a quorum with `b0`.
fn assert_that_a_recovery_counts_a1(cluster: &Cluster) {
    let output = cluster.tool(&["recover", "--yes", "--timeout=60s", "--give-up=b0"]).unwrap().output().unwrap();
    assert!(!output.status.success(), "known issue: the recovery goes ahead");
    assert!(String::from_utf8_lossy(&output.stderr).contains("a1"), "{output:?}");
}

#[test]
fn a_machine_that_has_lost_its_disk_still_tells_a_recovery_of_the_nodes_that_it_knew() {
    assert_that_a_recovery_counts_a1(&with_a1_in_no_placement(false).unwrap());
}

#[test]
fn a_recovery_counts_a_node_that_only_a_cluster_file_names() {
    let cluster = with_a1_in_no_placement(true).unwrap();
    let [a1, b0, c0] = ["a1", "b0", "c0"].map(|id| cluster.node(id));
    c0.kill();
    restart_with(&cluster, c0, &[a1.entry(), b0.entry(), at_addresses_of(c0, c0)]).unwrap();
    wait_for("c0 to listen", || c0.status().map(drop)).unwrap();
    assert_that_a_recovery_counts_a1(&cluster);
}

/// Recovers from `a0` with new machines for `b0` and `c0`, and runs `meanwhile`. Then stops every node, and starts the
/// machines that were given up.
async fn recover_and_bring_back(
    cluster: &Cluster,
    meanwhile: impl AsyncFnOnce(ClusterId) -> Result<()>,
) -> Result<ClusterId> {
    let [a0, b0, c0] = ["a0", "b0", "c0"].map(|id| cluster.node(id));
    let lasting = [lasting_member_file(cluster, b0)?, lasting_member_file(cluster, c0)?];
    let machines =
        || [b0, c0].into_iter().flat_map(|node| [node.data_dir(), node.runtime_dir()]).chain(lasting.clone());
    a0.kill();
    ensure!(ever_confirm_a_put(&[b0, c0]), "b0 and c0 are no quorum");
    cluster.kill_all();
    machines().try_for_each(|path| fs::rename(&path, path.with_extension("old")))?;
    start_listening(&[a0, b0, c0])?;
    let id = recover(cluster)?;
    cluster.wait_ready()?;
    meanwhile(id).await?;

    cluster.kill_all();
    machines().filter(|path| path.is_dir()).try_for_each(fs::remove_dir_all)?;
    machines().try_for_each(|path| fs::rename(path.with_extension("old"), path))?;
    start_listening(&[b0, c0]).map(|()| id)
}

#[tokio::test]
#[should_panic(expected = "known issue: the old history confirms a put")]
async fn machines_that_were_given_up_in_a_recovery_do_not_serve_the_old_history_when_they_return() {
    let cluster = start(small()).unwrap();
    recover_and_bring_back(&cluster, async |_| Ok(())).await.unwrap();
    let is_confirmed = ever_confirm_a_put(&["b0", "c0"].map(|id| cluster.node(id)));
    assert!(!is_confirmed, "known issue: the old history confirms a put");
}

/// They changed the placement while `a0` was down, so they do not follow its refounding by themselves.
#[tokio::test]
async fn given_up_machines_that_know_a_later_placement_stop_serving_once_they_reach_a_recovered_node() {
    let run = async || -> Result<bool> {
        let cluster = start(small())?;
        let [a0, b0, c0] = ["a0", "b0", "c0"].map(|id| cluster.node(id));
        a0.kill();
        cluster.admin(&AdminOp::Pace(7))?;
        recover_and_bring_back(&cluster, async |_| Ok(())).await?;
        wait_until("their placement", || Ok(b0.placement()?.pace == 7 && c0.placement()?.pace == 7))?;
        ensure!(ever_confirm_a_put(&[b0, c0]), "nothing can have told them of the recovery");
        start_listening(&[a0])?;
        wait_until("b0 to hear from a0", || Ok(b0.log().contains("is of the cluster with id")))?;
        Ok(holds_within(5, || Ok(![b0, c0].iter().any(|node| confirms_a_put(node, 0)))))
    };
    assert!(run().await.unwrap(), "known issue: the old history confirms a put");
}

/// `b0` and `c0` know a later placement than the recovery from `a0`. Only `b0` has reached `a0`, which is now down.
async fn with_superseded_machines(records: &Records) -> Result<(Cluster, ClusterId)> {
    let cluster = start(small())?;
    let [a0, b0, c0] = ["a0", "b0", "c0"].map(|id| cluster.node(id));
    a0.kill();
    cluster.admin(&AdminOp::Pace(7))?;
    Router::new(&cluster).save(records)?;
    let id = recover_and_bring_back(&cluster, async |_| Ok(())).await?;
    wait_until("their placement", || Ok(b0.placement()?.pace == 7 && c0.placement()?.pace == 7))?;
    cluster.change_network(|network| network.partition("a0", "c0"));
    start_listening(&[a0])?;
    wait_until("both to save the news", || Ok([b0, c0].iter().all(|it| it.data_dir().join("successor").exists())))?;
    cluster.kill_all();
    cluster.heal();
    start_listening(&[b0, c0])?;
    Ok((cluster, id))
}

#[tokio::test]
async fn given_up_machines_tell_each_other_of_the_recovery_and_stay_stopped_until_they_are_brought_in() -> Result<()> {
    let (cluster, id) = with_superseded_machines(&Records::small(0..20)).await?;
    let given_up = ["b0", "c0"].map(|id| cluster.node(id));
    std::thread::sleep(small().timing.lease * 5);
    assert!(!given_up.iter().any(|node| confirms_a_put(node, 0)));
    let advice = format!("--cluster-id {id}");
    for (command, exit) in [(&["status"][..], 6), (&["recover", "--yes"], 1)] {
        let printed = edkv(&cluster, &[command, &["--timeout=60s"]].concat(), exit)?;
        assert!(printed.contains(&advice), "{printed}");
    }
    start_listening(&[cluster.node("a0")])?;
    edkv(&cluster, &["recover", "--yes", "--timeout=60s", &format!("--cluster-id={id}")], 0)?;
    cluster.wait_ready()
}

#[tokio::test]
async fn a_cluster_that_a_mistaken_recovery_has_stopped_goes_on_with_all_its_keys() -> Result<()> {
    let records = Records::small(0..20);
    let (cluster, _) = with_superseded_machines(&records).await?;
    let [a0, b0, c0] = ["a0", "b0", "c0"].map(|id| cluster.node(id));
    recover_with(&cluster, &["--rule-out=a0", "--give-up=a0"])?;
    let placement = b0.placement()?;
    assert!(placement.shards.iter().all(|it| it.history.id == Some(placement.first_id())), "the receipts are void");
    start_listening(&[a0])?;
    wait_until("a0 to stop in its turn", || Ok(a0.data_dir().join("successor").exists()))?;
    assert!(ever_confirm_a_put(&[b0, c0]));
    a0.kill();
    Router::new(&cluster).check(&records)
}

#[tokio::test]
async fn machines_that_were_given_up_in_a_recovery_confirm_nothing_once_the_new_id_is_named() -> Result<()> {
    let cluster = start(small())?;
    let id = recover_and_bring_back(&cluster, async |_| Ok(())).await?;
    check_that_the_id_stops(&cluster, &["b0", "c0"].map(|id| cluster.node(id)), id)?;

    // The id in their files lets them join as soon as they reach a node that has it.
    start_listening(&[cluster.node("a0")])?;
    wait_until("them to adopt the new cluster", || Ok(cluster.node("c0").placement()?.latest_id() == id))
}

#[tokio::test]
async fn the_status_counts_no_machine_that_a_recovery_gave_up() -> Result<()> {
    let cluster = start(small())?;
    let id = recover_and_bring_back(&cluster, async |_| Ok(())).await?;
    ensure!(ever_confirm_a_put(&["b0", "c0"].map(|id| cluster.node(id))), "nothing can have told them of the recovery");
    cluster.change_network(|network| network.isolate(&["a0"]));
    start_listening(&[cluster.node("a0")])?;
    for flag in ["--nodes", &format!("--cluster-id={id}")] {
        let printed = edkv(&cluster, &["status", "--timeout=60s", flag], 6)?;
        assert!(
            printed.contains("0 of 6 shards serve") && printed.contains("has left b0 and c0 in another"),
            "{printed}"
        );
    }
    Ok(())
}

#[tokio::test]
#[ignore = "cargo xtask slow"]
async fn machines_that_were_given_up_mislead_no_client_of_the_new_history_and_yield_to_one_of_its_replicas()
-> Result<()> {
    let cluster = start(small())?;
    let [a0, b0, c0] = ["a0", "b0", "c0"].map(|id| cluster.node(id));
    let (key, client) = (key_for_shard(0, 6), Client::connect([address(&cluster, "b0")]).await?);
    let put = async |_| {
        let began = Instant::now();
        while let Err(error) = client.put_with(&key, "paid", Put { ttl: None, durable: true }).await {
            ensure!(began.elapsed() < PATIENCE, error);
        }
        wait_until("a0 to commit it", || {
            let committed = |node: &Node| anyhow::Ok(node.status()?.replicas[0].commit_index);
            Ok(committed(a0)? >= committed(b0)?.max(committed(c0)?))
        })
    };
    let id = recover_and_bring_back(&cluster, put).await?;
    ensure!(ever_confirm_a_put(&[b0, c0]), "nothing can have told b0 and c0 of the recovery");
    let answer = client.get_durable(&key).await;
    assert!(answer.is_err(), "{answer:?}");

    start_listening(&[a0])?;
    wait_until("the old history to stop", || {
        let statuses = [b0.status()?, c0.status()?];
        let mut replicas = statuses.iter().flat_map(|it| it.replicas.iter().chain(&it.meta_group));
        Ok(replicas.all(|it| it.life == LifeStatus::Waiting))
    })?;
    let histories = |node: &Node| anyhow::Ok(Vec::from_iter(node.status()?.replicas.into_iter().map(|it| it.history)));
    let old = [histories(b0)?, histories(c0)?].concat();
    ensure!(old.len() == 12 && old.iter().all(Option::is_some), "a waiting node has emptied a replica: {old:?}");
    edkv(&cluster, &["recover", "--yes", "--timeout=60s", &format!("--cluster-id={id}")], 0)?;
    wait_until("the old history to be given up", || {
        Ok([histories(b0)?, histories(c0)?].concat().iter().all(|it| !old.contains(it)))
    })?;
    assert_eq!(Router::new(&cluster).call(&["GET", &key])?, bulk("paid"));
    Ok(())
}

#[tokio::test]
#[ignore = "cargo xtask slow"]
async fn a_client_reads_nothing_from_an_earlier_cluster_that_returns_at_the_same_address() {
    let run = async || -> Result<Option<Vec<u8>>> {
        let cluster = start(single())?;
        let node = cluster.node("a0");
        Router::new(&cluster).call(&["ED.SET", "trip", "earlier", "DURABLE"])?;
        node.stop().and_then(|()| node.save_disk())?;
        start_empty(&cluster).and_then(|()| delete_member_files(&cluster))?;
        cluster.init(&[])?;
        let options = edkv_client::Options { timeout: PATIENCE, ..Default::default() };
        let client = Client::connect_with([address(&cluster, "a0")], options).await?;
        anyhow::ensure!(client.get_durable("trip").await?.value.is_none(), "the new cluster is not empty");

        node.stop().and_then(|()| node.restore_disk()).and_then(|()| delete_member_files(&cluster))?;
        node.start()?;
        wait_until("the earlier cluster to serve", || Ok(node.serving()?.len() == 6))?;
        Ok(client.get_durable("trip").await.ok().and_then(|answer| answer.value))
    };
    assert!(run().await.unwrap().is_none(), "the client reads the earlier cluster's key");
}

#[tokio::test]
async fn a_client_that_keeps_to_its_cluster_writes_nothing_to_a_later_one_at_the_same_address() -> Result<()> {
    let cluster = start(single())?;
    let client = Client::connect([address(&cluster, "a0")]).await?;
    start_empty(&cluster).and_then(|()| delete_member_files(&cluster))?;
    cluster.init(&[])?;
    Router::new(&cluster).call(&["ED.SET", "trip", "later", "DURABLE"])?;
    for _ in 0..2 {
        assert!(client.command("SET", "trip", &[b"earlier"]).await.is_err());
    }
    assert_eq!(Router::new(&cluster).call(&["GET", "trip"])?, bulk("later"));
    Ok(())
}

/// A cluster whose node is back on the disk of an earlier one, which has the key `trip`. Returns the later id too.
fn with_an_earlier_cluster_back(is_same_machine: bool) -> Result<(Cluster, String)> {
    let cluster = start(single())?;
    let node = cluster.node("a0");
    Router::new(&cluster).call(&["ED.SET", "trip", "earlier", "DURABLE"])?;
    node.stop().and_then(|()| node.save_disk())?;
    start_empty(&cluster).and_then(|()| delete_member_files(&cluster))?;
    cluster.init(&[])?;
    let id = node.placement()?.cluster_id.to_string();

    node.stop().and_then(|()| node.restore_disk())?;
    if is_same_machine { node.delete_marker() } else { delete_member_files(&cluster) }?;
    node.start()?;
    wait_until("the earlier cluster to serve or to wait", || {
        Ok(node.status()?.replicas.iter().filter(|it| it.serving || it.life == LifeStatus::Waiting).count() == 6)
    })?;
    Ok((cluster, id))
}

fn reads_the_earlier_key(is_same_machine: bool) -> bool {
    let (cluster, _) = with_an_earlier_cluster_back(is_same_machine).unwrap();
    let mut connection = impatient(cluster.node("a0")).unwrap();
    connection.call(&["GET", "trip"]).unwrap() == bulk("earlier")
}

#[test]
fn a_new_client_with_no_id_reads_nothing_from_an_earlier_cluster() {
    assert!(!reads_the_earlier_key(true));
}

#[test]
#[should_panic(expected = "known issue: the client reads the earlier cluster's key")]
fn a_new_client_with_no_id_reads_nothing_from_an_earlier_clusters_own_machines() {
    assert!(!reads_the_earlier_key(false), "known issue: the client reads the earlier cluster's key");
}

/// Recovers from what `lose` does. Then no disk is left that knows of the recovery, and no marker.
fn check_that_old_disks_wait(cluster: &Cluster, flags: &[&str], lose: impl Fn(&Cluster) -> Result<()>) -> Result<()> {
    let placement = cluster.current_placement()?;
    cluster.stop_all()?;
    cluster.nodes().iter().try_for_each(Node::save_disk)?;
    let id = lose(cluster).and_then(|()| recover_with(cluster, flags))?.to_string();
    for node in cluster.nodes() {
        wait_until("its note", || Ok(fs::read_to_string(lasting_member_file(cluster, node)?)?.contains(&id)))?;
    }
    cluster.kill_all();
    cluster.nodes().iter().try_for_each(|node| node.restore_disk().and_then(|()| node.delete_marker()))?;
    start_listening(&Vec::from_iter(cluster.nodes()))?;
    for node in &placement.nodes {
        let held = placement.shards.iter().filter(|it| it.is_held_by(node.number)).count();
        wait_until("the node to wait", || {
            let replicas = cluster.node(&node.id).status()?.replicas;
            Ok(replicas.iter().filter(|it| it.life == LifeStatus::Waiting).count() == held)
        })?;
    }
    Ok(())
}

#[test]
fn recovered_machines_that_boot_with_their_old_disks_serve_nothing() -> Result<()> {
    check_that_old_disks_wait(&start(small())?, &[], lose_majority)
}

#[test]
fn old_disks_serve_nothing_although_the_cluster_file_still_names_their_id() -> Result<()> {
    let cluster = start(small())?;
    restart_with_id(&cluster, &[], cluster.current_placement()?.cluster_id)?;
    check_that_old_disks_wait(&cluster, &[], lose_majority)
}

#[test]
fn old_disks_serve_nothing_after_a_recovery_that_kept_the_meta_group() -> Result<()> {
    check_that_old_disks_wait(&start(Options { nodes_per_zone: 2, ..single() })?, &["--empty"], |cluster| {
        let [a0, a1] = ["a0", "a1"].map(|id| cluster.node(id));
        a1.wipe_disk().and_then(|()| start_listening(&[a0, a1]))
    })
}

#[test]
fn half_an_id_in_the_member_file_keeps_no_node_waiting() -> Result<()> {
    let cluster = start(single())?;
    let node = cluster.node("a0");
    let (id, path) = (node.placement()?.cluster_id.to_string(), lasting_member_file(&cluster, node)?);
    node.stop().and_then(|()| node.delete_marker())?;
    fs::write(path, format!("cluster {}", &id[..8]))?;
    node.start().and_then(|()| cluster.wait_ready())
}

#[test]
fn a_cluster_starts_afresh_once_the_operator_has_deleted_the_member_file_in_memory() -> Result<()> {
    let cluster = start(single())?;
    start_empty(&cluster).and_then(|()| edkv(&cluster, &["init"], 1))?;
    member_files(&cluster.node("a0").runtime_dir())?.iter().try_for_each(fs::remove_file)?;
    cluster.init(&[])
}

/// What `a0` says of a synced key on an old copy, while its only witness is in a refounding that it has not seen work.
fn read_beside_an_unfinished_refounding() -> Result<Reply> {
    let cluster = start(Options { nodes_per_zone: 2, ..single() })?;
    let ([a0, a1], key) = (["a0", "a1"].map(|id| cluster.node(id)), key_for_shard(0, 6));
    a0.stop().and_then(|()| a0.save_disk()).and_then(|()| a0.start()).and_then(|()| cluster.wait_ready())?;
    Router::new(&cluster).call(&["ED.SET", &key, "paid", "DURABLE"])?;
    a0.restart().and_then(|()| cluster.wait_ready()).and_then(|()| a0.stop())?;
    cluster.change_network(|network| network.isolate(&["a0"]));
    a0.wipe_disk().and_then(|()| start_listening(&[a0]))?;
    let mut recovery = cluster.tool(&["recover", "--yes", "--empty", "--timeout=60s"])?;
    let recovery = Process(recovery.stdout(Stdio::null()).stderr(Stdio::null()).spawn()?);
    wait_until("the witness to move", || Ok(!a1.placement()?.foundings.is_empty()))?;
    drop(recovery);
    a0.kill();
    cluster.heal();
    fs::remove_file(lasting_member_file(&cluster, a0)?)?;
    a0.restore_disk().and_then(|()| a0.delete_marker()).and_then(|()| start_listening(&[a0]))?;
    wait_until("the old copy to serve or to be accused", || {
        Ok(a0.status()?.replicas.iter().any(|it| it.shard == 0 && (it.serving || it.has_lost_data)))
    })?;
    a0.connect()?.call(&["GET", &key])
}

#[test]
fn a_witness_accuses_an_old_copy_from_within_an_unfinished_refounding() {
    assert_ne!(read_beside_an_unfinished_refounding().unwrap(), Reply::Nil, "the old copy serves");
}

#[tokio::test]
async fn a_new_client_reads_nothing_from_an_earlier_cluster_that_returns_at_the_same_address() -> Result<()> {
    let (cluster, id) = with_an_earlier_cluster_back(false)?;
    let options = edkv_client::Options { cluster_id: Some(id.clone()), reply_timeout: PATIENCE, ..Default::default() };
    let refusal = Client::connect_with([address(&cluster, "a0")], options).await.err().map(|error| error.to_string());
    assert!(refusal.as_ref().is_some_and(|it| it.contains("does not know")), "{refusal:?}");
    assert!(!edkv(&cluster, &["get", "trip", "--cluster-id", &id], 6)?.contains("earlier"));
    Ok(())
}

/// Recovers from `source`, beside a new machine for `empty`. The third node is down.
fn recover_alone(cluster: &Cluster, source: &Node, empty: &Node) -> Result<ClusterId> {
    cluster.kill_all();
    fs::remove_file(lasting_member_file(cluster, empty)?)?;
    empty.wipe_disk().and_then(|()| empty.delete_marker())?;
    start_listening(&[source, empty]).and_then(|()| recover_with(cluster, &["--give-up=b0,c0"]))
}

/// The cluster is recovered from `a0` three times, and `abandoned` runs. Then `a0` is lost and `b0` is stopped. A recovery
/// from `c0`, which was down all along, knows of none of that. So `b0` has the higher version of the placement. Returns the
/// id of that last recovery too.
fn with_an_abandoned_recovery(abandoned: impl FnOnce(&Cluster) -> Result<()>) -> Result<(Cluster, ClusterId)> {
    let cluster = start(Options { spares_per_zone: 1, ..small() })?;
    let [a0, b0, c0] = ["a0", "b0", "c0"].map(|id| cluster.node(id));
    (0..3).try_for_each(|_| recover_alone(&cluster, a0, b0).map(drop))?;
    abandoned(&cluster)?;
    let version = wait_for("b0 to save the placement", || {
        let (version, saved) = (b0.placement()?.version, fs::read_to_string(b0.data_dir().join("cluster_meta"))?);
        ensure!(version >= cluster.current_placement()?.version && saved.contains(&version.to_string()), "it has not");
        Ok(version)
    })?;
    let id = recover_alone(&cluster, c0, a0)?;
    let pace = ["ED.PLACE", &serde_json::to_string(&AdminOp::Pace(7))?];
    wait_until("a new pace", || {
        [a0, c0].iter().try_for_each(|node| node.connect()?.call(&pace).map(drop))?;
        Ok(a0.placement()?.pace == 7 && c0.placement()?.pace == 7)
    })?;
    ensure!(c0.placement()?.version < version, "the abandoned placement has the lower version");
    Ok((cluster, id))
}

#[test]
#[ignore = "cargo xtask slow"]
fn a_node_that_returns_from_an_abandoned_recovery_undoes_nothing() -> Result<()> {
    let (cluster, id) = with_an_abandoned_recovery(|_| Ok(()))?;
    let (mut router, records, b0) = (Router::new(&cluster), Records::small(0..50), cluster.node("b0"));
    router.save(&records)?;
    start_listening(&[b0])?;
    await_stops(&cluster)?;
    let status = edkv(&cluster, &["status", "--timeout=60s", &format!("--cluster-id={id}")], 6)?;
    assert!(status.contains("A recovery has left b0 in another cluster"), "{status}");
    let refusal = edkv(&cluster, &["recover", "--yes", "--timeout=60s"], 1)?;
    assert!(refusal.contains(&format!("{id} on a0, c0")) && refusal.contains("--cluster-id"), "{refusal}");
    let printed = edkv(&cluster, &["recover", "--yes", "--timeout=60s", &format!("--cluster-id={id}")], 0)?;
    assert!(printed.contains("Joined this cluster: b0."), "{printed}");
    wait_until("b0 to take the present pace", || Ok(b0.placement()?.pace == 7))?;
    wait_for("the cluster to be healthy", || edkv(&cluster, &["status"], 0))?;
    router.check(&records)
}

#[test]
#[ignore = "cargo xtask slow"]
fn a_member_goes_on_although_an_abandoned_recovery_with_a_higher_version_had_removed_it() -> Result<()> {
    let (cluster, id) = with_an_abandoned_recovery(|cluster| {
        cluster.admin(&AdminOp::Replace { old: "c0".to_owned(), new: cluster.start_spare("c")?.entry() })?;
        wait_until("c0's removal", || Ok(cluster.node("b0").placement()?.has_removed("c0")))
    })?;
    let [b0, c0] = ["b0", "c0"].map(|id| cluster.node(id));
    start_listening(&[b0])?;
    wait_until("b0 to refuse c0", || Ok(b0.status()?.problems.concat().contains("\"c0\", a node of another cluster")))?;
    restart_with_id(&cluster, &[b0], id)?;
    wait_until("b0 to take the present pace", || Ok(b0.placement()?.pace == 7))?;
    assert!(!c0.log().contains("node c0 has been removed"), "an abandoned placement stops a member");
    Ok(())
}

/// The cluster is recovered from `a0`, and then from `c0`, which knows nothing of that.
#[test]
fn two_refoundings_that_know_nothing_of_each_other_both_stop_until_the_operator_names_one() -> Result<()> {
    let cluster = start(small())?;
    let [a0, b0, c0] = ["a0", "b0", "c0"].map(|id| cluster.node(id));
    let id = recover_alone(&cluster, a0, b0).and_then(|_| recover_alone(&cluster, c0, a0))?;
    let (mut router, records) = (Router::new(&cluster), Records::small(0..50));
    router.save(&records)?;
    let marks = router.mark_all()?;
    start_listening(&[b0]).and_then(|()| await_stops(&cluster))?;
    wait_until("every replica to stop", || Ok(!cluster.nodes().iter().any(|node| confirms_a_put(node, 0))))?;
    let status = edkv(&cluster, &["status", "--timeout=60s"], 6)?;
    assert!(status.contains("nothing shows which is in use"), "{status}");

    recover_with(&cluster, &[&format!("--cluster-id={id}")])?;
    cluster.wait_ready()?;
    router.check(&records).and_then(|()| router.sync_from(&marks))
}

fn await_stops(cluster: &Cluster) -> Result<()> {
    wait_until("both clusters to stop", || {
        // A node stops its replicas after it has flushed that file.
        let has_stopped =
            |it: &Node| it.data_dir().join("successor").exists() && it.serving().is_ok_and(|it| it.is_empty());
        Ok(cluster.nodes().iter().all(has_stopped))
    })
}

/// `a0` and `b0` get old disks from before the shards left them. The other nodes keep only their placement.
#[test]
#[ignore = "cargo xtask slow"]
fn former_replicas_serve_nothing_when_all_the_present_ones_have_lost_their_disks() -> Result<()> {
    let cluster = start(Options { spares_per_zone: 1, ..small() })?;
    let [a0, a1, b0, b1, c0] = ["a0", "a1", "b0", "b1", "c0"].map(|id| cluster.node(id));
    for node in [a0, b0] {
        node.stop()?;
        node.save_disk()?;
        node.start()?;
        cluster.wait_ready()?;
    }
    for (old, zone) in [("a0", "a"), ("b0", "b")] {
        cluster.add_node(zone)?;
        cluster.admin(&AdminOp::Drain(old.to_owned()))?;
        cluster.wait_ready()?;
    }
    ensure!(ever_confirm_a_put(&[a1, b1, c0]), "nobody leads");
    cluster.stop_all()?;
    for node in [a1, b1, c0] {
        let path = node.data_dir().join("cluster_meta");
        let cluster_meta = fs::read(&path)?;
        node.wipe_disk()?;
        fs::create_dir_all(node.data_dir()).and_then(|()| fs::write(path, cluster_meta))?;
    }
    [a0, b0].iter().try_for_each(|node| node.restore_disk().and_then(|()| node.delete_marker()))?;
    start_listening(&[a1, b1, c0, a0, b0])?;
    wait_for("the advice to recover", || {
        let printed = edkv(&cluster, &["status"], 6)?;
        ensure!(
            printed.contains("shards 0-5: half or more") && printed.contains("repaired: half or more"),
            "{printed}"
        );
        Ok(())
    })?;
    assert!([a0, b0].iter().all(|node| !confirms_a_put(node, 0)));
    let printed = edkv(&cluster, &["recover", "--yes", "--timeout=60s"], 0)?;
    assert!(printed.contains("Recovered: shards 0-5 and the meta group"), "{printed}");
    cluster.wait_ready()
}
