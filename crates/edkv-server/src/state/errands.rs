//! The [errands](edkv_core::errand) that this node has sent or received. `peer/errands.rs` carries and runs them.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::task::Waker;
use std::time::Duration;

use ed_raft::{NodeId, Time};
use edkv_core::errand::{Answer, Errand, Letter, TIMEOUT};
use edkv_core::family::Censuses;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::clock;

/// Letters beyond this many are dropped, and their errands time out.
const MAX_LETTERS: usize = 1 << 16;
/// A failure is reported this late, because its session sends the errand again at once.
const RETRY_PAUSE: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(crate) struct Errands {
    letters: Mutex<Vec<Post>>,
    /// By number. Bounded by the connections, since a session sends at most one errand for each shard.
    awaited: Mutex<BTreeMap<u64, Awaited>>,
    pub(crate) censuses: Censuses,
    /// Notified of each new letter, when a census is wanted, and when a deadline has come nearer.
    pub(crate) changed: Notify,
}

/// A letter that `peer/errands.rs` must deal with.
pub(crate) enum Post {
    To(NodeId, Letter),
    From(NodeId, Letter),
}

struct Awaited {
    answer: Arc<OnceLock<Answer>>,
    fails_at: Time,
    /// Dropping this wakes the session.
    _waker: Waker,
}

impl Errands {
    /// Sends `errand` to a node. Drops `waker` once the answer has been set.
    pub(crate) fn send(&self, to: NodeId, shard: u32, errand: Errand, waker: Waker) -> Arc<OnceLock<Answer>> {
        // The number is random, so that an answer to an earlier process fits no errand of this one.
        let (number, answer) = (clock::entropy(), Arc::<OnceLock<_>>::default());
        let awaited = Awaited { answer: answer.clone(), fails_at: clock::now().time + TIMEOUT, _waker: waker };
        self.awaited.lock().insert(number, awaited);
        self.post(Post::To(to, Letter::Errand(number, shard, errand)));
        answer
    }

    pub(crate) fn post(&self, post: Post) {
        let mut letters = self.letters.lock();
        if letters.len() < MAX_LETTERS {
            letters.push(post);
        }
        self.changed.notify_one();
    }

    pub(crate) fn take_letters(&self) -> Vec<Post> {
        std::mem::take(&mut self.letters.lock())
    }

    pub(crate) fn answer(&self, number: u64, answer: Answer) {
        let mut all = self.awaited.lock();
        if matches!(answer, Answer::Failed) {
            all.entry(number).and_modify(|awaited| awaited.fails_at = clock::now().time + RETRY_PAUSE);
        } else if let Some(awaited) = all.remove(&number) {
            _ = awaited.answer.set(answer);
        }
    }

    /// Fails the errands whose time is up. Returns when the next one's will be.
    pub(crate) fn expire(&self, now: Time) -> Option<Time> {
        let mut all = self.awaited.lock();
        all.extract_if(.., |_, it| it.fails_at <= now).for_each(|(_, it)| _ = it.answer.set(Answer::Failed));
        all.values().map(|awaited| awaited.fails_at).min()
    }
}
