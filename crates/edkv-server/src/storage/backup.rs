//! The format of a backup file: the keys of one shard at one moment. The file holds no log and no membership, so it can
//! seed a new cluster of any shape.
//!
//! `MAGIC` is followed by a frame with the oldest cluster version that can hold the keys, which is the same in every
//! release. The rest is a [file of keys](edkv_core::backup::key_file), whose head is a [`Label`]. Its trailer has the
//! first and the last slot of the shard. Files of 0.1.0 have no trailer.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Write};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

pub use edkv_core::backup::Label;
use edkv_core::backup::key_file::{KeyReader, KeyWriter, damage, fill, read_frame};
use edkv_core::framing;
use edkv_core::replica::Export;
use edkv_log::{RealDisk, TempFile};
use edkv_wire::{SLOTS, Version};

/// The file extension of backups.
pub const EXTENSION: &str = "backup";
const MAGIC: &[u8; 8] = b"edkv-bak";

/// Writes a backup file, which appears under its name only when complete and flushed.
pub struct Writer {
    keys: KeyWriter,
    partial: Partial,
    key_bytes: u64,
    version: Version,
}

/// Removes a partial file when dropped, since that could keep the disk full.
struct Partial {
    directory: RealDisk,
    temp_file: TempFile,
}

impl Writer {
    /// Begins the file `name` in `directory`.
    pub fn create(directory: &Path, name: &str, label: Label) -> io::Result<Self> {
        let partial = Partial { directory: RealDisk::existing(directory)?, temp_file: TempFile::new(name) };
        let keys = KeyWriter::create(&partial.directory, name, start(Version::FIRST), label)?;
        Ok(Self { keys, partial, key_bytes: 0, version: Version::FIRST })
    }

    /// Adds one chunk of a snapshot, unless it is empty.
    pub fn write(&mut self, chunk: Vec<u8>) -> io::Result<()> {
        if chunk.is_empty() {
            return Ok(());
        }
        self.key_bytes += chunk.len() as u64;
        self.version = self.version.max(edkv_store::version_of(&chunk).map_err(io::Error::other)?);
        self.keys.write(chunk)
    }

    /// Ends the file with the `slots` whose keys it has, if those are known. Flushes the file, and gives it its name.
    /// Returns the size of the chunks.
    pub fn finish(self, slots: Option<RangeInclusive<u16>>) -> io::Result<u64> {
        self.keys.file().write_at(0, &start(self.version))?;
        self.keys.finish_with(slots.map(RangeInclusive::into_inner), &self.partial.directory).map(|()| self.key_bytes)
    }
}

impl Drop for Partial {
    fn drop(&mut self) {
        self.temp_file.discard(&self.directory);
    }
}

/// A file's first bytes. Their length is fixed, so that they can be rewritten once the version is known.
fn start(version: Version) -> Vec<u8> {
    let mut bytes = MAGIC.to_vec();
    framing::encode(&version.0.to_le_bytes(), &mut bytes);
    bytes
}

/// Makes the finished file at `path` ask for `version` at least.
pub fn raise_version(path: &Path, version: Version) -> io::Result<()> {
    if Reader::open(path)?.version() >= version {
        return Ok(());
    }
    let mut file = File::options().write(true).open(path)?;
    file.write_all(&start(version)).and_then(|()| file.sync_data())
}

/// Writes `export` to a file in `directory`, and returns the path. The file is named after its receipt, so it never
/// replaces a backup of another state.
///
/// The replica may have had a split that `cluster` has forgotten, and that the number of `shards` leaves out.
pub(crate) fn save(
    mut export: Export,
    cluster: &edkv_cluster::Placement,
    shards: u32,
    directory: &Path,
) -> io::Result<PathBuf> {
    let Export { as_of, split, .. } = export;
    let shards = shards.max(split.map_or(as_of.shard, |split| split.child) + 1);
    let unsplit = || cluster.slots_at_start_of(as_of.shard, edkv_cluster::ClusterId(export.history));
    let slots = split.map(|split| split.slots_of(as_of.shard)).or_else(unsplit);
    let name = format!("{as_of}.{EXTENSION}");
    let unix_ms = crate::clock::now().unix_ms;
    let mut writer = Writer::create(
        directory,
        &name,
        Label { cluster: cluster.name.clone(), cluster_id: cluster.first_id(), shards, as_of, unix_ms },
    )?;
    let mut chunk = Vec::new();
    let mut chunks = std::iter::from_fn(|| export.keys.next_chunk(&mut chunk).then(|| std::mem::take(&mut chunk)));
    chunks.try_for_each(|chunk| writer.write(chunk))?;
    writer.finish(slots)?;
    Ok(directory.join(name))
}

/// The backup files in `directory`, in the order of their names.
pub fn list(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let mut files = fs::read_dir(directory)?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
    // Copying can add hidden files, such as macOS's `._NAME` beside each `NAME`.
    let is_hidden = |file: &Path| file.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(b"."));
    files.retain(|file| file.extension().is_some_and(|extension| extension == EXTENSION) && !is_hidden(file));
    files.sort();
    Ok(files)
}

/// Reads a backup file, and verifies its checksums.
pub struct Reader<R = BufReader<File>> {
    keys: KeyReader<R, Label>,
    version: Version,
    slots: Option<RangeInclusive<u16>>,
}

impl Reader {
    /// Opens the file at `path`.
    pub fn open(path: &Path) -> io::Result<Self> {
        Self::new(BufReader::new(File::open(path)?))
    }
}

impl<R: BufRead> Reader<R> {
    fn new(mut input: R) -> io::Result<Self> {
        let mut magic = [0; MAGIC.len()];
        fill(&mut input, &mut magic)?;
        if magic != *MAGIC {
            return Err(damage("it is not a backup"));
        }
        let version = Version(u32::from_le_bytes(read_frame(&mut input)?));
        version.check().map_err(|why| io::Error::new(io::ErrorKind::Unsupported, why))?;
        Ok(Self { keys: KeyReader::new(input)?, version, slots: None })
    }

    /// The oldest cluster version that can hold the backup's keys.
    pub fn version(&self) -> Version {
        self.version
    }

    /// The backup's header.
    pub fn label(&self) -> &Label {
        &self.keys.head
    }

    /// The next chunk of keys. `None` means that the file has ended, and was complete.
    pub fn next_chunk(&mut self) -> io::Result<Option<Vec<u8>>> {
        let chunk = self.keys.next_chunk()?;
        if chunk.is_none() {
            self.slots = self.keys.trailer()?.map(|(first, last)| first..=last);
        }
        match &self.slots {
            Some(slots) if slots.is_empty() || *slots.end() >= SLOTS => Err(damage("it names slots that do not exist")),
            _ => Ok(chunk),
        }
    }

    /// The slots whose keys the file has, if it names them. Ask once it has ended.
    pub fn slots(&self) -> Option<RangeInclusive<u16>> {
        self.slots.clone()
    }
}

#[cfg(test)]
mod tests {
    use edkv_cluster::ClusterId;
    use edkv_wire::Receipt;

    use super::*;

    fn read_all(bytes: &[u8]) -> io::Result<(Label, Vec<Vec<u8>>)> {
        let mut reader = Reader::new(bytes)?;
        let chunks = std::iter::from_fn(|| reader.next_chunk().transpose()).collect::<Result<_, _>>()?;
        Ok((reader.label().clone(), chunks))
    }

    #[test]
    fn a_file_reads_back_whole_or_not_at_all() -> io::Result<()> {
        let directory = tempfile::tempdir()?;
        let path = directory.path().join("one.backup");
        let as_of = Receipt { history: 7, shard: 1, epoch: 2, index: 3 };
        let label = Label { cluster: "kestrel".into(), cluster_id: ClusterId(9), shards: 4, as_of, unix_ms: 5 };
        let chunks = vec![b"\0\x01a\0\x05first".to_vec(), b"\0\x01b\0\x06second".to_vec()];
        let mut writer = Writer::create(directory.path(), "one.backup", label.clone())?;
        chunks.iter().try_for_each(|chunk| writer.write(chunk.clone()))?;
        assert!(list(directory.path())?.is_empty());
        writer.finish(None)?;

        let bytes = fs::read(&path)?;
        assert_eq!(read_all(&bytes)?, (label, chunks));
        for place in 0..bytes.len() {
            let mut flipped = bytes.clone();
            flipped[place] ^= 0x10;
            assert!(read_all(&flipped).is_err() && read_all(&bytes[..place]).is_err(), "at byte {place}");
        }
        Ok(())
    }

    #[test]
    fn the_slots_follow_the_bytes_that_an_earlier_release_reads_and_never_come_out_wrong() -> io::Result<()> {
        let directory = tempfile::tempdir()?;
        let as_of = Receipt { history: 7, shard: 1, epoch: 2, index: 3 };
        let label = Label { cluster: "kestrel".into(), cluster_id: ClusterId(9), shards: 4, as_of, unix_ms: 5 };
        let write = |slots| {
            Writer::create(directory.path(), "one.backup", label.clone())?.finish(slots)?;
            fs::read(directory.path().join("one.backup"))
        };
        let read = |bytes: &[u8]| Reader::new(bytes).and_then(|mut it| it.next_chunk().map(|_| it.slots()));
        let (plain, named) = (write(None)?, write(Some(300..=4_095))?);
        assert!(named.starts_with(&plain));
        assert_eq!((read(&plain)?, read(&named)?), (None, Some(300..=4_095)));
        for place in plain.len()..named.len() {
            let mut flipped = named.clone();
            flipped[place] ^= 0x10;
            assert!(read(&flipped).is_err() && (place == plain.len() || read(&named[..place]).is_err()), "at {place}");
        }
        assert!(read(&write(Some(0..=SLOTS))?).is_err());
        Ok(())
    }
}
