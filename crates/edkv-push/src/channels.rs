//! The subscriptions of this node's own connections.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::Arc;

use edkv_store::{SlotSet, TooMuchWork, Work};
use edkv_wire::slot;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::delivery::{Body, Delivery, Kind};
use crate::matching::{is_special, matches};
use crate::{Holds, Inbox};

/// The channels of keyspace events begin with this.
const EVENT_PREFIX: &[u8] = b"__key";
/// The work of posting a message to one subscriber.
const POST: usize = 256;
/// Whoever has many messages to deliver releases the broker's lock after about this much work.
pub(crate) const WORK_AT_ONCE: usize = 256 * POST;

/// What `PUBLISH` or `SPUBLISH` sends.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Message<'a> {
    /// Whether the channel is of [`Kind::Sharded`].
    pub is_sharded: bool,
    /// The channel's name.
    #[serde(with = "serde_bytes")]
    pub channel: &'a [u8],
    /// Any bytes.
    #[serde(with = "serde_bytes")]
    pub payload: &'a [u8],
}

impl Message<'_> {
    pub(crate) fn kind(&self) -> Kind {
        if self.is_sharded { Kind::Sharded } else { Kind::Channel }
    }
}

/// In the order of their ids.
type Subscribers = SmallVec<[Arc<Inbox>; 1]>;

/// Bounded by the connections' memory, since each is charged for its subscriptions.
#[derive(Default)]
pub(crate) struct Channels {
    by_kind: [BTreeMap<Arc<[u8]>, Subscribers>; 3],
    /// How many of the names [may match](may_match_events) a keyspace event.
    for_events: usize,
}

impl Channels {
    /// Returns whether the name had no subscriber.
    pub(crate) fn add(&mut self, kind: Kind, name: &Arc<[u8]>, inbox: &Arc<Inbox>) -> bool {
        let subscribers = self.by_kind[kind as usize].entry(name.clone()).or_default();
        let is_new = subscribers.is_empty();
        if let Err(place) = subscribers.binary_search_by_key(&inbox.id, |it| it.id) {
            subscribers.insert(place, inbox.clone());
        }
        self.for_events += usize::from(is_new && may_match_events(kind, name));
        is_new
    }

    /// Returns whether that was the name's last subscriber.
    pub(crate) fn remove(&mut self, kind: Kind, name: &[u8], inbox: &Inbox) -> bool {
        let names = &mut self.by_kind[kind as usize];
        let Some(subscribers) = names.get_mut(name) else { return false };
        if let Ok(place) = subscribers.binary_search_by_key(&inbox.id, |it| it.id) {
            subscribers.remove(place);
        }
        let is_gone = subscribers.is_empty() && names.remove(name).is_some();
        self.for_events -= usize::from(is_gone && may_match_events(kind, name));
        is_gone
    }

    /// Ends the sharded subscriptions outside `slots`, and returns their channels.
    pub(crate) fn keep_only(&mut self, slots: &SlotSet) -> Vec<Arc<[u8]>> {
        let ended = self.by_kind[Kind::Sharded as usize].extract_if(.., |name, _| !slots.contains(slot(name)));
        let end = |(name, subscribers): (_, Subscribers)| {
            subscribers.iter().for_each(|inbox| inbox.end_subscription(&name));
            name
        };
        ended.map(end).collect()
    }

    /// The names of one kind, in order.
    pub(crate) fn names_after(&self, kind: Kind, last: Option<&[u8]>) -> impl Iterator<Item = &Arc<[u8]>> + use<'_> {
        let range = (last.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded);
        self.by_kind[kind as usize].range::<[u8], _>(range).map(|(name, _)| name)
    }

    pub(crate) fn count_names(&self, kind: Kind) -> usize {
        self.by_kind[kind as usize].len()
    }

    pub(crate) fn count_subscribers(&self, kind: Kind, name: &[u8]) -> usize {
        self.by_kind[kind as usize].get(name).map_or(0, SmallVec::len)
    }

    pub(crate) fn count_receivers(&self, message: Message, work: &mut Work) -> Result<usize, TooMuchWork> {
        let mut count = self.count_subscribers(message.kind(), message.channel);
        for (pattern, subscribers) in self.patterns_for(message) {
            match matches(pattern, message.channel, work) {
                _ if work.is_spent() => return Err(TooMuchWork),
                Ok(is_match) => count += usize::from(is_match) * subscribers.len(),
                Err(TooMuchWork) => subscribers.iter().for_each(|inbox| inbox.note_miss()),
            }
        }
        Ok(count)
    }

    /// Posts `message`, which may be an event about `key`. Returns the work that this took. Closes the subscribers of
    /// any pattern that cannot be matched within the limits on work.
    pub(crate) fn deliver(&self, message: Message, key: Option<&[u8]>, holds: &mut Holds) -> usize {
        let (Message { channel, payload, .. }, mut work, mut posts, mut body) = (message, Work::LIMIT, 0, None);
        let copy = || Arc::new(Body { channel: channel.into(), payload: payload.into(), key: key.map(Box::from) });
        let mut post = |kind, name: &Arc<[u8]>, subscribers: &Subscribers| {
            let delivery = Arc::new(Delivery { kind, name: name.clone(), body: body.get_or_insert_with(copy).clone() });
            subscribers.iter().for_each(|inbox| inbox.deliver(&delivery, holds));
            posts += subscribers.len();
        };
        if let Some((name, subscribers)) = self.by_kind[message.kind() as usize].get_key_value(channel) {
            post(message.kind(), name, subscribers);
        }
        for (pattern, subscribers) in self.patterns_for(message) {
            match matches(pattern, channel, &mut work) {
                Ok(true) => post(Kind::Pattern, pattern, subscribers),
                Ok(false) => {}
                Err(TooMuchWork) => subscribers.iter().for_each(|inbox| inbox.note_miss()),
            }
        }
        Work::LIMIT.left() - work.left() + POST * posts.max(1)
    }

    fn patterns_for(&self, message: Message) -> impl Iterator<Item = (&Arc<[u8]>, &Subscribers)> {
        self.by_kind[Kind::Pattern as usize].iter().take_while(move |_| !message.is_sharded)
    }

    pub(crate) fn wants_events(&self) -> bool {
        self.for_events > 0
    }

    /// Closes every connection that may have missed a keyspace event.
    pub(crate) fn note_missed_events(&self) {
        for kind in Kind::ALL {
            let affected = self.by_kind[kind as usize].iter().filter(|(name, _)| may_match_events(kind, name));
            affected.flat_map(|(_, subscribers)| subscribers).for_each(|inbox| inbox.note_miss());
        }
    }
}

fn may_match_events(kind: Kind, name: &[u8]) -> bool {
    let wildcard = name.iter().position(is_special).filter(|_| kind == Kind::Pattern);
    kind != Kind::Sharded
        && (name.starts_with(EVENT_PREFIX) || wildcard.is_some_and(|at| EVENT_PREFIX.starts_with(&name[..at])))
}
