//! Strings used as counters. The log holds the sum, never the increment.

use super::string;
use crate::commands::arguments::integer;
use crate::commands::arithmetic::{Float, NOT_A_FLOAT, add};
use crate::commands::{Call, Error, Result};
use crate::effect::Change;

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

pub(super) fn incrbyfloat(call: Call) -> Result {
    let key = call.args[0];
    call.transaction.pay(Float::COST)?;
    let (old, expires_at) = string(call.transaction, key)?;
    let (old, by) = Float::parse(old.unwrap_or(b"0")).zip(Float::parse(call.args[1])).ok_or(NOT_A_FLOAT)?;
    let sum = old.add(by)?;
    call.transaction.write(Change::string(key, sum.as_bytes(), expires_at))?;
    call.out.bulk(sum.as_bytes());
    Ok(())
}
