//! One member as bytes: its name, and its score and expiry or its removal. A change and a packed set are each a row of these.

use std::ops::RangeInclusive;

use crate::effect::{Decode, Encode, Kind};
use crate::record::NEVER;
use crate::varint;

/// A member is a string, and then a byte for its form. These two forms have only the name in the string. The long form goes
/// on with a score and an optional expiry.
const REMOVED: u8 = 0;
pub(super) const LONG: u8 = 1;

/// Only a [`Kind::ShortMembers`] has the short forms. Their string ends with the score, so that a search finds the next
/// member from one byte. The form is [`LONG`], plus the score's width, plus this if an expiry follows.
const EXPIRING: u8 = 16;

/// A score that is narrower than this is an integer.
const FLOAT_BYTES: usize = size_of::<f64>();

/// One member in the body of a change.
#[derive(Clone, Copy, Debug)]
pub(super) struct Edit<'a> {
    pub name: &'a [u8],
    /// The member's new score and expiry. Without them, the member is removed.
    pub state: Option<(f64, Option<u64>)>,
}

impl<'a> Edit<'a> {
    pub(super) fn remove(name: &'a [u8]) -> Self {
        Self { name, state: None }
    }
}

impl Encode for Edit<'_> {
    #[inline(always)]
    fn append_to(&self, out: &mut Vec<u8>) {
        varint::put_bytes(self.name, out);
        varint::put_option(self.state, out, |(score, expires_at), out| {
            out.extend_from_slice(&score.to_le_bytes());
            varint::put_option(expires_at, out, varint::put);
        });
    }
}

impl Edit<'_> {
    /// Appends the shortest encoding that a change of `kind` may hold.
    #[inline(always)]
    pub(super) fn append_for(&self, kind: Kind, out: &mut Vec<u8>) {
        let Some((score, expires_at)) = self.state.filter(|_| kind == Kind::ShortMembers) else {
            return self.append_to(out);
        };
        let whole = score as i64;
        let (bytes, width) = match (i64::BITS - (whole ^ whole >> 63).leading_zeros()) as usize / 8 + 1 {
            width @ ..FLOAT_BYTES if (whole as f64).to_bits() == score.to_bits() => (whole.to_le_bytes(), width),
            _ => (score.to_le_bytes(), FLOAT_BYTES),
        };
        varint::put((self.name.len() + width) as u64, out);
        out.extend_from_slice(self.name);
        out.extend_from_slice(&bytes);
        out.truncate(out.len() - (FLOAT_BYTES - width));
        out.push(LONG + width as u8 + if expires_at.is_some() { EXPIRING } else { 0 });
        expires_at.inspect(|&at| varint::put(at, out));
    }
}

impl<'a> Decode<'a> for Edit<'a> {
    #[inline(always)]
    fn first_of(bytes: &'a [u8]) -> Option<(Self, usize)> {
        const SHORT: RangeInclusive<u8> = LONG + 1..=LONG + FLOAT_BYTES as u8;
        let rest = &mut { bytes };
        let (string, form) = (varint::take_bytes(rest)?, *rest.split_off_first()?);
        let (width, expires_at) = match form {
            _ if branches::likely(SHORT.contains(&form)) => (form - LONG, None),
            _ if SHORT.contains(&form.wrapping_sub(EXPIRING)) => {
                (form - EXPIRING - LONG, Some(varint::take_time(rest)?))
            }
            REMOVED => return Some((Self::remove(string), bytes.len() - rest.len())),
            LONG => return Some((Self { name: string, state: Some(take_state(rest)?) }, bytes.len() - rest.len())),
            _ => return None,
        };
        let (name, score) = split_score(string, width.into())?;
        Some((Self { name, state: Some((score, expires_at)) }, bytes.len() - rest.len()))
    }
}

/// The name and the expiry of the first member of a packed `set`, and the length of its encoding. This reads no score.
#[inline(always)]
pub(super) fn skim(set: &[u8]) -> (&[u8], u64, usize) {
    #[cold]
    fn decoded(set: &[u8]) -> (&[u8], u64, usize) {
        let (Edit { name, state }, len) = Edit::first_of(set).expect("a packed set has been validated");
        (name, state.and_then(|(_, at)| at).unwrap_or(NEVER), len)
    }
    if let [len @ ..0x80, ref rest @ ..] = *set
        && let Some((string, &[form, ref after @ ..])) = rest.split_at_checked(len.into())
    {
        let (name, len) = (&string[..string.len() - usize::from((form - LONG) % EXPIRING)], 2 + string.len());
        if branches::likely(form > LONG && form < EXPIRING) {
            return (name, NEVER, len);
        } else if form == LONG && after[FLOAT_BYTES] == 0 {
            return (name, NEVER, len + FLOAT_BYTES + 1);
        } else if form > EXPIRING {
            let rest = &mut { after };
            return (name, varint::take_time(rest).unwrap_or(NEVER), set.len() - rest.len());
        }
    }
    decoded(set)
}

/// The name in `string`, and the score in its last `width` bytes.
#[inline(always)]
fn split_score(string: &[u8], width: usize) -> Option<(&[u8], f64)> {
    let name = &string[..string.len().checked_sub(width)?];
    let padded = || string.iter().fold(0, |word, &byte| word >> 8 | u64::from(byte) << 56);
    let word = string.last_chunk().map_or_else(padded, |&word| u64::from_le_bytes(word));
    Some((name, if width == FLOAT_BYTES { f64::from_bits(word) } else { (word as i64 >> (64 - 8 * width)) as f64 }))
}

#[inline(always)]
fn take_state(input: &mut &[u8]) -> Option<(f64, Option<u64>)> {
    let score = input.split_off(..size_of::<f64>())?.try_into().ok()?;
    Some((f64::from_le_bytes(score), varint::take_option(input, varint::take)?))
}
