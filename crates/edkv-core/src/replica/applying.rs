//! Keeping the store consistent with the log: undoing the speculative writes of an ended term, and applying committed
//! entries, including the one that [splits](super::splitting) the store.
//!
//! Both are done in slices of bounded work. One small entry can be expensive, and a follower may learn of thousands of
//! commits at once, while the same thread has other shards to replicate.

use std::ops::RangeInclusive;
use std::sync::Arc;

use ed_raft::{Boot, HistoryId, Index, Position, Refusal, Term, Write};
use edkv_store::{Decision, Store, Work};
use edkv_wire::Split;

use super::leading::Leading;
use super::output::LogEntry;
use super::records::Record;
use super::splitting::Step;
use super::{Export, Kinship, Now, Nursery, Order, Shard, SplitReport, Start, Urgency};
use crate::backup::Trail;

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
            self.feed.proposed = Default::default();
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
    pub fn set_split_order(&mut self, order: Option<Order>, kinship: Kinship) {
        self.splitting.kinship = kinship;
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
