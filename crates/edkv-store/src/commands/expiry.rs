//! Setting and reading a key's expiry. The log always holds an absolute time, in Unix milliseconds.

use super::arguments::{integer, keyword};
use super::{Call, Error, Result, Spec, read, shown, write};
use crate::effect::Change;
use crate::record::Record;
use crate::transaction::Transaction;

pub(super) const COMMANDS: &[Spec] = &[
    write("expire", -3, expire).fast(),
    write("expireat", -3, expireat).fast(),
    read("expiretime", 2, expiretime).fast(),
    write("persist", 2, persist).fast(),
    write("pexpire", -3, pexpire).fast(),
    write("pexpireat", -3, pexpireat).fast(),
    read("pexpiretime", 2, pexpiretime).fast(),
    read("pttl", 2, pttl).fast(),
    read("ttl", 2, ttl).fast(),
];

/// The unit and origin of a time argument: `EX`, `PX`, `EXAT` or `PXAT`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct TimeFormat {
    unit_ms: i64,
    from_now: bool,
}

impl TimeFormat {
    pub(crate) const SECONDS: Self = Self { unit_ms: 1000, from_now: true };
    pub(crate) const MILLISECONDS: Self = Self { unit_ms: 1, from_now: true };
    pub(crate) const UNIX_SECONDS: Self = Self { unit_ms: 1000, from_now: false };
    pub(crate) const UNIX_MILLISECONDS: Self = Self { unit_ms: 1, from_now: false };

    #[inline]
    pub(crate) fn of_option(name: &[u8]) -> Option<Self> {
        match name {
            b"ex" => Some(Self::SECONDS),
            b"px" => Some(Self::MILLISECONDS),
            b"exat" => Some(Self::UNIX_SECONDS),
            b"pxat" => Some(Self::UNIX_MILLISECONDS),
            _ => None,
        }
    }

    /// The deadline in Unix milliseconds. Refuses a time of zero or less, as `SET` does.
    #[inline]
    pub(crate) fn positive_deadline(self, time: &[u8], call: &Call) -> Result<u64> {
        self.deadline_from(1, time, call)
    }

    /// The deadline in Unix milliseconds. Refuses a time below `least`, which must not be negative.
    #[inline]
    pub(crate) fn deadline_from(self, least: i64, time: &[u8], call: &Call) -> Result<u64> {
        match integer(time)? {
            time if time >= least => Ok(self.deadline(time, call)? as u64),
            _ => Err(invalid_time(call)),
        }
    }

    /// Converts deadlines to this format, to the nearest unit.
    pub(crate) fn for_replies(self, call: &Call) -> impl Fn(u64) -> i64 + use<> {
        let (origin, unit) = (self.origin(call), self.unit_ms as u64);
        move |at| (at.saturating_sub(origin).saturating_add(unit / 2) / unit) as i64
    }

    #[inline]
    fn deadline(self, time: i64, call: &Call) -> Result<i64> {
        // Count a lifetime of zero or less from the earliest possible time, so that the key expires at once.
        let origin = match (self.from_now, time > 0) {
            (false, _) => call.transaction.start_of_unix_time()?,
            (true, true) => call.transaction.start_of_lifetime()?,
            (true, false) => call.transaction.now_ms(),
        };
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

/// Sets the expiry of an existing key, or deletes the key if that time has been reached.
pub(crate) fn set_expiry(transaction: &mut Transaction, key: &[u8], expires_at: Option<u64>) -> Result {
    let is_due = expires_at.is_some_and(|at| at <= transaction.now_ms());
    Ok(transaction.write(if is_due { Change::delete(key) } else { Change::expiry(key, expires_at) })?)
}

fn expire(call: Call) -> Result {
    expire_by(call, TimeFormat::SECONDS)
}

fn pexpire(call: Call) -> Result {
    expire_by(call, TimeFormat::MILLISECONDS)
}

fn expireat(call: Call) -> Result {
    expire_by(call, TimeFormat::UNIX_SECONDS)
}

fn pexpireat(call: Call) -> Result {
    expire_by(call, TimeFormat::UNIX_MILLISECONDS)
}

fn expire_by(call: Call, format: TimeFormat) -> Result {
    let key = call.args[0];
    let conditions = Conditions::parse(&call.args[2..], &call)?;
    let new = format.deadline(integer(call.args[1])?, &call)?.max(0) as u64;
    let allowed = call.transaction.get(key)?.is_some_and(|record| conditions.allow(record.expires_at(), new));
    if allowed {
        set_expiry(call.transaction, key, Some(new))?;
    }
    call.out.int(allowed.into());
    Ok(())
}

fn persist(call: Call) -> Result {
    let key = call.args[0];
    let expires = call.transaction.get(key)?.and_then(Record::expires_at).is_some();
    if expires {
        set_expiry(call.transaction, key, None)?;
    }
    call.out.int(expires.into());
    Ok(())
}

fn ttl(call: Call) -> Result {
    reply_with_expiry(call, TimeFormat::SECONDS)
}

fn pttl(call: Call) -> Result {
    reply_with_expiry(call, TimeFormat::MILLISECONDS)
}

fn expiretime(call: Call) -> Result {
    reply_with_expiry(call, TimeFormat::UNIX_SECONDS)
}

fn pexpiretime(call: Call) -> Result {
    reply_with_expiry(call, TimeFormat::UNIX_MILLISECONDS)
}

fn reply_with_expiry(call: Call, format: TimeFormat) -> Result {
    let show = format.for_replies(&call);
    call.out.int(match call.transaction.get(call.args[0])?.map(Record::expires_at) {
        None => -2,
        Some(None) => -1,
        Some(Some(at)) => show(at),
    });
    Ok(())
}

/// The options of `EXPIRE` and `HEXPIRE`.
#[derive(Default)]
pub(crate) struct Conditions {
    nx: bool,
    xx: bool,
    gt: bool,
    lt: bool,
}

impl Conditions {
    pub(crate) fn parse(options: &[&[u8]], call: &Call) -> Result<Self> {
        let mut all = Self::default();
        for option in options {
            match keyword(option).as_str() {
                "nx" => all.nx = true,
                "xx" => all.xx = true,
                "gt" => all.gt = true,
                "lt" => all.lt = true,
                _ => return Err(Error::Reply(format!("ERR Unsupported option {}", shown(option)).into())),
            }
        }
        if all.nx && (all.xx || all.gt || all.lt) {
            Err(Error::reply("ERR NX and XX, GT or LT options at the same time are not compatible"))
        } else if all.gt && all.lt {
            Err(Error::reply("ERR GT and LT options at the same time are not compatible"))
        } else {
            if all.gt {
                // Like an absolute deadline, this must not rest on a postponement that may be taken back.
                call.transaction.start_of_unix_time()?;
            }
            Ok(all)
        }
    }

    /// A key without an expiry counts as expiring last.
    pub(crate) fn allow(&self, old: Option<u64>, new: u64) -> bool {
        match old {
            None => !self.xx && !self.gt,
            Some(old) => !self.nx && (!self.gt || new > old) && (!self.lt || new < old),
        }
    }
}
