//! The wakers by which a shard, on any thread, tells a session which of its commands can continue.

use std::sync::Arc;
use std::task::{Wake, Waker};

use parking_lot::Mutex;

/// What can continue.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Ticket {
    Suspended,
    /// A wait, by its gap's number.
    Wait(u64),
    /// `ED.FOLLOW`, if that is the suspended command.
    Feed,
    /// The inbox has mail.
    Mail,
    /// This node may have ceased to lead a shard, for whose channels the session needs that.
    Lead(u32),
    /// Every publishing node has heard of the new subscriptions.
    Heard,
    /// The queues that took the last message have room again.
    Room,
    /// A leader has answered a forwarded command, or it is time to look at those.
    Forwarding,
    /// A client has had its time to answer an `ASK`.
    Patience,
    /// A wait for subscribers or for errands may have spent its budget.
    Alarm,
}

pub(crate) struct Wakeups(Arc<Mutex<Shared>>);

struct Shared {
    /// Bounded, because a command, or a followed stream, has one waker at a time.
    woken: Vec<Ticket>,
    task: Waker,
}

struct TicketWaker(Arc<Mutex<Shared>>, Ticket);

/// Unlike a [`TicketWaker`], this wakes many times.
struct LastingWaker(Arc<Mutex<Shared>>, Ticket);

impl Wakeups {
    pub(crate) fn new() -> Self {
        Self(Arc::new(Mutex::new(Shared { woken: Vec::new(), task: Waker::noop().clone() })))
    }

    pub(crate) fn wake_through(&self, task: Waker) {
        self.0.lock().task = task;
    }

    pub(crate) fn for_suspended(&self) -> Waker {
        self.on_drop(Ticket::Suspended)
    }

    pub(crate) fn for_wait(&self, number: u64) -> Waker {
        self.on_drop(Ticket::Wait(number))
    }

    /// A waker that wakes when its last clone is dropped.
    pub(crate) fn on_drop(&self, ticket: Ticket) -> Waker {
        Arc::new(TicketWaker(self.0.clone(), ticket)).into()
    }

    pub(crate) fn lasting(&self, ticket: Ticket) -> Waker {
        Arc::new(LastingWaker(self.0.clone(), ticket)).into()
    }

    #[inline]
    pub(crate) fn prefetch(&self) {
        ed_raft::prefetch(&*self.0);
    }

    #[inline]
    pub(crate) fn take(&self) -> Vec<Ticket> {
        std::mem::take(&mut self.0.lock().woken)
    }
}

impl Wake for LastingWaker {
    fn wake(self: Arc<Self>) {
        drop(TicketWaker(self.0.clone(), self.1));
    }
}

impl Wake for TicketWaker {
    fn wake(self: Arc<Self>) {}
}

/// Dropping a waker wakes the session too, so no command is left waiting on a replica that has been removed.
impl Drop for TicketWaker {
    fn drop(&mut self) {
        let mut shared = self.0.lock();
        shared.woken.push(self.1);
        let task = (shared.woken.len() == 1).then(|| shared.task.clone());
        drop(shared);
        task.into_iter().for_each(Waker::wake);
    }
}
