//! Loading checkpoints while a start verifies them, and keeping the log, so that each file is read only once.

use std::any::Any;
use std::io::ErrorKind;

use crate::checkpoint::{Files, Reader};
use crate::disk::Disk;
use crate::read_ahead::{self, ReadAhead};
use crate::{Base, Error, Group, Result};

/// See [`Chunks::increment_start`].
const FIRST_CHUNKS: usize = 2;

/// Whatever the host has made of a checkpoint.
pub type Preloaded = Box<dyn Any + Send>;

/// A host that builds its groups' states during [`open_with`](crate::open_with).
pub trait Preload: Sync {
    /// The most checkpoints to load side by side.
    fn threads(&self) -> usize;

    /// Whether `bytes` more of the log may stay in memory, until the [`Recovered`](crate::Recovered) is dropped. Otherwise the
    /// replay reads each of their records again.
    fn may_keep(&self, _bytes: u64) -> bool {
        false
    }

    /// Whether to [load](Self::load) `group`'s checkpoint now. If not, it stays in the page cache for the replay.
    fn wants(&self, _group: Group) -> bool {
        true
    }

    /// Builds a state from the chunks of a checkpoint, or declines to. Each chunk has verified. If the file is damaged, the
    /// chunks end early, and the state is dropped. Otherwise [`Recovered`](crate::Recovered::take_preloaded) has it.
    fn load(&self, group: Group, chunks: &mut Chunks) -> Option<Preloaded>;
}

/// The chunks of a checkpoint that is being verified.
pub struct Chunks<'a, 'b> {
    reader: Result<Reader>,
    base: Base,
    increment_start: Vec<Vec<u8>>,
    buffer: &'a mut Vec<u8>,
    ahead: Option<ReadAhead<'b>>,
}

impl Chunks<'_, '_> {
    /// The file that the first chunks are of.
    pub fn base(&self) -> Base {
        self.base
    }

    /// The first few chunks of the base's increment, if any. They have verified, and will come again in their turn.
    pub fn increment_start(&self) -> &[Vec<u8>] {
        &self.increment_start
    }

    /// The next chunk, if there is one and it verifies.
    pub fn next_chunk(&mut self) -> Option<&[u8]> {
        match self.reader.as_mut().ok()?.next_chunk(self.buffer, self.ahead.as_mut()) {
            Ok(is_found) => is_found.then_some(self.buffer),
            Err(error) => {
                self.reader = Err(error);
                None
            }
        }
    }
}

/// What reading a whole checkpoint has shown.
pub(crate) enum Verified {
    Sound(Option<Preloaded>),
    /// With a description of the damage.
    Damaged(String),
}

pub(crate) fn verify(
    disk: &dyn Disk,
    (group, files): (Group, Files),
    host: Option<&dyn Preload>,
    (buffer, buffers): &mut (Vec<u8>, read_ahead::Buffers),
) -> Result<Verified> {
    let (reader, host) = (Reader::open(disk, group, files), host.filter(|host| host.wants(group)));
    let wanted = host.and(reader.as_ref().ok());
    let increment_start = wanted.into_iter().flat_map(Reader::increment).take(FIRST_CHUNKS).collect();
    let parts = wanted.map(Reader::parts).unwrap_or_default();
    let (loaded, reader) = read_ahead::of(&parts, buffers, |ahead| {
        let mut chunks = Chunks { reader, base: Base(files.base), increment_start, buffer, ahead };
        let loaded = host.and_then(|host| host.load(group, &mut chunks));
        while chunks.next_chunk().is_some() {}
        (loaded, chunks.reader)
    });
    match reader {
        Ok(reader) => Ok(Verified::Sound(loaded.inspect(|_| reader.evict()))),
        Err(damage @ Error::Damaged(_)) => Ok(Verified::Damaged(damage.to_string())),
        Err(Error::Io(error)) if error.kind() == ErrorKind::NotFound => {
            let missing = files.iter().find(|file| disk.open(&file.name(group).to_string()).is_err());
            Ok(Verified::Damaged(format!("{} is missing", missing.unwrap_or(files.base).name(group))))
        }
        Err(error) => Err(error),
    }
}
