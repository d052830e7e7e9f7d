//! Pacing heavy writers to a follower that is slower than the quorum.
//!
//! Writers that wait only for a quorum fill all that the quorum can take. A follower that is no faster then never catches
//! up, and one that is a little slower falls ever further behind. So heavy writers also wait until every voter can be sent
//! their write. Two bounds keep one bad disk from setting a shard's speed:
//!
//! - **They wait for a follower no longer than they have waited for the quorum.** So a load that the quorum carries is never
//!   paced, and a flood keeps about half of its rate.
//! - **They wait for no follower that is under half as fast as the quorum.** That follower would not gain anyway.

use std::time::Duration;

use ed_raft::Time;

/// What a heavy writer has to wait for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Bottleneck {
    Quorum,
    Follower,
}

/// The time that one shard's writers have waited.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Pacing {
    waiting_for: Option<Bottleneck>,
    counted_at: Time,
    /// By how much they have waited longer for the quorum than for followers.
    balance: Duration,
}

impl Pacing {
    /// Whether writers should wait for a follower that stores so many bytes a second.
    pub(crate) fn can_gain(rate: u64, quorum_rate: u64) -> bool {
        rate >= quorum_rate / 2
    }

    pub(crate) fn waiting_for(&self) -> Option<Bottleneck> {
        self.waiting_for
    }

    /// Takes in what writers wait for from `now` on. At most a `lease` of waiting is saved up.
    pub(crate) fn wait_for(&mut self, now: Time, bottleneck: Option<Bottleneck>, lease: Duration) {
        (self.balance, self.counted_at) = (self.balance(now).min(lease), self.counted_at.max(now));
        self.waiting_for = bottleneck;
    }

    /// For how much longer writers may wait for a follower.
    pub(crate) fn balance(&self, now: Time) -> Duration {
        match self.waiting_for {
            None => self.balance,
            Some(Bottleneck::Quorum) => self.balance + (now - self.counted_at),
            Some(Bottleneck::Follower) => self.balance.saturating_sub(now - self.counted_at),
        }
    }
}
