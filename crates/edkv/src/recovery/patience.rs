//! Telling a slow node from an absent one.
//!
//! A recovery goes on without the nodes that do not answer, so it gives each the whole of `--timeout`. A node that has let
//! that pass is *silent*, and gets only a short time until it answers again. Otherwise it would hold up every poll.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use crate::cluster_status::NODE_TIMEOUT;

/// How long to wait for each node. Clones share what they learn.
#[derive(Clone)]
pub(super) struct Patience {
    timeout: Duration,
    /// Addresses.
    silent: Arc<Mutex<BTreeSet<String>>>,
}

impl Patience {
    pub(super) fn new(timeout: Duration) -> Self {
        Self { timeout, silent: Arc::default() }
    }

    pub(super) fn is_silent(&self, address: &str) -> bool {
        self.silent().contains(address)
    }

    /// The outcome of `asking` the node at `address`, unless that takes too long.
    pub(super) async fn wait_for<T>(&self, address: &str, asking: impl Future<Output = Option<T>>) -> Option<T> {
        let limit = if self.is_silent(address) { self.timeout.min(NODE_TIMEOUT) } else { self.timeout };
        let outcome = tokio::time::timeout(limit, asking).await;
        match outcome {
            Ok(Some(_)) => _ = self.silent().remove(address),
            Ok(None) => {}
            Err(_) => _ = self.silent().insert(address.to_owned()),
        }
        outcome.ok()?
    }

    fn silent(&self) -> MutexGuard<'_, BTreeSet<String>> {
        self.silent.lock().expect("no holder panics")
    }
}
