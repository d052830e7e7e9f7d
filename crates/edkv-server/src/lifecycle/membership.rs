//! The id that a machine remembers in its [`MemberFile`], and asks of each disk that it is started on.

use edkv_cluster::{ClusterId, Placement};
use edkv_core::bootstrap::load_placement;
use edkv_log::{Disk, MemberFile};

use super::Options;

/// The id that the node's cluster must have. That is the cluster file's, unless the disk's `placement` has that one, and
/// lacks the one that the machine remembers.
pub(super) fn required_id(options: &Options, file: &MemberFile, placement: &Placement) -> Option<ClusterId> {
    let named = options.required_id();
    named.into_iter().chain(remembered(file)).find(|id| !placement.ids.contains(id)).or(named)
}

/// Remembers the cluster of the disk's `placement`, unless the node must wait for another.
pub(super) fn note_at_start(options: &Options, file: &MemberFile, placement: &Placement) {
    if required_id(options, file, placement).is_none_or(|id| placement.ids.contains(&id))
        && let Err(error) = file.note_cluster(&id_in_force(placement).to_string())
        && options.required_id().is_none()
    {
        tracing::warn!(
            "cannot keep the member file in {}: {error}. After a reboot, an unmounted volume would pass for a new node's; \
             pass --state-dir, or put the `id` line in the cluster file",
            options.state_dir.display()
        );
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
