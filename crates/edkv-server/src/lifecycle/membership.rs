//! The id that a machine remembers in its [`MemberFile`], and asks of each disk that it is started on.

use std::io;

use edkv_cluster::{ClusterId, Placement};
use edkv_core::bootstrap::load_placement;
use edkv_log::{Disk, MemberFile};
use rustix::fs::Access;

use super::{Error, Options};

/// The id that the node's cluster must have. That is the cluster file's, unless the disk's `placement` has that one, and
/// lacks the one that the machine remembers.
pub(super) fn required_id(options: &Options, file: &MemberFile, placement: &Placement) -> Option<ClusterId> {
    let named = options.required_id();
    named.into_iter().chain(remembered(file)).find(|id| !placement.ids.contains(id)).or(named)
}

/// Fails if an empty node could not remember the cluster that it is about to get, and its cluster file names none.
pub(super) fn check_can_remember(options: &Options) -> Result<(), Error> {
    unless_named(options, rustix::fs::access(options.state_dir.join("."), Access::WRITE_OK).map_err(Into::into))
}

/// Remembers the cluster of the disk's `placement`, unless the node must wait for another.
pub(super) fn note_at_start(options: &Options, file: &MemberFile, placement: &Placement) -> Result<(), Error> {
    if required_id(options, file, placement).is_some_and(|id| !placement.ids.contains(&id)) {
        return Ok(());
    }
    unless_named(options, file.note_cluster(&id_in_force(placement).to_string()))
}

/// An `id` in the cluster file outlasts a reboot as well as the member file does.
fn unless_named(options: &Options, kept: io::Result<()>) -> Result<(), Error> {
    match kept {
        Err(error) if options.required_id().is_none() => Err(Error::StateDir(options.state_dir.clone(), error)),
        _ => Ok(()),
    }
}

/// Remembers the cluster of the `latest` placement, as far as `disk` has saved it. An id that only the member file had would
/// keep the node waiting after a power cut. This blocks on the disk.
pub(super) fn note_saved(file: &MemberFile, disk: &dyn Disk, latest: &Placement) {
    let known = remembered(file).filter(|&id| id == id_in_force(latest));
    if let Some(id) = known.or_else(|| load_placement(disk).ok()?.as_ref().map(id_in_force)) {
        drop(file.note_cluster(&id.to_string()));
    }
}

/// The id of the last init or recovery, but not of a refounding that has yet to work, and so may be given up.
pub(super) fn id_in_force(placement: &Placement) -> ClusterId {
    if placement.is_established() { placement.latest_id() } else { placement.last_decision().0 }
}

fn remembered(file: &MemberFile) -> Option<ClusterId> {
    let text = file.cluster()?;
    // A power cut may have left half an id.
    text.parse().ok().filter(|id: &ClusterId| id.to_string() == text)
}
