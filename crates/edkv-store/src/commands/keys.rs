//! Commands for keys of any type.

use super::arguments::{check_database, integer, keyword};
use super::{Call, Error, Result, Spec, read, write};
use crate::effect::Change;
use crate::record::Record;

const OF_MEMORY: &[super::Subcommand] = &[("usage", -3, "key [SAMPLES count]", memory_usage)];

pub(super) const COMMANDS: &[Spec] = &[
    write("del", -2, del).keys_at(1, -1, 1),
    write("copy", -3, copy).keys_at(1, 2, 1),
    read("exists", -2, exists).fast().keys_at(1, -1, 1),
    read("memory", -3, |call| call.run_subcommand(OF_MEMORY)).keys_at(2, 2, 1).subcommands(OF_MEMORY),
    read("object", -2, super::object::object).keys_at(2, 2, 1).subcommands(super::object::SUBCOMMANDS),
    write("rename", 3, rename).keys_at(1, 2, 1),
    write("renamenx", 3, renamenx).fast().keys_at(1, 2, 1),
    read("touch", -2, exists).fast().keys_at(1, -1, 1),
    read("type", 2, type_name).fast(),
    write("unlink", -2, del).fast().keys_at(1, -1, 1),
];

fn del(call: Call) -> Result {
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

fn exists(call: Call) -> Result {
    let mut found = 0;
    for key in call.args {
        found += i64::from(call.transaction.get(key)?.is_some());
    }
    call.out.int(found);
    Ok(())
}

fn type_name(call: Call) -> Result {
    call.out.simple(call.transaction.get(call.args[0])?.map_or("none", |record| record.value().type_name()));
    Ok(())
}

/// `MEMORY USAGE`, the only `MEMORY` subcommand with a key. The size is exact, so `SAMPLES` is ignored.
fn memory_usage(call: Call) -> Result {
    let key = call.args[0];
    for option in call.args[1..].chunks(2) {
        match option {
            [name, samples] if keyword(name).as_str() == "samples" && integer(samples)? >= 0 => {}
            _ => return Err(Error::SYNTAX),
        }
    }
    match call.transaction.get(key)? {
        Some(record) => call.out.int(record.memory() as i64),
        None => call.out.nil(),
    }
    Ok(())
}

fn rename(mut call: Call) -> Result {
    move_key(&mut call, true)?;
    call.out.ok();
    Ok(())
}

fn renamenx(mut call: Call) -> Result {
    let moved = move_key(&mut call, false)?;
    call.out.int(moved.into());
    Ok(())
}

fn copy(mut call: Call) -> Result {
    let mut replace = false;
    let mut options = call.args[2..].iter();
    while let Some(option) = options.next() {
        match keyword(option).as_str() {
            "replace" => replace = true,
            "db" => check_database(options.next().ok_or(Error::SYNTAX)?).map_err(Error::reply)?,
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

/// Copies the first key to the second. Returns whether a copy was made, or `None` if the first key does not exist.
fn copy_key(call: &mut Call, replace: bool) -> Result<Option<bool>> {
    let (source, target) = (call.args[0], call.args[1]);
    let Some(expires_at) = call.transaction.get(source)?.map(Record::expires_at) else { return Ok(None) };
    let allowed = source != target && (replace || call.transaction.get(target)?.is_none());
    if allowed {
        call.transaction.write(Change::copy(target, source, expires_at))?;
    }
    Ok(Some(allowed))
}
