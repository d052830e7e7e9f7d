//! Giving a shard a new history, in an operator's [recovery](crate::recovery).
//!
//! Once a majority is [fenced](super::fence), one of them begins the history. In a single write it becomes the only
//! member, and keeps its own keys or takes a backup's. No receipt of the old history means anything in the new one. It
//! then leads, and [moves](super::moving) the shard onto the other nodes. Until a commit makes as many copies as it
//! always did, the history is **under-replicated**: it serves nobody, and only the replicas fenced for it will join it.
//!
//! A replica is **superseded** when the history that it is fenced for reaches it, or when a majority of the shard's
//! nodes report another history. Its host saves its [remains](Shard::orphaned_data), and only then lets it start again blank.

use std::collections::BTreeMap;

use ed_raft::{Boot, Entry, Header, HistoryId, Index, Membership, NodeId, Payload, Replica, Stored, Term, Time};
use edkv_cluster::Placement;
use edkv_store::{Snapshot, Store, Work};
use edkv_wire::Receipt;
use serde::{Deserialize, Serialize};

use super::fence::Fence;
use super::output::LogEntry;
use super::records::Record;
use super::{Now, PeerMessage, Shard, StepError, Urgency};

/// The answer to a [`PeerMessage::HistoryQuery`] from a replica of another history.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct HistoryInfo {
    /// The history that the query named. A late answer must not count against one that began afterwards.
    asked_by: Option<HistoryId>,
    history: HistoryId,
    generation: Term,
    has_leader: bool,
}

/// The search of a replica with no leader for a history that has replaced its own.
#[derive(Default)]
pub(super) struct HistorySearch {
    next_query: Time,
    answers: BTreeMap<NodeId, HistoryInfo>,
}

/// A shard's keys at one moment, to be read away from its lock.
pub struct Export {
    /// The last entry that they reflect.
    pub as_of: Receipt,
    /// The keys.
    pub keys: Snapshot,
}

impl Shard {
    /// Its durable state, if it has a history.
    pub fn export(&mut self) -> Option<Export> {
        self.update_store(Work::UNLIMITED);
        let receipt = self.replica.committed_meta().receipt().filter(|_| !self.is_halted())?;
        Some(Export { as_of: self.for_client(receipt), keys: self.store.snapshot() })
    }

    /// Begins the history that it is fenced for, with all that it holds.
    pub fn force_new_history(&mut self, now: Now, generation: Term) -> Result<(), StepError> {
        if !self.has_begun(generation) {
            let history = self.fenced_for(generation).ok().filter(|_| !self.is_halted()).ok_or(StepError::Outdated)?;
            self.keep_tail();
            self.begin_history(now, history, Record::NewHistory);
        }
        Ok(())
    }

    /// Whether it waits for its host to save its remains.
    pub fn is_superseded(&self) -> bool {
        self.is_superseded && !self.moving.is_deleted
    }

    /// All that this replica holds, durable or not, if it has a history. It is of no further use afterwards.
    pub fn orphaned_data(&mut self) -> Option<Export> {
        let (history, last) = (self.replica.committed_meta().history()?, self.replica.last());
        self.is_superseded = true;
        self.keep_tail();
        let as_of = self.for_client(ed_raft::Receipt { history, epoch: last.term, index: last.index });
        Some(Export { as_of, keys: self.store.snapshot() })
    }

    /// Makes a superseded replica blank, once its remains are safe. Only its fence is kept.
    pub fn reset_to_empty(&mut self, now: Now) {
        if !self.is_superseded() {
            return;
        }
        let boot = Boot { seed: self.rng.u64(..), ..self.boot };
        let config = self.replica.config().clone();
        self.replica = Replica::start(self.replica.id(), config, Stored::default(), boot, now.time);
        let old_keys = std::mem::replace(&mut self.store, Store::new(self.rng.u64(..)));
        self.output.garbage.push(Box::new((old_keys, self.incoming.take(), self.outgoing.take())));
        (self.instance, self.last_write, self.is_superseded) = (self.rng.u64(..), Default::default(), false);
        self.reset_leader_transfer();
        self.output.log.push(LogEntry::Forget);
        self.store_fence(self.fence);
        self.update_store(Work::UNLIMITED);
    }

    /// Whether it holds a recovery's history, and has never heard that this has enough voters to serve.
    pub fn is_recovering(&self) -> bool {
        self.has_too_few_voters(self.replica.membership())
    }

    /// Whether a recovery began its history, and a commit would still make fewer copies than the placement asks for.
    pub(super) fn is_under_replicated(&self) -> bool {
        self.has_too_few_voters(self.replica.committed_meta().membership())
    }

    fn has_too_few_voters(&self, membership: &Membership) -> bool {
        self.replica.committed_meta().recovery_generation().is_some()
            && membership.voters().count() / 2 < self.members_wanted() / 2
    }

    pub(super) fn has_begun(&self, generation: Term) -> bool {
        self.fence.generation == generation && self.fence.history.is_some() && !self.is_fenced()
    }

    /// Takes a new history for the keys that the store holds. `record` must tell a replay where to find those.
    pub(super) fn begin_history(
        &mut self,
        now: Now,
        history: HistoryId,
        record: fn(ed_raft::Write) -> Record<'static>,
    ) {
        self.gather_writes();
        self.replica.force_new_history(now.time, history, self.fence.generation);
        let (id, write) = self.replica.poll_write().expect("a new history must be stored");
        self.last_write = id;
        self.output.log.push(LogEntry::Record(record(write)));
        self.update_store(Work::UNLIMITED);
        self.schedule(Urgency::Immediate);
    }

    /// Whether the protocol may see a message. One from the history that a replica is fenced for supersedes the replica:
    /// only a leader sends the first, so that history is on disk.
    pub(super) fn admits(&mut self, now: Now, sender: Header, is_under_replicated: bool) -> bool {
        let ours = self.replica.committed_meta().history();
        match self.awaited_history() {
            None => !is_under_replicated || sender.history == ours,
            Some(awaited) if sender.history != Some(awaited) => false,
            Some(_) if ours.is_none() => true,
            Some(_) => {
                self.supersede(now);
                false
            }
        }
    }

    /// Asks the shard's other nodes for their histories, once in every lease without a leader. Returns when it next will.
    pub(super) fn query_histories(&mut self, now: Now) -> Time {
        let (ours, next_query) = (self.replica.committed_meta().history(), now.time + self.replica.config().lease);
        if self.has_leader() || (ours.is_none() && !self.is_fenced()) {
            self.search.next_query = next_query;
            return Time::NEVER;
        }
        if now.time >= self.search.next_query {
            self.search.next_query = next_query;
            let others: Vec<NodeId> = self.holders().filter(|&id| id != self.replica.id()).collect();
            self.output.peer_messages.extend(others.into_iter().map(|id| (id, PeerMessage::HistoryQuery(ours))));
        }
        self.search.next_query
    }

    pub(super) fn answer_history_query(&mut self, from: NodeId, asked_by: Option<HistoryId>) {
        let committed_meta = self.replica.committed_meta();
        let Some(history) = committed_meta.history().filter(|&ours| Some(ours) != asked_by) else { return };
        if !self.is_fenced() {
            let generation = committed_meta.recovery_generation().unwrap_or_default();
            let info = HistoryInfo { asked_by, history, generation, has_leader: self.has_leader() };
            self.output.peer_messages.push((from, PeerMessage::HistoryInfo(info)));
        }
    }

    /// A later generation is not enough to supersede a replica. Nodes that lost their disks forgot their fences, so a
    /// history that is dead may have a later generation than the one that serves. It takes a majority of the nodes.
    pub(super) fn hear_history(&mut self, now: Now, from: NodeId, info: HistoryInfo) {
        let committed_meta = self.replica.committed_meta();
        let (ours, generation) = (committed_meta.history(), committed_meta.recovery_generation().unwrap_or_default());
        if info.asked_by != ours || self.has_leader() || self.holders().all(|id| id != from) {
            return;
        }
        self.search.answers.insert(from, info);
        let agrees = |other: &&HistoryInfo| (other.asked_by, other.history) == (ours, info.history);
        let has_majority = self.search.answers.values().filter(agrees).count() > self.members_wanted() / 2;
        let prevails = match self.is_fenced() {
            // Until the awaited history has its voters, only the fence lets this replica join.
            true if self.awaited_history() == Some(info.history) => info.has_leader,
            true => info.generation >= self.fence.generation,
            false => info.generation > generation || info.has_leader || self.is_recovering(),
        };
        if has_majority && prevails {
            self.search.answers.clear();
            self.store_fence(Fence { generation: self.fence.generation.max(info.generation), history: None });
            self.supersede(now);
        }
    }

    /// Gossip says that `leader` leads `epoch`. If this replica serves all the same, that was a history which a recovery
    /// did not know of. Gossip believes only later epochs, so the shard must go on to one.
    pub fn on_gossiped_leader(&mut self, now: Now, epoch: Term, leader: NodeId) {
        let term = self.replica.term();
        let is_rival = epoch > term || (epoch == term && leader != self.replica.id());
        if is_rival && epoch.0 < Placement::GENERATIONS && self.is_serving(now) {
            self.replica.become_follower(now.time, epoch);
            self.update_store(self.slice(false));
            self.schedule(Urgency::Immediate);
        }
    }

    /// Halts a replica that holds anything, until its host has saved that.
    pub(super) fn supersede(&mut self, now: Now) {
        self.replica.become_follower(now.time, self.replica.term());
        self.is_superseded = self.replica.committed_meta().history().is_some();
    }

    /// A replica learns of a commit late, so its tail may hold puts that were confirmed as durable.
    fn keep_tail(&mut self) {
        self.update_store(Work::UNLIMITED);
        self.gather_writes();
        let image = self.replica.image();
        apply_all(&mut self.store, image.commit, &image.entries);
    }
}

/// Applies `entries`, which follow `base`, whether or not they have committed.
pub(super) fn apply_all(store: &mut Store, base: Index, entries: &[Entry]) {
    let effects = (base.0 + 1..).zip(entries).filter_map(|(index, entry)| match &entry.payload {
        Payload::Data(effect) => Some((index, effect)),
        _ => None,
    });
    store
        .commit_all(effects, &mut { Work::UNLIMITED })
        .unwrap_or_else(|error| panic!("cannot apply an entry after {base}: {error}"));
}
