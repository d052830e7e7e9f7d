//! The client's options.

use std::sync::Arc;
use std::time::Duration;

use edkv_secure::Credentials;

/// Longer timeouts, such as [`Duration::MAX`], are capped at this value, so that adding one to an `Instant` cannot
/// overflow.
const LONGEST_WAIT: Duration = Duration::from_secs(10 * 365 * 24 * 3600);

type AddressMap = dyn Fn(&str) -> String + Send + Sync;

/// The options of a [`Client`](crate::Client). The defaults suit a cluster in one region with the default lease.
/// [`Duration::MAX`] means no limit.
#[derive(Clone)]
pub struct Options {
    /// How long a call may wait for a leader, for room in the window, or for a sync or fate result. After this time the
    /// call is not sent or resent, and fails as [`Unavailable`](crate::Error::Unavailable). Default: 5 s.
    pub timeout: Duration,
    /// How long a node may stay silent while a reply is outstanding. After this time the connection is closed, and its
    /// unanswered writes fail as [`Unknown`](crate::Error::Unknown). Default: 3 s.
    pub reply_timeout: Duration,
    /// After this much silence from a node, the client stops sending calls to the node, and asks other nodes for the
    /// leaders of its shards. Keep this above the longest round trip. Default: 50 ms.
    pub suspect_after: Duration,
    /// The least time between two packets on a connection, while the client gets four calls or more in each such time.
    /// Calls wait up to about this long, or twice that if their node has lanes, and cost the node much less.
    /// Zero sends each call at once. Default: 150 µs.
    pub batch_time: Duration,
    /// The most memory that one shard's unanswered calls may hold. The limit applies separately to calls that wait for
    /// durability and to the rest. Further calls fail at once. Default: 64 MiB.
    pub backlog_bytes: usize,
    /// Maps a node's advertised address to the address to dial, for NAT and proxies. Seeds are dialled as given.
    pub dial: Arc<AddressMap>,
    // Off by default, as on a node. Gains a login, encryption and proof of the node's name. Set what the nodes require.
    // The two cost a node about 4 µs for each exchange, which is lost in the noise for a client that batches. See
    // journal/024-where-strangers-wait.md.
    /// The password, and the certificate authorities to trust. Default: no password and no TLS.
    pub credentials: Credentials,
    // None by default, since only the operator knows it. Gains that a new client uses no other cluster, and no machines
    // that a recovery gave up. It costs nothing. Set it in every service. See journal/472-clients-name-the-cluster.md.
    /// The id that `edkv init` or the last `edkv recover` printed. The client uses only nodes that know this id. Default:
    /// the id that most seeds show. Either way the client follows later recoveries, and never a restore.
    pub cluster_id: Option<String>,
}

impl Options {
    pub(crate) fn capped(mut self) -> Self {
        for wait in [&mut self.timeout, &mut self.reply_timeout, &mut self.suspect_after, &mut self.batch_time] {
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
            batch_time: Duration::from_micros(150),
            backlog_bytes: 64 << 20,
            dial: Arc::new(str::to_owned),
            credentials: Credentials::default(),
            cluster_id: None,
        }
    }
}
