//! Keeping the store consistent with the log: undoing the speculative writes of an ended term, applying committed
//! entries, [splitting](super::splitting) the store, and exchanging the whole store for the entries that it reflects.
//!
//! The first two are done in slices of bounded work. One small entry can be expensive, and a follower may learn of
//! thousands of commits at once, while the same thread has other shards to replicate.

use std::mem::{swap, take};
use std::ops::RangeInclusive;
use std::sync::Arc;

use ed_raft::{Boot, HistoryId, Index, Position, Refusal, Term, Time, Write};
use edkv_store::{Decision, Store, Work};
use edkv_wire::Split;

use super::leading::Leading;
use super::output::LogEntry;
use super::records::Record;
use super::snapshot_transfer::Offer;
use super::splitting::Step;
use super::{
    Checkpoint, Export, Kinship, Life, Now, Nursery, Order, Shard, SnapshotChunk, SplitReport, Start, Urgency,
};
use crate::backup::Trail;
use crate::flow::Limits;

/// The work in a slice, per byte of `Config::batch_bytes`. By default a slice equals one command's work limit, which is
/// enough for any message of plain puts.
const WORK_PER_BATCH_BYTE: usize = 256;
/// The control thread's slice is this many times smaller, because that thread must renew leases promptly.
const CONTROL_DIVISOR: usize = 64;

impl Shard {
    /// The most work to do after one message, or in one poll.
    pub(super) fn slice(&self, is_control: bool) -> Work {
        let work = self.replica.config().batch_bytes as usize * WORK_PER_BATCH_BYTE;
        Work::new(if is_control { work / CONTROL_DIVISOR } else { work })
    }

    /// Undoes and applies entries, up to `work`. Call this after every step of the protocol. No client is served until
    /// the store [is current](Self::is_store_current).
    pub(super) fn update_store(&mut self, mut work: Work) {
        let leading = self.replica.leading();
        let ended = self.leading.take_if(|led| Some(led.term) != leading);
        let has_stepped_down = ended.is_some();
        if let Some(led) = ended {
            led.throttle.end(&self.replica);
            self.feed.end_term();
        }
        if let Some(term) = leading {
            let ledger = &mut self.leading.get_or_insert_with(|| Leading::begin(term)).ledger;
            if self.replica.is_all_committed() {
                ledger.note_empty_window();
            }
        }
        self.is_undoing = (self.is_undoing || has_stepped_down) && !self.store.undo(&mut work);
        if !self.is_undoing {
            self.apply(work);
        }
        // The store may be a new one, from a snapshot or a seed.
        self.store.announce_durable_rule(self.durable_keys.rule());
        let me = self.replica.id();
        self.attachments.review(self.clock.latest().time, &mut self.replica, || !self.moving.excludes(me));
        self.clock.review(&self.replica);
        self.splitting.review(&self.replica);
        self.update_paused();
        self.store.want_events(self.audience.classes);
        self.audience.release_events(&self.replica);
        let may_serve = || self.audience.tracking_hub().is_none() || self.is_serving(self.clock.latest());
        self.audience.note_serving(self.number, leading.is_some() && may_serve(), has_stepped_down);
    }

    /// Whether every committed entry is applied, and only the current term's speculative writes remain.
    pub(super) fn is_store_current(&self) -> bool {
        !self.is_undoing && self.replica.is_applied()
    }

    /// Applies every committed entry that can be applied, however much work that is.
    pub(crate) fn apply_committed(&mut self) {
        self.update_store(Work::UNLIMITED);
    }

    /// Like [`Self::export`], and keeps the writes that commit afterwards for the backup too.
    pub fn export_with_trail(&mut self) -> Option<(Export, Trail)> {
        let export = self.export()?;
        let trail = self.trails.begin(HistoryId(export.as_of.history), Index(export.as_of.index));
        Some((export, trail))
    }

    fn apply(&mut self, mut work: Work) {
        if self.replica.is_applied() && self.trails.is_empty() {
            return self.replica.applied();
        }
        while let Some((index, decision)) = self.splitting.next_decision(&self.replica) {
            if !self.apply_through(index.previous(), &mut work) || self.splitting.must_wait_with(decision) {
                return;
            }
            self.apply_decision(index, decision);
        }
        self.apply_through(self.replica.committed_meta().last().index, &mut work);
    }

    /// Returns whether there was enough `work` to reach `last`.
    #[inline]
    fn apply_through(&mut self, last: Index, work: &mut Work) -> bool {
        let committed = self.replica.committed_meta();
        let effects = self.replica.unapplied_through(last).map(|(index, effect)| (index.0, effect));
        let outcome = match self.store.has_speculation() {
            true => self.store.commit_speculation(last.0, effects).map(|garbage| (garbage, None)),
            false => self.store.commit_all(effects, work),
        };
        let (garbage, first_left) = match outcome {
            Ok(outcome) => outcome,
            Err(error) => panic!("shard {} cannot apply a committed entry: {error}", self.number),
        };
        if garbage.is_large() {
            self.output.garbage.push(Box::new(garbage));
        } else if !garbage.is_empty() {
            self.output.displaced.push(garbage);
        }
        let through = first_left.map_or(last, |left| Index(left - 1));
        if !self.trails.is_empty() {
            let entries = (self.replica.last_applied(), through);
            self.trails.extend(committed.history(), entries, self.replica.unapplied(), self.budget.retained);
        }
        self.replica.applied_through(through);
        through == last
    }
}

/// Splits.
impl Shard {
    /// The committed splits that have led to this shard as it is, oldest first. Those of its ancestors are among them.
    pub fn splits(&self) -> &[Split] {
        self.store.splits().done()
    }

    /// The slots that no split has taken from this replica. Before the first split, that is every slot.
    #[inline(always)]
    pub fn slots(&self) -> RangeInclusive<u16> {
        self.store.splits().slots()
    }

    /// Whether `slot` is among the [slots](Self::slots). Whoever finds a shard by a map of slots must ask under its lock.
    #[inline(always)]
    pub fn owns(&self, slot: u16) -> bool {
        self.slots().contains(&slot)
    }

    /// Sets where the replica's children go. Until then it applies no split.
    pub fn share_nursery(&mut self, nursery: &Arc<Nursery>) {
        self.splitting.share_nursery(self.number, nursery);
    }

    /// Sets what the placement says of this shard's splits. Set the mandate afterwards.
    pub fn set_split_order(&mut self, order: Option<Order>, kinship: Kinship, listed_shards: u32) {
        (self.splitting.kinship, self.splitting.listed_shards) = (kinship, listed_shards);
        if self.splitting.set_order(order) {
            self.schedule(Urgency::Immediate);
        }
    }

    /// What the log has made of the order to split, once it has decided.
    pub fn split_report(&self) -> Option<SplitReport> {
        self.splitting.report(&self.replica, self.store.splits())
    }

    /// Whether a child has yet to take a checkpoint, and needs this replica's files until then.
    #[inline]
    pub fn is_lending(&self) -> bool {
        self.splitting.is_lending(self.number)
    }

    /// Reports that `split` has committed in `history`. If the replica has the entries before it, the replica applies them,
    /// and bears the child. Returns false if that must wait.
    pub fn learn_split(&mut self, now: Now, history: Option<HistoryId>, split: Split) -> bool {
        let entry = Position { term: Term(split.epoch), index: Index(split.index) };
        let is_own = split.parent == self.number && history == self.replica.committed_meta().history();
        let is_news = is_own && self.replica.last_applied() < entry.index && !self.life.is_over();
        if !is_news || !self.replica.learn_committed(now.time, entry, Decision::Split(split).to_effect()) {
            return true;
        }
        self.splitting.expect_decision();
        self.after_step(now, false, Work::UNLIMITED);
        self.replica.last_applied() >= entry.index
    }

    /// On a leader that has an order, takes the next step. Returns whether the next poll must come at once.
    #[cold]
    pub(super) fn decide_split(&mut self, now: Now) -> bool {
        let (me, is_serving, version) = (self.replica.id(), self.is_serving(now), self.splitting.ordered_in());
        let is_ready = |id| match id == me {
            true => is_serving && !self.disk_limits.is_short && self.moving.is_over(&self.replica),
            false => self.reports.shortage_of(id).is_some_and(|it| it.version >= version && it.disk.is_none()),
        };
        match self.splitting.step((now.time, is_serving), &self.replica, self.store.splits(), is_ready) {
            Some(Step::Prepare) => {
                self.pass_on_watches(now);
                self.splitting.deciding.iter_mut().for_each(|it| it.drain(now.time));
                _ = self.replica.barrier();
            }
            Some(Step::Propose(decision)) => {
                self.update_paused();
                let is_logged = self.execute(now, &mut Default::default(), |it, _| it.log_decision(decision));
                let is_logged = is_logged.is_ok() && self.replica.uncommitted().writes().any(Decision::is_in);
                self.splitting.expect_decision();
                self.splitting.deciding.iter_mut().for_each(|it| it.note_proposal(decision, is_logged));
                _ = self.replica.barrier();
            }
            Some(Step::EndTerm) if self.replica.serving(now.time) != Err(Refusal::HandingOver) => {
                self.replica.succeed(now.time)
            }
            Some(Step::EndTerm) => return false,
            None => {}
        }
        self.update_store(self.slice(false));
        self.splitting.has_just_committed() && self.replica.barrier().is_ok()
    }

    #[cold]
    fn apply_decision(&mut self, index: Index, decision: Decision) {
        let split = if let Decision::Split(split) = decision { Some(split) } else { None };
        let fork = split.map(|split| self.replica.fork(Position { term: Term(split.epoch), index }));
        if split.is_some() && !mutant::on("trail-through-a-split") {
            self.trails = Default::default();
        }
        self.apply_through(index, &mut { Work::UNLIMITED });
        self.replica.store_commit_index();
        self.gather_writes();
        self.output.log.push(LogEntry::Record(Record::Decided(index)));
        if let (Some(store), Some(split), Some(fork)) = (self.store.decide(decision), split, fork) {
            self.bear(split, fork, store);
        }
        self.schedule(Urgency::Immediate);
    }

    fn bear(&mut self, split: Split, fork: ed_raft::Stored, store: Store) {
        let Some(splitting) = self.splitting.conceive(split) else { return self.output.garbage.push(Box::new(store)) };
        let (snapshot, commit) = (Some(fork.committed_meta.clone()), fork.commit);
        let write = Write { hard: fork.hard, snapshot, after: commit, entries: Default::default(), commit };
        let records = [Record::BornOf(self.number), Record::Write(write)];
        self.output.log.extend(records.map(|record| LogEntry::OfChild(split.child, record)));

        let (now, node, config) = (self.clock.latest(), self.replica.id(), self.replica.config().clone());
        let boot = Boot { disk_incarnation: 0, loss: None, seed: self.rng.u64(..) };
        let start = Start { shard: split.child, node, config, boot, hash_seed: self.hash_seed };
        let mut child = Self::recover(start, None, || now).expect("there is nothing to misread");
        if self.replica.config().preferred {
            child.set_home(node);
        }
        child.replica = self.replica.start_fork(fork, self.rng.u64(..), now.time);
        (child.store, child.splitting, child.clock) = (store, splitting, self.clock.for_child());
        if self.replica.leading().is_some() {
            child.replica.succeed(now.time);
        }
        self.splitting.bear(child);
    }
}

/// Copies of the whole store: checkpoints, and snapshots for followers.
impl Shard {
    /// Has the replica accept no further snapshot until a checkpoint has begun. A slow follower may need one snapshot
    /// after another, and its log would otherwise never be reclaimed.
    pub fn await_checkpoint(&mut self) {
        self.checkpointing.await_next(self.clock.latest().time);
    }

    /// Logs the start of a checkpoint, and takes a cheap snapshot of the shard. Returns `None` while committed entries
    /// are unapplied, or while a snapshot is arriving, because the checkpoint would replace that snapshot's first
    /// records. Also returns `None` while the replica [is lending](Self::is_lending).
    pub fn begin_checkpoint(&mut self) -> Option<Checkpoint> {
        let is_lending = self.is_lending() && !mutant::on("checkpoint-a-lending-parent");
        if is_lending || self.receiving.incoming().is_some() || self.life.is_over() || !self.is_store_current() {
            return None;
        }
        self.gather_writes();
        self.schedule(Urgency::Immediate);
        let (name, state) = ((self.number, self.rng.u64(..)), (self.replica.image(), self.store.snapshot()));
        let checkpoint = Checkpoint::new(name, self.instance, self.life.logged(), state);
        self.output.log.push(self.checkpointing.begin(&checkpoint, self.store.memory() as u64));
        Some(checkpoint)
    }

    /// Logs that a [written](Checkpoint::write) checkpoint replaces the records before its start. If the write failed,
    /// logs that the checkpoint is abandoned. Returns false if the checkpoint's replica has been deleted. The host must
    /// then [discard](Checkpoint::discard) the checkpoint.
    pub fn finish_checkpoint(&mut self, checkpoint: &Checkpoint) -> bool {
        let entry = self.checkpointing.finish(checkpoint, self.instance);
        let Some(entry) = entry.filter(|_| self.life() != Life::Deleted) else { return false };
        if let LogEntry::FinishCheckpoint { .. } = entry {
            self.splitting.note_own_files();
        }
        self.output.log.push(entry);
        self.schedule(Urgency::Immediate);
        true
    }

    /// Whether the shard is sending a snapshot.
    pub fn is_transferring(&self) -> bool {
        !self.sending.is_empty()
    }

    /// Ends finished and stalled transfers, starts transfers if `may_start`, and requests the chunks that are due.
    /// Returns when the next chunk is due.
    pub(super) fn drive_transfers(&mut self, now: Now, may_start: bool, limits: &mut Limits) -> Time {
        let may_retry = |offer: &Offer| !self.checkpointing.delays_offer(offer.at, &self.replica);
        if let Some(offer) = self.receiving.review(now.time, &self.replica, may_retry, &mut self.output) {
            self.receive_chunk(now, offer, 0, SnapshotChunk::Begin);
        }
        let over = self.sending.take_finished(&gate!(self, now.time));
        // A transfer that has just ended is not begun again at once, so that another shard can take its permit.
        if may_start && self.is_store_current() {
            let mut wanted = self.replica.snapshots_wanted(now.time);
            wanted.retain(|&to| !over.includes(to) && self.gate(now.time).may_send_snapshot(to));
            for to in wanted {
                self.sending.start(now.time, to, &mut self.replica, limits, &mut self.rng);
            }
        }
        over.end(&mut self.replica, &mut self.output);
        if self.sending.is_empty() {
            return Time::NEVER;
        }
        if self.is_store_current() {
            self.sending.take_snapshots(now.time, &mut self.replica, &mut self.store, &mut self.moving);
        }
        let (mut sending, mut chunks) = (take(&mut self.sending), take(&mut self.output.chunks));
        let in_flight = |to| limits.snapshot_bytes(to).max(self.paced_share(now, to, limits));
        let due = sending.request_chunks(now.time, in_flight, &mut chunks);
        (self.sending, self.output.chunks) = (sending, chunks);
        due
    }

    /// Drops the incoming snapshot, and tells the sender that none of its chunks is stored.
    pub fn abandon_incoming_snapshot(&mut self) {
        self.receiving.abandon(self.replica.id(), &mut self.output);
    }

    /// Handles a chunk of the transfer that `offer` names.
    pub(super) fn receive_chunk(&mut self, now: Now, offer: Offer, number: u64, chunk: SnapshotChunk) {
        if number == 0 && self.receiving.considers(offer, &self.replica) {
            self.answer_offer(now, offer);
        }
        match self.receiving.add_chunk(now.time, (offer.transfer, number), chunk, &mut self.output) {
            Ok(None) => {}
            Ok(Some((mut store, snapshot_meta))) => {
                // The snapshot lacks the children's keys, so the old store must give them up first.
                let history =
                    snapshot_meta.committed_meta.history().filter(|_| !mutant::on("install-over-an-unborn-child"));
                let may_install = store.splits().done().iter().all(|&split| self.learn_split(now, history, split));
                if may_install && self.replica.install(now.time, snapshot_meta) {
                    swap(&mut self.store, &mut store);
                    // The write that installs these keys must come before the records of any later snapshot.
                    self.gather_writes();
                }
                self.output.garbage.push(Box::new(store));
            }
            Err(error) => self.refuse_undecodable(error),
        }
    }

    fn answer_offer(&mut self, now: Now, offer: Offer) {
        if self.checkpointing.delays_offer(now.time, &self.replica) {
            // The leader has given up any earlier transfer, which would keep the checkpoint from beginning.
            self.abandon_incoming_snapshot();
            return self.receiving.postpone(offer);
        }
        let (gate, bytes) = (self.gate(now.time), self.reports.data_bytes_of(offer.from).unwrap_or(0));
        if gate.awaits_disk_for_snapshot() || !gate.has_room_for_snapshot(bytes, self.checkpointing.bytes()) {
            return self.receiving.postpone(offer);
        }
        // A scan of this replica may be under way, so the new store keeps the order.
        self.receiving.accept(now.time, offer, bytes, self.store.empty_twin(), &mut self.output);
    }
}
