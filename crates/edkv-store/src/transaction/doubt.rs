//! Deadlines that have passed by one of the shard's clocks, and not by another. To delete such a key might lose it, and
//! to show it might be a wrong answer, so a command that meets one is refused.

use super::Transaction;
use super::limits::Abort;

/// A key may outlive its deadline by this much. Clocks that are compared over the network always leave some doubt.
pub const TOLERATED_DOUBT_MS: u64 = 500;

/// The error for a command whose reply depends on which of the shard's clocks is right.
pub const EXPIRY_IN_DOUBT: &str = "ERR the nodes' wall clocks leave it in doubt when this expires; nothing was \
    changed. `edkv status` names the clocks to correct or confirm";

impl Transaction<'_> {
    /// Refuses to guess about the deadlines between the two times, and about new lifetimes if the times are over
    /// `for_lifetimes_ms` apart. If some deadlines `may_move_back`, no absolute deadline may rest on them. Call this before the first
    /// command.
    #[cold]
    pub fn doubt_deadlines(&mut self, for_lifetimes_ms: u64, may_move_back: bool) {
        self.doubts_absolute_deadlines = may_move_back;
        self.doubtful = self.now_ms()..self.latest_ms().saturating_sub(TOLERATED_DOUBT_MS).max(self.now_ms());
        self.doubts_lifetimes = self.latest_ms() - self.now_ms() > for_lifetimes_ms;
    }

    /// The time from which a new lifetime counts.
    #[inline]
    pub(crate) fn start_of_lifetime(&self) -> Result<u64, Abort> {
        if self.doubts_lifetimes { Err(Abort::ExpiryInDoubt) } else { Ok(self.latest_ms()) }
    }

    /// The time from which an absolute deadline counts.
    #[inline]
    pub(crate) fn start_of_unix_time(&self) -> Result<u64, Abort> {
        if self.doubts_absolute_deadlines { Err(Abort::ExpiryInDoubt) } else { Ok(0) }
    }

    /// No reply may show what has an earlier deadline than this.
    #[inline]
    pub(crate) fn shown_from_ms(&self) -> u64 {
        self.doubtful.end
    }

    /// Call this before removing elements that [may not be shown](Self::shown_from_ms). While there is any doubt, only
    /// [`Store::expire`](crate::Store::expire) removes elements.
    pub(crate) fn check_no_doubt(&self) -> Result<(), Abort> {
        if self.doubtful.is_empty() { Ok(()) } else { Err(Abort::ExpiryInDoubt) }
    }
}
