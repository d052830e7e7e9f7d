//! The parameters that a seed determines before its run begins.
//!
//! This is swarm testing: each seed disables most kinds of fault, and makes a few kinds frequent. A bug that needs
//! three particular faults in a row is found far sooner by the seeds that have only those three than by an even mix of
//! all faults.

mod aimed;

use std::time::Duration;

use ed_raft::{Config, NodeId, Window};
use edkv_core::node::Shares;
use edkv_core::replica::Zones;
use fastrand::Rng;

use crate::hardware::Hardware;
use crate::rng::RngExt;
use crate::world::{Fault, Moment, Trial};

/// The bytes of a set that one `MULTI` can replace. A trial has no larger sets: a load that is always refused as too
/// much work would look like an outage.
pub(crate) const LARGEST_SORTED_SET: u32 = 512 << 10;

/// See [`Scenario::has_long_faults`].
pub(crate) const LONG: u32 = 8;

#[derive(Debug)]
pub(crate) struct Scenario {
    /// Whether a node's last keys are sorted sets, and not hashes.
    pub(crate) sorted_sets: bool,
    /// Whether the last hash expires by its field's expiry.
    pub(crate) field_expiry: bool,
    /// `feed.keep`, if the change feed is switched on during the run.
    pub(crate) feed_keep: Option<u64>,
    /// Whether `feed_keys` changes, and the consumers follow only some keys.
    pub(crate) feed_keys: bool,
    /// The division of each node's `max_memory`. If `None`, memory has no limit.
    pub(crate) shares: Option<Shares>,
    /// The group's initial voters are the machines numbered below this.
    pub(crate) initial_voters: u32,
    /// The number of machines. Those beyond the initial voters are spares, which membership changes may add.
    pub(crate) machines: u32,
    /// No membership change leaves fewer voters than this.
    pub(crate) fewest_voters: u32,
    /// Whether the hosts change the membership themselves, to follow a placement. Otherwise the world proposes each
    /// change.
    pub(crate) moves: bool,
    /// Whether the changes that the world proposes let learners share votes.
    pub(crate) shares_votes: bool,
    /// Whether each spare machine is in the zone of a first voter, so that moves share votes.
    pub(crate) has_zones: bool,
    /// Whether an operator forces new histories on the shard.
    pub(crate) recovery: bool,
    pub(crate) shards: usize,
    pub(crate) config: Config,
    /// If `None`, all values are small, and no message or flush takes longer because of its size.
    pub(crate) hardware: Option<Hardware>,
    /// The trial to run once the group has recovered from the random faults.
    pub(crate) trial: Option<Trial>,
    /// The machines whose wall clocks may be wrong: a minority of any membership.
    pub(crate) wrong_wall_clocks: Vec<NodeId>,
    /// Whether those clocks may be wrong by less than a round trip can reveal. Otherwise each is correct, or wrong by
    /// seconds or more.
    pub(crate) has_small_clock_errors: bool,
    /// Whether those clocks are all but one, and are wrong only by steps forward.
    pub(crate) has_clock_steps: bool,
    /// Whether those machines' monotonic clocks jump too. They then count as wild, but keep honest rates.
    pub(crate) has_clock_jumps: bool,
    /// How long the faults continue.
    pub(crate) length: Duration,
    /// Whether monotonic clocks are *wild*: they may jump forwards, and run at any rate. Otherwise their rates differ
    /// by at most just under a tenth.
    pub(crate) wild_clocks: bool,
    /// The longest that a packet usually takes.
    pub(crate) latency: Duration,
    /// Whether packets are routinely reordered.
    pub(crate) reorders: bool,
    /// The percentages of packets that are lost, duplicated, and delivered very late.
    pub(crate) loss: u32,
    pub(crate) repeats: u32,
    pub(crate) late_packets: u32,
    /// The longest that a flush usually takes.
    pub(crate) flush: Duration,
    /// The percentage of inputs after which a host waits for more inputs before producing output.
    pub(crate) batching: u32,
    /// The percentage of inputs whose thread reads the clock and is then descheduled, while other threads continue.
    pub(crate) late_threads: u32,
    /// Whether puts avoid leaders that are deposed or partitioned.
    pub(crate) puts_find_the_leader: bool,
    /// The percentage of requests that are made plain reads, which wake no shard.
    pub(crate) extra_reads: u32,
    /// The longest gap between requests.
    pub(crate) request_gap: Duration,
    /// The longest gap between randomly timed faults.
    pub(crate) fault_gap: Duration,
    /// Whether some faults, and some changed leases, are [`LONG`] times as long as usual.
    pub(crate) has_long_faults: bool,
    /// The weight of each fault.
    pub(crate) faults: Vec<(Fault, u32)>,
    /// For each kind of [`Moment`], the percentage chance that the moment triggers faults.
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
            sorted_sets: false,
            field_expiry: false,
            feed_keep: None,
            feed_keys: false,
            shares: None,
            initial_voters,
            machines: initial_voters + if changes_members { rng.u32(1..=2) } else { 0 },
            fewest_voters: if changes_members && rng.percent(30) {
                rng.u32(1..=initial_voters)
            } else {
                initial_voters
            },
            moves: is_node && changes_members && rng.bool(),
            shares_votes: false,
            has_zones: false,
            recovery: false,
            hardware: None,
            trial: None,
            wrong_wall_clocks: Vec::new(),
            has_small_clock_errors: false,
            has_clock_steps: false,
            has_clock_jumps: false,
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
            extra_reads: 0,
            request_gap: rng.scaled(lease / 2, 3),
            fault_gap: rng.scaled(lease * 8, 3),
            has_long_faults: false,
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
        self.scale_bounds(hardware);
    }

    fn scale_bounds(&mut self, hardware: Hardware) {
        // Bounds that were drawn as only a few small entries' worth are not scaled.
        let Config { window, batch_bytes, in_flight_bytes, buffer_bytes, .. } = &mut self.config;
        for bytes in [&mut window.bytes, batch_bytes, in_flight_bytes, buffer_bytes] {
            *bytes = if *bytes < 64 << 10 { *bytes } else { hardware.scaled(*bytes) };
        }
    }

    fn add_trial(&mut self, rng: &mut Rng, is_node: bool) {
        use Trial::*;
        let trials = [HandOver, SickLeader, SickLeader, AllSlow, RollingRestart, RollingRestart, FullStop, Move];
        self.set_trial(rng.pick(if is_node { &trials } else { &trials[..4] }), is_node);
        if rng.percent(70) {
            self.length = Duration::ZERO;
        }
    }

    /// A trial has the default settings, in proportion to its lease, and a group that can always recover.
    fn set_trial(&mut self, trial: Trial, is_node: bool) {
        self.trial = Some(trial);
        let lease = self.config.lease;
        let window = Window { age: lease * 5 / 4, ..Window::default() };
        self.config = Config { lease, heartbeat: lease / 5, stagger: lease / 4, window, ..Config::default() };
        self.faults.retain(|&(fault, _)| fault != Fault::Disaster);
        (self.moves, self.fewest_voters, self.flush) = (is_node, self.initial_voters, self.flush.min(lease / 16));
        if trial == Trial::Move {
            self.machines = self.machines.max(self.initial_voters + 1);
        }
    }

    /// Adapts the scenario for recovery runs: one shard that never moves, correct clocks, and no data loss but what the
    /// operator's script causes.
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

    /// Gives each node so little memory that its windows, its unflushed entries and those for slow followers reach their
    /// shares. The keys still fit.
    pub(crate) fn with_little_memory(self, seed: u64) -> Self {
        let scale = self.hardware.map_or(1024, |hardware| hardware.scale);
        Self { shares: Some(Shares::of((64 << 20) << (seed % 2)).scaled_down(scale)), ..self }
    }

    /// The only fault deposes leaders, which keep their leases and get no puts. So only a fresh round stops their syncs.
    pub(crate) fn with_wild_clocks(self) -> Self {
        let lease = self.config.lease;
        Self {
            wild_clocks: true,
            faults: vec![(Fault::Depose, 1)],
            targeted_faults: [0; Moment::COUNT],
            fault_gap: lease * 32,
            request_gap: self.request_gap.min(lease / 16),
            ..self
        }
    }

    /// Leases and members change in every seed, so that a fault or a lease can outlast the members that saw it begin.
    pub(crate) fn with_long_faults(mut self, seed: u64, is_node: bool) -> Self {
        use Fault::{ChangeLease, ChangeMembers, EmptyDisk, Isolate, SlowDisk};
        if seed & 4 != 0 {
            // Without the other faults, one leader lasts through many changes.
            (self.faults, self.targeted_faults) = (Vec::new(), [0; Moment::COUNT]);
        }
        self.faults.extend([(ChangeLease, 6), (ChangeMembers, 9), (EmptyDisk, 3), (Isolate, 3), (SlowDisk, 3)]);
        let (lease, voters) = (self.config.lease, self.initial_voters.max(3));
        Self {
            has_long_faults: true,
            initial_voters: voters,
            fewest_voters: voters,
            machines: voters + 2,
            moves: is_node,
            wild_clocks: false,
            wrong_wall_clocks: Vec::new(),
            has_small_clock_errors: false,
            trial: None,
            length: lease * 15 * LONG,
            request_gap: self.request_gap * 4,
            fault_gap: self.fault_gap.max(lease * 4),
            ..self
        }
    }

    /// Machines are replaced often, and any number of the old ones return. No disk can pass an old copy off as a reboot.
    pub(crate) fn with_returns(self) -> Self {
        use Fault::{Crash, Depose, EmptyDisk, HandOver, Isolate, PartialPartition, ReturnAll, SetAside, Split};
        let mut faults = vec![(SetAside, 9), (ReturnAll, 2), (Isolate, 4), (Split, 1), (PartialPartition, 1)];
        faults.extend([(Crash, 1), (EmptyDisk, 1), (HandOver, 1)]);
        faults.extend(self.wild_clocks.then_some((Depose, 2)));
        let (machines, length) = (self.initial_voters, self.config.lease * 60);
        Self { faults, machines, fewest_voters: machines, length, trial: None, ..self }
    }

    pub(crate) fn with_swaps(mut self) -> Self {
        self.faults.extend([(Fault::ChangeMembers, 9), (Fault::Split, 3)]);
        Self { shares_votes: true, machines: self.initial_voters + 2, trial: None, ..self }
    }

    /// One shard moves back and forth under leaders that are often cut off, until an [ambush](Fault::Ambush).
    pub(crate) fn with_ambushes(self, seed: u64) -> Self {
        use Fault::{Ambush, ChangeMembers, Crash, Isolate, Split};
        let mut targeted_faults = [0; Moment::COUNT];
        targeted_faults[Moment::ChangedMembership as usize] = 30;
        let (lease, voters) = (self.config.lease, if seed & 6 == 0 { 5 } else { 3 });
        Self {
            faults: vec![(ChangeMembers, 3), (Isolate, 4), (Split, 1), (Crash, 1), (Ambush, 9)],
            targeted_faults,
            initial_voters: voters,
            fewest_voters: voters,
            machines: voters + if seed & 8 == 0 { 1 } else { 2 },
            moves: true,
            has_zones: seed & 1 == 1,
            shards: 1,
            hardware: None,
            trial: None,
            wrong_wall_clocks: Vec::new(),
            has_small_clock_errors: false,
            wild_clocks: false,
            length: lease * 60,
            has_long_faults: true,
            fault_gap: lease * 3,
            request_gap: lease / 2,
            ..self
        }
    }

    /// Voters are written off within an ordinary fault, and reboots and old disks are common.
    pub(crate) fn with_write_offs(mut self, seed: u64) -> Self {
        use Fault::{Isolate, OldDisk, PartialPartition, PowerCut, Reboot};
        if seed & 8 != 0 {
            self.faults.clear();
        }
        self.faults.extend([(Isolate, 9), (PartialPartition, 3), (OldDisk, 6), (Reboot, 2), (PowerCut, 1)]);
        self.config.write_off_after = Some(self.config.lease);
        self.targeted_faults[Moment::ChangedMembership as usize] = 20;
        Self { trial: None, length: self.config.lease * 60, ..self }
    }

    /// Most wall clocks are set ahead.
    pub(crate) fn with_clock_steps(mut self) -> Self {
        use Fault::{Backlog, Drift, HandOver, Isolate, PartialPartition, Pause, Stall};
        self.faults = [Isolate, PartialPartition, Stall, Pause, Backlog, Drift, HandOver].map(|it| (it, 1)).to_vec();
        let voters = self.initial_voters.max(3);
        Self {
            initial_voters: voters,
            fewest_voters: voters,
            machines: voters,
            wrong_wall_clocks: (1..voters).map(NodeId).collect(),
            has_small_clock_errors: false,
            has_clock_steps: true,
            wild_clocks: false,
            moves: false,
            trial: None,
            fault_gap: self.config.lease * 2,
            ..self
        }
    }

    /// Most wall clocks are set ahead, and processes restart, and so forget those steps.
    pub(crate) fn with_forgotten_steps(self) -> Self {
        let mut scenario = self.with_clock_steps();
        scenario.faults.push((Fault::Crash, 4));
        scenario
    }

    /// The monotonic and wall clocks of a minority jump. Some seeds have held locks, and some have sleeping shards.
    pub(crate) fn with_clock_jumps(self, seed: u64) -> Self {
        let mut scenario = self.with_clock_steps();
        scenario.faults.push((Fault::Crash, 1));
        scenario.wrong_wall_clocks.truncate(scenario.initial_voters as usize / 2);
        let scenario = Self { has_clock_steps: false, has_clock_jumps: true, wild_clocks: true, ..scenario };
        match seed % 4 {
            0 => scenario.with_held_locks(),
            1 => scenario.with_sleep(),
            _ => scenario,
        }
    }

    /// Locks are often held. That excuses an outage or an election, so there is no trial.
    pub(crate) fn with_held_locks(mut self) -> Self {
        self.faults.push((Fault::HoldLock, 12));
        Self { trial: None, length: self.length.max(self.config.lease * 30), ..self }
    }

    /// Nearly every request is a read, and there is time to fall asleep between faults.
    pub(crate) fn with_sleep(self) -> Self {
        Self {
            extra_reads: 97,
            fault_gap: self.fault_gap.max(self.config.lease * 6),
            length: self.length.max(self.config.lease * 40),
            ..self
        }
    }

    pub(crate) fn with_sorted_sets(self) -> Self {
        let most = if self.trial.is_some() { LARGEST_SORTED_SET } else { u32::MAX };
        let cap = |it: Hardware| Hardware { largest_value: it.largest_value.min(most), ..it };
        Self { sorted_sets: true, hardware: self.hardware.map(cap), ..self }
    }

    pub(crate) fn with_field_expiry(self, seed: u64) -> Self {
        Self { field_expiry: true, feed_keep: (seed % 2 == 1).then_some(1 << 20), ..self }
    }

    pub(crate) fn with_feed_keys(self, seed: u64) -> Self {
        Self { feed_keys: true, ..self.with_feed(seed) }
    }

    /// Switches the change feed on. The bits of `seed` choose the variants, so the rest is drawn as without the feed.
    pub(crate) fn with_feed(self, seed: u64) -> Self {
        let feed_keep = Some([300, 20 << 10, 1 << 20][(seed / 8 % 3) as usize]);
        Self { feed_keep, ..if seed & 4 != 0 { self.with_sorted_sets() } else { self } }
    }

    /// No machine is listed unless the scenario [has zones](Self::has_zones).
    pub(crate) fn zones(&self) -> Zones {
        let machines = self.machines().filter(|_| self.has_zones);
        Zones::new(machines.map(|id| (id, (id.0 % self.initial_voters).to_string())).collect())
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
        tie_break: 0,
        has_short_releases: true,
        write_off_after: None,
        trusts_disks: false,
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
