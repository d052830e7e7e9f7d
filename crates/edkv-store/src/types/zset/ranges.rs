//! Commands on a range of ranks, scores or names. Every range is first turned into ranks.

use std::ops::Range;

use super::access::{self, OpenSet, open};
use super::score::{self, Listing};
use super::value::Member;
use crate::commands::arguments::{integer, keyword, multiple_pop, pop_count, rank_range, timeout};
use crate::commands::{Call, Error, Result};
use crate::effect::Change;
use crate::transaction::{Blocked, Transaction, Want};
use crate::work::{self, ELEMENT, Work};

#[derive(Clone, Copy, PartialEq)]
enum By {
    Rank,
    Score,
    Name,
}

/// A place between two members.
#[derive(Clone, Copy)]
enum Edge<'a> {
    Start,
    End,
    /// Before all members with this score, or after them.
    Score(f64, Side),
    Name(&'a [u8], Side),
}

#[derive(Clone, Copy, PartialEq)]
enum Side {
    Before,
    After,
}

enum Bounds<'a> {
    /// Inclusive. A negative rank counts from the end.
    Ranks(i64, i64),
    Edges(Edge<'a>, Edge<'a>),
}

impl<'a> Bounds<'a> {
    fn parse(by: By, min: &'a [u8], max: &'a [u8], work: &mut Work) -> Result<Self> {
        let edges = |parse: &mut dyn FnMut(&'a [u8], Side, Side) -> Option<Edge<'a>>, error| {
            let (min, max) = (parse(min, Side::Before, Side::After), parse(max, Side::After, Side::Before));
            min.zip(max).map(|(min, max)| Self::Edges(min, max)).ok_or(Error::reply(error))
        };
        match by {
            By::Rank => Ok(Self::Ranks(integer(min)?, integer(max)?)),
            By::Score => edges(
                &mut |text, inclusive, exclusive| Edge::parse_score(text, inclusive, exclusive, work),
                "ERR min or max is not a float",
            ),
            By::Name => edges(&mut Edge::parse_name, "ERR min or max not valid string range item"),
        }
    }

    /// The ranks within the bounds. `is_reversed` says that [`Self::Ranks`] count from the highest score.
    fn ranks(&self, set: &OpenSet, is_reversed: bool, transaction: &mut Transaction) -> Result<Range<usize>> {
        let (start, end) = match *self {
            Self::Edges(min, max) => (min.rank(set, transaction)?, max.rank(set, transaction)?),
            Self::Ranks(first, last) => {
                let is_from_start = first >= 0 && last >= 0 && !is_reversed;
                let len = set.len_up_to(if is_from_start { last as usize + 1 } else { usize::MAX });
                let Range { start, end } = rank_range(first, last, len);
                if is_reversed { (len - end, len - start) } else { (start, end) }
            }
        };
        Ok(start..end.max(start))
    }
}

impl<'a> Edge<'a> {
    fn parse_score(text: &'a [u8], inclusive: Side, exclusive: Side, work: &mut Work) -> Option<Self> {
        let (number, side) = text.strip_prefix(b"(").map_or((text, inclusive), |number| (number, exclusive));
        Some(Self::Score(if number.is_empty() { 0.0 } else { score::parse_lenient(number, work)? }, side))
    }

    fn parse_name(text: &'a [u8], inclusive: Side, exclusive: Side) -> Option<Self> {
        match text {
            b"-" => Some(Self::Start),
            b"+" => Some(Self::End),
            [b'[', name @ ..] => Some(Self::Name(name, inclusive)),
            [b'(', name @ ..] => Some(Self::Name(name, exclusive)),
            _ => None,
        }
    }

    /// How many members come before the edge.
    fn rank(self, set: &OpenSet, transaction: &mut Transaction) -> Result<usize> {
        transaction.pay(work::lookup(if let Self::Name(name, _) = self { name } else { &[] }))?;
        Ok(set.partition_point(|own_name, own_score| match self {
            Self::Start => false,
            Self::End => true,
            Self::Score(score, side) => own_score < score || (side == Side::After && own_score == score),
            Self::Name(name, side) => own_name < name || (side == Side::After && own_name == name),
        }))
    }
}

pub(super) fn zcard(call: Call) -> Result {
    call.out.int(open(call.transaction, call.args[0])?.len() as i64);
    Ok(())
}

pub(super) fn zcount(call: Call) -> Result {
    count(call, By::Score)
}

pub(super) fn zlexcount(call: Call) -> Result {
    count(call, By::Name)
}

fn count(call: Call, by: By) -> Result {
    let bounds = Bounds::parse(by, call.args[1], call.args[2], call.transaction.work())?;
    let set = open(call.transaction, call.args[0])?;
    call.out.int(bounds.ranks(&set, false, call.transaction)?.len() as i64);
    Ok(())
}

pub(super) fn zrange(call: Call) -> Result {
    range(call, None, None)
}

pub(super) fn zrangestore(call: Call) -> Result {
    let target = call.args[0];
    range(Call { args: &call.args[1..], ..call }, None, Some(target))
}

pub(super) fn zrevrange(call: Call) -> Result {
    range(call, Some((By::Rank, true)), None)
}

pub(super) fn zrangebyscore(call: Call) -> Result {
    range(call, Some((By::Score, false)), None)
}

pub(super) fn zrevrangebyscore(call: Call) -> Result {
    range(call, Some((By::Score, true)), None)
}

pub(super) fn zrangebylex(call: Call) -> Result {
    range(call, Some((By::Name, false)), None)
}

pub(super) fn zrevrangebylex(call: Call) -> Result {
    range(call, Some((By::Name, true)), None)
}

/// `ZRANGE`. `fixed` is the kind of range and whether it is reversed, for the commands whose name says both.
fn range(mut call: Call, fixed: Option<(By, bool)>, target: Option<&[u8]>) -> Result {
    let (mut by, mut is_reversed) = fixed.unzip();
    let (mut with_scores, mut offset, mut limit) = (false, 0, -1);
    let mut options = call.args[3..].iter();
    while let Some(option) = options.next() {
        match (keyword(option).as_str(), options.as_slice()) {
            ("withscores", _) if target.is_none() => with_scores = true,
            ("limit", [first, count, rest @ ..]) => {
                (offset, limit, options) = (integer(first)?, integer(count)?, rest.iter())
            }
            ("rev", _) if is_reversed.is_none() => is_reversed = Some(true),
            ("byscore", _) if by.is_none() => by = Some(By::Score),
            ("bylex", _) if by.is_none() => by = Some(By::Name),
            _ => return Err(Error::SYNTAX),
        }
    }
    let (by, is_reversed) = (by.unwrap_or(By::Rank), is_reversed.unwrap_or(false));
    if by == By::Rank && limit != -1 {
        return Err(Error::reply(
            "ERR syntax error, LIMIT is only supported in combination with either BYSCORE or BYLEX",
        ));
    } else if by == By::Name && with_scores {
        return Err(Error::reply("ERR syntax error, WITHSCORES not supported in combination with BYLEX"));
    }
    let (min, max) = if is_reversed && by != By::Rank { (2, 1) } else { (1, 2) };
    let bounds = Bounds::parse(by, call.args[min], call.args[max], call.transaction.work())?;
    let set = open(call.transaction, call.args[0])?;
    let all = bounds.ranks(&set, is_reversed, call.transaction)?;

    // A negative offset skips everything, and a negative limit is no limit.
    let skipped = if by == By::Rank { 0 } else { usize::try_from(offset).unwrap_or(usize::MAX).min(all.len()) };
    let len = usize::try_from(limit).unwrap_or(usize::MAX).min(all.len() - skipped);
    let start = if is_reversed { all.end - skipped - len } else { all.start + skipped };
    let members = set.entries(start..start + len, is_reversed);
    let Some(target) = target else { return Listing::new(with_scores, call.out).write(&mut call, len, members) };
    access::store(call.transaction, target, members)?;
    call.out.int(len as i64);
    Ok(())
}

pub(super) fn zremrangebyrank(call: Call) -> Result {
    remove_range(call, By::Rank)
}

pub(super) fn zremrangebyscore(call: Call) -> Result {
    remove_range(call, By::Score)
}

pub(super) fn zremrangebylex(call: Call) -> Result {
    remove_range(call, By::Name)
}

fn remove_range(call: Call, by: By) -> Result {
    let (key, bounds) = (call.args[0], Bounds::parse(by, call.args[1], call.args[2], call.transaction.work())?);
    let set = open(call.transaction, key)?;
    let ranks = bounds.ranks(&set, false, call.transaction)?;
    call.out.int(ranks.len() as i64);
    remove_ranks(call.transaction, key, set, ranks)
}

/// Removing every member deletes the key, which is cheap for a set of any size.
fn remove_ranks(transaction: &mut Transaction, key: &[u8], set: OpenSet, ranks: Range<usize>) -> Result {
    if !ranks.is_empty() && ranks.start == 0 && ranks.end == set.len_up_to(ranks.end + 1) {
        return Ok(transaction.write(Change::delete(key))?);
    }
    transaction.pay(ranks.len() * ELEMENT)?;
    let members: Vec<Member> = set.entries(ranks, false).map(|(name, score)| Member::new(name, score, None)).collect();
    drop(set);
    access::remove(transaction, key, &members)
}

pub(super) fn zpopmin(call: Call) -> Result {
    pop_one_key(call, false)
}

pub(super) fn zpopmax(call: Call) -> Result {
    pop_one_key(call, true)
}

fn pop_one_key(mut call: Call, is_max: bool) -> Result {
    let (count, listing) = match call.args {
        [_] => (1, Listing::Flat),
        [_, count] => (pop_count(count)?, Listing::new(true, call.out)),
        _ => return Err(Error::SYNTAX),
    };
    let key = call.args[0];
    let set = open(call.transaction, key)?;
    pop(&mut call, key, set, is_max, count, listing)
}

pub(super) fn zmpop(mut call: Call) -> Result {
    let (keys, end, count) = multiple_pop(call.args, ["min", "max"])?;
    pop_first(&mut call, keys, end == 1, Some(count)).map(drop)
}

pub(super) fn bzmpop(mut call: Call) -> Result {
    let (keys, end, count) = multiple_pop(&call.args[1..], ["min", "max"])?;
    let timeout = timeout(call.args[0], &mut call)?;
    if !pop_first(&mut call, keys, end == 1, Some(count))? {
        call.transaction.block(Blocked::new(keys, &Want::Member, timeout));
    }
    Ok(())
}

pub(super) fn bzpopmin(call: Call) -> Result {
    blocking_pop(call, false)
}

pub(super) fn bzpopmax(call: Call) -> Result {
    blocking_pop(call, true)
}

fn blocking_pop(mut call: Call, is_max: bool) -> Result {
    let (keys, seconds) = call.args.split_at(call.args.len() - 1);
    let timeout = timeout(seconds[0], &mut call)?;
    if !pop_first(&mut call, keys, is_max, None)? {
        call.transaction.block(Blocked::new(keys, &Want::Member, timeout));
    }
    Ok(())
}

/// Pops from the first of `keys` that exists, and replies with that key too. Returns whether there was one.
/// Without a `count`, one member and its score follow the key directly.
fn pop_first(call: &mut Call, keys: &[&[u8]], is_max: bool, count: Option<usize>) -> Result<bool> {
    for key in keys {
        let set = open(call.transaction, key)?;
        if set.len_up_to(1) == 0 {
            continue;
        }
        call.out.array(if count.is_some() { 2 } else { 3 });
        call.out.bulk(key);
        if let Some(count) = count {
            return pop(call, key, set, is_max, count, Listing::Pairs).map(|()| true);
        }
        let rank = if is_max { set.len() - 1 } else { 0 };
        for (name, score) in set.entries(rank..rank + 1, false) {
            call.out.bulk(name);
            score::write_score(call.out, Some(score));
        }
        return remove_ranks(call.transaction, key, set, rank..rank + 1).map(|()| true);
    }
    call.out.nil_array();
    Ok(false)
}

fn pop(call: &mut Call, key: &[u8], set: OpenSet, is_max: bool, count: usize, listing: Listing) -> Result {
    let end = set.len_up_to(if is_max { usize::MAX } else { count });
    let ranks = end.saturating_sub(count)..end;
    listing.write(call, ranks.len(), set.entries(ranks.clone(), is_max))?;
    remove_ranks(call.transaction, key, set, ranks)
}
