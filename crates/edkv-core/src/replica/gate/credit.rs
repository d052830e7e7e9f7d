//! The gate's verdict on memory and disks, kept from one write to the next.
//!
//! The verdict rests on the followers' reports and progress, which change only a few times in a round. While no node is
//! short of anything, it comes down to a few numbers. A credit gives exactly the [`Allowance`] that the gate would, or none.
//! Whatever changes the reports, the followers' progress, the node's limits or the ledger must
//! [revoke](super::Ledger::revoke_credit) it. The lease and the window are never part of a credit.

use ed_raft::Time;
use edkv_store::Growth;

use super::{Allowance, Gate};

#[derive(Clone, Copy)]
pub(super) struct Credit {
    /// Between these times, no follower begins or ceases to limit writes.
    from: Time,
    until: Time,
    /// The size of the keys up to which every follower has plenty of memory, so that none is spared.
    most_keys: u64,
    /// The size of the tail up to which no disk makes writes wait.
    most_uncommitted: u64,
    /// How much the keys may grow on the fullest follower.
    growth: u64,
}

impl Credit {
    pub(super) const NONE: Self = Self { from: Time::NEVER, until: Time::ZERO, ..Self::ANY };
    const ANY: Self = Self {
        from: Time::ZERO,
        until: Time::NEVER,
        most_keys: u64::MAX,
        most_uncommitted: u64::MAX,
        growth: u64::MAX,
    };

    /// `None` while something is short.
    pub(super) fn grant(gate: &Gate) -> Option<Self> {
        let is_calm = gate.budget.is_calm() && gate.disk_limits.is_calm();
        if !is_calm || gate.ledger.is_making_room || gate.awaits_reports() {
            return None;
        }
        let (mut credit, lifetime) = (Self { from: gate.now, ..Self::ANY }, gate.report_lifetime());
        for (id, shortage, age) in gate.reports.shortages(gate.now).filter(|&(.., age)| age < lifetime) {
            if shortage.disk.is_some() {
                return None;
            }
            credit.until = credit.until.min(gate.now + (lifetime - age));
            credit.most_uncommitted = credit.most_uncommitted.min(shortage.disk_window.unwrap_or(u64::MAX));
            let limits_until = gate.limits_memory_until(id);
            if let Some(free) = shortage.free_for_keys.filter(|_| gate.now < limits_until) {
                credit.until = credit.until.min(limits_until);
                credit.most_keys = credit.most_keys.min(gate.most_keys_with_plenty(id, free)?);
                credit.growth = credit.growth.min(free);
            }
        }
        Some(Self { growth: credit.growth.saturating_sub(gate.ledger.unreported.bytes()), ..credit })
    }

    #[inline]
    pub(super) fn is_granted(&self) -> bool {
        self.until > Time::ZERO
    }

    #[inline(always)]
    pub(super) fn allowance(&self, gate: &Gate) -> Option<Allowance> {
        let holds = (self.from..self.until).contains(&gate.now)
            && gate.store.memory() as u64 <= self.most_keys
            && (self.most_uncommitted == u64::MAX || gate.replica.log().uncommitted_bytes() <= self.most_uncommitted);
        let growth = Growth::UpTo(gate.budget.free_for_keys.min(self.growth) as usize);
        holds.then_some(Allowance { bytes: gate.replica.room(gate.now), memory_bytes: usize::MAX, growth })
    }
}
