//! Connections, as the router sees them.
//!
//! A node has one link for immediate calls, which it answers or refuses at once. Waiting calls use a pool, in which a
//! link serves one shard at a time: a shard that cannot commit then holds up no other shard's syncs.
//!
//! A immediate link sends each call at once, unless it is slow. Then the network may be short of room for packets, and
//! one for each call would make it slower still. So it *gathers* calls: for as long as they are kept waiting in queues
//! anyway, or if it is merely far, for a small part of its round trip.

use std::collections::{BTreeMap, VecDeque};
use std::iter::once;
use std::sync::Arc;
use std::time::{Duration, Instant};

use edkv_secure::Credentials;
use edkv_wire::resp::encode_request;
use tokio::sync::Notify;

use super::map::NodeId;
use super::queue::QueueId;
use crate::Options;
use crate::call::{Call, CallKind, Shape};

/// The most waiting links to one node. If more of its shards wait at once, they share.
const MAX_WAITING_LINKS: usize = 64;

/// A link is slow while it has waited this long for a reply, and awaits at least so many. With fewer, there would be
/// little to gather.
const SLOW: (Duration, usize) = (Duration::from_millis(1), 4);
/// A slow link writes at most about this many times in a round trip.
const WRITES_PER_ROUND_TRIP: u32 = 4;

/// Never used twice. Sorts by node, so that one node's links lie together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct LinkId {
    pub(super) node: NodeId,
    serial: u64,
}

/// The order to open a connection.
pub(crate) struct Dial {
    pub(crate) link: LinkId,
    /// The node's own address, which its certificate must be for.
    pub(crate) address: String,
    /// What to dial to get there.
    pub(crate) route: String,
    pub(crate) credentials: Credentials,
    /// How long to wait for the reply to the greeting.
    pub(crate) time_limit: Duration,
    /// Rung when there is something to take, and when the link is no longer wanted.
    pub(crate) wakeup: Arc<Notify>,
}

/// What a reply will be the answer to.
pub(super) enum Awaited {
    Call(Call),
    /// An `ED.RESUME`. An older node does not know it, so any reply will do.
    Resumption,
    Nodes,
    /// Who leads these shards, or with none, every shard.
    Shards(Vec<u32>),
}

impl Awaited {
    pub(super) fn shape(&self) -> Shape {
        if let Self::Call(call) = self { call.request.shape } else { Shape::Any }
    }
}

pub(super) struct Link {
    pub(super) kind: CallKind,
    pub(super) greeted: bool,
    /// Whether it has sent an `ED.RESUME`, and so has asked that refusals stand.
    has_resumed: bool,
    /// The queues that have asked to be taken from. One may since have gone elsewhere.
    pub(super) due: VecDeque<QueueId>,
    /// In the order of sending, which is that of the replies, and each with the time of sending.
    pub(super) awaited: VecDeque<(Awaited, Instant)>,
    /// Whether its task has been told to leave the queues that are due for now.
    batching: bool,
    /// The least time that a reply has taken. Any more than that went in queues.
    min_round_trip: Duration,
    /// The router's own questions, not yet sent.
    questions: Vec<Awaited>,
    /// When the node was last heard, or began to owe a reply if that is later.
    quiet_since: Instant,
    wakeup: Arc<Notify>,
}

impl Link {
    /// For how long the node has owed a reply and said nothing.
    pub(super) fn silence(&self, now: Instant) -> Duration {
        if self.greeted && self.awaited.is_empty() { Duration::ZERO } else { now - self.quiet_since }
    }

    /// For how long it has had nothing to do.
    pub(super) fn idleness(&self, now: Instant) -> Duration {
        if self.is_free() { now - self.quiet_since } else { Duration::ZERO }
    }

    pub(super) fn heard(&mut self, now: Instant) {
        self.quiet_since = now;
    }

    /// What the reply that has just come is the answer to.
    pub(super) fn take_answered(&mut self, now: Instant) -> Awaited {
        let (awaited, sent) = self.awaited.pop_front().expect("a reply is decoded as the answer to something");
        self.min_round_trip = self.min_round_trip.min(now - sent);
        awaited
    }

    /// Whether to leave the queues that are due. It needs no timer: the next reply, call or tick asks again.
    pub(super) fn should_batch(&mut self, now: Instant) -> bool {
        let since = |sent: Option<&(Awaited, Instant)>| sent.map_or(Duration::ZERO, |&(_, at)| now - at);
        let (oldest, latest) = (since(self.awaited.front()), since(self.awaited.back()));
        let is_slow = self.kind == CallKind::Immediate && oldest >= SLOW.0 && self.awaited.len() >= SLOW.1;
        let queueing = oldest.saturating_sub(self.min_round_trip);
        self.batching = is_slow && latest < queueing.max(oldest / WRITES_PER_ROUND_TRIP);
        self.batching
    }

    /// Whether it was gathering, and has now done so for long enough.
    fn is_batch_due(&mut self, now: Instant) -> bool {
        self.batching && !self.should_batch(now)
    }

    /// Asks who leads `shards`, or else for the lists of all nodes and shards. One refresh at a time is enough.
    pub(super) fn refresh(&mut self, shards: Option<Vec<u32>>) {
        if !self.is_refreshing() {
            self.questions.extend(shards.is_none().then_some(Awaited::Nodes));
            self.questions.push(Awaited::Shards(shards.unwrap_or_default()));
            self.wakeup.notify_one();
        }
    }

    fn is_refreshing(&self) -> bool {
        let awaited = self.awaited.iter().map(|(awaited, _)| awaited);
        self.questions.iter().chain(awaited).any(|awaited| matches!(awaited, Awaited::Shards(_)))
    }

    pub(super) fn send_questions(&mut self, outbox: &mut Vec<u8>, now: Instant) {
        for question in std::mem::take(&mut self.questions) {
            let words: Vec<String> = match &question {
                Awaited::Shards(shards) => once("ED.SHARDS".into()).chain(shards.iter().map(u32::to_string)).collect(),
                _ => vec!["ED.NODES".into()],
            };
            encode_request(outbox, &words);
            self.await_reply(question, now);
        }
    }

    /// A write goes behind an `ED.RESUME` if it is the link's first, or if its queue `must_resume`.
    pub(super) fn send(&mut self, call: Call, must_resume: &mut bool, outbox: &mut Vec<u8>, now: Instant) {
        if call.writes() && (*must_resume || !self.has_resumed) {
            (*must_resume, self.has_resumed) = (false, true);
            encode_request(outbox, &["ED.RESUME", &call.shard.to_string()]);
            self.await_reply(Awaited::Resumption, now);
        }
        outbox.extend_from_slice(&call.request.bytes);
        self.await_reply(Awaited::Call(call), now);
    }

    fn await_reply(&mut self, awaited: Awaited, now: Instant) {
        if self.awaited.is_empty() {
            self.quiet_since = now;
        }
        self.awaited.push_back((awaited, now));
    }

    fn is_free(&self) -> bool {
        self.awaited.is_empty() && self.due.is_empty()
    }
}

/// All the links of one client.
pub(super) struct Links {
    options: Options,
    links: BTreeMap<LinkId, Link>,
    next_serial: u64,
    dials: Vec<Dial>,
    driver: Arc<Notify>,
}

impl Links {
    pub(super) fn new(options: Options, driver: Arc<Notify>) -> Self {
        Self { options, links: BTreeMap::new(), next_serial: 0, dials: Vec::new(), driver }
    }

    pub(super) fn ids(&self) -> Vec<LinkId> {
        self.links.keys().copied().collect()
    }

    pub(super) fn get(&self, id: LinkId) -> Option<&Link> {
        self.links.get(&id)
    }

    pub(super) fn get_mut(&mut self, id: LinkId) -> Option<&mut Link> {
        self.links.get_mut(&id)
    }

    pub(super) fn remove(&mut self, id: LinkId) -> Option<Link> {
        self.links.remove(&id).inspect(|link| link.wakeup.notify_one())
    }

    pub(super) fn take_dials(&mut self) -> Vec<Dial> {
        std::mem::take(&mut self.dials)
    }

    pub(super) fn add_due(&mut self, id: LinkId, queue: QueueId, now: Instant) {
        let link = self.links.get_mut(&id).expect("a queue leaves a link that closes");
        if link.due.is_empty() || link.is_batch_due(now) {
            link.wakeup.notify_one();
        }
        link.due.push_back(queue);
    }

    /// Rings a link's task, if it has gathered for long enough.
    pub(super) fn wake_if_batch_due(&mut self, id: LinkId, now: Instant) {
        if let Some(link) = self.links.get_mut(&id)
            && link.is_batch_due(now)
        {
            link.wakeup.notify_one();
        }
    }

    /// The link to `node` for a queue that has none, opened if need be.
    pub(super) fn choose(&mut self, node: NodeId, address: &str, kind: CallKind, now: Instant) -> LinkId {
        self.best(node, kind).unwrap_or_else(|| self.open(node, address, kind, now))
    }

    pub(super) fn has_immediate_link(&self, node: NodeId) -> bool {
        self.best(node, CallKind::Immediate).is_some()
    }

    pub(super) fn is_refreshing(&self, node: NodeId) -> bool {
        self.best(node, CallKind::Immediate).is_some_and(|id| self.links[&id].is_refreshing())
    }

    /// The open link that will do, if there is one.
    fn best(&self, node: NodeId, kind: CallKind) -> Option<LinkId> {
        let of_node = self.links.range(LinkId { node, serial: 0 }..=LinkId { node, serial: u64::MAX });
        let mut of_kind = of_node.filter(|(_, link)| link.kind == kind);
        let existing = match kind {
            CallKind::Immediate => of_kind.next(),
            CallKind::Waiting => of_kind.clone().find(|(_, link)| link.is_free()).or_else(|| {
                let full = of_kind.clone().count() >= MAX_WAITING_LINKS;
                // The one that spoke last is the least likely to be stuck.
                of_kind.max_by_key(|(_, link)| link.quiet_since).filter(|_| full)
            }),
        };
        existing.map(|(&id, _)| id)
    }

    fn open(&mut self, node: NodeId, address: &str, kind: CallKind, now: Instant) -> LinkId {
        let (id, wakeup) = (LinkId { node, serial: self.next_serial }, Arc::new(Notify::new()));
        self.next_serial += 1;
        self.dials.push(Dial {
            link: id,
            address: address.to_owned(),
            route: (self.options.dial)(address),
            credentials: self.options.credentials.clone(),
            time_limit: self.options.reply_timeout,
            wakeup: wakeup.clone(),
        });
        self.driver.notify_one();
        let (due, awaited, questions) = Default::default();
        self.links.insert(
            id,
            Link {
                kind,
                greeted: false,
                has_resumed: false,
                batching: false,
                min_round_trip: Duration::MAX,
                due,
                awaited,
                questions,
                quiet_since: now,
                wakeup,
            },
        );
        id
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// When a link writes, in microseconds, if it has a question for every ten and each is answered after `round_trip`,
    /// but for the first, which takes `min_round_trip`.
    fn writes(min_round_trip: Duration, round_trip: Duration) -> Vec<u64> {
        let (mut links, start) = (Links::new(Options::default(), Arc::default()), Instant::now());
        let id = links.open(NodeId(0), "a0", CallKind::Immediate, start);
        let link = links.get_mut(id).unwrap();
        link.await_reply(Awaited::Nodes, start);
        link.take_answered(start + min_round_trip);
        let writes = (0..20_000).step_by(10).filter(|&micros| {
            let now = start + Duration::from_micros(micros);
            while link.awaited.front().is_some_and(|&(_, sent)| now - sent >= round_trip) {
                link.take_answered(now);
            }
            link.questions.push(Awaited::Nodes);
            (!link.should_batch(now)).then(|| link.send_questions(&mut Vec::new(), now)).is_some()
        });
        writes.collect()
    }

    #[test]
    fn a_quick_link_never_batches() {
        assert_eq!(writes(Duration::from_micros(100), Duration::from_micros(500)).len(), 2_000);
    }

    #[test]
    fn a_crowded_link_writes_at_most_twice_in_a_round_trip() {
        let crowded = writes(Duration::from_micros(500), Duration::from_millis(4));
        assert!(crowded.iter().filter(|&&micros| micros >= 12_000).count() <= 4, "{crowded:?}");
    }

    #[test]
    fn a_far_link_batches_for_a_quarter_of_its_round_trip_at_most() {
        let slow = writes(Duration::from_millis(4), Duration::from_millis(4));
        assert!(slow.iter().filter(|&&micros| micros >= 12_000).count() <= 10, "{slow:?}");
        assert!(slow.windows(2).all(|pair| pair[1] - pair[0] <= 1_010), "{slow:?}");
    }
}
