//! Whether this node is *sick*, and should *step aside*: hand its shards to sounder nodes until it is well again.
//!
//! Once in each lease, a node takes a *reading* of its links, its machine and its leaders' writes. It exchanges *pulses* with
//! the nodes that share a shard with it. A pulse times the link, and carries the sender's reading. The node steps aside
//! only if most of those peers have been clearly sounder in several readings in a row, so a fault that all share moves nothing.
//!
//! - `link` measures the link to one peer.
//! - `reading` names the symptoms, and compares two nodes.
//! - `unrest` remembers what may have caused a queue, although no link is at fault.
//! - `verdict` decides when to step aside, and when to return.
//! - `ward` is a replica's part: it counts a leader's writes, and chooses a successor.
//!
//! All of this affects only the choice of leader. A wrong verdict costs handovers, which lose nothing.

mod link;
#[cfg(test)]
mod loss_tests;
mod reading;
#[cfg(test)]
mod tests;
mod unrest;
mod verdict;
mod ward;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use ed_raft::{NodeId, Time};
use edkv_cluster::StepAside;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use self::link::Link;
pub use self::reading::{Machine, Symptom};
use self::reading::{Reading, Writes};
use self::unrest::Unrest;
use self::verdict::Verdict;
pub(crate) use self::ward::Ward;

/// The time between two readings, of which most limits here are parts. A longer `lease` makes a node more patient. A shorter
/// one does not make it touchy, since the budget of a sync and the noise of a machine stay the same.
pub fn period(lease: Duration) -> Duration {
    lease.max(Duration::from_millis(200))
}

/// A node's measurements and its verdict. All its replicas share one, through its [`Leases`](crate::leases::Leases).
#[derive(Default)]
pub struct Vitals {
    state: Mutex<State>,
    is_aside: AtomicBool,
    /// How many replicas lead here.
    leaders: AtomicU64,
    tally: Tally,
}

#[derive(Default)]
struct State {
    /// The other voters of this node's replicas.
    links: BTreeMap<NodeId, Link>,
    policy: StepAside,
    machine: Machine,
    reading: Reading,
    read_at: Time,
    lease: Duration,
    verdict: Verdict,
    unrest: Unrest,
    /// Whether the replicas have yet to be polled for a node that has stepped aside or returned.
    has_news: bool,
    /// Whether no pulses followed the last reading.
    has_rested: bool,
}

/// What the leaders have counted since the last reading. It has a cache line of its own, since every worker writes it.
#[derive(Default)]
#[repr(align(64))]
struct Tally {
    /// The polls that found uncommitted writes, and (below) those that found old ones.
    busy: AtomicU64,
    late: AtomicU64,
    is_held: AtomicBool,
    has_large_writes: AtomicBool,
    /// Whether a leader sends a follower what it has missed, and (below) whether a replica here has yet to catch up after its start.
    is_feeding: AtomicBool,
    is_behind: AtomicBool,
}

/// What the replicas know of a peer. They read it with no lock.
#[derive(Default)]
struct Peer {
    is_aside: AtomicBool,
    /// Whether this node has stepped aside for a fault that the peer may have too.
    is_no_better: AtomicBool,
    /// How many shards this node has meant for the peer since it stepped aside.
    allotted: AtomicU64,
}

/// A question that times a link, or the answer.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Pulse {
    /// When the question left, by the clock of the node that asked.
    asked: Time,
    /// When the answer left, by the other's clock. `None` in a question.
    answered: Option<Time>,
    /// The link's shortest round trip that the sender knows of. A node that restarts while it is sick learns it from this.
    usual: Option<Duration>,
    reading: Reading,
}

impl Vitals {
    /// Why this node has stepped aside, if it has.
    pub fn aside_for(&self) -> Option<Symptom> {
        self.state.lock().verdict.aside_for()
    }

    /// How many times this process has stepped aside.
    pub fn spells(&self) -> u64 {
        self.state.lock().verdict.spells()
    }

    /// The latest measurements, for a log.
    pub fn reading(&self) -> impl std::fmt::Debug + use<> {
        self.state.lock().reading
    }

    /// Sets what the node may step aside for.
    pub fn set_policy(&self, policy: StepAside) {
        self.state.lock().policy = policy;
    }

    /// Reports how the machine has done in the last lease. A host that never calls this has a sound machine.
    pub fn note_machine(&self, machine: Machine) {
        self.state.lock().machine = machine;
    }

    /// Reports how many packets of data this process has `sent` to `peer` in all, and how many of those were `resent`.
    pub fn note_packets(&self, peer: NodeId, sent: u64, resent: u64) {
        self.state.lock().links.entry(peer).and_modify(|link| link.note_packets(sent, resent));
    }

    /// Takes a reading if one is due, and adds the pulses that are due to `send`. Call this once in each heartbeat.
    /// Returns whether to poll every replica.
    pub(crate) fn review(&self, now: Time, lease: Duration, send: &mut Vec<(NodeId, Pulse)>) -> bool {
        let (state, lease) = (&mut *self.state.lock(), period(lease));
        let is_due = now >= state.read_at.next_multiple_of(lease);
        if is_due {
            state.links.retain(|_, link| link.is_needed());
            self.take_reading(state, now, lease);
        }
        let is_turn = is_due && state.take_turn(now);
        // The shortest of several round trips tells a long link from a hiccup.
        let (reading, is_suspect) = (state.reading, state.verdict.is_suspect());
        // A peer that has stepped aside is asked under any policy, or it might never get its shards back.
        let is_watched = |link: &Link| state.policy != StepAside::Never || !link.peer.is_sound();
        let is_wanted = |link: &Link| is_watched(link) && (is_turn || is_suspect || link.is_new());
        let wanted = state.links.iter_mut().filter(|(_, link)| is_wanted(link));
        send.extend(wanted.filter_map(|(&id, link)| Some((id, link.ask(now, lease, !is_due, reading)?))));
        std::mem::take(&mut state.has_news)
    }

    /// Handles a pulse of node `from`. Returns the answer, if it is a question.
    pub(crate) fn receive(&self, now: Time, from: NodeId, pulse: Pulse) -> Option<Pulse> {
        let State { links, reading, has_news, lease, .. } = &mut *self.state.lock();
        let Some(link) = links.get_mut(&from) else { return Link::default().hear(now, *lease, pulse, *reading) };
        *has_news |= link.peer.is_aside.swap(pulse.reading.is_aside, Relaxed) != pulse.reading.is_aside;
        link.hear(now, *lease, pulse, *reading)
    }

    fn take_reading(&self, state: &mut State, now: Time, lease: Duration) {
        let was_aside = state.reading.is_aside;
        let waited = Duration::try_from_secs_f32(lease.as_secs_f32() * state.machine.pulses_waited).unwrap_or_default();
        let links = Vec::from_iter(state.links.values_mut().filter_map(|it| it.read(now, lease, was_aside, waited)));
        let (mut reading, mut path) = Reading::take(links, state.machine, self.tally.take(), was_aside);
        // Flow control cannot send less than one write, so large ones can stand in a steady queue.
        path.is_steady &= !self.tally.has_large_writes.swap(false, Relaxed);
        let [is_feeding, is_behind] = [&self.tally.is_feeding, &self.tally.is_behind].map(|it| it.swap(false, Relaxed));
        state.unrest.review(&mut reading, is_feeding, is_behind, lease);
        let peers = Vec::from_iter(state.links.values().filter_map(|link| link.peers_reading(now, lease, was_aside)));
        let needed = state.sounder_peers_needed();
        let is_outdone = |&symptom: &Symptom| {
            let sounder = peers.iter().filter(|peer| peer.is_sounder_than(&reading, symptom, lease));
            sounder.count() >= needed || mutant::on("step-aside-whatever-the-peers")
        };
        let symptom = reading.symptoms(path, state.policy, lease).find(is_outdone);
        state.verdict.review(symptom, reading.has_backlog(), self.leaders.load(Relaxed) > 0, state.policy);
        reading.is_aside = state.verdict.aside_for().is_some();
        if symptom.is_some() || !reading.is_aside {
            for link in state.links.values() {
                let peer = link.peers_reading(now, lease, was_aside).zip(symptom);
                let is_sounder = peer.is_some_and(|(peer, symptom)| peer.is_sounder_than(&reading, symptom, lease));
                link.peer.is_no_better.store(reading.is_aside && !is_sounder, Relaxed);
            }
        }
        if reading.is_aside != was_aside {
            state.links.values().for_each(|link| link.peer.allotted.store(0, Relaxed));
            self.is_aside.store(reading.is_aside, Relaxed);
            state.has_news = true;
        }
        (state.reading, state.read_at, state.lease) = (reading, now, lease);
    }

    /// Has pulses exchanged with node `id`, for as long as the result is kept.
    fn watch(&self, id: NodeId) -> Arc<Peer> {
        self.state.lock().links.entry(id).or_default().peer.clone()
    }
}

impl State {
    /// A node returns once no peer would do better. It leaves only for a majority, and never for a single peer.
    fn sounder_peers_needed(&self) -> usize {
        if self.reading.is_aside { 1 } else { (self.links.len() / 2 + 1).max(2) }
    }

    /// Whether pulses follow this reading. While too few peers answer for the node to step aside, every other reading has
    /// none, since the links that are left carry the whole load.
    fn take_turn(&mut self, now: Time) -> bool {
        let answering = self.links.values().filter(|link| link.silence(now) < self.lease * 2).count();
        self.has_rested = !self.has_rested && answering < self.sounder_peers_needed() && answering < self.links.len();
        !self.has_rested
    }
}

impl Peer {
    fn is_sound(&self) -> bool {
        !self.is_aside.load(Relaxed) && !self.is_no_better.load(Relaxed)
    }
}

impl Tally {
    fn take(&self) -> Writes {
        let [busy, late] = [&self.busy, &self.late].map(|count| count.swap(0, Relaxed));
        Writes { are_held: self.is_held.swap(false, Relaxed), are_late: 3 * late > busy }
    }
}
