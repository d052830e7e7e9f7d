//! `ED.FOLLOW SNAPSHOT name`: a stream's keys at one place in the stream, a part in each reply.
//!
//! A scan must read each value under the name that its key has at that moment, and so can chase a renamed key for ever.

use std::sync::Arc;

use edkv_store::{FeedChanges, FrozenKeys};
use edkv_wire::{FeedId, is_feed_name, slot};

use super::reply::{self, News};
use super::request::parse_prefixes;
use crate::dispatch::route;
use crate::{Args, Call, Node, Result, bad_input};

/// What a connection has yet to get of a snapshot.
pub(super) struct Snapshot {
    name: Arc<[u8]>,
    /// The last change that the keys have had.
    id: FeedId,
    keys: FrozenKeys,
    /// The rest of a part that was too much for one reply.
    rest: Option<FeedChanges>,
    has_replied: bool,
    prefix_memory: usize,
}

impl Snapshot {
    pub(super) fn take<N: Node>(call: &mut Call<N>, name: &[u8], prefixes: Args) -> Result<Self> {
        if !is_feed_name(name) {
            return Err(bad_input("SNAPSHOT needs the name of a stream, which ED.FEED gives"));
        }
        let wanted = parse_prefixes(prefixes)?;
        let shard = route::enter(call, slot(name), false)?;
        super::check_scan(&shard, call.now, name)?;
        let freeze = |(_, id)| Ok((id, FrozenKeys::of(shard.store(), &wanted)?));
        let answer = shard.feed_end(call.now).map(|end| end.and_then(freeze));
        let (id, keys) = super::leave_feed(call, shard, slot(name), answer)?;
        Ok(Self { name: name.into(), id, keys, rest: None, has_replied: false, prefix_memory: wanted.memory() })
    }

    pub(super) fn memory(&self) -> usize {
        self.name.len() + self.prefix_memory + self.rest.as_ref().map_or(0, FeedChanges::memory)
    }

    /// Replies with the next part, or with nil at the end. Returns whether more may follow. The call needs a permit.
    pub(super) fn reply<N: Node>(&mut self, call: &mut Call<N>) -> Result<bool> {
        let readable = reply::readable_keys(call);
        let news = match self.rest.take().or_else(|| self.keys.next_part()) {
            None if self.has_replied => {
                call.out().nil_array();
                return Ok(false);
            }
            Some(part) if !part.is_empty() => {
                let selection = reply::select_heavy(call, &part, &readable)?;
                self.rest = part.clone().after(selection.last);
                News::Keys(part, selection, self.id)
            }
            _ => News::Skip(self.id),
        };
        self.has_replied = true;
        call.write_long_reply(|out| reply::write(&[(&self.name, news)], &readable, out)).map(|()| true)
    }
}
