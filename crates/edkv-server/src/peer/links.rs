//! One thread's outgoing connections to its peers. Sending never blocks: messages that a peer cannot take are dropped,
//! and Raft sends them again.
//!
//! A [`Pacer`] bounds what a connection with large values has on the way. The rest waits here.
//!
//! The meta group's entries have connections of their own, so that an admin operation never waits behind puts.
//! So have the node's heartbeats, which keep every lease while thousands of shards hold elections.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::io::{self, IoSlice};
use std::iter::Peekable;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use ed_raft::{Body, Message, NodeId, Time};
use edkv_cluster::Placement;
use edkv_core::bundle::Bundling;
use edkv_core::flow::Pacer;
use edkv_core::leases::LeaseMessage;
use edkv_core::replica::PeerMessage;
use edkv_core::witnesses::Reporter;
use edkv_core::{Frame, Packet};
use edkv_log::Pieces;
use edkv_secure::Stream;
use edkv_wire::META_GROUP;
use tokio::sync::{Notify, watch};

use super::bundle::{Outflow, SharedStream};
use super::challenges::Copies;
use super::handshake::{CONTROL_THREAD, dial};
use super::liveness::{self, Connected, SILENT_AFTER};
use crate::clock;
use crate::observe::metrics::Metrics;
use crate::state::Cluster;
use crate::threads::count_as_replication;

/// The most bytes queued for one peer. The last frame may go over.
const MAX_QUEUED_BYTES: usize = 32 << 20;
/// A link that has begun no packet and had no answer for this long queues at most `KEPT_BYTES`.
const STUCK_AFTER: Duration = Duration::from_secs(1);
const KEPT_BYTES: usize = 512 << 10;
/// A path that drops large packets passes a few small frames on each new connection, which show no progress.
const OPENING_BYTES: u64 = 8 << 10;
/// How often the links are compared with the placement, and the idle ones are pinged.
const REVIEW_EVERY: Duration = Duration::from_secs(1);
/// A link is reported as broken once this many reviews in a row have found it silent and its peer alive. That leaves
/// time to dial a peer that has just returned.
const REVIEWS_TO_BREAK: u32 = 3;
/// Gossip may go on bringing a dead peer's last heartbeats for this long after its last answer.
const GOSSIP_LAG: Duration = Duration::from_secs(5);

pub(crate) struct Links {
    cluster: &'static Cluster,
    metrics: &'static Metrics,
    worker: usize,
    links: BTreeMap<(NodeId, Purpose), Rc<Link>>,
    next_review: Time,
    placements: watch::Receiver<Arc<Placement>>,
    needed: BTreeSet<(NodeId, Purpose)>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Purpose {
    Common,
    MetaGroup,
    Leases,
}

#[derive(Default)]
struct Link {
    queued: RefCell<Packet>,
    /// When the queue was last taken for sending.
    taken_at: Cell<Time>,
    wakeup: Notify,
    /// Whether the link has been used since the last review.
    is_wanted: Cell<bool>,
    closed: Notify,
    /// Set on a connection for entries.
    pacer: RefCell<Option<Pacer>>,
    /// Whether `queued` has a large value.
    has_large_value: Cell<bool>,
    /// Notified when the pacer may have more room.
    confirmed: Notify,
    /// When the peer last answered, or else when the link was made.
    answered_at: Cell<Time>,
    /// When the peer last confirmed new bytes, beyond the first [`OPENING_BYTES`] of a connection.
    carried_at: Cell<Time>,
    /// How many reviews in a row have found the link silent and its peer alive.
    failed_reviews: Cell<u32>,
    /// Used on the connection for heartbeats.
    challenges: RefCell<Copies>,
}

impl Links {
    pub(crate) fn new(cluster: &'static Cluster, metrics: &'static Metrics, worker: usize) -> Self {
        let mut placements = cluster.placements();
        placements.mark_changed();
        Self {
            cluster,
            metrics,
            worker,
            placements,
            needed: BTreeSet::new(),
            links: BTreeMap::new(),
            next_review: Time::ZERO,
        }
    }

    /// Queues a message until the next [`Self::send_queued`].
    pub(crate) fn queue(&mut self, to: NodeId, shard: u32, peer_message: PeerMessage) {
        if let PeerMessage::Raft(message @ Message { body: Body::Stalled(Some(_)), .. }, _) = &peer_message {
            self.copy_challenge(to, shard, message);
        }
        let link = self.to(to, self.purpose_of(shard));
        let mut queued = link.queued.borrow_mut();
        // Windows bound the entries for a stuck peer, but nothing bounds heartbeats. Snapshot chunks are kept, because
        // they are never resent.
        let is_futile = queued.len() >= KEPT_BYTES
            && !matches!(peer_message, PeerMessage::SnapshotChunk { .. })
            && link.is_stuck(clock::now().time);
        if queued.len() < MAX_QUEUED_BYTES && !is_futile {
            link.has_large_value.update(|it| it || peer_message.is_large());
            queued.push(&Frame::PeerMessage { shard, peer_message });
        }
    }

    fn copy_challenge(&mut self, to: NodeId, shard: u32, message: &Message) {
        let lease = self.cluster.settings().timing.lease;
        let link = self.to(to, Purpose::Leases);
        if link.challenges.borrow_mut().take_turn(shard, clock::now().time, lease) {
            let peer_message = PeerMessage::Raft(message.clone(), None);
            link.queued.borrow_mut().push(&Frame::PeerMessage { shard, peer_message });
        }
    }

    /// Like [`Self::queue`], for a message of the node itself.
    pub(crate) fn queue_lease(&mut self, to: NodeId, message: LeaseMessage) {
        let link = self.to(to, Purpose::Leases);
        let mut queued = link.queued.borrow_mut();
        if queued.len() < KEPT_BYTES || !link.is_stuck(clock::now().time) {
            queued.push(&Frame::Lease(message));
        }
    }

    /// When this thread's connection for the entries of `shard` last carried bytes to `peer`.
    pub(crate) fn carried_at(&self, peer: NodeId, shard: u32) -> Time {
        self.links.get(&(peer, self.purpose_of(shard))).map_or(Time::ZERO, |link| link.carried_at.get())
    }

    pub(crate) fn send_queued(&self) {
        self.links.values().filter(|link| !link.queued.borrow().is_empty()).for_each(|link| link.wakeup.notify_one());
    }

    /// Dials every node that shares a group with this node. Followers exchange no messages until an election, which
    /// must not wait for a connection. Closes any other link that has been idle since the last review.
    ///
    /// Returns when to call again.
    pub(crate) fn review(&mut self, now: Time) -> Time {
        if now >= self.next_review {
            self.next_review = now + REVIEW_EVERY;
            for (peer, purpose) in self.needed() {
                self.to(peer, purpose);
                if self.worker == CONTROL_THREAD {
                    self.to(peer, Purpose::Leases);
                }
            }
            self.links.extract_if(.., |_, link| !link.is_wanted.take()).for_each(|(_, link)| link.closed.notify_one());
            self.links.values().for_each(|link| link.ping_if_idle());
            self.report_broken(now);
        }
        self.next_review
    }

    /// The links that the placement calls for.
    fn needed(&mut self) -> BTreeSet<(NodeId, Purpose)> {
        if self.placements.has_changed().is_ok_and(|it| it) {
            let (placement, me) = (self.placements.borrow_and_update().clone(), self.cluster.me.number);
            let links_for = |group| {
                let (peers, purpose) =
                    (placement.group(group).holders().filter(move |&peer| peer != me), self.purpose_of(group));
                peers.map(move |peer| (NodeId(peer), purpose))
            };
            self.needed = placement.groups_on(me).flat_map(links_for).collect();
        }
        self.needed.clone()
    }

    /// Reports the links that are silent although gossip says that their peers run. A peer that is down shows by itself.
    fn report_broken(&self, now: Time) {
        let placement = self.cluster.placement();
        let mut broken = Vec::new();
        for (&(peer, _), link) in &self.links {
            broken.extend(link.review(self.cluster.detector.heard_at(&placement, now, peer)).then_some(peer));
        }
        self.cluster.broken_links.lock().insert(self.worker, broken);
    }

    /// Nothing queues on the control thread's connections, so there the meta group needs none of its own.
    fn purpose_of(&self, group: u32) -> Purpose {
        if group == META_GROUP && self.worker != CONTROL_THREAD { Purpose::MetaGroup } else { Purpose::Common }
    }

    fn to(&mut self, peer: NodeId, purpose: Purpose) -> &Link {
        let link = self.links.entry((peer, purpose)).or_insert_with(|| {
            let link = Rc::new(Link { answered_at: Cell::new(clock::now().time), ..Link::default() });
            let sending = link.clone().run(self.cluster, self.metrics, peer, self.worker);
            tokio::task::spawn_local(count_as_replication(sending));
            link
        });
        link.is_wanted.set(true);
        link
    }
}

impl Link {
    async fn run(self: Rc<Self>, cluster: &'static Cluster, metrics: &'static Metrics, peer: NodeId, worker: usize) {
        let sending = async {
            let mut replacement = None;
            loop {
                let is_pinged = replacement.is_some();
                let (stream, _) = match replacement {
                    Some(connected) => connected,
                    None => dial(cluster, peer, worker, || drop(self.queued.take())).await,
                };
                cluster.hear_witnesses().await;
                // The peer counts from the start of the connection.
                let counted = if is_pinged { liveness::encoded(&Frame::Ping).len() as u64 } else { 0 };
                self.pacer.replace((worker != CONTROL_THREAD).then(|| Pacer::after(counted)));
                let outcome = self.serve((cluster, peer, worker), metrics, stream).await;
                self.queued.take();
                replacement =
                    outcome.map_err(|error| tracing::debug!("lost a connection to node {peer}: {error}")).ok();
            }
        };
        tokio::select! { () = sending => {}, () = self.closed.notified() => {} }
    }

    /// Sends on `stream` until it fails, or has stalled and been replaced.
    async fn serve(
        &self,
        ends: (&'static Cluster, NodeId, usize),
        metrics: &'static Metrics,
        stream: Stream,
    ) -> io::Result<Connected> {
        if ends.2 != CONTROL_THREAD {
            liveness::trust_only_answers(&stream);
        }
        let answers = SharedStream::from(stream);
        let mut writer = Outflow::new(ends, metrics, answers.clone());
        self.send_frame(&mut writer, &Frame::Ping).await?;
        let carried = Cell::new(OPENING_BYTES);
        let answered = |read| {
            let (now, lease) = (clock::now().time, ends.0.settings().timing.lease);
            self.answered_at.set(now);
            if carried.replace(carried.get().max(read)) < read {
                self.carried_at.set(now);
            }
            self.pacer.borrow_mut().iter_mut().for_each(|pacer| pacer.note_confirmed(now, read, lease));
            self.confirmed.notify_one();
        };
        tokio::select! {
            biased;
            Err(error) = self.write_queued(ends, metrics, writer) => Err(error),
            outcome = liveness::watch(ends, answers, answered, std::future::pending) => outcome,
        }
    }

    /// One large packet can take many seconds to write, but the peer answers for as long as it reads any of it.
    fn is_stuck(&self, now: Time) -> bool {
        now - self.taken_at.get().max(self.answered_at.get()) > STUCK_AFTER
    }

    /// Whether the link is broken, given when gossip last brought a heartbeat of its peer.
    fn review(&self, heard_at: Option<Time>) -> bool {
        let is_heard_after = |delay: Duration| heard_at > Some(self.answered_at.get() + delay);
        self.failed_reviews.update(|count| if is_heard_after(SILENT_AFTER) { count.saturating_add(1) } else { 0 });
        self.failed_reviews.get() >= REVIEWS_TO_BREAK && is_heard_after(GOSSIP_LAG)
    }

    fn ping_if_idle(&self) {
        let mut queued = self.queued.borrow_mut();
        if queued.is_empty() {
            queued.push(&Frame::Ping);
            self.wakeup.notify_one();
        }
    }

    async fn send_frame(&self, stream: &mut Outflow, frame: &Frame) -> io::Result<()> {
        let mut pieces = Pieces::default();
        frame.encode(pieces.copied());
        self.send_paced(stream, &pieces).await
    }

    async fn send_paced(&self, stream: &mut Outflow, bytes: &Pieces) -> io::Result<()> {
        let (mut parts, mut left) = (bytes.iter().peekable(), bytes.len() as u64);
        while left > 0 {
            let room = self.pacer.borrow().as_ref().map_or(u64::MAX, Pacer::room).min(left);
            if room == 0 {
                stream.tend_until(self.confirmed.notified()).await?;
                continue;
            }
            self.pacer.borrow_mut().iter_mut().for_each(|pacer| pacer.note_sent(clock::now().time, room));
            stream.send(&mut take_first(&mut parts, room as usize)).await?;
            left -= room;
        }
        Ok(())
    }

    async fn write_queued(
        &self,
        (cluster, peer, worker): (&Cluster, NodeId, usize),
        metrics: &Metrics,
        mut stream: Outflow,
    ) -> io::Result<Infallible> {
        let (mut packet, mut reporter) = (Pieces::default(), Reporter::default());
        loop {
            self.queued.borrow_mut().swap(&mut packet);
            if !packet.is_empty() {
                self.taken_at.set(clock::now().time);
                if worker == CONTROL_THREAD {
                    reporter
                        .next(&cluster.witnesses, peer, self.taken_at.get())
                        .inspect(|it| it.encode(packet.copied()));
                }
                let (has_large_value, lease) = (self.has_large_value.take(), cluster.settings().timing.lease);
                let change = self
                    .pacer
                    .borrow_mut()
                    .as_mut()
                    .and_then(|it| it.review(self.taken_at.get(), has_large_value, lease));
                if let Some(is_paced) = change {
                    self.send_frame(&mut stream, &Frame::Paced(is_paced)).await?;
                }
                if let Some(bundle) = stream.review(self.taken_at.get(), packet.len()) {
                    self.send_frame(&mut stream, &Frame::Bundling(Bundling::Begin(bundle))).await?;
                    stream.begin(bundle);
                }
                self.send_paced(&mut stream, &packet).await?;
                metrics.peer_packets.inc();
                packet.clear();
            }
            stream.tend_until(self.wakeup.notified()).await?;
        }
    }
}

/// Removes the first `bytes` from `parts`.
fn take_first<'a>(parts: &mut Peekable<impl Iterator<Item = &'a [u8]>>, mut bytes: usize) -> Vec<IoSlice<'a>> {
    let mut first = Vec::new();
    while let Some(part) = parts.next_if(|part| part.len() <= bytes) {
        first.push(IoSlice::new(part));
        bytes -= part.len();
    }
    first.extend(parts.peek_mut().and_then(|part| part.split_off(..bytes)).map(IoSlice::new));
    first
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::peer::bundle::send_all;

    #[tokio::test]
    async fn parts_arrive_whole_however_the_pacer_and_the_socket_divide_them() {
        let mut rng = fastrand::Rng::with_seed(1);
        let parts = Vec::from_iter((0..=u8::MAX).map(|byte| vec![byte; rng.usize(..9)]));
        let (all, (writer, mut reader)) = (parts.concat(), tokio::io::duplex(7));
        let (mut parts, mut left, mut arrived) = (parts.iter().map(Vec::as_slice).peekable(), all.len(), Vec::new());
        let writing = async move {
            let writer = RefCell::new(writer);
            while let Some(room) = rng.choice(1..left.min(30) + 1) {
                let mut first = take_first(&mut parts, room);
                assert_eq!(first.iter().map(|part| part.len()).sum::<usize>(), room);
                send_all(&writer, &mut first).await.unwrap();
                left -= room;
            }
        };
        tokio::join!(writing, tokio::io::copy(&mut reader, &mut arrived)).1.unwrap();
        assert_eq!(arrived, all);
    }

    #[test]
    fn a_dead_peers_last_heartbeat_does_not_make_its_link_broken() {
        let (link, at) = (Link::default(), |seconds| Some(Time::ZERO + Duration::from_secs(seconds)));
        assert!((0..10).all(|_| !link.review(at(4))));
        assert!(link.review(at(6)), "this peer is alive");
    }

    #[test]
    fn a_link_is_not_stuck_while_its_peer_reads_one_large_packet() {
        let (link, at) = (Link::default(), |seconds| Time::ZERO + Duration::from_secs(seconds));
        link.taken_at.set(at(1));
        link.answered_at.set(at(9));
        assert!(!link.is_stuck(at(10)));
        assert!(link.is_stuck(at(11)));
    }
}
