//! Scores as text, and replies that list members.

use edkv_wire::resp::{Protocol, Writer};

use crate::commands::{Call, Result};
use crate::work::ELEMENT;

/// Bounds the time to parse a number.
const MAX_DIGITS: usize = 1024;

/// Any decimal number or infinity. A number out of range is rounded to zero or infinity.
pub(super) fn parse_lenient(text: &[u8]) -> Option<f64> {
    let text = str::from_utf8(text.get(..MAX_DIGITS + 1).is_none().then_some(text)?).ok()?;
    text.parse().ok().filter(|number: &f64| !number.is_nan())
}

/// A decimal number within the range of an `f64`, or infinity spelt as a word.
pub(super) fn parse(text: &[u8]) -> Option<f64> {
    let number = parse_lenient(text)?;
    let mut mantissa = text.iter().take_while(|byte| !byte.eq_ignore_ascii_case(&b'e'));
    let is_out_of_range = (number == 0.0 || number.is_infinite()) && mantissa.any(|byte| matches!(byte, b'1'..=b'9'));
    (!is_out_of_range).then_some(number)
}

/// The shortest digits that read back as `score`, with an exponent in the cases where Valkey uses one.
pub(crate) fn format(score: f64) -> String {
    const MAX_PLAIN_INTEGER: f64 = (1_u64 << 62) as f64;
    if score != 0.0 && score.fract() == 0.0 && score.abs() <= MAX_PLAIN_INTEGER {
        return (score as i64).to_string();
    }
    let scientific = format!("{score:e}");
    let Some((mantissa, exponent)) = scientific.split_once('e') else { return scientific };
    let exponent: i32 = exponent.parse().expect("an exponent is a number");
    let last_digit = exponent + 1 - mantissa.bytes().filter(u8::is_ascii_digit).count() as i32;
    if (-6..8).contains(&last_digit) || (last_digit < 0 && exponent.abs() < 4) {
        score.to_string()
    } else {
        format!("{mantissa}e{exponent:+}")
    }
}

pub(super) fn write_score(out: &mut Writer, score: Option<f64>) {
    match score {
        Some(score) => out.double(&format(score)),
        None => out.nil(),
    }
}

/// How a reply lists members.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Listing {
    Names,
    /// Names and scores, alternating in one array.
    Flat,
    /// An array of `[name, score]`.
    Pairs,
}

impl Listing {
    /// The usual listing, with or without `WITHSCORES`.
    pub(super) fn new(with_scores: bool, out: &Writer) -> Self {
        match (with_scores, out.protocol()) {
            (false, _) => Self::Names,
            (true, Protocol::Resp2) => Self::Flat,
            (true, Protocol::Resp3) => Self::Pairs,
        }
    }

    /// Replies with `len` members.
    pub(super) fn write<'a>(
        self,
        call: &mut Call,
        len: usize,
        members: impl Iterator<Item = (&'a [u8], f64)>,
    ) -> Result {
        call.transaction.pay(len.saturating_mul(ELEMENT))?;
        call.out.array(if self == Self::Flat { 2 * len } else { len });
        for (name, score) in members {
            if self == Self::Pairs {
                call.out.array(2);
            }
            call.out.bulk(name);
            if self != Self::Names {
                write_score(call.out, Some(score));
            }
            call.transaction.check_reply(call.out)?;
        }
        Ok(())
    }
}
