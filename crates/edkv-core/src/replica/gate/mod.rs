//! The gate: the one place that says whether a write may proceed, and why not.
//!
//! A write passes two checks. The [`Throttle`] may make a heavy *connection* wait for followers. Then the shard's
//! [`Allowance`] bounds the write itself: by the window, by [`memory`] and by [`disk`]. While nothing is short, a [`credit`]
//! spares each write most of that work.
//!
//! A [`Gate`] is a read-only view of the facts. What a leader must remember between writes is in its [`Ledger`].

mod amplified;
mod credit;
mod disk;
mod memory;
mod throttle;

use std::time::Duration;

use ed_raft::{NodeId, Replica, Time};
use edkv_store::{Growth, Store};

use self::amplified::Unreported;
use self::credit::Credit;
use self::disk::DiskWatch;
pub use self::disk::{DISK_FULL, DiskLimits, DiskRoom};
pub(super) use self::memory::fullness;
pub use self::memory::{Budget, Usage};
pub(super) use self::throttle::Throttle;
pub use self::throttle::Throttled;
use super::Shortage;
use super::moving::Deletion;
use super::reports::Reports;
use super::snapshot_transfer::Incoming;

/// A member's report expires after this many leases. A member that crashed while full must not block writes for ever.
const REPORT_LEASES: u32 = 5;

/// What the gate decides from, at one moment.
#[derive(Clone, Copy)]
pub(super) struct Gate<'a> {
    pub(super) now: Time,
    pub(super) replica: &'a Replica,
    pub(super) store: &'a Store,
    pub(super) budget: &'a Budget,
    pub(super) disk_limits: &'a DiskLimits,
    pub(super) reports: &'a Reports,
    pub(super) deletion: &'a Deletion,
    pub(super) incoming: Option<&'a Incoming>,
    /// [`Ledger::EMPTY`] unless the replica leads.
    pub(super) ledger: &'a Ledger,
}

/// What writes may take now.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Allowance {
    /// The size of the largest effect.
    pub(super) bytes: usize,
    /// The most that a write may allocate.
    pub(super) memory_bytes: usize,
    /// How much a write may grow the keys. Beyond that it gets an error, and does not wait.
    pub(super) growth: Growth,
}

/// Why every write must wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Closed {
    /// The window is full, or is emptying for a write that did not fit.
    Window,
    /// A disk that the write needs is short of space.
    Disk,
}

/// What a leader's earlier writes mean for the next.
#[derive(Clone, Copy)]
#[repr(C)]
pub(super) struct Ledger {
    /// First, as the only part that most writes read.
    credit: Credit,
    /// Set when a write did not fit the remaining window. The window then counts as full until it empties, or smaller
    /// writes could starve the large one.
    is_making_room: bool,
    /// The memory room when a write was last blocked for memory. Blocked writes are woken once the room is larger.
    refused_memory_room: Option<usize>,
    /// The most that writes can have kept alive since the node went over its budget. See [`Gate::leeway`].
    leeway_used: usize,
    /// Since when this leader has been [too full to lead](Gate::is_too_full_to_lead).
    too_full_since: Option<Time>,
    unreported: Unreported,
    disk_watch: DiskWatch,
}

impl Gate<'_> {
    /// The same as [`Self::allowance`], if the ledger's credit still holds.
    #[inline(always)]
    pub(super) fn allowance_on_credit(&self) -> Option<Allowance> {
        let allowance = self.ledger.credit.allowance(self)?;
        debug_assert_eq!(allowance, self.allowance(), "a credit is stale");
        Some(allowance)
    }

    /// The ledger, with a new credit if nothing is short.
    pub(super) fn credited_ledger(&self) -> Ledger {
        Ledger { credit: Credit::grant(self).unwrap_or(Credit::NONE), ..*self.ledger }
    }

    pub(super) fn allowance(&self) -> Allowance {
        Allowance { bytes: self.room().unwrap_or(0), memory_bytes: self.memory_room(), growth: self.growth() }
    }

    /// The size of the largest effect that the shard would accept.
    #[inline]
    pub(super) fn room(&self) -> Result<usize, Closed> {
        if self.must_wait_for_disk() {
            return Err(Closed::Disk);
        }
        Some(self.replica.room(self.now)).filter(|&room| room > 0 && !self.ledger.is_making_room).ok_or(Closed::Window)
    }

    /// Whether a blocked write may fit now.
    pub(super) fn has_new_room(&self) -> bool {
        self.room().is_ok() && Some(self.memory_room()) > self.ledger.refused_memory_room
    }

    /// Whether the last write that was blocked waits for a snapshot to release old values.
    pub(super) fn is_blocked_by_a_snapshot(&self) -> bool {
        self.ledger.refused_memory_room.is_some() && self.ledger.refused_memory_room == self.leeway()
    }

    /// What is left of the shard's part of the memory for windows, if the last write that was blocked did not fit in that.
    /// A shard that has used up its part is not starved, but busy.
    pub(super) fn refused_rest_of_part(&self) -> Option<u64> {
        let rest = self.budget.window?.saturating_sub(self.window_bytes());
        (rest > 0 && self.ledger.refused_memory_room == Some(rest as usize)).then_some(rest)
    }

    /// The ledger, brought up to date. Call this in each poll.
    pub(super) fn reviewed_ledger(&self) -> Ledger {
        Ledger {
            leeway_used: if self.keeps_too_much_alive() { self.ledger.leeway_used } else { 0 },
            unreported: self.ledger.unreported.reviewed(self.now, self.replica),
            too_full_since: self.too_full_since(),
            disk_watch: self.watch_disks(),
            ..*self.ledger
        }
    }

    fn report_lifetime(&self) -> Duration {
        self.replica.config().lease * REPORT_LEASES
    }

    /// The other members' reports that have not expired.
    fn shortages(&self) -> impl Iterator<Item = (NodeId, Shortage)> {
        let longest = self.report_lifetime();
        self.reports.shortages(self.now).filter(move |&(.., age)| age < longest).map(|(id, it, _)| (id, it))
    }
}

impl Ledger {
    pub(super) const EMPTY: Self = Self {
        credit: Credit::NONE,
        is_making_room: false,
        refused_memory_room: None,
        leeway_used: 0,
        too_full_since: None,
        unreported: Unreported::NONE,
        disk_watch: DiskWatch { leaving_since: None, commit_wait: None, refused_at: None },
    };

    #[inline]
    pub(super) fn has_credit(&self) -> bool {
        self.credit.is_granted()
    }

    /// Makes the next write ask the gate again.
    #[inline]
    pub(super) fn revoke_credit(&mut self) {
        if !mutant::on("never-revoke-a-credit") {
            self.credit = Credit::NONE;
        }
    }

    /// Records that a write did not fit these parts of its [`Allowance`].
    pub(super) fn note_refusal(&mut self, bytes: usize, memory_bytes: usize) {
        self.revoke_credit();
        // Other shards use the same memory, so emptying this window would not help a write that was refused for memory.
        self.refused_memory_room = Some(memory_bytes).filter(|&room| room < usize::MAX && bytes > 0);
        self.is_making_room |= bytes > 0 && self.refused_memory_room.is_none();
    }

    /// Records that a write failed with `error`.
    pub(super) fn note_error(&mut self, now: Time, error: &str) {
        if error == DISK_FULL {
            self.disk_watch.refused_at = Some(now);
        }
    }

    /// Records a write that took the keys' size from `before` to `after`.
    #[inline]
    pub(super) fn note_growth(&mut self, before: usize, after: usize, effect_bytes: usize) {
        if before != after {
            let unreported = self.unreported.bytes();
            self.unreported.count(before, after, effect_bytes);
            if self.unreported.bytes() != unreported {
                self.revoke_credit();
            }
        }
    }

    /// Charges what a write has kept alive to the [leeway](Gate::leeway).
    pub(super) fn use_leeway(&mut self, bytes: usize) {
        self.leeway_used += bytes;
    }

    /// Whether nothing here waits for time to pass.
    pub(super) fn is_settled(&self) -> bool {
        self.unreported.bytes() == 0 && self.is_calm()
    }

    /// Whether no write or handover can be waiting for a review of this ledger.
    pub(super) fn is_calm(&self) -> bool {
        !self.unreported.may_hold_writes() && self.too_full_since.or(self.disk_watch.leaving_since).is_none()
    }

    pub(super) fn note_empty_window(&mut self) {
        self.is_making_room = false;
    }
}
