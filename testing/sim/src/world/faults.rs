//! The faults. Each fault ends by itself, after a random duration of the order of a lease.
//!
//! Any number of machines may crash, reboot, pause or be partitioned. Only the loss of *data* is limited, to what the
//! promises allow: see [`disks`](super::disks).

use std::time::Duration;

use ed_raft::{Change, Config, NodeId, Time};

use super::clock::{Clock, HONEST_RATES, TRUE_RATE, WILD_RATES};
use super::healing::LONGEST_FAULT;
use super::inputs::Input;
use super::machine::Machine;
use super::{Event, World, trace};
use crate::Count;
use crate::host::{Disk, Host};
use crate::rng::RngExt;
use crate::scenario::LONG;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fault {
    /// Partitions the victim, in one direction or both.
    Isolate,
    /// Partitions the victim and some other machines from the rest.
    Split,
    /// Breaks only some of the victim's links.
    PartialPartition,
    /// Delays some of the victim's traffic, and then delivers that traffic.
    Stall,
    Pause,
    /// The victim accepts input, but does only its control work.
    Backlog,
    SlowDisk,
    /// Changes the rate of the victim's clock. A wild clock may also jump.
    Drift,
    /// A graceful stop with a time limit, and a restart.
    Stop,
    /// A graceful stop that takes as long as the process chooses, and a restart.
    Terminate,
    /// The victim's disk or link is degraded: see [`defects`](super::defects).
    Defect,
    /// Another program takes all or most of the free space on the victim's disk, or on every disk.
    FullDisk,
    Crash,
    /// A crash that the process's watchdog survives, so a death notice is sent.
    Kill,
    Reboot,
    PowerCut,
    OldDisk,
    EmptyDisk,
    DamagedDisk,
    /// A new machine replaces the victim, or the replaced machine returns with its disk and its freshness marker.
    Replace,
    HandOver,
    ChangeMembers,
    /// A majority of the disks lose data, each in a detectable way.
    Disaster,
    /// The victim's disk moves to another host, as a pod's volume does, and may find a freshness marker from an earlier
    /// stay there.
    Relocate,
    /// The victim, or every machine, switches to a different lease. A restart returns to the seed's own lease.
    ChangeLease,
    /// Partitions a leader and all but stops its clock, so that it keeps its lease while another is elected.
    Depose,
    /// A new machine replaces the victim, and the old one is kept.
    SetAside,
    /// Every machine that was set aside returns, however many there are, with or without a reboot. All partitions heal.
    ReturnAll,
    /// A thread holds the victim's shard locks, and waits for a core.
    HoldLock,
    /// A disaster during moves: the replicas that know most lose their disks, and a former voter gets an old one.
    Ambush,
    /// Every disk fills up, reserve and all, and the power fails before any has room again.
    FullThenPowerCut,
    /// The victim loses power, and with it any unflushed mark of its log's end. Its disk is damaged before it starts.
    DamagingReboot,
    /// Another machine is cut off. The victim prepares for a reboot, and may come back on an old copy of its disk.
    PlannedReboot,
    /// The operator takes back the statement that no disk goes back in time.
    Distrust,
}

impl Fault {
    /// The faults that any seed may have. Weights are drawn in this order, so reordering would change the run of every
    /// seed.
    #[rustfmt::skip]
    pub(crate) const ALL: [Self; 21] = [
        Self::Isolate, Self::Split, Self::PartialPartition, Self::Stall, Self::Pause, Self::SlowDisk, Self::Drift, Self::Stop,
        Self::Crash, Self::Reboot, Self::PowerCut, Self::OldDisk, Self::EmptyDisk, Self::DamagedDisk, Self::Replace,
        Self::HandOver, Self::ChangeMembers, Self::Disaster, Self::Kill, Self::Backlog, Self::Relocate,
    ];
}

impl<H: Host> World<H> {
    /// Injects a random fault at `victim`, or else at a random machine, preferring leaders.
    pub(super) fn inject_fault(&mut self, victim: Option<NodeId>) {
        let Some(fault) = self.io.rng.weighted(&self.scenario.faults) else { return };
        let shard = self.any_shard();
        let leader = self.any_leader(shard).filter(|_| self.io.rng.percent(40));
        let id = victim.or(leader).unwrap_or_else(|| self.any_machine());
        self.inject(fault, id, shard);
    }

    pub(super) fn inject(&mut self, fault: Fault, id: NodeId, shard: usize) {
        let span = self.io.rng.scaled(self.scenario.config.lease * 6, 4) * self.draw_stretch();
        let until = self.event_queue.now + span;
        trace!(self, "FAULT {fault:?} at n{id}, for {span:.1?}");
        match fault {
            Fault::Isolate | Fault::Split | Fault::PartialPartition | Fault::Stall => self.partition(fault, id, until),
            Fault::Pause if self.io.rng.bool() => self.pause(id, until),
            Fault::Pause => self.pause_before_sending = Some((id, span)),
            Fault::Backlog => self.machines[id].behind_until = until,
            Fault::HoldLock => self.hold_lock(id, until),
            Fault::SlowDisk => self.machines[id].slow_until = until,
            Fault::Drift => self.drift(id),
            Fault::Stop => self.stop_within(id, span),
            Fault::Terminate => self.terminate(id, true),
            Fault::Defect => {
                let hardware = self.scenario.hardware.expect("only such seeds have this fault");
                let is_severe = self.io.rng.percent(70);
                let defect = if is_severe { self.draw_severe_defect(hardware) } else { self.draw_slowness(hardware) };
                let span = self.io.rng.scaled(self.scenario.config.lease * LONGEST_FAULT, 1);
                self.set_defect(id, defect, self.event_queue.now + span);
            }
            Fault::FullDisk if self.io.rng.percent(70) => self.fill_disk(id, until),
            Fault::FullDisk => self.scenario.machines().for_each(|id| self.fill_disk(id, until)),
            Fault::Crash => self.crash(id),
            Fault::Kill => {
                self.send_death_notices(id);
                self.crash(id);
            }
            Fault::Reboot => self.reboot(id),
            Fault::PowerCut => {
                self.io.stats.count(Count::PowerCuts);
                self.scenario.machines().for_each(|id| self.reboot(id));
            }
            Fault::OldDisk | Fault::EmptyDisk | Fault::DamagedDisk => self.corrupt_disk(fault, id),
            Fault::Replace => self.replace(id),
            Fault::SetAside => self.set_aside(id),
            Fault::ReturnAll => self.return_all(),
            Fault::Relocate if self.io.rng.percent(80) => self.relocate(id),
            Fault::Relocate => self.scenario.machines().for_each(|id| self.relocate(id)),
            Fault::ChangeLease => self.change_lease(id),
            Fault::Depose => {
                let leader = self.any_leader(shard).unwrap_or(id);
                self.partition(Fault::Isolate, leader, self.event_queue.now + self.scenario.config.lease * 8);
                let rate = |id| if id == leader { WILD_RATES[0] } else { TRUE_RATE };
                return self.scenario.machines().for_each(|id| self.set_clock(id, rate(id), Duration::ZERO));
            }
            Fault::HandOver => {
                let successor = self.any_machine();
                self.scenario.machines().for_each(|id| self.feed(id, Input::HandOver(shard, successor)));
            }
            Fault::ChangeMembers => {
                // Most changes are steps of a longer move, so schedule several in a row.
                for step in 0..self.io.rng.u32(1..=8) {
                    self.event_queue.plan(self.event_queue.now + span * step / 4, Event::ChangeMembers(shard));
                }
            }
            Fault::Disaster => self.disaster(shard),
            Fault::FullThenPowerCut => self.fill_disks_until_power_cut(until),
            Fault::DamagingReboot => self.reboot_with_damage(id),
            Fault::Ambush => self.ambush(shard),
            Fault::PlannedReboot => self.plan_reboot(id, shard),
            Fault::Distrust => self.end_trust(),
        }
        if self.scenario.wild_clocks && self.io.rng.bool() {
            self.drift(id);
        }
        if !self.scenario.wrong_wall_clocks.is_empty() && self.io.rng.percent(30) {
            self.set_a_wall_clock();
        }
    }

    fn stop_within(&mut self, id: NodeId, span: Duration) {
        self.feed(id, Input::Retire);
        self.plan_input(self.event_queue.now + span / 4, id, Input::Retire);
        self.event_queue.plan(self.event_queue.now + span / 2, Event::Stop(id));
    }

    /// By how much the next fault, or lease, is longer than usual.
    fn draw_stretch(&mut self) -> u32 {
        if self.scenario.has_long_faults && self.io.rng.percent(30) { LONG } else { 1 }
    }

    pub(super) fn partition(&mut self, fault: Fault, victim: NodeId, until: Time) {
        self.io.stats.count(Count::Partitions);
        if mutant::on("take-silence-for-death") {
            self.send_death_notices(victim);
        }
        // A bit for each machine. In a split, each joins the victim with a chance of one in four.
        let side = (1 << victim.0) | if fault == Fault::Split { self.io.rng.u32(..) & self.io.rng.u32(..) } else { 0 };
        let is_inside = |id: NodeId| side >> id.0 & 1 == 1;
        let (outward, inward) = self.io.rng.pick(&[(true, true), (true, true), (true, false), (false, true)]);
        let is_partial = fault == Fault::PartialPartition || (fault == Fault::Stall && self.io.rng.bool());
        for inside in self.scenario.machines().filter(|&id| is_inside(id)) {
            for outside in self.scenario.machines().filter(|&id| !is_inside(id)) {
                if is_partial && self.io.rng.bool() {
                    continue;
                }
                let directions = [outward.then_some((inside, outside)), inward.then_some((outside, inside))];
                for (from, to) in directions.into_iter().flatten() {
                    trace!(self, "  n{from} cannot reach n{to}");
                    let link = self.link(from, to);
                    let end = if fault == Fault::Stall { &mut link.stalled_until } else { &mut link.partitioned_until };
                    *end = until.max(*end);
                }
            }
        }
    }

    fn change_lease(&mut self, victim: NodeId) {
        let stretch = self.draw_stretch();
        let (usual, reaches_all) = (&self.scenario.config, self.io.rng.bool());
        let lease = usual.lease * self.io.rng.pick(&[1, 2, 4, 12]) * stretch / 2;
        let config = Config { lease, heartbeat: usual.heartbeat.min(lease / 3), ..usual.clone() };
        for id in self.scenario.machines().filter(|&id| reaches_all || id == victim) {
            self.feed(id, Input::Configure(config.clone()));
        }
        if stretch > 1 {
            self.outlive_granters();
        } else if self.io.rng.percent(30) {
            let soon = self.event_queue.now + self.io.rng.up_to(config.lease);
            self.event_queue.plan(soon, Event::RestartFollowers(config.lease));
        }
    }

    /// Undoes a long lease, whose grants last. Then empties the disks of a leader's followers in turn, and partitions
    /// that leader.
    fn outlive_granters(&mut self) {
        let (usual, shard) = (self.scenario.config.clone(), self.any_shard());
        let mut at = self.event_queue.now + self.io.rng.up_to(usual.lease * 4);
        self.scenario.machines().for_each(|id| self.plan_input(at, id, Input::Configure(usual.clone())));
        let Some(leader) = self.any_leader(shard).filter(|_| self.io.rng.bool()) else { return };
        let voters = Vec::from_iter(self.shards[shard].invariants.durable().membership().voters().map(|it| it.id));
        for id in voters.into_iter().filter(|&id| id != leader) {
            self.event_queue.plan(at, Event::Inject(Fault::EmptyDisk, id, shard));
            at = at + self.io.rng.scaled(usual.lease * 4, 1);
        }
        self.event_queue.plan(at, Event::Inject(Fault::Isolate, leader, shard));
    }

    /// Partitions a leader for `span`, and restarts all the followers that granted its lease.
    pub(super) fn restart_followers(&mut self, span: Duration) {
        let shard = self.any_shard();
        let Some(leader) = self.any_leader(shard) else { return };
        trace!(self, "FAULT every follower of n{leader} restarts");
        self.partition(Fault::Isolate, leader, self.event_queue.now + span);
        self.scenario.machines().filter(|&id| id != leader).for_each(|id| self.crash(id));
    }

    fn drift(&mut self, id: NodeId) {
        let (rate, jump) = match self.scenario.wild_clocks && !self.scenario.has_clock_jumps {
            true if self.io.rng.percent(20) => {
                (self.io.rng.pick(&WILD_RATES), self.io.rng.up_to(self.scenario.config.lease * 2))
            }
            true => (self.io.rng.pick(&WILD_RATES), Duration::ZERO),
            false => (self.io.rng.pick(&HONEST_RATES), Duration::ZERO),
        };
        self.set_clock(id, rate, jump);
    }

    pub(super) fn set_clock(&mut self, id: NodeId, rate: u64, jump: Duration) {
        trace!(self, "  n{id}'s clock jumps {jump:.1?} and runs at {rate}/1000");
        let now = self.event_queue.now;
        let Machine { clock, process, .. } = &mut self.machines[id];
        *clock = Clock::new(now, clock.read(now) + jump, rate);
        process.iter_mut().for_each(|process| process.has_had_wild_clock |= clock.is_wild() || !jump.is_zero());
        self.wake_by(id, now);
    }

    /// Crashes a process and schedules its restart. Half of all restarts are immediate, while the old process's packets
    /// are still in flight.
    pub(super) fn crash(&mut self, id: NodeId) {
        self.io.stats.count(Count::Crashes);
        self.kill(id);
        let longest = if self.io.rng.bool() { self.scenario.latency } else { self.scenario.config.lease * 4 };
        let back = self.event_queue.now + self.io.rng.scaled(longest, 4);
        self.event_queue.plan(back, Event::Start(id));
    }

    pub(super) fn reboot(&mut self, id: NodeId) {
        self.io.stats.count(Count::Reboots);
        self.crash(id);
        self.machines[id].disk.lose_power(&mut self.io.rng);
        self.reset_clock(id);
    }

    pub(super) fn change_members(&mut self, shard: usize) {
        let Some(leader) = self.any_leader(shard) else { return };
        let id = self.any_machine();
        let Some(membership) = self.replica(leader, shard).map(|replica| replica.membership()) else { return };
        let has_spare_voter = membership.voters().count() as u32 > self.scenario.fewest_voters;
        let voters = Vec::from_iter(membership.voters().map(|voter| voter.id));
        let may_share = self.scenario.shares_votes && voters.len() % 2 == 1;
        let change = match membership.member(id).map(|member| member.is_voter()) {
            None => Change::Add(id),
            Some(false) if may_share && self.io.rng.percent(80) => Change::Share(id, self.io.rng.pick(&voters)),
            Some(true) if self.scenario.shares_votes && self.io.rng.percent(10) => Change::Promote(id),
            Some(false) if self.io.rng.percent(85) => Change::Promote(id),
            Some(true) if !has_spare_voter => return,
            Some(true) => Change::Demote(id),
            Some(false) => Change::Remove(id),
        };
        // A paused leader would act on this later, when the number of voters may have changed.
        if !self.has_returned_machine() && !self.is_paused(leader) {
            self.replaced.clear();
            self.feed(leader, Input::Change(shard, change));
        }
    }
}
