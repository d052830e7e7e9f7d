//! One lease between two nodes, so that a shard with nothing to replicate sends nothing and has no timer.
//!
//! A node sends one *heartbeat* to each node on which a shard that it leads has a follower. The answer is a *grant*. A
//! leader *offers* each follower a numbered *ticket*, and the follower *attaches* by accepting it. From then on, each
//! grant counts as that follower's response to a lease probe, until either side ends the ticket.
//!
//! No heartbeat or grant touches a shard. The latest is kept in a `Roll`, which a shard reads when it is
//! next used. Shards are polled only for a change: their tickets end, the other node falls silent or returns, or it runs
//! short of something.
//!
//! - A grant has a *number*, which names the granting process and the asking one. A ticket is good for one number.
//! - Every message lists the tickets that its sender has ended, until the other side has acknowledged them. So a leader
//!   counts no grant that was made after its follower detached, and no follower stays bound to a leader that is gone.
//! - A wall clock that is set, or drifts from the other node's, ends every ticket between the two. The shards' own
//!   reports then judge the change, as they would have without this module.

mod asking;
mod granting;
mod retries;
mod roll;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use ed_raft::{NodeId, Time};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use self::asking::Asking;
pub(crate) use self::asking::UNSEEN_DRIFT_MS;
use self::granting::Granting;
use self::retries::Retries;
use self::roll::Ended;
pub(crate) use self::roll::{Exchange, Ticket, View};
use crate::node::Resources;
use crate::replica::{Now, OwnClock, Shortage, longest_gap};
use crate::vitals::{Pulse, Vitals};

/// With fewer replicas, busy shards keep their own leases. Their entries renew those anyway, and the nodes' heartbeats
/// would add more packets than they could spare in probes.
const MANY_REPLICAS: u64 = 24;

/// A node's leases with all its peers. Every replica is [given](crate::replica::Shard::share_leases) the same one.
pub struct Leases {
    state: Mutex<State>,
    /// From this many replicas on, busy shards attach too.
    many_replicas: u64,
    replicas: AtomicU64,
    /// Their pulses travel with the heartbeats.
    vitals: Arc<Vitals>,
}

struct State {
    asking: BTreeMap<NodeId, Asking>,
    /// An entry is never removed, so this is bounded by the nodes that there have ever been.
    granting: BTreeMap<NodeId, Granting>,
    /// This node's shortage at the last review, and whether it limited the entries kept for slow followers.
    own: (Shortage, bool),
    /// When to poll every replica, because `own` has changed.
    poll_at: Time,
    /// When the last heartbeats left.
    sent_at: Option<Time>,
    retries: Retries,
    /// The node's clocks, with every step forward that has not been confirmed.
    clock: Option<OwnClock>,
    rng: fastrand::Rng,
}

/// The state of a node at one [review](Leases::review).
#[derive(Clone, Copy)]
pub struct NodeState {
    /// The configured lease.
    pub lease: Duration,
    /// The interval between heartbeats.
    pub heartbeat: Duration,
    /// The version of the placement, read before `resources`.
    pub version: u64,
    /// The limits on memory and disk.
    pub resources: Resources,
    /// How many replicas the node has.
    pub replicas: u64,
    /// Whether some replica has yet to catch up since the node started.
    pub is_catching_up: bool,
}

/// What the host must do after a call.
#[derive(Default)]
#[must_use]
pub struct Duties {
    /// Messages for the control connections. Any may be lost, duplicated or reordered.
    pub send: Vec<(NodeId, LeaseMessage)>,
    /// The shards to poll at once.
    pub poll: Vec<u32>,
    /// Whether to poll every replica.
    pub poll_all: bool,
}

/// A heartbeat, a grant, or a pulse of the [`Vitals`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LeaseMessage(Body);

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Body {
    Heartbeat(Heartbeat),
    Grant(Grant),
    /// From cluster version 4 on.
    Pulse(Pulse),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Heartbeat {
    /// Names the sending process. A new series ends every ticket.
    series: u64,
    sent: Time,
    unix_ms: u64,
    /// The sender's lease. `None` if the sender hears no answers, and so asks for no more than an answer.
    lease: Option<Duration>,
    /// After this long without another heartbeat, the sender counts as silent.
    patience: Duration,
    echo: Option<Echo>,
    ended: Ended,
}

/// What a heartbeat says of the latest grant that its sender has had.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Echo {
    number: u64,
    made: Time,
    acknowledged: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Grant {
    /// The heartbeat's series, send time, and count of ended tickets.
    series: u64,
    sent: Time,
    acknowledged: u64,
    number: u64,
    /// Whether the attached followers are bound. Otherwise this only shows that the node is there.
    binds: bool,
    /// The granting node's clocks.
    made: Time,
    unix_ms: u64,
    shortage: Shortage,
    ended: Ended,
}

/// A leader's offer of a ticket. The follower accepts by sending it back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Offer {
    number: u64,
    ticket: u64,
    /// The follower lease that each grant stands for.
    pub(crate) lease: Duration,
}

impl LeaseMessage {
    /// Whether this is a heartbeat whose answer may bind followers.
    pub fn asks_for_a_grant(&self) -> bool {
        matches!(self.0, Body::Heartbeat(Heartbeat { lease: Some(_), .. }))
    }
}

impl NodeState {
    /// Leaves a follower time to look at its inflow, and a leader time for a heartbeat of its own, before a pre-vote.
    fn patience(&self) -> Duration {
        (self.lease * 7 / 16).max(self.heartbeat * 3 / 2)
    }

    fn shortage(&self) -> Shortage {
        let disk = self.resources.disk;
        Shortage {
            disk: disk.is_short.then_some(disk.room),
            disk_window: Some(disk.window),
            version: self.version,
            ..self.resources.shortage(self.replicas, self.is_catching_up)
        }
    }
}

impl Leases {
    /// `seed` must differ from that of every other process.
    pub fn new(seed: u64) -> Self {
        let (asking, granting, own) = Default::default();
        let rng = fastrand::Rng::with_seed(seed);
        let state = Mutex::new(State {
            asking,
            granting,
            own,
            poll_at: Time::NEVER,
            sent_at: None,
            retries: Retries::default(),
            clock: None,
            rng,
        });
        Self { state, many_replicas: MANY_REPLICAS, replicas: AtomicU64::new(0), vitals: Arc::default() }
    }

    /// Whether the node is sick.
    pub fn vitals(&self) -> &Arc<Vitals> {
        &self.vitals
    }

    pub(crate) fn own_clock(&self) -> Option<OwnClock> {
        self.state.lock().clock
    }

    /// How far the node's wall clock has stepped forward, with no confirmation. Each new replica doubts that much.
    pub fn unconfirmed_step_ms(&self, now: Now, lease: Duration) -> u64 {
        self.own_clock().map_or(0, |clock| clock.unconfirmed_at(now, lease))
    }

    /// Replaces what [`Self::unconfirmed_step_ms`] gives.
    pub fn set_unconfirmed_step(&self, now: Now, ms: u64) {
        self.state.lock().clock = Some(OwnClock::after_steps(now, ms));
    }

    /// Behaves as on a node with many replicas, for a simulation that has few.
    pub fn as_with_many_replicas(self) -> Self {
        Self { many_replicas: 0, ..self }
    }

    /// Whether a leader should offer tickets although it is too busy to sleep.
    pub(crate) fn covers_busy_shards(&self) -> bool {
        self.replicas.load(Relaxed) >= self.many_replicas
    }

    /// Sends the heartbeats that are due, and looks for silent peers. Returns when to call again, too.
    pub fn review(&self, now: Now, node: NodeState) -> (Duties, Time) {
        let (state, mut duties) = (&mut *self.state.lock(), Duties::default());
        self.replicas.store(node.replicas, Relaxed);
        let clock = state.clock.get_or_insert(OwnClock::new(now));
        // A gap may be a jump of both clocks, which followers would take for the shard's time. Even one that is longer
        // than the lease can leave the tickets alive, since a grant may have come just after it.
        if now.time - clock.latest.time > longest_gap(node.lease, node.heartbeat) {
            state.asking.values_mut().for_each(|asking| asking.begin_series(&mut state.rng, &mut duties.poll));
        }
        clock.note_time(now, node.lease);
        let own = (node.shortage(), node.resources.memory.is_some_and(|it| it.retained.is_some()));
        let before = std::mem::replace(&mut state.own, own);
        if own.0.is_news_after(&before.0) || own.1 != before.1 {
            // The delay bounds the cost of a node that hovers at a limit.
            state.poll_at = state.poll_at.min(now.time + node.lease);
        }
        if now.time >= state.poll_at {
            (duties.poll_all, state.poll_at) = (true, Time::NEVER);
        }

        let is_due = state.sent_at.is_none_or(|last| now.time >= last.next_multiple_of(node.heartbeat));
        if is_due {
            state.sent_at = Some(now.time);
            state.asking.retain(|_, asking| asking.is_needed());
            let mut pulses = Vec::new();
            duties.poll_all |= self.vitals.review(now.time, node.lease, &mut pulses);
            duties.send.extend(pulses.into_iter().map(|(to, pulse)| (to, LeaseMessage(Body::Pulse(pulse)))));
        }
        let mut next = state.sent_at.unwrap_or(now.time).next_multiple_of(node.heartbeat).min(state.poll_at);
        for (&peer, asking) in &mut state.asking {
            if is_due && asking.take_turn(now.time, node.lease) {
                let heartbeat = asking.heartbeat(now, &node, &mut state.rng, &mut duties.poll);
                duties.send.push((peer, LeaseMessage(Body::Heartbeat(heartbeat))));
            }
            next = next.min(asking.review(now.time, &mut duties.poll));
        }
        let silent_at = state.granting.values().map(|granting| granting.review(now.time, &mut duties.poll));
        let next = silent_at.fold(next, Time::min);
        (duties, next)
    }

    /// Handles a message from node `from`. Read `now` after the message has arrived.
    pub fn receive(&self, now: Now, from: NodeId, LeaseMessage(body): LeaseMessage) -> Duties {
        let (State { asking, granting, own, rng, .. }, mut duties) = (&mut *self.state.lock(), Duties::default());
        match (body, asking.get_mut(&from)) {
            (Body::Heartbeat(heartbeat), _) => {
                let grant = granting.entry(from).or_default().answer(now, heartbeat, own.0, rng, &mut duties.poll);
                duties.send.push((from, LeaseMessage(Body::Grant(grant))));
            }
            (Body::Grant(grant), Some(asking)) => asking.hear(now, grant, rng, &mut duties.poll),
            (Body::Grant(_), None) => {}
            (Body::Pulse(pulse), _) => {
                let answer = self.vitals.receive(now.time, from, pulse);
                duties.send.extend(answer.map(|answer| (from, LeaseMessage(Body::Pulse(answer)))));
            }
        }
        duties
    }

    /// A ticket for the follower of `shard` on `peer`. There is no offer until the peer has answered a heartbeat. That
    /// ends this ticket, and the shard asks for another.
    pub(crate) fn offer(&self, shard: u32, peer: NodeId, lease: Duration) -> (Ticket, Option<Offer>) {
        let State { asking, rng, .. } = &mut *self.state.lock();
        asking.entry(peer).or_insert_with(|| Asking::new(rng.u64(..))).offer(shard, lease)
    }

    /// The follower's end of an offered ticket, unless that has ended.
    pub(crate) fn accept(&self, shard: u32, leader: NodeId, offer: Offer) -> Option<Ticket> {
        self.state.lock().granting.get(&leader)?.accept(shard, offer)
    }

    /// Returns when a replica that has no leader may next ask for votes.
    pub(crate) fn book_retry(&self, now: Time) -> Time {
        self.state.lock().retries.book(now, self.replicas.load(Relaxed))
    }

    /// Ends the tickets that the leader of `shard` has offered, without that leader.
    pub(crate) fn abandon(&self, shard: u32) {
        self.state.lock().asking.values().for_each(|asking| asking.abandon(shard));
    }
}
