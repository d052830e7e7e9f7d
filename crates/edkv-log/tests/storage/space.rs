//! A host that follows `Log::review_space` never runs out of space, even if another program fills the disk.

use std::sync::Arc;

use edkv_log::{Batch, Disk, Error, FreshnessMarker, Group, Log, MemDisk, Options, Space, StateSize, open};
use fastrand::Rng;

use crate::fixture::{Fixture, Step, owner, replay};

/// The defaults, divided by 256.
const SEGMENT: u64 = 64 << 10;
const OPTIONS: Options = Options { segment_bytes: SEGMENT, min_log_bytes: 4 * SEGMENT };
const VALUE: u64 = 500;
const DELETE: usize = 12;
const OVERHEAD: u64 = 100;

/// Each group's state is a number of values. A record's first byte says whether it adds one, removes one or neither.
struct Host {
    disk: MemDisk,
    tmpfs: MemDisk,
    log: Log,
    values: Vec<u64>,
    space: Space,
    rng: Rng,
}

#[derive(Clone, Copy, PartialEq)]
enum Write {
    Delete,
    Overwrite,
    Add,
}

impl Host {
    fn new(groups: usize, capacity: Option<u64>, seed: u64) -> Host {
        let (disk, tmpfs) = (MemDisk::new(), MemDisk::new());
        disk.set_capacity(capacity);
        let (log, _) = open(Arc::new(disk.clone()), FreshnessMarker::on(&tmpfs), &owner(), OPTIONS, seed).unwrap();
        let mut host =
            Host { disk, tmpfs, log, values: vec![0; groups], space: Space::default(), rng: Rng::with_seed(seed) };
        host.settle(false);
        host
    }

    fn live(&self) -> u64 {
        self.values.iter().sum::<u64>() * VALUE
    }

    fn review(&mut self, is_idle: bool) {
        let size = |group: Group| {
            Some(StateSize { data: self.values[group as usize] * VALUE + OVERHEAD, ..StateSize::default() })
        };
        self.space = self.log.review_space(size, is_idle).unwrap().unwrap();
    }

    /// Does one round of the background work.
    fn work(&mut self, is_idle: bool) {
        self.review(is_idle);
        self.log.maintenance().into_iter().for_each(|maintenance| maintenance.run().unwrap());
        self.log.write([]).unwrap();
        self.space.checkpoints_due.clone().into_iter().for_each(|group| self.checkpoint(group));
    }

    fn checkpoint(&mut self, group: Group) {
        let (mut batch, id) = (Batch::new(), self.rng.u64(..));
        batch.begin_checkpoint(group, id);
        let mut writer = self.log.checkpoints().create(group, id).unwrap();
        writer.write(&vec![0; (self.values[group as usize] * VALUE) as usize]).unwrap();
        batch.finish_checkpoint(group, id, writer.finish().unwrap());
        self.log.write([&batch]).unwrap();
    }

    fn settle(&mut self, is_idle: bool) {
        (0..20 + self.values.len()).for_each(|_| self.work(is_idle));
        assert_eq!(self.space.checkpoints_due, [], "checkpoints go on for ever");
    }

    /// Returns whether the write was accepted. Background work is usually run late, unless writes are paused.
    fn write(&mut self, write: Write) -> bool {
        self.review(false);
        for round in 0.. {
            assert!(round < 100, "writes stay paused: {:?}", self.space);
            if self.space.credit_bytes > 0 && self.rng.u8(..10) > 0 {
                break;
            }
            self.work(false);
            self.review(false);
        }
        let groups = (0..self.values.len()).filter(|&group| write == Write::Add || self.values[group] > 0);
        let group = self.rng.choice(groups.collect::<Vec<_>>());
        let Some(group) = group.filter(|_| write == Write::Delete || self.space.growth_bytes > 0) else { return false };
        let mut batch = Batch::new();
        let length = if write == Write::Delete { DELETE } else { VALUE as usize };
        batch.record(group as Group, |bytes| bytes.extend(vec![write as u8; length]));
        self.log.write([&batch]).unwrap();
        self.values[group] = self.values[group] + write as u64 - 1;
        true
    }

    fn restart(&mut self) {
        self.disk.power_loss(self.rng.u64(..));
        let entropy = self.rng.u64(..);
        let (log, recovered) =
            open(Arc::new(self.disk.clone()), FreshnessMarker::on(&self.tmpfs), &owner(), OPTIONS, entropy).unwrap();
        assert_eq!(recovered.loss, None, "{}", recovered.finding);
        let state = replay(&recovered);
        for (group, &values) in self.values.iter().enumerate() {
            let items = state.get(&(group as Group)).into_iter().flatten();
            let count = |item: &Vec<u8>| match item.first() {
                Some(0) if item.len() == DELETE => -1,
                Some(0) | None => item.len() as i64 / VALUE as i64,
                Some(&write) => i64::from(write) - 1,
            };
            assert_eq!(items.map(count).sum::<i64>(), values as i64);
        }
        self.log = log;
    }

    /// Simulates another program that takes all the free space.
    fn take_free_space(&self) {
        self.disk.set_capacity(Some(self.disk.used()));
    }
}

fn each_layout(test: impl Fn(usize, u64, u64)) {
    for (seed, (groups, segments)) in [(1, 4), (1, 40), (3, 8), (8, 4), (8, 30), (40, 16)].into_iter().enumerate() {
        println!("{groups} groups on a disk of {segments} segments");
        test(groups, segments * SEGMENT, seed as u64);
    }
}

/// Writes as a host whose checkpoints never run unless writers wait. Returns the most space that the files took.
fn peak_with_starved_checkpoints(host: &mut Host) -> u64 {
    let mut peak = 0;
    for group in (0..host.values.len() as Group).cycle().take(2000) {
        let mut batch = Batch::new();
        batch.record(group, |bytes| bytes.extend([Write::Overwrite as u8; 10 * VALUE as usize]));
        host.log.write([&batch]).unwrap();
        host.review(false);
        peak = peak.max(host.space.used_bytes);
        for round in 0.. {
            if host.space.credit_bytes > 0 {
                break;
            }
            assert!(round < 100, "writes stay paused: {:?}", host.space);
            host.work(false);
        }
    }
    peak
}

#[test]
fn writers_wait_for_lagging_checkpoints_however_large_the_disk_is() {
    for groups in [1, 8, 40] {
        let mut host = Host::new(groups, None, 0);
        (0..500).for_each(|_| assert!(host.write(Write::Add)));
        let largest = host.values.iter().max().unwrap() * VALUE;
        let documented = host.live() * 7 / 2 + 7 * largest + SEGMENT * 200 / 16;
        let peak = peak_with_starved_checkpoints(&mut host);
        assert!(peak <= documented, "{groups} groups took {peak} bytes, and may take {documented}");
    }
}

#[test]
fn a_host_that_keeps_to_the_pace_of_its_slow_checkpoints_never_pauses() {
    for groups in [1, 8, 40] {
        let mut host = Host::new(groups, None, 0);
        (0..2000).for_each(|_| assert!(host.write(Write::Add)));
        let (mut unfinished, mut was_slowed) = (None, false);
        for group in (0..groups as Group).cycle().take(4000) {
            let mut batch = Batch::new();
            batch.record(group, |bytes| bytes.extend([Write::Overwrite as u8; 10 * VALUE as usize]));
            // The checkpoints advance no further than they must.
            let mut work = (host.space.work_per_byte * batch.len() as f64) as u64;
            assert!(work < host.live() / 20, "one write waits for {work} bytes of checkpoints");
            was_slowed |= work > 0;
            let mut due = host.space.checkpoints_due.iter();
            while work > 0 {
                let size_of = |group: Group| host.values[group as usize] * VALUE;
                let Some((group, id, left)) = unfinished.take().or_else(|| {
                    let (&group, id) = (due.next()?, host.rng.u64(..));
                    batch.begin_checkpoint(group, id);
                    Some((group, id, size_of(group) + host.space.work_of_a_checkpoint))
                }) else {
                    break;
                };
                if left > work {
                    unfinished = Some((group, id, left - work));
                    break;
                }
                work -= left;
                let mut writer = host.log.checkpoints().create(group, id).unwrap();
                writer.write(&vec![0; size_of(group) as usize]).unwrap();
                batch.finish_checkpoint(group, id, writer.finish().unwrap());
            }
            host.log.write([&batch]).unwrap();
            host.log.maintenance().into_iter().for_each(|maintenance| maintenance.run().unwrap());
            host.review(false);
            assert!(host.space.credit_bytes > 0, "{groups} groups: {:?}", host.space);
        }
        assert!(was_slowed);
    }
}

#[test]
fn no_writer_waits_on_a_large_disk_while_checkpoints_keep_up_even_if_all_data_go_at_once() {
    let mut host = Host::new(40, None, 0);
    for step in 0..30_000 {
        if step == 25_000 {
            host.values.fill(1);
            // The old log stays until the last of these.
            for group in (0..40).rev() {
                host.checkpoint(group);
                host.review(false);
                assert!(host.space.credit_bytes > 0, "group {group}: {:?}", host.space);
            }
        }
        assert!(host.write(if step < 8000 { Write::Add } else { Write::Overwrite }));
        host.review(false);
        assert!(host.space.credit_bytes > 0, "step {step}: {:?}", host.space);
    }
}

/// The records of a checkpoint can wait behind a slow flush, while another thread writes the whole file.
#[test]
fn checkpoints_that_the_log_has_not_heard_of_do_not_make_the_disk_full() {
    let (mut host, mut batch) = (Host::new(8, Some(8 * SEGMENT), 0), Batch::new());
    host.values.fill(3 * SEGMENT / 8 / VALUE);
    for (group, &values) in (0..).zip(&host.values) {
        batch.record(group, |bytes| bytes.extend(vec![Write::Add as u8; (values * VALUE) as usize]));
    }
    host.log.write([&batch]).unwrap();
    host.review(false);
    assert!(!host.space.is_full, "{:?}", host.space);

    for (group, &values) in (0..).zip(&host.values) {
        let mut writer = host.log.checkpoints().create(group, 1).unwrap();
        writer.write(&vec![0; (values * VALUE) as usize]).unwrap();
        writer.finish().unwrap();
    }
    host.review(false);
    assert!(!host.space.is_full, "{:?}", host.space);
}

/// A restore writes all the keys to the log, one shard after another, and no checkpoint.
#[test]
fn a_log_that_takes_over_half_of_the_disk_is_checkpointed_a_segment_at_a_time() {
    let (mut host, groups) = (Host::new(16, Some(4 * SEGMENT), 0), 16);
    host.values.fill(SEGMENT * 34 / 16 / groups / VALUE);
    for (group, &values) in (0..).zip(&host.values) {
        let mut batch = Batch::new();
        (0..values).for_each(|_| batch.record(group, |bytes| bytes.extend([Write::Add as u8; VALUE as usize])));
        host.log.write([&batch]).unwrap();
        host.log.maintenance().into_iter().for_each(|maintenance| maintenance.run().unwrap());
    }
    host.restart();
    host.settle(false);
    assert!(!host.space.is_full, "{:?}", host.space);
    host.restart();
}

#[test]
fn a_quota_that_has_been_met_is_remembered() {
    let (mut host, quota) = (Host::new(8, None, 0), 6 * SEGMENT);
    (0..SEGMENT / VALUE).for_each(|_| assert!(host.write(Write::Add)));
    host.disk.set_quota(quota);
    let mut refusals = |count| (0..count).filter(|_| !host.write(Write::Overwrite)).count();
    refusals(3 * quota / VALUE);
    assert_eq!(refusals(5 * quota / VALUE), 0, "the quota is forgotten");
}

#[test]
fn a_quota_is_filled_like_a_disk_and_is_forgotten_once_it_is_raised() {
    each_layout(|groups, quota, seed| {
        let mut host = Host::new(groups, None, seed);
        host.disk.set_quota(quota);
        while host.write(Write::Add) {}
        host.settle(false);
        host.disk.set_quota(4 * quota);
        host.settle(false);
        assert!(!host.space.is_full, "{:?}", host.space);
        while host.write(Write::Add) {}
        assert!(host.live() > quota, "refused at {} of {}", host.live(), 4 * quota);
        host.restart();
        while host.write(Write::Delete) {}
        host.settle(true);
        assert!(host.live() == 0 && !host.space.is_full, "{:?}", host.space);
    });
}

#[test]
fn growth_is_refused_in_time_and_deletes_give_the_disk_back() {
    each_layout(|groups, capacity, seed| {
        let mut host = Host::new(groups, Some(capacity), seed);
        for _ in 0..2 {
            while host.write(Write::Add) {}
            let largest = host.values.iter().max().unwrap() * VALUE;
            assert!(host.live() + 2 * largest > capacity * 3 / 4, "refused at {} of {capacity}", host.live());
            host.restart();
            while host.write(Write::Delete) {}
            host.settle(true);
            assert!(host.disk.used() < SEGMENT, "{} bytes are in use, for no data", host.disk.used());
        }
    });
}

#[test]
fn overwrites_are_never_refused_on_a_disk_that_the_data_fit() {
    each_layout(|groups, capacity, seed| {
        let mut host = Host::new(groups, Some(capacity), seed);
        while host.space.growth_bytes > capacity / 32 {
            assert!(host.write(Write::Add));
        }
        (0..5 * capacity / VALUE).for_each(|_| assert!(host.write(Write::Overwrite), "{:?}", host.space));
        host.restart();
    });
}

#[test]
fn a_disk_that_another_program_has_filled_still_starts_and_takes_every_delete() {
    each_layout(|groups, size, seed| {
        let mut host = Host::new(groups, Some(1000 * SEGMENT), seed);
        (0..size / VALUE).for_each(|_| assert!(host.write(Write::Add)));
        host.settle(false);
        for _ in 0..3 {
            host.take_free_space();
            host.restart();
        }
        host.take_free_space();
        while host.write(Write::Delete) {}
        assert_eq!(host.live(), 0);
        host.restart();
        host.disk.set_capacity(Some(1000 * SEGMENT));
        assert!(host.write(Write::Add));
    });
}

#[test]
fn on_an_ample_disk_the_files_follow_the_live_data() {
    each_layout(|groups, size, seed| {
        let mut host = Host::new(groups, None, seed);
        (0..size / VALUE).for_each(|_| assert!(host.write(Write::Add)));
        for kept in [size, size / 2, size / 10, 0] {
            while host.live() > kept {
                host.write(Write::Delete);
            }
            (0..3 * size / VALUE).for_each(|_| _ = host.write(Write::Overwrite));
            let (live, largest) = (host.live(), host.values.iter().max().unwrap() * VALUE);
            host.settle(false);
            assert!(host.space.used_bytes < live * 7 / 2 + 6 * largest + 13 * SEGMENT, "{:?} for {live}", host.space);
            host.settle(true);
            assert!(host.space.used_bytes < live * 3 / 2 + SEGMENT / 2, "{:?} for {live}", host.space);
        }
    });
}

#[test]
fn a_segment_that_one_frame_has_filled_is_freed_too() {
    let mut host = Host::new(1, None, 1);
    for bytes in [SEGMENT / 2, SEGMENT / 2, SEGMENT / 2] {
        let mut batch = Batch::new();
        batch.record(0, |record| record.extend(vec![Write::Overwrite as u8; bytes as usize]));
        host.log.write([&batch]).unwrap();
        host.settle(false);
    }
    // No checkpoint is left to take, so no ordinary write will seal the segment.
    host.checkpoint(0);
    host.settle(true);
    assert!(host.space.used_bytes < SEGMENT / 4, "{:?}", host.space);
}

#[test]
fn a_write_that_finds_no_room_is_not_confirmed_and_can_be_repeated() {
    for (free, is_crash) in (0..700).step_by(7).flat_map(|free| [(free, false), (free, true)]) {
        let mut fixture = Fixture::after(&[Step::Record(0, 150), Step::Flush, Step::Maintenance]);
        let mut batch = Batch::new();
        batch.record(7, |bytes| bytes.extend([1; 700]));
        fixture.disk.set_capacity(Some(fixture.disk.used() + free));
        (0..2).for_each(|_| assert!(fixture.log().write([&batch]).unwrap_err().is_disk_full()));
        fixture.disk.set_capacity(None);
        if is_crash {
            fixture.disk.power_loss(free);
        } else {
            fixture.log().write([&batch]).unwrap();
            fixture.flushed.insert(7, vec![vec![1; 700]]);
            fixture.written = fixture.flushed.clone();
            (0..10).for_each(|_| fixture.put());
        }
        fixture.steps(&[Step::Restart]);
    }
}

#[test]
fn a_flush_that_fails_for_want_of_space_is_final() {
    let mut host = Host::new(1, None, 1);
    let mut batch = Batch::new();
    batch.record(0, |bytes| bytes.push(1));
    host.disk.set_failing_flushes(true);
    assert!(!host.log.write([&batch]).unwrap_err().is_disk_full());
    assert!(!host.log.checkpoints().create(0, 1).unwrap().finish().unwrap_err().is_disk_full());
    host.disk.set_failing_flushes(false);
    assert!(matches!(host.log.write([&batch]), Err(Error::Poisoned)));
}

#[test]
fn a_checkpoint_that_finds_no_room_leaves_nothing_and_is_asked_for_again() {
    let mut host = Host::new(1, None, 1);
    let mut batch = Batch::new();
    batch.record(0, |bytes| bytes.extend(vec![Write::Overwrite as u8; SEGMENT as usize]));
    batch.begin_checkpoint(0, 1);
    host.log.write([&batch]).unwrap();
    host.take_free_space();
    let mut writer = host.log.checkpoints().create(0, 1).unwrap();
    writer.write(&vec![0; SEGMENT as usize]).unwrap();
    assert!(writer.finish().unwrap_err().is_disk_full());
    assert!(!host.disk.list().unwrap().iter().any(|name| name.starts_with("checkpoint")));

    batch.clear();
    batch.abandon_checkpoint(0, 1);
    host.log.write([&batch]).unwrap();
    host.review(true);
    assert_eq!(host.space.checkpoints_due, [0]);
}

#[test]
fn a_start_that_deletes_a_leftover_file_and_then_meets_a_quota_uses_the_reserve() {
    let mut fixture = Fixture::after(&[Step::Record(0, 40), Step::Flush]);
    fixture.disk.put_file("reserve", vec![0; 10_000]);
    fixture.disk.set_quota(fixture.disk.used());
    fixture.disk.put_file("incomplete-segment-0000000099", vec![0; 5000]);
    fixture.steps(&[Step::Restart]);
}

#[test]
fn an_idle_host_keeps_little_garbage_while_its_disk_is_full() {
    for deletes in [200, 400, 600] {
        let mut host = Host::new(1, None, 0);
        (0..2000).for_each(|_| assert!(host.write(Write::Add)));
        host.settle(true);
        host.take_free_space();
        (0..deletes).for_each(|_| assert!(host.write(Write::Delete)));
        host.settle(true);
        let (used, live) = (host.space.used_bytes, host.live());
        assert!(host.space.is_full && used <= live + live / 8 + SEGMENT / 8, "{used} bytes hold {live}");
    }
}
