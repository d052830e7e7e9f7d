//! `OBJECT`: how a value is stored, in Redis's words.

use edkv_wire::resp::Writer;

use super::arguments::integer;
use super::{Call, Error, Result, Subcommand};
use crate::record::Record;
use crate::types::Value;

/// Nothing is ever evicted, so no read pays for noting itself.
const NOT_TRACKED: Error = Error::reply("ERR edkv evicts no keys, so idle time and access frequency are not tracked");

pub(super) const SUBCOMMANDS: &[Subcommand] = &[
    ("encoding", 3, "key", |call| describe(call, |record, out| out.bulk(encoding(record)))),
    ("refcount", 3, "key", |call| describe(call, |_, out| out.int(1))),
    ("freq", 3, "key", refuse),
    ("idletime", 3, "key", refuse),
];

pub(super) fn object(call: Call) -> Result {
    call.run_subcommand(SUBCOMMANDS)
}

fn describe(call: Call, write: fn(Record, &mut Writer)) -> Result {
    match call.transaction.get(call.args[0])? {
        Some(record) => write(record, call.out),
        None => call.out.nil(),
    }
    Ok(())
}

fn refuse(call: Call) -> Result {
    if call.transaction.get(call.args[0])?.is_some() {
        return Err(NOT_TRACKED);
    }
    call.out.nil();
    Ok(())
}

/// The name of Redis's encoding that is nearest to the record's form.
fn encoding(record: Record) -> &'static str {
    const LONGEST_EMBEDDED: usize = 44;
    match record.value() {
        Value::String(text) if integer(text).is_ok() => "int",
        Value::String(text) if text.len() <= LONGEST_EMBEDDED => "embstr",
        Value::String(_) => "raw",
        Value::Stream(_) => "stream",
        _ if matches!(record, Record::Packed(_)) => "listpack",
        Value::Hash(_) | Value::Set(_) => "hashtable",
        Value::SortedSet(_) => "skiplist",
        Value::List(_) => "quicklist",
    }
}
