//! The refusals that a Redis library may not have read yet.
//!
//! A command that follows a refused one may be the rest of its pipeline, however late it arrives. So it is not served, even
//! if the shard now could. It is *sent back*: redirected to this same node. A client that follows that redirection has read
//! all earlier replies too, and the refusal ends.
//!
//! - The redirection is `ASK`, which a library answers with `ASKING`. No pipeline has that by itself.
//! - A client that has named no library and sends one request at a time may know only `MOVED`. It gets that, and answers with
//!   the same request.
//! - redis-py gets `MOVED` first, and `ASK` when it sends a command again by itself. A program that retries the library's
//!   pipelines in its own way may know only `MOVED`.
//! - A client that answers neither is disconnected. A new connection has no refusals.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::time::Duration;

use ed_raft::Time;

use super::batch::Slots;
use super::library::Library;

/// A client that has followed no redirection for this long never will. This bounds a wait, and decides no order.
const PATIENCE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Unseen {
    /// No two overlap, so there is at most one for each shard.
    refusals: Vec<(Slots, Option<SentBack>)>,
    /// `ASKING` has come since the last command on keys.
    is_asking: bool,
    /// Whether nothing else has arrived with the running request.
    pub(super) is_alone: bool,
    /// A hash of the running request, if it is alone and any refusal stands.
    lone_request: Option<u64>,
}

/// The commands that have been sent back since a shard's last refusal.
#[derive(Clone, Copy)]
struct SentBack {
    since: Time,
    /// The hash of the last one, if that got `MOVED`.
    moved: Option<u64>,
}

/// How to send a command back.
#[derive(Clone, Copy)]
pub(super) struct Redirection {
    pub(super) is_moved: bool,
    pub(super) ends_connection: bool,
}

impl Unseen {
    #[inline]
    pub(super) fn is_empty(&self) -> bool {
        self.refusals.is_empty()
    }

    pub(crate) fn covers(&self, slot: u16) -> bool {
        self.refusals.iter().any(|it| it.0.contains(&slot))
    }

    /// A shard with these `slots` has refused a command. No answer to an earlier redirection tells of that refusal.
    pub(super) fn add(&mut self, slots: Slots) {
        // Shards are split and never merged, so an earlier refusal covers all of these slots or none.
        match self.refusals.iter_mut().find(|it| it.0.contains(slots.start())) {
            Some((_, sent_back)) => *sent_back = None,
            None => self.refusals.push((slots, None)),
        }
    }

    pub(crate) fn note_asking(&mut self) {
        self.is_asking = !self.is_empty();
    }

    /// Call before a request of `request_bytes` runs. It is a part of `input`.
    #[inline]
    pub(crate) fn note_request(&mut self, input: &[u8], request_bytes: usize) {
        self.is_alone = request_bytes == input.len();
        if !self.is_empty() {
            let hash = || BuildHasherDefault::<DefaultHasher>::default().hash_one(input);
            self.lone_request = self.is_alone.then(hash);
        }
    }

    /// Whether a refusal stands in the way of the running command. Ends the refusal if the client has now seen it.
    pub(super) fn stands(&mut self, slot: u16) -> bool {
        let is_asking = std::mem::take(&mut self.is_asking);
        let Some(at) = self.refusals.iter().position(|it| it.0.contains(&slot)) else { return false };
        let is_answered = |it: SentBack| is_asking || (it.moved.is_some() && it.moved == self.lone_request);
        let is_seen = self.refusals[at].1.is_some_and(is_answered);
        if is_seen {
            self.refusals.swap_remove(at);
        }
        !is_seen
    }

    /// Chooses the reply to the running command, in whose way a refusal [stands](Self::stands).
    pub(super) fn send_back(
        &mut self,
        slot: u16,
        library: Library,
        is_exec: bool,
        is_silent: bool,
        now: Time,
    ) -> Redirection {
        let moved = self.lone_request.filter(|_| !library.is_known());
        let (_, sent_back) = self.refusals.iter_mut().find(|it| it.0.contains(&slot)).expect("a refusal stands");
        let may_be_retry = sent_back.is_some() && self.is_alone;
        let is_moved = moved.is_some() || (library == Library::RedisPy && !is_exec && !may_be_retry);
        let since = sent_back.map_or(now, |it| it.since);
        *sent_back = Some(SentBack { since, moved });
        // A library may still be sending a long pipeline, and would send all of it again on a new connection.
        let may_yet_answer = self.lone_request.is_none() && library.is_known() && !is_silent;
        Redirection { is_moved, ends_connection: now - since >= PATIENCE && !may_yet_answer }
    }
}
