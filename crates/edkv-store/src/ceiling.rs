//! Why no automatic id of a stream is given twice, even if its first holder is lost in a failover.
//!
//! A leader gives ids only up to a time that has committed: the *ceiling*. A later leader has that entry, and gives ids
//! only above it. So a reader that has kept a lost id skips no later entry, whatever the two leaders' clocks say.
//!
//! That time can stand still, and a stream can be deleted, so the sequence numbers of one millisecond run through the whole
//! shard. A stream that an explicit id has put ahead of the time keeps its millisecond, and each leader has its own band of
//! sequence numbers there. The band applies too when the time has just reached that millisecond.
//!
//! The leader renews the ceiling ahead of time while streams are in use. Otherwise one `XADD` waits for a commit.

use std::collections::BTreeSet;

use crate::effect::{Change, Effect, Kind, decode};

/// How far ahead of the clock a new ceiling is. After a change of leader, ids are at most this far in the future.
pub const MAX_ID_AHEAD_MS: u64 = 1000;
/// How long after the last automatic id the ceiling is still renewed.
const IN_USE_MS: u64 = 60_000;
/// How many sequence numbers a leader's band has, for each millisecond by which the leader raises the ceiling.
const BAND_PER_MS: u64 = 1 << 20;
/// The most streams that are remembered for one millisecond. Any others get ids from the band.
const MAX_SERVED: usize = 1 << 14;
/// The length of an effect that is one ceiling.
const EFFECT_BYTES: usize = 4 + size_of::<u64>();

/// All times are Unix milliseconds.
#[derive(Default)]
pub(crate) struct Ceiling {
    /// The highest ceiling that has committed.
    committed: Option<u64>,
    /// The lowest time that no other leader can have used.
    floor: u64,
    /// Whether no earlier leader had given an id when this one gave its first.
    is_first: bool,
    /// Whether any keys came from a snapshot. That may be a backup's, whose cluster went on to give ids.
    pub(crate) is_loaded: bool,
    /// The highest ceiling that this leader has logged, committed or not.
    own: Option<u64>,
    /// From the first of the ids that this leader has lately given, until it stops renewing the ceiling.
    in_use: Option<(u64, u64)>,
    /// The time and the sequence number of the least id that this leader has not given.
    unused: (u64, u64),
    /// The hashes of the keys that have had an id in the millisecond of `unused`.
    served: BTreeSet<u64>,
}

impl<'a> Change<'a> {
    pub(crate) fn ceiling(body: &'a [u8; 8]) -> Self {
        Self { kind: Kind::Ceiling, key: &[], expires_at: None, body }
    }
}

impl Ceiling {
    /// The automatic id for a stream whose least free id is `free`, or `None` until a higher ceiling has committed.
    pub(crate) fn next_id(&mut self, now_ms: u64, key_hash: u64, free: (u64, u64)) -> Option<(u64, u64)> {
        let (ms, sequence) = self.unused.max((self.time_for_ids(now_ms)?, 0));
        if ms > self.unused.0 {
            self.served.clear();
        }
        // An earlier leader may have counted on from an id that this one did not give.
        let is_foreign = free.0 > ms || (free.0 == ms && !self.served.contains(&key_hash));
        // As in Redis, a millisecond's last id is followed by the next one's first.
        let rolls_over = self.is_first && free.1 == 0;
        let band = if is_foreign && !rolls_over { self.floor.saturating_mul(BAND_PER_MS) } else { 0 };
        let id = free.max((free.0, band)).max((ms, sequence));
        if id.0 > ms {
            return Some(id);
        }
        if self.served.len() < MAX_SERVED {
            self.served.insert(key_hash);
        }
        self.unused = (ms, id.1.saturating_add(1));
        Some(id)
    }

    fn time_for_ids(&mut self, now_ms: u64) -> Option<u64> {
        // A restore or a recovery may have lost the ceilings of later leaders, so the band also rises with the clock.
        if self.in_use.is_none() {
            (self.is_first, self.floor) = (self.floor == 0 && !self.is_loaded, self.floor.max(now_ms));
        }
        let since = self.in_use.filter(|&(_, until)| now_ms <= until).map_or(now_ms, |(since, _)| since.min(now_ms));
        self.in_use = Some((since, now_ms.saturating_add(IN_USE_MS)));
        // If commits are slower than the renewals, ids fall behind the clock. Waiting would starve them.
        self.committed
            .filter(|&ceiling| ceiling >= since.max(self.floor))
            .map(|ceiling| now_ms.clamp(self.floor, ceiling))
    }

    /// From when [`Self::renewal`] may have something to log.
    pub(crate) fn next_renewal(&self) -> Option<u64> {
        let due = self.own.map_or(0, |own| own.saturating_sub(MAX_ID_AHEAD_MS / 2));
        self.in_use.filter(|&(_, until)| due <= until).map(|_| due)
    }

    /// The ceiling to log now, if any. Call [`Self::logged`] if it is.
    pub(crate) fn renewal(&self, now_ms: u64) -> Option<u64> {
        self.next_renewal().filter(|&due| due <= now_ms).map(|_| now_ms.saturating_add(MAX_ID_AHEAD_MS).max(self.floor))
    }

    pub(crate) fn logged(&mut self, ceiling: u64) {
        self.own = Some(ceiling);
    }

    /// Takes in the next committed effect.
    #[inline]
    pub(crate) fn commit(&mut self, effect: &[u8]) {
        // The length is checked first, so that few effects are read.
        if effect.len() == EFFECT_BYTES && effect[0] == Kind::Ceiling as u8 {
            decode::<Change>(effect).for_each(|(change, _)| self.load(change.body));
        }
    }

    /// Applies the body of a [`Kind::Ceiling`].
    pub(crate) fn load(&mut self, body: &[u8]) {
        self.committed = self.committed.max(body.try_into().ok().map(u64::from_le_bytes));
        // Another leader's entries commit only while this replica is not leading.
        if self.own.is_none() {
            self.step_down();
        }
    }

    pub(crate) fn step_down(&mut self) {
        let floor = self.committed.map_or(0, |ceiling| ceiling.saturating_add(1));
        *self = Self { committed: self.committed, floor, is_loaded: self.is_loaded, ..Self::default() };
    }

    /// The change that a snapshot holds.
    pub(crate) fn snapshot(&self) -> Option<Effect> {
        self.committed.map(|ceiling| Change::ceiling(&ceiling.to_le_bytes()).to_shared())
    }
}
