//! What the replicas of one node must know of each other while shards split.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, Waker};

use parking_lot::Mutex;

use crate::replica::Shard;

/// A node's newborn replicas, and the record of which replicas may still be born. No other lock is taken under its lock.
#[derive(Default)]
pub struct Nursery {
    state: Mutex<State>,
    /// Whether there is any loan, so that a poll usually takes no lock.
    has_loans: AtomicBool,
    has_seen_split: AtomicBool,
}

/// Each part is bounded by the number of shards.
#[derive(Default)]
struct State {
    /// A shard that has no claim may be born.
    claims: BTreeMap<u32, Claim>,
    /// Each child that a restart would rebuild from its parent's files, and that parent.
    loans: BTreeMap<u32, u32>,
    newborns: Vec<Shard>,
    waker: Option<Waker>,
}

/// Why no parent may bear a shard on this node.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Claim {
    /// The replica is born, and the node does not have it yet.
    Newborn,
    /// The node has had the replica, or will start it empty. A second birth would forget its votes.
    Settled,
    /// A replica has the number that may prove to be of a split that a recovery has undone. A birth must wait.
    Doubtful,
}

impl Nursery {
    /// Is ready while there is a replica for [`adopt_newborns`](crate::rebalance::adopt_newborns).
    pub fn poll_newborn(&self, context: &mut Context) -> Poll<()> {
        let state = &mut *self.state.lock();
        state.waker = Some(context.waker().clone());
        if state.newborns.is_empty() { Poll::Pending } else { Poll::Ready(()) }
    }

    /// Whether any replica on this node may have a relative. Takes no lock.
    #[inline]
    pub fn has_seen_split(&self) -> bool {
        self.has_seen_split.load(Ordering::Acquire)
    }

    pub(crate) fn note_split(&self) {
        self.has_seen_split.store(true, Ordering::Release);
    }

    pub(crate) fn take_newborn(&self) -> Option<Shard> {
        self.state.lock().newborns.pop()
    }

    pub(crate) fn set_claim(&self, shard: u32, claim: Claim) {
        self.state.lock().claims.insert(shard, claim);
    }

    /// Makes `claim`, unless there is an earlier one. Returns that.
    pub(crate) fn try_claim(&self, shard: u32, claim: Claim) -> Option<Claim> {
        self.note_split();
        let claims = &mut self.state.lock().claims;
        claims.get(&shard).copied().or_else(|| claims.insert(shard, claim))
    }

    pub(crate) fn claim_of(&self, shard: u32) -> Option<Claim> {
        self.state.lock().claims.get(&shard).copied()
    }

    pub(crate) fn end_claim(&self, shard: u32) {
        self.state.lock().claims.remove(&shard);
    }

    /// Returns whom to wake.
    pub(super) fn add_newborn(&self, child: Shard) -> Option<Waker> {
        let state = &mut *self.state.lock();
        state.newborns.push(child);
        state.waker.take()
    }

    /// Records whose files `child` rests on, if anybody's.
    pub(super) fn set_lender(&self, child: u32, parent: Option<u32>) {
        let loans = &mut self.state.lock().loans;
        loans.remove(&child);
        loans.extend(parent.map(|parent| (child, parent)));
        self.has_loans.store(!loans.is_empty(), Ordering::Release);
    }

    #[inline]
    pub(super) fn is_lending(&self, parent: u32) -> bool {
        self.has_loans.load(Ordering::Acquire) && self.state.lock().loans.values().any(|&lender| lender == parent)
    }
}
