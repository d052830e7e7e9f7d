//! The id of a stream's entry, and the forms in which commands take it.

use std::fmt;

use edkv_wire::resp::Writer;
use serde::{Deserialize, Serialize};

use crate::commands::{Error, Result};

pub(super) const INVALID: Error = Error::reply("ERR Invalid stream ID specified as stream command argument");

/// The id of a stream's entry: usually the Unix millisecond in which it was added, and a count within that.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StreamId {
    pub(super) ms: u64,
    pub(super) sequence: u64,
}

impl StreamId {
    pub(super) const ZERO: Self = Self { ms: 0, sequence: 0 };
    pub(super) const MAX: Self = Self { ms: u64::MAX, sequence: u64::MAX };

    /// `ms-sequence`, or only `ms`.
    pub(super) fn parse(text: &[u8]) -> Result<Self> {
        Self::parse_or(text, 0)
    }

    fn parse_or(text: &[u8], sequence: u64) -> Result<Self> {
        let mut parts = text.splitn(2, |&byte| byte == b'-').map(number);
        Ok(Self { ms: parts.next().unwrap_or(Err(INVALID))?, sequence: parts.next().unwrap_or(Ok(sequence))? })
    }

    /// An id, or `-` or `+`. `sequence` completes an id that has only its time.
    pub(super) fn parse_edge(text: &[u8], sequence: u64) -> Result<Self> {
        match text {
            b"-" => Ok(Self::ZERO),
            b"+" => Ok(Self::MAX),
            _ => Self::parse_or(text, sequence),
        }
    }

    /// The first id of a range. After `(`, the id itself is left out.
    pub(super) fn parse_start(text: &[u8]) -> Result<Self> {
        let [b'(', id @ ..] = text else { return Self::parse_edge(text, 0) };
        Self::parse(id)?.next().ok_or(Error::reply("ERR invalid start ID for the interval"))
    }

    /// The last id of a range. After `(`, the id itself is left out.
    pub(super) fn parse_end(text: &[u8]) -> Result<Self> {
        let [b'(', id @ ..] = text else { return Self::parse_edge(text, u64::MAX) };
        let before = Self::parse_or(id, u64::MAX)?.to_number().checked_sub(1);
        before.map(Self::from_number).ok_or(Error::reply("ERR invalid end ID for the interval"))
    }

    pub(super) fn next(self) -> Option<Self> {
        self.to_number().checked_add(1).map(Self::from_number)
    }

    pub(super) fn to_number(self) -> u128 {
        u128::from(self.ms) << u64::BITS | u128::from(self.sequence)
    }

    pub(super) fn from_number(number: u128) -> Self {
        Self { ms: (number >> u64::BITS) as u64, sequence: number as u64 }
    }

    pub(crate) fn write(self, out: &mut Writer) {
        // The feed's ids have the same form.
        out.feed_id(edkv_wire::FeedId { index: self.ms, place: self.sequence });
    }
}

impl fmt::Display for StreamId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}-{}", self.ms, self.sequence)
    }
}

pub(super) fn number(text: &[u8]) -> Result<u64> {
    const LONGEST: usize = 127;
    // So few digits cannot overflow.
    if (1..=u64::MAX.ilog10() as usize).contains(&text.len()) && text.iter().all(u8::is_ascii_digit) {
        return Ok(text.iter().fold(0, |number, digit| number * 10 + u64::from(digit - b'0')));
    }
    (text.len() <= LONGEST).then(|| str::from_utf8(text).ok()?.parse().ok()).flatten().ok_or(INVALID)
}
