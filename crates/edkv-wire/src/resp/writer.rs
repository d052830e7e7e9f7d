//! Encoding replies and requests.

use std::fmt::Display;
use std::io::Write;

use crate::Receipt;

/// The version of RESP that a connection speaks. It is 2 until `HELLO 3`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Protocol {
    /// Maps and sets are sent as arrays, and there are two kinds of nil.
    #[default]
    Resp2,
    /// Maps, sets, nil and verbatim text have types of their own.
    Resp3,
}

/// A buffer of replies. Callers say what they mean, and it picks the encoding that the connection speaks.
#[derive(Clone, Debug, Default)]
pub struct Writer {
    bytes: Vec<u8>,
    protocol: Protocol,
}

impl Writer {
    /// An empty buffer.
    pub fn new(protocol: Protocol) -> Self {
        Self { bytes: Vec::new(), protocol }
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

    /// An error. `text` starts with its kind, such as `ERR`.
    pub fn error(&mut self, text: impl Display) {
        self.line(b'-', text);
    }

    /// An integer.
    #[inline]
    pub fn int(&mut self, number: i64) {
        number_line(&mut self.bytes, b':', number);
    }

    /// A string of any bytes.
    #[inline]
    pub fn bulk(&mut self, bytes: impl AsRef<[u8]>) {
        bulk(&mut self.bytes, b'$', bytes.as_ref());
    }

    /// A receipt, as a string.
    #[inline]
    pub fn receipt(&mut self, receipt: Receipt) {
        self.bulk(receipt.text().as_bytes());
    }

    /// Text meant for people, such as the reply to `INFO`.
    pub fn verbatim(&mut self, text: &str) {
        match self.protocol {
            Protocol::Resp2 => self.bulk(text),
            Protocol::Resp3 => bulk(&mut self.bytes, b'=', format!("txt:{text}").as_bytes()),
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
        length_line(&mut self.bytes, b'*', len);
    }

    /// The start of a map. Write `len` pairs of key and value next.
    pub fn map(&mut self, len: usize) {
        let (kind, len) = self.choose((b'*', 2 * len), (b'%', len));
        length_line(&mut self.bytes, kind, len);
    }

    /// The start of a set. Write `len` replies next.
    pub fn set(&mut self, len: usize) {
        let kind = self.choose(b'*', b'~');
        length_line(&mut self.bytes, kind, len);
    }

    /// Bytes that are already RESP.
    #[inline]
    pub fn raw(&mut self, encoded: &[u8]) {
        self.bytes.extend_from_slice(encoded);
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

    /// Takes back everything written since the length was `len`.
    #[inline]
    pub fn truncate(&mut self, len: usize) {
        self.bytes.truncate(len);
    }

    /// Takes back everything, and keeps the memory.
    #[inline]
    pub fn clear(&mut self) {
        self.bytes.clear();
    }

    /// What is written.
    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// What is written, without a copy.
    pub fn into_bytes(self) -> Vec<u8> {
        self.bytes
    }

    #[inline]
    fn choose<T>(&self, resp2: T, resp3: T) -> T {
        match self.protocol {
            Protocol::Resp2 => resp2,
            Protocol::Resp3 => resp3,
        }
    }

    /// Errors quote what clients sent, so a line break in one must not be able to forge a reply.
    fn line(&mut self, kind: u8, text: impl Display) {
        self.bytes.push(kind);
        let start = self.bytes.len();
        write!(self.bytes, "{text}").expect("a Vec takes every byte");
        self.bytes[start..].iter_mut().filter(|byte| matches!(byte, b'\r' | b'\n')).for_each(|byte| *byte = b' ');
        self.raw(b"\r\n");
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

/// Nearly all lengths are short, and a copy of a fixed size is much cheaper than a call to `memcpy`.
#[inline]
fn length_line(out: &mut Vec<u8>, kind: u8, len: usize) {
    let digit = |value: usize| b'0' + value as u8;
    match len {
        0..10 => out.extend_from_slice(&[kind, digit(len), b'\r', b'\n']),
        10..100 => out.extend_from_slice(&[kind, digit(len / 10), digit(len % 10), b'\r', b'\n']),
        _ => number_line(out, kind, len as i64),
    }
}

#[inline]
fn number_line(out: &mut Vec<u8>, kind: u8, number: i64) {
    out.push(kind);
    out.extend_from_slice(itoa::Buffer::new().format(number).as_bytes());
    out.extend_from_slice(b"\r\n");
}
