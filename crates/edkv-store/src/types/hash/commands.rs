//! The hash commands.

use std::collections::BTreeSet;

use edkv_wire::resp::{Protocol, Writer};

use super::effect::Field;
use super::value::{Fields, Pair, as_pair};
use crate::commands::arguments::{integer, pairs, random_count};
use crate::commands::arithmetic::{Float, NOT_A_FLOAT, add};
use crate::commands::{Call, Error, Result, Spec, bulk_or_nil, read, write};
use crate::effect::{Change, encode};
use crate::record::Record;
use crate::scan::Scan;
use crate::transaction::{Transaction, check_sizes};
use crate::types::Value;
use crate::work;

pub(crate) const COMMANDS: &[Spec] = &[
    write("hset", -4, hset),
    read("hget", 3, hget),
    read("hgetall", 2, hgetall),
    write("hdel", -3, hdel),
    read("hexists", 3, hexists),
    write("hincrby", 4, hincrby),
    write("hincrbyfloat", 4, hincrbyfloat),
    read("hkeys", 2, hkeys),
    read("hlen", 2, hlen),
    read("hmget", -3, hmget),
    write("hmset", -4, hmset),
    read("hrandfield", -2, hrandfield),
    read("hscan", -3, hscan),
    write("hsetnx", 4, hsetnx),
    read("hstrlen", 3, hstrlen),
    read("hvals", 2, hvals),
];

/// The fields of a key. A missing key has no fields.
fn fields_of(record: Option<&Record>) -> Result<Fields<'_>> {
    let Some(record) = record else { return Ok(Fields::NONE) };
    let Value::Hash(fields) = record.value() else { return Err(Error::WRONG_TYPE) };
    Ok(fields)
}

/// The first key's record. Pays for one field lookup for each argument.
fn hash(call: &mut Call) -> Result<Option<Record>> {
    let record = call.transaction.get(call.args[0])?.cloned();
    call.transaction.pay(call.args.len() * fields_of(record.as_ref())?.search_cost())?;
    Ok(record)
}

/// Calls `read` with the value of the field that the second argument names.
fn with_field<T>(call: &mut Call, read: impl FnOnce(Option<&[u8]>, &mut Writer) -> T) -> Result<T> {
    call.transaction.pay(work::lookup(call.args[1]))?;
    let record = hash(call)?;
    let value = fields_of(record.as_ref())?.get(call.args[1]);
    call.transaction.check_work_for_reply(value.unwrap_or_default())?;
    Ok(read(value, call.out))
}

/// Sets or removes fields of the first key. Returns how many fields were added or removed.
fn edit<'a>(call: &mut Call, edits: impl IntoIterator<Item = Field<'a>>) -> Result<i64> {
    let key = call.args[0];
    let record = hash(call)?;
    let (old, expires_at) = (fields_of(record.as_ref())?, record.as_ref().and_then(Record::expires_at));
    let old_len = old.len();
    let (mut body, mut removed) = (Vec::new(), BTreeSet::new());
    for edit in edits {
        call.transaction.pay(4 * edit.name.len())?;
        if edit.value.is_some() || (old.get(edit.name).is_some() && removed.insert(edit.name)) {
            check_sizes(edit.name, edit.value.unwrap_or_default().len())?;
            encode(&edit, &mut body);
        }
    }
    if !body.is_empty() {
        call.transaction.write(Change::fields(key, &body, expires_at))?;
    }
    Ok(fields_of(call.transaction.get(key)?)?.len().abs_diff(old_len) as i64)
}

fn set_field(call: &mut Call, value: &[u8]) -> Result<i64> {
    edit(call, [Field { name: call.args[1], value: Some(value) }])
}

fn set_fields(call: &mut Call) -> Result<i64> {
    let pairs = pairs(&call.args[1..], call.name)?;
    edit(call, pairs.iter().map(|&[name, value]| Field { name, value: Some(value) }))
}

fn hset(mut call: Call) -> Result {
    let added = set_fields(&mut call)?;
    call.out.int(added);
    Ok(())
}

fn hmset(mut call: Call) -> Result {
    set_fields(&mut call)?;
    call.out.ok();
    Ok(())
}

fn hsetnx(mut call: Call) -> Result {
    let value = call.args[2];
    let added = if with_field(&mut call, |old, _| old.is_none())? { set_field(&mut call, value)? } else { 0 };
    call.out.int(added);
    Ok(())
}

fn hdel(mut call: Call) -> Result {
    let removals = call.args[1..].iter().map(|name| Field { name, value: None });
    let removed = edit(&mut call, removals)?;
    call.out.int(removed);
    Ok(())
}

fn hincrby(mut call: Call) -> Result {
    let by = integer(call.args[2])?;
    let old = with_field(&mut call, |old, _| integer(old.unwrap_or(b"0")))?;
    let sum = add(old.map_err(|_| Error::reply("ERR hash value is not an integer"))?, by)?;
    set_field(&mut call, itoa::Buffer::new().format(sum).as_bytes())?;
    call.out.int(sum);
    Ok(())
}

fn hincrbyfloat(mut call: Call) -> Result {
    call.transaction.pay(Float::COST)?;
    let by @ Float::Finite(_) = Float::parse(call.args[2]).ok_or(NOT_A_FLOAT)? else {
        return Err(Error::reply("ERR value is NaN or Infinity"));
    };
    let old = with_field(&mut call, |old, _| Float::parse(old.unwrap_or(b"0")))?;
    let sum = old.ok_or(Error::reply("ERR hash value is not a float"))?.add(by)?;
    set_field(&mut call, sum.as_bytes())?;
    call.out.bulk(sum.as_bytes());
    Ok(())
}

fn hget(mut call: Call) -> Result {
    with_field(&mut call, |value, out| bulk_or_nil(out, value))
}

fn hexists(mut call: Call) -> Result {
    with_field(&mut call, |value, out| out.int(value.is_some().into()))
}

fn hstrlen(mut call: Call) -> Result {
    with_field(&mut call, |value, out| out.int(value.unwrap_or_default().len() as i64))
}

fn hlen(mut call: Call) -> Result {
    let len = fields_of(hash(&mut call)?.as_ref())?.len();
    call.out.int(len as i64);
    Ok(())
}

fn hmget(mut call: Call) -> Result {
    let record = hash(&mut call)?;
    let (fields, names) = (fields_of(record.as_ref())?, &call.args[1..]);
    call.out.array(names.len());
    for name in names {
        call.transaction.pay(4 * name.len())?;
        let value = fields.get(name);
        call.transaction.check_work_for_reply(value.unwrap_or_default())?;
        bulk_or_nil(call.out, value);
        call.transaction.check_reply(call.out)?;
    }
    Ok(())
}

fn hgetall(call: Call) -> Result {
    list(call, Writer::map, write_pair)
}

fn hkeys(call: Call) -> Result {
    list(call, Writer::array, |out, (name, _)| out.bulk(name))
}

fn hvals(call: Call) -> Result {
    list(call, Writer::array, |out, (_, value)| out.bulk(value))
}

fn list(mut call: Call, header: fn(&mut Writer, usize), element: fn(&mut Writer, Pair)) -> Result {
    let record = hash(&mut call)?;
    let fields = fields_of(record.as_ref())?;
    header(call.out, fields.len());
    for pair in fields.pairs(call.transaction.work())? {
        call.transaction.check_work_for_reply(pair.1)?;
        element(call.out, pair);
        call.transaction.check_reply(call.out)?;
    }
    Ok(())
}

fn write_pair(out: &mut Writer, (name, value): Pair) {
    out.bulk(name);
    out.bulk(value);
}

fn hscan(mut call: Call) -> Result {
    let (cursor, order) = (Scan::cursor(call.args[1])?, call.transaction.order_name());
    let record = hash(&mut call)?;
    let (fields, work) = (fields_of(record.as_ref())?, call.transaction.work());
    // Redis does not look at the options if the key is missing.
    let options = if matches!(fields, Fields::Packed([])) { &[] } else { &call.args[2..] };
    let (scan, _) = Scan::of_elements(options, None)?;
    let mut found = Vec::new();
    let next = match fields {
        Fields::Indexed(table) => {
            scan.step(table, order, cursor, work, Record::memory, |field| found.push(as_pair(field)))?
        }
        Fields::Packed(_) => {
            for pair in fields.pairs(work)? {
                found.extend(scan.matches(pair.0, work)?.then_some(pair));
            }
            0
        }
    };
    call.out.array(2);
    call.out.bulk(next.to_string());
    call.out.array(2 * found.len());
    found.into_iter().for_each(|pair| write_pair(call.out, pair));
    Ok(())
}

fn hrandfield(mut call: Call) -> Result {
    let (count, with_values) = random_count(&call.args[1..], "withvalues")?;
    let record = hash(&mut call)?;
    let picks = pick(fields_of(record.as_ref())?, count.unwrap_or(1), call.transaction)?;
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
            call.transaction.check_work_for_reply(value)?;
            call.out.bulk(value);
        }
        call.transaction.check_reply(call.out)?;
    }
    Ok(())
}

/// Picks random fields. A negative `count` allows repeats.
fn pick<'a>(fields: Fields<'a>, count: i64, transaction: &mut Transaction) -> Result<Vec<Pair<'a>>> {
    /// Smaller hashes are listed in full, so that every field is equally likely.
    const MIN_SAMPLED: usize = 4096;
    let wanted = count.unsigned_abs() as usize;
    if let Fields::Indexed(table) = fields
        && table.len() >= MIN_SAMPLED.max(wanted.saturating_mul(8))
    {
        let (mut picks, mut hashes) = (Vec::new(), BTreeSet::new());
        while picks.len() < wanted {
            transaction.pay(work::CHANGE)?;
            let leaf = table.leaf(transaction.random().u64(..)).0;
            let slot = leaf.slots().nth(transaction.random().usize(..leaf.len().max(1)));
            picks.extend(slot.filter(|slot| count < 0 || hashes.insert(slot.hash)).map(|slot| as_pair(&slot.record)));
        }
        return Ok(picks);
    }
    let mut pairs: Vec<_> = fields.pairs(transaction.work())?.collect();
    if count < 0 {
        transaction.pay(wanted * work::ELEMENT)?;
        return Ok((count..0).filter_map(|_| transaction.random().choice(&pairs).copied()).collect());
    }
    transaction.random().shuffle(&mut pairs);
    pairs.truncate(wanted);
    Ok(pairs)
}
