//! Parsing a stream of bytes into requests. Used by nodes.

use std::ops::{Index, Range};

use memchr::memchr;

use super::{ProtocolError, Skipped, Stop, inline, line_end, number_line};
use crate::{MAX_CHUNK_REQUEST_BYTES, MAX_REQUEST_BYTES};

/// The parser keeps capacity for this many arguments, and frees the excess after a longer request.
const ARGS_KEPT: usize = 1024;
/// How the command line begins the requests that may carry a chunk of keys, and the words that name their commands.
const WITH_CHUNKS: [(&[u8], &[&[u8]]); 3] = [
    (b"*4\r\n$10\r\nED.ARCHIVE\r\n", &[b"ED.ARCHIVE", b"LOAD"]),
    (b"*3\r\n$7\r\nED.INIT\r\n", &[b"ED.INIT"]),
    (b"*3\r\n$10\r\nED.RECOVER\r\n", &[b"ED.RECOVER"]),
];

/// The limits on one request. The store checks the sizes of keys and values.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// The most bytes, framing included.
    pub request_bytes: u32,
    /// The most arguments in an array, counting the command's name.
    pub args: u32,
    /// The most bytes in an inline request: a line of words, as typed into `telnet`.
    pub inline_bytes: u32,
}

impl Default for Limits {
    fn default() -> Self {
        Self { request_bytes: MAX_REQUEST_BYTES as u32, args: 1 << 20, inline_bytes: 64 << 10 }
    }
}

/// One request, borrowed from the read buffer.
#[derive(Clone, Copy, Debug)]
pub struct Request<'a> {
    /// The command's name and then its arguments. A blank line or an empty array has none, and gets no reply.
    pub args: Args<'a>,
    /// The request's raw bytes. Drop this many bytes from the buffer before parsing again.
    pub wire: &'a [u8],
}

/// A view of a request's arguments, cheap to copy.
#[derive(Clone, Copy, Debug)]
pub struct Args<'a> {
    bytes: &'a [u8],
    spans: &'a [Range<u32>],
}

impl<'a> Args<'a> {
    /// The number of arguments.
    #[inline]
    pub fn len(self) -> usize {
        self.spans.len()
    }

    /// Whether there are no arguments.
    #[inline]
    pub fn is_empty(self) -> bool {
        self.spans.is_empty()
    }

    /// The argument at `position`.
    #[inline]
    pub fn get(self, position: usize) -> Option<&'a [u8]> {
        self.spans.get(position).map(|span| self.cut(span))
    }

    /// All arguments but the first `count`.
    #[inline]
    pub fn skip(self, count: usize) -> Self {
        Self { spans: self.spans.get(count..).unwrap_or_default(), ..self }
    }

    /// Iterates over the arguments.
    #[inline]
    pub fn iter(self) -> impl ExactSizeIterator<Item = &'a [u8]> + DoubleEndedIterator + Clone {
        self.spans.iter().map(move |span| self.cut(span))
    }

    #[inline]
    fn cut(self, span: &Range<u32>) -> &'a [u8] {
        &self.bytes[span.start as usize..span.end as usize]
    }
}

impl Index<usize> for Args<'_> {
    type Output = [u8];

    #[inline]
    fn index(&self, position: usize) -> &[u8] {
        self.cut(&self.spans[position])
    }
}

/// Parses one connection's requests, without copying or allocating.
///
/// The parser keeps its position in a request that is still arriving, so a large request is scanned only once.
#[derive(Debug, Default)]
pub struct RequestParser {
    limits: Limits,
    /// How many bytes of the current request are parsed; 0 between requests.
    parsed: usize,
    /// How many arguments the current array announced.
    announced: usize,
    /// The byte range of each argument: in the input, or in `unquoted` for an inline request.
    spans: Vec<Range<u32>>,
    unquoted: Vec<u8>,
}

impl RequestParser {
    /// A parser that rejects requests that exceed `limits`.
    pub fn new(limits: Limits) -> Self {
        Self { limits, ..Self::default() }
    }

    /// Sets a node's limit on bytes for the request at the start of `input`, by whether it may carry a chunk of keys, and its
    /// sender `may_run` its command.
    pub fn fit_limit_to(&mut self, input: &[u8], may_run: impl Fn(&[&[u8]]) -> bool) {
        let has_chunk = WITH_CHUNKS.iter().any(|(start, words)| input.starts_with(start) && may_run(words));
        self.limits.request_bytes = if has_chunk { MAX_CHUNK_REQUEST_BYTES } else { MAX_REQUEST_BYTES } as u32;
    }

    /// Parses the request at the start of `input`.
    ///
    /// After `None`, call again with the same bytes followed by more; the bytes may have moved in memory. After a
    /// complete request, the parser keeps no position: pass the bytes that follow the request, or pass the same request
    /// again to retry it later.
    #[inline]
    pub fn parse<'a>(&'a mut self, input: &'a [u8]) -> Result<Option<Request<'a>>, ProtocolError> {
        let Some(&first) = input.first() else { return Ok(None) };
        let is_array = first == b'*';
        let outcome = if is_array { self.parse_array(input) } else { self.parse_inline(input) };
        if Stop::wait_if_incomplete(outcome)?.is_none() {
            return Ok(None);
        }
        let wire = &input[..std::mem::take(&mut self.parsed)];
        let bytes = if is_array { wire } else { &self.unquoted };
        Ok(Some(Request { args: Args { bytes, spans: &self.spans }, wire }))
    }

    /// Gives each argument of the request at the start of `input` to `take`, and returns the input after the request. This
    /// keeps no position, so it can run ahead of the requests that have been answered.
    ///
    /// Returns `None`, perhaps after some arguments, unless the parser is between requests, and `input` starts with a
    /// whole and valid array of at most `most_args`. Then call [`Self::parse`], which also says what is wrong.
    #[inline(always)]
    pub fn parse_whole<'a>(
        &self,
        input: &'a [u8],
        most_args: usize,
        mut take: impl FnMut(&'a [u8]),
    ) -> Option<&'a [u8]> {
        let (count, mut rest) = length_line(b'*', input)?;
        if count as usize > most_args || count > self.limits.args || !self.is_between_requests() {
            return None;
        }
        for _ in 0..count {
            let (len, after) = length_line(b'$', rest)?;
            let (line, after) = after.split_at_checked(len as usize + 2)?;
            take(line.strip_suffix(b"\r\n")?);
            rest = after;
        }
        (input.len() - rest.len() <= self.limits.request_bytes as usize).then_some(rest)
    }

    /// Call after [`Self::parse`] has failed with `error`. If the request may only be too large, returns how many of its
    /// bytes have been parsed, and what reads the rest. The parser is then ready for the next request.
    pub fn abandon(&mut self, error: ProtocolError) -> Option<(usize, Skipped)> {
        let args = match error {
            ProtocolError::ArrayLength => None,
            ProtocolError::RequestTooBig(_) => Some(self.announced - self.spans.len()),
            _ => return None,
        };
        self.forget_args();
        Some((std::mem::take(&mut self.parsed), Skipped::new(args)))
    }

    /// The heap memory that the parser holds, in bytes.
    #[inline]
    pub fn memory(&self) -> usize {
        self.spans.capacity() * size_of::<Range<u32>>() + self.unquoted.capacity()
    }

    /// Whether no request is partly parsed.
    #[inline]
    pub fn is_between_requests(&self) -> bool {
        self.parsed == 0
    }

    /// Frees the parser's memory, unless a request is partly parsed.
    pub fn shrink(&mut self) {
        if self.is_between_requests() {
            *self = Self::new(self.limits);
        }
    }

    #[inline]
    fn parse_array(&mut self, input: &[u8]) -> Result<(), Stop> {
        if self.parsed == 0 {
            let (count, next) = number_line(input, 1, ProtocolError::ArrayLength)?;
            if count > self.limits.args.into() {
                return Err(ProtocolError::ArrayLength.into());
            }
            self.forget_args();
            (self.announced, self.parsed) = (count.max(0) as usize, next);
        }
        while self.spans.len() < self.announced {
            self.parse_bulk(input)?;
        }
        Ok(())
    }

    #[inline(always)]
    fn parse_bulk(&mut self, input: &[u8]) -> Result<(), Stop> {
        match *input.get(self.parsed).ok_or(Stop::Incomplete)? {
            b'$' => {}
            other => return Err(ProtocolError::ExpectedBulk(other).into()),
        }
        let (len, start) = number_line(input, self.parsed + 1, ProtocolError::BulkLength)?;
        let end = start as u64 + u64::try_from(len).map_err(|_| ProtocolError::BulkLength)?;
        // Reject on the announced length, before any of the argument has to be buffered.
        if end + 2 > self.limits.request_bytes.into() {
            return Err(ProtocolError::RequestTooBig(self.limits.request_bytes).into());
        }
        self.parsed = line_end(input, end as usize, ProtocolError::BulkLength)?;
        self.spans.push(start as u32..end as u32);
        Ok(())
    }

    #[cold]
    fn parse_inline(&mut self, input: &[u8]) -> Result<(), Stop> {
        let limit = self.limits.inline_bytes.min(self.limits.request_bytes) as usize;
        let allowed = &input[..input.len().min(limit)];
        let Some(newline) = memchr(b'\n', &allowed[self.parsed..]) else {
            self.parsed = allowed.len();
            return Err(if allowed.len() == limit { ProtocolError::InlineTooBig.into() } else { Stop::Incomplete });
        };
        self.parsed += newline + 1;
        self.forget_args();
        self.unquoted.clear();
        Ok(inline::split(&input[..self.parsed], &mut self.unquoted, &mut self.spans)?)
    }

    #[inline]
    fn forget_args(&mut self) {
        self.spans.clear();
        self.spans.shrink_to(ARGS_KEPT);
    }
}

/// The length after `kind` at the start of `input`, and the input after that line. Nearly all lengths are short.
#[inline(always)]
fn length_line(kind: u8, input: &[u8]) -> Option<(u32, &[u8])> {
    if let Some(line) = input.first_chunk::<6>().filter(|line| line[0] == kind) {
        let mut len = 0;
        for at in 1..4 {
            let digit @ 0..10 = u32::from(line[at]).wrapping_sub(b'0'.into()) else { break };
            len = 10 * len + digit;
            if line[at + 1..at + 3] == *b"\r\n" {
                return Some((len, &input[at + 3..]));
            }
        }
    }
    any_length_line(kind, input).map(|(len, next)| (len, &input[next..]))
}

#[cold]
fn any_length_line(kind: u8, input: &[u8]) -> Option<(u32, usize)> {
    let (len, next) = number_line(input, 1, ProtocolError::BulkLength).ok().filter(|_| input[0] == kind)?;
    Some((len.try_into().ok()?, next))
}
