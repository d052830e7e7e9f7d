//! Reading files once, past the page cache, on a thread that stays ahead of whoever uses the bytes.
//!
//! The page cache would cost a fresh page and a copy for every 4 KiB. Without it the kernel reads nothing ahead, so this
//! module does.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};

use crate::aligned::{AlignedBuffer, MAX_BYTES};
use crate::disk::File;

/// Less than this does not repay a thread.
const LEAST_BYTES: u64 = 512 << 10;

/// Some bytes of a file.
pub(crate) type Part = (Arc<dyn File>, Range<u64>);

/// One is filled while the other is used. They serve many files in turn.
pub(crate) struct Buffers([AlignedBuffer; 2]);

impl Default for Buffers {
    fn default() -> Self {
        Self([AlignedBuffer::lasting(), AlignedBuffer::lasting()])
    }
}

/// The bytes of some [parts](Part), one part after another.
pub(crate) struct ReadAhead<'a> {
    /// Each buffer, and which of its bytes are wanted. There are only the two.
    filled: Receiver<io::Result<(&'a mut [u8], Range<usize>)>>,
    emptied: Sender<&'a mut [u8]>,
    buffer: &'a mut [u8],
    unread: Range<usize>,
}

/// Runs `work`, with the bytes of `parts` if those are worth reading ahead. Nothing else may use their files meanwhile.
pub(crate) fn of<T>(parts: &[Part], buffers: &mut Buffers, work: impl FnOnce(Option<ReadAhead>) -> T) -> T {
    let bytes: u64 = parts.iter().map(|(_, range)| range.end - range.start).sum();
    if bytes < LEAST_BYTES || parts.iter().any(|(file, _)| file.block_bytes() == 1) {
        return work(None);
    }
    let ((to_user, filled), (emptied, from_user)) = (channel(), channel());
    buffers.0.iter_mut().for_each(|buffer| _ = emptied.send(buffer.first(MAX_BYTES)));
    // It ends once `work` has dropped its ends of the channels.
    let fill = move || {
        for (file, range) in parts {
            let first_block = range.start - range.start % file.block_bytes() as u64;
            for place in (first_block..range.end).step_by(MAX_BYTES) {
                let buffer: &mut [u8] = from_user.recv().ok()?;
                let wanted = range.start.saturating_sub(place) as usize..MAX_BYTES.min((range.end - place) as usize);
                let read = file.salvage_direct(place, &mut buffer[..wanted.end]);
                to_user.send(read.map(|()| (buffer, wanted))).ok()?;
            }
        }
        Some(())
    };
    std::thread::scope(|scope| {
        let thread = std::thread::Builder::new().name("read-ahead".into()).spawn_scoped(scope, fill);
        work(thread.ok().map(|_| ReadAhead { filled, emptied, buffer: &mut [], unread: 0..0 }))
    })
}

impl ReadAhead<'_> {
    /// Replaces `bytes` with the next `length`. A bad sector [reads as noise](File::salvage_at). After an error, stop.
    pub(crate) fn read(&mut self, length: usize, bytes: &mut Vec<u8>) -> io::Result<()> {
        bytes.clear();
        bytes.reserve(length);
        while bytes.len() < length {
            if self.unread.is_empty() {
                if !self.buffer.is_empty() {
                    _ = self.emptied.send(std::mem::take(&mut self.buffer));
                }
                (self.buffer, self.unread) = self.filled.recv().or(Err(io::ErrorKind::UnexpectedEof))??;
            }
            let count = self.unread.len().min(length - bytes.len());
            bytes.extend_from_slice(&self.buffer[self.unread.start..][..count]);
            self.unread.start += count;
        }
        Ok(())
    }
}
