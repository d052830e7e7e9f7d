//! What the archive's thread shares with the others.

use std::time::Duration;

use edkv_archive::{Ask, Reply};
use edkv_cluster::archive::Location;
use edkv_wire::status::ArchiveStatus;
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};

use crate::clock;

/// Moments are overdue after two intervals and this much.
const SLACK: Duration = Duration::from_secs(5);

pub(crate) type Asks = mpsc::Sender<(Ask, oneshot::Sender<Reply>)>;

#[derive(Default)]
pub(crate) struct Archiving {
    /// The way to the node's keeper, and the archive that it writes.
    pub(crate) keeper: Mutex<Option<(Location, Asks)>>,
    /// Why this node cannot store its objects, if it cannot.
    pub(crate) problem: Mutex<Option<String>>,
    /// Set while this node makes the moments.
    pub(crate) moments: Mutex<Option<Moments>>,
}

pub(crate) struct Moments {
    pub(crate) to: Location,
    /// The Unix millisecond at which this node began to make them.
    pub(crate) since_ms: u64,
    pub(crate) newest_ms: Option<u64>,
    /// Why the last round has made none.
    pub(crate) failure: Option<String>,
}

impl Archiving {
    /// The reply of this node's keeper, if it writes to `to` and is able to.
    pub(crate) async fn ask(&self, to: &Location, ask: Ask) -> Option<Reply> {
        let (_, keeper) = self.keeper.lock().clone().filter(|it| it.0 == *to)?;
        let (sender, reply) = oneshot::channel();
        keeper.try_send((ask, sender)).ok()?;
        reply.await.ok()
    }

    /// How current the archive is, if this node makes its moments. One is due `every` so often.
    pub(crate) fn status(&self, every: Duration) -> Option<ArchiveStatus> {
        let moments = self.moments.lock();
        let Moments { to, since_ms, newest_ms, failure } = moments.as_ref()?;
        let age_ms = clock::now().unix_ms.saturating_sub(newest_ms.unwrap_or(*since_ms));
        let is_late = Duration::from_millis(age_ms) > 2 * every + SLACK;
        let problem = is_late.then(|| failure.clone().unwrap_or_else(|| "a round is under way".to_owned()));
        Some(ArchiveStatus { to: to.to_string(), newest_ms: *newest_ms, age_ms, problem })
    }
}
