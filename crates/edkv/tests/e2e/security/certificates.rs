//! Replacing certificates while the nodes run.

use std::fs;
use std::time::Duration;

use anyhow::{Context, Result};
use edkv_lab::{Authority, Cluster, Connection, Issued, Node, Options, PATIENCE};
use edkv_secure::{Authorities, Connector, Credentials};

use crate::support::{Records, Router, single, small, start, wait_until};

const YEAR_2100: f64 = 4_102_444_800.0;

fn authority(cluster: &Cluster) -> Result<&Authority> {
    Ok(&cluster.secrets().context("it is secure")?.authority)
}

fn install(new: &Issued, in_use: &Issued) -> Result<()> {
    fs::copy(&new.certificate, &in_use.certificate)?;
    Ok(fs::copy(&new.key, &in_use.key).map(drop)?)
}

fn wait_for_metric(node: &Node, name: &str, port: &str, expected: f64) -> Result<()> {
    let sample = format!(r#"edkv_certificate_{name}{{port="{port}"}}"#);
    wait_until(&format!("{sample} to be {expected}"), || Ok(node.metric(&sample)? == expected))
}

#[test]
fn clients_are_shown_a_new_certificate_and_open_connections_stay() -> Result<()> {
    let cluster = start(Options { secure: true, ..single() })?;
    let (node, other) = (cluster.node("a0"), Authority::create(&cluster.dir().join("other"))?);
    let (host, mut open) = (node.addresses().client.ip().to_string(), node.connect()?);
    let tls = Some(Connector::new(&Authorities::load(&other.certificate())?, None));
    let trusting_other = Credentials { tls, ..cluster.credentials() };
    let ping = || Connection::open_as(node.addresses().client, PATIENCE, &trusting_other)?.call(&["PING"]);
    assert!(ping().is_err());

    install(&other.issue_until(&host, 2100)?, &authority(&cluster)?.files(&host))?;
    wait_for_metric(node, "expiry_timestamp_seconds", "client", YEAR_2100)?;
    assert_eq!(ping()?, open.call(&["PING"])?);
    assert!(node.connect().is_err());
    wait_until("a0 to log it", || Ok(node.log().contains("loaded a new client certificate")))
}

#[test]
fn a_bad_file_leaves_the_earlier_certificate_in_use_and_is_reported() -> Result<()> {
    let cluster = start(Options { secure: true, ..small() })?;
    let (a0, ours, foreign) =
        (cluster.node("a0"), authority(&cluster)?, Authority::create(&cluster.dir().join("other"))?);
    let (host, peer) = (a0.addresses().client.ip().to_string(), "a0.lab.edkv");
    let good = ours.issue_until(peer, 2100)?;
    let bad = [
        ("client", ours.issue_expired(&host)?, "it has expired"),
        ("peer", Issued { certificate: cluster.file_path().to_owned(), ..good.clone() }, "holds no certificate"),
        ("peer", Issued { key: ours.files(&host).key, ..good.clone() }, "it is no key for"),
        ("peer", ours.issue("a0.other.edkv")?, "it is not for a0.lab.edkv"),
        ("peer", foreign.issue(peer)?, "other nodes would refuse it: invalid peer certificate"),
    ];
    let (mut status, secrets) = (cluster.tool(&["status", "--tls-ca"])?, cluster.secrets().context("it is secure")?);
    status.arg(ours.certificate()).env("EDKV_PASSWORD_FILE", &secrets.password_file);
    wait_until("a healthy cluster", || Ok(status.output()?.status.success()))?;
    for (port, files, why) in bad {
        install(&files, &ours.files(if port == "client" { &host } else { peer }))?;
        let is_reported = |line: &str| line.contains(&format!("earlier {port} certificate")) && line.contains(why);
        wait_until(&format!("a0 to log that {why}"), || Ok(a0.log().lines().any(is_reported)))?;
        assert!(a0.status()?.problems.iter().any(|problem| is_reported(problem)));
        wait_for_metric(a0, "reload_failed", port, 1.0)?;
        wait_until("`edkv status` to hold up a rolling restart", || Ok(status.output()?.status.code() == Some(7)))?;
    }
    // With c0 gone, a sync needs new connections between a0 and b0, in both directions.
    ours.issue(&host)?;
    cluster.node("b0").restart().and_then(|()| cluster.wait_ready())?;
    cluster.node("c0").stop()?;
    Router::new(&cluster).save(&Records::small(0..20))?;

    install(&good, &ours.files(peer))?;
    wait_for_metric(a0, "reload_failed", "peer", 0.0)?;
    wait_for_metric(a0, "expiry_timestamp_seconds", "peer", YEAR_2100)
}

#[test]
fn the_peers_authority_is_changed_without_a_restart() -> Result<()> {
    let timing = edkv_cluster::Timing { lease: Duration::from_secs(4), ..small().timing };
    let cluster = start(Options { secure: true, timing, ..small() })?;
    let (old, new) = (authority(&cluster)?, Authority::create(&cluster.dir().join("new"))?);
    let (records, marks) = (Records::small(0..20), Router::new(&cluster).mark_all()?);
    fs::write(old.certificate(), [fs::read(old.certificate())?, fs::read(new.certificate())?].concat())?;
    for node in cluster.nodes() {
        let name = format!("{}.lab.edkv", node.id());
        install(&new.issue_until(&name, 2100)?, &old.files(&name))?;
        wait_for_metric(node, "expiry_timestamp_seconds", "peer", YEAR_2100)?;
    }
    // The clients follow the same file, so their nodes' certificate must move to the new authority too.
    let host = cluster.node("a0").addresses().client.ip().to_string();
    install(&new.issue_until(&host, 2100)?, &old.files(&host))?;
    for node in cluster.nodes() {
        wait_for_metric(node, "expiry_timestamp_seconds", "client", YEAR_2100)?;
    }
    let loads = |node: &Node| node.log().matches("loaded a new peer certificate").count();
    let before: Vec<_> = cluster.nodes().iter().map(loads).collect();
    fs::copy(new.certificate(), old.certificate())?;
    for (node, before) in cluster.nodes().iter().zip(before) {
        wait_until("the old authority to be dropped", || Ok(loads(node) > before))?;
    }
    Router::new(&cluster).save(&records)?;
    Router::new(&cluster).sync_from(&marks)?;

    // The watchdog makes new connections, which succeed only if both ends have the new files.
    cluster.node("a0").kill_sparing_watchdog();
    Router::new(&cluster).check(&records)?;
    let replicas = [cluster.node("b0").status()?.replicas, cluster.node("c0").status()?.replicas].concat();
    assert!(replicas.iter().any(|replica| replica.death_notices_used > 0));
    Ok(())
}

#[test]
fn a_node_whose_certificate_has_expired_is_not_ready() -> Result<()> {
    let cluster = start(Options { secure: true, ..single() })?;
    let (node, ours, name) = (cluster.node("a0"), authority(&cluster)?, "a0.lab.edkv");
    install(&ours.issue_until(name, 2100)?, &ours.files(name))?;
    wait_for_metric(node, "expiry_timestamp_seconds", "peer", YEAR_2100)?;
    node.set_clock_offset(100 * 365 * 86_400)?;
    wait_until("a0 to be unready", || Ok(!node.status()?.ready))?;
    assert!(node.status()?.problems.iter().any(|problem| problem.contains("the peer certificate has expired")));
    install(&ours.issue_until(name, 2200)?, &ours.files(name))?;
    node.wait_ready()
}
