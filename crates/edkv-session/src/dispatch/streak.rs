//! A *streak* is a pipeline's data commands that follow each other on one shard. They share one hold of the shard's lock,
//! so that the lock, the node's limits and the accounting are paid for once, and the shard's lines move between cores once.
//!
//! Only a command that has simply succeeded passes the lock on. Whatever may take another lock [ends](Streak::end) the
//! streak first.
//!
//! Neighbours on different shards still share a [`Lull`].

use edkv_core::node::Calm;
use edkv_core::replica::Ran;
use edkv_store::Work;

use crate::Node;

/// About thirty puts, or a hundred gets. Other threads then still find it worth spinning for the lock.
const MOST_WORK: usize = Work::LIGHT.left() / 8;

/// A command with less work than this takes some microseconds at most.
const BRIEF_WORK: usize = MOST_WORK / 8;

/// A pipeline's data commands that follow each other, while each is brief, waits for no lock, and changes too little memory
/// for the node to count. They share one reading of the clock and of the node's limits. A lull ends with its lookahead.
#[derive(Default)]
pub struct Lull {
    /// The node's limits, once a write has found that nothing is short.
    pub calm: Option<Calm>,
    pub(crate) has_read_clock: bool,
}

pub(crate) struct Streak<'a, N: Node> {
    /// Whether the next request is a data command for the same shard as the running one, and may inherit its lock.
    pub(crate) goes_on: bool,
    /// The lock, between two commands.
    kept: Option<N::Locked<'a>>,
    /// The work that has been done under `kept`.
    work: usize,
    pub(crate) lull: Lull,
    /// Whether the running command lets the lull go on.
    is_brief: bool,
}

impl<'a, N: Node> Streak<'a, N> {
    #[inline(always)]
    pub(crate) fn new() -> Self {
        Self { goes_on: false, kept: None, work: 0, lull: Lull::default(), is_brief: false }
    }

    /// The lock of `shard`, if the last command has passed that on.
    #[inline(always)]
    pub(super) fn inherit(&mut self, shard: u32) -> Option<N::Locked<'a>> {
        if self.kept.as_ref()?.number() != shard {
            self.end();
        }
        self.kept.take()
    }

    /// Frees the lock after a command that `ran` to its end, or keeps it for the next.
    #[inline(always)]
    pub(super) fn pass_on(&mut self, shard: N::Locked<'a>, ran: &Ran) {
        let is_quiet =
            if self.goes_on && self.work + ran.work < MOST_WORK && ran.withhold.is_none() && N::may_keep(&shard) {
                self.work += ran.work;
                self.kept.get_or_insert(shard);
                true
            } else {
                self.work = 0;
                N::unlock(shard)
            };
        self.is_brief = is_quiet && ran.work < BRIEF_WORK;
    }

    /// Call after each request.
    #[inline(always)]
    pub(crate) fn review_lull(&mut self) {
        if !std::mem::take(&mut self.is_brief) {
            self.lull = Lull::default();
        }
    }

    #[inline(never)]
    pub(crate) fn end(&mut self) {
        *self = Self::new();
    }
}
