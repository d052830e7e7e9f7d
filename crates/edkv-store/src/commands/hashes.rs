//! Hashes. A write logs only the fields that it changes.

use edkv_wire::resp::{Protocol, Writer};

use super::arguments::{integer, keyword, pairs};
use super::counters::{Float, NOT_A_FLOAT, add};
use super::{Call, Error, Result, bulk_or_nil};
use crate::effect::{Change, Field, encode};
use crate::fields::{Fields, Pair, as_pair};
use crate::record::{Record, Value};
use crate::scan::Scan;
use crate::transaction::{Transaction, check_sizes};

/// The fields of a key. One that does not exist has none.
fn fields_of(record: Option<&Record>) -> Result<Fields<'_>> {
    match record.map(Record::value) {
        None => Ok(Fields::NONE),
        Some(Value::Hash(fields)) => Ok(fields),
        Some(Value::String(_)) => Err(Error::WRONG_TYPE),
    }
}

/// The fields of the first key.
fn fields<'t>(transaction: &'t mut Transaction, args: &[&[u8]]) -> Result<Fields<'t>> {
    fields_of(transaction.get(args[0])?)
}

/// The value of the field that the second argument names.
fn field<'t>(transaction: &'t mut Transaction, args: &[&[u8]]) -> Result<Option<&'t [u8]>> {
    Ok(fields(transaction, args)?.get(args[1]))
}

/// Sets or removes fields of the first key. Returns by how many they grew or shrank.
fn edit<'a>(call: &mut Call, edits: impl IntoIterator<Item = Field<'a>>) -> Result<i64> {
    let key = call.args[0];
    let record = call.transaction.get(key)?;
    let (old, expires_at) = (fields_of(record)?, record.and_then(Record::expires_at));
    let old_len = old.len();
    let mut body = Vec::new();
    for edit in edits.into_iter().filter(|edit| edit.value.is_some() || old.get(edit.name).is_some()) {
        check_sizes(edit.name, edit.value.unwrap_or_default().len())?;
        encode(&edit, &mut body);
    }
    if !body.is_empty() {
        call.transaction.write(Change::fields(key, &body, expires_at))?;
    }
    Ok(fields(call.transaction, call.args)?.len().abs_diff(old_len) as i64)
}

fn set_field(call: &mut Call, value: &[u8]) -> Result<i64> {
    edit(call, [Field { name: call.args[1], value: Some(value) }])
}

fn set_fields(call: &mut Call) -> Result<i64> {
    let pairs = pairs(&call.args[1..], call.name)?;
    edit(call, pairs.iter().map(|&[name, value]| Field { name, value: Some(value) }))
}

pub(super) fn hset(mut call: Call) -> Result {
    let added = set_fields(&mut call)?;
    call.out.int(added);
    Ok(())
}

pub(super) fn hmset(mut call: Call) -> Result {
    set_fields(&mut call)?;
    call.out.ok();
    Ok(())
}

pub(super) fn hsetnx(mut call: Call) -> Result {
    let value = call.args[2];
    let added = if field(call.transaction, call.args)?.is_none() { set_field(&mut call, value)? } else { 0 };
    call.out.int(added);
    Ok(())
}

pub(super) fn hdel(mut call: Call) -> Result {
    let removals = call.args[1..].iter().map(|name| Field { name, value: None });
    let removed = edit(&mut call, removals)?;
    call.out.int(removed);
    Ok(())
}

pub(super) fn hincrby(mut call: Call) -> Result {
    let by = integer(call.args[2])?;
    let old = field(call.transaction, call.args)?.unwrap_or(b"0");
    let sum = add(integer(old).map_err(|_| Error::reply("ERR hash value is not an integer"))?, by)?;
    set_field(&mut call, itoa::Buffer::new().format(sum).as_bytes())?;
    call.out.int(sum);
    Ok(())
}

pub(super) fn hincrbyfloat(mut call: Call) -> Result {
    let by @ Float::Finite(_) = Float::parse(call.args[2]).ok_or(NOT_A_FLOAT)? else {
        return Err(Error::reply("ERR value is NaN or Infinity"));
    };
    let old = field(call.transaction, call.args)?.unwrap_or(b"0");
    let sum = Float::parse(old).ok_or(Error::reply("ERR hash value is not a float"))?.add(by)?;
    set_field(&mut call, sum.as_bytes())?;
    call.out.bulk(sum.as_bytes());
    Ok(())
}

pub(super) fn hget(call: Call) -> Result {
    bulk_or_nil(call.out, field(call.transaction, call.args)?);
    Ok(())
}

pub(super) fn hexists(call: Call) -> Result {
    call.out.int(field(call.transaction, call.args)?.is_some().into());
    Ok(())
}

pub(super) fn hstrlen(call: Call) -> Result {
    call.out.int(field(call.transaction, call.args)?.unwrap_or_default().len() as i64);
    Ok(())
}

pub(super) fn hlen(call: Call) -> Result {
    call.out.int(fields(call.transaction, call.args)?.len() as i64);
    Ok(())
}

pub(super) fn hmget(call: Call) -> Result {
    let record = call.transaction.get(call.args[0])?.cloned();
    let (fields, names) = (fields_of(record.as_ref())?, &call.args[1..]);
    call.out.array(names.len());
    for name in names {
        bulk_or_nil(call.out, fields.get(name));
        call.transaction.check_reply(call.out)?;
    }
    Ok(())
}

pub(super) fn hgetall(call: Call) -> Result {
    list(call, Writer::map, write_pair)
}

pub(super) fn hkeys(call: Call) -> Result {
    list(call, Writer::array, |out, (name, _)| out.bulk(name))
}

pub(super) fn hvals(call: Call) -> Result {
    list(call, Writer::array, |out, (_, value)| out.bulk(value))
}

fn list(call: Call, header: fn(&mut Writer, usize), element: fn(&mut Writer, Pair)) -> Result {
    let record = call.transaction.get(call.args[0])?.cloned();
    let fields = fields_of(record.as_ref())?;
    header(call.out, fields.len());
    for pair in fields.pairs() {
        element(call.out, pair);
        call.transaction.check_reply(call.out)?;
    }
    Ok(())
}

fn write_pair(out: &mut Writer, (name, value): Pair) {
    out.bulk(name);
    out.bulk(value);
}

pub(super) fn hscan(call: Call) -> Result {
    let cursor = str::from_utf8(call.args[1]).ok().and_then(|cursor| cursor.parse().ok());
    let cursor = cursor.ok_or(Error::reply("ERR invalid cursor"))?;
    let fields = fields(call.transaction, call.args)?;
    // Redis does not look at the options if the key is missing.
    let options = if matches!(fields, Fields::Packed([])) { &[] } else { &call.args[2..] };
    let scan @ Scan { type_name: None, .. } = Scan::from_options(options)? else { return Err(Error::SYNTAX) };
    let mut found = Vec::new();
    let next = match fields {
        Fields::Large(table) => scan.step(table, cursor, |field| found.push(as_pair(field))),
        Fields::Packed(_) => {
            found.extend(fields.pairs().filter(|(name, _)| scan.matches(name)));
            0
        }
    };
    call.out.array(2);
    call.out.bulk(next.to_string());
    call.out.array(2 * found.len());
    found.into_iter().for_each(|pair| write_pair(call.out, pair));
    Ok(())
}

/// Takes time in proportion to the size of the hash, like `HGETALL`.
pub(super) fn hrandfield(call: Call) -> Result {
    /// A negative count allows repeats, so nothing else bounds it.
    const MAX_REPEATS: i64 = 1 << 20;
    let count = call.args.get(1).map(|count| integer(count)).transpose()?;
    let with_values = match call.args {
        [_, _, option] if keyword(option).as_str() == "withvalues" => true,
        [_] | [_, _] => false,
        _ => return Err(Error::SYNTAX),
    };
    if count.is_some_and(|count| count < -MAX_REPEATS) {
        return Err(Error::reply("ERR value is out of range"));
    }
    let record = call.transaction.get(call.args[0])?.cloned();
    let picks = pick(fields_of(record.as_ref())?.pairs().collect(), count.unwrap_or(1), call.transaction.random());
    if count.is_none() {
        bulk_or_nil(call.out, picks.first().map(|(name, _)| *name));
        return Ok(());
    }
    let nested = with_values && call.out.protocol() == Protocol::Resp3;
    call.out.array(if with_values && !nested { 2 * picks.len() } else { picks.len() });
    for (name, value) in picks {
        if nested {
            call.out.array(2);
        }
        call.out.bulk(name);
        if with_values {
            call.out.bulk(value);
        }
        call.transaction.check_reply(call.out)?;
    }
    Ok(())
}

fn pick<'a>(mut pairs: Vec<Pair<'a>>, count: i64, random: &mut fastrand::Rng) -> Vec<Pair<'a>> {
    if count < 0 {
        return (count..0).filter_map(|_| random.choice(&pairs).copied()).collect();
    }
    random.shuffle(&mut pairs);
    pairs.truncate(count as usize);
    pairs
}
