//! Lifetimes that a leader gave just after its machine was paused with all its clocks.
//!
//! Such a leader counts lifetimes from a time that is too early, and only a follower's report can tell it so. But no write commits
//! without a report that was made after it. So when a report shows that a follower's clocks have both leapt ahead, every write
//! that may be affected is still in the leader's log, and the leader keeps those as *suspects*.
//!
//! The other clocks may outvote that follower, and the suspects are then forgotten. If instead the shard's time leaps too, the
//! leader adds the leap to each deadline that a suspect has set, and serves no client until it has logged that.
//!
//! With a replica down, a follower's jump looks just like such a pause, and only the later end of the time leaps. The leader
//! postpones all the same, since it might fail before it knows. If the doubt ends against that follower, it takes the leap back.

use std::collections::VecDeque;

use ed_raft::{Index, Replica, Term, Time};
use edkv_store::{Context, Effect, Growth, Store, copied_elements, may_set_deadline};
use edkv_wire::Version;

use super::carried::DRIFT_PARTS;
use super::{Clock, HARMLESS_DOUBT_MS};

/// The most postponed writes to remember, in windows.
const WINDOWS_TO_TAKE_BACK: u64 = 2;

/// One leader's suspects.
pub(in crate::replica) struct ShortLives {
    term: Term,
    suspects: VecDeque<Suspect>,
    /// Each postponement that the end of a doubt may prove needless, and the size of their effects.
    postponed: Vec<Suspect>,
    postponed_bytes: u64,
    /// As of the last review: the total to leave on the deadlines of the last of those, if it has had too much.
    enough_ms: Option<u64>,
    /// The last entry that has been looked at.
    through: Index,
    /// Whether the suspects have been searched for copies since the last was kept.
    has_followed_copies: bool,
    /// As of the last review.
    offsets: Offsets,
}

#[derive(Clone)]
struct Suspect {
    effect: Effect,
    /// Its entry, or the last one that has postponed its deadlines.
    index: Index,
    offsets: Offsets,
    added_ms: u64,
    kept_at: Time,
}

impl ShortLives {
    /// Call this before `clock` hears the report that shows a leap.
    pub(in crate::replica) fn begin(replica: &Replica, clock: &Clock) -> Option<Box<Self>> {
        let (term, through) = (replica.leading()?, replica.log().last_applied());
        Some(Box::new(Self {
            term,
            suspects: VecDeque::new(),
            postponed: Vec::new(),
            postponed_bytes: 0,
            enough_ms: None,
            through,
            has_followed_copies: true,
            offsets: Offsets::of(replica, clock),
        }))
    }

    /// Whether the next answer from a follower might show that some deadline is too early.
    pub(in crate::replica) fn has_unanswered_deadline(replica: &Replica) -> bool {
        replica.log().uncommitted().writes_after(last_committed(replica)).any(|(_, effect)| may_set_deadline(effect))
    }

    /// Keeps the writes that have been made since the last call. Call this before any is applied.
    pub(in crate::replica) fn keep_new_writes(&mut self, replica: &Replica, now: Time) {
        let (uncommitted, offsets) = (replica.log().uncommitted(), self.offsets);
        for (index, effect) in replica.log().unapplied().chain(uncommitted.writes_after(last_committed(replica))) {
            if index > self.through && may_set_deadline(effect) {
                self.suspects.push_back(Suspect { effect: effect.into(), index, offsets, added_ms: 0, kept_at: now });
                self.has_followed_copies = false;
            }
        }
        self.through = replica.last().index;
    }

    /// Follows the clock's review. Returns whether nothing is left to watch for.
    pub(in crate::replica) fn review(&mut self, replica: &Replica, clock: &Clock) -> bool {
        if replica.leading() != Some(self.term) {
            return true;
        }
        self.offsets = Offsets::of(replica, clock);
        // By then, every other clock has reported or has lost its vote. One that never stops leaping must not fill the memory.
        let is_old = |it: &Suspect| clock.latest().time - it.kept_at > 2 * clock.longest_gap;
        // Until a write has committed, the reports may be old ones that show only a part of the pause.
        let is_cleared = |it: &Suspect| it.index <= last_committed(replica) && (clock.is_settled() || is_old(it));
        while self.needed_ms().is_none() && self.suspects.front().is_some_and(is_cleared) {
            self.suspects.pop_front();
        }
        self.review_postponed(replica, clock);
        self.suspects.is_empty() && self.postponed.is_empty() && clock.is_settled()
    }

    /// Once the time is no longer in doubt, forgets the postponements that were needed, up to the first that was not.
    fn review_postponed(&mut self, replica: &Replica, clock: &Clock) {
        self.enough_ms = None;
        let now = clock.latest();
        while let Some(last) = self.postponed.last().filter(|_| !clock.wall_time(replica, now).is_in_doubt()) {
            // This machine's clocks may have made up for a real pause since, by a jump or by running fast.
            let drift_ms = (now.time - last.kept_at).as_millis() as u64 / DRIFT_PARTS;
            let enough_ms = self.offsets.missed_since(last.offsets).max().unwrap_or(0) + drift_ms + HARMLESS_DOUBT_MS;
            if clock.gap_ended_at < last.kept_at && last.added_ms > enough_ms + HARMLESS_DOUBT_MS {
                self.enough_ms = Some(enough_ms);
                return;
            }
            self.forget_last_postponed();
        }
    }

    fn forget_last_postponed(&mut self) {
        self.postponed_bytes -= self.postponed.pop().map_or(0, |it| it.effect.len() as u64);
        self.enough_ms = None;
    }

    pub(in crate::replica) fn has_suspects(&self) -> bool {
        !self.suspects.is_empty()
    }

    /// Whether some deadline may yet become earlier.
    pub(in crate::replica) fn may_take_back(&self) -> bool {
        !self.postponed.is_empty()
    }

    /// Whether some deadline must be moved before the shard serves again.
    pub(in crate::replica) fn has_wrong_life(&self) -> bool {
        self.needed_ms().or(self.enough_ms).is_some()
    }

    /// Whether a handover must wait, since a successor would not know which deadlines to move.
    pub(in crate::replica) fn keeps_the_lead(&self, clock: &Clock) -> bool {
        self.has_wrong_life() || ((self.has_suspects() || self.may_take_back()) && clock.majority.awaits_reports)
    }

    /// The total to add to the first suspect's deadlines, if it has had too little. The margin spares an entry for each small leap.
    fn needed_ms(&self) -> Option<u64> {
        let Suspect { offsets, added_ms, .. } = *self.suspects.front()?;
        let leap_ms = self.offsets.leap_since(offsets);
        (leap_ms > added_ms.max(HARMLESS_DOUBT_MS)).then_some(leap_ms + HARMLESS_DOUBT_MS)
    }

    /// Moves the deadlines of one suspect in `store`, if the window has room.
    pub(in crate::replica) fn mend(
        &mut self,
        replica: &Replica,
        now: Time,
        store: &mut Store,
        version: Version,
    ) -> Mending {
        let (index, room) = (replica.last().index + 1, replica.room(now));
        let context = Context {
            now_ms: 0,
            uncertainty_ms: 0,
            index: index.0,
            room,
            memory_room: usize::MAX,
            growth: Growth::ANY,
        };
        while let Some(added_ms) = self.needed_ms().filter(|_| replica.serving(now).is_ok()) {
            self.follow_copies();
            let Suspect { effect, added_ms: earlier_ms, .. } = &self.suspects[0];
            let Ok(outcome) = store.postpone(context, version, effect, (*earlier_ms, added_ms)) else {
                return Mending::Wait;
            };
            if let Some(suspect) = self.suspects.pop_front().filter(|_| outcome.has_effect) {
                let suspect = Suspect { index, added_ms, ..suspect };
                // A clock that never stops leaping must not fill the memory.
                if self.postponed_bytes < WINDOWS_TO_TAKE_BACK * replica.config().window.bytes {
                    self.postponed_bytes += suspect.effect.len() as u64;
                    self.postponed.push(suspect.clone());
                }
                self.suspects.push_back(suspect);
                self.through = index;
                return Mending::Propose;
            }
        }
        let excess = self.postponed.last().zip(self.enough_ms).filter(|_| replica.serving(now).is_ok());
        let Some((last, enough_ms)) = excess else { return Mending::Wait };
        let Ok(outcome) = store.postpone(context, version, &last.effect, (last.added_ms, enough_ms)) else {
            return Mending::Wait;
        };
        self.forget_last_postponed();
        if outcome.has_effect { Mending::Propose } else { Mending::Review }
    }

    /// Makes suspects of the members and fields that have moved to other keys.
    fn follow_copies(&mut self) {
        if !std::mem::replace(&mut self.has_followed_copies, true) {
            for (number, effect) in copied_elements(self.suspects.iter().map(|it| &*it.effect)) {
                self.suspects.push_back(Suspect { effect, ..self.suspects[number] });
            }
        }
    }
}

/// What to do after [`ShortLives::mend`].
pub(in crate::replica) enum Mending {
    /// Propose the store's effect, and review again.
    Propose,
    Review,
    /// Nothing can be done for now.
    Wait,
}

fn last_committed(replica: &Replica) -> Index {
    replica.committed_meta().last().index
}

/// How far the time from which lifetimes count is ahead of each of this node's clocks, in milliseconds.
#[derive(Clone, Copy)]
struct Offsets([i64; 2]);

impl Offsets {
    fn of(replica: &Replica, clock: &Clock) -> Self {
        let now = clock.latest();
        let latest_ms = clock.wall_time(replica, now).latest_ms;
        Self([now.monotonic_ms(), now.unix_ms].map(|own_ms| latest_ms.wrapping_sub(own_ms) as i64))
    }

    /// The time that both clocks have missed since `earlier`. What only one has missed is a drift or a step, and no pause.
    fn leap_since(self, earlier: Self) -> u64 {
        self.missed_since(earlier).min().unwrap_or(0)
    }

    /// The time that each clock has missed since `earlier`.
    fn missed_since(self, earlier: Self) -> impl Iterator<Item = u64> {
        self.0.into_iter().zip(earlier.0).map(|(now, then)| now.saturating_sub(then).max(0) as u64)
    }
}
