//! How a shard, on another thread, tells a session which of its commands may now get further.

use std::sync::Arc;
use std::task::{Wake, Waker};

use parking_lot::Mutex;

/// One of a session's commands that is not finished.
#[derive(Clone, Copy, Debug)]
pub(super) enum Ticket {
    Held,
    Wait(u64),
}

pub(super) struct Bell(Arc<Shared>);

struct Shared {
    /// Bounded, because a command has one waker out at a time.
    rung: Mutex<Vec<Ticket>>,
    task: Waker,
}

struct Pull(Arc<Shared>, Ticket);

impl Bell {
    pub(super) fn new(task: Waker) -> Self {
        Self(Arc::new(Shared { rung: Mutex::default(), task }))
    }

    pub(super) fn for_held(&self) -> Waker {
        Arc::new(Pull(self.0.clone(), Ticket::Held)).into()
    }

    /// Has the held command run again as soon as the thread's other connections have had their turn.
    pub(super) fn ring_for_held(&self) {
        self.for_held().wake();
    }

    pub(super) fn for_wait(&self, number: u64) -> Waker {
        Arc::new(Pull(self.0.clone(), Ticket::Wait(number))).into()
    }

    pub(super) fn take(&self) -> Vec<Ticket> {
        std::mem::take(&mut self.0.rung.lock())
    }
}

impl Wake for Pull {
    fn wake(self: Arc<Self>) {}
}

/// Letting go of a waker rings too, so a replica that leaves the node leaves nobody waiting.
impl Drop for Pull {
    fn drop(&mut self) {
        let Self(shared, ticket) = self;
        let mut rung = shared.rung.lock();
        rung.push(*ticket);
        if rung.len() == 1 {
            drop(rung);
            shared.task.wake_by_ref();
        }
    }
}
