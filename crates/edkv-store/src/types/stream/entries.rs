//! Adding, deleting and listing a stream's entries.

use smallvec::SmallVec;

use super::id::{StreamId, number};
use super::layout::{Header, Name, Stream, Tag, entry_id, put, put_entry, write_entries};
use super::trimming::TrimOptions;
use crate::commands::arguments::{integer, keyword};
use crate::commands::{Call, Error, Result};
use crate::types::ordered::effect::Edits;
use crate::types::ordered::{SEARCH_COST, scan_step};

/// The id that `XADD` asks for.
enum Wanted {
    /// `*`
    Automatic,
    /// `ms-*`
    NextIn(u64),
    Exactly(StreamId),
}

impl Wanted {
    fn parse(text: &[u8]) -> Result<Self> {
        match text {
            b"*" => Ok(Self::Automatic),
            [ms @ .., b'-', b'*'] => number(ms).map(Self::NextIn),
            _ => StreamId::parse(text).map(Self::Exactly),
        }
    }

    fn after(self, last: StreamId, call: &mut Call) -> Result<StreamId> {
        const EXHAUSTED: &str = "ERR The stream has exhausted the last possible ID, unable to add more items";
        const TOO_SMALL: &str = "ERR The ID specified in XADD is equal or smaller than the target stream top item";
        let next = last.next().ok_or(Error::reply(EXHAUSTED))?;
        let id = match self {
            Self::Automatic => {
                let (ms, sequence) = call.transaction.automatic_id(call.args[0], (next.ms, next.sequence))?;
                StreamId { ms, sequence }
            }
            Self::NextIn(ms) if ms == next.ms => next,
            Self::NextIn(ms) => StreamId { ms, sequence: 0 },
            Self::Exactly(id) => id,
        };
        if id > last { Ok(id) } else { Err(Error::reply(TOO_SMALL)) }
    }
}

pub(super) fn xadd(mut call: Call) -> Result {
    let (options, rest) = TrimOptions::parse(&call.args[1..], true)?;
    let (wanted, trim) = (rest.first().map(|id| Wanted::parse(id)).transpose()?, options.finish()?);
    let (Some(wanted), [_, strings @ ..]) = (wanted, rest) else { return Err(Error::arity(call.name)) };
    if strings.is_empty() || strings.len() % 2 == 1 {
        return Err(Error::arity(call.name));
    } else if matches!(wanted, Wanted::Exactly(StreamId::ZERO)) {
        return Err(Error::reply("ERR The ID specified in XADD must be greater than 0-0"));
    }
    let (stream, mut edits) = (Stream::open(call.transaction, call.args[0])?, Edits::default());
    if !stream.exists() && options.must_exist {
        call.out.nil();
        return Ok(());
    }
    let id = wanted.after(stream.header().last_id, &mut call)?;
    if !stream.exists() {
        put(&mut edits, &Name::new(Tag::Header), &Header::default())?;
    }
    call.transaction.pay(strings.iter().map(|string| string.len()).sum())?;
    put_entry(&mut edits, id, strings)?;
    stream.write(call.transaction, edits)?;
    id.write(call.out);
    trim.map_or(Ok(()), |trim| trim.apply(call.transaction, call.args[0]).map(drop))
}

pub(super) fn xlen(call: Call) -> Result {
    call.out.int(Stream::open(call.transaction, call.args[0])?.entries().len() as i64);
    Ok(())
}

pub(super) fn xrange(call: Call) -> Result {
    range(call, false)
}

pub(super) fn xrevrange(call: Call) -> Result {
    range(call, true)
}

fn range(mut call: Call, is_backwards: bool) -> Result {
    let (start, end) = if is_backwards { (call.args[2], call.args[1]) } else { (call.args[1], call.args[2]) };
    let (first, last, mut count) = (StreamId::parse_start(start)?, StreamId::parse_end(end)?, usize::MAX);
    for option in call.args[3..].chunks(2) {
        count = match option {
            [name, count] if keyword(name).as_str() == "count" => integer(count)?.max(0) as usize,
            _ => return Err(Error::SYNTAX),
        };
    }
    let stream = Stream::open(call.transaction, call.args[0])?;
    if count == 0 && stream.exists() {
        call.out.nil_array();
        return Ok(());
    }
    write_entries(&mut call, &stream, stream.between(&Name::new(Tag::Entry), first, last), count, is_backwards)
}

/// `ED.XSCAN key cursor [COUNT n]`: like `XRANGE`, in steps that fit any size of entry. A cursor is an id.
pub(super) fn xscan(mut call: Call) -> Result {
    let (first, stream) = (StreamId::parse(call.args[1])?, Stream::open(call.transaction, call.args[0])?);
    let cursor_of = |name: &[u8]| entry_id(name).unwrap_or_default().to_string().into_bytes();
    let ranks =
        scan_step(&mut call, stream.all(), stream.between(&Name::new(Tag::Entry), first, StreamId::MAX), cursor_of)?;
    write_entries(&mut call, &stream, ranks, usize::MAX, false)
}

/// The distinct ids among `texts`, in order. Pays for a search for each.
pub(super) fn parse_ids(call: &mut Call, texts: &[&[u8]]) -> Result<SmallVec<[StreamId; 4]>> {
    call.transaction.pay(texts.len() * SEARCH_COST)?;
    let mut ids = SmallVec::new();
    for text in texts {
        ids.push(StreamId::parse(text)?);
    }
    ids.sort_unstable();
    ids.dedup();
    Ok(ids)
}

pub(super) fn xdel(mut call: Call) -> Result {
    let (stream, mut edits) = (Stream::open(call.transaction, call.args[0])?, Edits::default());
    // Valkey does not look at the ids if the key is missing.
    let texts = if stream.exists() { &call.args[1..] } else { &[] };
    let mut ids = parse_ids(&mut call, texts)?;
    ids.retain(|id| stream.entry(*id).is_some());
    if let Some(&greatest) = ids.last() {
        ids.iter().for_each(|&id| edits.remove(&Name::new(Tag::Entry).id(id)));
        let Header { last_id, removed, max_deleted_id } = stream.header();
        let (removed, max_deleted_id) = (removed.saturating_add(ids.len() as u64), max_deleted_id.max(greatest));
        put(&mut edits, &Name::new(Tag::Header), &Header { last_id, removed, max_deleted_id })?;
    }
    call.out.int(ids.len() as i64);
    stream.write(call.transaction, edits)
}

pub(super) fn xsetid(call: Call) -> Result {
    let too_small = |than: &str| Error::Reply(format!("ERR The ID specified in XSETID is smaller than {than}").into());
    let (last_id, mut added, mut max_deleted_id) = (StreamId::parse(call.args[1])?, None, StreamId::ZERO);
    for option in call.args[2..].chunks(2) {
        let [name, value] = option else { return Err(Error::SYNTAX) };
        match keyword(name).as_str() {
            "entriesadded" => {
                let negative = |_| Error::reply("ERR entries_added must be positive");
                added = Some(u64::try_from(integer(value)?).map_err(negative)?);
            }
            "maxdeletedid" => max_deleted_id = StreamId::parse(value)?,
            _ => return Err(Error::SYNTAX),
        }
        if last_id < max_deleted_id {
            return Err(too_small("the provided max_deleted_entry_id"));
        }
    }
    let (stream, mut edits) = (Stream::open(call.transaction, call.args[0])?, Edits::default());
    let (old, len) = (stream.header(), stream.entries().len() as u64);
    if !stream.exists() {
        return Err(Error::reply("ERR no such key"));
    } else if last_id < old.max_deleted_id {
        return Err(too_small("current max_deleted_entry_id"));
    } else if stream.last_entry_id().is_some_and(|top| last_id < top) {
        return Err(too_small("the target stream top item"));
    }
    let too_few = Error::reply("ERR The entries_added specified in XSETID is smaller than the target stream length");
    let removed = added.map_or(Some(old.removed), |added| added.checked_sub(len)).ok_or(too_few)?;
    let max_deleted_id = if max_deleted_id == StreamId::ZERO { old.max_deleted_id } else { max_deleted_id };
    put(&mut edits, &Name::new(Tag::Header), &Header { last_id, removed, max_deleted_id })?;
    call.out.ok();
    stream.write(call.transaction, edits)
}
