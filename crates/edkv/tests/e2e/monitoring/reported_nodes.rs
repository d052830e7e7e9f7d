//! What clients and operators are told about nodes that are dead, full, or behind TLS.

use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use edkv_cluster::AdminOp;
use edkv_lab::{Cluster, Connection, Node, Options, PATIENCE, wait_for, wait_until};
use edkv_wire::NO_ROOM_FOR_CLIENTS;
use edkv_wire::resp::Reply;

use crate::backups::backup_and_inspect::edkv;
use crate::support::{Process, led_by_a0, serve, single, start};

/// The words of a reply, with nothing of its nesting.
fn words(reply: &Reply) -> String {
    match (reply, reply.as_array()) {
        (Reply::Int(number), _) => number.to_string(),
        (_, Some(items)) => items.iter().map(words).collect::<Vec<_>>().join(" "),
        _ => reply.as_str().map_or_else(|| format!("{reply:?}"), str::to_owned),
    }
}

fn ask(node: &Node, command: &str) -> Result<String> {
    Ok(words(&node.connect()?.call(&command.split(' ').collect::<Vec<_>>())?))
}

/// Fails unless every `CLUSTER` reply of `a0` says the same of `c0`, and calls no other node failed.
fn check_listing(cluster: &Cluster, has_failed: bool) -> Result<()> {
    let (a0, port) = (cluster.node("a0"), cluster.node("c0").addresses().client.port());
    let (slots, nodes) = (ask(a0, "CLUSTER SLOTS")?, ask(a0, "CLUSTER NODES")?);
    let (shards, info) = (ask(a0, "CLUSTER SHARDS")?, ask(a0, "CLUSTER INFO")?);
    ensure!(slots.contains(&format!(" {port} ")) != has_failed, "{slots}");
    let line = nodes.lines().find(|line| line.contains(&format!(":{port}@"))).context("c0 is not listed")?;
    ensure!(line.contains(" slave,fail ") == has_failed && line.ends_with(" disconnected") == has_failed, "{nodes}");
    ensure!(shards.contains(&format!("health fail port {port}")) == has_failed, "{shards}");
    ensure!(info.contains(&format!("cluster_nodes_fail:{}\r", u8::from(has_failed))), "{info}");
    Ok(())
}

#[test]
fn a_frozen_or_dead_node_is_listed_as_failed_until_it_returns() -> Result<()> {
    // A node is silent after half of this time. There is no other node to repair onto.
    let cluster = start(Options { repair_after: Some(Duration::from_secs(6)), ..led_by_a0() })?;
    let c0 = cluster.node("c0");
    wait_for("c0 to be listed", || check_listing(&cluster, false))?;
    c0.pause();
    wait_for("c0 to be listed as failed", || check_listing(&cluster, true))?;
    c0.resume();
    wait_for("c0 to be listed again", || check_listing(&cluster, false))?;
    c0.kill();
    wait_for("c0 to be listed as failed", || check_listing(&cluster, true))
}

#[test]
fn the_clusters_size_counts_masters_and_its_epoch_rises_with_a_change_of_leader() -> Result<()> {
    let cluster = start(led_by_a0())?;
    let field = |name: &str| -> Result<u64> {
        let info = ask(cluster.node("b0"), "CLUSTER INFO")?;
        Ok(info.lines().find_map(|line| line.strip_prefix(name)).context("the field is missing")?.parse()?)
    };
    wait_until("b0 to know the one master", || Ok(field("cluster_size:")? == 1))?;
    let before = field("cluster_current_epoch:")?;
    cluster.admin(&AdminOp::Home { shards: (0..3).collect(), zone: "b".to_owned() })?;
    wait_until("b0 to be a master", || Ok(field("cluster_size:")? == 2 && field("cluster_my_epoch:")? > 0))?;
    cluster.admin(&AdminOp::Home { shards: (3..6).collect(), zone: "b".to_owned() })?;
    wait_until("the epoch to rise", || Ok(field("cluster_current_epoch:")? > before))
}

#[test]
fn a_node_with_tls_names_its_port_for_tls_and_keeps_the_hash_seed_from_clients() -> Result<()> {
    let cluster = start(Options { secure: true, ..single() })?;
    let (a0, secrets) = (cluster.node("a0"), cluster.secrets().context("it is secure")?);
    let shards = ask(a0, "CLUSTER SHARDS")?;
    assert!(shards.contains(&format!("tls-port {}", a0.addresses().client.port())), "{shards}");

    cluster.admin(&AdminOp::Pace(5))?;
    let has_seed = |credentials| -> Result<bool> {
        let reply = Connection::open_as(a0.addresses().client, PATIENCE, credentials)?.call(&["ED.PLACEMENT"])?;
        Ok(serde_json::from_str::<serde_json::Value>(&words(&reply))?["hash_seed"].is_u64())
    };
    assert_eq!((has_seed(&secrets.admin)?, has_seed(&secrets.data)?), (true, false));
    Ok(())
}

#[test]
fn operators_reach_a_node_that_is_at_its_limit_of_clients() -> Result<()> {
    for passwords in [&[][..], &[("EDKV_PASSWORD", "sesame"), ("EDKV_ADMIN_PASSWORD", "root-key")]] {
        let cluster = start(single())?;
        let (a0, node) = (cluster.node("a0"), serve(&cluster));
        a0.stop()?;
        let mut limited = Command::new("sh");
        limited.args(["-c", r#"ulimit -n 512; exec "$@""#, "sh"]).arg(node.get_program()).args(node.get_args());
        let _process = Process(limited.envs(passwords.iter().copied()).spawn()?);
        let log_in = |password| {
            let mut connection = a0.connect()?;
            let reply = connection.call(&["AUTH", password])?;
            ensure!(!matches!(reply, Reply::Error(_)), "{reply:?}");
            Ok(connection)
        };
        let tool = |args: &[&str]| -> Result<String> {
            let output =
                cluster.tool(args)?.env("EDKV_PASSWORD", "sesame").envs(passwords.first().copied()).output()?;
            Ok(String::from_utf8([output.stdout, output.stderr].concat())?)
        };
        wait_until("a0 to serve", || Ok(tool(&["status"])?.contains("is healthy")))?;
        let crowd = (0..256).map(|_| wait_for("a place", || log_in("sesame"))).collect::<Result<Vec<_>>>()?;
        let refusal = log_in("sesame").err().context("there is no limit")?.to_string();
        assert!(refusal.contains(NO_ROOM_FOR_CLIENTS.trim_start_matches("ERR ")), "{refusal}");

        let status = tool(&["status"])?;
        assert!(status.contains("6 of 6 shards serve") && status.contains("limit of 256 clients"), "{status}");
        assert!(!status.contains("Start it"), "{status}");
        if passwords.is_empty() {
            edkv(&cluster, &["node", "pace", "3"], "", 0)?;
        } else {
            assert_eq!(
                log_in("root-key")?.call(&["CLIENT", "KILL", "USER", "default"])?,
                Reply::Int(crowd.len() as i64)
            );
        }
    }
    Ok(())
}
