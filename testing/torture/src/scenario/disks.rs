//! Scenarios that damage a node's disk.
//!
//! Most do so twice. The first time, the other nodes are healthy, and the victim only has to catch up. The second time
//! is a trap: synced puts are on a bare majority that includes the victim, and the rest of that majority is then
//! partitioned. If the victim helps the nodes that missed those puts to elect a leader, the puts are lost.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use edkv_lab::{DiskFile, Node, wait_until};

use super::harness::{ids, names};
use super::{Harness, expect};
use crate::record::WithoutMajority;

pub(super) fn empty(harness: &mut Harness) -> Result<()> {
    twice(harness, "has an empty disk", |harness, node, _| {
        harness.kill(node)?;
        node.wipe_disk()
    })
}

pub(super) fn old(harness: &mut Harness) -> Result<()> {
    for round in [Round::Alone, Round::Trap] {
        let victim = round.victim(harness);
        harness.kill(victim)?;
        harness.record_fault(format!("{}'s disk is copied", victim.id()), WithoutMajority::Nobody, || {
            victim.save_disk()
        })?;
        harness.revive()?;
    }
    twice(harness, "has an old copy of its disk", |harness, node, round| {
        harness.kill(node)?;
        node.restore_disk()?;
        // Without the freshness marker, nothing on the machine shows that the disk is old.
        if round == Round::Trap { node.delete_marker() } else { Ok(()) }
    })
}

pub(super) fn damaged(harness: &mut Harness) -> Result<()> {
    twice(harness, "has a damaged log", |harness, node, round| {
        harness.kill(node)?;
        // Damage at the very end looks like a write torn by the crash. Damage near the start destroys the most data.
        node.damage_disk(DiskFile::Log, if round == Round::Alone { 1.0 } else { 0.1 })
    })
}

pub(super) fn full(harness: &mut Harness) -> Result<()> {
    twice(harness, "ran out of disk, and exited", |_, node, _| {
        node.limit_file_size()?;
        let status = node.wait_for_exit()?;
        ensure!(status.code().is_some_and(|code| code != 0), "with a full disk, {} ended with {status}", node.id());
        Ok(())
    })
}

/// Another program fills disks. No node may exit. With one full disk the cluster must refuse nothing. With all, it must
/// refuse puts, accept deletes, and recover by itself once there is space.
pub(super) fn filling(harness: &mut Harness) -> Result<()> {
    const DISK_BYTES: u64 = 64 << 30;
    const FILL_EVERY: Duration = Duration::from_secs(3);
    let all: Vec<&Node> = harness.nodes().iter().collect();
    let wait_for_room =
        |node: &Node| wait_until(&format!("{}'s disk to have room", node.id()), || Ok(!node.status()?.disk.is_full));
    // A node that had a long log reclaims it, and rightly has room again. The other program then takes that too.
    let keep_filling = |node: &Node| {
        let mut taken_at = Instant::now();
        wait_until(&format!("{}'s disk to be full", node.id()), || {
            let is_full = node.status()?.disk.is_full;
            if !is_full && taken_at.elapsed() > FILL_EVERY {
                node.take_free_space(DISK_BYTES)?;
                taken_at = Instant::now();
            }
            Ok(is_full)
        })
    };
    for (victims, is_killed) in [(&all[..1], false), (&all[..], false), (&all[..], true)] {
        victims.iter().try_for_each(|node| node.take_free_space(DISK_BYTES))?;
        victims.iter().try_for_each(|node| keep_filling(node))?;
        if is_killed {
            victims.iter().try_for_each(|node| harness.kill(node))?;
            harness.record_fault("Every node starts on a full disk".into(), WithoutMajority::Everybody, || {
                victims.iter().try_for_each(|node| node.start())
            })?;
            harness.heal()?;
        }
        let what = format!("Another program has filled the disk of {}", names(victims));
        let span = harness.hold(what, WithoutMajority::Nobody, harness.period * 3)?;
        if victims.len() < all.len() {
            harness.expect(expect::nothing_is_refused(span));
        } else {
            harness.expect(expect::only_puts_are_refused(span));
        }
        victims.iter().try_for_each(|node| node.set_disk_size(DISK_BYTES, 0))?;
        victims.iter().try_for_each(|node| wait_for_room(node))?;
        let from = harness.load.now();
        harness.heal()?;
        harness.expect(expect::puts_are_taken(from..harness.load.now()));
    }
    Ok(())
}

#[derive(Clone, Copy, PartialEq)]
enum Round {
    Alone,
    Trap,
}

impl Round {
    fn victim<'a>(self, harness: &Harness<'a>) -> &'a Node {
        &harness.nodes()[if self == Self::Alone { 0 } else { harness.minority() }]
    }
}

/// Runs both rounds. `corrupt` must leave the node down.
fn twice(harness: &mut Harness, how: &str, corrupt: impl Fn(&Harness, &Node, Round) -> Result<()>) -> Result<()> {
    let victim = Round::Alone.victim(harness);
    corrupt(harness, victim, Round::Alone)?;
    harness.fail_over_and_revive(victim, how)?;

    let nodes: Vec<&Node> = harness.nodes().iter().collect();
    let (holders, victim, laggards) =
        (&nodes[..harness.minority()], Round::Trap.victim(harness), &nodes[harness.minority() + 1..]);
    harness.isolate(laggards);
    harness.hold_through_failover(
        format!("Out of reach: {}", names(laggards)),
        harness.pinned_to(laggards),
        laggards,
    )?;
    corrupt(harness, victim, Round::Trap)?;

    // Change the partition in one step, so that the laggards never hear from the holders.
    harness.cluster.change_network(|network| {
        network.heal();
        network.isolate(&ids(holders));
    });
    victim.start()?;
    let what = format!("{} {how}. The only other full copies are out of reach: {}", victim.id(), names(holders));
    harness.hold(what, harness.pinned_to(holders), harness.lease * 4 + harness.period * 3)?;
    harness.heal()
}
