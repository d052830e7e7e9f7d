//! RESP, the Redis wire format, in versions 2 and 3.
//!
//! A node reads with a [`RequestParser`] and answers through a [`Writer`]. A client does the opposite: it sends what
//! [`encode_request`] makes, and reads either a whole [`Reply`] or, without allocating, one [`Token`] at a time.
//! Both parsers face strangers, so neither trusts a length that it has not checked.

mod inline;
mod reply;
mod request;
mod writer;

pub use reply::{Reply, Token, Tokens};
pub use request::{Args, Limits, Request, RequestParser};
pub use writer::{Allowance, Overflow, Protocol, Writer, encode_request};

/// The stream is not RESP, or exceeds a limit. There is no finding the next message after this: close the connection.
///
/// The texts are those of Redis. A node sends them after `ERR `.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProtocolError {
    /// An array's length is not a number, or is too large.
    #[error("Protocol error: invalid multibulk length")]
    ArrayLength,
    /// A string's length is not a number, is too large, or is not where the string ends.
    #[error("Protocol error: invalid bulk length")]
    BulkLength,
    /// A request holds something other than strings.
    #[error("Protocol error: expected '$', got '{}'", .0.escape_ascii())]
    ExpectedBulk(u8),
    /// An inline request is longer than [`Limits::inline_bytes`].
    #[error("Protocol error: too big inline request")]
    InlineTooBig,
    /// An inline request leaves a quote open, or goes on straight after one.
    #[error("Protocol error: unbalanced quotes in request")]
    UnbalancedQuotes,
    /// A request is longer than [`Limits::request_bytes`], which is given.
    #[error("Protocol error: invalid bulk length: a request may take at most {0} bytes")]
    RequestTooBig(u32),
    /// A reply is of no known type, or does not look like one of its type.
    #[error("Protocol error: malformed reply")]
    MalformedReply,
    /// A reply nests deeper than any that a node sends.
    #[error("Protocol error: reply nested too deeply")]
    TooDeep,
}

/// Why parsing stopped short of a whole message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stop {
    /// More bytes may complete it.
    Incomplete,
    /// No bytes can.
    Invalid(ProtocolError),
}

impl Stop {
    /// The form in which a read loop wants a parser's result: `None` until the message is whole.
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

/// No `i64` has more digits, and as many always fit a `u64`.
const MAX_DIGITS: usize = 19;

/// Reads the number that starts at `at` and ends its line. Returns it, and where the next line starts.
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

/// Expects a line to end at `at`. Returns where the next one starts.
#[inline(always)]
fn line_end(input: &[u8], at: usize, invalid: ProtocolError) -> Result<usize, Stop> {
    match input.get(at..at + 2) {
        Some(b"\r\n") => Ok(at + 2),
        Some(_) => Err(invalid.into()),
        None => Err(Stop::Incomplete),
    }
}
