//! Spreads a crowd's TLS handshakes over the node's cores.
//!
//! A handshake takes 0.3 to 1 ms of a core, and thousands of clients dial at once after a failure. The thread that accepts
//! them does a few at a time itself, and gives the rest to *helpers*. Those run at a low priority, so they take the time that the
//! loops leave. A node that never meets a crowd never starts them.

use std::sync::OnceLock;

use tokio::runtime::{Builder, Runtime};
use tokio::sync::Semaphore;

use crate::threads;

/// How many handshakes the accepting thread has under way before it needs help.
const WITHOUT_HELP: usize = 16;
/// More would only wait for the one thread that accepts.
const MOST_HELPERS: usize = 16;

pub(super) struct Handshakes {
    without_help: Semaphore,
    helper_count: usize,
    /// `None` if the threads could not be started.
    helpers: OnceLock<Option<Runtime>>,
}

impl Handshakes {
    pub(super) fn new(cores: usize) -> Self {
        let helper_count = cores.min(MOST_HELPERS);
        Self { without_help: Semaphore::new(WITHOUT_HELP), helper_count, helpers: OnceLock::new() }
    }

    /// Runs `handshake` here, or leaves it to the helpers. The calling thread polls its socket in either case.
    pub(super) async fn run(&self, handshake: impl Future<Output = ()> + Send + 'static) {
        let place = self.without_help.try_acquire();
        match place.is_err().then(|| self.helpers()).flatten() {
            Some(helpers) => drop(helpers.spawn(handshake)),
            None => handshake.await,
        }
    }

    fn helpers(&self) -> Option<&Runtime> {
        let start = || {
            let mut builder = Builder::new_multi_thread();
            builder.worker_threads(self.helper_count).thread_name("handshakes").on_thread_start(threads::give_way);
            let started = builder.enable_time().build();
            started.inspect_err(|error| tracing::warn!("one thread must do all TLS handshakes: {error}")).ok()
        };
        (self.helper_count > 1).then(|| self.helpers.get_or_init(start).as_ref()).flatten()
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::mpsc;

    use super::*;

    /// The name and the niceness of the thread of each of `count` handshakes that are under way at once.
    async fn threads_of(count: usize, cores: usize) -> Vec<(String, i32)> {
        let (handshakes, (report, mut reports)) =
            (&*Box::leak(Handshakes::new(cores).into()), mpsc::unbounded_channel());
        for report in vec![report; count] {
            tokio::spawn(Handshakes::run(handshakes, async move {
                let name = std::thread::current().name().unwrap_or_default().to_owned();
                report.send((name, rustix::process::getpriority_process(None).unwrap())).unwrap();
                drop(report);
                std::future::pending().await
            }));
        }
        let mut threads = Vec::new();
        while reports.recv_many(&mut threads, count).await > 0 {}
        threads
    }

    #[tokio::test]
    async fn only_a_crowd_goes_to_the_helpers_and_they_give_way() {
        let usual = rustix::process::getpriority_process(None).unwrap();
        for (count, cores, helped) in [(WITHOUT_HELP, 4, 0), (WITHOUT_HELP + 50, 4, 50), (WITHOUT_HELP + 50, 1, 0)] {
            let threads = threads_of(count, cores).await;
            let helpers = Vec::from_iter(threads.iter().filter(|(name, _)| name == "handshakes"));
            assert_eq!((threads.len(), helpers.len()), (count, helped));
            assert!(helpers.iter().all(|&&(_, niceness)| niceness > usual || niceness == 19));
        }
    }
}
