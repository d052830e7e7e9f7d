//! How the machines that a refounding gave up come to stop, even if they may not [follow](super::following) it by themselves.
//!
//! A node that refuses a peer of another cluster shows its own [`Charter`]. A node that is shown one of the same first id, by
//! one of its own members, is *superseded*, unless its own refounding knew of that one. So two refoundings that knew nothing
//! of each other both stop: only clocks could order them. A superseded node neither serves nor votes until it is in another
//! cluster. The news is saved, and gossip spreads it. No key is touched, so news of a mistaken recovery costs only time.

use std::io;

use edkv_cluster::{ClusterId, Placement};
use edkv_log::Disk;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::bootstrap::{load_hint, save_hint};

const FILE: &str = "successor";

/// What a node says of its cluster, if a refounding has made that cluster and has worked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Charter {
    first_id: ClusterId,
    /// The id for an operator to name.
    pub latest_id: ClusterId,
    /// See [`Placement::established_at`].
    pub(super) established_at: u64,
}

/// The news that another cluster may have taken the place of a node's own.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Successor {
    /// The cluster that is superseded.
    of: ClusterId,
    /// The member that has answered as a node of the later cluster.
    pub node: String,
    /// What that member showed.
    pub charter: Charter,
}

/// The latest [`Successor`] that a node has heard of.
#[derive(Default)]
pub(super) struct Succession {
    /// With whether it is on disk.
    latest: Mutex<Option<(Successor, bool)>>,
}

impl Charter {
    /// The charter that a node shows. It shows none if its cluster file says that its cluster is the wrong one.
    pub fn of(placement: &Placement, desk: &super::Desk) -> Option<Self> {
        let (first_id, latest_id) = (placement.first_id(), placement.latest_id());
        let charter = Self { first_id, latest_id, established_at: placement.established_at() };
        (charter.established_at > 0 && desk.awaited_id(placement).is_none()).then_some(charter)
    }

    /// The news for a node with the placement `own`. Call this only if `node` has shown the charter at its own address, and
    /// under its own certificate. A caller's word will not do: a copy of the cluster, recovered elsewhere, calls the original.
    pub fn shown_by(self, node: &str, own: &Placement) -> Option<Successor> {
        own.node_named(node).map(|_| Successor { of: own.cluster_id, node: node.to_owned(), charter: self })
    }
}

impl Successor {
    fn supersedes(&self, placement: &Placement) -> bool {
        let at = self.charter.established_at;
        self.of == placement.cluster_id
            && self.charter.first_id == placement.first_id()
            && (at > placement.established_at() || !placement.knows_refounding(at))
            && !mutant::on("serve-beside-a-successor")
    }
}

impl Succession {
    pub(super) fn load(&self, disk: &dyn Disk) -> io::Result<()> {
        *self.latest.lock() = load_hint(disk, FILE)?.map(|successor| (successor, true));
        Ok(())
    }

    pub(super) fn of(&self, placement: &Placement) -> Option<Successor> {
        self.latest.lock().as_ref().map(|(it, _)| it).filter(|it| it.supersedes(placement)).cloned()
    }

    /// Returns whether `heard` is news.
    pub(super) fn note(&self, placement: &Placement, heard: &Successor) -> bool {
        let mut latest = self.latest.lock();
        let known = latest.as_ref().filter(|(it, _)| it.supersedes(placement));
        let is_news = heard.supersedes(placement)
            && known.is_none_or(|(it, _)| heard.charter.established_at > it.charter.established_at);
        if is_news {
            *latest = Some((heard.clone(), false));
        }
        is_news
    }

    pub(super) fn save(&self, disk: &dyn Disk, placement: &Placement) -> io::Result<()> {
        let Some((unsaved, false)) = self.latest.lock().clone() else { return Ok(()) };
        save_hint(disk, FILE, placement, &unsaved)?;
        if let Some((latest, is_saved)) = &mut *self.latest.lock() {
            *is_saved = *latest == unsaved;
        }
        Ok(())
    }
}
