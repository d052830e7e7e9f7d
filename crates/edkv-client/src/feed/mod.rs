//! [`Feed`]: a reader of every shard's durable changes, which keeps its place.
//!
//! Each shard has a task in the [`reader`]. The task puts its shard on the [`line`](mod@line) to the shard's leader. When the line gives the
//! shard back, the task reads once with `XREAD`, and takes a [`snapshot`] if the shard has no cursor or cannot go on from it.
//!
//! A cursor moves past an event, and its shard goes on, only when the caller takes the event. So the position never runs
//! ahead of the caller, and a slow caller costs one event of memory for each shard.

mod change;
mod claims;
mod copy;
mod frozen;
mod line;
mod outlet;
mod position;
mod reader;
mod snapshot;

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;

use edkv_wire::{ErrorReply, key_in};
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use self::change::Batch;
pub use self::change::{Change, Edit, EntryFields, EntryId};
pub use self::copy::{Record, ShardCopy, Value};
use self::outlet::{Offer, Outlet, Skips};
use self::position::Cursor;
pub use self::position::{BadPosition, FeedPosition};
use crate::call::{Access, Request, Shape};
use crate::owners::Slots;
use crate::{Cause, Client, Error, Pending};

/// The `COUNT` of an `XREAD` and of a scan.
const COUNT: &[u8] = b"1000";

/// What [`Feed::next`] gives. No failover can erase anything in an event.
#[derive(Clone, Debug, PartialEq)]
pub enum Event {
    /// The next changes of a shard, in order. There is at least one, and a `MULTI` arrives whole, unless its changes
    /// exceed the node's limit on one reply (see `docs/guide/feed.md`).
    Changes {
        /// The shard.
        shard: u32,
        /// The changes.
        changes: Vec<Change>,
    },
    /// All of a shard's data at one moment, in place of the changes before that moment. A shard begins with a snapshot
    /// if the position says nothing of the shard, and begins again with one if the reader has fallen behind `feed.keep`,
    /// the shard has a new history, `feed_keys` has changed for the reader's keys, or one of those was copied from another key.
    /// A shard that a restore has done away with ends with an empty snapshot.
    Snapshot {
        /// The shard.
        shard: u32,
        /// The shard's keys. They replace whatever the reader knew of the shard.
        keys: ShardCopy,
    },
    /// A shard has given some slots to a new shard, whose changes follow from here on. No key has changed. A reader that
    /// keeps keys by shard moves them with [`ShardCopy::split_off`].
    Split {
        /// The shard that was split.
        shard: u32,
        /// The new shard.
        child: u32,
        /// The new shard's slots.
        slots: RangeInclusive<u16>,
    },
}

/// A reader of durable changes. A feed waits for them on one connection for each node, and follows leaders as calls do.
///
/// ```no_run
/// # use edkv_client::{Client, Error, Event, FeedPosition};
/// # async fn follow(client: Client, saved: FeedPosition, save: fn(Event, String)) -> Result<(), Error> {
/// let mut feed = client.feed(saved);
/// loop {
///     let event = feed.next().await?;
///     save(event, feed.position().to_string()); // save both together, to handle each change exactly once
/// }
/// # }
/// ```
pub struct Feed {
    position: FeedPosition,
    offers: mpsc::UnboundedReceiver<Offer>,
    skips: Arc<Skips>,
    reader: JoinSet<()>,
}

/// What a feed follows. The default is every key that the cluster's feed keeps.
#[derive(Clone, Debug, Default)]
pub struct FeedFilter {
    /// If there are any, only the keys that begin with one of these.
    pub prefixes: Vec<Vec<u8>>,
    /// Only these shards, so that several consumers can share the work. A shard that is split from one of them is not
    /// followed unless it is named too, and the feed gives an error that says so.
    pub shards: Option<Vec<u32>>,
}

impl FeedFilter {
    /// The keys that begin with any of `prefixes`, in every shard.
    pub fn prefixes(prefixes: impl IntoIterator<Item = impl Into<Vec<u8>>>) -> Self {
        Self { prefixes: prefixes.into_iter().map(Into::into).collect(), shards: None }
    }
}

/// The cluster, and the keys to ask it for.
struct Source {
    client: Client,
    /// At least one. The empty prefix stands for every key that the feed keeps.
    prefixes: Vec<Vec<u8>>,
}

impl Client {
    /// Follows every shard from `position`. From the default position, each shard begins with a snapshot.
    pub fn feed(&self, position: FeedPosition) -> Feed {
        self.feed_with(FeedFilter::default(), position)
    }

    /// Follows only `shards`, so that several consumers can share the work.
    pub fn feed_of(&self, shards: impl IntoIterator<Item = u32>, position: FeedPosition) -> Feed {
        self.feed_with(FeedFilter { shards: Some(Vec::from_iter(shards)), ..FeedFilter::default() }, position)
    }

    /// Follows only what `filter` says. A position holds no prefixes: to follow more keys than before, and keep a copy of
    /// them, begin again from the default position.
    pub fn feed_with(&self, FeedFilter { prefixes, shards }: FeedFilter, position: FeedPosition) -> Feed {
        let prefixes = if prefixes.is_empty() { vec![Vec::new()] } else { prefixes };
        let ((sender, offers), skips) = (mpsc::unbounded_channel(), Arc::<Skips>::default());
        let (source, outlet) =
            (Source { client: self.unshared(), prefixes }, Outlet { offers: sender, skips: skips.clone() });
        let mut reader = JoinSet::new();
        if shards.as_ref().is_none_or(|shards| !shards.is_empty()) {
            reader.spawn(reader::run(source, outlet, shards.map(BTreeSet::from_iter), position.clone()));
        }
        Feed { reader, position, offers, skips }
    }

    /// The position after every change that is durable now. A feed from there begins without snapshots.
    pub async fn feed_end(&self) -> Result<FeedPosition, Error> {
        loop {
            let asked =
                Vec::from_iter(self.owners().await?.into_iter().map(|it| (it.shard, self.durable_end(it.slots))));
            let mut ends = Vec::new();
            for (shard, end) in asked {
                ends.push(end.await?.map(|end| (shard, end)));
            }
            if let Some(cursors) = ends.into_iter().collect() {
                return Ok(FeedPosition { cursors });
            }
        }
    }

    /// Asks at once for the end of the stream of `slots`. `None` if no shard has exactly those.
    fn durable_end(&self, slots: Slots) -> impl Future<Output = Result<Option<Cursor>, Error>> {
        let (key, range) = (key_in(&slots), format!("{}-{}", slots.start(), slots.end()));
        let ask = |args: &[&[u8]]| {
            self.start(Request::new(args, Shape::Any, Access::Shard), None, |it| Cursor::from_reply(&it.value.reply))
        };
        let asked = ask(&[b"ED.FEED", key.as_bytes(), b"SLOTS", range.as_bytes()]);
        async move {
            let end = match asked.await {
                // A node of 0.1.0 takes no slots, so it is asked for them afterwards.
                Err(Error::Rejected(ErrorReply::Err(why))) if why.starts_with("wrong number of arguments") => {
                    let end = ask(&[b"ED.FEED", key.as_bytes()]).await;
                    if self.owner_in(&slots).await?.slots != slots {
                        return Ok(None);
                    }
                    end
                }
                end => end,
            };
            match end {
                Err(Error::Rejected(error)) if error.code() == "SPLIT" => Ok(None),
                end => end.map(Some),
            }
        }
    }
}

impl Source {
    /// Each prefix, after the word `option`.
    fn prefixes_after<'a>(&'a self, option: &'a [u8]) -> impl Iterator<Item = &'a [u8]> {
        self.prefixes.iter().flat_map(move |prefix| [option, prefix])
    }

    /// The next changes after `cursor`, or `None` if the cursor is at the durable end.
    fn changes_after(&self, cursor: &Cursor) -> Pending<Option<Batch>> {
        let (id, mut args) = (cursor.id.to_string(), vec![&b"XREAD"[..], b"COUNT", COUNT]);
        args.extend(self.prefixes_after(b"PREFIX").chain([b"STREAMS", cursor.stream.as_bytes(), id.as_bytes()]));
        let request = Request::with_key_at(args.len() - 2, &args, Shape::Any, Access::Shard);
        self.client.start(request, None, |it| match change::parse_streams(it.value.reply)?.pop() {
            Some((_, batch)) => batch.map(Some),
            None => Some(None),
        })
    }
}

impl Feed {
    /// Waits for the next event of any shard. Dropping the future loses nothing.
    ///
    /// # Errors
    ///
    /// An error is of one shard, and leaves the feed usable: call again to go on. [`Error::Unavailable`] means that the
    /// shard has not served for the client's `timeout`. [`Error::Rejected`] means that `feed.keep` is 0, or that
    /// `feed_keys` leaves out some of the reader's keys, or if it is `STALE`, that the shard changed by more than
    /// `feed.keep` while a snapshot was being made. A feed of named shards also gives it once if some of its keys have
    /// gone to another shard, or may have, and again and again for a shard that the cluster lacks.
    pub async fn next(&mut self) -> Result<Event, Error> {
        loop {
            let offer = tokio::select! {
                biased;
                Some(offer) = self.offers.recv() => Some(offer),
                () = self.skips.added.notified() => None,
                ended = self.reader.join_next() => return Err(match ended {
                    Some(Err(failed)) if failed.is_panic() => std::panic::resume_unwind(failed.into_panic()),
                    Some(_) => Error::Unavailable { shard: 0, cause: Cause::Closed },
                    None => Error::rejected("this feed follows no shard, or has stopped".to_owned()),
                }),
            };
            self.position.cursors.extend(std::mem::take(&mut *self.skips.cursors.lock()));
            if let Some(offer) = offer {
                let (event, cursors) = offer.step?;
                for (shard, cursor) in cursors {
                    self.position.cursors.remove(&shard);
                    self.position.cursors.extend(cursor.map(|cursor| (shard, cursor)));
                }
                return Ok(event);
            }
        }
    }

    /// The position after the last event that [`next`](Self::next) returned. While `next` waits, the position also moves
    /// past the changes of other keys. So a reader of quiet keys should give `next` a timeout, and save the position then too.
    pub fn position(&self) -> &FeedPosition {
        &self.position
    }
}
