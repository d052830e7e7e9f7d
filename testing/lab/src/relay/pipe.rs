//! One direction of a connection: the bytes that have left the sender and not yet reached the receiver.

use std::collections::VecDeque;
use std::io::{ErrorKind, IoSlice, Read, Write};
use std::net::Shutdown;
use std::time::{Duration, Instant};

use bytes::{Buf, Bytes};
use mio::net::TcpStream;

use crate::network::Conditions;

/// The most that a flowing pipe holds: a gigabyte a second for 4 ms. Like TCP's window, this limits throughput over a
/// longer delay.
const MAX_FLOWING_BYTES: usize = 4 << 20;

/// The most that a pipe holds while partitioned, congested or not being read. Beyond this, the sender's writes block.
const MAX_STALLED_BYTES: usize = 64 << 10;

/// A congested pipe reads in small pieces, so that bytes are delivered evenly and not in bursts.
const CONGESTED_READ_BYTES: usize = 4 << 10;

const MAX_CHUNKS_PER_WRITE: usize = 64;

/// How long an oversized write stalls its connection before the connection breaks.
const BREAKS_AFTER: Duration = Duration::from_secs(2);

/// The result of one read. As with `read`, an empty chunk means the end of the stream.
struct Chunk {
    sent: Instant,
    bytes: Bytes,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Sender {
    Quiet,
    Readable,
    /// The sender has closed, and no further event will come, so the socket must be read to the end.
    Closing,
    Closed,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Receiver {
    Writable,
    Full,
    /// The receiver has been sent the end of the stream, or has disconnected.
    Finished,
}

pub(super) struct Pipe {
    pub(super) conditions: Conditions,
    chunks: VecDeque<Chunk>,
    held_bytes: usize,
    /// A congested pipe delivers nothing more until this time.
    busy_until: Instant,
    sender: Sender,
    receiver: Receiver,
}

impl Pipe {
    /// A new pipe, which is partitioned until its conditions are set.
    pub(super) fn new() -> Self {
        Self {
            conditions: Conditions { is_partitioned: true, ..Conditions::default() },
            chunks: VecDeque::new(),
            held_bytes: 0,
            busy_until: Instant::now(),
            sender: Sender::Quiet,
            receiver: Receiver::Writable,
        }
    }

    pub(super) fn note_sender_readable(&mut self, has_closed: bool) {
        if matches!(self.sender, Sender::Quiet | Sender::Readable) {
            self.sender = if has_closed { Sender::Closing } else { Sender::Readable };
        }
    }

    pub(super) fn note_receiver_writable(&mut self) {
        if self.receiver == Receiver::Full {
            self.receiver = Receiver::Writable;
        }
    }

    pub(super) fn held(&self) -> impl Iterator<Item = u8> {
        self.chunks.iter().flat_map(|chunk| chunk.bytes.iter().copied())
    }

    pub(super) fn sender_has_closed(&self) -> bool {
        self.sender == Sender::Closed
    }

    pub(super) fn is_finished(&self) -> bool {
        self.receiver == Receiver::Finished
    }

    /// When the pipe next has work to do, unless an event comes first.
    pub(super) fn next_turn(&self) -> Option<Instant> {
        if self.can_receive() { Some(Instant::now()) } else { self.first_due() }
    }

    /// Reads once, if the sender is readable and the pipe has room.
    pub(super) fn receive(&mut self, mut sender: &TcpStream, scratch: &mut [u8]) {
        if !self.can_receive() {
            return;
        }
        let scratch = if self.is_congested() { &mut scratch[..CONGESTED_READ_BYTES] } else { scratch };
        let length = match sender.read(scratch) {
            Ok(length) => length,
            Err(error) if error.kind() == ErrorKind::WouldBlock => return self.sender = Sender::Quiet,
            Err(_) => 0,
        };
        if length == 0 {
            self.sender = Sender::Closed;
        } else if length < scratch.len() && self.sender == Sender::Readable {
            // A short read means that the socket is empty, which saves another system call.
            self.sender = Sender::Quiet;
        }
        self.held_bytes += length;
        // Read the clock after the bytes, or bytes that arrived in between would be delivered early.
        self.chunks.push_back(Chunk { sent: Instant::now(), bytes: Bytes::copy_from_slice(&scratch[..length]) });
    }

    /// Reads all that the pipe has room for, without waiting for an event.
    pub(super) fn receive_all(&mut self, sender: &TcpStream, scratch: &mut [u8]) {
        self.note_sender_readable(true);
        while self.can_receive() {
            self.receive(sender, scratch);
        }
    }

    /// Writes once, if something is due.
    pub(super) fn deliver(&mut self, mut receiver: &TcpStream) {
        if self.conditions.is_partitioned && self.sender == Sender::Closed {
            // The sender has closed and cannot retransmit, so the partition loses these bytes. The stream ends early,
            // but has no gap.
            self.chunks.retain(|chunk| chunk.bytes.is_empty());
            self.held_bytes = 0;
        }
        let now = Instant::now();
        if self.first_due().is_none_or(|due| due > now) {
            return;
        }
        if self.chunks[0].bytes.is_empty() || self.is_too_large(&self.chunks[0]) {
            // This fails only if the receiver has already disconnected.
            let _ = receiver.shutdown(Shutdown::Write);
            return self.receiver = Receiver::Finished;
        }
        let most = if self.is_congested() { 1 } else { MAX_CHUNKS_PER_WRITE };
        let due = self.chunks.iter().take(most).take_while(|chunk| chunk.sent + self.conditions.delay <= now);
        let due = due.take_while(|chunk| !self.is_too_large(chunk));
        let slices: Vec<IoSlice> = due.map(|chunk| IoSlice::new(&chunk.bytes)).collect();
        match receiver.write_vectored(&slices) {
            Ok(length) => self.note_delivered(length, now),
            Err(error) if error.kind() == ErrorKind::WouldBlock => self.receiver = Receiver::Full,
            Err(_) => self.receiver = Receiver::Finished,
        }
    }

    fn note_delivered(&mut self, mut length: usize, now: Instant) {
        self.held_bytes -= length;
        if let Some(rate) = self.conditions.bytes_per_second {
            self.busy_until = now + Duration::from_secs_f64(length as f64 / rate.max(1) as f64);
        }
        while length > 0 {
            let first = &mut self.chunks[0].bytes;
            let taken = length.min(first.len());
            first.advance(taken);
            length -= taken;
            if first.is_empty() {
                self.chunks.pop_front();
            }
        }
    }

    fn first_due(&self) -> Option<Instant> {
        let first = self.chunks.front().filter(|_| self.is_moving())?;
        let arrives = first.sent + if self.is_too_large(first) { BREAKS_AFTER } else { self.conditions.delay };
        Some(if self.is_congested() { arrives.max(self.busy_until) } else { arrives })
    }

    fn is_too_large(&self, chunk: &Chunk) -> bool {
        self.conditions.largest_write.is_some_and(|largest| chunk.bytes.len() > largest)
    }

    fn can_receive(&self) -> bool {
        let bound = if self.is_moving() && !self.is_congested() { MAX_FLOWING_BYTES } else { MAX_STALLED_BYTES };
        matches!(self.sender, Sender::Readable | Sender::Closing) && self.held_bytes < bound
    }

    fn is_moving(&self) -> bool {
        !self.conditions.is_partitioned && self.receiver == Receiver::Writable
    }

    fn is_congested(&self) -> bool {
        self.conditions.bytes_per_second.is_some()
    }
}
