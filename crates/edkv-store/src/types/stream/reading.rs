//! `XREAD` and `XREADGROUP`.

use std::ops::Range;
use std::time::Duration;

use edkv_wire::resp::{Protocol, Writer};

use super::batch::{Batch, cost_of_names};
use super::groups::History;
use super::id::StreamId;
use super::layout::{Consumer, Group, GroupNames, Pending, Stream, put, write_entries, write_entry};
use crate::commands::arguments::{integer, keyword, timeout_ms};
use crate::commands::{Call, Error, Result, shown};
use crate::transaction::Overdraft;
use crate::transaction::{Blocked, Want};
use crate::types::ordered::SEARCH_COST;
use crate::types::ordered::effect::Edits;

/// The most new entries in a [`Batch`].
const MAX_DELIVERED: usize = 2000;

struct Options<'a> {
    count: usize,
    /// `Some(None)` waits for ever.
    block: Option<Option<Duration>>,
    /// The group and the consumer.
    reader: Option<(GroupNames<'a>, &'a [u8])>,
    no_ack: bool,
    keys: &'a [&'a [u8]],
    ids: &'a [&'a [u8]],
}

/// The positions of the keys, which are the first half of what follows `STREAMS`.
pub(super) fn keys(args: &[&[u8]]) -> Range<usize> {
    let mut at = 1;
    while let Some(option) = args.get(at) {
        match keyword(option).as_bytes() {
            b"streams" => return at + 1..at + 1 + (args.len() - at - 1) / 2,
            name => at += 1 + values_of(name),
        }
    }
    0..0
}

/// How many arguments belong to an option.
fn values_of(option: &[u8]) -> usize {
    match option {
        b"group" => 2,
        // An option of the change feed.
        b"prefix" => 1,
        b"count" | b"block" => 1,
        _ => 0,
    }
}

impl<'a> Options<'a> {
    fn parse(call: &Call<'a, '_>, has_group: bool) -> Result<Self> {
        let only_with_group = |option: &str| {
            Error::Reply(
                format!("ERR The {option} option is only supported by XREADGROUP. You called XREAD instead.").into(),
            )
        };
        let mut options = Self { count: usize::MAX, block: None, reader: None, no_ack: false, keys: &[], ids: &[] };
        let mut args = call.args;
        while options.keys.is_empty() {
            let Some((option, rest)) = args.split_first() else { return Err(Error::SYNTAX) };
            let name = keyword(option);
            match (name.as_bytes(), rest) {
                (b"block", [ms, ..]) => options.block = Some(timeout_ms(ms, call)?),
                (b"count", [count, ..]) => {
                    options.count = usize::try_from(integer(count)?).ok().filter(|&it| it > 0).unwrap_or(usize::MAX);
                }
                (b"streams", [_, ..]) if rest.len() % 2 == 1 => return Err(unbalanced(call.name, has_group)),
                (b"streams", [_, ..]) => (options.keys, options.ids) = rest.split_at(rest.len() / 2),
                (b"group", [_, _, ..]) if !has_group => return Err(only_with_group("GROUP")),
                (b"group", [group, consumer, ..]) => options.reader = Some((GroupNames(group), consumer)),
                (b"noack", _) if !has_group => return Err(only_with_group("NOACK")),
                (b"noack", _) => options.no_ack = true,
                _ => return Err(Error::SYNTAX),
            }
            args = &rest[values_of(name.as_bytes())..];
        }
        Ok(options)
    }
}

fn unbalanced(command: &str, has_group: bool) -> Error {
    let sign = if has_group { '>' } else { '$' };
    let text =
        format!("ERR Unbalanced '{command}' list of streams: for each stream key an ID or '{sign}' must be specified.");
    Error::Reply(text.into())
}

/// Writes the streams that have something to give, or nil, and returns whether any had. `write` is given each key's
/// place, writes that stream's entries, and returns whether the stream belongs in the reply.
fn write_streams(
    call: &mut Call,
    keys: &[&[u8]],
    mut write: impl FnMut(&mut Call, usize) -> Result<bool>,
) -> Result<bool> {
    let (start, is_map, mut count) = (call.out.len(), call.out.protocol() == Protocol::Resp3, 0);
    let write_count = if is_map { Writer::map } else { Writer::array };
    // Usually every stream has entries, and the reply then need not be moved.
    write_count(call.out, keys.len());
    let body_start = call.out.len();
    for (place, key) in keys.iter().enumerate() {
        let before = call.out.len();
        if !is_map {
            call.out.array(2);
        }
        call.out.bulk(key);
        if write(call, place)? { count += 1 } else { call.out.truncate(before) }
    }
    call.transaction.check_reply(call.out)?;
    if count < keys.len() {
        let streams = call.out.split_off(body_start);
        call.out.truncate(start);
        if count == 0 {
            call.out.nil_array()
        } else {
            write_count(call.out, count)
        }
        call.out.append(&streams);
    }
    Ok(count > 0)
}

pub(super) fn xread(mut call: Call) -> Result {
    const NEEDS_GROUP: &str =
        "ERR The > ID can be specified only when calling XREADGROUP using the GROUP <group> <consumer> option.";
    let (options, mut streams) = (Options::parse(&call, false)?, Vec::new());
    for (key, id) in options.keys.iter().zip(options.ids) {
        let stream = Stream::open(call.transaction, key)?;
        let last_id = stream.header().last_id;
        let after = match *id {
            b"$" => last_id,
            b"+" => StreamId::from_number(last_id.to_number().saturating_sub(1)),
            b">" => return Err(Error::reply(NEEDS_GROUP)),
            id => StreamId::parse(id)?,
        };
        streams.push((stream, after));
    }
    let has_entries = write_streams(&mut call, options.keys, |call, place| {
        let (stream, after) = &streams[place];
        let entries = stream.entries_after(*after);
        write_entries(call, stream, entries.clone(), options.count, false).map(|()| !entries.is_empty())
    })?;
    if let (false, Some(timeout)) = (has_entries, options.block) {
        let first_id = 1 + call.args.len() - options.ids.len();
        let pinned = (first_id..).zip(&streams).map(|(at, (_, after))| (at, after.to_string().into_bytes())).collect();
        let wants = options.keys.iter().zip(&streams).map(|(&key, (_, after))| (key.into(), Want::EntryAfter(*after)));
        call.transaction.block(Blocked { wants: wants.collect(), timeout, pinned });
    }
    Ok(())
}

pub(super) fn xreadgroup(mut call: Call) -> Result {
    let options = Options::parse(&call, true)?;
    let (group, consumer) = options.reader.ok_or(Error::reply("ERR Missing GROUP option for XREADGROUP"))?;
    call.transaction.pay(options.keys.len() * cost_of_names(group.0.len() + consumer.len()))?;
    let mut histories = Vec::new();
    for (key, id) in options.keys.iter().zip(options.ids) {
        if Stream::open(call.transaction, key)?.group(group.0).is_none() {
            let (key, group) = (shown(key), shown(group.0));
            let text =
                format!("NOGROUP No such key '{key}' or consumer group '{group}' in XREADGROUP with GROUP option");
            return Err(Error::Reply(text.into()));
        }
        histories.push(match *id {
            b">" => None,
            b"$" | b"+" => return Err(meaningless(char::from(id[0]))),
            id => Some(StreamId::parse(id)?).filter(|&id| id != StreamId::MAX),
        });
    }
    let mut delivery =
        Delivery { group, consumer, options: &options, batch: Batch::new(MAX_DELIVERED, group.0, consumer) };
    let has_entries = write_streams(&mut call, options.keys, |call, place| {
        let ((stream, state), mut edits) =
            (Stream::with_group(call.transaction, options.keys[place], group.0)?, Edits::default());
        let got_new = match histories[place] {
            None => delivery.of_new_entries(call, &stream, state, &mut edits)?,
            Some(after) => delivery.again(call, &stream, after, &mut edits).map(|()| false)?,
        };
        // `NOACK` drains a full node with no overdraft. Its consumer owns no entry, and so can do without a record.
        let is_draining = options.no_ack && call.transaction.is_full();
        if !is_draining || stream.get::<Consumer>(&group.consumers().end(consumer)).is_some() {
            group.touch(&mut edits, &stream, consumer, call.transaction.now_ms(), got_new && !options.no_ack)?;
        }
        match is_draining {
            true => call.transaction.renumber(|transaction| stream.write(transaction, edits))?,
            false => {
                call.transaction.on_overdraft(Overdraft::FOR_READS, |transaction| stream.write(transaction, edits))?
            }
        }
        Ok(got_new || histories[place].is_some())
    })?;
    if let (false, Some(timeout)) = (has_entries, options.block) {
        call.transaction.block(Blocked::new(options.keys, &Want::EntryFor(group.0.into()), timeout));
    }
    Ok(())
}

fn meaningless(id: char) -> Error {
    let text = format!(
        "ERR The {id} ID is meaningless in the context of XREADGROUP: you want to read the history of this consumer by \
         specifying a proper ID, or use the > ID to get new messages. The {id} ID would just return an empty result set."
    );
    Error::Reply(text.into())
}

/// One `XREADGROUP`.
struct Delivery<'a> {
    group: GroupNames<'a>,
    consumer: &'a [u8],
    options: &'a Options<'a>,
    /// Every stream may give one entry beyond this, so that none starves the others.
    batch: Batch,
}

impl Delivery<'_> {
    /// Writes the entries that the group has not had, and makes them pending. Returns whether there were any.
    fn of_new_entries(
        &mut self,
        call: &mut Call,
        stream: &Stream,
        mut state: Group,
        edits: &mut Edits,
    ) -> Result<bool> {
        let new = stream.entries_after(state.last_delivered);
        let entries = stream.walk(new.clone(), false).take(self.options.count).enumerate();
        let count = entries.take_while(|&(place, (_, entry))| self.batch.fits(Some(entry)) || place == 0).count();
        if count == 0 {
            return Ok(false);
        }
        write_entries(call, stream, new.clone(), count, false)?;
        let (history, pending) = (History::of(stream), self.group.pending());
        let delivery = Pending { consumer: self.consumer, delivered_at: call.transaction.latest_ms(), deliveries: 1 };
        for (id, _) in stream.walk(new, false).take(count) {
            state = history.advance(state, id);
            if !self.options.no_ack {
                call.transaction.pay(SEARCH_COST + 4 * (pending.len() + self.consumer.len()))?;
                self.group.deliver(edits, id, stream.get(&pending.id(id)), delivery)?;
            }
        }
        put(edits, &self.group.own(), &state).map(|()| true)
    }

    /// Writes the consumer's pending entries after `after`, and counts that as a delivery.
    fn again(&self, call: &mut Call, stream: &Stream, after: StreamId, edits: &mut Edits) -> Result {
        let first = after.next().unwrap_or(StreamId::MAX);
        let owned = stream.between(&self.group.owned_by(self.consumer), first, StreamId::MAX);
        call.out.array(owned.len().min(self.options.count));
        for (id, _) in stream.walk(owned, false).take(self.options.count) {
            let (entry, name) = (stream.entry(id), self.group.pending().id(id));
            call.transaction.pay(2 * SEARCH_COST + 4 * name.len())?;
            write_entry(call, id, entry)?;
            if let Some(old) = entry.and(stream.get::<Pending>(&name)) {
                let (delivered_at, deliveries) = (call.transaction.latest_ms(), old.deliveries.saturating_add(1));
                put(edits, &name, &Pending { delivered_at, deliveries, ..old })?;
            }
        }
        Ok(())
    }
}
