//! The metrics change when they should, and the alert rules are valid and refer to metrics that exist.

use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result};
use edkv_cluster::{Timing, Window};
use edkv_lab::{Cluster, Node, Options, wait_for};
use edkv_wire::key_for_shard;

use crate::support::{Router, impatient, is_lost, is_refusal, led_by_a0, receipt, small, start, wait_until};

pub(crate) const MONITORING: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy");

fn wait_until_positive(nodes: &[&Node], sample: &str) -> Result<()> {
    let is_positive = |node: &&Node| node.metric(sample).is_ok_and(|value| value > 0.0);
    wait_until(&format!("{sample} to be above 0"), || Ok(nodes.iter().any(is_positive)))
}

#[test]
#[ignore = "cargo xtask compat"]
fn promtool_accepts_the_alert_rules_and_each_fires_when_it_should() -> Result<()> {
    for args in [["check", "rules", "alerts.yml"], ["test", "rules", "alerts.test.yml"]] {
        let output = Command::new("promtool").args(args).current_dir(MONITORING).output().context("promtool")?;
        assert!(output.status.success(), "{output:?}");
    }
    Ok(())
}

#[test]
fn every_metric_in_the_alert_rules_exists() -> Result<()> {
    let metrics = start(Options { secure: true, ..small() })?.home_node(0).metrics()?;
    let rules = std::fs::read_to_string(format!("{MONITORING}/alerts.yml"))?;
    let words = rules.split(|letter: char| !letter.is_alphanumeric() && letter != '_');
    for name in words.filter(|word| word.starts_with("edkv_")) {
        assert!(metrics.get(name).is_some(), "{name} is not reported");
    }
    assert!(metrics.get(r#"edkv_sync_wait_seconds_bucket{le="0.02"}"#).is_some());
    Ok(())
}

#[test]
fn a_node_that_waits_to_join_reports_that_it_is_not_ready() -> Result<()> {
    let cluster = Cluster::start_uninitialized(small())?;
    let metrics = wait_for("a0 to listen", || cluster.node("a0").metrics())?;
    assert_eq!((metrics.get("edkv_ready"), metrics.get("edkv_cluster_version")), (Some(0.0), None));
    Ok(())
}

#[test]
fn a_full_window_and_a_lagging_follower_show() -> Result<()> {
    // The lease must outlast the filling of the window.
    let timing = Timing { lease: Duration::from_secs(4), ..small().timing };
    let window = Window { entries: 10, age: Duration::from_secs(600), ..Window::default() };
    let cluster = start(Options { timing, window, ..led_by_a0() })?;
    let (leader, key) = (cluster.node("a0"), key_for_shard(0, 6));
    let mut client = leader.connect()?;
    cluster.node("c0").kill();
    let put = receipt(&client.call(&["ED.SET", &key, "here"])?)?;
    receipt(&client.call(&["ED.SYNC", &key, &put, "TIMEOUT", "60000"])?)?;
    assert_eq!(leader.metric("edkv_sync_wait_seconds_count")?, 1.0);
    assert!(leader.metric("edkv_flush_seconds_sum")? > 0.0);
    assert!(leader.metric(r#"edkv_shard_follower_lag_entries{shard="0",follower="c0"}"#)? >= 1.0);
    assert_eq!(leader.metric(r#"edkv_shard_follower_lag_entries{shard="0",follower="b0"}"#)?, 0.0);
    assert_eq!(leader.metric(r#"edkv_shard_backpressure_total{shard="0"}"#)?, 0.0);

    let mut client = impatient(leader)?;
    cluster.node("b0").kill();
    while !is_refusal(&client.call(&["SET", &key, "there"])?) {}
    assert_eq!(leader.metric(r#"edkv_shard_window_entries{shard="0"}"#)?, 10.0);
    assert_eq!(leader.metric(r#"edkv_shard_window_fill_ratio{shard="0"}"#)?, 1.0);
    assert!(leader.metric(r#"edkv_shard_window_age_seconds{shard="0"}"#)? > 0.0);
    assert!(leader.metric(r#"edkv_shard_backpressure_total{shard="0"}"#)? >= 1.0);
    Ok(())
}

#[test]
fn a_failover_shows_as_a_cut_and_a_leader_away_from_home() -> Result<()> {
    let cluster = start(led_by_a0())?;
    let (others, away) = ([cluster.node("b0"), cluster.node("c0")], r#"edkv_shard_away_from_home{shard="0"}"#);
    assert_eq!(cluster.node("a0").metric(away)?, 0.0);

    cluster.node("a0").kill();
    assert!(is_lost(&Router::new(&cluster).call(&["ED.SYNC", &key_for_shard(0, 6), "WHOLE"])?));
    wait_until_positive(&others, away)?;
    wait_until_positive(&others, r#"edkv_shard_cuts_total{shard="0"}"#)?;
    wait_until_positive(&others, "edkv_losses_reported_total")
}
