//! A file of one shard's keys. Backups and the seeds of recoveries are both such files, each with a head of its own.
//!
//! The file is a series of [`framing`] frames: the head, chunks of keys, and an end. The end counts the chunks, so a
//! truncated file is detected. Damage is an error of the kind `InvalidData`.
//!
//! A *trailer* may follow the end. It holds what the head has no room for, since 0.1.0 reads nothing beyond the end.

use std::io::{self, Read};

use edkv_log::{Disk, File, TempFile};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::framing::{self, BadFrame, HEADER_BYTES, Header};

/// Twice the largest entry.
const MAX_BODY_BYTES: usize = 2 * edkv_store::MAX_EFFECT_BYTES;

/// The order of the variants is part of the format on disk.
#[derive(Serialize, Deserialize)]
enum Frame<H> {
    Head(H),
    Keys(#[serde(with = "serde_bytes")] Vec<u8>),
    End { chunks: u64 },
}

/// Writes a file of keys, which appears under its name only when it is complete and flushed.
pub struct KeyWriter {
    temp_file: TempFile,
    file: Box<dyn File>,
    length: u64,
    chunks: u64,
}

impl KeyWriter {
    /// Begins the file `name` with the bytes of `preamble`, and then `head`.
    pub fn create(disk: &dyn Disk, name: &str, preamble: Vec<u8>, head: impl Serialize) -> io::Result<Self> {
        let temp_file = TempFile::new(name);
        let mut writer = Self { file: temp_file.create(disk)?, temp_file, length: 0, chunks: 0 };
        writer.put(preamble, &Frame::Head(head)).map(|()| writer)
    }

    /// The unfinished file.
    pub fn file(&self) -> &dyn File {
        &*self.file
    }

    /// Adds a chunk of keys.
    pub fn write(&mut self, chunk: Vec<u8>) -> io::Result<()> {
        self.chunks += 1;
        self.put(Vec::new(), &Frame::<()>::Keys(chunk))
    }

    /// Ends the file, and makes it durable in place of any other of its name.
    pub fn finish(self, disk: &dyn Disk) -> io::Result<()> {
        self.finish_with(None::<()>, disk)
    }

    /// Like [`Self::finish`], with a `trailer`.
    pub fn finish_with(mut self, trailer: Option<impl Serialize>, disk: &dyn Disk) -> io::Result<()> {
        self.put(Vec::new(), &Frame::<()>::End { chunks: self.chunks })?;
        trailer.map_or(Ok(()), |trailer| self.put(Vec::new(), &trailer))?;
        self.temp_file.publish(disk, &*self.file)
    }

    /// Appends `bytes`, and then `frame`.
    fn put(&mut self, mut bytes: Vec<u8>, frame: &impl Serialize) -> io::Result<()> {
        framing::encode(frame, &mut bytes);
        self.file.write_at(self.length, &bytes)?;
        self.length += bytes.len() as u64;
        Ok(())
    }
}

/// Reads a file of keys, and verifies its checksums.
pub struct KeyReader<R, H> {
    /// What the file says of its keys.
    pub head: H,
    input: R,
    chunks: u64,
}

impl<R: Read, H: DeserializeOwned> KeyReader<R, H> {
    /// Reads the head. `input` must be past any preamble.
    pub fn new(mut input: R) -> io::Result<Self> {
        let Frame::Head(head) = read_frame(&mut input)? else { return Err(damage("it has no label")) };
        Ok(Self { head, input, chunks: 0 })
    }

    /// The next chunk of keys. `None` means that the file has ended, and was complete.
    pub fn next_chunk(&mut self) -> io::Result<Option<Vec<u8>>> {
        match read_frame::<Frame<H>>(&mut self.input)? {
            Frame::Keys(chunk) => {
                self.chunks += 1;
                Ok(Some(chunk))
            }
            Frame::End { chunks } if chunks == self.chunks => Ok(None),
            _ => Err(damage("some of it is missing")),
        }
    }

    /// The trailer, if there is one. Call this once, after the last chunk.
    pub fn trailer<T: DeserializeOwned>(&mut self) -> io::Result<Option<T>>
    where
        R: io::BufRead,
    {
        if self.input.fill_buf()?.is_empty() { Ok(None) } else { read_frame(&mut self.input).map(Some) }
    }
}

/// Reads and verifies one frame of a file. A sound frame that this build cannot decode is `Unsupported`.
pub fn read_frame<T: DeserializeOwned>(input: &mut impl Read) -> io::Result<T> {
    let damaged = |bad: BadFrame| match bad {
        BadFrame::Undecodable(_) => io::Error::new(io::ErrorKind::Unsupported, bad),
        _ => damage(format!("it is damaged: {bad}")),
    };
    let mut header = [0; HEADER_BYTES];
    fill(input, &mut header)?;
    let header = Header::decode(header, MAX_BODY_BYTES).map_err(damaged)?;
    let mut body = vec![0; header.body_bytes];
    fill(input, &mut body)?;
    header.decode_body(&body).map_err(damaged)
}

/// Like [`Read::read_exact`], but an early end is damage.
pub fn fill(input: &mut impl Read, bytes: &mut [u8]) -> io::Result<()> {
    input.read_exact(bytes).map_err(|error| match error.kind() {
        io::ErrorKind::UnexpectedEof => damage("it is cut short"),
        _ => error,
    })
}

/// The error for a file that is damaged.
pub fn damage(why: impl ToString) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, why.to_string())
}
