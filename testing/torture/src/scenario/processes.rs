//! Scripts that stop, kill and pause nodes. Every node leads some shards, so each of these strikes leaders.

use std::time::Duration;

use anyhow::Result;
use edkv_lab::Node;

use super::aim::MAX_REPEATS;
use super::{Setup, Stage, expect};
use crate::record::Stranded;
use crate::report::Line;

/// A machine that dies takes with it what had not yet left its buffers. On loopback everything has left at once, so
/// the node is cut off this long before it is killed.
const LAST_MOMENTS: Duration = Duration::from_millis(20);

pub(super) fn for_sigterm(setup: &mut Setup) {
    if setup.busy_machine {
        setup.cluster.timing.lease = Duration::from_secs(3);
    }
}

pub(super) fn sigterm(stage: &mut Stage) -> Result<()> {
    stage.expect(expect::nothing_is_lost);
    stage.expect(expect::no_sync_fails);
    for node in stage.nodes() {
        stage.note(format!("{} is sent SIGTERM, and hands over", node.id()), Stranded::Nobody, || node.stop())?;
        stage.fail_over_and_revive(node, "is down")?;
    }
    Ok(())
}

pub(super) fn kill(stage: &mut Stage) -> Result<()> {
    stage.expect(expect::faults_bite);
    for node in stage.nodes() {
        stage.kill(node)?;
        stage.hold(format!("{} is killed, and started again at once", node.id()), Stranded::Nobody, Duration::ZERO)?;
        stage.revive()?;

        stage.cut_off_and_kill(node, LAST_MOMENTS)?;
        stage.fail_over_and_revive(node, "is killed")?;
    }
    Ok(())
}

/// The watchdog outlives each kill, so a successor serves within the dead leader's lease. The node's next run meets the
/// will of its last one, and one that was paused dies with requests waiting and an election perhaps under way.
pub(super) fn death_notice(stage: &mut Stage) -> Result<()> {
    let mut used = 0;
    for _ in 0..MAX_REPEATS {
        for node in stage.nodes() {
            used += kill_thrice(stage, node)?;
        }
        // On a busy machine, a death notice may come only after the lease has run out.
        if used > 0 {
            break;
        }
    }
    let figure = format!("{used} elections began within a dead leader's lease");
    stage.expect(move |_| Line::new("A death notice is sent, and spares its heirs the lease", used > 0, figure));
    Ok(())
}

/// Returns how many elections the others began early, because of this node's death notices.
fn kill_thrice(stage: &mut Stage, node: &Node) -> Result<u64> {
    let others = stage.all_but(&[node]);
    let used_at =
        |other: &&Node| Ok(other.status()?.replicas.iter().map(|replica| replica.death_notices_used).sum::<u64>());
    let death_notices_used = || others.iter().map(used_at).sum::<Result<u64>>();
    let before = death_notices_used()?;

    stage.kill_by(node, Node::kill_sparing_watchdog)?;
    stage.fail_over_and_revive(node, "is killed, and its death notice is sent")?;

    stage.kill_by(node, Node::kill_sparing_watchdog)?;
    stage.hold(format!("{} is killed, and races its death notice", node.id()), Stranded::Nobody, Duration::ZERO)?;
    stage.revive()?;

    node.pause();
    stage.hold(format!("{} is paused for its lease", node.id()), Stranded::Nobody, stage.lease)?;
    stage.kill_by(node, Node::kill_sparing_watchdog)?;
    stage.fail_over_and_revive(node, "is killed, and its death notice comes late")?;
    Ok(death_notices_used()? - before)
}

/// A leader that is cut off flushes puts that will be lost. When it returns they are in its log, and must stay lost
/// even though leadership comes home to it.
pub(super) fn divergent_tail(stage: &mut Stage) -> Result<()> {
    stage.expect(expect::faults_bite);
    for node in stage.nodes() {
        stage.cut_off_and_kill(node, stage.lease)?;
        stage.fail_over_and_revive(node, "is killed, with a tail on its disk")?;
    }
    Ok(())
}

pub(super) fn pause(stage: &mut Stage) -> Result<()> {
    for node in stage.nodes() {
        // It wakes to a queue of requests that were sent after its successor had begun.
        node.pause();
        stage.hold_through_failover(
            format!("{} is paused until it is replaced", node.id()),
            Stranded::Nobody,
            &[node],
        )?;
        node.resume();
        stage.heal()?;

        // It wakes in the middle of the election.
        node.pause();
        stage.hold(
            format!("{} is paused for a little over its lease", node.id()),
            Stranded::Nobody,
            stage.lease * 5 / 4,
        )?;
        node.resume();
        stage.heal()?;
    }
    Ok(())
}

pub(super) fn kill_all(stage: &mut Stage) -> Result<()> {
    stage.expect(expect::faults_bite);
    let kill_everyone = |stage: &mut Stage, what: &str| {
        stage.cluster.check_none_exited()?;
        stage.cluster.kill_all();
        stage.hold(what.to_owned(), Stranded::Everybody, stage.spell)
    };
    kill_everyone(stage, "Every node is killed")?;
    stage.revive()?;

    kill_everyone(stage, "Every node is killed, and loses its witness as in a reboot")?;
    stage.nodes().iter().try_for_each(Node::forget_witness)?;
    stage.revive()?;

    // A kill spares what was written to a file, so puts are lost only if their leader is not there to be elected.
    for node in &stage.nodes()[..2] {
        stage.cut_off_for(node, stage.lease / 2)?;
        kill_everyone(stage, "Every node is killed")?;
        stage.all_but(&[node]).into_iter().try_for_each(Node::start)?;
        stage.fail_over_and_revive(node, "is the last to return")?;
    }
    Ok(())
}

/// Billing dawdles for long enough that a whole failover fits between its get and its sync.
pub(super) fn for_billing(setup: &mut Setup) {
    setup.workload.billing_pause = setup.cluster.timing.lease * 15;
    setup.workload.charges = setup.workload.charges.max(1_000);
}

pub(super) fn billing(stage: &mut Stage) -> Result<()> {
    stage.expect(expect::faults_bite);
    stage.expect(expect::a_charge_is_stopped);
    stage.expect(expect::durable_reads_meet_no_loss);
    let mut trapped = Vec::new();
    for _ in 0..MAX_REPEATS {
        for node in stage.nodes() {
            trapped.push(stage.cut_off_and_kill(node, stage.lease / 2)?);
            stage.fail_over_and_revive(node, "is killed, after billing has read what only it holds")?;
        }
        if trapped.iter().any(|puts| stage.load.board().has_synced_late(puts)) {
            break;
        }
    }
    Ok(())
}
