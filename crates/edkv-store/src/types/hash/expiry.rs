//! The commands that take `FIELDS count`: they set and read the expiries of fields. A new expiry logs its field whole.

use std::collections::BTreeMap;

use edkv_wire::resp::Writer;
use smallvec::SmallVec;

use super::access::open_fields;
use crate::buffer::Buffer;
use crate::commands::arguments::{integer, keyword};
use crate::commands::expiry::{Conditions, TimeFormat};
use crate::commands::{Call, Error, Result, bulk_or_nil};
use crate::effect::{Kind, encode};
use crate::types::Opened;
use crate::types::fields::{self, effect::Field};
use crate::work;

const BAD_COUNT: Error = Error::reply("ERR numfields should be greater than 0 and match the provided number of fields");

/// The replies for one field.
const NO_FIELD: i64 = -2;
const NO_EXPIRY: i64 = -1;
const UNCHANGED: i64 = 0;
const CHANGED: i64 = 1;
const REMOVED: i64 = 2;

type Args<'a> = &'a [&'a [u8]];

/// `HEXPIRE`, `HPEXPIRE`, `HEXPIREAT` and `HPEXPIREAT`.
pub(super) fn hexpire(call: Call, format: TimeFormat) -> Result {
    let (options, counted) = split_at_fields(&call.args[2..])?;
    let (conditions, names) = (Conditions::parse(options, &call)?, after_count(counted, 1, BAD_COUNT)?);
    let (new, now_ms) = (format.deadline_from(0, call.args[1], &call)?, call.transaction.now_ms());
    revise(call, names, |field, out| {
        let is_allowed = conditions.allow(field.expires_at, new);
        let revised = if is_allowed { expiring(field, Some(new), now_ms) } else { field };
        out.int(match (field.value, revised.value) {
            (None, _) => NO_FIELD,
            (_, None) => REMOVED,
            _ if is_allowed => CHANGED,
            _ => UNCHANGED,
        });
        revised
    })
}

/// `HTTL`, `HPTTL`, `HEXPIRETIME` and `HPEXPIRETIME`.
pub(super) fn httl(call: Call, format: TimeFormat) -> Result {
    let (names, show) = (named_fields(call.args, Error::SYNTAX)?, format.for_replies(&call));
    revise(call, names, |field, out| {
        out.int(field.value.map_or(NO_FIELD, |_| field.expires_at.map_or(NO_EXPIRY, &show)));
        field
    })
}

pub(super) fn hpersist(call: Call) -> Result {
    let names = named_fields(call.args, BAD_COUNT)?;
    revise(call, names, |field, out| {
        out.int(field.value.map_or(NO_FIELD, |_| field.expires_at.map_or(NO_EXPIRY, |_| CHANGED)));
        Field { expires_at: None, ..field }
    })
}

pub(super) fn hgetdel(call: Call) -> Result {
    let names = named_fields(call.args, BAD_COUNT)?;
    revise(call, names, |field, out| {
        bulk_or_nil(out, field.value);
        Field::remove(field.name)
    })
}

pub(super) fn hgetex(call: Call) -> Result {
    let (options, counted) = split_at_fields(&call.args[1..])?;
    let (Options { lifetime, .. }, names) = (Options::parse(options, false)?, after_count(counted, 1, BAD_COUNT)?);
    // Valkey reports a wrong type before a bad time.
    Opened::new(call.transaction, call.args[0], Kind::Fields)?;
    let (new, now_ms) = (Lifetime::deadline(lifetime, &call)?, call.transaction.now_ms());
    revise(call, names, |field, out| {
        bulk_or_nil(out, field.value);
        if lifetime.is_some() { expiring(field, new, now_ms) } else { field }
    })
}

pub(super) fn hsetex(mut call: Call) -> Result {
    let (options, counted) = split_at_fields(&call.args[1..])?;
    let (options, pairs) = (Options::parse(options, true)?, after_count(counted, 2, BAD_COUNT)?);
    let hash = open_fields(&mut call, pairs.iter().step_by(2))?;
    if options.key_must_exist == Some(!hash.exists()) {
        call.out.int(UNCHANGED);
        return Ok(());
    }
    let (new, now_ms) = (Lifetime::deadline(options.lifetime, &call)?, call.transaction.now_ms());
    let mut edits = SmallVec::<[_; 4]>::new();
    for &[name, value] in pairs.as_chunks().0 {
        call.transaction.pay(4 * name.len())?;
        let old = hash.fields().field(name);
        if options.fields_must_exist == Some(old.value.is_none()) {
            call.out.int(UNCHANGED);
            return Ok(());
        }
        edits.push(match options.lifetime {
            Some(Lifetime::Keep) => Field { expires_at: old.expires_at, ..Field::set(name, value) },
            _ => expiring(Field::set(name, value), new, now_ms),
        });
    }
    fields::edit(call.transaction, hash, edits)?;
    call.out.int(CHANGED);
    Ok(())
}

/// Calls `revised` with each of the fields in turn, to write one element of the reply, and logs what the fields became.
fn revise(mut call: Call, names: Args, revised: impl for<'f> Fn(Field<'f>, &mut Writer) -> Field<'f>) -> Result {
    let mut hash = open_fields(&mut call, names)?;
    // A command may name a field twice. The log gets only the field's last state.
    let (fields, mut changed, mut body) = (hash.fields(), BTreeMap::new(), Buffer::new());
    call.out.array(names.len());
    for &name in names {
        call.transaction.pay(work::ELEMENT + 8 * name.len())?;
        let old: Field = changed.get(name).copied().unwrap_or_else(|| fields.field(name));
        let new = revised(old, call.out);
        call.transaction.check_reply(call.out)?;
        if (new.value.is_some(), new.expires_at) != (old.value.is_some(), old.expires_at) {
            call.transaction.pay(3 * new.value.map_or(0, <[u8]>::len))?;
            changed.insert(name, new);
        }
    }
    changed.values().for_each(|field| encode(field, &mut body));
    if changed.values().any(|field| field.expires_at.is_some()) {
        hash.allow_expiring_fields();
    }
    hash.write(call.transaction, &body)
}

/// `field` with a new expiry, or its removal if that time has been reached.
fn expiring(field: Field<'_>, expires_at: Option<u64>, now_ms: u64) -> Field<'_> {
    let is_gone = field.value.is_none() || expires_at.is_some_and(|at| at <= now_ms);
    if is_gone { Field::remove(field.name) } else { Field { expires_at, ..field } }
}

/// The arguments before `FIELDS`, and those after it, of which there is at least one.
fn split_at_fields(args: Args<'_>) -> Result<(Args<'_>, Args<'_>)> {
    let at = args[..args.len() - 1].iter().position(|word| word.eq_ignore_ascii_case(b"fields")).ok_or(BAD_COUNT)?;
    Ok((&args[..at], &args[at + 1..]))
}

/// The names in `key FIELDS count name...`.
fn named_fields(args: Args<'_>, mismatch: Error) -> Result<Args<'_>> {
    if !args[1].eq_ignore_ascii_case(b"fields") {
        return Err(Error::SYNTAX);
    }
    after_count(&args[2..], 1, mismatch)
}

/// The arguments after a count of fields. Each field has `width` of them.
fn after_count(args: Args<'_>, width: i64, mismatch: Error) -> Result<Args<'_>> {
    let (count, rest) = (integer(args[0])?, &args[1..]);
    if count > 0 && count.checked_mul(width) == Some(rest.len() as i64) { Ok(rest) } else { Err(mismatch) }
}

/// The options of `HSETEX` and `HGETEX`.
#[derive(Default)]
struct Options<'a> {
    /// `XX` or `NX`.
    key_must_exist: Option<bool>,
    /// `FXX` or `FNX`.
    fields_must_exist: Option<bool>,
    lifetime: Option<Lifetime<'a>>,
}

#[derive(Clone, Copy, PartialEq)]
enum Lifetime<'a> {
    Keep,
    Persist,
    Until(TimeFormat, &'a [u8]),
}

impl Lifetime<'_> {
    fn deadline(lifetime: Option<Self>, call: &Call) -> Result<Option<u64>> {
        let Some(Self::Until(format, time)) = lifetime else { return Ok(None) };
        format.deadline_from(0, time, call).map(Some)
    }
}

impl<'a> Options<'a> {
    fn parse(args: Args<'a>, sets_values: bool) -> Result<Self> {
        /// An option may be repeated, and excludes the others of its kind.
        fn choose<T: Copy + PartialEq>(chosen: &mut Option<T>, new: T) -> Result {
            if chosen.replace(new).is_none_or(|old| old == new) { Ok(()) } else { Err(Error::SYNTAX) }
        }
        let (mut options, mut args) = (Self::default(), args.iter().copied());
        while let Some(option) = args.next().map(keyword) {
            match (option.as_str(), sets_values) {
                (name @ ("nx" | "xx"), true) => choose(&mut options.key_must_exist, name == "xx")?,
                (name @ ("fnx" | "fxx"), true) => choose(&mut options.fields_must_exist, name == "fxx")?,
                ("keepttl", true) => choose(&mut options.lifetime, Lifetime::Keep)?,
                ("persist", false) => choose(&mut options.lifetime, Lifetime::Persist)?,
                _ => {
                    let (format, time) =
                        TimeFormat::of_option(option.as_bytes()).zip(args.next()).ok_or(Error::SYNTAX)?;
                    options.lifetime.take_if(|old| matches!(old, Lifetime::Until(old, _) if *old == format));
                    choose(&mut options.lifetime, Lifetime::Until(format, time))?;
                }
            }
        }
        Ok(options)
    }
}
