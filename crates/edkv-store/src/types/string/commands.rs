//! Getting and setting whole strings.

use std::ops::Range;

use super::string;
use crate::commands::arguments::{integer, keyword, pairs};
use crate::commands::expiry::{TimeFormat, set_expiry};
use crate::commands::{Call, Error, Result, bulk_or_nil};
use crate::effect::Change;
use crate::record::Record;
use crate::transaction::Transaction;
use crate::types::Value;

/// Replies with the string at the first key. Returns whether the key exists.
#[inline]
fn reply_with_string(call: &mut Call) -> Result<bool> {
    let (value, _) = string(call.transaction, call.args[0])?;
    bulk_or_nil(call.out, value);
    Ok(value.is_some())
}

pub(super) fn get(mut call: Call) -> Result {
    reply_with_string(&mut call).map(drop)
}

pub(super) fn getdel(mut call: Call) -> Result {
    if reply_with_string(&mut call)? {
        call.transaction.write(Change::delete(call.args[0]))?;
    }
    Ok(())
}

pub(super) fn delifeq(call: Call) -> Result {
    let (key, expected) = (call.args[0], call.args[1]);
    let is_equal = string(call.transaction, key)?.0 == Some(expected);
    if is_equal {
        call.transaction.write(Change::delete(key))?;
    }
    call.out.int(is_equal.into());
    Ok(())
}

pub(super) fn getset(mut call: Call) -> Result {
    reply_with_string(&mut call)?;
    Ok(call.transaction.write(Change::string(call.args[0], call.args[1], None))?)
}

pub(super) fn getex(mut call: Call) -> Result {
    let key = call.args[0];
    let Options { condition: None, get: false, lifetime } = Options::parse(&call.args[1..], b"persist")? else {
        return Err(Error::SYNTAX);
    };
    let deadline = Lifetime::deadline(lifetime, &call)?;
    let (Some(_), old) = string(call.transaction, key)? else { return get(call) };
    let new = if lifetime.is_some() { deadline } else { old };
    reply_with_string(&mut call)?;
    if matches!(lifetime, Some(Lifetime::Until(..))) || new != old {
        set_expiry(call.transaction, key, new)?;
    }
    Ok(())
}

pub(super) fn mget(call: Call) -> Result {
    call.out.array(call.args.len());
    for key in call.args {
        match call.transaction.get_to_copy(key)?.map(Record::value) {
            Some(Value::String(value)) => call.out.bulk(value),
            _ => call.out.nil(),
        }
        call.transaction.check_reply(call.out)?;
    }
    Ok(())
}

pub(super) fn set(mut call: Call) -> Result {
    let (key, value) = (call.args[0], call.args[1]);
    let Options { condition, get, lifetime } = Options::parse(&call.args[2..], b"keepttl")?;
    let expires_at = match lifetime {
        None => None,
        Some(Lifetime::Untimed) => call.transaction.get(key)?.and_then(Record::expires_at),
        Some(Lifetime::Until(format, time)) => Some(format.positive_deadline(time, &call)?),
    };
    let allowed = match condition {
        None => true,
        Some(Condition::Missing) => call.transaction.get(key)?.is_none(),
        Some(Condition::Exists) => call.transaction.get(key)?.is_some(),
        Some(Condition::Equals(expected)) => string(call.transaction, key)?.0 == Some(expected),
    };
    match (get, allowed) {
        (true, _) => _ = reply_with_string(&mut call)?,
        (false, true) => call.out.ok(),
        (false, false) => call.out.nil(),
    }
    if allowed {
        call.transaction.write(Change::string(key, value, expires_at))?;
    }
    Ok(())
}

pub(super) fn setex(call: Call) -> Result {
    set_expiring(call, TimeFormat::SECONDS)
}

pub(super) fn psetex(call: Call) -> Result {
    set_expiring(call, TimeFormat::MILLISECONDS)
}

fn set_expiring(call: Call, format: TimeFormat) -> Result {
    let expires_at = format.positive_deadline(call.args[1], &call)?;
    call.transaction.write(Change::string(call.args[0], call.args[2], Some(expires_at)))?;
    call.out.ok();
    Ok(())
}

pub(super) fn mset(call: Call) -> Result {
    set_all(call.transaction, pairs(call.args, call.name)?)?;
    call.out.ok();
    Ok(())
}

/// Also serves `SETNX`, which is `MSETNX` with one pair.
pub(super) fn msetnx(call: Call) -> Result {
    let pairs = pairs(call.args, call.name)?;
    let mut all_new = true;
    for [key, _] in pairs {
        all_new = all_new && call.transaction.get(key)?.is_none();
    }
    if all_new {
        set_all(call.transaction, pairs)?;
    }
    call.out.int(all_new.into());
    Ok(())
}

pub(super) fn msetex(call: Call) -> Result {
    let count = pair_count(call.args[0]).ok_or(Error::reply("ERR invalid numkeys value or out of range"))?;
    let (pairs, options) = call.args[1..].split_at_checked(2 * count).ok_or(Error::SYNTAX)?;
    let Options { condition: condition @ (None | Some(Condition::Missing | Condition::Exists)), get: false, lifetime } =
        Options::parse(options, b"keepttl")?
    else {
        return Err(Error::SYNTAX);
    };
    let deadline = Lifetime::deadline(lifetime, &call)?;
    for key in pairs.iter().step_by(2).filter(|_| condition.is_some()) {
        if call.transaction.get(key)?.is_some() != (condition == Some(Condition::Exists)) {
            call.out.int(0);
            return Ok(());
        }
    }
    for [key, value] in pairs.as_chunks().0 {
        let expires_at = match lifetime {
            Some(Lifetime::Untimed) => call.transaction.get(key)?.and_then(Record::expires_at),
            None | Some(Lifetime::Until(..)) => deadline,
        };
        call.transaction.write(Change::string(key, value, expires_at))?;
    }
    call.out.int(1);
    Ok(())
}

/// The positions of `MSETEX`'s keys and values. `args` begin with the command's name.
pub(super) fn counted_pairs(args: &[&[u8]]) -> Range<usize> {
    let end = args.get(1).and_then(|count| pair_count(count)).map(|count| 2 + 2 * count);
    end.filter(|&end| end <= args.len()).map_or(0..0, |end| 2..end)
}

fn pair_count(text: &[u8]) -> Option<usize> {
    integer(text).ok().filter(|count| (1..=i32::MAX.into()).contains(count)).map(|count| count as usize)
}

fn set_all(transaction: &mut Transaction, pairs: &[[&[u8]; 2]]) -> Result {
    Ok(pairs.iter().try_for_each(|[key, value]| transaction.write(Change::string(key, value, None)))?)
}

/// The options of `SET`, `MSETEX` and `GETEX`.
#[derive(Default)]
struct Options<'a> {
    condition: Option<Condition<'a>>,
    get: bool,
    lifetime: Option<Lifetime<'a>>,
}

/// `NX`, `XX` or `IFEQ`.
#[derive(Clone, Copy, PartialEq)]
enum Condition<'a> {
    Missing,
    Exists,
    Equals(&'a [u8]),
}

#[derive(Clone, Copy)]
enum Lifetime<'a> {
    /// `KEEPTTL` for `SET`, or `PERSIST` for `GETEX`.
    Untimed,
    Until(TimeFormat, &'a [u8]),
}

impl Lifetime<'_> {
    fn deadline(lifetime: Option<Self>, call: &Call) -> Result<Option<u64>> {
        let Some(Self::Until(format, time)) = lifetime else { return Ok(None) };
        format.positive_deadline(time, call).map(Some)
    }
}

impl<'a> Options<'a> {
    /// An option may be repeated, but not contradicted. `untimed` is the keyword for [`Lifetime::Untimed`].
    #[inline(always)]
    fn parse(args: &[&'a [u8]], untimed: &[u8]) -> Result<Self> {
        let mut options = Self::default();
        let mut args = args.iter();
        while let Some(option) = args.next() {
            match (keyword(option).as_bytes(), options.lifetime) {
                (b"nx", _) if options.allows(Condition::Missing) => options.condition = Some(Condition::Missing),
                (b"xx", _) if options.allows(Condition::Exists) => options.condition = Some(Condition::Exists),
                (b"ifeq", _) if options.condition.is_none() => {
                    options.condition = Some(Condition::Equals(args.next().ok_or(Error::SYNTAX)?));
                }
                (b"get", _) => options.get = true,
                (name, None | Some(Lifetime::Untimed)) if name == untimed => options.lifetime = Some(Lifetime::Untimed),
                (name, earlier) => {
                    let (format, time) = TimeFormat::of_option(name).zip(args.next()).ok_or(Error::SYNTAX)?;
                    if earlier.is_some_and(|earlier| !matches!(earlier, Lifetime::Until(same, _) if same == format)) {
                        return Err(Error::SYNTAX);
                    }
                    options.lifetime = Some(Lifetime::Until(format, time));
                }
            }
        }
        Ok(options)
    }

    fn allows(&self, condition: Condition) -> bool {
        self.condition.is_none_or(|earlier| earlier == condition)
    }
}
