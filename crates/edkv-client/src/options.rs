//! What a caller can tune.

use std::sync::Arc;
use std::time::Duration;

use edkv_secure::Credentials;

/// Any longer time, such as [`Duration::MAX`], is taken for this. An `Instant` cannot be arbitrarily far ahead.
const LONGEST_WAIT: Duration = Duration::from_secs(10 * 365 * 24 * 3600);

type AddressMap = dyn Fn(&str) -> String + Send + Sync;

/// How a [`Client`](crate::Client) behaves. The defaults suit a cluster with the default lease, in one region.
/// [`Duration::MAX`] means for ever.
#[derive(Clone)]
pub struct Options {
    /// How long a call may wait for a leader, for room in the window or for a verdict. After that it is not sent
    /// (again), and fails as [`Unavailable`](crate::Error::Unavailable). Default: 5 s.
    pub timeout: Duration,
    /// How long a node may stay silent while it owes a reply. After that the connection is closed, and the writes on
    /// it fail as [`Unknown`](crate::Error::Unknown). Default: 3 s.
    pub reply_timeout: Duration,
    /// After this much silence the client sends a node nothing more, and asks others who leads its shards. Keep it
    /// above the longest round trip. Default: 50 ms.
    pub suspect_after: Duration,
    /// The most memory that one shard's unanswered calls may take; its waiting calls may take as much again. Further
    /// calls fail at once. Default: 64 MiB.
    pub backlog_bytes: usize,
    /// Turns the address that a node advertises into the one to dial, for NAT and proxies. Seeds are dialled as given.
    pub dial: Arc<AddressMap>,
    /// The password, and whose certificates to trust. Default: no password, and no TLS.
    pub credentials: Credentials,
}

impl Options {
    pub(crate) fn capped(mut self) -> Self {
        for wait in [&mut self.timeout, &mut self.reply_timeout, &mut self.suspect_after] {
            *wait = LONGEST_WAIT.min(*wait);
        }
        self
    }
}

impl Default for Options {
    fn default() -> Self {
        Self {
            timeout: Duration::from_secs(5),
            reply_timeout: Duration::from_secs(3),
            suspect_after: Duration::from_millis(50),
            backlog_bytes: 64 << 20,
            dial: Arc::new(str::to_owned),
            credentials: Credentials::default(),
        }
    }
}
