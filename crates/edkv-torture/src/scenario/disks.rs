//! Scripts that spoil a node's disk.
//!
//! Each does so twice. The first time the others are well, and the node need only mend itself. The second time is a
//! trap: synced puts are on a bare majority, the victim among them, and the rest of that majority is then cut off. If
//! the victim lets the nodes that missed those puts elect a leader, the puts are gone.

use anyhow::{Result, ensure};
use edkv_lab::{DiskFile, Node};

use super::Stage;
use super::stage::{ids, names};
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
