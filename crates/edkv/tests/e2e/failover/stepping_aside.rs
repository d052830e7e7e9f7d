//! A sick node hands its shards to sounder nodes, loses nothing, and takes them back by itself.

use std::fs::{self, File};
use std::time::Duration;

use anyhow::Result;
use edkv_cluster::Timing;
use edkv_lab::{Cluster, Congestion, Options, Slowness};

use crate::support::{Process, Records, Router, holds_within, led_by_a0, start, wait_until};

const LEASE: Duration = Duration::from_secs(1);
const LONG_TRIP: Duration = Duration::from_millis(300);

fn cluster() -> Result<Cluster> {
    start(Options { timing: Timing { lease: LEASE, ..led_by_a0().timing }, ..led_by_a0() })
}

fn lengthen(cluster: &Cluster, links: &[(&str, &str)], round_trip: Duration) {
    cluster.change_network(|it| links.iter().for_each(|(one, other)| it.set_round_trip(one, other, round_trip)));
}

/// Waits for `a0` to step aside for `cause`, and after the `cure` for its shards to return.
fn steps_aside(cluster: &Cluster, cause: &str, fault: impl FnOnce() -> Result<()>, cure: impl FnOnce()) -> Result<()> {
    let (sick, mut router, records) = (cluster.node("a0"), Router::new(cluster), Records::small(0..50));
    // A node that has only just started takes a long round trip for a sign of its own catching up.
    assert!(!holds_within(5, || Ok(sick.metric("edkv_spells_aside_total")? > 0.0)));
    let marks = router.mark_all()?;
    router.save(&records)?;
    fault()?;
    wait_until("the others to lead every shard", || {
        Ok(cluster.node("b0").serving()?.len() + cluster.node("c0").serving()?.len() == 6)
    })?;
    assert_eq!(sick.metric(&format!(r#"edkv_aside{{cause="{cause}"}}"#))?, 1.0);
    let status = String::from_utf8(cluster.tool(&["status"])?.output()?.stdout)?;
    assert!(status.lines().any(|it| it.contains("On a0, ") && it.contains("stepped aside")), "{status}");
    let (said, mut home) = (cluster.dir().join("home.log"), cluster.tool(&["home", "a", "--shards", "0"])?);
    let mut home = Process(home.stderr(File::create(&said)?).spawn()?);
    wait_until("edkv home to say why it waits", || Ok(fs::read_to_string(&said)?.contains("a0 has stepped aside")))?;

    cure();
    assert!(home.wait_for_exit()?.success());
    wait_until("the shards to go home", || Ok(sick.serving()?.len() == 6))?;
    assert_eq!(sick.status()?.aside_for, None);
    router.sync_from(&marks)?;
    router.check(&records)
}

#[test]
fn a_node_whose_round_trips_grow_long_steps_aside_and_returns() -> Result<()> {
    let (cluster, links) = (cluster()?, [("a", "b"), ("a", "c")]);
    let fault = || {
        lengthen(&cluster, &links, LONG_TRIP);
        Ok(())
    };
    steps_aside(&cluster, "delay", fault, || lengthen(&cluster, &links, Duration::ZERO))
}

#[test]
fn a_node_that_is_stopped_again_and_again_steps_aside_and_returns() -> Result<()> {
    let cluster = cluster()?;
    let slowness = Slowness { frozen_for: LEASE / 5, running_for: LEASE / 5, congestion: Congestion::default() };
    steps_aside(&cluster, "stopped", || cluster.node("a0").slow(slowness), || cluster.node("a0").resume())
}

#[test]
fn nobody_steps_aside_while_every_link_is_long_or_the_setting_forbids_it() -> Result<()> {
    let cluster = cluster()?;
    let steps_aside = |seconds| holds_within(seconds, || Ok(cluster.node("a0").status()?.spells_aside > 0));
    assert!(!steps_aside(5));
    lengthen(&cluster, &[("a", "b"), ("a", "c"), ("b", "c")], LONG_TRIP);
    assert!(!steps_aside(8), "every link is as long");

    let set = |value| anyhow::Ok(cluster.tool(&["config", "set", "step_aside", value])?.output()?.status.success());
    assert!(set("for-puts")?);
    lengthen(&cluster, &[("b", "c")], Duration::ZERO);
    assert!(!steps_aside(8), "only syncs are slow");
    assert!(set("always")?);
    wait_until("a0 to step aside", || Ok(cluster.node("a0").status()?.aside_for.is_some()))
}
