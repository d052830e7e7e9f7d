//! `XCLAIM` and `XAUTOCLAIM`: a consumer takes over entries that another has left pending.

use std::collections::BTreeMap;

use super::batch::Batch;
use super::id::StreamId;
use super::layout::{Group, GroupNames, Pending, Stream, put, state, write_entry};
use crate::commands::arguments::{integer, integer_from, keyword};
use crate::commands::{Call, Error, Result, shown};
use crate::transaction::Overdraft;
use crate::types::ordered::SEARCH_COST;
use crate::types::ordered::effect::Edits;

/// One command's claims on one stream.
struct Claims<'a> {
    group: GroupNames<'a>,
    consumer: &'a [u8],
    now: u64,
    min_idle: u64,
    delivered_at: u64,
    /// `RETRYCOUNT`
    deliveries: Option<u64>,
    just_ids: bool,
    edits: Edits,
    claimed: Vec<StreamId>,
    /// Pending entries that the stream no longer has. They are acknowledged.
    deleted: Vec<StreamId>,
}

impl<'a> Claims<'a> {
    fn new(call: &Call<'a, '_>) -> Result<Self> {
        let invalid =
            |_| Error::Reply(format!("ERR Invalid min-idle-time argument for {}", call.name.to_uppercase()).into());
        Ok(Self {
            group: GroupNames(call.args[1]),
            consumer: call.args[2],
            now: call.transaction.now_ms(),
            min_idle: integer(call.args[3]).map_err(invalid)?.max(0) as u64,
            delivered_at: call.transaction.latest_ms(),
            deliveries: None,
            just_ids: false,
            edits: Edits::default(),
            claimed: Vec::new(),
            deleted: Vec::new(),
        })
    }

    fn is_idle(&self, pending: Pending) -> bool {
        self.now.saturating_sub(pending.delivered_at) >= self.min_idle
    }

    /// Claims `id` if it has been idle long enough, or is not pending. Returns its state afterwards.
    fn claim(
        &mut self,
        call: &mut Call,
        stream: &Stream,
        id: StreamId,
        old: Option<Pending<'a>>,
    ) -> Result<Option<Pending<'a>>> {
        call.transaction.pay(2 * SEARCH_COST + 8 * (self.group.0.len() + self.consumer.len()))?;
        if stream.entry(id).is_none() {
            old.inspect(|&old| self.group.acknowledge(&mut self.edits, id, old));
            self.deleted.push(id);
            return Ok(None);
        } else if old.is_some_and(|old| !self.is_idle(old)) {
            return Ok(old);
        }
        let counted = old.map_or(1, |old| old.deliveries).saturating_add((!self.just_ids).into());
        let (consumer, delivered_at, deliveries) =
            (self.consumer, self.delivered_at, self.deliveries.unwrap_or(counted));
        let new = Pending { consumer, delivered_at, deliveries };
        self.group.deliver(&mut self.edits, id, old, new)?;
        self.claimed.push(id);
        Ok(Some(new))
    }

    /// Writes the array of the claimed entries, and returns the edits.
    fn finish(mut self, call: &mut Call, stream: &Stream) -> Result<Edits> {
        call.out.array(self.claimed.len());
        for &id in &self.claimed {
            if self.just_ids { id.write(call.out) } else { write_entry(call, id, stream.entry(id))? }
        }
        self.group.touch(&mut self.edits, stream, self.consumer, self.now, !self.claimed.is_empty())?;
        Ok(self.edits)
    }

    /// Reads `XCLAIM`'s options. Returns whether `FORCE` is among them, and `LASTID`.
    fn read_options(&mut self, options: &[&[u8]]) -> Result<(bool, StreamId)> {
        let (mut options, mut is_forced, mut last_id) = (options.iter(), false, StreamId::ZERO);
        let now = self.delivered_at as i64;
        while let Some(option) = options.next() {
            let (name, has_value) = (keyword(option), options.len() > 0);
            let mut value = || options.next().copied().unwrap_or_default();
            let invalid = |_| {
                Error::Reply(format!("ERR Invalid {} option argument for XCLAIM", name.as_str().to_uppercase()).into())
            };
            let past = |time: i64| if (0..=now).contains(&time) { time } else { now } as u64;
            match name.as_str() {
                "force" => is_forced = true,
                "justid" => self.just_ids = true,
                "idle" if has_value => self.delivered_at = past(now.saturating_sub(integer(value()).map_err(invalid)?)),
                "time" if has_value => self.delivered_at = past(integer(value()).map_err(invalid)?),
                "retrycount" if has_value => self.deliveries = integer(value()).map_err(invalid)?.try_into().ok(),
                "lastid" if has_value => last_id = StreamId::parse(value())?,
                _ => return Err(Error::Reply(format!("ERR Unrecognized XCLAIM option '{}'", shown(option)).into())),
            }
        }
        Ok((is_forced, last_id))
    }
}

pub(super) fn xclaim(mut call: Call) -> Result {
    let (stream, group) = Stream::with_group(call.transaction, call.args[0], call.args[1])?;
    let mut claims = Claims::new(&call)?;
    let ids: Vec<_> = call.args[4..].iter().map_while(|text| StreamId::parse(text).ok()).collect();
    let (is_forced, last_id) = claims.read_options(&call.args[4 + ids.len()..])?;
    if last_id > group.last_delivered {
        put(&mut claims.edits, &claims.group.own(), &Group { last_delivered: last_id, ..group })?;
    }
    // The command may name an id twice.
    let (names, mut seen) = (claims.group.pending(), BTreeMap::new());
    for id in ids {
        call.transaction.pay(SEARCH_COST + 4 * names.len())?;
        let old = seen.get(&id).copied().unwrap_or_else(|| stream.get(&names.id(id)));
        if old.is_some() || is_forced {
            seen.insert(id, claims.claim(&mut call, &stream, id, old)?);
        }
    }
    drop(seen);
    let edits = claims.finish(&mut call, &stream)?;
    call.transaction.on_overdraft(Overdraft::FOR_CLAIMS, |transaction| stream.write(transaction, edits))
}

pub(super) fn xautoclaim(mut call: Call) -> Result {
    /// For each entry that it may claim, the command looks at this many.
    const ATTEMPTS: usize = 10;
    /// The reply has a cursor, so a larger `COUNT` takes more calls.
    const MAX_COUNT: usize = 1000;
    const BAD_COUNT: &str = "ERR COUNT must be > 0";
    let (mut claims, first, mut count) = (Claims::new(&call)?, StreamId::parse_start(call.args[4])?, 100);
    let mut options = call.args[5..].iter();
    while let Some(option) = options.next() {
        match keyword(option).as_str() {
            "count" => count = integer_from(1, options.next().ok_or(Error::SYNTAX)?, BAD_COUNT)?,
            "justid" => claims.just_ids = true,
            _ => return Err(Error::SYNTAX),
        }
        if count > i64::MAX as usize / 16 {
            return Err(Error::reply(BAD_COUNT));
        }
    }
    let (stream, _) = Stream::with_group(call.transaction, call.args[0], call.args[1])?;
    let (mut pending, count) = (stream.between(&claims.group.pending(), first, StreamId::MAX), count.min(MAX_COUNT));
    let mut batch = Batch::new(count * ATTEMPTS, claims.group.0, claims.consumer);
    for (place, (id, value)) in stream.walk(pending.clone(), false).enumerate() {
        let old = state(value);
        let shown = (!claims.just_ids && claims.is_idle(old)).then(|| stream.entry(id)).flatten();
        if claims.claimed.len() + claims.deleted.len() == count || !(batch.fits(shown) || place == 0) {
            break;
        }
        claims.claim(&mut call, &stream, id, Some(old))?;
        pending.start += 1;
    }
    call.out.array(3);
    stream.walk(pending, false).next().map_or(StreamId::ZERO, |(next, _)| next).write(call.out);
    let deleted = std::mem::take(&mut claims.deleted);
    let edits = claims.finish(&mut call, &stream)?;
    call.out.array(deleted.len());
    deleted.into_iter().for_each(|id| id.write(call.out));
    call.transaction.on_overdraft(Overdraft::FOR_CLAIMS, |transaction| stream.write(transaction, edits))
}
