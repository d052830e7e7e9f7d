//! Streams and their consumer groups. One [ordered map](super::ordered) holds the entries and all the groups' state, as
//! [`layout`] describes. So undo, snapshots and accounting know nothing of groups.

mod batch;
mod claiming;
mod entries;
mod groups;
mod id;
mod info;
mod layout;
mod pending;
mod reading;
mod trimming;

pub use self::id::StreamId;
pub(crate) use self::layout::strings_of_entry;
use self::layout::{Header, Stream, Tag};
use super::ordered::effect::{self, Edit};
use crate::commands::{Spec, read, write};
use crate::effect::decode;
use crate::feed::{EMPTY, FeedChange};
use crate::record::Record;
use crate::types::Wanted;

pub(crate) const COMMANDS: &[Spec] = &[
    read("ed.xscan", -3, entries::xscan),
    write("xack", -4, pending::xack).fast(),
    write("xadd", -5, entries::xadd).fast().wants(Wanted::ends),
    write("xautoclaim", -6, claiming::xautoclaim).fast(),
    write("xclaim", -6, claiming::xclaim).fast(),
    write("xdel", -3, entries::xdel).fast(),
    write("xgroup", -2, groups::xgroup).keys_at(2, 2, 1).subcommands(groups::SUBCOMMANDS),
    read("xinfo", -2, info::xinfo).keys_at(2, 2, 1).subcommands(info::SUBCOMMANDS),
    read("xlen", 2, entries::xlen).fast(),
    read("xpending", -3, pending::xpending),
    read("xrange", -4, entries::xrange),
    read("xread", -4, reading::xread).keys_at(0, 0, 0).more_keys(reading::keys).blocking(),
    write("xreadgroup", -7, reading::xreadgroup).keys_at(0, 0, 0).more_keys(reading::keys).blocking(),
    read("xrevrange", -4, entries::xrevrange),
    write("xsetid", -3, entries::xsetid).fast(),
    write("xtrim", -4, trimming::xtrim),
];

/// How many entries come after `id`.
pub(crate) fn count_after(stream: Option<Record>, id: StreamId) -> usize {
    Stream::of(stream).entries_after(id).len()
}

/// How many entries the group has not been given, if the stream has that group.
pub(crate) fn count_new_to(stream: Option<Record>, group: &[u8]) -> Option<usize> {
    Stream::of(stream).group(group).map(|group| count_after(stream, group.last_delivered))
}

pub(crate) fn is_valid(body: &[u8]) -> bool {
    effect::is_valid(body, layout::is_sound)
}

/// The feed shows a stream's entries and its last id, and nothing of its groups.
pub(crate) fn feed_changes<'a>(key: &'a [u8], body: &'a [u8]) -> impl Iterator<Item = FeedChange<'a>> {
    let change = FeedChange { key: Some(key), ..EMPTY };
    let removal = move |first, last| {
        let ids = (layout::entry_id(first)?, layout::entry_id(last)?);
        Some(FeedChange { op: "xdel", id: Some(ids.0), through_id: Some(ids.1), ..change })
    };
    decode(body).filter_map(move |(edit, _)| match edit {
        Edit::Set { name, value } if name == [Tag::Header as u8] => {
            Some(FeedChange { op: "xsetid", id: Some(layout::state::<Header>(value).last_id), ..change })
        }
        Edit::Set { name, value } => {
            Some(FeedChange { op: "xadd", id: Some(layout::entry_id(name)?), entry: Some(value), ..change })
        }
        Edit::Remove(name) => removal(name, name),
        Edit::RemoveRange { first, last } => removal(first, last),
    })
}

/// For keyspace events, which tell of trimming and of new consumers.
pub(crate) fn count_entries_and_consumers(record: Record) -> [usize; 2] {
    let stream = Stream::of(Some(record));
    [layout::Tag::Entry, layout::Tag::Consumer].map(|tag| stream.under(&layout::Name::new(tag)).len())
}
