//! Increments, and the log's length. The random scripts of the other files write increments too.

use std::sync::Arc;

use edkv_log::{Batch, Disk, FreshnessMarker, Log, MemDisk, Options, Space, StateSize, inspect, open};

use crate::fixture::Step::{Begin, BeginIncrement, Finish, Flush, Maintenance, Record, Restart};
use crate::fixture::{Fixture, owner, replay};

/// Group 0 has a base, an increment and a record. Returns the names of the two files.
fn with_increment() -> (Fixture, Vec<String>) {
    let mut fixture = Fixture::after(&[Record(7, 9), Begin(7), Finish(0), Record(0, 50), Begin(0), Finish(0), Flush]);
    for _ in 0..5 {
        fixture.steps(&[Record(0, 100), BeginIncrement(0), Finish(0), Record(0, 20), Flush, Maintenance]);
    }
    let names = Vec::from_iter(fixture.disk.files().into_keys().filter(|name| name.starts_with("checkpoint-0-")));
    assert_eq!(names.len(), 2, "an increment replaces the one before");
    (fixture, names)
}

#[test]
fn an_increment_outlives_restarts_and_goes_with_its_base() {
    let (mut fixture, names) = with_increment();
    fixture.steps(&[Restart, Restart]);
    let group = inspect(&fixture.disk).unwrap().groups.remove(0);
    let sizes = Vec::from_iter(names.iter().map(|name| Some(fixture.disk.files()[name].len() as u64)));
    assert_eq!((vec![group.checkpoint_bytes, group.increment_bytes], group.records), (sizes, 1));

    fixture.steps(&[Begin(0), Finish(0), Flush, Maintenance]);
    assert!(names.iter().all(|name| !fixture.disk.files().contains_key(name)));
    fixture.steps(&[Restart]);
}

#[test]
fn an_increment_of_a_replaced_base_is_deleted() {
    let (mut fixture, _) = with_increment();
    fixture.steps(&[Begin(0), Record(0, 9), BeginIncrement(0), Finish(0), Finish(0), Flush, Maintenance]);
    assert_eq!(fixture.disk.files().keys().filter(|name| name.starts_with("checkpoint-0-")).count(), 1);
    fixture.steps(&[Restart]);
}

#[test]
fn a_missing_or_damaged_base_or_increment_is_a_loss_of_only_its_group() {
    let (healthy, names) = with_increment();
    for name in &names {
        let bytes = &healthy.disk.files()[name];
        let flipped =
            (0..bytes.len()).map(|at| Vec::from_iter(bytes.iter().zip(0..).map(|(b, i)| b ^ u8::from(i == at))));
        for damaged in flipped.map(Some).chain([Some(bytes[..bytes.len() - 1].to_vec()), None]) {
            let (mut fixture, _) = with_increment();
            match damaged {
                Some(bytes) => fixture.disk.put_file(name, bytes),
                None => fixture.disk.remove(name).unwrap(),
            }
            fixture.disk.crash();
            let recovered = fixture.open().unwrap();
            assert!(recovered.loss.is_some() && recovered.finding.contains(name), "{}", recovered.finding);
            assert_eq!(Vec::from_iter(replay(&recovered).into_keys()), [7]);
        }
    }
}

const SEGMENT: u64 = 4 << 10;
const GROUPS: u32 = 8;

/// A host whose groups have `data` bytes in all, of which `busy` change.
struct Host {
    disk: MemDisk,
    log: Log,
    data: u64,
    busy: u64,
    /// Whether the host has time for the checkpoints that are only wanted.
    has_time: bool,
    last_id: u64,
    written: u64,
}

impl Host {
    fn new(data: u64, busy: u64) -> Self {
        let (disk, options) = (MemDisk::new(), Options { segment_bytes: SEGMENT, min_log_bytes: 4 * SEGMENT });
        let log = open(Arc::new(disk.clone()), FreshnessMarker::on(&MemDisk::new()), &owner(), options, 1).unwrap().0;
        Self { disk, log, data, busy, has_time: true, last_id: 0, written: 0 }
    }

    fn review(&mut self) -> Space {
        let (data, busy) = (self.data / u64::from(GROUPS), self.busy / u64::from(GROUPS));
        let bases = Vec::from_iter((0..GROUPS).map(|group| self.log.base(group).map(|base| (base.id(), busy))));
        let size_of = |group| Some(StateSize { data, increment: bases[group as usize], ..StateSize::default() });
        self.log.review_space(size_of, false).unwrap().unwrap()
    }

    /// Logs a segment's worth, and writes the checkpoints that follow.
    fn step(&mut self) {
        let mut batch = Batch::new();
        (0..GROUPS).for_each(|group| batch.record(group, |it| it.extend([0; SEGMENT as usize / GROUPS as usize])));
        self.log.write([&batch]).unwrap();
        batch.clear();
        let space = self.review();
        let wanted = space.checkpoints_wanted.iter().filter(|it| self.has_time && !space.checkpoints_due.contains(it));
        for &group in space.checkpoints_due.iter().chain(wanted) {
            self.last_id += 1;
            let (id, base, files) = (self.last_id, space.bases.get(&group).copied(), self.log.checkpoints());
            let mut file =
                base.map_or_else(|| files.create(group, id), |it| files.create_increment(group, id, it)).unwrap();
            file.write(&vec![0; if base.is_some() { self.busy } else { self.data } as usize / GROUPS as usize])
                .unwrap();
            let size = file.finish().unwrap();
            batch.begin_checkpoint(group, id);
            match base {
                Some(base) => batch.finish_increment(group, id, size, base),
                None => batch.finish_checkpoint(group, id, size),
            }
            self.written += size;
        }
        self.log.write([&batch]).unwrap();
        self.log.maintenance().into_iter().for_each(|it| it.run().unwrap());
    }

    /// In the long run, the bytes of checkpoints for each byte of log, and the usual size of all files over the data's.
    fn figures(&mut self) -> (f64, f64) {
        (0..600).for_each(|_| self.step());
        self.written = 0;
        let mut sizes = Vec::from_iter((0..2000).map(|_| {
            self.step();
            self.log.log_bytes() + self.log.checkpoint_bytes()
        }));
        sizes.sort_unstable();
        (self.written as f64 / (2000 * SEGMENT) as f64, sizes[1000] as f64 / self.data as f64)
    }
}

#[test]
fn with_few_busy_keys_a_restart_reads_little_more_than_the_data() {
    let (written, read) = Host::new(150 * SEGMENT, 15 * SEGMENT).figures();
    assert!(written < 0.45 && read < 1.45, "{written} {read}");
}

#[test]
fn with_all_keys_busy_only_a_large_node_that_has_the_time_writes_more() {
    let (written, _) = Host::new(64 * SEGMENT, 64 * SEGMENT).figures();
    assert!(written < 0.55, "{written}");
    let (_, read) = Host::new(200 * SEGMENT, 200 * SEGMENT).figures();
    assert!(read < 1.35, "{read}");
    let (written, read) = Host { has_time: false, ..Host::new(100 * SEGMENT, 100 * SEGMENT) }.figures();
    assert!(written < 0.55 && read < 3.1, "{written} {read}");
}

#[test]
fn a_tight_disk_gets_only_bases() {
    let mut host = Host::new(100 * SEGMENT, 10 * SEGMENT);
    (0..300).for_each(|_| host.step());
    assert!(!host.review().bases.is_empty());
    host.disk.set_capacity(Some(host.disk.used() + 10 * SEGMENT));
    let space = host.review();
    assert!(space.bases.is_empty() && space.checkpoints_wanted.is_empty());
}
