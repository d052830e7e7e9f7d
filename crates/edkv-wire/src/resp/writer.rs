//! Encoding replies and requests.

use std::fmt::{Debug, Display};
use std::io::Write;
use std::sync::Arc;

use crate::{FeedId, MAX_REPLY_BYTES, Receipt};

/// A writer grows to this size without asking its [`Allowance`].
const FREE_BYTES: usize = 16 << 10;
/// The longest line that holds a number.
const NUMBER_LINE_BYTES: usize = 23;
/// Enough for most status and error lines.
const USUAL_LINE_BYTES: usize = 128;

/// The memory budget that a [`Writer`] asks before it grows.
pub trait Allowance: Debug + Send + Sync {
    /// Whether the writer may take `bytes` more.
    fn grant(&self, bytes: usize) -> bool;
}

/// Why a [`Writer`] dropped some output. The `Display` text is an error reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Overflow {
    /// The buffer would have exceeded [`MAX_REPLY_BYTES`].
    #[error("ERR the reply exceeds maximum allowed size ({MAX_REPLY_BYTES} bytes)")]
    TooLong,
    /// The writer's [`Allowance`] refused more memory.
    #[error("OOM the node has no memory for a reply of this size")]
    NoMemory,
}

/// The version of RESP that a connection uses: 2 until the client sends `HELLO 3`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Protocol {
    /// Maps and sets are sent as arrays, and there are two kinds of nil.
    #[default]
    Resp2,
    /// Maps, sets, nil and verbatim text have types of their own.
    Resp3,
}

/// A buffer of replies, encoded in the connection's version of RESP.
///
/// The writer drops output that does not fit, so check [`Self::overflow`] before sending the buffer.
#[derive(Clone, Debug, Default)]
pub struct Writer {
    bytes: Vec<u8>,
    protocol: Protocol,
    allowance: Option<Arc<dyn Allowance>>,
    /// The offset at which output was first dropped, and the reason.
    overflow: Option<(usize, Overflow)>,
}

impl Writer {
    /// An empty buffer.
    pub fn new(protocol: Protocol) -> Self {
        Self { protocol, ..Self::default() }
    }

    /// An empty buffer that grows only as far as `allowance` permits.
    pub fn within(allowance: Arc<dyn Allowance>) -> Self {
        Self { allowance: Some(allowance), ..Self::default() }
    }

    /// An empty buffer with the same protocol and the same allowance.
    pub fn sibling(&self) -> Self {
        Self { protocol: self.protocol, allowance: self.allowance.clone(), ..Self::default() }
    }

    /// Why output was dropped, if any was. A [`Self::truncate`] to before that point clears the overflow.
    #[inline]
    pub fn overflow(&self) -> Option<Overflow> {
        self.overflow.map(|(_, why)| why)
    }

    /// The heap memory that the writer holds, in bytes.
    #[inline]
    pub fn memory(&self) -> usize {
        self.bytes.capacity()
    }

    /// Appends `other`'s bytes, and inherits any overflow of `other`.
    pub fn append(&mut self, other: &Self) {
        self.overflow = self.overflow.or(other.overflow().map(|why| (self.len(), why)));
        self.raw(&other.bytes);
    }

    /// Moves the bytes from offset `len` on to a new [sibling](Self::sibling).
    pub fn split_off(&mut self, len: usize) -> Self {
        let mut rest = self.sibling();
        rest.raw(&self.bytes[len..]);
        rest.overflow = rest.overflow.or(self.overflow.map(|(_, why)| (0, why)));
        self.truncate(len);
        rest
    }

    /// Drops the first `count` bytes, and frees all unused capacity.
    pub fn drop_front(&mut self, count: usize) {
        self.bytes = self.bytes[count..].to_vec();
    }

    /// The protocol of the replies written from now on.
    #[inline]
    pub fn protocol(&self) -> Protocol {
        self.protocol
    }

    /// Changes the protocol of the replies written from now on.
    #[inline]
    pub fn set_protocol(&mut self, protocol: Protocol) {
        self.protocol = protocol;
    }

    /// `+OK`.
    #[inline]
    pub fn ok(&mut self) {
        self.raw(b"+OK\r\n");
    }

    /// A status line.
    pub fn simple(&mut self, text: &str) {
        self.line(b'+', text);
    }

    /// `+QUEUED`.
    #[inline]
    pub fn queued(&mut self) {
        self.raw(b"+QUEUED\r\n");
    }

    /// An error. `text` starts with its kind, such as `ERR`.
    pub fn error(&mut self, text: impl Display) {
        self.line(b'-', text);
    }

    /// An integer.
    #[inline]
    pub fn int(&mut self, number: i64) {
        if self.make_room(NUMBER_LINE_BYTES) {
            match usize::try_from(number) {
                Ok(count) => length_line(&mut self.bytes, b':', count),
                Err(_) => number_line(&mut self.bytes, b':', number),
            }
        }
    }

    /// A string of any bytes.
    #[inline]
    pub fn bulk(&mut self, bytes: impl AsRef<[u8]>) {
        self.string(b'$', bytes.as_ref());
    }

    /// A floating-point number, already formatted. RESP2 has no such type, and gets a string.
    pub fn double(&mut self, text: &str) {
        match self.protocol {
            Protocol::Resp2 => self.bulk(text),
            Protocol::Resp3 => self.line(b',', text),
        }
    }

    /// A receipt, as a string.
    #[inline]
    pub fn receipt(&mut self, receipt: Receipt) {
        self.bulk(receipt.text().as_bytes());
    }

    /// A change's id, as a string.
    pub fn feed_id(&mut self, id: FeedId) {
        let (mut index, mut place) = (itoa::Buffer::new(), itoa::Buffer::new());
        let parts = [index.format(id.index), "-", place.format(id.place), "\r\n"];
        self.header(b'$', parts[0].len() + 1 + parts[2].len());
        parts.into_iter().for_each(|part| self.raw(part.as_bytes()));
    }

    /// Text meant for people, such as the reply to `INFO`.
    pub fn verbatim(&mut self, text: &str) {
        match self.protocol {
            Protocol::Resp2 => self.bulk(text),
            Protocol::Resp3 => self.string(b'=', format!("txt:{text}").as_bytes()),
        }
    }

    /// A missing string.
    #[inline]
    pub fn nil(&mut self) {
        self.raw(self.choose(b"$-1\r\n", b"_\r\n"));
    }

    /// A missing array.
    pub fn nil_array(&mut self) {
        self.raw(self.choose(b"*-1\r\n", b"_\r\n"));
    }

    /// The start of an array. Write `len` replies next.
    #[inline]
    pub fn array(&mut self, len: usize) {
        self.header(b'*', len);
    }

    /// The start of a map. Write `len` pairs of key and value next.
    pub fn map(&mut self, len: usize) {
        let (kind, len) = self.choose((b'*', 2 * len), (b'%', len));
        self.header(kind, len);
    }

    /// The start of a set. Write `len` replies next.
    pub fn set(&mut self, len: usize) {
        let kind = self.choose(b'*', b'~');
        self.header(kind, len);
    }

    /// The start of a push, which answers no request. RESP2 has no such type, and gets an array.
    pub fn push(&mut self, len: usize) {
        let kind = self.choose(b'*', b'>');
        self.header(kind, len);
    }

    /// Bytes that are already encoded as RESP.
    #[inline]
    pub fn raw(&mut self, encoded: &[u8]) {
        if self.make_room(encoded.len()) {
            self.bytes.extend_from_slice(encoded);
        }
    }

    /// How many bytes are written.
    #[inline]
    pub fn len(&self) -> usize {
        self.bytes.len()
    }

    /// Whether nothing is written.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    /// Drops the bytes from offset `len` on.
    #[inline]
    pub fn truncate(&mut self, len: usize) {
        self.bytes.truncate(len);
        self.overflow.take_if(|(at, _)| *at >= len);
    }

    /// Drops all the bytes, and keeps the capacity.
    #[inline]
    pub fn clear(&mut self) {
        self.truncate(0);
    }

    /// The encoded bytes.
    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// The encoded bytes, without a copy.
    pub fn into_bytes(self) -> Vec<u8> {
        self.bytes
    }

    #[inline]
    fn header(&mut self, kind: u8, len: usize) {
        if self.make_room(NUMBER_LINE_BYTES) {
            length_line(&mut self.bytes, kind, len);
        }
    }

    #[inline]
    fn string(&mut self, kind: u8, bytes: &[u8]) {
        if self.make_room(NUMBER_LINE_BYTES + bytes.len() + 2) {
            bulk(&mut self.bytes, kind, bytes);
        }
    }

    #[inline]
    fn make_room(&mut self, more: usize) -> bool {
        more <= self.bytes.capacity() - self.bytes.len() || self.grow(more)
    }

    /// Grows the buffer by at least half, with room after a large string for the short replies that usually follow.
    #[cold]
    fn grow(&mut self, more: usize) -> bool {
        let (len, capacity) = (self.bytes.len(), self.bytes.capacity());
        let wanted = (len + more + USUAL_LINE_BYTES).max(capacity + capacity / 2).min(MAX_REPLY_BYTES);
        let is_refused = |allowance: &Arc<dyn Allowance>| wanted > FREE_BYTES && !allowance.grant(wanted - capacity);
        if len + more > MAX_REPLY_BYTES {
            self.overflow.get_or_insert((len, Overflow::TooLong));
        } else if self.overflow.is_some() || self.allowance.as_ref().is_some_and(is_refused) {
            self.overflow.get_or_insert((len, Overflow::NoMemory));
        } else {
            self.bytes.reserve_exact(wanted - len);
        }
        self.overflow.is_none()
    }

    #[inline]
    fn choose<T>(&self, resp2: T, resp3: T) -> T {
        match self.protocol {
            Protocol::Resp2 => resp2,
            Protocol::Resp3 => resp3,
        }
    }

    /// Writes a status or error line. Line breaks become spaces: errors quote client input, which must not be able to
    /// forge a reply.
    fn line(&mut self, kind: u8, text: impl Display) {
        if !self.make_room(USUAL_LINE_BYTES) {
            return;
        }
        self.bytes.push(kind);
        let start = self.bytes.len();
        write!(self.bytes, "{text}").expect("a Vec takes every byte");
        self.bytes[start..].iter_mut().filter(|byte| matches!(byte, b'\r' | b'\n')).for_each(|byte| *byte = b' ');
        self.bytes.extend_from_slice(b"\r\n");
    }
}

/// Appends a request to `out`: a command's name, then its arguments.
#[inline]
pub fn encode_request(out: &mut Vec<u8>, args: &[impl AsRef<[u8]>]) {
    length_line(out, b'*', args.len());
    for arg in args {
        bulk(out, b'$', arg.as_ref());
    }
}

#[inline]
fn bulk(out: &mut Vec<u8>, kind: u8, bytes: &[u8]) {
    length_line(out, kind, bytes.len());
    out.extend_from_slice(bytes);
    out.extend_from_slice(b"\r\n");
}

/// Nearly all lengths have at most three digits, and a fixed-size copy is much cheaper than a call to `memcpy`.
#[inline(always)]
fn length_line(out: &mut Vec<u8>, kind: u8, len: usize) {
    let digit = |value: usize| b'0' + value as u8;
    match len {
        0..10 => out.extend_from_slice(&[kind, digit(len), b'\r', b'\n']),
        10..100 => out.extend_from_slice(&[kind, digit(len / 10), digit(len % 10), b'\r', b'\n']),
        100..1000 => {
            out.extend_from_slice(&[kind, digit(len / 100), digit(len / 10 % 10), digit(len % 10), b'\r', b'\n'])
        }
        _ => number_line(out, kind, len as i64),
    }
}

#[inline]
fn number_line(out: &mut Vec<u8>, kind: u8, number: i64) {
    out.push(kind);
    out.extend_from_slice(itoa::Buffer::new().format(number).as_bytes());
    out.extend_from_slice(b"\r\n");
}
