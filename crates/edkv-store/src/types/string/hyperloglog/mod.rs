//! HyperLogLog: a string that estimates how many different elements it has been given.
//!
//! An element's hash chooses a *register*, and gives a *rank*: the length of a run of zeros in the hash. Each register
//! keeps the highest rank that it has seen. [`sketch`] has the string's format, and [`estimate`] the arithmetic.

mod estimate;
mod recent;
mod sketch;

use arrayvec::ArrayVec;

use self::sketch::{MAX_RAISED, Registers, Sketch};
use super::patch::overwrite;
use super::string;
use crate::commands::{Call, Result};
use crate::effect::Change;
use crate::transaction::Transaction;
use crate::work::ELEMENT;

const INDEX_BITS: u32 = 14;
const REGISTERS: usize = 1 << INDEX_BITS;
const HIGHEST_RANK: u8 = (u64::BITS - INDEX_BITS + 1) as u8;

/// The [work](crate::work) of reading or writing every register.
const PASS_COST: usize = 8 * REGISTERS;

pub(super) fn pfadd(call: Call) -> Result {
    let (key, elements) = (call.args[0], &call.args[1..]);
    call.transaction.pay(elements.iter().map(|element| ELEMENT / 4 + element.len()).sum())?;
    let work = *call.transaction.work();
    let (old, expires_at) = string(call.transaction, key)?;
    let mut sketch = Sketch::parse(old)?;
    if let Some(groups) = sketch.groups_raised_by(elements) {
        if !groups.is_empty() {
            let parts: ArrayVec<_, MAX_RAISED> = groups.iter().map(|(at, bytes)| (*at, &bytes[..])).collect();
            overwrite(call.transaction, key, &parts)?;
        }
        call.out.int((!groups.is_empty()).into());
        return Ok(());
    }
    let cost = sketch.cost_of_adding(elements.len());
    { work }.pay(cost)?;
    let new = (sketch.add_all(elements)? || old.is_none()).then(|| sketch.into_bytes());
    call.transaction.pay(cost)?;
    if let Some(new) = &new {
        call.transaction.write(Change::string(key, new, expires_at))?;
    }
    call.out.int(new.is_some().into());
    Ok(())
}

/// Unlike Redis's, this stores no count in the string. A read would otherwise need a log entry.
pub(super) fn pfcount(call: Call) -> Result {
    let count = if let [key] = call.args {
        let sketch = Sketch::parse(string(call.transaction, key)?.0)?;
        let (count, cost) = (sketch.count(), sketch.cost_of_reading());
        call.transaction.pay(cost)?;
        count?
    } else {
        union(call.transaction, call.args)?.0.count()
    };
    call.out.int(count);
    Ok(())
}

pub(super) fn pfmerge(call: Call) -> Result {
    let (registers, are_all_sparse) = union(call.transaction, call.args)?;
    let (old, expires_at) = string(call.transaction, call.args[0])?;
    let new = Sketch::parse(old)?.with_registers(&registers, are_all_sparse).into_bytes();
    call.transaction.write(Change::string(call.args[0], &new, expires_at))?;
    call.out.ok();
    Ok(())
}

/// The highest rank of each register among `keys`, and whether all of them are sparse. Pays for reading the result.
fn union(transaction: &mut Transaction, keys: &[&[u8]]) -> Result<(Registers, bool)> {
    transaction.pay(PASS_COST)?;
    let (mut registers, mut are_all_sparse) = (Registers::default(), true);
    for key in keys {
        let sketch = Sketch::parse(string(transaction, key)?.0)?;
        are_all_sparse &= sketch.is_sparse();
        let (merged, cost) = (sketch.merge_into(&mut registers), sketch.cost_of_reading());
        transaction.pay(cost)?;
        merged?;
    }
    Ok((registers, are_all_sparse))
}
