//! Scripts that spoil a node's disk.
//!
//! Each does so twice. The first time the others are well, and the node need only mend itself. The second time is a
//! trap: synced puts are on a bare majority, the victim among them, and the rest of that majority is then cut off. If
//! the victim lets the nodes that missed those puts elect a leader, the puts are gone.

use anyhow::{Result, ensure};
use edkv_lab::{DiskFile, Node, wait_until};

use super::stage::{ids, names};
use super::{Stage, expect};
use crate::record::Stranded;

pub(super) fn empty(stage: &mut Stage) -> Result<()> {
    twice(stage, "has an empty disk", |stage, node, _| {
        stage.kill(node)?;
        node.wipe_disk()
    })
}

pub(super) fn old(stage: &mut Stage) -> Result<()> {
    for round in [Round::Alone, Round::Trap] {
        let victim = round.victim(stage);
        stage.kill(victim)?;
        stage.note(format!("{}'s disk is copied", victim.id()), Stranded::Nobody, || victim.save_disk())?;
        stage.revive()?;
    }
    twice(stage, "has an old copy of its disk", |stage, node, round| {
        stage.kill(node)?;
        node.restore_disk()?;
        // With no witness, nothing on the machine even hints that the disk is old.
        if round == Round::Trap { node.forget_witness() } else { Ok(()) }
    })
}

pub(super) fn damaged(stage: &mut Stage) -> Result<()> {
    twice(stage, "has a damaged log", |stage, node, round| {
        stage.kill(node)?;
        // Damage at the very end looks like a write that the crash tore. Damage early on takes the most with it.
        node.damage_disk(DiskFile::Log, if round == Round::Alone { 1.0 } else { 0.1 })
    })
}

pub(super) fn full(stage: &mut Stage) -> Result<()> {
    twice(stage, "ran out of disk, and exited", |_, node, _| {
        node.fill_disk()?;
        let status = node.wait_for_exit()?;
        ensure!(status.code().is_some_and(|code| code != 0), "with a full disk, {} ended with {status}", node.id());
        Ok(())
    })
}

/// No node may die of it. Each spell has to refuse puts, take deletes and end by itself, or the script fails.
pub(super) fn filling(stage: &mut Stage) -> Result<()> {
    const DISK_BYTES: u64 = 64 << 30;
    let all: Vec<&Node> = stage.nodes().iter().collect();
    let wait_until_full = |node: &Node, is_full| {
        wait_until(
            &format!("{}'s disk to be full: {is_full}", node.id()),
            || Ok(node.status()?.disk.is_full == is_full),
        )
    };
    for (victims, is_killed) in [(&all[..1], false), (&all[..], false), (&all[..], true)] {
        victims.iter().try_for_each(|node| node.take_free_space(DISK_BYTES))?;
        victims.iter().try_for_each(|node| wait_until_full(node, true))?;
        if is_killed {
            victims.iter().try_for_each(|node| stage.kill(node))?;
            stage.note("Every node starts on a full disk".into(), Stranded::Everybody, || {
                victims.iter().try_for_each(|node| node.start())
            })?;
            stage.heal()?;
        }
        let what = format!("Another program has filled the disk of {}", names(victims));
        let span = stage.hold(what, Stranded::Nobody, stage.spell * 3)?;
        stage.expect(expect::only_puts_are_refused(span));
        victims.iter().try_for_each(|node| node.set_disk_size(DISK_BYTES, 0))?;
        victims.iter().try_for_each(|node| wait_until_full(node, false))?;
        let from = stage.load.now();
        stage.heal()?;
        stage.expect(expect::puts_are_taken(from..stage.load.now()));
    }
    Ok(())
}

#[derive(Clone, Copy, PartialEq)]
enum Round {
    Alone,
    Trap,
}

impl Round {
    fn victim<'a>(self, stage: &Stage<'a>) -> &'a Node {
        &stage.nodes()[if self == Self::Alone { 0 } else { stage.minority() }]
    }
}

/// `spoil` must leave the node down.
fn twice(stage: &mut Stage, how: &str, spoil: impl Fn(&Stage, &Node, Round) -> Result<()>) -> Result<()> {
    let victim = Round::Alone.victim(stage);
    spoil(stage, victim, Round::Alone)?;
    stage.fail_over_and_revive(victim, how)?;

    let nodes: Vec<&Node> = stage.nodes().iter().collect();
    let (holders, victim, laggards) =
        (&nodes[..stage.minority()], Round::Trap.victim(stage), &nodes[stage.minority() + 1..]);
    stage.cut_off(laggards);
    stage.hold_through_failover(format!("Out of reach: {}", names(laggards)), stage.pinned_to(laggards), laggards)?;
    spoil(stage, victim, Round::Trap)?;

    // In one step, so that the laggards never hear from the holders.
    stage.cluster.change_network(|network| {
        network.heal();
        network.cut_off(&ids(holders));
    });
    victim.start()?;
    let what = format!("{} {how}. The only other full copies are out of reach: {}", victim.id(), names(holders));
    stage.hold(what, stage.pinned_to(holders), stage.lease * 4 + stage.spell * 3)?;
    stage.heal()
}
