//! Splitting shards under load: first without faults, and then with crashes in the middle of splits.

use std::process::{Child, Stdio};

use anyhow::{Result, ensure};
use edkv_lab::{Cluster, Node, wait_until};
use edkv_wire::key_for_shard;

use super::{Harness, Setup, expect, processes};
use crate::record::WithoutMajority;

pub(super) fn for_split(setup: &mut Setup) {
    *setup = setup.clone().with_feed();
    setup.cluster.repair_after = None;
    processes::for_sigterm(setup);
}

/// A running `edkv` command. Dropping it kills it.
struct Tool(Child);

impl Tool {
    fn start(cluster: &Cluster, args: &[&str]) -> Result<Self> {
        Ok(Self(cluster.tool(args)?.stdout(Stdio::null()).stderr(Stdio::null()).spawn()?))
    }

    fn run(cluster: &Cluster, args: &[&str]) -> Result<()> {
        let output = cluster.tool(args)?.output()?;
        ensure!(output.status.success(), "edkv {args:?} failed: {}", String::from_utf8_lossy(&output.stderr));
        Ok(())
    }
}

impl Drop for Tool {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

pub(super) fn split(harness: &mut Harness) -> Result<()> {
    let (cluster, first) = (harness.cluster, harness.shards);
    let [double, quadruple] = [2, 4].map(|times| (times * first).to_string());
    harness.load.expect_splits();
    let doubling = || Tool::run(cluster, &["split", "--to", &double]);
    let calm = harness.record_fault("The shards are doubled".to_owned(), WithoutMajority::Nobody, doubling)?;
    harness.expect(expect::all_are_served("A split fails no call", calm, true));
    harness.heal()?;
    let (children, away) = (format!("{first}-{}", 2 * first - 1), harness.nodes()[2].zone());
    let parting = || Tool::run(cluster, &["home", "--shards", &children, away]);
    let calm = harness.record_fault("The children get another home".to_owned(), WithoutMajority::Nobody, parting)?;
    harness.expect(expect::all_are_served("Parting the halves fails no call", calm, true));
    harness.heal()?;

    type Damage = fn(&Node) -> Result<()>;
    let damages: [(&str, Damage); 3] =
        [("is killed", |_| Ok(())), ("loses its disk", Node::wipe_disk), ("reboots", Node::delete_marker)];
    for (node, (how, damage)) in harness.nodes().iter().zip(damages) {
        let tool = split_for_a_while(cluster, &quadruple)?;
        harness.kill(node)?;
        damage(node)?;
        drop(tool);
        harness.shards = cluster.current_placement()?.slots.shard_count();
        harness.fail_over_and_revive(node, &format!("{how} during a split"))?;
    }
    let tool = split_for_a_while(cluster, &quadruple)?;
    cluster.kill_all();
    drop(tool);
    harness.hold("Every node is killed during a split".to_owned(), WithoutMajority::Everybody, harness.period)?;
    harness.revive()?;

    let (city, zone) = (format!("{{{}}}", key_for_shard(0, first)), harness.nodes()[1].zone());
    harness.record_fault("The rest are split, and a city is isolated".to_owned(), WithoutMajority::Nobody, || {
        Tool::run(cluster, &["split", "--to", &quadruple])?;
        Tool::run(cluster, &["split", "--isolate", &city])?;
        Tool::run(cluster, &["home", "--key", &city, zone])
    })?;
    harness.heal()?;
    harness.shards = cluster.current_placement()?.slots.shard_count();
    let leader = &harness.nodes()[1];
    harness.isolate_and_kill(leader, harness.lease / 2)?;
    harness.fail_over_and_revive(leader, "is cut off and killed, as the city's leader")
}

/// Returns once a run towards `goal` shards has made a split, at a random moment of a later one.
fn split_for_a_while(cluster: &Cluster, goal: &str) -> Result<Tool> {
    let count = || anyhow::Ok(cluster.current_placement()?.slots.shard_count());
    let (next, tool) = ((count()? + 1).min(goal.parse()?), Tool::start(cluster, &["split", "--to", goal])?);
    wait_until("a split", || Ok(count()? >= next))?;
    std::thread::sleep(std::time::Duration::from_millis(fastrand::u64(..200)));
    Ok(tool)
}
