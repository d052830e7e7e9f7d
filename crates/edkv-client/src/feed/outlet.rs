//! How a feed's tasks hand their events to its caller.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc, oneshot};

use super::{Change, Cursor, Event};
use crate::Error;

/// An event, and the cursors of its shards after the event. `None` takes a shard out of the position.
pub(super) type Step = Result<(Event, Vec<(u32, Option<Cursor>)>), Error>;

/// A step whose task waits until the offer has been dropped.
pub(super) struct Offer {
    pub(super) step: Step,
    _taken: oneshot::Sender<()>,
}

/// The cursors that have moved with no event. Each is past every event of its shard that had been offered by then.
#[derive(Default)]
pub(super) struct Skips {
    pub(super) cursors: Mutex<BTreeMap<u32, Cursor>>,
    pub(super) added: Notify,
}

/// The tasks' end. A task goes on with a shard only once the shard's last offer has been taken.
#[derive(Clone)]
pub(super) struct Outlet {
    pub(super) offers: mpsc::UnboundedSender<Offer>,
    pub(super) skips: Arc<Skips>,
}

impl Outlet {
    /// The future ends when the caller has taken this step, and so all earlier ones.
    pub(super) fn offer(&self, step: Step) -> impl Future<Output = ()> + use<> {
        let (_taken, is_taken) = oneshot::channel();
        _ = self.offers.send(Offer { step, _taken });
        async { _ = is_taken.await }
    }

    /// Offers `changes`, which end at `cursor`.
    pub(super) fn offer_changes(
        &self,
        shard: u32,
        changes: Vec<Change>,
        cursor: Cursor,
    ) -> impl Future<Output = ()> + use<> {
        self.offer(Ok((Event::Changes { shard, changes }, vec![(shard, Some(cursor))])))
    }

    pub(super) fn skip(&self, shard: u32, cursor: Cursor) {
        self.skips.cursors.lock().insert(shard, cursor);
        self.skips.added.notify_one();
    }
}
