//! Watches that have lost their connection or their leader.
//!
//! A Redis library may send `MULTI` and `EXEC` on another connection than their `WATCH`, without knowing it. So a leader
//! *marks* each slot in which a watch has been orphaned, and sessions abort a transaction there once.
//!
//! A watch begins only once its slot is durably among the store's [watched slots](edkv_store::WatchedSlots), and a new
//! leader marks all of those. So a leader takes a slot out of that set again soon after its last watch has ended.
//!
//! A mark never ends, but concerns only the connections that were opened before it was a minute old, and one more. So older
//! marks are passed on with their age. The successor counts that age from later on, which errs on the safe side.
//!
//! A connection can also break at its client's end alone. So a watch that seems open may belong to any later connection.
//!
//! And it can break before its client has read an abort. The same commands then come again with no watch, and are aborted too.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use ed_raft::{Term, Time};
use edkv_store::{Watch, Watched, Work};
use edkv_wire::SLOTS;

use super::Heir;

/// For this long after a watch was orphaned, its transaction may still come on any new connection.
pub const ORPHANS_RETURN_WITHIN: Duration = Duration::from_secs(60);
/// A slot stays in the logged set for this long after its last watch, and at most twice that.
const LINGER: Duration = Duration::from_millis(750);
/// How many aborts a leader remembers.
const MOST_ABORTS: usize = 1024;

/// Stands for a connection's watches in a slot. End it with [`Shard::close_watch`](super::Shard::close_watch).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SlotWatch {
    /// The slot.
    pub slot: u16,
    /// The connection's id.
    pub client: u64,
}

/// Whether a transaction may have a watch that was begun on another connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Inheritance {
    /// It has none.
    None,
    /// It may, but no such watch would abort it. Once it has run, [settle](Heir::settle) its slot.
    Unbroken,
    /// It may have a broken watch whose connection seems open. If that connection ends the watch, the doubt is over.
    InDoubt,
    /// It must be aborted. Its slot has been settled.
    Broken,
}

struct OpenWatch {
    since: Time,
    keys: Vec<Watch>,
    /// When the watch first aborted a transaction of another connection.
    suspected_at: Option<Time>,
}

/// What a leader knows of watches, in one term. `open` is bounded by the connections, and the rest by the shard's slots.
#[derive(Default)]
pub(super) struct Orphans {
    term: Option<Term>,
    open: BTreeMap<SlotWatch, OpenWatch>,
    /// The aborts that their clients may not have read, with the digests of their commands, and when their watches began.
    /// Bounded by [`MOST_ABORTS`].
    unread: BTreeMap<(SlotWatch, u32), Time>,
    /// When a watch last began or ended in each slot, if that was lately.
    lingering: BTreeMap<u16, Time>,
    /// When to look for slots that can leave the logged set.
    pub(super) review_at: Time,
    /// What earlier leaders logged. It counts as logged at `began`.
    inherited: Watched,
    /// Whether that is every slot, as after a restore.
    has_inherited_all: bool,
    began: Time,
    /// When a connection last broke with a watch in each slot.
    marks: BTreeMap<u16, Time>,
    /// The slots whose mark has aborted a connection that was opened after its minute.
    spent: BTreeSet<u16>,
}

impl Orphans {
    /// Call while serving in `term`, before anything else. The first call marks the slots that earlier leaders `logged`.
    pub(super) fn in_term(&mut self, term: Term, now: Time, logged: &Watched) -> &mut Self {
        if self.term.replace(term) != Some(term) {
            *self = Self { term: self.term, inherited: logged.clone(), began: now, ..Self::default() };
            self.has_inherited_all = logged.slots.iter().count() == usize::from(SLOTS);
            self.review_at = now + ORPHANS_RETURN_WITHIN;
        }
        self
    }

    /// Has the next [`Self::in_term`] read the logged set again.
    pub(super) fn begin_again(&mut self) {
        self.term = None;
    }

    /// Keeps `slot` in the logged set for a while.
    pub(super) fn linger(&mut self, slot: u16, now: Time) {
        self.lingering.insert(slot, now);
        self.review_at = self.review_at.min(now + LINGER);
    }

    pub(super) fn open(&mut self, watch: SlotWatch, keys: &[Watch], now: Time) {
        let open = self.open.entry(watch).or_insert(OpenWatch { since: now, keys: Vec::new(), suspected_at: None });
        open.keys.extend_from_slice(keys);
    }

    /// The open `watch` has aborted the transaction with this `digest`.
    pub(super) fn note_abort(&mut self, watch: SlotWatch, digest: u32) {
        let Some(open) = self.open.get(&watch) else { return };
        if self.unread.len() >= MOST_ABORTS
            && let Some((&oldest, _)) = self.unread.iter().min_by_key(|&(_, since)| since)
        {
            self.unread.remove(&oldest);
        }
        self.unread.insert((watch, digest), open.since);
    }

    pub(super) fn forget_aborts(&mut self, watch: SlotWatch) {
        self.unread.extract_if((watch, 0)..=(watch, u32::MAX), |_, _| true).for_each(drop);
    }

    /// Whether a transaction of `heir` that has no watch may be an aborted one. Each abort is repeated once. A client has
    /// lost only one connection at a time, so it is spared the other connections' earlier aborts of the same commands.
    pub(super) fn repeats_abort(
        &mut self,
        heir: &mut Heir,
        slot: u16,
        now: Time,
        digest: impl FnOnce() -> u32,
    ) -> bool {
        let digest = LazyCell::new(digest);
        let is_repeated = |&(_, aborted): &(SlotWatch, u32), &mut since: &mut Time| {
            let is_spared = heir.last_repeat.is_some_and(|(commands, at)| commands == aborted && since < at);
            since < heir.inherits_before() && !heir.has_unwatched() && !is_spared && aborted == *digest
        };
        let (first, last) = in_slot(slot).into_inner();
        let repeated = self.unread.extract_if((first, 0)..=(last, u32::MAX), is_repeated).next();
        repeated.inspect(|_| heir.last_repeat = Some((*digest, now))).is_some()
    }

    /// Returns the copies that [`Self::open`] has made.
    pub(super) fn close(&mut self, watch: SlotWatch, now: Time) -> Vec<Watch> {
        self.linger(watch.slot, now);
        self.open.remove(&watch).map_or(Vec::new(), |open| open.keys)
    }

    pub(super) fn mark(&mut self, slot: u16, now: Time) {
        self.marks.entry(slot).and_modify(|latest| *latest = now.max(*latest)).or_insert(now);
        self.spent.remove(&slot);
    }

    /// Whether a mark aborts the transaction of `heir` in `slot`.
    pub(super) fn aborts(&mut self, heir: &mut Heir, shard: u32, slot: u16, now: Time) -> bool {
        let [known, possible] = self.marked_at(slot);
        let is_in_time = |at: Time| heir.connected_at < at + ORPHANS_RETURN_WITHIN;
        let known = known
            .filter(|&at| !heir.has_settled(shard, slot..=slot, at) && (is_in_time(at) || self.spent.insert(slot)));
        // Such a mark may be on thousands of slots, in which a long-lived connection would go on failing. A client has only
        // one watch on a shard's leader, so after the minute one abort settles the whole shard.
        let scope = |at| if now < at + ORPHANS_RETURN_WITHIN { slot..=slot } else { 0..=SLOTS };
        let possible = possible.filter(|&at| is_in_time(at) && !heir.has_settled(shard, scope(at), at));
        known.max(possible).inspect(|&at| heir.settle(shard, slot, now.max(at))).is_some()
    }

    /// What the watches that seem open mean for the transaction of `heir`, which has its `own` watches in `slot`.
    pub(super) fn judge_open(
        &self,
        heir: &Heir,
        shard: u32,
        slot: u16,
        own: &[Watch],
        is_unchanged: impl Fn(&Watch) -> bool,
    ) -> Inheritance {
        let may_own = |open: &&OpenWatch| {
            open.since < heir.inherits_before()
                && !heir.has_settled(shard, slot..=slot, open.since)
                && open.suspected_at.is_none_or(|at| heir.connected_at < at + ORPHANS_RETURN_WITHIN)
        };
        let mut watches = self.open.range(in_slot(slot)).map(|(_, open)| open).filter(may_own).peekable();
        if watches.peek().is_none() {
            return Inheritance::None;
        }
        // A client that watches the key again has begun again.
        let (own, mut work) = (BTreeSet::from_iter(own.iter().map(Watch::key)), Work::LIMIT);
        let is_harmless =
            |it: &Watch| work.pay_for_watch(it.key()).is_ok() && (own.contains(it.key()) || is_unchanged(it));
        if watches.flat_map(|open| &open.keys).all(is_harmless) { Inheritance::Unbroken } else { Inheritance::InDoubt }
    }

    /// Aborts a transaction that is [in doubt](Inheritance::InDoubt). That begins the minute of the watches in question.
    pub(super) fn suspect(&mut self, heir: &mut Heir, shard: u32, slot: u16, now: Time) {
        for (_, open) in self.open.range_mut(in_slot(slot)).filter(|(_, open)| open.since < heir.inherits_before()) {
            open.suspected_at.get_or_insert(now);
        }
        heir.settle(shard, slot, now);
    }

    /// When a watch in `slot` is last known to have been lost, and when one may have been, for all that a new history or an
    /// old set can say.
    fn marked_at(&self, slot: u16) -> [Option<Time>; 2] {
        let (own, recent) = (self.marks.get(&slot).copied(), self.inherited.slots.contains(slot).then_some(self.began));
        let earlier = self.earlier_mark().filter(|_| self.inherited.earlier.contains(slot));
        if self.has_inherited_all { [own, recent] } else { [own.max(recent), earlier] }
    }

    /// The time of the earlier losses, unless their minute was over before this node's clock began.
    fn earlier_mark(&self) -> Option<Time> {
        let (uptime, age) = (self.began - Time::ZERO, self.inherited.earlier_by);
        (age < uptime + ORPHANS_RETURN_WITHIN).then(|| Time::ZERO + uptime.saturating_sub(age))
    }

    /// Each mark's slot and age.
    fn ages(&self, now: Time) -> impl Iterator<Item = (u16, Duration)> {
        let (Watched { slots, earlier, earlier_by }, led_for) = (&self.inherited, now - self.began);
        let own = self.marks.iter().map(move |(&slot, &at)| (slot, now - at));
        let earlier = earlier.iter().map(move |slot| (slot, earlier_by.saturating_add(led_for)));
        own.chain(slots.iter().map(move |slot| (slot, led_for))).chain(earlier)
    }

    /// Forgets the watches that have ended: all of them, or those that have lingered for long enough.
    pub(super) fn review(&mut self, now: Time, forgets_all: bool) {
        self.lingering.retain(|_, &mut at| !forgets_all && now < at + LINGER);
        let is_quiet = self.lingering.is_empty() && self.open.is_empty();
        self.review_at = now + if is_quiet { ORPHANS_RETURN_WITHIN } else { LINGER };
    }

    /// The slots that a successor must mark.
    pub(super) fn to_pass_on(&self, now: Time) -> Watched {
        let watched = self.open.keys().map(|watch| watch.slot).chain(self.lingering.keys().copied());
        let (recent, earlier): (Vec<_>, Vec<_>) = self.ages(now).partition(|&(_, age)| age < ORPHANS_RETURN_WITHIN);
        let slots = watched.chain(recent.iter().map(|&(slot, _)| slot));
        Watched {
            slots: slots.filter(|_| !mutant::on("hand-over-without-the-watches")).collect(),
            earlier: earlier.iter().map(|&(slot, _)| slot).collect(),
            earlier_by: earlier.iter().map(|&(_, age)| age).min().unwrap_or_default(),
        }
    }
}

fn in_slot(slot: u16) -> RangeInclusive<SlotWatch> {
    SlotWatch { slot, client: 0 }..=SlotWatch { slot, client: u64::MAX }
}

/// Whether `next` is worth an entry. Too low an age is safe, so one that has only grown a little is not.
pub(super) fn is_news(next: &Watched, logged: &Watched) -> bool {
    let growth = next.earlier_by.checked_sub(logged.earlier_by);
    next.slots != logged.slots || next.earlier != logged.earlier || growth.is_none_or(|it| it >= ORPHANS_RETURN_WITHIN)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mark_on_every_slot_is_settled_slot_by_slot_for_a_minute_and_then_shard_by_shard() {
        let (mut leader, mut heir) = (Orphans::default(), Heir::new(Time::ZERO));
        leader.in_term(Term(1), Time::ZERO, &Watched { slots: (0..SLOTS).collect(), ..Watched::default() });
        let aborts =
            |(shard, slot, seconds)| leader.aborts(&mut heir, shard, slot, Time::ZERO + Duration::from_secs(seconds));
        let transactions = [(0, 7, 1), (0, 8, 2), (0, 8, 3), (0, 9, 61), (1, 9000, 62), (1, 9001, 63)];
        assert_eq!(transactions.map(aborts), [true, true, false, false, true, false]);
    }

    #[test]
    fn an_old_mark_keeps_its_age_on_any_clock() {
        let at = |seconds| Time::ZERO + Duration::from_secs(seconds);
        let mut leader = Orphans::default();
        leader.in_term(Term(1), at(0), &Watched::default()).mark(7, at(100));
        let logged = leader.to_pass_on(at(1000));
        // This node has no connection that is old enough, but its successor may.
        assert_eq!(leader.in_term(Term(2), at(5), &logged).marked_at(7), [None; 2]);
        let logged = leader.to_pass_on(at(105));
        leader.in_term(Term(3), at(5000), &logged);
        assert_eq!([7, 8].map(|slot| leader.marked_at(slot)), [[None, Some(at(4000))], [None; 2]]);
    }
}
