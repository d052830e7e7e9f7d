//! What shards have logged for another cluster than the recovered one: rules for durable keys, and splits.

use anyhow::{Result, ensure};
use edkv_cluster::AdminOp;
use edkv_lab::{Cluster, Node, Options, wait_until};
use edkv_server::backup::Reader;
use edkv_store::DurableRule;
use edkv_wire::status::LifeStatus;

use crate::placement::splits::{quarters, split};
use crate::recovery::lost_majorities::start_listening;
use crate::recovery::mistakes::swap_machine;
use crate::recovery::returning_machines::{recover_with, restart_with_id};
use crate::support::{Router, bulk, led_by_a0, ok, small, start};
use crate::tools::init::edkv;

/// Takes the placement further than the next recovery will.
fn count_up(cluster: &Cluster) -> Result<()> {
    let set =
        |entries: u32| edkv(cluster, &["config", "set", "window.entries", &entries.to_string(), "--timeout=60s"], 0);
    (40_000..40_020).try_for_each(|entries| set(entries).map(drop))
}

fn set_durable_keys(cluster: &Cluster, value: &str) -> Result<()> {
    edkv(cluster, &["config", "set", "durable_keys", value, "--timeout=60s"], 0).map(drop)
}

/// Both recoveries go on from the same placement, so the first one's backup has a rule with a version that the second has yet
/// to reach.
fn recover_from_another_recoverys_backup(cluster: &Cluster) -> Result<()> {
    let [a0, b0, c0] = ["a0", "b0", "c0"].map(|id| cluster.node(id));
    cluster.kill_all();
    swap_machine(cluster, b0, "first", None).and_then(|()| start_listening(&[b0, c0]))?;
    recover_with(cluster, &["--give-up=a0"])?;
    count_up(cluster).and_then(|()| set_durable_keys(cluster, "trip:*"))?;
    edkv(cluster, &["backup", "saved", "--timeout=60s"], 0)?;

    [b0, c0].into_iter().try_for_each(|node| swap_machine(cluster, node, "second", None))?;
    start_listening(&[a0, b0, c0])?;
    recover_with(cluster, &["--from=saved", "--shards=0"]).map(drop)
}

#[test]
fn a_backup_has_the_clusters_rule_after_a_recovery_from_another_recoverys_backup() -> Result<()> {
    let cluster = start(Options { shards: 1, ..small() })?;
    set_durable_keys(&cluster, "fare:*")?;
    wait_until("a0 to have the rule", || Ok(cluster.node("a0").placement()?.durable_keys_version > 0))?;
    cluster.node("a0").stop()?;
    recover_from_another_recoverys_backup(&cluster)?;
    let mut names = (0..).map(|number| format!("later-{number}"));
    wait_until("a backup to have the patterns of both", || {
        let name = names.next().expect("they never end");
        edkv(&cluster, &["backup", &name, "--timeout=60s"], 0)?;
        let chunk = Reader::open(&cluster.dir().join(name).join("shard-00000.backup"))?.next_chunk()?;
        Ok(chunk.and_then(|chunk| DurableRule::in_chunk(&chunk)).is_some_and(|it| it.patterns == "fare:* trip:*"))
    })
}

#[test]
fn a_shard_takes_new_rules_after_a_recovery_from_another_recoverys_backup() -> Result<()> {
    let cluster = start(Options { shards: 1, ..small() })?;
    recover_from_another_recoverys_backup(&cluster)?;
    let a0 = cluster.node("a0");
    let has_logged_the_rule = || {
        let wanted = cluster.current_placement()?.durable_keys_version;
        let logged = cluster.nodes().iter().map(|node| anyhow::Ok(node.status()?.replicas[0].durable_keys_version));
        anyhow::Ok(wanted > 0 && logged.collect::<Result<Vec<_>>>()?.contains(&wanted))
    };
    let reply = a0.connect()?.call(&["ACL", "SETUSER", "billing", "on", ">secret", "durable"])?;
    ensure!(reply != ok() || has_logged_the_rule()?, "a user is durable for no later leader");
    set_durable_keys(&cluster, "fare:*")?;
    ensure!(has_logged_the_rule()?, "the shard has kept the backup's rule");
    Ok(())
}

/// The meta group and shard 0 are on the first nodes of the three zones, and shard 1 is on the second ones. Nothing moves.
fn with_a_shard_apart() -> Result<Cluster> {
    let cluster = start(Options { nodes_per_zone: 2, shards: 2, ..led_by_a0() })?;
    cluster.admin(&AdminOp::Pace(0))?;
    ensure!(cluster.replicas(1).all(|node| node.id().ends_with('1')), "shard 1 is on other nodes");
    let mut router = Router::new(&cluster);
    quarters().iter().try_for_each(|key| router.call(&["ED.SET", key, "paid", "DURABLE"]).map(drop))?;
    wait_until("every node to have the placement", || {
        cluster.nodes().iter().try_fold(true, |all, node| Ok(all && node.placement()?.pace == 0))
    })?;
    Ok(cluster)
}

fn check_every_quarter(cluster: &Cluster) -> Result<()> {
    for key in quarters() {
        ensure!(Router::new(cluster).call(&["GET", &key])? == bulk("paid"), "{key} is gone");
    }
    Ok(())
}

fn sides(cluster: &Cluster) -> [[&Node; 3]; 2] {
    [["a0", "b0", "c0"], ["a1", "b1", "c1"]].map(|ids| ids.map(|id| cluster.node(id)))
}

#[test]
fn both_halves_of_a_shard_that_a_mistaken_recovery_split_serve_in_the_sound_cluster() -> Result<()> {
    let cluster = with_a_shard_apart()?;
    let [sound @ [_, b0, c0], apart @ [a1, b1, c1]] = sides(&cluster);
    cluster.kill_all();
    [b0, c0].into_iter().try_for_each(|node| swap_machine(&cluster, node, "sound", None))?;
    start_listening(&[b0, c0, a1, b1, c1])?;
    recover_with(&cluster, &["--empty", "--give-up=a0"])?;
    count_up(&cluster).and_then(|()| edkv(&cluster, &["split", "1", "--timeout=60s"], 0))?;

    [b0, c0].iter().for_each(|node| node.kill());
    [b0, c0].into_iter().try_for_each(|node| swap_machine(&cluster, node, "mistaken", Some("sound")))?;
    start_listening(&sound)?;
    wait_until("the sound cluster to stop", || Ok(sound.iter().all(|it| it.data_dir().join("successor").exists())))?;
    apart.iter().for_each(|node| node.kill());
    let id = recover_with(&cluster, &["--shards=0", "--rule-out=a1,b1,c1"])?;
    restart_with_id(&cluster, &apart, id)?;
    for node in apart {
        wait_until("the split shard to count as closed", || {
            Ok(node.status()?.replicas.iter().any(|it| it.shard == 1 && it.life == LifeStatus::Closed))
        })?;
    }
    recover_with(&cluster, &[])?;
    check_every_quarter(&cluster)
}

/// The shard comes from a split, so it has a floor, and the refounding gives its leader nothing else to report.
#[test]
fn a_split_that_the_loss_of_the_meta_group_has_interrupted_ends_after_the_recovery() -> Result<()> {
    let cluster = with_a_shard_apart()?;
    let [[a0, b0, c0], [a1, b1, c1]] = sides(&cluster);
    split(&cluster, &["1"]).and_then(|_| cluster.wait_ready())?;
    // The order then reaches the shard only once the meta group is lost.
    cluster.change_network(|network| network.isolate(&["a1", "b1", "c1"]));
    let slots = cluster.current_placement()?.slots.slots_of(2);
    cluster.admin(&AdminOp::Split(slots.start().midpoint(*slots.end())))?;
    wait_until("a0 to have the order", || Ok(a0.placement()?.splitting.is_some()))?;
    [b0, c0].into_iter().try_for_each(|node| swap_machine(&cluster, node, "lost", None))?;
    cluster.heal();
    wait_until("the shard to split", || Ok([a1, b1, c1].iter().any(|node| node.log().contains("serving shard=3"))))?;

    start_listening(&[b0, c0]).and_then(|()| recover_with(&cluster, &[]))?;
    wait_until("the split to end", || Ok(a0.placement()?.slots.shard_count() == 4))?;
    check_every_quarter(&cluster)
}
