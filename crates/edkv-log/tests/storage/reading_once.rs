//! A start that reads each file only once, on the machine's own file system.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use edkv_log::{
    Batch, Chunks, Disk, FreshnessMarker, Group, Log, MemDisk, Options, Preload, Preloaded, RealDisk, Recovered,
    open_with,
};
use tempfile::TempDir;

use crate::fixture::owner;

const MIB: usize = 1 << 20;

type Items = Vec<Vec<u8>>;

/// Takes up to so many chunks of each checkpoint, and keeps the log.
struct Host(usize);

impl Preload for Host {
    fn threads(&self) -> usize {
        2
    }

    fn may_keep(&self, _: u64) -> bool {
        true
    }

    fn load(&self, _: Group, chunks: &mut Chunks) -> Option<Preloaded> {
        let start = chunks.increment_start().to_vec();
        let items: Items = std::iter::from_fn(|| chunks.next_chunk().map(<[u8]>::to_vec)).take(self.0).collect();
        Some(Box::new((start, items)))
    }
}

struct Machine {
    directory: TempDir,
    tmpfs: MemDisk,
    rng: fastrand::Rng,
}

impl Machine {
    fn new() -> Self {
        let directory = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        Self { directory, tmpfs: MemDisk::new(), rng: fastrand::Rng::with_seed(1) }
    }

    fn start(&mut self, host: Host) -> (Log, Recovered) {
        let (disk, marker) = (RealDisk::existing(&self.directory).unwrap(), FreshnessMarker::on(&self.tmpfs));
        let options = Options { segment_bytes: 64 << 10, ..Options::default() };
        open_with(Arc::new(disk), marker, &owner(), options, self.rng.u64(..), Some(&host)).unwrap()
    }

    fn items(&mut self, sizes: &[usize]) -> Items {
        let mut items = Vec::from_iter(sizes.iter().map(|&size| vec![0; size]));
        items.iter_mut().for_each(|item| self.rng.fill(item));
        items
    }

    /// Writes a base for `group`, or an increment if it has one.
    fn checkpoint(&mut self, group: Group, sizes: &[usize]) -> Items {
        let ((mut log, found), items, mut batch) = (self.start(Host(0)), self.items(sizes), Batch::new());
        let (files, base) = (log.checkpoints(), found.base(group));
        let mut file = base.map_or_else(|| files.create(group, 1), |it| files.create_increment(group, 2, it)).unwrap();
        items.iter().for_each(|item| file.write(item).unwrap());
        batch.begin_checkpoint(group, 1 + u64::from(base.is_some()));
        match base {
            None => batch.finish_checkpoint(group, 1, file.finish().unwrap()),
            Some(base) => batch.finish_increment(group, 2, file.finish().unwrap(), base),
        }
        log.write([&batch]).unwrap();
        items
    }

    fn files(&self, prefix: &str) -> Vec<PathBuf> {
        let files = fs::read_dir(&self.directory).unwrap().map(|file| file.unwrap());
        files.filter(|file| file.file_name().to_string_lossy().starts_with(prefix)).map(|file| file.path()).collect()
    }
}

fn preloaded(found: &Recovered, group: Group) -> Option<(Items, Items)> {
    found.take_preloaded(group).map(|state| *state.downcast().unwrap())
}

#[test]
fn chunks_of_any_size_come_back_from_a_base_and_its_increment() {
    let mut machine = Machine::new();
    let bases: [&[usize]; 4] = [&[0, 5 * MIB, 1, 0], &[300_001; 20], &[10], &[2 * MIB - 60, 9, 9, 9, 9, 9, 9]];
    let increments: [&[usize]; 4] = [&[3], &[70_000, MIB, 3 * MIB], &[MIB, 0], &[]];
    let written = Vec::from_iter((0..).zip(bases).zip(increments).map(|((group, base), increment)| {
        (group, machine.checkpoint(group, base), machine.checkpoint(group, increment))
    }));
    // A host that stops early leaves the rest to be verified all the same.
    for most in [usize::MAX, 1] {
        let (_, found) = machine.start(Host(most));
        assert_eq!(found.loss, None, "{}", found.finding);
        for (group, base, increment) in &written {
            let (start, items) = preloaded(&found, *group).unwrap();
            assert!(
                items.iter().eq(base.iter().chain(increment).take(most)) && start.iter().eq(increment.iter().take(2))
            );
        }
    }
}

#[test]
fn a_changed_byte_anywhere_in_a_large_checkpoint_is_a_loss_of_only_that_group() {
    for (most, place) in [(usize::MAX, 200), (usize::MAX, 2 * MIB), (1, 4 * MIB + 4095), (usize::MAX, usize::MAX)] {
        let mut machine = Machine::new();
        let (_, sound) = (machine.checkpoint(1, &[MIB; 5]), machine.checkpoint(2, &[MIB; 3]));
        let file = fs::File::options().read(true).write(true).open(&machine.files("checkpoint-1-")[0]).unwrap();
        let (place, mut byte) = ((place as u64).min(file.metadata().unwrap().len() - 1), [0]);
        file.read_exact_at(&mut byte, place).and_then(|()| file.write_all_at(&[!byte[0]], place)).unwrap();
        let (_, found) = machine.start(Host(most));
        assert!(found.loss.is_some() && preloaded(&found, 1).is_none(), "{}", found.finding);
        assert!(preloaded(&found, 2).unwrap().1.iter().eq(sound.iter().take(most)));
    }
}

#[test]
fn a_log_that_is_kept_is_not_read_again() {
    let mut machine = Machine::new();
    let ((mut log, _), records) = (machine.start(Host(0)), machine.items(&[0, 1, 507, 9000, 40_000].repeat(20)));
    for (group, record) in (0..3).cycle().zip(&records) {
        let mut batch = Batch::new();
        batch.record(group, |bytes| bytes.extend(record));
        log.write([&batch]).unwrap();
        log.maintenance().into_iter().for_each(|maintenance| maintenance.run().unwrap());
    }
    drop(log);
    let (_, found) = machine.start(Host(0));
    assert!(found.loss.is_none() && machine.files("segment-").len() > 5, "{}", found.finding);
    machine.files("segment-").iter().for_each(|file| fs::remove_file(file).unwrap());
    for group in 0..3 {
        assert!(found.records(group).map(Result::unwrap).eq(records.iter().skip(group as usize).step_by(3).cloned()));
    }
}

#[test]
fn a_replay_that_runs_out_of_room_drops_the_preloaded_checkpoints_that_can_be_read_again() {
    let mut machine = Machine::new();
    let written = [1, 2, 3].map(|group| machine.checkpoint(group, &[10, 20]));
    let ((_log, mut found), has_room) = (machine.start(Host(usize::MAX)), Arc::new(AtomicBool::new(true)));
    found.add_preloaded(4, Box::new(()));
    let is_roomy = has_room.clone();
    found.limit_preloaded(move || is_roomy.load(Relaxed));
    assert!(found.chunks(1).count() == 2 && preloaded(&found, 2).is_some());
    has_room.store(false, Relaxed);
    assert!(found.chunks(1).count() == 2 && preloaded(&found, 3).is_none() && found.take_preloaded(4).is_some());
    assert!(found.chunks(3).map(Result::unwrap).eq(written[2].clone()));
}

/// A file system without `O_DIRECT` refuses in the same way as one that is given an unaligned read.
#[test]
fn a_direct_read_that_is_refused_is_made_in_the_ordinary_way() {
    let mut machine = Machine::new();
    let (disk, bytes) = (RealDisk::existing(&machine.directory).unwrap(), machine.items(&[50_000]).remove(0));
    let (file, mut read) = (disk.create("file").unwrap(), vec![0; 40_000]);
    file.write_at(0, &bytes).and_then(|()| file.salvage_direct(1, &mut read)).unwrap();
    assert!(read == bytes[1..40_001] && file.salvage_direct(12_288, &mut read).is_err());
}
