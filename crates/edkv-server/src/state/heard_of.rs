//! The nodes that this node has any sign of. A placement forgets nodes when a disk is lost or old, and `edkv recover`
//! must not begin a history beside a quorum of such nodes.

use std::collections::BTreeSet;
use std::io;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use edkv_cluster::{ClusterId, NodeEntry, Placement, is_name};
use edkv_core::bootstrap::{load_hint_despite_bad_sector, save_hint};
use edkv_log::{Disk, MemberFile};
use parking_lot::Mutex;

/// The most unknown callers that one process notes.
const MAX_CALLERS: usize = 64;
/// Keeps, through a reboot, the noted nodes that the placement lacks.
const FILE: &str = "unlisted";

pub(crate) struct HeardOf {
    cluster: ClusterId,
    /// Keeps `noted` through the loss of the disk. Each line has a cluster's id and a node's id.
    file: MemberFile,
    /// The members and the unknown callers that this machine has had since it booted.
    noted: Mutex<BTreeSet<String>>,
    /// The contents of [`FILE`].
    saved: Mutex<BTreeSet<String>>,
    callers: AtomicUsize,
    /// The nodes in the cluster file.
    listed: Vec<String>,
}

impl HeardOf {
    pub(crate) fn load(
        disk: &dyn Disk,
        file: MemberFile,
        placement: &Placement,
        listed: &[NodeEntry],
    ) -> io::Result<Self> {
        let (cluster, prefix) = (placement.first_id(), format!("{} ", placement.first_id()));
        let noted = file.lines().iter().filter_map(|line| Some(line.strip_prefix(&prefix)?.to_owned())).collect();
        let listed = listed.iter().map(|entry| entry.id.clone()).collect();
        let saved = Mutex::new(load_hint_despite_bad_sector(disk, FILE)?.unwrap_or_default());
        let heard_of = Self { cluster, file, noted: Mutex::new(noted), saved, callers: AtomicUsize::new(0), listed };
        heard_of.note(heard_of.saved.lock().iter().map(String::as_str));
        heard_of.note_members(placement);
        Ok(heard_of)
    }

    pub(crate) fn note_members(&self, placement: &Placement) {
        self.note(placement.nodes.iter().map(|node| node.id.as_str()));
    }

    /// Notes a caller that the placement does not list, and that too few members could be asked about.
    pub(crate) fn note_caller(&self, id: &str) {
        if self.callers.load(Relaxed) < MAX_CALLERS && is_name(id) && self.note([id].into_iter()) {
            self.callers.fetch_add(1, Relaxed);
        }
    }

    /// The nodes that `placement` has never had.
    pub(crate) fn strangers(&self, placement: &Placement) -> BTreeSet<String> {
        unlisted(placement, self.noted.lock().iter().chain(&self.listed))
    }

    /// This blocks on the disk, if there is news.
    pub(crate) fn save(&self, disk: &dyn Disk, placement: &Placement) -> io::Result<()> {
        let unlisted = unlisted(placement, self.noted.lock().iter());
        let mut saved = self.saved.lock();
        if !unlisted.is_subset(&saved) {
            save_hint(disk, FILE, placement, &unlisted)?;
            *saved = unlisted;
        }
        Ok(())
    }

    /// Returns whether any of `ids` is new.
    fn note<'a>(&self, ids: impl Iterator<Item = &'a str>) -> bool {
        let mut noted = self.noted.lock();
        let new = ids.filter(|&id| !noted.contains(id) && noted.insert(id.to_owned()));
        let lines: String = new.map(|id| format!("{} {id}\n", self.cluster)).collect();
        if !lines.is_empty() {
            // If the runtime directory cannot be used, opening the log has warned of that.
            drop(self.file.append(&lines));
        }
        !lines.is_empty()
    }
}

fn unlisted<'a>(placement: &Placement, ids: impl Iterator<Item = &'a String>) -> BTreeSet<String> {
    let (members, removed) = (placement.nodes.iter(), placement.removed.iter());
    let known: BTreeSet<&String> = members.map(|it| &it.id).chain(removed.map(|it| &it.id)).collect();
    ids.filter(|id| !known.contains(id)).cloned().collect()
}
