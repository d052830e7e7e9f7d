//! Passing over a request that is too large to keep, so that its connection can stay open.
//!
//! A library whose connection breaks sends its unanswered writes again, with the same large request among them. So
//! whatever Redis would read is read here too, and thrown away as it arrives.

use super::{ProtocolError, Stop, line_end, number_line};

/// Redis's own limits. Beyond them the stream is taken for nonsense.
const MOST_ARGS: i64 = i32::MAX as i64;
const MOST_ARG_BYTES: i64 = 512 << 20;

/// The unread part of a request that [was too large](super::RequestParser::abandon).
#[derive(Debug)]
pub struct Skipped {
    /// How many arguments have not begun, or `None` before the array's length.
    args: Option<usize>,
    /// How many bytes the current argument has left before its CRLF, or `None` between arguments.
    bytes: Option<usize>,
}

impl Skipped {
    pub(super) fn new(args: Option<usize>) -> Self {
        Self { args, bytes: None }
    }

    /// Moves `at` past the request's bytes in `input`, which need not be kept. Returns whether the request has ended.
    pub fn advance(&mut self, input: &[u8], at: &mut usize) -> Result<bool, ProtocolError> {
        while self.args != Some(0) || self.bytes.is_some() {
            if Stop::wait_if_incomplete(self.step(input, at))?.is_none() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn step(&mut self, input: &[u8], at: &mut usize) -> Result<(), Stop> {
        let length = |at: &mut usize, most, invalid| {
            let (length, next) = number_line(input, *at + 1, invalid)?;
            *at = next;
            if (0..=most).contains(&length) { Ok(length as usize) } else { Err(Stop::Invalid(invalid)) }
        };
        match (&mut self.args, &mut self.bytes) {
            (None, _) => self.args = Some(length(at, MOST_ARGS, ProtocolError::ArrayLength)?),
            (Some(args), None) => {
                if let Some(&other) = input.get(*at).filter(|&&first| first != b'$') {
                    return Err(ProtocolError::ExpectedBulk(other).into());
                }
                self.bytes = Some(length(at, MOST_ARG_BYTES, ProtocolError::BulkLength)?);
                *args -= 1;
            }
            (_, Some(bytes)) => {
                let arrived = (input.len() - *at).min(*bytes);
                (*at, *bytes) = (*at + arrived, *bytes - arrived);
                *at = line_end(input, *at, ProtocolError::BulkLength)?;
                self.bytes = None;
            }
        }
        Ok(())
    }
}
