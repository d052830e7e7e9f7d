//! Pushing, popping and moving at the ends of lists.

use super::{open, position};
use crate::commands::arguments::{keyword, multiple_pop, pop_count, timeout};
use crate::commands::{Call, Error, Result, write_strings};
use crate::effect::Change;
use crate::transaction::{Blocked, Transaction, Want};
use crate::types::Opened;
use crate::types::ordered::effect::Edits;
use crate::types::ordered::{Ordered, Pair, STEP_COST};

#[derive(Clone, Copy, PartialEq)]
enum End {
    Left,
    Right,
}

impl End {
    #[inline]
    fn of(self, all: Ordered<'_>) -> Option<Pair<'_>> {
        if self == Self::Left { all.nth(0) } else { all.end(true).0 }
    }

    fn parse(word: &[u8]) -> Result<Self> {
        match keyword(word).as_str() {
            "left" => Ok(Self::Left),
            "right" => Ok(Self::Right),
            _ => Err(Error::SYNTAX),
        }
    }
}

pub(super) fn lpush(call: Call) -> Result {
    push_command(call, End::Left, true)
}

pub(super) fn rpush(call: Call) -> Result {
    push_command(call, End::Right, true)
}

pub(super) fn lpushx(call: Call) -> Result {
    push_command(call, End::Left, false)
}

pub(super) fn rpushx(call: Call) -> Result {
    push_command(call, End::Right, false)
}

fn push_command(call: Call, end: End, may_create: bool) -> Result {
    let list = open(call.transaction, call.args[0])?;
    let elements = if may_create || list.exists() { &call.args[1..] } else { &[] };
    call.out.int(push(call.transaction, list, end, elements)? as i64);
    Ok(())
}

/// Returns the new length.
fn push(transaction: &mut Transaction, list: Opened, end: End, elements: &[&[u8]]) -> Result<usize> {
    let (all, mut edits) = (list.ordered(), Edits::default());
    let ((outermost, len), step) = (all.end(end == End::Right), if end == End::Left { -1 } else { 1 });
    let first = outermost.map_or(0, |(name, _)| position::head(name) + step);
    for (count, element) in (0..).zip(elements) {
        transaction.pay(STEP_COST + element.len())?;
        edits.set(&position::whole(first + count * step), element)?;
    }
    list.write(transaction, &edits.0).map(|()| len + elements.len())
}

/// Replaces `key`, whatever it holds, with a list of `elements`.
pub(crate) fn store(transaction: &mut Transaction, key: &[u8], elements: &[&[u8]]) -> Result {
    if transaction.get(key)?.is_some() {
        transaction.write(Change::delete(key))?;
    }
    let list = open(transaction, key)?;
    push(transaction, list, End::Right, elements).map(drop)
}

pub(super) fn lpop(call: Call) -> Result {
    pop_command(call, End::Left)
}

pub(super) fn rpop(call: Call) -> Result {
    pop_command(call, End::Right)
}

fn pop_command(mut call: Call, end: End) -> Result {
    let count = match call.args {
        [_] => None,
        [_, count] => Some(pop_count(count)?),
        _ => return Err(Error::arity(call.name)),
    };
    let list = open(call.transaction, call.args[0])?;
    match (list.exists(), count) {
        (true, _) => return pop(&mut call, list, end, count),
        (false, None) => call.out.nil(),
        (false, Some(_)) => call.out.nil_array(),
    }
    Ok(())
}

/// Pops from a list that exists. The reply is one element, or with a `count` an array.
fn pop(call: &mut Call, list: Opened, end: End, count: Option<usize>) -> Result {
    let (all, mut edits) = (list.ordered(), Edits::default());
    if let Some(count) = count {
        let len = all.len();
        let ranks = if end == End::Left { 0..count.min(len) } else { len.saturating_sub(count)..len };
        call.out.array(ranks.len());
        write_strings(call, all.walk(ranks.clone(), end == End::Right).map(|(_, element)| element))?;
        edits.remove_ranks(all, ranks);
    } else if let Some((name, element)) = end.of(all) {
        write_strings(call, [element])?;
        edits.remove(name);
    }
    list.write(call.transaction, &edits.0)
}

/// Pops from the first of `keys` that exists, and replies with that key too. Returns whether there was one.
fn pop_first(call: &mut Call, keys: &[&[u8]], end: End, count: Option<usize>) -> Result<bool> {
    for key in keys {
        let list = open(call.transaction, key)?;
        if list.exists() {
            call.out.array(2);
            call.out.bulk(key);
            return pop(call, list, end, count).map(|()| true);
        }
    }
    call.out.nil_array();
    Ok(false)
}

pub(super) fn blpop(call: Call) -> Result {
    blocking_pop(call, End::Left)
}

pub(super) fn brpop(call: Call) -> Result {
    blocking_pop(call, End::Right)
}

fn blocking_pop(mut call: Call, end: End) -> Result {
    let (keys, seconds) = call.args.split_at(call.args.len() - 1);
    let timeout = timeout(seconds[0], &mut call)?;
    if !pop_first(&mut call, keys, end, None)? {
        call.transaction.block(Blocked::new(keys, &Want::Element, timeout));
    }
    Ok(())
}

fn parse_multiple_pop<'a>(args: &'a [&'a [u8]]) -> Result<(&'a [&'a [u8]], End, usize)> {
    multiple_pop(args, ["left", "right"]).map(|(keys, end, count)| (keys, [End::Left, End::Right][end], count))
}

pub(super) fn lmpop(mut call: Call) -> Result {
    let (keys, end, count) = parse_multiple_pop(call.args)?;
    pop_first(&mut call, keys, end, Some(count)).map(drop)
}

pub(super) fn blmpop(mut call: Call) -> Result {
    let (keys, end, count) = parse_multiple_pop(&call.args[1..])?;
    let timeout = timeout(call.args[0], &mut call)?;
    if !pop_first(&mut call, keys, end, Some(count))? {
        call.transaction.block(Blocked::new(keys, &Want::Element, timeout));
    }
    Ok(())
}

pub(super) fn lmove(mut call: Call) -> Result {
    let (from, to) = (End::parse(call.args[2])?, End::parse(call.args[3])?);
    move_element(&mut call, from, to).map(drop)
}

pub(super) fn rpoplpush(mut call: Call) -> Result {
    move_element(&mut call, End::Right, End::Left).map(drop)
}

pub(super) fn blmove(call: Call) -> Result {
    let (from, to) = (End::parse(call.args[2])?, End::parse(call.args[3])?);
    blocking_move(call, from, to)
}

pub(super) fn brpoplpush(call: Call) -> Result {
    blocking_move(call, End::Right, End::Left)
}

fn blocking_move(mut call: Call, from: End, to: End) -> Result {
    let timeout = timeout(call.args[call.args.len() - 1], &mut call)?;
    if !move_element(&mut call, from, to)? {
        call.transaction.block(Blocked::new(&call.args[..1], &Want::Element, timeout));
    }
    Ok(())
}

/// Moves an element from the first key to the second. Returns whether there was one.
fn move_element(call: &mut Call, from: End, to: End) -> Result<bool> {
    let (source, mut removal) = (open(call.transaction, call.args[0])?, Edits::default());
    let all = source.ordered();
    let Some((name, element)) = from.of(all) else {
        call.out.nil();
        return Ok(false);
    };
    let target = open(call.transaction, call.args[1])?;
    write_strings(call, [element])?;
    removal.remove(name);
    // The push comes first, so that a list that is both source and target is never empty, and keeps its expiry.
    push(call.transaction, target, to, &[element])?;
    source.write(call.transaction, &removal.0).map(|()| true)
}
