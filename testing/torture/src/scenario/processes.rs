//! Scenarios that stop, kill and pause nodes. Every node leads some shards, so every fault hits leaders.

use std::time::Duration;

use anyhow::Result;
use edkv_lab::Node;

use super::aim::MAX_REPEATS;
use super::{Harness, Setup, expect};
use crate::record::WithoutMajority;
use crate::report::Line;

/// A machine that dies loses the packets still in its buffers. On loopback, packets leave at once, so the node is
/// partitioned for this long before being killed.
const LAST_MOMENTS: Duration = Duration::from_millis(20);

pub(super) fn for_sigterm(setup: &mut Setup) {
    if setup.busy_machine {
        setup.cluster.timing.lease = Duration::from_secs(3);
    }
}

pub(super) fn sigterm(harness: &mut Harness) -> Result<()> {
    harness.expect(expect::nothing_is_lost);
    harness.expect(expect::no_sync_fails);
    for node in harness.nodes() {
        harness.record_fault(
            format!("{} is sent SIGTERM, and hands over", node.id()),
            WithoutMajority::Nobody,
            || node.stop(),
        )?;
        harness.fail_over_and_revive(node, "is down")?;
    }
    Ok(())
}

pub(super) fn kill(harness: &mut Harness) -> Result<()> {
    harness.expect(expect::writes_are_lost);
    for node in harness.nodes() {
        harness.kill(node)?;
        harness.hold(
            format!("{} is killed, and started again at once", node.id()),
            WithoutMajority::Nobody,
            Duration::ZERO,
        )?;
        harness.revive()?;

        harness.isolate_and_kill(node, LAST_MOMENTS)?;
        harness.fail_over_and_revive(node, "is killed")?;
    }
    Ok(())
}

/// The watchdog survives each kill, so a new leader serves before the dead leader's lease has expired. Also covers a
/// restarted node racing with its own death notice, and a paused node that is killed with requests waiting and an
/// election possibly in progress.
pub(super) fn death_notice(harness: &mut Harness) -> Result<()> {
    let mut used = 0;
    for _ in 0..MAX_REPEATS {
        for node in harness.nodes() {
            used += kill_thrice(harness, node)?;
        }
        // On a busy machine, a death notice may arrive only after the lease has expired.
        if used > 0 {
            break;
        }
    }
    let figure = format!("{used} elections began within a dead leader's lease");
    harness.expect(move |_| Line::new("A death notice is sent, and followers skip the lease", used > 0, figure));
    Ok(())
}

/// Returns how many elections the other nodes began early because of this node's death notices.
fn kill_thrice(harness: &mut Harness, node: &Node) -> Result<u64> {
    let others = harness.all_but(&[node]);
    let used_at =
        |other: &&Node| Ok(other.status()?.replicas.iter().map(|replica| replica.death_notices_used).sum::<u64>());
    let death_notices_used = || others.iter().map(used_at).sum::<Result<u64>>();
    let before = death_notices_used()?;

    harness.kill_by(node, Node::kill_sparing_watchdog)?;
    harness.fail_over_and_revive(node, "is killed, and its death notice is sent")?;

    harness.kill_by(node, Node::kill_sparing_watchdog)?;
    harness.hold(
        format!("{} is killed, and races its death notice", node.id()),
        WithoutMajority::Nobody,
        Duration::ZERO,
    )?;
    harness.revive()?;

    node.pause_sparing_watchdog();
    harness.hold(format!("{} is paused for its lease", node.id()), WithoutMajority::Nobody, harness.lease)?;
    harness.kill_by(node, Node::kill_sparing_watchdog)?;
    harness.fail_over_and_revive(node, "is killed, and its death notice comes late")?;
    Ok(death_notices_used()? - before)
}

/// A partitioned leader flushes puts that will be lost. When the node returns, those puts are still in its log, and
/// must stay lost even after leadership returns to the node.
pub(super) fn divergent_tail(harness: &mut Harness) -> Result<()> {
    harness.expect(expect::writes_are_lost);
    for node in harness.nodes() {
        harness.isolate_and_kill(node, harness.lease)?;
        harness.fail_over_and_revive(node, "is killed, with a tail on its disk")?;
    }
    Ok(())
}

pub(super) fn pause(harness: &mut Harness) -> Result<()> {
    for node in harness.nodes() {
        // The node resumes with a queue of requests that were sent after its successor took over.
        node.pause();
        harness.hold_through_failover(
            format!("{} is paused until it is replaced", node.id()),
            WithoutMajority::Nobody,
            &[node],
        )?;
        node.resume();
        harness.heal()?;

        // The node resumes in the middle of the election.
        node.pause();
        harness.hold(
            format!("{} is paused for a little over its lease", node.id()),
            WithoutMajority::Nobody,
            harness.lease * 5 / 4,
        )?;
        node.resume();
        harness.heal()?;
    }
    Ok(())
}

pub(super) fn kill_all(harness: &mut Harness) -> Result<()> {
    harness.expect(expect::writes_are_lost);
    let kill_everyone = |harness: &mut Harness, what: &str| {
        harness.cluster.check_none_exited()?;
        harness.cluster.kill_all();
        harness.hold(what.to_owned(), WithoutMajority::Everybody, harness.period)
    };
    kill_everyone(harness, "Every node is killed")?;
    harness.revive()?;

    kill_everyone(harness, "Every node is killed, and loses its freshness marker as in a reboot")?;
    harness.nodes().iter().try_for_each(Node::delete_marker)?;
    harness.revive()?;

    // A kill does not lose data written to a file, so puts are lost only if their leader is absent from the next
    // election.
    for node in &harness.nodes()[..2] {
        harness.isolate_for(node, harness.lease / 2)?;
        kill_everyone(harness, "Every node is killed")?;
        harness.all_but(&[node]).into_iter().try_for_each(Node::start)?;
        harness.fail_over_and_revive(node, "is the last to return")?;
    }
    Ok(())
}

/// Billing pauses for long enough that a whole failover fits between its get and its sync.
pub(super) fn for_billing(setup: &mut Setup) {
    setup.workload.billing_pause = setup.cluster.timing.lease * 15;
    setup.workload.charges = setup.workload.charges.max(1_000);
}

pub(super) fn billing(harness: &mut Harness) -> Result<()> {
    harness.expect(expect::writes_are_lost);
    harness.expect(expect::a_charge_is_stopped);
    harness.expect(expect::durable_reads_meet_no_loss);
    let mut trapped = Vec::new();
    for _ in 0..MAX_REPEATS {
        for node in harness.nodes() {
            trapped.push(harness.isolate_and_kill(node, harness.lease / 2)?);
            harness.fail_over_and_revive(node, "is killed, after billing has read what only it holds")?;
        }
        if trapped.iter().any(|puts| harness.load.recent_writes().has_synced_late(puts)) {
            break;
        }
    }
    Ok(())
}
