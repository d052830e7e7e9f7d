//! What waits for one connection's next turn.
//!
//! A session empties its inbox at every turn, whether or not its client reads. So a publisher that waits for an inbox
//! waits for the node, and never for a slow client.

use std::sync::Arc;
use std::task::Waker;

use parking_lot::Mutex;

use crate::{Delivery, Holds, Invalidations};

/// From this many messages or bytes on, publishers wait.
const CROWDED: (usize, usize) = (512, 256 << 10);

/// Any thread may post to an inbox.
pub struct Inbox {
    /// Unique among the node's connections.
    pub(crate) id: u64,
    session: Waker,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    mail: Mail,
    has_woken: bool,
    is_closed: bool,
}

/// The contents of an inbox. Dropping this lets the publishers go on.
#[derive(Default)]
pub struct Mail {
    /// In the order of their posting.
    pub notices: Vec<Notice>,
    /// What the client must drop from its cache.
    pub invalidations: Invalidations,
    /// The same, from the connections that redirect to this one. These go no further, or they could go round for ever.
    pub redirected: Invalidations,
    /// The connection has missed a message, and must be closed so that its client knows.
    pub has_missed: bool,
    bytes: usize,
    holds: Vec<Waker>,
}

/// News for a subscriber.
pub enum Notice {
    /// A message.
    Delivery(Arc<Delivery>),
    /// The shard of this channel has left the node, and the subscription has ended.
    Ended(Arc<[u8]>),
}

impl Inbox {
    /// `session` is woken whenever the inbox stops being empty.
    pub fn new(id: u64, session: Waker) -> Arc<Self> {
        Arc::new(Self { id, session, state: Mutex::default() })
    }

    /// Empties the inbox.
    pub fn take(&self) -> Mail {
        let mut state = self.state.lock();
        state.has_woken = false;
        std::mem::take(&mut state.mail)
    }

    /// Drops the mail, and all that comes later.
    pub fn close(&self) {
        self.state.lock().is_closed = true;
        self.take();
    }

    /// Whether the connection has ended.
    pub fn is_closed(&self) -> bool {
        self.state.lock().is_closed
    }

    /// Says that any key may have changed.
    pub fn invalidate_all(&self) {
        self.post(|mail| mail.invalidations.add_all());
    }

    pub(crate) fn deliver(&self, delivery: &Arc<Delivery>, holds: &mut Holds) {
        self.post(|mail| {
            mail.bytes += delivery.bytes();
            mail.notices.push(Notice::Delivery(delivery.clone()));
            if mail.notices.len() >= CROWDED.0 || mail.bytes >= CROWDED.1 {
                mail.holds.push(holds());
            }
        });
    }

    pub(crate) fn end_subscription(&self, channel: &Arc<[u8]>) {
        self.post(|mail| mail.notices.push(Notice::Ended(channel.clone())));
    }

    pub(crate) fn note_miss(&self) {
        self.post(|mail| mail.has_missed = true);
    }

    /// Wakes under the lock. So once any post has returned, the session's next turn looks at the inbox.
    #[inline]
    pub(crate) fn post(&self, add: impl FnOnce(&mut Mail)) {
        let mut state = self.state.lock();
        if !state.is_closed {
            add(&mut state.mail);
            if !std::mem::replace(&mut state.has_woken, true) {
                self.session.wake_by_ref();
            }
        }
    }
}
