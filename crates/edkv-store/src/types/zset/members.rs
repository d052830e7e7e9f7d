//! Commands that add, remove and read single members.

use std::collections::{BTreeMap, BTreeSet};

use smallvec::SmallVec;

use super::access::{self, open, open_members, peek};
use super::edit::Edit;
use super::score::{self, Listing, write_score};
use super::value::{Member, Members, entry_of};
use crate::buffer::Buffer;
use crate::commands::arguments::{keyword, random_count};
use crate::commands::arithmetic::NOT_A_FLOAT;
use crate::commands::expiry::TimeFormat;
use crate::commands::{Call, Error, Result, bulk_or_nil};
use crate::effect::{Change, Kind};
use crate::record::{NEVER, Record};
use crate::scan::Scan;
use crate::types::{Wanted, of_type};
use crate::work::{self, ELEMENT};

/// The options of `ZADD`, `GEOADD`, and their `ED.` forms.
#[derive(Default)]
pub(super) struct AddOptions<'a> {
    pub nx: bool,
    pub xx: bool,
    gt: bool,
    lt: bool,
    incr: bool,
    ch: bool,
    expiry: Option<(TimeFormat, &'a [u8])>,
    durable: bool,
}

impl<'a> AddOptions<'a> {
    /// Reads the options of `command`, up to the first argument that is not one. Also returns the remaining arguments.
    #[inline]
    pub(super) fn parse(mut args: &'a [&'a [u8]], command: &str) -> (Self, &'a [&'a [u8]]) {
        let (mut options, is_ed, is_geo) = (Self::default(), command.starts_with("ed."), command.ends_with("geoadd"));
        while let [option @ [b'A'..=b'z', ..], rest @ ..] = args {
            match (keyword(option).as_str(), rest) {
                ("nx", _) => options.nx = true,
                ("xx", _) => options.xx = true,
                ("gt", _) if !is_geo => options.gt = true,
                ("lt", _) if !is_geo => options.lt = true,
                ("ch", _) => options.ch = true,
                ("incr", _) if !is_geo => options.incr = true,
                ("durable", _) if is_ed => options.durable = true,
                (name @ ("px" | "pxat"), [time, ..]) if is_ed => {
                    (options.expiry, args) =
                        (TimeFormat::of_option(name.as_bytes()).map(|format| (format, *time)), rest)
                }
                _ => break,
            }
            args = &args[1..];
        }
        (options, args)
    }
}

/// Whether an `ED.ZADD` or `ED.GEOADD` has the option `DURABLE`. `args` begin with the command's name.
pub(super) fn asks_durable(args: &[&[u8]]) -> bool {
    AddOptions::parse(args.get(2..).unwrap_or_default(), "ed.zadd").0.durable
}

pub(super) fn zadd(call: Call) -> Result {
    let (options, rest) = AddOptions::parse(&call.args[1..], call.name);
    let (pairs @ [_, ..], []) = rest.as_chunks() else { return Err(Error::SYNTAX) };
    if options.nx && options.xx {
        return Err(Error::reply("ERR XX and NX options at the same time are not compatible"));
    } else if [options.nx, options.gt, options.lt].iter().filter(|&&is_set| is_set).count() > 1 {
        return Err(Error::reply("ERR GT, LT, and/or NX options at the same time are not compatible"));
    } else if options.incr && pairs.len() > 1 {
        return Err(Error::reply("ERR INCR option supports a single increment-element pair"));
    }
    let work = call.transaction.work();
    let members: Option<SmallVec<[_; 4]>> =
        pairs.iter().map(|&[score, name]| Some((name, score::parse(score, work)?))).collect();
    add(call, &options, &members.ok_or(NOT_A_FLOAT)?)
}

/// The last member of a `ZADD`.
pub(super) fn last_member<'a>(args: &[&'a [u8]]) -> Option<Wanted<'a>> {
    args.last_chunk().map(|&[score, name]| Wanted::Named(name, score::guess(score)))
}

pub(super) fn zincrby(call: Call) -> Result {
    let member = (call.args[2], score::parse(call.args[1], call.transaction.work()).ok_or(NOT_A_FLOAT)?);
    add(call, &AddOptions { incr: true, ..AddOptions::default() }, &[member])
}

/// Writes names and scores to the first key, and gives `ZADD`'s reply.
pub(super) fn add(call: Call, options: &AddOptions, members: &[(&[u8], f64)]) -> Result {
    let (key, kind) = (call.args[0], access::kind_of_edits(call.transaction));
    let expires_at = options.expiry.map(|(format, time)| format.positive_deadline(time, &call)).transpose()?;
    let was_opened = call.transaction.may_have_expired_keys();
    if was_opened {
        open_members(call.transaction, key, members.iter().map(|&(name, _)| name))?;
    }
    let (mut work, mut body) = (*call.transaction.work(), Buffer::new());
    let (left, record) = (work.left(), of_type(call.transaction.get(key)?, Kind::Members)?);
    let (set, key_expires_at) = (Members::of(record), record.and_then(Record::expires_at));
    // A command may name a member twice. The log gets only the member's last state.
    let (mut changed, mut count, mut last_score) = (BTreeMap::new(), 0, None);
    for &(name, score) in members {
        work.pay(if was_opened { 0 } else { access::cost_of_lookup(record.is_some(), name) })?;
        let old = changed.get(name).copied().or_else(|| set.state(name));
        let old_score = old.map(|(score, _)| score);
        if if old.is_some() { options.nx } else { options.xx } {
            continue;
        }
        let score = old_score.filter(|_| options.incr).map_or(score, |old| old + score);
        if score.is_nan() {
            return Err(Error::reply("ERR resulting score is not a number (NaN)"));
        }
        if old_score.is_some_and(|old| (options.gt && score <= old) || (options.lt && score >= old)) {
            continue;
        }
        count += i64::from(old.is_none() || (options.ch && old_score != Some(score)));
        last_score = Some(score);
        if old != Some((score, expires_at)) {
            // Adding zero turns -0 into 0.
            let state = (score + 0.0, expires_at);
            match members {
                [_] => access::add_edit(Edit { name, state: Some(state) }, kind, &mut body, &mut { work })?,
                _ => _ = changed.insert(name, state),
            }
        }
    }
    call.transaction.pay(left - work.left())?;
    for (name, &state) in &changed {
        access::add_edit(Edit { name, state: Some(state) }, kind, &mut body, &mut work)?;
    }
    if !body.is_empty() {
        call.transaction.write(Change { kind, key, expires_at: key_expires_at, body: &body })?;
        if expires_at.is_some_and(|at| at < call.transaction.shown_from_ms()) {
            call.transaction.late_members += members.len();
        }
    }
    if options.incr {
        write_score(call.out, last_score)
    } else {
        call.out.int(count)
    }
    Ok(())
}

/// Looks up `names` in the first key.
pub(super) fn named(call: &mut Call, names: &[&[u8]]) -> Result<Vec<Option<Member>>> {
    let set = open_members(call.transaction, call.args[0], names.iter().copied())?;
    Ok(names.iter().map(|name| set.get(name)).collect())
}

pub(super) fn zrem(mut call: Call) -> Result {
    let (key, names) = (call.args[0], &call.args[1..]);
    let found = names.iter().zip(named(&mut call, names)?).filter_map(|(name, member)| member.map(|_| *name));
    let found: BTreeSet<_> = found.collect();
    access::write(call.transaction, key, found.iter().map(|name| Edit::remove(name)))?;
    call.out.int(found.len() as i64);
    Ok(())
}

pub(super) fn zscore(mut call: Call) -> Result {
    let names = &call.args[1..];
    named(&mut call, names)?.into_iter().for_each(|member| write_score(call.out, member.map(|it| it.score)));
    Ok(())
}

pub(super) fn zmscore(mut call: Call) -> Result {
    let names = &call.args[1..];
    let members = named(&mut call, names)?;
    call.out.array(members.len());
    members.into_iter().for_each(|member| write_score(call.out, member.map(|it| it.score)));
    Ok(())
}

pub(super) fn zrank(call: Call) -> Result {
    rank(call, false)
}

pub(super) fn zrevrank(call: Call) -> Result {
    rank(call, true)
}

fn rank(call: Call, is_reversed: bool) -> Result {
    let with_score = match call.args {
        [_, _] => false,
        [_, _, option] if keyword(option).as_str() == "withscore" => true,
        [_, _, _] => return Err(Error::SYNTAX),
        _ => return Err(Error::arity(call.name)),
    };
    call.transaction.pay(4 * work::lookup(call.args[1]))?;
    let set = open(call.transaction, call.args[0])?;
    let rank = |member| if is_reversed { set.len() - 1 - set.rank(member) } else { set.rank(member) } as i64;
    match (&set.get(call.args[1]), with_score) {
        (None, false) => call.out.nil(),
        (None, true) => call.out.nil_array(),
        (Some(member), false) => call.out.int(rank(member)),
        (Some(member), true) => {
            call.out.array(2);
            call.out.int(rank(member));
            write_score(call.out, Some(member.score));
        }
    }
    Ok(())
}

pub(super) fn zrandmember(mut call: Call) -> Result {
    let (count, with_scores) = random_count(&call.args[1..], "withscores")?;
    let set = open(call.transaction, call.args[0])?;
    let set = set.by_score();
    let allows_repeats = count.is_some_and(|count| count < 0) && set.len() > 0;
    let wanted = count.map_or(1, |count| count.unsigned_abs() as usize);
    let wanted = if allows_repeats { wanted } else { wanted.min(set.len()) };
    call.transaction.pay(wanted * work::lookup(&[]))?;
    // A partial Fisher-Yates shuffle of the ranks, which stores only the positions that have moved.
    let (random, mut moved) = (call.transaction.random(), BTreeMap::new());
    let pick = |taken: usize| {
        let at = random.usize(if allows_repeats { 0 } else { taken }..set.len());
        let displaced = *moved.get(&taken).unwrap_or(&taken);
        if allows_repeats { at } else { moved.insert(at, displaced).unwrap_or(at) }
    };
    let ranks: Vec<_> = (0..wanted).map(pick).collect();
    let mut picks = set.at(ranks).map(|member| (member.name(), member.score));
    if count.is_none() {
        bulk_or_nil(call.out, picks.next().map(|(name, _)| name));
        return Ok(());
    }
    Listing::new(with_scores, call.out).write(&mut call, wanted, picks)
}

/// `ED.ZEXPIRES key`: whether any member has its own expiry. No Redis command shows that, and `edkv import` must know.
/// With members, the reply is what `PEXPIRETIME` would give for each.
pub(super) fn zexpires(mut call: Call) -> Result {
    if let names @ [_, ..] = &call.args[1..] {
        let members = named(&mut call, names)?;
        call.out.array(members.len());
        let time = |member: Member| if member.expires_at == NEVER { -1 } else { member.expires_at as i64 };
        members.into_iter().for_each(|member| call.out.int(member.map_or(-2, time)));
        return Ok(());
    }
    let (earliest, _) = open(call.transaction, call.args[0])?.members().expiries();
    call.out.int(i64::from(earliest != NEVER));
    Ok(())
}

pub(super) fn zscan(call: Call) -> Result {
    /// Valkey returns a set of up to this size in one step, in order.
    const MAX_WHOLE: usize = 128;
    let (key, cursor) = (call.args[0], Scan::cursor(call.args[1])?);
    let order = call.transaction.order_for(cursor);
    let set = peek(call.transaction, key)?;
    // Valkey does not look at the options if the key is missing.
    let (scan, no_scores) = Scan::of_elements(if set.len() == 0 { &[] } else { &call.args[2..] }, Some("noscores"))?;
    let (work, mut found) = (call.transaction.work(), Vec::new());
    let next = if let Members::Indexed(set) = set.members()
        && set.len() > MAX_WHOLE
    {
        let add = |record| found.push(Member::of(entry_of(record)));
        scan.step(&set.by_name, order, cursor, work, Record::memory, add)?
    } else {
        for member in set.by_score().at(0..set.len()) {
            work.pay(ELEMENT + 2 * member.name().len())?;
            found.extend(scan.matches(member.name(), work)?.then(|| member.clone()));
        }
        0
    };
    drop(set);
    let now_ms = call.transaction.shown_from_ms();
    let expired: Vec<_> = found.extract_if(.., |member| member.is_expired(now_ms)).collect();
    access::remove_expired(call.transaction, key, &expired)?;
    call.out.array(2);
    call.out.bulk(next.to_string());
    call.out.array(if no_scores { found.len() } else { 2 * found.len() });
    for member in found {
        call.out.bulk(member.name());
        if !no_scores {
            call.out.bulk(score::format(member.score));
        }
    }
    Ok(())
}
