//! Keeping the store in step with the log: undoing the speculation of a term that has ended, and applying what commits.
//!
//! Both are done a slice at a time. One small entry can be much work, and a follower may learn of thousands of commits
//! at once, while the thread that applies them has other shards to replicate.

use ed_raft::{Body, Index, Message};
use edkv_store::Work;

use super::Shard;

/// The work in a slice for each byte of `Config::batch_bytes`. By default a slice is one command's limit, and is enough
/// for any message of plain puts.
const WORK_PER_BATCH_BYTE: usize = 256;
/// The thread that renews leases does so many times less.
const CONTROL_DIVISOR: usize = 64;

impl Shard {
    /// How much may be done after one message, or in one collection.
    pub(super) fn slice(&self, is_control: bool) -> Work {
        let work = self.replica.config().batch_bytes as usize * WORK_PER_BATCH_BYTE;
        Work::new(if is_control { work / CONTROL_DIVISOR } else { work })
    }

    /// Brings the keys level with the protocol, as far as `work` goes. It must follow every step, before any client is
    /// served. Until the keys are [level](Self::is_store_current), none is.
    pub(super) fn update_store(&mut self, mut work: Work) {
        let leading = self.replica.leading();
        let has_stepped_down = std::mem::replace(&mut self.leading, leading).is_some_and(|led| Some(led) != leading);
        if has_stepped_down {
            self.flow = Default::default();
        }
        self.is_undoing = (self.is_undoing || has_stepped_down) && !self.store.undo(&mut work);
        if !self.is_undoing {
            self.apply(work);
        }
        self.is_making_room &= leading.is_some() && !self.replica.is_all_committed();
        self.update_paused();
        self.review_clocks();
    }

    /// Whether the store holds the committed state, and no speculation but that of the current term.
    pub(super) fn is_store_current(&self) -> bool {
        !self.is_undoing && self.replica.is_applied()
    }

    /// Turns an append into a heartbeat, if entries arrive faster than they are applied. The leader sends them again.
    pub(super) fn limit_backlog(&self, message: &mut Message) {
        let config = self.replica.config();
        if let Body::AppendEntries(append) = &mut message.body
            && !self.is_store_current()
            && self.replica.log_bytes() > config.window.bytes.saturating_add(config.buffer_bytes)
        {
            append.entries.clear();
        }
    }

    fn apply(&mut self, mut work: Work) {
        let effects = self.replica.unapplied().map(|(index, effect)| (index.0, effect));
        let (garbage, first_left) = match self.store.commit_all(effects, &mut work) {
            Ok(outcome) => outcome,
            Err(error) => panic!("shard {} cannot apply a committed entry: {error}", self.number),
        };
        if garbage.is_large() {
            self.output.garbage.push(Box::new(garbage));
        } else if !garbage.is_empty() {
            self.output.displaced.push(garbage);
        }
        self.replica
            .applied_through(first_left.map_or(self.replica.committed_meta().last().index, |left| Index(left - 1)));
    }
}
