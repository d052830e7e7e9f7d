//! The nodes that this node has any sign of. A placement forgets nodes when a disk is lost or old, and `edkv recover`
//! must not leave a quorum of such nodes unfenced.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use edkv_cluster::{ClusterId, NodeEntry, Placement, is_name};
use edkv_log::MemberFile;
use parking_lot::Mutex;

/// The most unknown callers that one process notes.
const MAX_CALLERS: usize = 64;

pub(crate) struct HeardOf {
    cluster: ClusterId,
    /// Keeps `noted` through the loss of the disk. Each line has a cluster's id and a node's id.
    file: MemberFile,
    /// The members and the unknown callers that this machine has had since it booted.
    noted: Mutex<BTreeSet<String>>,
    callers: AtomicUsize,
    /// The nodes in the cluster file.
    listed: Vec<String>,
}

impl HeardOf {
    pub(crate) fn new(file: MemberFile, placement: &Placement, listed: &[NodeEntry]) -> Self {
        let (cluster, prefix) = (placement.cluster_id, format!("{} ", placement.cluster_id));
        let noted = file.lines().iter().filter_map(|line| Some(line.strip_prefix(&prefix)?.to_owned())).collect();
        let listed = listed.iter().map(|entry| entry.id.clone()).collect();
        let heard_of = Self { cluster, file, noted: Mutex::new(noted), callers: AtomicUsize::new(0), listed };
        heard_of.note_members(placement);
        heard_of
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

    pub(crate) fn ids(&self) -> BTreeSet<String> {
        self.noted.lock().iter().chain(&self.listed).cloned().collect()
    }

    /// The noted nodes that `placement` has never had.
    pub(crate) fn unlisted(&self, placement: &Placement) -> BTreeSet<String> {
        let (members, removed) = (placement.nodes.iter(), placement.removed.iter());
        let known: BTreeSet<&String> = members.map(|it| &it.id).chain(removed.map(|it| &it.id)).collect();
        self.noted.lock().iter().filter(|id| !known.contains(id)).cloned().collect()
    }

    /// Returns whether any of `ids` is new.
    pub(crate) fn note<'a>(&self, ids: impl Iterator<Item = &'a str>) -> bool {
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
