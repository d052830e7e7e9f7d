//! Setting and reading expiry. However a client says it, the log gets a Unix millisecond.

use super::arguments::{integer, keyword};
use super::{Call, Error, Result};
use crate::effect::Change;
use crate::record::Record;
use crate::transaction::Transaction;

/// One of the four ways to give a time.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct TimeFormat {
    unit_ms: i64,
    from_now: bool,
}

impl TimeFormat {
    pub(super) const SECONDS: Self = Self { unit_ms: 1000, from_now: true };
    pub(super) const MILLISECONDS: Self = Self { unit_ms: 1, from_now: true };
    const UNIX_SECONDS: Self = Self { unit_ms: 1000, from_now: false };
    const UNIX_MILLISECONDS: Self = Self { unit_ms: 1, from_now: false };

    pub(super) fn of_option(name: &str) -> Option<Self> {
        match name {
            "ex" => Some(Self::SECONDS),
            "px" => Some(Self::MILLISECONDS),
            "exat" => Some(Self::UNIX_SECONDS),
            "pxat" => Some(Self::UNIX_MILLISECONDS),
            _ => None,
        }
    }

    /// For `SET` and its kin, which refuse a time that is not above zero.
    pub(super) fn positive_deadline(self, time: &[u8], call: &Call) -> Result<u64> {
        match integer(time)? {
            time @ 1.. => Ok(self.deadline(time, call)? as u64),
            _ => Err(invalid_time(call)),
        }
    }

    fn deadline(self, time: i64, call: &Call) -> Result<i64> {
        // A lifetime that is not above zero has ended by every clock.
        let origin = if time > 0 { self.origin(call) } else { self.origin(call).min(call.transaction.now_ms()) };
        let deadline = time.checked_mul(self.unit_ms).and_then(|ms| ms.checked_add_unsigned(origin));
        deadline.ok_or_else(|| invalid_time(call))
    }

    fn origin(self, call: &Call) -> u64 {
        if self.from_now { call.transaction.latest_ms() } else { 0 }
    }
}

fn invalid_time(call: &Call) -> Error {
    Error::Reply(format!("ERR invalid expire time in '{}' command", call.name).into())
}

/// Gives an existing key a new expiry. One that has already come deletes it.
pub(super) fn set_expiry(transaction: &mut Transaction, key: &[u8], expires_at: Option<u64>) -> Result {
    let has_come = expires_at.is_some_and(|at| at <= transaction.now_ms());
    Ok(transaction.write(if has_come { Change::delete(key) } else { Change::expiry(key, expires_at) })?)
}

pub(super) fn expire(call: Call) -> Result {
    expire_by(call, TimeFormat::SECONDS)
}

pub(super) fn pexpire(call: Call) -> Result {
    expire_by(call, TimeFormat::MILLISECONDS)
}

pub(super) fn expireat(call: Call) -> Result {
    expire_by(call, TimeFormat::UNIX_SECONDS)
}

pub(super) fn pexpireat(call: Call) -> Result {
    expire_by(call, TimeFormat::UNIX_MILLISECONDS)
}

fn expire_by(call: Call, format: TimeFormat) -> Result {
    let key = call.args[0];
    let conditions = Conditions::parse(&call.args[2..])?;
    let new = format.deadline(integer(call.args[1])?, &call)?.max(0) as u64;
    let allowed = call.transaction.get(key)?.is_some_and(|record| conditions.allow(record.expires_at(), new));
    if allowed {
        set_expiry(call.transaction, key, Some(new))?;
    }
    call.out.int(allowed.into());
    Ok(())
}

pub(super) fn persist(call: Call) -> Result {
    let key = call.args[0];
    let expires = call.transaction.get(key)?.and_then(Record::expires_at).is_some();
    if expires {
        set_expiry(call.transaction, key, None)?;
    }
    call.out.int(expires.into());
    Ok(())
}

pub(super) fn ttl(call: Call) -> Result {
    tell_expiry(call, TimeFormat::SECONDS)
}

pub(super) fn pttl(call: Call) -> Result {
    tell_expiry(call, TimeFormat::MILLISECONDS)
}

pub(super) fn expiretime(call: Call) -> Result {
    tell_expiry(call, TimeFormat::UNIX_SECONDS)
}

pub(super) fn pexpiretime(call: Call) -> Result {
    tell_expiry(call, TimeFormat::UNIX_MILLISECONDS)
}

fn tell_expiry(call: Call, format: TimeFormat) -> Result {
    let (origin, unit) = (format.origin(&call), format.unit_ms as u64);
    call.out.int(match call.transaction.get(call.args[0])?.map(Record::expires_at) {
        None => -2,
        Some(None) => -1,
        Some(Some(at)) => (at.saturating_sub(origin).saturating_add(unit / 2) / unit) as i64,
    });
    Ok(())
}

/// The options of `EXPIRE`.
#[derive(Default)]
struct Conditions {
    had_none: bool,
    had_one: bool,
    later: bool,
    sooner: bool,
}

impl Conditions {
    fn parse(options: &[&[u8]]) -> Result<Self> {
        const LONGEST_SHOWN: usize = 128;
        let mut all = Self::default();
        for option in options {
            match keyword(option).as_str() {
                "nx" => all.had_none = true,
                "xx" => all.had_one = true,
                "gt" => all.later = true,
                "lt" => all.sooner = true,
                _ => {
                    let shown = option[..option.len().min(LONGEST_SHOWN)].escape_ascii();
                    return Err(Error::Reply(format!("ERR Unsupported option {shown}").into()));
                }
            }
        }
        if all.had_none && (all.had_one || all.later || all.sooner) {
            Err(Error::reply("ERR NX and XX, GT or LT options at the same time are not compatible"))
        } else if all.later && all.sooner {
            Err(Error::reply("ERR GT and LT options at the same time are not compatible"))
        } else {
            Ok(all)
        }
    }

    /// No expiry at all counts as the latest.
    fn allow(&self, old: Option<u64>, new: u64) -> bool {
        match old {
            None => !self.had_one && !self.later,
            Some(old) => !self.had_none && (!self.later || new > old) && (!self.sooner || new < old),
        }
    }
}
