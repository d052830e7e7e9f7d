//! RESP, the Redis wire format, in versions 2 and 3.
//!
//! A node reads with a [`RequestParser`] and replies through a [`Writer`]. A client sends with [`encode_request`], and
//! reads either a whole [`Reply`] or, without allocating, one [`Token`] at a time. Both parsers take untrusted input,
//! so both check every length before using it.

mod inline;
mod reply;
mod request;
mod skip;
mod writer;

pub use reply::{Reply, Token, Tokens};
pub use request::{Args, Limits, Request, RequestParser};
pub use skip::Skipped;
pub use writer::{Allowance, Overflow, Protocol, Writer, encode_request};

/// The stream is not RESP, or exceeds a limit. The next message cannot be located after this error, so close the
/// connection, unless the request can be [skipped](RequestParser::abandon).
///
/// The messages match those of Redis. A node prefixes them with `ERR `.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProtocolError {
    /// An array's length is not a number, or is too large.
    #[error("Protocol error: invalid multibulk length")]
    ArrayLength,
    /// A string's length is not a number, is too large, or does not match the string.
    #[error("Protocol error: invalid bulk length")]
    BulkLength,
    /// A request holds something other than strings.
    #[error("Protocol error: expected '$', got '{}'", .0.escape_ascii())]
    ExpectedBulk(u8),
    /// An inline request is longer than [`Limits::inline_bytes`].
    #[error("Protocol error: too big inline request")]
    InlineTooBig,
    /// An inline request has an unclosed quote, or no space after a closing quote.
    #[error("Protocol error: unbalanced quotes in request")]
    UnbalancedQuotes,
    /// A request is longer than [`Limits::request_bytes`]. The field is that limit.
    #[error("Protocol error: invalid bulk length: a request may take at most {0} bytes")]
    RequestTooBig(u32),
    /// A reply has an unknown type, or is malformed for its type.
    #[error("Protocol error: malformed reply")]
    MalformedReply,
    /// A reply is nested more deeply than any reply that a node sends.
    #[error("Protocol error: reply nested too deeply")]
    TooDeep,
}

/// Why parsing stopped before the end of a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stop {
    /// More bytes may complete the message.
    Incomplete,
    /// The message is invalid, whatever follows.
    Invalid(ProtocolError),
}

impl Stop {
    /// Converts a parser's result for a read loop: an incomplete message becomes `None`.
    #[inline]
    pub fn wait_if_incomplete<T>(parsed: Result<T, Self>) -> Result<Option<T>, ProtocolError> {
        match parsed {
            Ok(message) => Ok(Some(message)),
            Err(Self::Incomplete) => Ok(None),
            Err(Self::Invalid(error)) => Err(error),
        }
    }
}

impl From<ProtocolError> for Stop {
    fn from(error: ProtocolError) -> Self {
        Self::Invalid(error)
    }
}

/// The most digits in an `i64`. Any number with this many digits fits in a `u64`.
const MAX_DIGITS: usize = 19;

/// Parses the number that runs from `at` to the end of the line. Returns the number, and the offset of the next line.
#[inline(always)]
fn number_line(input: &[u8], at: usize, invalid: ProtocolError) -> Result<(i64, usize), Stop> {
    let negative = input.get(at) == Some(&b'-');
    let start = at + usize::from(negative);
    let (mut magnitude, mut end) = (0u64, start);
    loop {
        match *input.get(end).ok_or(Stop::Incomplete)? {
            digit @ b'0'..=b'9' if end - start < MAX_DIGITS => magnitude = magnitude * 10 + u64::from(digit - b'0'),
            b'\r' if end > start => break,
            _ => return Err(invalid.into()),
        }
        end += 1;
    }
    let number = if negative { 0i64.checked_sub_unsigned(magnitude) } else { magnitude.try_into().ok() };
    Ok((number.ok_or(invalid)?, line_end(input, end, invalid)?))
}

/// Expects CRLF at `at`. Returns the offset of the next line.
#[inline(always)]
fn line_end(input: &[u8], at: usize, invalid: ProtocolError) -> Result<usize, Stop> {
    match input.get(at..at + 2) {
        Some(b"\r\n") => Ok(at + 2),
        Some(_) => Err(invalid.into()),
        None => Err(Stop::Incomplete),
    }
}
