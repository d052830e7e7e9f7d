//! What a blocking command waits for, when it has found nothing to take.

use std::sync::Arc;
use std::time::Duration;

use crate::effect::Kind;
use crate::record::Record;
use crate::types::stream::{self, StreamId};

/// A command that would wait. It has written the reply that it gives inside a `MULTI`, where nothing waits.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Blocked {
    /// The command can go on once any of these keys has a [supply](crate::Store::supply) of what it wants there.
    pub wants: Vec<(Box<[u8]>, Want)>,
    /// `None` is for ever.
    pub timeout: Option<Duration>,
    /// Arguments to replace when the command runs again, by position. `XREAD`'s `$` must keep its first meaning.
    pub pinned: Vec<(usize, Vec<u8>)>,
}

/// What a command wants of one key. Commands that want the same compete for it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Want {
    /// An element of a list.
    Element,
    /// A member of a sorted set.
    Member,
    /// A stream's entry after this id. Reading it leaves it for others.
    EntryAfter(StreamId),
    /// A stream's entry that this group has not been given. A command's keys share one copy of the name.
    EntryFor(Arc<[u8]>),
}

impl Blocked {
    pub(crate) fn new(keys: &[&[u8]], want: &Want, timeout: Option<Duration>) -> Self {
        Self { wants: keys.iter().map(|&key| (key.into(), want.clone())).collect(), timeout, pinned: Vec::new() }
    }
}

impl Want {
    /// How many commands that want this could go on. A key of another type leaves a pop waiting, as in Valkey.
    pub(crate) fn supply(&self, record: Option<Record>) -> usize {
        let of_kind = |kind| record.filter(|record| record.kind().of_type() == kind);
        match self {
            Self::Element => of_kind(Kind::List).map_or(0, |list| list.value().len()),
            Self::Member => of_kind(Kind::Members).map_or(0, |set| set.value().len()),
            Self::EntryAfter(id) if stream::count_after(of_kind(Kind::Stream), *id) == 0 => 0,
            Self::EntryAfter(_) => usize::MAX,
            // Without its group, each command goes on to fail.
            Self::EntryFor(group) => stream::count_new_to(of_kind(Kind::Stream), group).unwrap_or(usize::MAX),
        }
    }
}
