//! The refusals that still stand. A client sends a refused command again, so the commands that followed it on the same
//! shard must be refused too, or they would overtake it. A refusal stands for the slots that its shard had, so it
//! outlasts a split.
//!
//! Within a batch, the refusal is repeated word for word, so that the client sends all those commands the same way. Nothing
//! shows where a pipeline ends, so the refusal then stands until the client says that it has read it:
//!
//! - A client that has sent any `ED.RESUME` says so with the next.
//! - Any other has its commands *sent back*: redirected to this same node, with `ASK`. A client that answers with `ASKING` has
//!   read all earlier replies too. One that does not is disconnected once it is quiet. A new connection has no refusals.
//!
//! Only a client that has sent `ED.HOLD` and no `ED.RESUME` keeps order by itself.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use ed_raft::{Refusal, Time};

pub(super) type Slots = RangeInclusive<u16>;

#[derive(Default)]
pub(crate) struct Standing {
    of_batch: ByShard<Fresh>,
    earlier: ByShard<Earlier>,
    /// When the latest batch that had any refusal had its first.
    pub(super) refused_at: Time,
    // Off until the connection sends `ED.RESUME`. Keeps a pipelined write from overtaking a refused one: of eight runs
    // of torture's `greedy`, none then failed a call before its timeout, against three. Off because a refusal stands
    // until the client resumes, so the client must take part. Turn it on in a client that pipelines writes and sends
    // refused ones again, as our Rust client does. See journal/092-a-refusal-stands-until-the-client-resumes.md and
    // journal/bugs/119-a-write-overtook-a-refused-one.md.
    /// The client has sent `ED.RESUME`, so only the next one ends a refusal.
    resumes: bool,
    /// The client has sent `ED.RESUME` without a shard, so its refusals stand for reads and syncs too.
    // Off by default. Keeps a pipelined read or sync from overtaking a refused write. Off because the refusal then
    // stands until the client resumes, so the client must take part. Turn it on in a client that sends refused commands
    // again, as the recipe for redis-py does. See journal/bugs/237-a-sync-overtook-its-put.md.
    is_strict: bool,
    /// `ASKING` has come since the last command on keys.
    is_asking: bool,
    /// How often input has arrived.
    inputs: u64,
    /// From this time on, the connection is closed as soon as it is quiet.
    pub(crate) closes_at: Option<Time>,
}

/// A refusal of the present batch.
struct Fresh {
    refusal: Refusal,
    /// How many the batch had before.
    number: usize,
    /// The client may send one of the refused commands again.
    outlasts_batch: bool,
}

struct Earlier {
    refusal: Refusal,
    /// How many commands have been sent back since the shard's last refusal.
    sent_back: u8,
    /// The input in which the first of them was. An `ASKING` that came with it answers some older `ASK`.
    first_input: u64,
}

impl Earlier {
    fn new(refusal: Refusal) -> Self {
        Self { refusal, sent_back: 0, first_input: 0 }
    }
}

/// What stands in a command's way.
#[derive(Clone, Copy)]
pub(super) enum Obstacle {
    OfThisBatch(Refusal),
    Unresumed(Refusal),
    /// A refusal that a library has yet to answer with `ASKING`.
    Unseen,
}

impl Standing {
    #[inline]
    pub(crate) fn is_empty(&self) -> bool {
        self.of_batch.0.is_empty() && self.earlier.0.is_empty()
    }

    /// Whether a command may be refused before it has its shard's lock.
    #[inline]
    pub(crate) fn may_refuse_at_once(&self) -> bool {
        !self.of_batch.0.is_empty() || (self.resumes && !self.earlier.0.is_empty())
    }

    #[inline]
    pub(super) fn of_batch(&self) -> usize {
        self.of_batch.0.len()
    }

    /// Whether a refusal of an earlier batch stands for `slot`.
    pub(crate) fn covers(&self, slot: u16) -> bool {
        self.earlier.get(slot).is_some()
    }

    /// The refusal that a command on `slot` would overtake. Ends it instead, if `ASKING` has come just before the command.
    /// `orders_its_reads` says that the client itself keeps its reads behind a refused write.
    pub(super) fn meet(&mut self, slot: u16, writes: bool, orders_its_reads: bool) -> Option<Obstacle> {
        let stands = writes || self.is_strict;
        if let Some(fresh) = self.of_batch.get(slot).filter(|_| !mutant::on("overtake-a-refusal")) {
            return (stands || !orders_its_reads).then_some(Obstacle::OfThisBatch(fresh.refusal));
        }
        let (is_asking, earlier) = (std::mem::take(&mut self.is_asking), self.earlier.get(slot)?);
        if self.resumes {
            return stands.then_some(Obstacle::Unresumed(earlier.refusal));
        } else if !(is_asking && earlier.sent_back > 0 && earlier.first_input < self.inputs) {
            return Some(Obstacle::Unseen);
        }
        self.earlier.remove(slot);
        self.closes_at = None;
        None
    }

    /// The shard with these `slots` has refused a command. Later batches need not wait for one that `is_fleeting`, unless the
    /// client resumes, nor ever for one that `is_silent`: the client never hears of that, and so sends nothing again.
    pub(super) fn note(&mut self, slots: Slots, refusal: Refusal, (is_fleeting, is_silent): (bool, bool), now: Time) {
        if self.of_batch() == 0 {
            self.refused_at = now;
        }
        if !(self.resumes && self.covers(*slots.start())) {
            let fresh = Fresh { refusal, number: self.of_batch(), outlasts_batch: false };
            self.of_batch.get_or_insert(slots, fresh).outlasts_batch |= !is_silent && (self.resumes || !is_fleeting);
        }
    }

    /// The client has been told again of this batch's refusal for `slot`.
    pub(super) fn note_repetition(&mut self, slot: u16) {
        self.of_batch.get_mut(slot).into_iter().for_each(|fresh| fresh.outlasts_batch = true);
    }

    /// A command for `slots` is being sent back. Returns how many had been before.
    pub(super) fn send_back(&mut self, slots: Slots) -> u8 {
        let earlier = self.earlier.get_or_insert(slots, Earlier::new(Refusal::Settling));
        let before = earlier.sent_back;
        earlier.sent_back = before.saturating_add(1);
        if before == 0 {
            earlier.first_input = self.inputs;
        }
        before
    }

    /// Keeps the batch's refusals, if the client resumes or `is_library`.
    pub(super) fn end_batch(&mut self, is_library: bool) {
        for (first, (last, Fresh { refusal, outlasts_batch, .. })) in std::mem::take(&mut self.of_batch.0) {
            if outlasts_batch && (self.resumes || is_library) {
                // No answer to an earlier `ASK` tells of this refusal.
                self.earlier.get_or_insert(first..=last, Earlier::new(refusal)).sent_back = 0;
            }
        }
    }

    pub(super) fn forget_after(&mut self, count: usize) {
        self.of_batch.0.retain(|_, (_, fresh)| fresh.number < count);
    }

    #[inline]
    pub(super) fn note_input(&mut self) {
        self.inputs += 1;
    }

    pub(crate) fn note_asking(&mut self) {
        self.is_asking = !self.earlier.0.is_empty();
    }

    /// The client has seen the refusals so far, so its next commands are in order.
    pub(crate) fn resume_all(&mut self) {
        self.is_strict = true;
        (self.earlier, self.of_batch) = Default::default();
        (self.resumes, self.closes_at) = (true, None);
    }

    /// Like [`Self::resume_all`], for the refusals of one shard. That shard has the slot `first`, if it exists. The refusals
    /// of its descendants end too, if they begin at or before `last`. `descends` tells their slots, which are one range.
    pub(crate) fn resume(&mut self, first: Option<u16>, last: u64, descends: impl Fn(u16) -> bool) {
        if !std::mem::replace(&mut self.resumes, true) {
            self.earlier.0.clear();
        }
        if let Some(first) = first {
            self.earlier.remove_family(first, last, &descends);
            if self.of_batch.remove_family(first, last, &descends) {
                self.of_batch.0.values_mut().enumerate().for_each(|(number, (_, fresh))| fresh.number = number);
            }
        }
        self.closes_at = None;
    }
}

/// A value for each of some shards, by the first slot and with the last. Shards are split and never merged, so an entry covers
/// all of a present shard's slots or none.
struct ByShard<T>(BTreeMap<u16, (u16, T)>);

impl<T> Default for ByShard<T> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<T> ByShard<T> {
    fn entry_of(&self, slot: u16) -> Option<(u16, &T)> {
        let (&first, (last, value)) = self.0.range(..=slot).next_back()?;
        (slot <= *last).then_some((first, value))
    }

    fn get(&self, slot: u16) -> Option<&T> {
        Some(self.entry_of(slot)?.1)
    }

    fn get_mut(&mut self, slot: u16) -> Option<&mut T> {
        let first = self.entry_of(slot)?.0;
        Some(&mut self.0.get_mut(&first)?.1)
    }

    fn get_or_insert(&mut self, slots: Slots, value: T) -> &mut T {
        let first = self.entry_of(*slots.start()).map_or(*slots.start(), |entry| entry.0);
        &mut self.0.entry(first).or_insert((*slots.end(), value)).1
    }

    /// See [`Standing::resume`]. Looks only at the family's entries and their neighbours. Returns whether any was removed.
    fn remove_family(&mut self, first: u16, last: u64, descends: impl Fn(u16) -> bool) -> bool {
        let before = self.0.len();
        self.remove(first);
        let lower = self.0.range(..first).rev().map(|it| *it.0).take_while(|&slot| descends(slot));
        let higher = self.0.range(first..).map(|it| *it.0).take_while(|&slot| descends(slot));
        for slot in Vec::from_iter(lower.chain(higher).filter(|&slot| u64::from(slot) <= last)) {
            self.0.remove(&slot);
        }
        self.0.len() < before
    }

    fn remove(&mut self, slot: u16) {
        self.entry_of(slot).map(|entry| entry.0).and_then(|first| self.0.remove(&first));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_resume_ends_the_refusals_of_a_family_and_looks_at_no_others_but_two() {
        let mut standing = Standing::default();
        standing.resume_all();
        (0..2000).for_each(|it| standing.note(8 * it..=8 * it + 7, Refusal::Settling, (false, false), Time::ZERO));
        standing.end_batch(false);
        let looks = std::cell::Cell::new(0);
        standing.resume(Some(808), 816, |slot| {
            looks.update(|it| it + 1);
            (800..832).contains(&slot)
        });
        assert_eq!(Vec::from_iter((0..16000).filter(|&slot| !standing.covers(slot))), Vec::from_iter(800..824));
        assert_eq!(looks.get(), 5);
    }
}
