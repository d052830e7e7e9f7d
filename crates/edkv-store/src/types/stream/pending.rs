//! Acknowledging and listing the entries that a group has delivered.

use super::entries::parse_ids;
use super::id::StreamId;
use super::layout::{GroupNames, Pending, Stream, state};
use crate::commands::arguments::{integer, keyword};
use crate::commands::{Call, Error, Result};
use crate::types::ordered::effect::Edits;
use crate::types::ordered::{SEARCH_COST, STEP_COST};

pub(super) fn xack(mut call: Call) -> Result {
    let (stream, group) = (Stream::open(call.transaction, call.args[0])?, GroupNames(call.args[1]));
    // Valkey does not look at the ids if the group is missing.
    let texts = if stream.group(group.0).is_some() { &call.args[2..] } else { &[] };
    let (names, mut edits, mut count) = (group.pending(), Edits::default(), 0);
    call.transaction.pay(texts.len() * 4 * names.len())?;
    for id in parse_ids(&mut call, texts)? {
        if let Some(pending) = stream.get::<Pending>(&names.id(id)) {
            call.transaction.pay(pending.consumer.len())?;
            group.acknowledge(&mut edits, id, pending);
            count += 1;
        }
    }
    call.out.int(count);
    stream.write(call.transaction, edits)
}

pub(super) fn xpending(call: Call) -> Result {
    let (min_idle, range) = match &call.args[2..] {
        [] => return summary(call),
        options if !(3..=6).contains(&options.len()) => return Err(Error::SYNTAX),
        [idle, ms, range @ ..] if keyword(idle).as_str() == "idle" => (integer(ms)?.max(0) as u64, range),
        range => (0, range),
    };
    let [start, end, count, consumer @ ..] = range else { return Err(Error::SYNTAX) };
    let count = integer(count)?.max(0) as usize;
    let (first, last, group) = (StreamId::parse_start(start)?, StreamId::parse_end(end)?, GroupNames(call.args[1]));
    let (stream, _) = Stream::with_group(call.transaction, call.args[0], group.0)?;
    let (names, now, mut found) = (group.pending(), call.transaction.now_ms(), Vec::new());
    let owner = consumer.first().map(|consumer| group.owned_by(consumer));
    for (id, value) in stream.walk(stream.between(owner.as_ref().unwrap_or(&names), first, last), false) {
        if found.len() == count {
            break;
        }
        call.transaction.pay(if owner.is_some() { SEARCH_COST + 4 * names.len() } else { STEP_COST })?;
        let pending: Option<Pending> = if owner.is_some() { stream.get(&names.id(id)) } else { Some(state(value)) };
        found.extend(pending.filter(|it| now.saturating_sub(it.delivered_at) >= min_idle).map(|it| (id, it)));
    }
    call.out.array(found.len());
    for (id, pending) in found {
        call.out.array(4);
        id.write(call.out);
        call.out.bulk(pending.consumer);
        call.out.int(now.saturating_sub(pending.delivered_at) as i64);
        call.out.int(pending.deliveries as i64);
        call.transaction.check_reply(call.out)?;
    }
    Ok(())
}

fn summary(call: Call) -> Result {
    let group = GroupNames(call.args[1]);
    let (stream, _) = Stream::with_group(call.transaction, call.args[0], group.0)?;
    let pending = stream.under(&group.pending());
    call.out.array(4);
    call.out.int(pending.len() as i64);
    for is_last in [false, true] {
        match stream.walk(pending.clone(), is_last).next() {
            Some((id, _)) => id.write(call.out),
            None => call.out.nil(),
        }
    }
    if pending.is_empty() {
        call.out.nil_array();
        return Ok(());
    }
    let counts = stream.owners(group, call.transaction)?;
    call.out.array(counts.len());
    for (name, count) in counts {
        call.out.array(2);
        call.out.bulk(name);
        call.out.bulk(count.to_string());
        call.transaction.check_reply(call.out)?;
    }
    Ok(())
}
