//! Commands for keys of any type.

use super::arguments::{integer, keyword};
use super::{Call, Error, Result};
use crate::effect::Change;
use crate::record::Record;

pub(super) fn del(call: Call) -> Result {
    let mut deleted = 0;
    for key in call.args {
        if call.transaction.get(key)?.is_some() {
            call.transaction.write(Change::delete(key))?;
            deleted += 1;
        }
    }
    call.out.int(deleted);
    Ok(())
}

pub(super) fn exists(call: Call) -> Result {
    let mut found = 0;
    for key in call.args {
        found += i64::from(call.transaction.get(key)?.is_some());
    }
    call.out.int(found);
    Ok(())
}

pub(super) fn type_name(call: Call) -> Result {
    call.out.simple(call.transaction.get(call.args[0])?.map_or("none", Record::type_name));
    Ok(())
}

/// `MEMORY USAGE`, the one form of `MEMORY` that concerns a key. It is exact, so `SAMPLES` is ignored.
pub(super) fn memory_usage(call: Call) -> Result {
    let (subcommand, key) = match call.args {
        [subcommand, key] => (subcommand, key),
        [subcommand, key, option, _] if keyword(option).as_str() == "samples" => (subcommand, key),
        _ => return Err(Error::SYNTAX),
    };
    if keyword(subcommand).as_str() != "usage" {
        return Err(Error::reply("ERR unknown subcommand: only MEMORY USAGE is supported"));
    }
    match call.transaction.get(key)? {
        Some(record) => call.out.int(record.memory() as i64),
        None => call.out.nil(),
    }
    Ok(())
}

pub(super) fn rename(mut call: Call) -> Result {
    move_key(&mut call, true)?;
    call.out.ok();
    Ok(())
}

pub(super) fn renamenx(mut call: Call) -> Result {
    let moved = move_key(&mut call, false)?;
    call.out.int(moved.into());
    Ok(())
}

pub(super) fn copy(mut call: Call) -> Result {
    let mut replace = false;
    let mut options = call.args[2..].iter();
    while let Some(option) = options.next() {
        match keyword(option).as_str() {
            "replace" => replace = true,
            "db" if integer(options.next().ok_or(Error::SYNTAX)?)? == 0 => {}
            "db" => return Err(Error::reply("ERR Copying to another database is not allowed in cluster mode")),
            _ => return Err(Error::SYNTAX),
        }
    }
    if call.args[0] == call.args[1] {
        return Err(Error::reply("ERR source and destination objects are the same"));
    }
    let copied = copy_key(&mut call, replace)? == Some(true);
    call.out.int(copied.into());
    Ok(())
}

fn move_key(call: &mut Call, replace: bool) -> Result<bool> {
    let copied = copy_key(call, replace)?.ok_or(Error::reply("ERR no such key"))?;
    if copied {
        call.transaction.write(Change::delete(call.args[0]))?;
    }
    Ok(copied)
}

/// Copies the first key to the second, and tells whether it did; or `None` if the first does not exist.
fn copy_key(call: &mut Call, replace: bool) -> Result<Option<bool>> {
    let (source, target) = (call.args[0], call.args[1]);
    let Some(expires_at) = call.transaction.get(source)?.map(Record::expires_at) else { return Ok(None) };
    let allowed = source != target && (replace || call.transaction.get(target)?.is_none());
    if allowed {
        call.transaction.write(Change::copy(target, source, expires_at))?;
    }
    Ok(Some(allowed))
}
