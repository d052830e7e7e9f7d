//! `XGROUP`, and how far a group has read.

use super::id::StreamId;
use super::layout::{Consumer, Group, GroupNames, Header, Name, Stream, Tag, put};
use crate::commands::arguments::{integer, keyword};
use crate::commands::{Call, Error, Result, Subcommand, shown};
use crate::types::ordered::SEARCH_COST;
use crate::types::ordered::effect::Edits;

pub(super) const SUBCOMMANDS: &[Subcommand] = &[
    ("create", -5, "key group id|$ [MKSTREAM] [ENTRIESREAD count]", create),
    ("createconsumer", 5, "key group consumer", create_consumer),
    ("delconsumer", 5, "key group consumer", delete_consumer),
    ("destroy", 4, "key group", destroy),
    ("setid", -5, "key group id|$ [ENTRIESREAD count]", set_id),
];

pub(super) fn xgroup(call: Call) -> Result {
    call.run_subcommand(SUBCOMMANDS)
}

/// Opens the first key, which must exist.
fn existing<'k>(call: &mut Call<'k, '_>) -> Result<Stream<'k>> {
    const MISSING: &str = "ERR The XGROUP subcommand requires the key to exist. Note that for CREATE you may want to use \
                           the MKSTREAM option to create an empty stream automatically.";
    Some(Stream::open(call.transaction, call.args[0])?).filter(Stream::exists).ok_or(Error::reply(MISSING))
}

/// The group that the second argument names, which `stream` must have.
pub(super) fn named<'k>(call: &Call<'k, '_>, stream: &Stream) -> Result<GroupNames<'k>> {
    let (key, group) = (call.args[0], call.args[1]);
    let missing = || format!("NOGROUP No such consumer group '{}' for key name '{}'", shown(group), shown(key));
    stream.group(group).map(|_| GroupNames(group)).ok_or_else(|| Error::Reply(missing().into()))
}

/// The options after the id of `CREATE` or `SETID`: whether `MKSTREAM` is among them, and `ENTRIESREAD`.
fn options(call: &Call, subcommand: &str) -> Result<(bool, Option<u64>)> {
    let (mut options, mut may_create, mut entries_read) = (call.args[3..].iter(), false, None);
    while let Some(option) = options.next() {
        match (keyword(option).as_str(), options.len()) {
            ("mkstream", _) if subcommand == "create" => may_create = true,
            ("entriesread", 1..) => match options.next().map_or(Ok(-1), |count| integer(count))? {
                ..-1 => return Err(Error::reply("ERR value for ENTRIESREAD must be positive or -1")),
                count => entries_read = u64::try_from(count).ok(),
            },
            _ => return Err(Error::subcommand_syntax(call.name, subcommand)),
        }
    }
    Ok((may_create, entries_read))
}

fn create(mut call: Call) -> Result {
    let ((may_create, entries_read), mut edits) = (options(&call, "create")?, Edits::default());
    let stream = if may_create { Stream::open(call.transaction, call.args[0])? } else { existing(&mut call)? };
    let last_delivered = if call.args[2] == b"$" { stream.header().last_id } else { StreamId::parse(call.args[2])? };
    if stream.group(call.args[1]).is_some() {
        return Err(Error::reply("BUSYGROUP Consumer Group name already exists"));
    } else if !stream.exists() {
        put(&mut edits, &Name::new(Tag::Header), &Header::default())?;
    }
    put(&mut edits, &GroupNames(call.args[1]).own(), &Group { last_delivered, entries_read })?;
    call.out.ok();
    stream.write(call.transaction, edits)
}

fn set_id(mut call: Call) -> Result {
    let ((_, entries_read), stream, mut edits) = (options(&call, "setid")?, existing(&mut call)?, Edits::default());
    let (group, id) = (named(&call, &stream)?, call.args[2]);
    let last_delivered = if id == b"$" { stream.header().last_id } else { StreamId::parse_edge(id, 0)? };
    put(&mut edits, &group.own(), &Group { last_delivered, entries_read })?;
    call.out.ok();
    stream.write(call.transaction, edits)
}

fn destroy(mut call: Call) -> Result {
    let (stream, group, mut edits) = (existing(&mut call)?, GroupNames(call.args[1]), Edits::default());
    let exists = stream.group(group.0).is_some();
    if exists {
        edits.remove(&group.own());
        for prefix in [group.consumers(), group.pending(), group.owned()] {
            edits.remove_ranks(stream.all(), stream.under(&prefix));
        }
    }
    call.out.int(exists.into());
    stream.write(call.transaction, edits)
}

fn create_consumer(mut call: Call) -> Result {
    let (stream, consumer, mut edits) = (existing(&mut call)?, call.args[2], Edits::default());
    let group = named(&call, &stream)?;
    let is_new = stream.get::<Consumer>(&group.consumers().end(consumer)).is_none();
    if is_new {
        group.touch(&mut edits, &stream, consumer, call.transaction.now_ms(), false)?;
    }
    call.out.int(is_new.into());
    stream.write(call.transaction, edits)
}

fn delete_consumer(mut call: Call) -> Result {
    let (stream, consumer, mut edits) = (existing(&mut call)?, call.args[2], Edits::default());
    let group = named(&call, &stream)?;
    let (name, owned) = (group.consumers().end(consumer), stream.under(&group.owned_by(consumer)));
    call.transaction.pay(owned.len() * (SEARCH_COST / 4 + group.0.len()))?;
    if stream.get::<Consumer>(&name).is_some() {
        edits.remove(&name);
        stream.walk(owned.clone(), false).for_each(|(id, _)| edits.remove(&group.pending().id(id)));
        edits.remove_ranks(stream.all(), owned.clone());
    }
    call.out.int(owned.len() as i64);
    stream.write(call.transaction, edits)
}

/// What a stream knows of the entries that it ever had. After a deletion in the middle, it cannot count them all.
#[derive(Clone, Copy)]
pub(super) struct History {
    pub header: Header,
    pub len: u64,
    /// [`StreamId::ZERO`] if the stream is empty.
    pub first_id: StreamId,
}

impl History {
    pub(super) fn of(stream: &Stream) -> Self {
        let (header, first_id) = (stream.header(), stream.first_entry_id().unwrap_or_default());
        Self { header, len: stream.entries().len() as u64, first_id }
    }

    pub(super) fn added(self) -> u64 {
        self.header.removed.saturating_add(self.len)
    }

    /// How many entries had been added up to `id`.
    fn added_through(self, id: StreamId) -> Option<u64> {
        let Header { last_id, removed, max_deleted_id } = self.header;
        if self.added() == 0 || id == last_id || (self.len == 0 && id < last_id) {
            return Some(self.added());
        } else if id != StreamId::ZERO && id < max_deleted_id {
            return None;
        }
        let has_no_gap = max_deleted_id == StreamId::ZERO || max_deleted_id < self.first_id;
        (id < last_id && has_no_gap && id <= self.first_id).then(|| removed + u64::from(id == self.first_id))
    }

    /// The group's own count, unless an entry that it has not reached has been deleted.
    fn trusted_count(self, group: Group) -> Option<u64> {
        let deleted = self.header.max_deleted_id;
        let has_gap = self.len > 0 && deleted != StreamId::ZERO && group.last_delivered <= deleted;
        group.entries_read.filter(|_| !has_gap)
    }

    /// The group once it has been given the entry `id`.
    pub(super) fn advance(self, group: Group, id: StreamId) -> Group {
        let count = self.trusted_count(group).filter(|_| group.last_delivered >= self.first_id);
        let entries_read = count.map(|count| count + 1).or_else(|| self.added_through(id));
        Group { last_delivered: id, entries_read }
    }

    /// How many entries the group has still to be given. As in Valkey, that includes those that were trimmed first.
    pub(super) fn lag(self, group: Group) -> Option<i64> {
        let read = self.trusted_count(group).filter(|_| self.added() > 0);
        Some((self.added() as i64).wrapping_sub(read.or_else(|| self.added_through(group.last_delivered))? as i64))
    }
}
