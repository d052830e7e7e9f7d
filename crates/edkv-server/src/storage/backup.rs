//! The format of a backup file: the keys of one shard at one moment. The file holds no log and no membership, so it can
//! seed a new cluster of any shape.
//!
//! `MAGIC` is followed by [`framing`] frames. The first holds the oldest cluster version that can hold the keys, and is
//! the same in every release. The last frame counts the chunks, so a truncated file is detected.

use std::fs::{self, File};
use std::io::{self, BufReader, Read, Write};
use std::path::{Path, PathBuf};

use edkv_cluster::ClusterId;
use edkv_core::framing::{self, BadFrame, HEADER_BYTES, Header};
use edkv_core::replica::Export;
use edkv_log::{RealDisk, TempFile};
use edkv_wire::{Receipt, Version};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// The file extension of backups.
pub const EXTENSION: &str = "backup";
/// Twice the largest entry.
const MAX_BODY_BYTES: usize = 2 * edkv_store::MAX_EFFECT_BYTES;
const MAGIC: &[u8; 8] = b"edkv-bak";

/// The header of a backup: which cluster, shard and moment it is from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    /// The cluster's name.
    pub cluster: String,
    /// The cluster's id.
    pub cluster_id: ClusterId,
    /// The cluster's number of shards, which determines the keys that belong to this shard.
    pub shards: u32,
    /// The shard, and the last log entry that the keys reflect.
    pub as_of: Receipt,
    /// When writing began.
    pub unix_ms: u64,
}

/// The order of the variants is part of the format on disk.
#[derive(Serialize, Deserialize)]
enum Frame {
    Label(Label),
    Keys(#[serde(with = "serde_bytes")] Vec<u8>),
    End { chunks: u64 },
}

/// Writes a backup file, which appears under its name only when complete and flushed.
pub struct Writer {
    directory: RealDisk,
    temp_file: TempFile,
    file: Box<dyn edkv_log::File>,
    length: u64,
    chunks: u64,
    key_bytes: u64,
    version: Version,
}

impl Writer {
    /// Begins the file `name` in `directory`.
    pub fn create(directory: &Path, name: &str, label: Label) -> io::Result<Self> {
        let (directory, temp_file) = (RealDisk::existing(directory)?, TempFile::new(name));
        let mut writer = Self {
            file: temp_file.create(&directory)?,
            directory,
            temp_file,
            length: 0,
            chunks: 0,
            key_bytes: 0,
            version: Version::FIRST,
        };
        writer.put(start(writer.version), &Frame::Label(label))?;
        Ok(writer)
    }

    /// Adds one chunk of a snapshot, unless it is empty.
    pub fn write(&mut self, chunk: Vec<u8>) -> io::Result<()> {
        if chunk.is_empty() {
            return Ok(());
        }
        self.key_bytes += chunk.len() as u64;
        self.version = self.version.max(edkv_store::version_of(&chunk).map_err(io::Error::other)?);
        self.chunks += 1;
        self.put(Vec::new(), &Frame::Keys(chunk))
    }

    /// Writes the last frame, flushes the file, and gives it its name. Returns the size of the chunks.
    pub fn finish(mut self) -> io::Result<u64> {
        self.put(Vec::new(), &Frame::End { chunks: self.chunks })?;
        self.file.write_at(0, &start(self.version))?;
        self.temp_file.publish(&self.directory, &*self.file).map(|()| self.key_bytes)
    }

    /// Appends `bytes`, and then `frame`.
    fn put(&mut self, mut bytes: Vec<u8>, frame: &Frame) -> io::Result<()> {
        framing::encode(frame, &mut bytes);
        self.file.write_at(self.length, &bytes)?;
        self.length += bytes.len() as u64;
        Ok(())
    }
}

impl Drop for Writer {
    /// Removes a partial file, which could keep the disk full.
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
pub(crate) fn save(
    mut export: Export,
    cluster: &edkv_cluster::Placement,
    shards: u32,
    directory: &Path,
) -> io::Result<PathBuf> {
    let Export { as_of, .. } = export;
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
    writer.finish()?;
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
    input: R,
    version: Version,
    label: Label,
    chunks: u64,
}

impl Reader {
    /// Opens the file at `path`.
    pub fn open(path: &Path) -> io::Result<Self> {
        Self::new(BufReader::new(File::open(path)?))
    }
}

impl<R: Read> Reader<R> {
    fn new(mut input: R) -> io::Result<Self> {
        let mut magic = [0; MAGIC.len()];
        fill(&mut input, &mut magic)?;
        if magic != *MAGIC {
            return Err(damage("it is not a backup"));
        }
        let version = Version(u32::from_le_bytes(read_frame(&mut input)?));
        version.check().map_err(|why| io::Error::new(io::ErrorKind::Unsupported, why))?;
        let Frame::Label(label) = read_frame(&mut input)? else { return Err(damage("it has no label")) };
        Ok(Self { input, version, label, chunks: 0 })
    }

    /// The oldest cluster version that can hold the backup's keys.
    pub fn version(&self) -> Version {
        self.version
    }

    /// The backup's header.
    pub fn label(&self) -> &Label {
        &self.label
    }

    /// The next chunk of keys. `None` means that the file has ended, and was complete.
    pub fn next_chunk(&mut self) -> io::Result<Option<Vec<u8>>> {
        match read_frame(&mut self.input)? {
            Frame::Keys(chunk) => {
                self.chunks += 1;
                Ok(Some(chunk))
            }
            Frame::End { chunks } if chunks == self.chunks => Ok(None),
            _ => Err(damage("some of it is missing")),
        }
    }
}

/// Reads and verifies one [`framing`] frame of a file.
pub fn read_frame<T: DeserializeOwned>(input: &mut impl Read) -> io::Result<T> {
    let damaged = |bad: BadFrame| match bad {
        BadFrame::Undecodable(_) => io::Error::new(io::ErrorKind::Unsupported, bad),
        _ => damage(&format!("it is damaged: {bad}")),
    };
    let mut header = [0; HEADER_BYTES];
    fill(input, &mut header)?;
    let header = Header::decode(header, MAX_BODY_BYTES).map_err(damaged)?;
    let mut body = vec![0; header.body_bytes];
    fill(input, &mut body)?;
    header.decode_body(&body).map_err(damaged)
}

fn fill(input: &mut impl Read, bytes: &mut [u8]) -> io::Result<()> {
    input.read_exact(bytes).map_err(|error| match error.kind() {
        io::ErrorKind::UnexpectedEof => damage("it is cut short"),
        _ => error,
    })
}

fn damage(words: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, words)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_all(bytes: &[u8]) -> io::Result<(Label, Vec<Vec<u8>>)> {
        let mut reader = Reader::new(bytes)?;
        let chunks = std::iter::from_fn(|| reader.next_chunk().transpose()).collect::<Result<_, _>>()?;
        Ok((reader.label, chunks))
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
        writer.finish()?;

        let bytes = fs::read(&path)?;
        assert_eq!(read_all(&bytes)?, (label, chunks));
        for place in 0..bytes.len() {
            let mut flipped = bytes.clone();
            flipped[place] ^= 0x10;
            assert!(read_all(&flipped).is_err() && read_all(&bytes[..place]).is_err(), "at byte {place}");
        }
        Ok(())
    }
}
