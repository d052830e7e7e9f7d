//! Links: the router's state for each connection.
//!
//! The client has one link to each node for immediate calls, which the node answers or refuses at once. Waiting calls
//! use a pool of links, each serving one shard at a time, so a shard that cannot commit delays no other shard's syncs.
//! The calls on [durable keys](super::durable_keys) have one more link to each node.
//!
//! An immediate link sends each call at once, unless the link is slow. A slow network may be limited in packets, and
//! one packet for each call would slow it further. So a slow link *batches* calls: for as long as the calls would wait
//! in network queues anyway, or for a quarter of the round trip if the node is merely distant. A busy client
//! batches too, for a much shorter time: see [`Pace`]. It may also have an immediate link for each of a node's
//! [lanes](super::lanes).

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::iter::once;
use std::mem::discriminant;
use std::sync::Arc;
use std::time::{Duration, Instant};

use edkv_secure::Credentials;
use edkv_wire::resp::encode_request;
use slab::Slab;
use tokio::sync::Notify;

use super::Deadline;
use super::map::{Map, NodeId};
use super::pace::{Pace, Spacing};
use super::queue::QueueId;
use super::revocations::Revocations;
use crate::Options;
use crate::call::{Call, CallKind, Shape};
use crate::connection::{ASK_FOR_PATTERNS, Ticket};

/// A client's most waiting links to one node. If more of the node's shards wait at once, the shards share links.
pub(crate) const MAX_WAITING_LINKS: usize = 64;

/// A link is slow while its oldest request has waited this long and at least this many replies are outstanding. With
/// fewer, there would be little to batch.
const SLOW: (Duration, usize) = (Duration::from_millis(1), 4);
/// A slow link writes at most about this many times in a round trip.
const WRITES_PER_ROUND_TRIP: u32 = 4;

/// Identifies a link, and is never reused. Sorts by node, so that one node's links are adjacent in a map.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct LinkId {
    pub(super) node: NodeId,
    serial: u64,
    /// Where the link is kept. A later link may get the same place.
    place: usize,
}

/// The router's request to the driver to open a connection.
pub(crate) struct Dial {
    pub(crate) link: LinkId,
    /// The node's advertised address, which the node's certificate must match.
    pub(crate) address: String,
    /// The address to dial.
    pub(crate) route: String,
    pub(crate) credentials: Credentials,
    /// How long to wait for TLS and `AUTH`, and then for the reply to the greeting.
    pub(crate) time_limit: Duration,
    /// Notified when the link has requests to send, and when the router closes the link.
    pub(crate) wakeup: Arc<Notify>,
}

/// A request that awaits its reply.
pub(super) enum Awaited {
    Call(Call),
    /// `ED.RESUME`. Its reply says nothing.
    Resumption,
    /// `ED.REVOKE`, with its number in [`Revocations`].
    Revocation(u64),
    /// `ED.DEADLINE`, which binds the writes behind it, up to the next one.
    Deadline {
        asked: Instant,
        passes_at: Instant,
    },
    Ids,
    /// The patterns of the durable keys.
    Patterns,
    Nodes,
    /// `ED.SHARDS` for these shards, or for every shard if the list is empty.
    Shards(Vec<u32>),
    /// `ED.SHARDS` for the [lanes](super::lanes) of these `shards`, of which the client would use so many at `most`.
    Lanes {
        shards: Vec<u32>,
        most: usize,
    },
}

impl Awaited {
    pub(super) fn shape(&self) -> Shape {
        if let Self::Call(call) = self { call.request.shape } else { Shape::Any }
    }
}

pub(super) struct Link {
    pub(super) kind: CallKind,
    /// Zero, unless this is a further immediate link to its node.
    lane: usize,
    /// Set while this immediate link [stands in](super::stand_in) for the one for durable keys: when to dial that again.
    pub(super) stands_in_until: Option<Instant>,
    /// The calls sent since the lanes were last reviewed.
    calls: u64,
    pub(super) greeted: bool,
    /// The last of the ids that the node has shown for its cluster.
    pub(super) cluster_id: Option<u64>,
    pub(super) ticket: Option<Ticket>,
    pub(super) deadline: Option<Deadline>,
    /// Whether the node is new enough to tell the patterns of the durable keys.
    pub(super) tells_patterns: bool,
    /// One check is enough for all the calls that are sent together.
    deadline_checked_at: Option<Instant>,
    /// The number of the last revocation that the link has sent.
    last_revocation: u64,
    /// Whether the link has sent an `ED.RESUME`. The first one tells the node to refuse every write that follows a
    /// refused write.
    has_resumed: bool,
    /// The queues that have calls to send on this link. An entry is stale if its queue has since moved to another link.
    pub(super) due: VecDeque<QueueId>,
    /// The requests sent, each with its send time, in the order in which their replies will arrive.
    pub(super) awaited: VecDeque<(Awaited, Instant)>,
    /// Whether the link's task has been told to hold the due calls back, to batch them.
    batching: bool,
    pub(super) spacing: Spacing,
    /// The shortest time that any reply has taken. Any time beyond this was spent in queues.
    min_round_trip: Duration,
    /// The router's own `ED.IDS`, `ED.NODES` and `ED.SHARDS` requests, not yet sent.
    questions: Vec<Awaited>,
    /// Whether an `ED.SHARDS` is unsent or unanswered.
    is_refreshing: bool,
    /// When the node last sent anything, or when a reply became due if that is later.
    quiet_since: Instant,
    wakeup: Arc<Notify>,
}

impl Link {
    /// How long the node has been silent while a reply is outstanding.
    pub(super) fn silence(&self, now: Instant) -> Duration {
        if self.greeted && self.awaited.is_empty() { Duration::ZERO } else { now - self.quiet_since }
    }

    /// Whether this is a lane's link that has yet to open. No call waits for it, so its failure says nothing of the node.
    pub(super) fn is_optional(&self) -> bool {
        self.lane > 0 && !self.greeted
    }

    /// How long the link has been idle.
    pub(super) fn idleness(&self, now: Instant) -> Duration {
        if self.is_free() { now - self.quiet_since } else { Duration::ZERO }
    }

    /// Whether the node may be in the client's own zone. A new link counts as near.
    pub(super) fn is_near(&self) -> bool {
        self.min_round_trip < SLOW.0 || self.min_round_trip == Duration::MAX
    }

    pub(super) fn heard(&mut self, now: Instant) {
        self.quiet_since = now;
    }

    /// Removes and returns the request that the latest reply answers.
    pub(super) fn take_answered(&mut self, now: Instant) -> Awaited {
        let (awaited, sent) = self.awaited.pop_front().expect("a reply is decoded as the answer to something");
        self.is_refreshing &= !matches!(awaited, Awaited::Shards(_));
        if let (Awaited::Deadline { passes_at, .. }, Some(deadline)) = (&awaited, &mut self.deadline) {
            deadline.confirmed = *passes_at;
        }
        // The requests of one write mostly have their replies in one read, and the last of them takes the longest.
        if self.awaited.front().is_none_or(|&(_, next)| next != sent) {
            self.min_round_trip = self.min_round_trip.min(now - sent);
            self.deadline.iter_mut().for_each(|deadline| deadline.note_reply(now - sent, now));
        }
        awaited
    }

    pub(super) fn hear_time(&mut self, node_ms: Option<u64>, asked: Instant, now: Instant) {
        if let Some((deadline, node_ms)) = self.deadline.as_mut().zip(node_ms) {
            deadline.hear_time(node_ms, asked, now);
        }
    }

    /// Whether to hold the due calls back, to batch them. The next reply, call or fast retry checks again.
    pub(super) fn should_batch(&mut self, pace: &mut Pace, now: Instant) -> bool {
        self.batching =
            (self.kind != CallKind::Waiting && !self.due.is_empty() && pace.should_hold(&mut self.spacing, now))
                || (self.kind == CallKind::Immediate && self.is_crowded(now));
        self.batching
    }

    /// Whether the link is slow, and has written too recently.
    fn is_crowded(&self, now: Instant) -> bool {
        let since = |sent: Option<&(Awaited, Instant)>| sent.map_or(Duration::ZERO, |&(_, at)| now - at);
        let (oldest, latest) = (since(self.awaited.front()), since(self.awaited.back()));
        let is_slow = oldest >= SLOW.0 && self.awaited.len() >= SLOW.1;
        is_slow && latest < oldest.saturating_sub(self.min_round_trip).max(oldest / WRITES_PER_ROUND_TRIP)
    }

    /// Whether the link was batching, and the batch should now be sent.
    fn is_batch_due(&mut self, pace: &mut Pace, now: Instant) -> bool {
        self.batching && !self.should_batch(pace, now)
    }

    /// Asks for the leaders of `shards`, or if `None`, of every shard. Does nothing while a refresh is pending.
    pub(super) fn refresh(&mut self, lists_nodes: bool, shards: Option<Vec<u32>>) {
        if !std::mem::replace(&mut self.is_refreshing, true) {
            self.questions.extend([Awaited::Ids, Awaited::Nodes].into_iter().filter(|_| lists_nodes));
            self.questions.push(Awaited::Shards(shards.unwrap_or_default()));
            self.wakeup.notify_one();
        }
    }

    /// Asks for the ids of the node's cluster, with the next requests.
    pub(super) fn ask_ids(&mut self) {
        self.ask(Awaited::Ids);
    }

    /// Sends a `question` with the next requests, unless one of its kind is pending.
    pub(super) fn ask(&mut self, question: Awaited) {
        if !self.pending().any(|awaited| discriminant(awaited) == discriminant(&question)) {
            self.questions.push(question);
        }
    }

    /// Asks for the patterns of the durable keys, with the next requests.
    pub(super) fn ask_patterns(&mut self) {
        self.questions.push(Awaited::Patterns);
    }

    fn pending(&self) -> impl Iterator<Item = &Awaited> {
        self.questions.iter().chain(self.awaited.iter().map(|(awaited, _)| awaited))
    }

    /// Revokes the tickets of the node's abandoned links, unless this link has done so already.
    pub(super) fn send_revocations(&mut self, revocations: &Revocations, outbox: &mut Vec<u8>, now: Instant) {
        while let Some((number, name)) =
            self.ticket.as_ref().and_then(|own| revocations.next(&own.issuer, self.last_revocation))
        {
            encode_request(outbox, &["ED.REVOKE", name]);
            self.last_revocation = number;
            self.await_reply(Awaited::Revocation(number), now);
        }
    }

    pub(super) fn send_questions(&mut self, outbox: &mut Vec<u8>, now: Instant) {
        for question in std::mem::take(&mut self.questions) {
            let words: Vec<String> = match &question {
                Awaited::Shards(shards) | Awaited::Lanes { shards, .. } => {
                    once("ED.SHARDS".into()).chain(shards.iter().map(u32::to_string)).collect()
                }
                Awaited::Ids => vec!["ED.IDS".into()],
                Awaited::Patterns => ASK_FOR_PATTERNS.iter().map(|&word| word.into()).collect(),
                _ => vec!["ED.NODES".into()],
            };
            encode_request(outbox, &words);
            self.await_reply(question, now);
        }
    }

    /// Appends a call to `outbox`. A write is preceded by `ED.RESUME` if it is the link's first write, or if
    /// `must_resume` is set, and by `ED.DEADLINE` if the last deadline is near.
    pub(super) fn send(
        &mut self,
        call: Call,
        (must_resume, map): (&mut bool, &Map),
        reply_timeout: Duration,
        outbox: &mut Vec<u8>,
        now: Instant,
    ) {
        let queued_for = || self.awaited.front().map_or(Duration::ZERO, |&(_, sent)| now - sent);
        // An unanswered write is reported only after its deadline, so that must not be far beyond the call's own.
        let backlog = || (2 * queued_for()).min(call.deadline.saturating_duration_since(now));
        // To a node, every transaction is a write. A link that has only read needs no deadline, and a long run of reads,
        // such as a snapshot's, would outlast any.
        if call.request.needs_resume()
            && let Some(deadline) = self.deadline.as_mut().filter(|it| call.writes() || it.is_set())
            && self.deadline_checked_at.replace(now) != Some(now)
            && let Some(node_ms) = deadline.renew(backlog(), reply_timeout, now)
        {
            let passes_at = deadline.passes_at();
            encode_request(outbox, &["ED.DEADLINE", &node_ms.to_string()]);
            self.await_reply(Awaited::Deadline { asked: now, passes_at }, now);
        }
        if call.request.needs_resume() && (*must_resume || !self.has_resumed) {
            (*must_resume, self.has_resumed) = (false, true);
            let words = ["ED.RESUME", &call.shard.to_string(), &map.slots.slots_of(call.shard).end().to_string()];
            encode_request(outbox, &words[..2 + usize::from(map.is_split)]);
            self.await_reply(Awaited::Resumption, now);
        }
        match &call.id {
            None => outbox.extend_from_slice(&call.request.bytes),
            Some(id) => id.wrap(call.request.key(), &call.request.bytes, outbox),
        }
        self.calls += 1;
        let blocks_for = call.request.blocks_for;
        self.await_reply(Awaited::Call(call), now);
        self.quiet_since += blocks_for;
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
    max_waiting: usize,
    links: Slab<(LinkId, Link)>,
    ids: BTreeSet<LinkId>,
    /// The links that have held calls back since the last fast retry.
    holding: BTreeSet<LinkId>,
    pace: Pace,
    next_serial: u64,
    dials: Vec<Dial>,
    driver: Arc<Notify>,
}

impl Links {
    pub(super) fn new(options: Options, max_waiting: usize, driver: Arc<Notify>) -> Self {
        Self {
            pace: Pace::new(options.batch_time),
            options,
            max_waiting,
            links: Slab::new(),
            ids: BTreeSet::new(),
            holding: BTreeSet::new(),
            next_serial: 0,
            dials: Vec::new(),
            driver,
        }
    }

    pub(super) fn ids(&self) -> Vec<LinkId> {
        self.ids.iter().copied().collect()
    }

    pub(super) fn all(&self) -> impl Iterator<Item = &Link> {
        self.links.iter().map(|(_, (_, link))| link)
    }

    pub(super) fn get(&self, id: LinkId) -> Option<&Link> {
        self.links.get(id.place).filter(|(owner, _)| *owner == id).map(|(_, link)| link)
    }

    pub(super) fn get_mut(&mut self, id: LinkId) -> Option<&mut Link> {
        self.with_pace(id).map(|(link, _)| link)
    }

    pub(super) fn with_pace(&mut self, id: LinkId) -> Option<(&mut Link, &mut Pace)> {
        self.links.get_mut(id.place).filter(|(owner, _)| *owner == id).map(|(_, link)| (link, &mut self.pace))
    }

    pub(super) fn remove(&mut self, id: LinkId) -> Option<Link> {
        self.ids.remove(&id).then(|| self.links.remove(id.place).1).inspect(|link| link.wakeup.notify_one())
    }

    pub(super) fn take_dials(&mut self) -> Vec<Dial> {
        std::mem::take(&mut self.dials)
    }

    pub(super) fn add_due(&mut self, id: LinkId, queue: QueueId, now: Instant) {
        let (link, pace) = self.with_pace(id).expect("a queue leaves a link that closes");
        if link.due.is_empty() || link.is_batch_due(pace, now) {
            link.wakeup.notify_one();
        }
        link.due.push_back(queue);
    }

    /// Wakes a link's task if the link's batch is due.
    pub(super) fn wake_if_batch_due(&mut self, id: LinkId, now: Instant) {
        if let Some((link, pace)) = self.with_pace(id)
            && link.is_batch_due(pace, now)
        {
            link.wakeup.notify_one();
        }
    }

    /// Counts a new call, and wakes the links that were waiting for one.
    pub(super) fn note_call(&mut self, now: Instant) {
        self.pace.note_call(now);
        self.end_waits(now);
    }

    fn end_waits(&mut self, now: Instant) {
        while let Some(place) = self.pace.take_ended(now) {
            self.links.get(place).filter(|(_, link)| link.batching).inspect(|(_, link)| link.wakeup.notify_one());
        }
    }

    pub(super) fn note_holding(&mut self, id: LinkId) {
        self.holding.insert(id);
    }

    /// Has each link that still holds calls back consider them again.
    pub(super) fn wake_holding(&mut self, now: Instant) {
        self.end_waits(now);
        let links = std::mem::take(&mut self.holding).into_iter().filter_map(|id| self.get(id));
        links.filter(|link| !link.due.is_empty()).for_each(|link| link.wakeup.notify_one());
    }

    /// Picks a link to `node` for a queue that has none, and opens a new link if necessary.
    pub(super) fn choose(&mut self, node: NodeId, address: &str, kind: CallKind, now: Instant) -> LinkId {
        self.best(node, kind).unwrap_or_else(|| self.open(node, address, kind, now))
    }

    /// Returns the links of so many `lanes` to `node`, and opens any that are missing. Other lanes' links close once idle.
    pub(super) fn open_lanes(&mut self, node: NodeId, address: &str, lanes: usize, now: Instant) -> Vec<LinkId> {
        let mut ids = vec![None; lanes];
        for (_, (id, link)) in &mut self.links {
            if id.node == node && link.kind == CallKind::Immediate {
                link.spacing.is_of_a_lane = link.lane < lanes;
                ids.get_mut(link.lane).into_iter().for_each(|place| *place = Some(*id));
            }
        }
        let open = |(lane, id): (usize, Option<LinkId>)| {
            let id = id.unwrap_or_else(|| self.open(node, address, CallKind::Immediate, now));
            let link = &mut self.links[id.place].1;
            (link.lane, link.spacing.is_of_a_lane) = (lane, true);
            id
        };
        ids.into_iter().enumerate().map(open).collect()
    }

    /// For each node, the immediate calls that it has been sent since the last call, and whether it has lanes.
    pub(super) fn take_call_counts(&mut self) -> BTreeMap<NodeId, (u64, bool)> {
        let mut counts = BTreeMap::<_, (u64, bool)>::new();
        for (_, (id, link)) in self.links.iter_mut().filter(|(_, (_, link))| link.kind == CallKind::Immediate) {
            let (calls, has_lanes) = counts.entry(id.node).or_default();
            *calls += std::mem::take(&mut link.calls);
            *has_lanes |= link.spacing.is_of_a_lane;
        }
        counts
    }

    pub(super) fn has_immediate_link(&self, node: NodeId) -> bool {
        self.best(node, CallKind::Immediate).is_some()
    }

    /// How long a node has been silent on a connection that once worked.
    pub(super) fn silence_of(&self, node: NodeId, now: Instant) -> Option<Duration> {
        self.get(self.best(node, CallKind::Immediate)?).filter(|link| link.greeted).map(|link| link.silence(now))
    }

    pub(super) fn is_refreshing(&self, node: NodeId) -> bool {
        self.best(node, CallKind::Immediate).and_then(|id| self.get(id)).is_some_and(|link| link.is_refreshing)
    }

    /// The most suitable open link, if any is suitable.
    pub(super) fn best(&self, node: NodeId, kind: CallKind) -> Option<LinkId> {
        let of_node = self.ids.range(LinkId { node, serial: 0, place: 0 }..).take_while(|id| id.node == node);
        let of_node = of_node.map(|id| (id, &self.links[id.place].1));
        let mut of_kind = of_node.filter(|(_, link)| link.kind == kind && link.lane == 0);
        let existing = match kind {
            CallKind::Immediate | CallKind::Withheld => of_kind.next(),
            CallKind::Waiting => of_kind.clone().find(|(_, link)| link.is_free()).or_else(|| {
                let full = of_kind.clone().count() >= self.max_waiting;
                // The link that received a reply most recently is the least likely to be stuck.
                of_kind.max_by_key(|(_, link)| link.quiet_since).filter(|_| full)
            }),
        };
        existing.map(|(&id, _)| id)
    }

    fn open(&mut self, node: NodeId, address: &str, kind: CallKind, now: Instant) -> LinkId {
        let id = LinkId { node, serial: self.next_serial, place: self.links.vacant_key() };
        let wakeup = Arc::new(Notify::new());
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
        let link = Link {
            kind,
            lane: 0,
            stands_in_until: None,
            calls: 0,
            greeted: false,
            cluster_id: None,
            deadline: None,
            tells_patterns: false,
            deadline_checked_at: None,
            ticket: None,
            last_revocation: 0,
            has_resumed: false,
            batching: false,
            spacing: Spacing::new(id.place, now),
            min_round_trip: Duration::MAX,
            due,
            awaited,
            questions,
            quiet_since: now,
            is_refreshing: false,
            wakeup,
        };
        self.links.insert((id, link));
        self.ids.insert(id);
        id
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the times, in microseconds, at which a link writes, given one request every 10 µs. The first reply takes
    /// `min_round_trip`, and every other reply takes `round_trip`.
    fn writes(min_round_trip: Duration, round_trip: Duration) -> Vec<u64> {
        let (mut links, start) = (Links::new(Options::default(), 1, Arc::default()), Instant::now());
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
            (!link.should_batch(&mut Pace::new(Duration::ZERO), now))
                .then(|| link.send_questions(&mut Vec::new(), now))
                .is_some()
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
