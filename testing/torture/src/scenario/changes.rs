//! Scenarios that change the cluster's nodes under load: first without faults, and then with crashes during the moves.

use std::time::Duration;

use anyhow::Result;
use edkv_cluster::AdminOp;
use edkv_lab::{Cluster, Node, wait_for, wait_until};

use super::aim::MAX_REPEATS;
use super::{Harness, Setup, expect, processes};
use crate::load::AckedWrites;
use crate::record::WithoutMajority;
use crate::report::Line;

/// Gives each zone a spare node. Repair is off, or it could finish the work that an admin operation should have done.
pub(super) fn with_spares(setup: &mut Setup) {
    setup.cluster.repair_after = None;
    setup.cluster.spares_per_zone = 1;
}

pub(super) fn for_drain(setup: &mut Setup) {
    with_spares(setup);
    processes::for_sigterm(setup);
}

pub(super) fn for_repair(setup: &mut Setup) {
    with_spares(setup);
    setup.cluster.repair_after = Some(Duration::from_secs(3));
}

/// Planned changes must lose nothing, and no shard may be led from another zone, even briefly.
pub(super) fn drain(harness: &mut Harness) -> Result<()> {
    harness.expect(expect::nothing_is_lost);
    harness.expect(expect::no_sync_fails);
    let (cluster, old) = (harness.cluster, &harness.nodes()[0]);
    let elsewhere = || elections(&cluster.nodes()[1..]);
    let before = elsewhere()?;
    if harness.lease > harness.period {
        // A new replica counts only after a lease. With a long lease, run the moves in parallel to save time.
        cluster.admin(&AdminOp::Pace(u32::MAX))?;
    }

    let new = cluster.add_node(old.zone())?;
    await_admin_op(harness, format!("{} is added", new.id()))?;
    cluster.admin(&AdminOp::Drain(old.id().to_owned()))?;
    await_admin_op(harness, format!("{} is drained", old.id()))?;
    old.restart()?;
    cluster.admin(&AdminOp::Undrain(old.id().to_owned()))?;
    await_admin_op(harness, format!("{} has been restarted, and fills again", old.id()))?;
    cluster.admin(&AdminOp::Remove(new.id().to_owned()))?;
    await_admin_op(harness, format!("{} is removed", new.id()))?;

    let won = elsewhere()? - before;
    harness.expect(move |_| Line::new("Leaders stay in their zone", won == 0, format!("other zones won {won} terms")));
    Ok(())
}

/// Adds a node, and then runs drains that each reverse the previous one. Both the sources and the targets of moves
/// crash.
pub(super) fn interrupted(harness: &mut Harness) -> Result<()> {
    harness.expect(expect::writes_are_lost);
    let (cluster, old) = (harness.cluster, &harness.nodes()[0]);
    let shift = |from: &Node, to: &Node| {
        cluster.admin(&AdminOp::Undrain(to.id().to_owned()))?;
        cluster.admin(&AdminOp::Drain(from.id().to_owned()))
    };
    cluster.admin(&AdminOp::Pace(1))?;

    let new = cluster.add_node(old.zone())?;
    let mut has_trapped_puts = crash_amid_moves(harness, new, "is killed as it fills", |_| Ok(()))?;
    for _ in 0..MAX_REPEATS {
        shift(old, new)?;
        has_trapped_puts |= crash_amid_moves(harness, old, "is killed as it is drained", |_| Ok(()))?;
        has_trapped_puts |= crash_amid_moves(harness, new, "loses its disk as it fills", Node::wipe_disk)?;
        shift(new, old)?;
        has_trapped_puts |= crash_amid_moves(harness, new, "reboots as it is drained", Node::delete_marker)?;
        if has_trapped_puts {
            break;
        }
    }

    shift(old, new)?;
    await_moves(cluster)?;
    cluster.kill_all();
    harness.hold("The power fails during a drain".to_owned(), WithoutMajority::Everybody, harness.period)?;
    cluster.members().into_iter().try_for_each(|node| node.delete_marker().and_then(|()| node.start()))?;
    cluster.admin(&AdminOp::Pace(4))?;
    cluster.admin(&AdminOp::Remove(old.id().to_owned()))?;
    await_admin_op(harness, format!("{} is removed", old.id()))
}

/// A node dies permanently. Its replacement crashes too, and then the old machine unexpectedly returns.
pub(super) fn replace(harness: &mut Harness) -> Result<()> {
    harness.expect(expect::writes_are_lost);
    let (cluster, old) = (harness.cluster, &harness.nodes()[0]);
    let trapped = harness.isolate_and_kill(old, harness.lease / 2)?;
    // Heal only after the failover. Healing may deliver what the dead node had sent, which would save the trapped puts.
    wait_until("another leader to take a put", || Ok(harness.load.recent_writes().has_left_behind(&trapped)))?;
    cluster.heal();
    let new = cluster.start_spare(old.zone())?;
    cluster.admin(&AdminOp::Replace { old: old.id().to_owned(), new: new.entry() })?;
    crash_amid_moves(harness, new, "is killed as it replaces a dead node", |_| Ok(()))?;
    harness.record_fault(format!("{} is replaced", old.id()), WithoutMajority::Nobody, || {
        wait_for("the replacement to finish", || cluster.check_ready())
    })?;

    old.start()?;
    let refused = || old.wait_for_exit().map(drop);
    harness.record_fault(
        format!("{} returns with its disk and its freshness marker, and is refused", old.id()),
        WithoutMajority::Nobody,
        refused,
    )?;
    harness.heal()
}

/// The node that leads the meta group dies, and no operator acts. After the automatic repair, a minority of the other
/// zones dies too. The first node then returns, and crashes while taking over from a frozen node.
pub(super) fn repair(harness: &mut Harness) -> Result<()> {
    harness.expect(expect::writes_are_lost);
    let (cluster, first) = (harness.cluster, &harness.nodes()[0]);
    let second = cluster.add_node(first.zone())?;
    await_admin_op(harness, format!("{} is added", second.id()))?;

    let trapped = harness.isolate_and_kill(first, harness.lease / 2)?;
    wait_until("another leader to take a put", || Ok(harness.load.recent_writes().has_left_behind(&trapped)))?;
    cluster.heal();
    harness.record_fault(format!("{} is dead, and is repaired", first.id()), WithoutMajority::Nobody, || {
        cluster.wait_repaired(&[first])
    })?;

    harness.nodes()[1..=harness.minority()].iter().try_for_each(|node| harness.kill(node))?;
    harness.record_fault("A minority of the other zones dies too".to_owned(), WithoutMajority::Nobody, || {
        (0..cluster.file().shards).try_for_each(|shard| cluster.wait_for_leader(shard).map(drop))
    })?;
    harness.hold("The rebuilt replicas complete each majority".to_owned(), WithoutMajority::Nobody, harness.period)?;
    harness.revive()?;

    second.pause();
    crash_amid_moves(harness, first, "is killed as it takes over from a frozen node", |_| Ok(()))?;
    harness.record_fault(format!("{} is frozen, and is repaired", second.id()), WithoutMajority::Nobody, || {
        cluster.wait_repaired(&[second])
    })?;
    second.resume();
    await_admin_op(harness, format!("{} wakes, and is given work again", second.id()))
}

/// Moves every shard's home to one zone, and then to another. The leaders are killed during the transfers.
pub(super) fn home(harness: &mut Harness) -> Result<()> {
    harness.expect(expect::writes_are_lost);
    let shards: Vec<u32> = (0..harness.cluster.file().shards).collect();
    for pair in harness.nodes().windows(2).take(2) {
        let (old, new) = (&pair[0], &pair[1]);
        let how = format!("is killed, after {} has become the home", new.zone());
        harness.cluster.admin(&AdminOp::Home { shards: shards.clone(), zone: new.zone().to_owned() })?;
        // This partition cannot be timed with `trap_puts`, because the leader transfers have already begun.
        harness.isolate(&[old]);
        harness.hold_isolated(old, harness.lease / 2)?;
        harness.kill(old)?;
        harness.fail_over_and_revive(old, &how)?;

        harness.isolate_and_kill(new, harness.lease / 2)?;
        harness.fail_over_and_revive(new, &how)?;
    }
    Ok(())
}

/// Kills `node` at a random point of a move, applies `harm`, and restarts the node. The moves continue meanwhile.
/// Returns whether the node acknowledged a put while partitioned, and was then replaced as leader.
fn crash_amid_moves(harness: &mut Harness, node: &Node, how: &str, harm: fn(&Node) -> Result<()>) -> Result<bool> {
    await_moves(harness.cluster)?;
    std::thread::sleep(harness.lease.mul_f64(1.5 * fastrand::f64()));
    // A node that has only just been added may not be listening yet.
    let epochs = harness.epochs_served_by(node).unwrap_or_default();
    harness.isolate(&[node]);
    let trapped = AckedWrites { epochs, since: harness.load.next_id() };
    harness.hold(format!("{} is cut off", node.id()), WithoutMajority::Nobody, harness.lease / 2)?;
    harness.kill(node)?;
    harm(node)?;
    harness.hold(format!("{} {how}", node.id()), WithoutMajority::Nobody, harness.period)?;
    let has_trapped_puts = harness.load.recent_writes().has_left_behind(&trapped);
    harness.cluster.heal();
    node.start()?;
    // Until the node is ready it counts as failed, and another fault would exceed a minority.
    node.wait_ready().map(|()| has_trapped_puts)
}

fn await_moves(cluster: &Cluster) -> Result<()> {
    wait_until("a move to be under way", || {
        Ok(cluster.current_placement()?.groups().any(|(_, placed)| placed.is_moving()))
    })
}

/// Waits until the last admin operation has been carried out, and then for one period.
fn await_admin_op(harness: &mut Harness, what: String) -> Result<()> {
    let cluster = harness.cluster;
    harness.record_fault(what, WithoutMajority::Nobody, || cluster.wait_ready())?;
    harness.heal()
}

/// How many elections these nodes have won since they started.
fn elections(nodes: &[Node]) -> Result<u64> {
    nodes.iter().map(|node| Ok(node.metric("edkv_elections_total")? as u64)).sum()
}
