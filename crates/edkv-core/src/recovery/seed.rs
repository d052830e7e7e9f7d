//! Seeds: the first snapshot of a recovery's history, kept in a file until the placement opens that history.
//!
//! A seed is inert. It changes no replica, so a run of `edkv recover` can be given up at any step, and the next run finds
//! the closed history as it was.
//!
//! The file `seed-GROUP` is a [file of keys](crate::backup::key_file), as a backup is.

use std::io::{self, Read};
use std::ops::RangeInclusive;

use ed_raft::{Config, HistoryId, NodeId, Stored, Term};
use edkv_cluster::ClusterId;
use edkv_log::{Disk, File, TempFile};
use edkv_store::Store;
use serde::{Deserialize, Serialize};

use crate::backup::key_file::{KeyReader, KeyWriter, damage};

const PREFIX: &str = "seed-";

/// What a new history begins with, apart from its keys. Every seeded node gets the same.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seed {
    /// The history.
    pub history: ClusterId,
    /// Later than every term of the group that the command heard of, because gossip and clients follow the later epoch.
    pub term: Term,
    /// All the voters. Each node that is seeded has the incarnation of its disk, and counts as verified for as long as the
    /// disk keeps that incarnation. So the seeded nodes serve without the rest.
    pub voters: Vec<(NodeId, Option<u64>)>,
}

/// The head of a seed's file: the seed, and the last known loss of data of the disk that stores it.
type Head = (Seed, Option<u64>);

impl Seed {
    /// The incarnation of the disk for which the seed admits `node`.
    pub(super) fn admitted(&self, node: NodeId) -> Option<u64> {
        self.voters.iter().find(|(voter, _)| *voter == node)?.1
    }
}

/// Writes a seed's file, which appears under its name only when it is complete and flushed.
pub struct SeedWriter(KeyWriter);

impl SeedWriter {
    /// Begins the seed of `group`, on a disk whose last known loss of data is `loss`.
    pub fn create(disk: &dyn Disk, group: u32, seed: &Seed, loss: Option<u64>) -> io::Result<Self> {
        KeyWriter::create(disk, &name_of(group), Vec::new(), (seed, loss)).map(Self)
    }

    /// Adds a chunk of keys. Each is flushed, so that the log's flushes never wait behind much.
    pub fn write(&mut self, chunk: Vec<u8>) -> io::Result<()> {
        self.0.write(chunk)?;
        self.0.file().sync()
    }

    /// Makes the seed durable, in place of any earlier seed of the group.
    pub fn finish(self, disk: &dyn Disk) -> io::Result<()> {
        self.0.finish(disk)
    }
}

/// Reads a seed's file. Damage is an error of the kind `InvalidData`.
pub struct SeedReader {
    keys: KeyReader<Cursor, Head>,
    slots: Option<RangeInclusive<u16>>,
}

struct Cursor {
    file: Box<dyn File>,
    offset: u64,
}

impl SeedReader {
    /// Opens the seed of `group`, if the disk has one.
    pub fn open(disk: &dyn Disk, group: u32) -> io::Result<Option<Self>> {
        let cursor = match disk.open(&name_of(group)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            opened => Cursor { file: opened?, offset: 0 },
        };
        Ok(Some(Self { keys: KeyReader::new(cursor).map_err(unsupported_as_damage)?, slots: None }))
    }

    /// Leaves out the keys of other slots. The seed may be from before a split.
    pub(crate) fn within(self, slots: RangeInclusive<u16>) -> Self {
        Self { slots: Some(slots).filter(|_| !mutant::on("seed-with-both-halves")), ..self }
    }

    /// The history that the seed begins.
    pub fn history(&self) -> ClusterId {
        self.keys.head.0.history
    }

    /// Loads the keys into the empty `store`, and returns the protocol's state for `node`.
    pub(crate) fn load(mut self, node: NodeId, config: &Config, store: &mut Store) -> io::Result<Stored> {
        while let Some(chunk) = self.keys.next_chunk().map_err(unsupported_as_damage)? {
            store.load_chunk(&chunk).map_err(damage)?;
        }
        self.slots.into_iter().for_each(|slots| store.keep_slots(slots));
        let (Seed { history, term, voters }, loss) = self.keys.head;
        Ok(Stored::seeded(HistoryId(history.0), term, &voters, node, loss, config.lease))
    }
}

impl Read for Cursor {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        let length = self.file.size()?.saturating_sub(self.offset).min(bytes.len() as u64) as usize;
        self.file.read_at(self.offset, &mut bytes[..length])?;
        self.offset += length as u64;
        Ok(length)
    }
}

/// Deletes the seed of `group`, and any unfinished one, durably.
pub fn remove_seed(disk: &dyn Disk, group: u32) -> io::Result<()> {
    TempFile::new(&name_of(group)).discard(disk);
    match disk.remove(&name_of(group)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        removed => removed.and_then(|()| disk.sync()),
    }
}

/// The groups that have a seed on `disk`, finished or not.
pub(super) fn seeded_groups(disk: &dyn Disk) -> io::Result<Vec<u32>> {
    let group_of = |name: &String| name.strip_prefix(PREFIX)?.split('.').next()?.parse().ok();
    Ok(disk.list()?.iter().filter_map(group_of).collect())
}

fn name_of(group: u32) -> String {
    format!("{PREFIX}{group}")
}

/// A seed has no version, so a frame that cannot be decoded is damaged.
fn unsupported_as_damage(error: io::Error) -> io::Error {
    if error.kind() == io::ErrorKind::Unsupported { damage(error) } else { error }
}

#[cfg(test)]
mod tests {
    use edkv_log::MemDisk;

    use super::*;

    #[test]
    fn a_seed_reads_back_whole_or_not_at_all() -> io::Result<()> {
        let disk = MemDisk::new();
        let seed = Seed { history: ClusterId(7), term: Term(3), voters: vec![(NodeId(0), Some(5)), (NodeId(1), None)] };
        let mut writer = SeedWriter::create(&disk, 2, &seed, None)?;
        writer.write(b"\0\x01a\0\x05first".to_vec())?;
        writer.write(b"\0\x01b\0\x06second".to_vec())?;
        assert!(SeedReader::open(&disk, 2)?.is_none(), "an unfinished seed counts");
        writer.finish(&disk)?;

        let keys_in = |bytes: &[u8]| {
            disk.put_file("seed-2", bytes.to_vec());
            let mut store = Store::new(0);
            SeedReader::open(&disk, 2)?.unwrap().load(NodeId(0), &Config::default(), &mut store)?;
            io::Result::Ok(store.len())
        };
        let bytes = disk.files()["seed-2"].clone();
        assert_eq!(keys_in(&bytes)?, 2);
        for place in 0..bytes.len() {
            let mut flipped = bytes.clone();
            flipped[place] ^= 0x10;
            for damaged in [&flipped, &bytes[..place]] {
                assert_eq!(keys_in(damaged).unwrap_err().kind(), io::ErrorKind::InvalidData, "at byte {place}");
            }
        }
        Ok(())
    }
}
