//! Disk use stays bounded, and no group is asked for needless checkpoints.

use std::sync::Arc;

use edkv_log::{Batch, FreshnessMarker, Group, Log, MemDisk, Options, open};

use crate::fixture::{Fixture, Step, owner};

const STATE_BYTES: usize = 1000;

fn checkpoint(log: &mut Log, group: Group, id: u64) {
    let mut batch = Batch::new();
    batch.begin_checkpoint(group, id);
    log.write([&batch]).unwrap();
    assert!(!log.checkpoints_due().contains(&group), "a checkpoint is under way");

    let mut writer = log.checkpoints().create(group, id).unwrap();
    writer.write(&[0; STATE_BYTES]).unwrap();
    batch.clear();
    batch.finish_checkpoint(group, id, writer.finish().unwrap());
    log.write([&batch]).unwrap();
}

#[test]
fn under_uneven_load_the_disk_levels_off_and_an_idle_group_is_written_once() {
    const IDLE: Group = 99;
    let options = Options { segment_bytes: 10_000, min_log_bytes: 100_000 };
    let disk = MemDisk::new();
    let (mut log, _) =
        open(Arc::new(disk.clone()), FreshnessMarker::on(&MemDisk::new()), &owner(), options, 1).unwrap();
    let (mut rng, mut batch, mut asked) = (fastrand::Rng::with_seed(1), Batch::new(), Vec::new());
    batch.record(IDLE, |bytes| bytes.push(1));
    for id in 0..10_000 {
        batch.record(rng.u32(..16).min(rng.u32(..16)), |bytes| bytes.extend([7; 200]));
        log.write([&batch]).unwrap();
        batch.clear();
        let due = log.checkpoints_due();
        assert!(due.len() <= 2, "a burst: {due:?}");
        due.iter().for_each(|&group| checkpoint(&mut log, group, id));
        asked.extend(due);
        log.maintenance().into_iter().for_each(|maintenance| maintenance.run().unwrap());
        assert!(log.log_bytes() < 101_000);
        assert!(disk.used() < 180_000 + log.checkpoint_bytes(), "{} bytes in use", disk.used());
    }
    assert_eq!(asked.iter().filter(|&&group| group == IDLE).count(), 1);
    // Twenty-odd budgets were written, and each of 16 groups is due once in each.
    assert!(asked.len() < 16 * 25, "{} checkpoints", asked.len());
}

#[test]
fn endless_restarts_do_not_pile_up_segments() {
    let disk = MemDisk::new();
    for run in 0..100 {
        let marker = FreshnessMarker::on(&MemDisk::new());
        let (mut log, _) = open(Arc::new(disk.clone()), marker, &owner(), Options::default(), run).unwrap();
        let mut batch = Batch::new();
        batch.record(0, |bytes| bytes.push(1));
        log.write([&batch]).unwrap();
        log.checkpoints_due().into_iter().for_each(|group| checkpoint(&mut log, group, 1));
        assert!(disk.files().len() < 45);
    }
}

#[test]
fn checkpoints_that_are_unfinished_overtaken_or_forgotten_are_deleted() {
    use Step::{Begin, Finish, Flush, Forget, Maintenance, Record, Restart};
    let count = |script: &[Step]| {
        let fixture = Fixture::after(&[&[Record(0, 5), Begin(0), Flush], script].concat());
        fixture.disk.files().keys().filter(|name| name.starts_with("checkpoint")).count()
    };
    assert_eq!(count(&[Finish(0), Flush, Maintenance, Restart]), 1);
    assert_eq!(count(&[Finish(0), Restart]), 0);
    assert_eq!(count(&[Begin(0), Finish(0), Finish(0), Flush, Maintenance]), 1);
    assert_eq!(count(&[Begin(0), Finish(1), Finish(0), Flush, Maintenance]), 1);
    assert_eq!(count(&[Finish(0), Forget(0), Flush, Maintenance]), 0);
    assert_eq!(count(&[Forget(0), Finish(0), Flush, Maintenance]), 0);
}

#[test]
fn a_group_that_gives_up_a_checkpoint_is_asked_again() {
    let mut fixture = Fixture::after(&[Step::Record(7, 5), Step::Begin(7), Step::Flush]);
    assert_eq!(fixture.log().checkpoints_due(), []);
    (0..30).for_each(|_| fixture.put());
    assert!(fixture.log().checkpoints_due().contains(&7));
}
