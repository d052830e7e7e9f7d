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

pub(super) struct Bell(Arc<Mutex<Shared>>);

struct Shared {
    /// Bounded, because a command has one waker out at a time.
    rung: Vec<Ticket>,
    task: Waker,
}

struct Pull(Arc<Mutex<Shared>>, Ticket);

impl Bell {
    pub(super) fn new() -> Self {
        Self(Arc::new(Mutex::new(Shared { rung: Vec::new(), task: Waker::noop().clone() })))
    }

    pub(super) fn wake_through(&self, task: Waker) {
        self.0.lock().task = task;
    }

    pub(super) fn for_held(&self) -> Waker {
        Arc::new(Pull(self.0.clone(), Ticket::Held)).into()
    }

    pub(super) fn for_wait(&self, number: u64) -> Waker {
        Arc::new(Pull(self.0.clone(), Ticket::Wait(number))).into()
    }

    pub(super) fn take(&self) -> Vec<Ticket> {
        std::mem::take(&mut self.0.lock().rung)
    }
}

impl Wake for Pull {
    fn wake(self: Arc<Self>) {}
}

/// Letting go of a waker rings too, so a replica that leaves the node leaves nobody waiting.
impl Drop for Pull {
    fn drop(&mut self) {
        let mut shared = self.0.lock();
        shared.rung.push(self.1);
        let task = (shared.rung.len() == 1).then(|| shared.task.clone());
        drop(shared);
        task.into_iter().for_each(Waker::wake);
    }
}
