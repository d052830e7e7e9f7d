//! What a seed decides before its run begins.
//!
//! Each seed switches most kinds of fault off and turns a few up. A bug that needs three particular faults in a row is
//! found far sooner by the seeds that have only those three than by an even mix, where the others get in the way.

use std::time::Duration;

use ed_raft::{Config, NodeId, Window};
use fastrand::Rng;

use crate::hardware::Hardware;
use crate::rng::RngExt;
use crate::world::{Fault, Moment, Trial};

#[derive(Debug)]
pub(crate) struct Scenario {
    /// The group's first voters are the machines numbered below this.
    pub(crate) initial_voters: u32,
    /// The others are spares, which changes of members may bring in.
    pub(crate) machines: u32,
    /// No change of members leaves fewer voters than this.
    pub(crate) fewest_voters: u32,
    /// Whether the hosts change the members themselves, to follow a placement. Otherwise they are told each step.
    pub(crate) moves: bool,
    /// Whether an operator gives the shard new histories.
    pub(crate) recovery: bool,
    pub(crate) shards: usize,
    pub(crate) config: Config,
    /// Without it, all values are small, and no message or flush takes longer for its size.
    pub(crate) hardware: Option<Hardware>,
    /// What happens to the group once it has recovered.
    pub(crate) trial: Option<Trial>,
    /// The machines whose wall clocks may be wrong: a minority of any membership.
    pub(crate) wrong_wall_clocks: Vec<NodeId>,
    /// Whether those may be wrong by less than a round trip can show. Otherwise they are right, or seconds wrong at least.
    pub(crate) has_small_clock_errors: bool,
    /// How long the faults go on.
    pub(crate) length: Duration,
    /// Whether clocks may do anything but go back. Otherwise their rates differ by just under a tenth at most.
    pub(crate) wild_clocks: bool,
    /// The longest that a packet usually takes.
    pub(crate) latency: Duration,
    /// Whether packets may overtake each other as a matter of course.
    pub(crate) reorders: bool,
    /// Packets in a hundred that are lost, that are repeated, and that come very late.
    pub(crate) loss: u32,
    pub(crate) repeats: u32,
    pub(crate) late_packets: u32,
    /// The longest that a flush usually takes.
    pub(crate) flush: Duration,
    /// Inputs in a hundred after which a host waits for more before it collects its output.
    pub(crate) batching: u32,
    /// Inputs in a hundred whose thread reads the clock and then waits for a core, while the others go on.
    pub(crate) late_threads: u32,
    /// Whether puts keep away from leaders that are deposed or cut off.
    pub(crate) puts_find_the_leader: bool,
    /// The longest gap between requests.
    pub(crate) request_gap: Duration,
    /// The longest gap between faults that come at no particular moment.
    pub(crate) fault_gap: Duration,
    /// The weight of each fault.
    pub(crate) faults: Vec<(Fault, u32)>,
    /// For each kind of moment, the chance in a hundred that it brings on faults.
    pub(crate) targeted_faults: [u32; Moment::COUNT],
}

impl Scenario {
    pub(crate) fn draw(rng: &mut Rng, max_shards: usize, is_node: bool) -> Self {
        let mut scenario = Self::draw_basics(rng, max_shards, is_node);
        if rng.percent(25) {
            scenario.add_hardware(rng, is_node);
        }
        if is_node && rng.percent(20) {
            scenario.faults.push((Fault::Terminate, rng.pick(&[1, 3, 9])));
        }
        if is_node && !scenario.wild_clocks && rng.percent(15) {
            let mut machines: Vec<NodeId> = scenario.machines().collect();
            rng.shuffle(&mut machines);
            scenario.wrong_wall_clocks = machines[..(scenario.fewest_voters as usize - 1) / 2].to_vec();
        }
        if scenario.trial.is_none() && rng.percent(20) {
            scenario.faults.push((Fault::ChangeLease, rng.pick(&[1, 3, 9])));
        }
        scenario.has_small_clock_errors =
            !scenario.wrong_wall_clocks.is_empty() && !scenario.has(Fault::ChangeLease) && rng.percent(40);
        if is_node && rng.percent(20) {
            scenario.faults.push((Fault::FullDisk, rng.pick(&[1, 3, 9])));
        }
        scenario
    }

    fn draw_basics(rng: &mut Rng, max_shards: usize, is_node: bool) -> Self {
        let initial_voters = rng.pick(&[1, 3, 3, 3, 3, 3, 3, 5, 5, 5]);
        let config = draw_config(rng);
        let lease = config.lease;
        let faults = draw_faults(rng);
        let changes_members = faults.iter().any(|&(fault, _)| fault == Fault::ChangeMembers);
        Self {
            initial_voters,
            machines: initial_voters + if changes_members { rng.u32(1..=2) } else { 0 },
            fewest_voters: if changes_members && rng.percent(30) {
                rng.u32(1..=initial_voters)
            } else {
                initial_voters
            },
            moves: is_node && changes_members && rng.bool(),
            recovery: false,
            hardware: None,
            trial: None,
            wrong_wall_clocks: Vec::new(),
            has_small_clock_errors: false,
            shards: rng.u32(1..=max_shards as u32) as usize,
            length: lease * rng.u32(15..60),
            wild_clocks: rng.percent(20),
            latency: rng.scaled(lease / 16, 5),
            reorders: rng.bool(),
            loss: rng.pick(&[0, 0, 0, 1, 5, 25]),
            repeats: rng.pick(&[0, 0, 2, 20]),
            late_packets: rng.pick(&[0, 0, 1, 10]),
            flush: rng.scaled(lease / 8, 6),
            batching: rng.pick(&[0, 0, 20, 80]),
            late_threads: rng.pick(&[0, 0, 0, 2, 20]),
            puts_find_the_leader: rng.percent(30),
            request_gap: rng.scaled(lease / 2, 3),
            fault_gap: rng.scaled(lease * 8, 3),
            faults,
            targeted_faults: std::array::from_fn(|_| rng.pick(&[0, 0, 0, 10, 50])),
            config,
        }
    }

    fn add_hardware(&mut self, rng: &mut Rng, is_node: bool) {
        let hardware = Hardware::draw(rng, self.config.lease);
        self.hardware = Some(hardware);
        self.faults.push((Fault::Defect, rng.pick(&[1, 3, 9])));
        if rng.percent(60) {
            self.add_trial(rng, is_node);
        }
        // The bounds that were drawn to be a few small entries' worth stay so.
        let Config { window, batch_bytes, in_flight_bytes, buffer_bytes, .. } = &mut self.config;
        for bytes in [&mut window.bytes, batch_bytes, in_flight_bytes, buffer_bytes] {
            *bytes = if *bytes < 64 << 10 { *bytes } else { hardware.scaled(*bytes) };
        }
    }

    /// A trial has the default settings, in proportion to its lease, and a group that can always recover.
    fn add_trial(&mut self, rng: &mut Rng, is_node: bool) {
        use Trial::*;
        let trials = [HandOver, SickLeader, SickLeader, AllSlow, RollingRestart, RollingRestart, FullStop, Move];
        self.trial = Some(rng.pick(if is_node { &trials } else { &trials[..4] }));
        let lease = self.config.lease;
        let window = Window { age: lease * 5 / 4, ..Window::default() };
        self.config = Config { lease, heartbeat: lease / 5, stagger: lease / 4, window, ..Config::default() };
        self.faults.retain(|&(fault, _)| fault != Fault::Disaster);
        (self.moves, self.fewest_voters, self.flush) = (is_node, self.initial_voters, self.flush.min(lease / 16));
        if self.trial == Some(Move) {
            self.machines = self.machines.max(self.initial_voters + 1);
        }
        if rng.percent(70) {
            self.length = Duration::ZERO;
        }
    }

    /// One shard that stays where it is, honest clocks, and no loss of data but what the operator's story has.
    pub(crate) fn for_recovery(mut self) -> Self {
        use Fault::{ChangeMembers, DamagedDisk, Disaster, EmptyDisk, OldDisk, Replace};
        self.faults
            .retain(|(it, _)| !matches!(it, OldDisk | EmptyDisk | DamagedDisk | Replace | ChangeMembers | Disaster));
        (self.machines, self.fewest_voters) = (self.initial_voters, self.initial_voters);
        Self {
            recovery: true,
            moves: true,
            shards: 1,
            wild_clocks: false,
            trial: None,
            wrong_wall_clocks: Vec::new(),
            ..self
        }
    }

    pub(crate) fn has(&self, fault: Fault) -> bool {
        self.faults.iter().any(|&(other, _)| other == fault)
    }

    pub(crate) fn initial_voters(&self) -> impl Iterator<Item = NodeId> + use<> {
        (0..self.initial_voters).map(NodeId)
    }

    pub(crate) fn machines(&self) -> impl Iterator<Item = NodeId> + Clone + use<> {
        (0..self.machines).map(NodeId)
    }
}

/// Bounds in bytes are often only a few entries' worth, so that windows fill and followers need snapshots.
fn draw_config(rng: &mut Rng) -> Config {
    let lease = Duration::from_millis(rng.pick(&[100, 200, 200, 500]));
    Config {
        lease,
        heartbeat: lease / rng.pick(&[3, 4, 8]),
        stagger: lease / rng.pick(&[2, 4, 16]),
        preferred: false,
        window: Window {
            age: rng.scaled(lease * 2, 3),
            entries: rng.pick(&[1, 4, 16, 50_000]),
            bytes: rng.pick(&[200, 2_000, 16 << 20]),
        },
        batch_bytes: rng.pick(&[1, 200, 256 << 10]),
        in_flight_bytes: rng.pick(&[200, 1_000, 2 << 20]),
        buffer_bytes: rng.pick(&[0, 300, 3_000, 4 << 20]),
    }
}

fn draw_faults(rng: &mut Rng) -> Vec<(Fault, u32)> {
    let share = rng.pick(&[20, 35, 70]);
    let mut weigh = |fault| match fault {
        Fault::Disaster => rng.percent(15).then(|| (fault, rng.u32(..=2))),
        _ => rng.percent(share).then(|| (fault, rng.pick(&[1, 3, 9]))),
    };
    Fault::ALL.into_iter().filter_map(&mut weigh).collect()
}
