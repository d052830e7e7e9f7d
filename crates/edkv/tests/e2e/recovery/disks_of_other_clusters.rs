//! One node comes back on a disk of an earlier cluster. No command takes its word for the cluster in use.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use edkv_client::Client;
use edkv_cluster::AdminOp;
use edkv_lab::{Cluster, PATIENCE, wait_for};
use edkv_wire::resp::Reply;

use crate::recovery::cluster_identity::delete_member_files;
use crate::recovery::lost_majorities::start_listening;
use crate::support::{Records, Router, address, single, small, start};
use crate::tools::init::{edkv, is_empty, start_empty};

/// A cluster whose `c0` runs on the disk of an earlier cluster, which has the higher version of the placement.
fn with_a_stray() -> Result<Cluster> {
    let cluster = start(small())?;
    let c0 = cluster.node("c0");
    (3..13).try_for_each(|pace| cluster.admin(&AdminOp::Pace(pace)))?;
    cluster.admin(&AdminOp::Set { name: "move_rate".to_owned(), value: "7MiB".to_owned() })?;
    cluster.wait_ready()?;
    cluster.stop_all()?;
    c0.save_disk()?;
    start_empty(&cluster)?;
    delete_member_files(&cluster)?;
    cluster.init(&[])?;
    Router::new(&cluster).save(&Records::small(0..100))?;
    c0.stop()?;
    c0.restore_disk()?;
    c0.start()?;
    wait_for("the stray to run", || c0.placement())?;
    Ok(cluster)
}

fn seeds(cluster: &Cluster, nodes: &[&str]) -> String {
    format!("--addr={}", Vec::from_iter(nodes.iter().map(|node| address(cluster, node))).join(","))
}

#[test]
fn a_command_reads_and_changes_only_the_placement_of_its_seeds_cluster() -> Result<()> {
    let cluster = with_a_stray()?;
    let a0 = seeds(&cluster, &["a0"]);
    edkv(&cluster, &["node", "pace", "1", "--timeout=60s", &a0], 0)?;
    let settings = edkv(&cluster, &["config", "--timeout=60s", &a0], 0)?;
    assert!(settings.contains("move_rate") && !settings.contains("7MiB"), "{settings}");
    Ok(())
}

#[test]
fn a_backup_never_takes_one_clusters_shards_from_anothers_nodes() -> Result<()> {
    let cluster = with_a_stray()?;
    edkv(&cluster, &["backup", "mixed", "--timeout=2s", &seeds(&cluster, &["c0"])], 1)?;
    // A node that is slow to say its id is left out, and the command then goes by one cluster alone.
    let refusal = wait_for("a refusal", || edkv(&cluster, &["config", &seeds(&cluster, &["c0", "a0"])], 2))?;
    assert!(refusal.contains("different clusters"), "{refusal}");
    edkv(&cluster, &["backup", "whole", "--timeout=60s", &seeds(&cluster, &["a0", "b0"])], 0).map(drop)
}

#[test]
fn a_recovery_does_not_give_an_empty_node_to_the_earlier_cluster() -> Result<()> {
    let cluster = with_a_stray()?;
    let [a0, b0, c0] = ["a0", "b0", "c0"].map(|id| cluster.node(id));
    b0.kill();
    b0.wipe_disk()?;
    b0.delete_marker()?;
    start_listening(&[b0])?;
    for nodes in [&["a0"][..], &["c0"], &["a0", "b0", "c0"]] {
        // Nobody confirms, so a run that takes a slow node for a silent one changes nothing.
        let refusal = wait_for("a refusal", || edkv(&cluster, &["recover", &seeds(&cluster, nodes)], 2))?;
        assert!(refusal.contains("different clusters") && is_empty(&b0.data_dir()), "{refusal}");
    }
    c0.stop()?;
    edkv(&cluster, &["recover", "--yes", "--timeout=60s", "--give-up=c0"], 0)?;
    assert_eq!(wait_for("b0 to join", || b0.placement())?.cluster_id, a0.placement()?.cluster_id);
    Ok(())
}

/// Any seed may answer first, and a stray names the same addresses as the cluster in use.
#[test]
fn a_get_finds_the_cluster_that_serves_although_one_seed_is_a_stray() -> Result<()> {
    let cluster = with_a_stray()?;
    Router::new(&cluster).call(&["ED.SET", "trip", "paid", "DURABLE"])?;
    for _ in 0..20 {
        let all = seeds(&cluster, &["c0", "a0", "b0"]);
        assert!(edkv(&cluster, &["get", "trip", "--timeout=60s", &all], 0)?.contains("paid"));
    }
    // The stray alone is like a node whose dead members' addresses have gone to a later cluster.
    edkv(&cluster, &["get", "trip", "--timeout=2s", &seeds(&cluster, &["c0"])], 6).map(drop)
}

#[tokio::test]
async fn a_client_with_no_id_finds_its_cluster_although_a_stray_answers_first() -> Result<()> {
    let cluster = with_a_stray()?;
    Router::new(&cluster).call(&["ED.SET", "trip", "paid", "DURABLE"])?;
    for seeds in [&["c0", "a0"][..], &["c0", "a0", "b0"], &["c0", "c0", "a0"]] {
        let options = edkv_client::Options {
            timeout: PATIENCE,
            reply_timeout: PATIENCE,
            suspect_after: Duration::from_secs(1),
            ..Default::default()
        };
        let sound = ["a0", "b0"].map(|id| cluster.node(id));
        sound.iter().for_each(|node| node.pause());
        let resume = async {
            tokio::time::sleep(Duration::from_millis(100)).await;
            sound.iter().for_each(|node| node.resume());
        };
        let seeds = seeds.iter().map(|id| address(&cluster, id));
        let client = tokio::join!(Client::connect_with(seeds, options), resume).0?;
        assert_eq!(client.seed_cluster_id(), Some(sound[0].placement()?.first_id().0));
        client.get("trip").await?;
    }
    Ok(())
}

/// The stray has most of the addresses here, and so would win without the id.
#[test]
fn the_id_finds_the_cluster_that_serves_among_any_number_of_strays() -> Result<()> {
    let cluster = with_a_stray()?;
    Router::new(&cluster).call(&["ED.SET", "trip", "paid", "DURABLE"])?;
    let id = format!("--cluster-id={}", cluster.node("a0").placement()?.cluster_id);
    let all = seeds(&cluster, &["c0", "c0", "c0", "a0"]);
    for _ in 0..20 {
        assert!(edkv(&cluster, &["get", "trip", "--timeout=60s", &all, &id], 0)?.contains("paid"));
    }
    assert!(!edkv(&cluster, &["config", "--timeout=60s", &all, &id], 0)?.contains("7MiB"));
    let refusal = edkv(&cluster, &["config", &seeds(&cluster, &["c0"]), &id], 6)?;
    assert!(refusal.contains("does not know") && refusal.contains("EDKV_CLUSTER_ID"), "{refusal}");
    Ok(())
}

/// A client of `ours`, which finds `theirs` at the address of every member.
async fn misled_client(ours: &Cluster, theirs: &Cluster) -> Result<Client> {
    let taken = address(theirs, "a0");
    let dial = Arc::new(move |_: &str| taken.clone());
    let options = edkv_client::Options { dial, reply_timeout: PATIENCE, ..Default::default() };
    Ok(Client::connect_with([address(ours, "a0")], options).await?)
}

#[tokio::test]
async fn a_client_uses_no_cluster_that_it_meets_only_at_a_members_address() -> Result<()> {
    let (earlier, later) = (start(single())?, start(single())?);
    for (ours, theirs) in [(&earlier, &later), (&later, &earlier)] {
        assert!(misled_client(ours, theirs).await?.command("SET", "trip", &[b"paid"]).await.is_err());
        assert_eq!(Router::new(theirs).call(&["EXISTS", "trip"])?, Reply::Int(0));
        // Backups and admin orders use such connections.
        assert!(misled_client(ours, theirs).await?.connection_to(&address(ours, "a0")).await.is_err());
    }
    Ok(())
}

#[test]
fn a_get_is_refused_if_its_addresses_are_split_between_two_clusters() -> Result<()> {
    let (ours, theirs) = (start(single())?, start(single())?);
    let both = format!("--addr={},{}", address(&ours, "a0"), address(&theirs, "a0"));
    for command in [&["get", "trip", &both][..], &["status", &both]] {
        let refusal = wait_for("a refusal", || edkv(&ours, command, 2))?;
        assert!(refusal.contains("different clusters"), "{refusal}");
    }
    Ok(())
}

#[tokio::test]
async fn a_client_uses_no_other_cluster_that_has_taken_a_seeds_address() {
    let run = async || -> Result<Reply> {
        let (ours, theirs) = (start(single())?, start(single())?);
        let seeds = [address(&ours, "a0"), address(&theirs, "a0")];
        theirs.node("a0").pause();
        let options = edkv_client::Options { timeout: PATIENCE, reply_timeout: PATIENCE, ..Default::default() };
        let client = Client::connect_with(seeds, options).await?;
        client.get("trip").await?;
        theirs.node("a0").resume();
        let mut observer = theirs.node("a0").connect()?;
        let mut dials = || {
            let info = observer.call(&["INFO", "stats"])?;
            let text = String::from_utf8_lossy(info.as_bytes().unwrap_or_default());
            let count = text.lines().find_map(|line| line.strip_prefix("total_connections_received:"));
            anyhow::Ok(count.context("INFO counts no connections")?.to_owned())
        };
        let (before, began) = (dials()?, Instant::now());
        ours.kill_all();
        // These puts never succeed. One more follows once the client has asked the other seed, however long that takes.
        let mut has_asked = false;
        while !has_asked {
            ensure!(began.elapsed() < PATIENCE, "the client never asked its other seed");
            has_asked = dials()? != before;
            _ = tokio::time::timeout(Duration::from_secs(5), client.command("SET", "trip", &[b"paid"])).await;
        }
        Router::new(&theirs).call(&["EXISTS", "trip"])
    };
    assert!(run().await.unwrap() == Reply::Int(0), "the put went to the other cluster");
}
