//! What a node has measured in one lease, which symptoms that shows, and whether a peer is clearly better off.
//!
//! A node's own load must not pass for a fault, since the load would follow the shards. So a queue of its own entries
//! is no delay, and a wait for a core counts only if the node's own threads do not fill its cores.
//!
//! The limits are parts of a lease, so that a cluster that was given a longer lease is more patient too.

use std::fmt;
use std::time::Duration;

use edkv_cluster::StepAside;
use serde::{Deserialize, Serialize};

/// A round trip is long from this part of a lease: 20 ms by default, the whole budget of a sync.
const LONG_TRIP: f32 = 0.1;
/// The part of its packets that a sick node resends. The second applies while its writers wait.
const HEAVY_LOSS: f32 = 0.01;
const LOSS_THAT_HOLDS: f32 = 0.002;
/// A single resent packet shows nothing of a link.
pub(super) const FEWEST_RESENT: u64 = 2;
/// The part of the time for which a sick node is stopped, or (below) for which one of its threads waits for a core.
const MUCH_STOPPED: f32 = 0.1;
const MUCH_CROWDED: f32 = 0.25;
/// A clearly sounder peer has at most this part of the node's losses or waits.
const CLEARLY_LESS: f32 = 0.25;

/// Why a node has stepped aside.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Symptom {
    /// Its process is stopped again and again, as by a quota or a hypervisor.
    Stopped,
    /// Other programs take its cores.
    Crowded,
    /// Its links lose packets.
    Loss,
    /// Its links' round trips have grown long.
    Delay,
}

/// What the host has measured of its machine. The numbers are parts of the time.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Machine {
    /// For how long the process was stopped, beyond its waits for a core.
    pub stopped: f32,
    /// The longest that one of the threads that serve or replicate waited while other programs had its core.
    pub crowded: f32,
    /// How long the thread that carries pulses waited for a core, or else the latest that it woke. That may have lengthened any round trip.
    pub pulses_waited: f32,
    /// Whether the node's own threads nearly fill its cores.
    pub is_saturated: bool,
    /// Equal on nodes that compete for the same cores, where only chance decides which of them waits.
    pub cores: u64,
}

/// What a node's leaders have done.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Writes {
    /// Whether any writer had to wait.
    pub(super) are_held: bool,
    /// Whether many writes were slow to commit.
    pub(super) are_late: bool,
}

/// The packets of one reading. `sent` includes `resent`.
#[derive(Clone, Copy, Default)]
pub(super) struct Packets {
    pub(super) sent: u64,
    pub(super) resent: u64,
}

impl Packets {
    /// The part that had to be sent again, unless those are under the `fewest` that show anything.
    pub(super) fn loss(self, fewest: u64) -> f32 {
        if self.resent >= fewest { self.resent as f32 / self.sent.max(self.resent) as f32 } else { 0.0 }
    }
}

/// One link in one reading.
#[derive(Clone, Copy, Default)]
pub(super) struct Path {
    pub(super) round_trip: Duration,
    /// How long a question has been waiting for its answer.
    pub(super) silence: Duration,
    pub(super) usual: Duration,
    /// Whether answers have become slower too. A queue of this node's own entries would delay only its questions.
    pub(super) is_inbound: bool,
    /// Whether the round trip is what it was. Flow control keeps working on a queue of this node's small writes, which so varies.
    pub(super) is_steady: bool,
    pub(super) packets: Packets,
    /// The loss among the link's last few hundred packets.
    pub(super) remembered: f32,
    pub(super) loss: f32,
    /// The same, unless the link has carried too little to disprove an earlier loss.
    pub(super) lasting_loss: f32,
}

/// One node's state, as its peers hear of it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Reading {
    /// About the round trip to a majority. `None` if no peer has answered.
    pub(super) round_trip: Option<Duration>,
    /// The same, if unanswered questions count too. A node whose links have just failed must not pass for sound.
    pub(super) longest_wait: Duration,
    /// The lasting loss, since a node must not pass for sound because its links are idle.
    loss: f32,
    pub(super) writes: Writes,
    machine: Machine,
    pub(super) is_aside: bool,
    /// Whether its own entries may fill its links.
    pub(super) is_loaded: bool,
    /// Whether it has been out of touch, so that what it has missed may fill them.
    pub(super) is_returning: bool,
    /// Whether it has lately been slow itself.
    pub(super) is_troubled: bool,
}

impl Reading {
    /// Also returns the link that stands for the node. A leader needs only its best links, so a fault counts only if
    /// two thirds of the `links` have it.
    pub(super) fn take(mut links: Vec<Path>, machine: Machine, writes: Writes, is_aside: bool) -> (Self, Path) {
        let place = links.len().saturating_sub(1) / 3;
        let mut common = |part: fn(&Path) -> f32| {
            links.sort_by(|one, other| part(one).total_cmp(&part(other)));
            links.get(place).map_or(0.0, part)
        };
        let (lasting_loss, loss) = (common(|it| it.lasting_loss), common(|it| it.loss));
        let loss = loss.max(pooled_loss(&links, lasting_loss, is_aside));
        let wait = |it: &Path| it.round_trip.max(it.silence);
        links.sort_by_key(wait);
        let longest_wait = links.get(place).map(wait).unwrap_or_default();
        links.sort_by_key(|it| it.round_trip);
        let path = links.get(place).copied();
        let round_trip = path.map(|it| it.round_trip);
        (
            Self { round_trip, longest_wait, loss: lasting_loss, writes, machine, is_aside, ..Self::default() },
            Path { loss, ..path.unwrap_or_default() },
        )
    }

    /// This node's symptoms. One that has stepped aside must be well clear of each before it returns.
    pub(super) fn symptoms(&self, path: Path, policy: StepAside, lease: Duration) -> impl Iterator<Item = Symptom> {
        let (Self { writes, machine, is_aside, .. }, loss) = (*self, path.loss);
        let reaches = |value: f32, limit: f32| value >= if is_aside { limit / 2.0 } else { limit };
        let round_trip = path.round_trip.div_duration_f32(lease) - machine.pulses_waited;
        let is_long = reaches(round_trip, LONG_TRIP) && is_clearly_longer(path.round_trip, path.usual, lease);
        // Once a node is aside it has no writers, and the symptom is all that there is to go by.
        let is_hurting = writes.are_held || is_aside;
        let may_move_syncs = policy == StepAside::Always || is_hurting;
        let may_be_outflow = self.is_loaded && !path.is_inbound && !path.is_steady;
        let is_own_queue =
            ((self.is_returning && !is_aside) || may_be_outflow) && !mutant::on("take-a-queue-for-a-delay");
        [
            (Symptom::Stopped, reaches(machine.stopped, MUCH_STOPPED) && !machine.is_saturated),
            (Symptom::Crowded, reaches(machine.crowded, MUCH_CROWDED) && !machine.is_saturated),
            (Symptom::Loss, may_move_syncs && reaches(loss, if is_hurting { LOSS_THAT_HOLDS } else { HEAVY_LOSS })),
            (Symptom::Delay, may_move_syncs && is_long && !is_own_queue),
        ]
        .into_iter()
        .filter_map(|(symptom, is_present)| is_present.then_some(symptom))
    }

    /// Whether this peer would lead well, and is clearly free of the `symptom` that the `sick` node has.
    pub(super) fn is_sounder_than(&self, sick: &Self, symptom: Symptom, lease: Duration) -> bool {
        if self.round_trip.is_none() || self.longest_wait >= lease || self.is_aside || self.has_backlog() {
            return false;
        }
        if self.is_troubled && !sick.is_aside {
            return false;
        }
        let (ours, theirs) = (self.machine, sick.machine);
        match symptom {
            Symptom::Stopped => ours.stopped <= theirs.stopped * CLEARLY_LESS,
            Symptom::Crowded => ours.crowded <= theirs.crowded * CLEARLY_LESS && ours.cores != theirs.cores,
            Symptom::Loss => self.loss <= sick.loss * CLEARLY_LESS,
            Symptom::Delay => sick.round_trip.is_some_and(|it| is_clearly_longer(it, self.longest_wait, lease)),
        }
    }

    /// Whether writers wait for replication.
    pub(super) fn has_backlog(&self) -> bool {
        self.writes.are_held && self.writes.are_late
    }
}

/// The loss of all `links` together, if it is heavy, and most of them have had a `lasting_loss` of at least half as much as that takes.
///
/// With many peers or large packets, a lossy link may lose none in a lease. The sum then shows that the node loses packets now,
/// and the lasting loss that a few links are not to blame. A lighter loss would be too few packets to compare two nodes by.
fn pooled_loss(links: &[Path], lasting_loss: f32, is_aside: bool) -> f32 {
    // A link that is far worse than most has a fault of its own, or its peer's.
    let alike = || links.iter().filter(|it| it.remembered * CLEARLY_LESS <= lasting_loss);
    let sum = |count: fn(Packets) -> u64| alike().map(|it| count(it.packets)).sum();
    let packets = Packets { sent: sum(|it| it.sent), resent: sum(|it| it.resent) };
    let (heavy, fewest) = if is_aside { (HEAVY_LOSS / 2.0, FEWEST_RESENT) } else { (HEAVY_LOSS, 2 * FEWEST_RESENT) };
    Some(packets.loss(fewest)).filter(|&loss| loss >= heavy && lasting_loss >= heavy / 2.0).unwrap_or(0.0)
}

fn is_clearly_longer(round_trip: Duration, other: Duration, lease: Duration) -> bool {
    round_trip >= other.saturating_mul(2).saturating_add(lease.mul_f32(LONG_TRIP / 2.0))
}

impl Symptom {
    /// One word, for a metric's label.
    pub fn name(self) -> &'static str {
        match self {
            Self::Stopped => "stopped",
            Self::Crowded => "crowded",
            Self::Loss => "loss",
            Self::Delay => "delay",
        }
    }
}

impl fmt::Display for Symptom {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Stopped => "the process is often stopped, as by a CPU quota or a hypervisor",
            Self::Crowded => "other programs take the cores",
            Self::Loss => "the links lose packets",
            Self::Delay => "the round trips to other nodes have grown long",
        })
    }
}
