//! Links that lose real packets, over which a leader opens further connections.

use std::time::Duration;

use anyhow::{Result, ensure};
use edkv_cluster::Timing;
use edkv_lab::{Cluster, Impairment, Options, Previous, wait_for};
use edkv_wire::Version;

use crate::support::{Records, Router, holds_within, is_lost, led_by_a0, receipt, start_on_wire, unhurried};

const EXTRA_CONNECTIONS: &str = "edkv_peer_extra_connections_total";
const RETRANSMISSIONS: &str = "edkv_peer_retransmissions_total";

/// Saves one version of the records after another, until `a0` has counted `count` of `metric`. Returns the last.
fn save_until(cluster: &Cluster, metric: &str, count: f64) -> Result<Records> {
    let (mut router, mut records) = (Router::new(cluster), Records { numbers: 0..20, version: 0, value_bytes: 30_000 });
    wait_for(&format!("{count} of {metric}"), || {
        records.version += 1;
        router.save(&records)?;
        let counted = cluster.node("a0").metric(metric)?;
        ensure!(counted >= count, "there are {counted}");
        Ok(())
    })?;
    Ok(records)
}

/// A cluster in which `a0` leads, `c0` is down, and the one link that is left loses packets.
fn with_one_lossy_link(options: Options) -> Result<Option<Cluster>> {
    let Some(cluster) = start_on_wire(unhurried(options))? else { return Ok(None) };
    assert!(!cluster.node("a0").log().contains("cannot be preloaded"), "faults of disks and clocks would do nothing");
    cluster.node("c0").stop()?;
    cluster.impair("b", Impairment::Loss(5_000))?;
    Ok(Some(cluster))
}

#[test]
fn entries_and_snapshots_arrive_whole_over_several_connections_with_tls() -> Result<()> {
    let Some(cluster) = with_one_lossy_link(Options { secure: true, ..led_by_a0() })? else { return Ok(()) };
    let records = save_until(&cluster, EXTRA_CONNECTIONS, 3.0)?;

    let (leader, rebuilt) = (cluster.node("a0"), cluster.node("c0"));
    cluster.impair("c", Impairment::Loss(5_000))?;
    rebuilt.wipe_disk()?;
    rebuilt.start()?;
    cluster.wait_ready()?;
    leader.kill();
    Router::new(&cluster).check(&records)
}

#[test]
fn a_link_keeps_to_one_connection_until_the_upgrade_is_finalized() -> Result<()> {
    let previous = Some(Previous::Pretended(Version::THIRD));
    let Some(cluster) = with_one_lossy_link(Options { previous, ..led_by_a0() })? else { return Ok(()) };
    let records = save_until(&cluster, RETRANSMISSIONS, 20.0)?;
    assert_eq!(cluster.node("a0").metric(EXTRA_CONNECTIONS)?, 0.0);
    Router::new(&cluster).check(&records)
}

/// The link's queue overflows, and each of the leader's connections then waits for longer than a lease to send again.
#[test]
#[ignore = "cargo xtask slow"]
#[should_panic(expected = "known issue: a narrow link that drops packets loses puts")]
fn a_leader_whose_narrow_links_drop_what_they_cannot_queue_loses_no_put() {
    let timing = Timing { lease: Duration::from_millis(400), ..led_by_a0().timing };
    let cluster = start_on_wire(Options { shards: 1, timing, ..unhurried(led_by_a0()) }).unwrap();
    // A test that has been skipped must end as it is expected to.
    let is_kept = cluster.is_some_and(|cluster| (0..5).all(|_| keeps_puts_through_a_narrow_spell(&cluster).unwrap()));
    assert!(is_kept, "known issue: a narrow link that drops packets loses puts");
}

fn keeps_puts_through_a_narrow_spell(cluster: &Cluster) -> Result<bool> {
    let (mut router, value) = (Router::new(cluster), "x".repeat(256 << 10));
    cluster.impair("a", Impairment::Narrow(4000))?;
    let put = receipt(&router.call(&["ED.SET", "trip", &value])?)?;
    holds_within(20, || Ok(cluster.leader(0).is_some_and(|leader| leader.id() != "a0")));
    cluster.heal();
    cluster.wait_ready()?;
    Ok(!is_lost(&router.call(&["ED.SYNC", "trip", &put])?))
}
