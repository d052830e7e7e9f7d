//! `XINFO`.

use edkv_wire::resp::Writer;

use super::groups::{History, named};
use super::id::StreamId;
use super::layout::{Consumer, Group, GroupNames, Name, Pending, Stream, Tag, state, write_entries, write_entry};
use crate::commands::arguments::{integer, keyword};
use crate::commands::{Call, Error, Result, Subcommand};
use crate::types::ordered::SEARCH_COST;

pub(super) const SUBCOMMANDS: &[Subcommand] = &[
    ("consumers", 4, "key group", consumers),
    ("groups", 3, "key", groups),
    ("stream", -3, "key [FULL [COUNT count]]", stream),
];

pub(super) fn xinfo(call: Call) -> Result {
    call.run_subcommand(SUBCOMMANDS)
}

fn existing<'k>(call: &mut Call<'k, '_>) -> Result<Stream<'k>> {
    Some(Stream::open(call.transaction, call.args[0])?).filter(Stream::exists).ok_or(Error::reply("ERR no such key"))
}

fn int(out: &mut Writer, name: &str, number: impl TryInto<i64>) {
    out.bulk(name);
    out.int(number.try_into().unwrap_or(i64::MAX));
}

fn id(out: &mut Writer, name: &str, id: StreamId) {
    out.bulk(name);
    id.write(out);
}

fn begin_named(out: &mut Writer, fields: usize, name: &[u8]) {
    out.map(fields);
    out.bulk("name");
    out.bulk(name);
}

fn write_progress(out: &mut Writer, history: History, group: Group) {
    id(out, "last-delivered-id", group.last_delivered);
    for (name, number) in [("entries-read", group.entries_read.map(|it| it as i64)), ("lag", history.lag(group))] {
        out.bulk(name);
        match number {
            Some(number) => out.int(number),
            None => out.nil(),
        }
    }
}

fn consumers(mut call: Call) -> Result {
    let (stream, now) = (existing(&mut call)?, call.transaction.now_ms());
    let group = named(&call, &stream)?;
    let consumers = stream.list_without_searches::<Consumer>(&group.consumers(), call.transaction)?;
    let owners = stream.owners(group, call.transaction)?;
    call.out.array(consumers.len());
    for (name, consumer) in consumers {
        begin_named(call.out, 4, name);
        int(call.out, "pending", owners.get(name).copied().unwrap_or(0));
        int(call.out, "idle", now.saturating_sub(consumer.seen_at));
        int(call.out, "inactive", consumer.active_at.map_or(-1, |at| now.saturating_sub(at) as i64));
        call.transaction.check_reply(call.out)?;
    }
    Ok(())
}

fn groups(mut call: Call) -> Result {
    let stream = existing(&mut call)?;
    let (groups, history) = (stream.list::<Group>(&Name::new(Tag::Group), call.transaction)?, History::of(&stream));
    call.out.array(groups.len());
    for (name, group) in groups {
        begin_named(call.out, 6, name);
        int(call.out, "consumers", stream.under(&GroupNames(name).consumers()).len());
        int(call.out, "pending", stream.under(&GroupNames(name).pending()).len());
        write_progress(call.out, history, group);
        call.transaction.check_reply(call.out)?;
    }
    Ok(())
}

fn stream(mut call: Call) -> Result {
    const DEFAULT_COUNT: usize = 10;
    let (stream, is) = (existing(&mut call)?, |word: &[u8], option: &str| keyword(word).as_str() == option);
    let full_count = match call.args {
        [_] => None,
        [_, full] if is(full, "full") => Some(DEFAULT_COUNT),
        [_, full, option, count] if is(full, "full") && is(option, "count") => match integer(count)? {
            0 => Some(usize::MAX),
            count => Some(usize::try_from(count).unwrap_or(DEFAULT_COUNT)),
        },
        _ => return Err(Error::subcommand_syntax(call.name, "stream")),
    };
    let history = History::of(&stream);
    call.out.map(if full_count.is_some() { 9 } else { 10 });
    int(call.out, "length", history.len);
    // There is no radix tree, but libraries require these fields.
    int(call.out, "radix-tree-keys", history.len);
    int(call.out, "radix-tree-nodes", stream.all().len());
    id(call.out, "last-generated-id", history.header.last_id);
    id(call.out, "max-deleted-entry-id", history.header.max_deleted_id);
    int(call.out, "entries-added", history.added());
    id(call.out, "recorded-first-entry-id", history.first_id);
    if let Some(count) = full_count {
        call.out.bulk("entries");
        write_entries(&mut call, &stream, stream.entries(), count, false)?;
        return write_full_groups(&mut call, &stream, count);
    }
    int(call.out, "groups", stream.under(&Name::new(Tag::Group)).len());
    for (name, is_last) in [("first-entry", false), ("last-entry", true)] {
        call.out.bulk(name);
        match stream.walk(stream.entries(), is_last).next() {
            Some((id, entry)) => write_entry(&mut call, id, Some(entry))?,
            None => call.out.nil(),
        }
    }
    Ok(())
}

fn write_full_groups(call: &mut Call, stream: &Stream, count: usize) -> Result {
    let (groups, history) = (stream.list::<Group>(&Name::new(Tag::Group), call.transaction)?, History::of(stream));
    call.out.bulk("groups");
    call.out.array(groups.len());
    for (name, group) in groups {
        begin_named(call.out, 7, name);
        write_progress(call.out, history, group);
        let group = GroupNames(name);
        write_pending(call, stream, group, None, count)?;
        let consumers = stream.list::<Consumer>(&group.consumers(), call.transaction)?;
        call.out.bulk("consumers");
        call.out.array(consumers.len());
        for (name, consumer) in consumers {
            begin_named(call.out, 5, name);
            int(call.out, "seen-time", consumer.seen_at);
            int(call.out, "active-time", consumer.active_at.map_or(-1, |at| at as i64));
            write_pending(call, stream, group, Some(name), count)?;
        }
    }
    Ok(())
}

/// Writes the number of the group's pending entries, or of one consumer's, and the first `count` of them.
fn write_pending(call: &mut Call, stream: &Stream, group: GroupNames, owner: Option<&[u8]>, count: usize) -> Result {
    let (names, ranks) = (group.pending(), stream.under(&owner.map_or(group.pending(), |it| group.owned_by(it))));
    call.transaction.pay(ranks.len().min(count) * SEARCH_COST / if owner.is_some() { 1 } else { 8 })?;
    let with_state = |(id, value)| Some((id, if owner.is_some() { stream.get(&names.id(id))? } else { state(value) }));
    let listed: Vec<(_, Pending)> = stream.walk(ranks.clone(), false).take(count).filter_map(with_state).collect();
    int(call.out, "pel-count", ranks.len());
    call.out.bulk("pending");
    call.out.array(listed.len());
    for (id, pending) in listed {
        call.out.array(if owner.is_some() { 3 } else { 4 });
        id.write(call.out);
        if owner.is_none() {
            call.out.bulk(pending.consumer);
        }
        call.out.int(pending.delivered_at as i64);
        call.out.int(pending.deliveries as i64);
        call.transaction.check_reply(call.out)?;
    }
    Ok(call.transaction.check_reply(call.out)?)
}
