//! Strings used as numbers. The log gets the sum, never the increment.

use bigdecimal::{BigDecimal, RoundingMode, ToPrimitive};

use super::arguments::integer;
use super::strings::string;
use super::{Call, Error, Result};
use crate::effect::Change;

pub(super) const NOT_A_FLOAT: Error = Error::reply("ERR value is not a valid float");

pub(super) fn incr(call: Call) -> Result {
    increase(call, 1)
}

pub(super) fn decr(call: Call) -> Result {
    increase(call, -1)
}

pub(super) fn incrby(call: Call) -> Result {
    let by = integer(call.args[1])?;
    increase(call, by)
}

pub(super) fn decrby(call: Call) -> Result {
    let by = integer(call.args[1])?.checked_neg().ok_or(Error::reply("ERR decrement would overflow"))?;
    increase(call, by)
}

fn increase(call: Call, by: i64) -> Result {
    let key = call.args[0];
    let (old, expires_at) = string(call.transaction, key)?;
    let sum = add(integer(old.unwrap_or(b"0"))?, by)?;
    call.transaction.write(Change::string(key, itoa::Buffer::new().format(sum).as_bytes(), expires_at))?;
    call.out.int(sum);
    Ok(())
}

pub(super) fn add(old: i64, by: i64) -> Result<i64> {
    old.checked_add(by).ok_or(Error::reply("ERR increment or decrement would overflow"))
}

pub(super) fn incrbyfloat(call: Call) -> Result {
    let key = call.args[0];
    call.transaction.pay(Float::PRICE)?;
    let (old, expires_at) = string(call.transaction, key)?;
    let (old, by) = Float::parse(old.unwrap_or(b"0")).zip(Float::parse(call.args[1])).ok_or(NOT_A_FLOAT)?;
    let sum = old.add(by)?;
    call.transaction.write(Change::string(key, sum.as_bytes(), expires_at))?;
    call.out.bulk(sum.as_bytes());
    Ok(())
}

/// Redis adds in C's `long double` and prints 17 decimals, so that 0.1 + 0.2 is 0.3. An `f64` cannot do that.
/// Adding in decimal can, and on every machine alike.
pub(super) enum Float {
    Finite(BigDecimal),
    Infinite,
}

impl Float {
    /// Bounds the digits and the exponent, and so the time that a sum can take.
    const MAX_DIGITS: usize = 400;
    /// The [work](crate::work) of the longest sum.
    pub(super) const PRICE: usize = 64 << 10;
    const DECIMALS: i64 = 17;

    pub(super) fn parse(text: &[u8]) -> Option<Self> {
        let text = str::from_utf8(text).ok().filter(|text| text.len() <= Self::MAX_DIGITS)?;
        let rough: f64 = text.parse().ok()?;
        if rough.is_infinite() && !text.contains(|c: char| c.is_ascii_digit()) {
            return Some(Self::Infinite);
        }
        let exact: BigDecimal = text.parse().ok()?;
        let in_range = rough.is_finite() && exact.fractional_digit_count().unsigned_abs() <= Self::MAX_DIGITS as u64;
        in_range.then_some(Self::Finite(exact))
    }

    pub(super) fn add(self, other: Self) -> Result<String> {
        if let (Self::Finite(one), Self::Finite(other)) = (self, other)
            && let sum = (one + other).with_scale_round(Self::DECIMALS, RoundingMode::HalfEven).normalized()
            && sum.to_f64().is_some_and(f64::is_finite)
        {
            return Ok(sum.to_plain_string());
        }
        Err(Error::reply("ERR increment would produce NaN or Infinity"))
    }
}
