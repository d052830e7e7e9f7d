//! What a consumer of the feed is told: the changes that it may see, or why it cannot go on.

use std::time::Duration;

use edkv_core::replica::FeedError;
use edkv_store::{FeedChanges, Selection, Work};
use edkv_wire::resp::{Protocol, Writer};
use edkv_wire::{ErrorReply, FeedId, FeedSplit};

use crate::acl::KeyFilter;
use crate::{Call, Node, Result};

/// How long a blocked consumer may go without hearing of the changes that it has skipped. Its own id must keep up with
/// the feed, or it would be stale on its next connection.
pub(super) const SKIPS_WAIT: Duration = Duration::from_millis(100);

/// One stream's part of a reply.
pub(super) enum News {
    Changes(FeedChanges, Selection),
    /// A part of a snapshot, which is of this id.
    Keys(FeedChanges, Selection, FeedId),
    /// The consumer follows none of the changes up to this id.
    Skip(FeedId),
    End(ErrorReply),
}

/// The keys that the user may see in a feed.
pub(super) fn readable_keys<N: Node>(call: &Call<N>) -> KeyFilter {
    KeyFilter::new(call, &[b"ed.feed"])
}

/// For a log entry that is too much for a light reply. If even the permit is too little, the reply ends inside the entry.
pub(super) fn select_heavy<N: Node>(call: &Call<N>, changes: &FeedChanges, readable: &KeyFilter) -> Result<Selection> {
    call.require_permit(true)?;
    let selected = changes.select(1, false, &mut { Work::LIMIT }, |key| readable.shows(key));
    Ok(selected.unwrap_or_else(|part| part))
}

pub(super) fn write(streams: &[(impl AsRef<[u8]>, News)], readable: &KeyFilter, out: &mut Writer) {
    let is_map = out.protocol() == Protocol::Resp3;
    if is_map {
        out.map(streams.len())
    } else {
        out.array(streams.len())
    }
    for (name, news) in streams {
        if !is_map {
            out.array(2);
        }
        out.bulk(name.as_ref());
        match news {
            News::Changes(changes, selection) => changes.write_selected(selection, |key| readable.shows(key), out),
            News::Keys(part, selection, id) => part.write_all_at(*id, selection, |key| readable.shows(key), out),
            News::Skip(id) => FeedChanges::write_only_skip(*id, out),
            News::End(error) => out.bulk(error.to_string()),
        }
    }
}

pub(super) fn error_for<N: Node>(call: &Call<N>, error: FeedError) -> ErrorReply {
    match error {
        FeedError::Off => ErrorReply::Err("the feed is off; switch it on with `edkv config set feed.keep 4MiB`".into()),
        FeedError::Starting => call.routing.dialect.not_now("the feed is being switched on"),
        FeedError::OtherHistory => of_other_history(),
        FeedError::Dropped => stale("a change after that id is no longer kept"),
        FeedError::OtherKeys => stale("feed_keys has changed since that id"),
        FeedError::Split { split, history, has_every_change } => {
            ErrorReply::Other(FeedSplit::new(&split, history, has_every_change).to_string().into())
        }
        FeedError::NotKept => ErrorReply::Err(
            "the feed does not keep every key with those prefixes; see feed_keys in `edkv config`".into(),
        ),
    }
}

pub(super) fn of_other_history() -> ErrorReply {
    stale("that is not the stream name of this shard's history")
}

pub(super) fn stale(why: &str) -> ErrorReply {
    ErrorReply::Stale(format!("{why}; begin again with ED.FEED and a scan").into())
}
