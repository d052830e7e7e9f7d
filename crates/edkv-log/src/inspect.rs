//! Read-only inspection of a data directory, without taking the lock.

use std::sync::Arc;

use serde::Serialize;

use crate::disk::Disk;
use crate::name::Name;
use crate::scan::Scan;
use crate::{Group, Owner, Recovered, Result};

/// What a data directory holds, as a start would find it.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// The directory's owner, unless the owner file is missing or damaged.
    pub owner: Option<Owner>,
    /// The incarnation of the last run.
    pub incarnation: Option<u64>,
    /// The id of the latest known loss.
    pub loss: Option<u64>,
    /// The segments, in order.
    pub segments: Vec<SegmentReport>,
    /// What each group would keep.
    pub groups: Vec<GroupReport>,
    /// A description of each piece of damage.
    pub damage: Vec<String>,
    /// The files that earlier repairs set aside.
    pub aside: Vec<String>,
}

/// One segment of the log.
#[derive(Clone, Debug, Serialize)]
pub struct SegmentReport {
    /// The file's name.
    pub name: String,
    /// The file's size.
    pub bytes: u64,
    /// How many frames verify. Each frame is one flush.
    pub frames: usize,
    /// Where the last valid frame ends. Any later bytes are torn, unwritten, or left from before the file was recycled.
    pub used_bytes: u64,
}

/// What one group has on disk.
#[derive(Clone, Debug, Serialize)]
pub struct GroupReport {
    /// The group's id.
    pub group: Group,
    /// The size of the group's base, if there is one.
    pub checkpoint_bytes: Option<u64>,
    /// The size of that base's increment, if there is one.
    pub increment_bytes: Option<u64>,
    /// How many records follow the checkpoint.
    pub records: usize,
    /// The total size of those records.
    pub record_bytes: u64,
}

/// Reads and verifies a whole directory. If a node is running there, files may change while they are read, which can
/// look like damage or cause an error.
pub fn inspect(disk: &dyn Disk) -> Result<Report> {
    Scan::take(disk, None, None).map(|scan| report(&scan))
}

/// Like [`inspect`], but also returns everything that a start would replay. The freshness marker is not checked.
pub fn read(disk: Arc<dyn Disk>) -> Result<(Report, Recovered)> {
    let scan = Scan::take(&*disk, None, None)?;
    let report = report(&scan);
    // Without an owner file the incarnation is unknown, so use a value that no replica has stored.
    let (incarnation, loss, finding) = (report.incarnation.unwrap_or(u64::MAX), report.loss, report.damage.join("; "));
    let is_warning = !report.damage.is_empty();
    let spared = scan.owner_file.as_ref().map(|file| file.spared.clone()).unwrap_or_default();
    Ok((report, Recovered { incarnation, loss, spared, finding, is_warning, disk, scan, has_room: None }))
}

fn report(scan: &Scan) -> Report {
    let segments = scan.segments.iter().map(|segment| SegmentReport {
        name: Name::Segment(segment.number).to_string(),
        bytes: segment.size,
        frames: segment.frame_count,
        used_bytes: segment.spans.last().map_or(0, |frame| segment.layout.place(frame.extent.end - 1) as u64 + 1),
    });
    let groups = scan.groups().map(|group| GroupReport {
        group,
        checkpoint_bytes: scan.catalog.groups[&group].base.map(|base| base.size),
        increment_bytes: scan.catalog.groups[&group].increment.map(|it| it.file.size),
        records: scan.records.get(&group).map_or(0, |index| index.count),
        record_bytes: scan.records.get(&group).map_or(0, |index| index.bytes),
    });
    let file = scan.owner_file.as_ref();
    let interrupted = file.and_then(|file| file.repairing).map(|_| "an earlier repair was interrupted".to_owned());
    Report {
        owner: file.map(|file| file.owner.clone()),
        incarnation: file.map(|file| file.incarnation),
        loss: file.and_then(|file| file.loss),
        segments: segments.collect(),
        groups: groups.collect(),
        damage: scan.damage.iter().chain(&scan.damaged_end).cloned().chain(interrupted).collect(),
        aside: scan.names.iter().filter(|name| matches!(name, Name::Aside { .. })).map(Name::to_string).collect(),
    }
}
