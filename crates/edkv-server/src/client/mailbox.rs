//! Where a loop learns of new connections, and of those that have been woken.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Poll, Wake, Waker};

use parking_lot::Mutex;

use super::connection::Connection;

#[derive(Default)]
pub(super) struct Mailbox(Mutex<(Mail, Option<Waker>)>);

/// Bounded by the limit on clients, since a connection leaves only a few wakers in each turn.
#[derive(Default)]
pub(super) struct Mail {
    #[expect(clippy::vec_box, reason = "a connection stays in its box")]
    pub(super) arrived: Vec<Box<Connection>>,
    /// A key may since have gone to another connection, which then has a needless turn.
    pub(super) woken: Vec<usize>,
}

struct KeyWaker(&'static Mailbox, usize);

impl Wake for KeyWaker {
    fn wake(self: Arc<Self>) {
        self.0.post(|mail| mail.woken.push(self.1));
    }
}

impl Mailbox {
    pub(super) fn send(&self, connection: Box<Connection>) {
        self.post(|mail| mail.arrived.push(connection));
    }

    /// Makes the loop begin a pass, although nothing has come.
    pub(super) fn nudge(&self) {
        self.post(|_| ());
    }

    pub(super) fn waker_for(&'static self, key: usize) -> Waker {
        Arc::new(KeyWaker(self, key)).into()
    }

    fn post(&self, add: impl FnOnce(&mut Mail)) {
        let mut shared = self.0.lock();
        add(&mut shared.0);
        let task = shared.1.take();
        drop(shared);
        task.into_iter().for_each(Waker::wake);
    }

    /// Swaps what has come for `mail`, which must be empty.
    pub(super) fn take(&self, mail: &mut Mail) {
        std::mem::swap(&mut self.0.lock().0, mail);
    }

    /// Waits until there is mail. Always lets the thread's other tasks run.
    pub(super) async fn wait(&self) {
        let mut has_slept = false;
        let sleep_once = poll_fn(|cx| {
            if has_slept {
                return Poll::Ready(());
            }
            let (mail, task) = &mut *self.0.lock();
            has_slept = mail.woken.is_empty() && mail.arrived.is_empty();
            *task = has_slept.then(|| cx.waker().clone());
            if has_slept { Poll::Pending } else { Poll::Ready(()) }
        });
        sleep_once.await;
        if !has_slept {
            tokio::task::yield_now().await;
        }
    }
}
