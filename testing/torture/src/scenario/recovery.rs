//! Scenarios that run `edkv backup` and `edkv recover` under load, and crash the tool or the nodes part-way.
//!
//! The checker handles only one history. So a scenario that ends a history [starts a new record](Harness::start_afresh)
//! as soon as the next history serves. The transition itself is checked with [`DurablePuts`] made beforehand.

use std::collections::BTreeSet;
use std::process::{Child, Stdio};
use std::thread::sleep;

use anyhow::{Context, Result, ensure};
use edkv_lab::{Cluster, Node, Options, wait_for, wait_until};
use edkv_wire::resp::Reply;
use edkv_wire::{Receipt, key_for_shard};

use super::{Harness, Setup};
use crate::record::WithoutMajority;
use crate::report::Line;

/// A backup must not break any promise to clients, and must hold everything that was synced before the backup began.
pub(super) fn backup(harness: &mut Harness) -> Result<()> {
    let cluster = harness.cluster;
    let early = DurablePuts::make(cluster, "early")?;
    let crawling = Tool::start(cluster, &["backup", "abandoned", "--rate=1B"])?;
    harness.hold("A backup is under way, and is then killed".to_owned(), WithoutMajority::Nobody, harness.period)?;
    drop(crawling);
    ensure!(!cluster.dir().join("abandoned").exists(), "half of a backup passes for a whole one");

    let (tool, victim) = (Tool::start(cluster, &["backup", "whole", "--timeout=60s"])?, &harness.nodes()[1]);
    wait_until("the backup to begin", || {
        Ok(["whole", "whole.partial"].iter().any(|name| cluster.dir().join(name).exists()))
    })?;
    harness.kill(victim)?;
    harness.fail_over_and_revive(victim, "is killed as the backup reads from it")?;
    tool.finish()?;

    let other = Cluster::start_uninitialized(Options { dir: None, ..cluster.options().clone() })?;
    let path = cluster.dir().join("whole");
    let restore = ["init", "--cluster=cluster.toml", "--from", &path.to_string_lossy()];
    // Interrupt the first attempt with a power loss, as soon as a node has written anything.
    let interrupted = Tool::start(&other, &restore)?;
    wait_until("the init to begin", || Ok(other.nodes().iter().any(|node| node.data_dir().exists())))?;
    other.kill_all();
    drop(interrupted);
    other.nodes().iter().try_for_each(|node| node.delete_marker().and_then(|()| node.start()))?;
    // This attempt is correctly refused if the first had already sealed every node.
    let outcome = Tool::start(&other, &restore)?.finish();
    other.wait_ready().with_context(|| format!("the second init gave {outcome:?}"))?;
    early.expect_kept(harness, &other, true, "Another cluster restores all that was synced before the backup")
}

pub(super) fn for_partial_backup(setup: &mut Setup) {
    (setup.cluster.nodes_per_zone, setup.cluster.repair_after) = (2, None);
}

/// The backup must name exactly the shards that have no quorum, and must hold all that the other shards had synced.
pub(super) fn partial_backup(harness: &mut Harness) -> Result<()> {
    let (cluster, replicas) = (harness.cluster, harness.cluster.file().replicas);
    let (early, victims) =
        (DurablePuts::make(cluster, "early")?, Vec::from_iter(cluster.replicas(0).take(replicas / 2 + 1)));
    let is_down =
        |shard: &u32| victims.iter().all(|victim| cluster.replicas(*shard).any(|node| node.id() == victim.id()));
    let (down, up): (Vec<u32>, Vec<u32>) = (0..cluster.file().shards).partition(is_down);
    victims.iter().try_for_each(|node| harness.kill(node))?;
    let back_up = || {
        up.iter().try_for_each(|&shard| cluster.wait_for_leader(shard).map(drop))?;
        wait_until("the other shards to stop", || Ok(down.iter().all(|&shard| cluster.leader(shard).is_none())))?;
        let output = cluster.tool(&["backup", "saved", "--json"])?.output()?;
        let said = String::from_utf8_lossy(&output.stdout);
        let names_them = said.contains(&format!(r#""missing_shards":{down:?}"#).replace(' ', ""));
        ensure!(output.status.code() == Some(7) && names_them, "{down:?} are down, and {}: {said}", output.status);
        Ok(())
    };
    harness.record_fault(
        "A majority of some shards is killed, and a backup runs".to_owned(),
        WithoutMajority::Nobody,
        back_up,
    )?;
    harness.revive()?;

    let other = Cluster::start_uninitialized(Options { dir: None, ..cluster.options().clone() })?;
    let from = format!("--from={}", cluster.dir().join("saved.partial").display());
    ensure!(other.init(&[&from]).is_err(), "a backup that lacks shards passes for a whole one");
    other.init(&[&from, "--allow-missing-shards"])?;
    let is_restored =
        |shard: &&u32| call(&other, **shard, &["GET", &early.0[**shard as usize].0]).is_ok_and(|it| it != Reply::Nil);
    let (found, all) = (up.iter().filter(is_restored).count(), up.len());
    harness
        .expect(move |_| Line::new("The shards that served are restored", found == all, format!("{found} of {all}")));
    Ok(())
}

/// Most disks are lost. A recovery from a backup is interrupted by a crash and by a power loss, and is then run again.
pub(super) fn restore(harness: &mut Harness) -> Result<()> {
    let (cluster, shards) = (harness.cluster, format!("--shards=0-{}", harness.cluster.file().shards - 1));
    let restore = ["recover", "--yes", "--from=whole", &shards, "--timeout=60s"];
    let early = DurablePuts::make(cluster, "early")?;
    Tool::start(cluster, &["backup", "whole", "--timeout=60s"])?.finish()?;
    let late = DurablePuts::make(cluster, "late")?;

    let everyone: Vec<&Node> = harness.nodes().iter().collect();
    for victims in [&everyone[..1], &everyone[..]] {
        // The first node keeps its disk, which in the first round still holds the puts made after the backup.
        // The others are all down before any starts, or the first might be rebuilt in time to keep a quorum.
        everyone[1..].iter().try_for_each(|node| harness.kill(node))?;
        everyone[1..].iter().try_for_each(|node| node.wipe_disk().and_then(|()| node.start()))?;
        wait_for("the nodes to listen", || everyone.iter().try_for_each(|node| node.status().map(drop)))?;
        interrupt(harness, &restore, victims)?;
        finish(cluster, &restore)?;
        cluster.wait_ready()?;
    }
    go_on(harness, &early, &late)
}

/// Most disks are lost, and a node whose log is ahead of the survivor's is down. That node returns after the recovery.
pub(super) fn recover(harness: &mut Harness) -> Result<()> {
    let [survivor, blank @ .., absent] = harness.nodes() else { anyhow::bail!("this takes three nodes or more") };
    let (cluster, recover) = (harness.cluster, ["recover", "--yes", "--give-up", absent.id()]);
    let early = DurablePuts::make(cluster, "early")?;
    wait_for("the survivor to hold them", || early.check_held_by(survivor))?;
    harness.isolate(&[survivor]);
    harness.hold_through_failover(format!("{} is cut off", survivor.id()), WithoutMajority::Nobody, &[survivor])?;
    let late = DurablePuts::make(cluster, "late")?;

    // Kill the survivor too, or the packets delayed by the partition would reach it.
    cluster.kill_all();
    cluster.heal();
    blank.iter().try_for_each(|node| node.wipe_disk().and_then(|()| node.start()))?;
    survivor.start()?;
    let running: Vec<&Node> = blank.iter().chain([survivor]).collect();
    wait_for("the nodes to listen", || running.iter().try_for_each(|node| node.status().map(drop)))?;
    interrupt(harness, &recover, &running)?;
    finish(cluster, &recover)?;
    go_on(harness, &early, &late)?;

    let is_set_aside = |file: &std::fs::DirEntry| file.path().extension().is_some_and(|it| it == "backup");
    let (files, shards) = (absent.data_dir().read_dir()?.flatten().filter(is_set_aside).count(), cluster.file().shards);
    let claim = "The node that returns sets its old keys aside";
    harness.expect(move |_| Line::new(claim, files >= shards as usize, format!("{files} files for {shards} shards")));
    Ok(())
}

/// Repeats a recovery until every shard serves. The command is correctly refused if the first attempt got far enough.
fn finish(cluster: &Cluster, args: &[&str]) -> Result<()> {
    wait_for("every shard to be recovered", || {
        let outcome = Tool::start(cluster, args)?.finish();
        ensure!((0..cluster.file().shards).all(|shard| cluster.leader(shard).is_some()), "{outcome:?}");
        Ok(())
    })
}

/// Runs a tool until shortly after some shard has a new history, and then kills the tool and reboots `victims`.
fn interrupt(harness: &Harness, args: &[&str], victims: &[&Node]) -> Result<()> {
    let histories = || {
        let replicas = harness.nodes().iter().filter_map(|node| node.status().ok()).flat_map(|status| status.replicas);
        replicas.filter_map(|replica| replica.history.filter(|_| replica.is_recovered)).collect::<BTreeSet<_>>()
    };
    let (before, mut tool) = (histories(), Tool::start(harness.cluster, args)?);
    if let Err(late) = wait_until("a new history", || Ok(!histories().is_subset(&before))) {
        _ = tool.0.kill();
        return Err(late.context(tool.finish().err().map_or("the tool has succeeded".into(), |it| it.to_string())));
    }
    sleep(harness.lease.mul_f64(4.0 * fastrand::f64().powi(3)));
    victims.iter().try_for_each(|node| harness.kill(node))?;
    drop(tool);
    victims.iter().try_for_each(|node| node.delete_marker().and_then(|()| node.start()))?;
    wait_for("the nodes to listen", || victims.iter().try_for_each(|node| node.status().map(drop)))
}

/// The new history must keep every promise from its first moment, while old replicas return and a leader dies.
fn go_on(harness: &mut Harness, early: &DurablePuts, late: &DurablePuts) -> Result<()> {
    harness.start_afresh()?;
    harness.hold("The new history serves".to_owned(), WithoutMajority::Nobody, harness.period)?;
    harness.nodes().iter().try_for_each(Node::start)?;
    let (nodes, mut confirmed) = (harness.nodes(), 0);
    harness.record_fault("Any node that was down returns".to_owned(), WithoutMajority::Nobody, || {
        for node in nodes.iter().rev() {
            confirmed += wait_for("a node to listen", || Ok(early.confirmed_by(node)? + late.confirmed_by(node)?))?;
        }
        Ok(())
    })?;
    harness.revive()?;
    harness.expect(move |_| Line::new("No node confirms an old receipt", confirmed == 0, format!("{confirmed} were")));

    let first = &harness.nodes()[0];
    harness.isolate_and_kill(first, harness.lease / 2)?;
    harness.fail_over_and_revive(first, "is killed")?;
    early.expect_kept(harness, harness.cluster, true, "What the source held is there")?;
    late.expect_kept(harness, harness.cluster, false, "What it lacked does not reappear")
}

/// The key and the receipt of one durable put on each shard.
struct DurablePuts(Vec<(String, String)>);

impl DurablePuts {
    fn make(cluster: &Cluster, name: &str) -> Result<Self> {
        let durable_put = |shard| {
            let key = format!("{{{}}}:{name}", key_for_shard(shard, cluster.file().shards));
            let reply = call(cluster, shard, &["ED.SET", &key, "pledged", "DURABLE"])?;
            let receipt = reply.as_array().and_then(|pair| pair.last()?.as_str()).context("there is no receipt")?;
            Ok((key, receipt.to_owned()))
        };
        (0..cluster.file().shards).map(durable_put).collect::<Result<_>>().map(Self)
    }

    fn check_held_by(&self, node: &Node) -> Result<()> {
        for (replica, (key, receipt)) in node.status()?.replicas.iter().zip(&self.0) {
            ensure!(replica.commit_index >= Receipt::parse(receipt.as_bytes())?.index, "it lacks {key}");
        }
        Ok(())
    }

    /// How many syncs and fates of these puts succeed at `node`.
    fn confirmed_by(&self, node: &Node) -> Result<usize> {
        let (mut connection, mut confirmed) = (node.connect()?, 0);
        connection.call(&["ED.HOLD", "0"])?;
        for (key, receipt) in &self.0 {
            for question in ["ED.FATE", "ED.SYNC"] {
                confirmed += usize::from(!matches!(connection.call(&[question, key, receipt])?, Reply::Error(_)));
            }
        }
        Ok(confirmed)
    }

    /// Expects that `cluster` now has all of these keys (if `all`) or none.
    fn expect_kept(&self, harness: &mut Harness, cluster: &Cluster, all: bool, claim: &'static str) -> Result<()> {
        let is_there = |(shard, (key, _)): (u32, &(String, String))| {
            Ok(usize::from(call(cluster, shard, &["GET", key])? != Reply::Nil))
        };
        let (found, shards) = ((0..).zip(&self.0).map(is_there).sum::<Result<usize>>()?, self.0.len());
        harness.expect(move |_| {
            Line::new(claim, found == if all { shards } else { 0 }, format!("{found} of {shards} puts are"))
        });
        Ok(())
    }
}

/// Sends a command to a shard's leader until the reply is not an error.
fn call(cluster: &Cluster, shard: u32, command: &[&str]) -> Result<Reply> {
    wait_for(&format!("shard {shard} to answer"), || {
        match cluster.leader(shard).context("nobody serves it")?.connect()?.call(command)? {
            Reply::Error(error) => Err(error.into()),
            reply => Ok(reply),
        }
    })
}

/// A run of the `edkv` program against a cluster. Dropping this value kills the process.
struct Tool(Child);

impl Tool {
    fn start(cluster: &Cluster, args: &[&str]) -> Result<Self> {
        Ok(Self(cluster.tool(args)?.stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::piped()).spawn()?))
    }

    fn finish(mut self) -> Result<()> {
        let said = std::io::read_to_string(self.0.stderr.take().context("it was asked for")?)?;
        ensure!(self.0.wait()?.success(), "the tool failed: {}", said.trim());
        Ok(())
    }
}

impl Drop for Tool {
    fn drop(&mut self) {
        // These fail only if the process has already ended.
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}
