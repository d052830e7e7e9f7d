//! What the fuzzers of edkv-log share: a small, real data directory to damage, and the checks that must hold
//! afterwards.
//!
//! Half of the inputs are *forged*: the checksums are recomputed after the damage, so that the damage reaches the
//! parsers.

#![allow(dead_code, reason = "some fuzzers edit directories of their own")]

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use edkv_log::{Batch, Error, FreshnessMarker, Group, Log, MemDisk, Options, Owner, Recovered, Result, open};

type State = BTreeMap<Group, Vec<Vec<u8>>>;

/// Edits to files. Each gives the file, the offset, how many bytes to remove, and the bytes to insert.
pub type Edits = Vec<(u8, u16, u8, Vec<u8>)>;

/// A directory, its marker and its state: without sectors, and with.
static HEALTHY: LazyLock<[(MemDisk, MemDisk, State); 2]> = LazyLock::new(|| [None, Some(32)].map(healthy));

fn healthy(sector_bytes: Option<u16>) -> (MemDisk, MemDisk, State) {
    let (disk, tmpfs, mut state) = (MemDisk::new(), MemDisk::new(), State::new());
    disk.set_sector_bytes(sector_bytes);
    let (mut log, _) = start(&disk, &tmpfs, 1).unwrap();
    for step in 0..15 {
        let (group, mut batch) = (Group::from(step % 3), Batch::new());
        let items = state.entry(group).or_default();
        if step % 7 == 6 {
            let mut writer = log.checkpoints().create(group, 1).unwrap();
            items.iter().for_each(|item| writer.write(item).unwrap());
            batch.begin_checkpoint(group, 1);
            batch.finish_checkpoint(group, 1, writer.finish().unwrap());
        }
        // Group 0 took its base at step 6, when it had two items.
        if let (12, Some(base)) = (step, log.base(group)) {
            let mut writer = log.checkpoints().create_increment(group, 2, base).unwrap();
            items[2..].iter().for_each(|item| writer.write(item).unwrap());
            batch.begin_checkpoint(group, 2);
            batch.finish_increment(group, 2, writer.finish().unwrap(), base);
        }
        items.push(vec![step; step.into()]);
        batch.record(group, |bytes| bytes.extend(&items[items.len() - 1]));
        batch.begin_checkpoint(9, step.into());
        if step % 4 == 3 {
            batch.forget(9);
        }
        log.write([&batch]).unwrap();
        log.maintenance().into_iter().for_each(|maintenance| maintenance.run().unwrap());
    }
    (disk, tmpfs, state)
}

/// Edits the files whose names start with `prefix`, and forges them if asked.
pub fn edit(disk: &MemDisk, prefix: &str, edits: &Edits, forge: Option<fn(&str, &mut [u8])>) {
    let mut files: Vec<_> = disk.files().into_iter().filter(|(name, _)| name.starts_with(prefix)).collect();
    for (file, at, removed, added) in edits {
        let file = usize::from(*file) % files.len();
        let bytes = &mut files[file].1;
        let at = usize::from(*at) % (bytes.len() + 1);
        bytes.splice(at..bytes.len().min(at + usize::from(*removed)), added.iter().copied());
    }
    for (name, mut bytes) in files {
        forge.into_iter().for_each(|forge| forge(&name, &mut bytes));
        disk.put_file(&name, bytes);
    }
}

/// [Edits](edit) a healthy directory, and opens it twice.
pub fn check(prefix: &str, edits: &Edits, forge: Option<fn(&str, &mut [u8])>) {
    // No forger knows of sectors.
    let (disk, tmpfs, healthy) = &HEALTHY[usize::from(forge.is_none() && edits.len().is_multiple_of(2))];
    let (disk, tmpfs) = (disk.copy(), tmpfs.copy());
    edit(&disk, prefix, edits, forge);

    let (mut log, first) = match start(&disk, &tmpfs, 2) {
        Err(Error::NewerFormat(_) | Error::UnknownEntry(_)) if forge.is_some() => return,
        started => started.unwrap(),
    };
    let mut state = replay(&first);
    if forge.is_none() {
        assert!(state.iter().all(|(group, items)| healthy[group].starts_with(items)), "damage was served");
        assert!(state == *healthy || first.loss.is_some(), "a loss was not reported");
    }

    // Whatever the recovery kept, the directory must now be healthy.
    let mut batch = Batch::new();
    batch.record(0, |bytes| bytes.push(0xff));
    state.entry(0).or_default().push(vec![0xff]);
    log.write([&batch]).unwrap();
    log.checkpoints_due();
    log.maintenance().into_iter().for_each(|maintenance| maintenance.run().unwrap());
    disk.power_loss(0);
    let (_, second) = start(&disk, &tmpfs, 3).unwrap();
    assert_eq!((replay(&second), second.incarnation), (state, first.incarnation), "{}", second.finding);
}

/// Recomputes the checksum of the header at the start of `file`, and returns where the header ends.
pub fn forge_file_header(file: &mut [u8]) -> Option<usize> {
    let end = 16 + read_u32(file, 12)?;
    let checksum = crc32fast::hash(file.get(..end)?);
    file.get_mut(end..end + 4)?.copy_from_slice(&checksum.to_le_bytes());
    Some(end + 4)
}

pub fn read_u32(file: &[u8], at: usize) -> Option<usize> {
    Some(u32::from_le_bytes(*file.get(at..)?.first_chunk()?) as usize)
}

fn start(disk: &MemDisk, tmpfs: &MemDisk, entropy: u64) -> Result<(Log, Recovered)> {
    let (owner, options) =
        (Owner { cluster: "fuzz".into(), node: 0 }, Options { segment_bytes: 300, min_log_bytes: 900 });
    open(Arc::new(disk.clone()), FreshnessMarker::on(tmpfs), &owner, options, entropy)
}

fn replay(recovered: &Recovered) -> State {
    let items = |group| recovered.chunks(group).chain(recovered.records(group)).map(Result::unwrap);
    recovered.groups().map(|group| (group, items(group).collect())).collect()
}
