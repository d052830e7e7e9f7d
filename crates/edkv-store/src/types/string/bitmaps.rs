//! Strings used as bitmaps. Bit 0 is the highest bit of the first byte.

use std::ops::Range;

use super::patch::{overwrite, replace};
use super::ranges::{clamp_each, clamped_range};
use super::string;
use crate::commands::arguments::{Keyword, integer, keyword};
use crate::commands::{Call, Error, Result};
use crate::effect::Change;

pub(super) fn getbit(mut call: Call) -> Result {
    let (offset, mask) = bit_position(call.args[1])?;
    let byte = byte_at(&mut call, offset)?.unwrap_or(0);
    call.out.int((byte & mask != 0).into());
    Ok(())
}

pub(super) fn setbit(mut call: Call) -> Result {
    let (offset, mask) = bit_position(call.args[1])?;
    let bit = match call.args[2] {
        b"0" => 0,
        b"1" => mask,
        _ => return Err(Error::reply("ERR bit is not an integer or out of range")),
    };
    let old = byte_at(&mut call, offset)?;
    let new = old.unwrap_or(0) & !mask | bit;
    if old != Some(new) {
        overwrite(call.transaction, call.args[0], &[(offset, &[new])])?;
    }
    call.out.int((old.unwrap_or(0) & mask != 0).into());
    Ok(())
}

pub(super) fn bitcount(call: Call) -> Result {
    let (first, last, bits_per_unit) = bit_range(&call.args[1..])?;
    let value = string(call.transaction, call.args[0])?.0.unwrap_or_default();
    let units = clamped_range(first, last, 8 * value.len() / bits_per_unit);
    let bits = units.start * bits_per_unit..units.end * bits_per_unit;
    let bytes = &value[bits.start / 8..bits.end.div_ceil(8)];
    let before = bytes.first().map_or(0, |byte| byte & !(0xff >> (bits.start % 8)));
    let after = bytes.last().map_or(0, |byte| byte & !(0xff << (bits.end.next_multiple_of(8) - bits.end)));
    let count = count_ones(bytes) - count_ones(&[before, after]);
    // The reply is short, so the transaction does not charge for these bytes itself.
    call.transaction.pay(bits.len().div_ceil(8))?;
    call.out.int(count);
    Ok(())
}

pub(super) fn bitpos(call: Call) -> Result {
    let unwanted = match integer(call.args[1])? {
        0 => 0xff,
        1 => 0,
        _ => return Err(Error::reply("ERR The bit argument must be 1 or 0.")),
    };
    let ((first, last, bits_per_unit), has_last) = (bit_range(&call.args[2..])?, call.args.len() > 3);
    let (Some(value), _) = string(call.transaction, call.args[0])? else {
        call.out.int(if unwanted == 0 { -1 } else { 0 });
        return Ok(());
    };
    let units = clamp_each(first, last, 8 * value.len() / bits_per_unit);
    let bits = units.start * bits_per_unit..units.end * bits_per_unit;
    let found = first_other_bit(value, bits.clone(), unwanted);
    call.transaction.pay((found.unwrap_or(bits.end) - bits.start) / 8)?;
    // A range with no end goes on into zeros.
    let found = found.or((unwanted != 0 && !has_last && !bits.is_empty()).then_some(bits.end));
    call.out.int(found.map_or(-1, |bit| bit as i64));
    Ok(())
}

/// The first of `bits` that differs from those of the byte `unwanted`, which are all the same.
fn first_other_bit(value: &[u8], bits: Range<usize>, unwanted: u8) -> Option<usize> {
    let (first, rest) = value[bits.start / 8..bits.end.div_ceil(8)].split_first()?;
    let (skipped, others) = match (first ^ unwanted) & 0xff >> (bits.start % 8) {
        0 => {
            let whole = 8 * rest.as_chunks::<8>().0.iter().take_while(|&&word| word == [unwanted; 8]).count();
            let at = whole + rest[whole..].iter().position(|&byte| byte != unwanted)?;
            (1 + at, rest[at] ^ unwanted)
        }
        others => (0, others),
    };
    Some(8 * (bits.start / 8 + skipped) + others.leading_zeros() as usize).filter(|bit| bits.contains(bit))
}

pub(super) fn bitop(mut call: Call) -> Result {
    let (destination, sources) = (call.args[1], &call.args[2..]);
    let result = match keyword(call.args[0]).as_str() {
        "and" => combine(&mut call, sources, |one, other| one & other)?,
        "or" => combine(&mut call, sources, |one, other| one | other)?,
        "xor" => combine(&mut call, sources, |one, other| one ^ other)?,
        "not" if sources.len() > 1 => {
            return Err(Error::reply("ERR BITOP NOT must be called with a single source key."));
        }
        "not" => string(call.transaction, sources[0])?.0.unwrap_or_default().iter().map(|byte| !byte).collect(),
        _ => return Err(Error::SYNTAX),
    };
    if !result.is_empty() {
        replace(call.transaction, destination, &result)?;
    } else if call.transaction.get(destination)?.is_some() {
        call.transaction.write(Change::delete(destination))?;
    }
    call.out.int(result.len() as i64);
    Ok(())
}

/// Combines the strings at `keys`, byte by byte. A shorter string goes on with zeros.
fn combine(call: &mut Call, keys: &[&[u8]], operation: impl Fn(u8, u8) -> u8) -> Result<Vec<u8>> {
    let mut result = string(call.transaction, keys[0])?.0.unwrap_or_default().to_vec();
    call.transaction.pay(result.len())?;
    for key in &keys[1..] {
        let other = string(call.transaction, key)?.0.unwrap_or_default();
        result.resize(result.len().max(other.len()), 0);
        let (shared, beyond) = result.split_at_mut(other.len());
        shared.iter_mut().zip(other).for_each(|(byte, &other)| *byte = operation(*byte, other));
        beyond.iter_mut().for_each(|byte| *byte = operation(*byte, 0));
        call.transaction.pay(result.len() / 2)?;
    }
    Ok(result)
}

/// `[first [last [BYTE | BIT]]]`: the two offsets, and the bits in their unit.
fn bit_range(args: &[&[u8]]) -> Result<(i64, i64, usize)> {
    if args.len() > 3 {
        return Err(Error::SYNTAX);
    }
    let offset = |place: usize, default| args.get(place).map_or(Ok(default), |offset| integer(offset));
    // Valkey finds the faults in this order.
    let first = offset(0, 0)?;
    let bits_per_unit = match args.get(2).map(|unit| keyword(unit)).as_ref().map(Keyword::as_str) {
        None | Some("byte") => 8,
        Some("bit") => 1,
        Some(_) => return Err(Error::SYNTAX),
    };
    Ok((first, offset(1, -1)?, bits_per_unit))
}

fn count_ones(bytes: &[u8]) -> i64 {
    let (words, rest) = bytes.as_chunks();
    let words = words.iter().map(|&word| u64::from_ne_bytes(word).count_ones());
    words.chain(rest.iter().map(|byte| byte.count_ones())).map(i64::from).sum()
}

/// The offset of the byte that holds a bit, and the bit's mask.
fn bit_position(offset: &[u8]) -> Result<(usize, u8)> {
    bit_offset(offset, 1).map(|offset| (offset / 8, 0x80 >> (offset % 8)))
}

/// An offset in bits, from a `count` of units of `unit_bits` each.
pub(super) fn bit_offset(count: &[u8], unit_bits: usize) -> Result<usize> {
    let offset = integer(count).ok().and_then(|count| u32::try_from(count).ok()?.checked_mul(unit_bits as u32));
    offset.map(|offset| offset as usize).ok_or(Error::reply("ERR bit offset is not an integer or out of range"))
}

fn byte_at(call: &mut Call, offset: usize) -> Result<Option<u8>> {
    Ok(string(call.transaction, call.args[0])?.0.and_then(|value| value.get(offset).copied()))
}
