//! Witnesses: the nodes that remember how far this node's log has got, and so can tell that its disk has gone back in
//! time.
//!
//! A node's witnesses are the nodes that it dials: those that share a group with it, and its gossip neighbours. In each
//! handshake the listener gives its *testimony*, which is the [`Sighting`]s that it has of the dialler. The dialler judges
//! them before it sends anything, and then reports its flushes on that connection.
//!
//! A witness accuses, and never vouches. So no sync waits for one, and a testimony that is late or lost does no harm. An
//! accused node closes its log, and starts again with a known loss.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::Duration;

use ed_raft::{NodeId, Time};
use edkv_cluster::Placement;
use edkv_log::{Disk, Judgement, Sighting, Standing};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::Frame;
use crate::bootstrap::{load_hint_despite_bad_sector, save_hint};
use crate::rebalance::{Host, neighbours};

const FILE: &str = "sightings";
/// How long a node whose disk is in doubt waits for witnesses that do not answer.
pub const LISTEN_FOR: Duration = Duration::from_secs(1);
/// The shortest time between two reports that ride on other messages of one connection.
const REPORT_EVERY: Duration = Duration::from_millis(250);
/// For how many disks of one node a sighting is kept. A disk that was replaced may yet come back as an older copy.
const MAX_DISKS: usize = 4;

/// A node's dealings with its witnesses, and what it has witnessed of other nodes.
pub struct Witnesses {
    standing: Standing,
    state: Mutex<State>,
    /// Held throughout a save, so that a stop waits for one that is under way.
    saving: Mutex<()>,
}

#[derive(Default)]
struct State {
    seen: Seen,
    is_unsaved: bool,
    /// The witnesses that a disk in doubt has yet to hear, and until when it waits for them.
    awaited: BTreeSet<NodeId>,
    listens_until: Time,
    accuser: Option<NodeId>,
    has_warned: bool,
}

/// The contents of [`FILE`].
#[derive(Clone, Default, Serialize, Deserialize)]
struct Seen {
    /// The node that saw these. Another node's file would pass for sightings that it was never shown.
    by: u32,
    /// By node number. The disk that was heard of last comes last.
    of: BTreeMap<u32, Vec<Sighting>>,
}

/// Tracks what has been reported on one connection.
#[derive(Default)]
pub struct Reporter {
    last: Option<Sighting>,
    due: Time,
}

impl Witnesses {
    /// Takes up what node `me` had saved on `disk`. Call [`listen`](Self::listen) before the node dials any other.
    pub fn load(disk: &dyn Disk, me: NodeId, standing: Standing) -> io::Result<Self> {
        let saved = load_hint_despite_bad_sector::<Seen>(disk, FILE)?.filter(|seen| seen.by == me.0);
        let seen = saved.unwrap_or(Seen { by: me.0, of: BTreeMap::new() });
        Ok(Self { standing, state: Mutex::new(State { seen, ..State::default() }), saving: Mutex::new(()) })
    }

    /// The witnesses of node `me`.
    pub fn of(placement: &Placement, me: NodeId) -> BTreeSet<NodeId> {
        placement.peers_of(me.0).into_iter().map(NodeId).chain(neighbours(placement, me)).collect()
    }

    /// Begins the wait for every witness, if no freshness marker has shown that the disk is current. Old copies could
    /// otherwise elect each other before anybody had told them.
    pub fn listen(&self, host: &impl Host) {
        if self.standing.is_in_doubt() && !mutant::on("vote-before-listening") {
            let mut state = self.state.lock();
            (state.awaited, state.listens_until) =
                (Self::of(&host.placement(), host.id()), host.now().time + LISTEN_FOR);
        }
    }

    /// Whether the node's replicas may send messages.
    pub fn may_speak(&self, now: Time) -> bool {
        let state = self.state.lock();
        state.accuser.is_none() && (state.awaited.is_empty() || now >= state.listens_until)
    }

    /// Judges the testimony in a handshake with `witness`. Returns false if the node stands accused, by this witness or
    /// an earlier one. The connection must then not be used.
    pub fn hear(&self, witness: NodeId, testimony: &[Sighting]) -> bool {
        let judgement = testimony.iter().map(|sighting| self.standing.judge(witness.0, sighting)).max();
        let mut state = self.state.lock();
        match judgement {
            Some(Judgement::Accused) => _ = state.accuser.get_or_insert(witness),
            Some(Judgement::MadeWhole) if !std::mem::replace(&mut state.has_warned, true) => tracing::warn!(
                "node {witness} has heard of writes that the data directory once lacked, so that was an old copy. Leaders \
                 have filled it since: synced puts are lost only if most of a shard's disks were old copies"
            ),
            _ => {}
        }
        state.awaited.remove(&witness);
        state.accuser.is_none()
    }

    /// The first witness that accused this node. The host must then [close](Standing::close_as_accused) the log, and
    /// start again.
    pub fn accuser(&self) -> Option<NodeId> {
        self.state.lock().accuser
    }

    /// Ends the doubt about the disk once leaders have verified every replica. This may block on the disk. Returns
    /// whether any doubt is left.
    pub fn review(&self, host: &impl Host) -> io::Result<bool> {
        let is_verified = |group| host.with_shard(group, |shard| shard.replica().status().is_verified()) == Some(true);
        if self.standing.is_in_doubt()
            && self.may_speak(host.now().time)
            && host.placement().groups_on(host.id().0).all(is_verified)
        {
            self.standing.note_verified()?;
        }
        Ok(self.standing.is_in_doubt())
    }

    /// What this node has seen of `caller`.
    pub fn testimony(&self, caller: NodeId) -> Vec<Sighting> {
        self.state.lock().seen.of.get(&caller.0).cloned().unwrap_or_default()
    }

    /// The id of this node's disk, which its copies share.
    pub fn disk(&self) -> u64 {
        self.standing.disk()
    }

    /// The [disks](Self::disk) on which this node has seen the member `id` of `placement` run. The latest comes last.
    pub fn disks_of(&self, placement: &Placement, id: &str) -> Vec<u64> {
        let seen = placement.node_named(id).map(|node| self.testimony(NodeId(node.number)));
        seen.iter().flatten().map(Sighting::disk).collect()
    }

    /// What this node has seen of a `caller` that it refuses as foreign. Until a refounding has worked, nothing else stops
    /// the callers that it has left behind.
    pub fn testimony_for_outsider(&self, placement: &Placement, caller: NodeId) -> Option<Vec<Sighting>> {
        (!placement.is_established()).then(|| self.testimony(caller))
    }

    /// Remembers a report of `caller`.
    pub fn note(&self, caller: NodeId, sighting: Sighting) {
        let State { seen, is_unsaved, .. } = &mut *self.state.lock();
        let disks = seen.of.entry(caller.0).or_default();
        // Reports on two connections may pass each other.
        if !disks.iter().any(|known| sighting.precedes(known) || sighting == *known) {
            disks.retain(|known| !known.is_of_same_disk(&sighting));
            disks.push(sighting);
            disks.drain(..disks.len().saturating_sub(MAX_DISKS));
            *is_unsaved = true;
        }
    }

    /// Whether a crash would forget some sighting.
    pub fn is_unsaved(&self) -> bool {
        self.state.lock().is_unsaved
    }

    /// Saves any new sightings of the members of `placement`. Call this often, and at a clean stop.
    pub fn save(&self, disk: &dyn Disk, placement: &Placement) -> io::Result<()> {
        let _saving = self.saving.lock();
        let mut state = self.state.lock();
        if !std::mem::take(&mut state.is_unsaved) || mutant::on("keep-sightings-in-memory") {
            return Ok(());
        }
        state.seen.of.retain(|&number, _| placement.node(number).is_some() || !placement.is_established());
        let seen = state.seen.clone();
        drop(state);
        save_hint(disk, FILE, placement, &seen).inspect_err(|_| self.state.lock().is_unsaved = true)
    }
}

impl Reporter {
    /// The report that is due on a connection to `witness`, if any. The handshake must have been [heard](Witnesses::hear).
    pub fn next(&mut self, witnesses: &Witnesses, witness: NodeId, now: Time) -> Option<Frame> {
        if now < self.due { None } else { self.latest(witnesses, witness, now) }
    }

    /// Like [`Self::next`], however recent the last report is.
    pub fn latest(&mut self, witnesses: &Witnesses, witness: NodeId, now: Time) -> Option<Frame> {
        let sighting = witnesses.standing.show(witness.0).filter(|latest| self.last.as_ref() != Some(latest))?;
        (self.last, self.due) = (Some(sighting.clone()), now + REPORT_EVERY);
        Some(Frame::Sighting(sighting))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use edkv_log::{Batch, FreshnessMarker, MemDisk, Options, Owner};

    use super::*;

    #[test]
    #[should_panic(expected = "known issue: a confirmed flush goes unreported")]
    fn a_connected_witness_is_told_of_every_confirmed_flush() {
        let (disk, owner) = (MemDisk::new(), Owner { cluster: "test".to_owned(), node: 0 });
        let marker = FreshnessMarker::on(&MemDisk::new());
        let (mut log, _) = edkv_log::open(Arc::new(disk.clone()), marker, &owner, Options::default(), 1).unwrap();
        let witnesses = Witnesses::load(&disk, NodeId(0), log.standing()).unwrap();
        let (mut reporter, mut batch) = (Reporter::default(), Batch::new());
        batch.record(0, |bytes| bytes.push(1));
        let reported = [Time::ZERO, Time::ZERO + REPORT_EVERY / 2].map(|now| {
            log.write([&batch]).unwrap();
            reporter.next(&witnesses, NodeId(1), now).is_some()
        });
        assert!(reported[0]);
        assert!(reported[1], "known issue: a confirmed flush goes unreported");
    }
}
