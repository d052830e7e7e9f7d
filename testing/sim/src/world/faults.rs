//! Everything that goes wrong. Each fault ends by itself, after a span that is drawn around the length of a lease.
//!
//! Any number of machines may crash, reboot, pause or be cut off. Only the loss of *data* is rationed, to what the
//! promises allow: see [`disks`](super::disks).

use std::time::Duration;

use ed_raft::{Change, Config, NodeId, Time};

use super::clock::{Clock, HONEST_RATES, WILD_RATES};
use super::healing::LONGEST_FAULT;
use super::inputs::Input;
use super::machine::Machine;
use super::{Event, World, trace};
use crate::Count;
use crate::host::{Disk, Host};
use crate::rng::RngExt;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fault {
    /// Cuts the victim off, in one direction or both.
    Isolate,
    /// Cuts the victim and some others off from the rest.
    Split,
    /// Cuts some of the victim's links and leaves the others.
    PartialPartition,
    /// Holds up some of what the victim sends or is sent, and then delivers it.
    Stall,
    Pause,
    /// The victim takes input, but does only its control work.
    Backlog,
    SlowDisk,
    /// Changes the rate of the victim's clock. A wild clock may jump too.
    Drift,
    /// An orderly stop, with a limit on the time it may take, and a restart.
    Stop,
    /// A stop that takes as long as the process sees fit, and a restart.
    Terminate,
    /// The victim's disk or link half works: see [`defects`](super::defects).
    Defect,
    /// Another program takes all or most of the free space on the victim's disk, or on every disk.
    FullDisk,
    Crash,
    /// A crash that the process's watchdog outlives.
    Kill,
    Reboot,
    PowerCut,
    OldDisk,
    EmptyDisk,
    DamagedDisk,
    /// A new machine takes the victim's place; or the one that was replaced comes back, disk, freshness marker and all.
    Replace,
    HandOver,
    ChangeMembers,
    /// A majority of the disks lose data, each in a way that shows.
    Disaster,
    /// The victim's disk goes to another host, as a pod's volume does, and may meet a freshness marker that it left there.
    Relocate,
    /// The victim, or every machine, takes up another lease. A restart goes back to the seed's own.
    ChangeLease,
}

impl Fault {
    /// Those that any seed may have. It weighs them in this order, so another order would change what every seed means.
    #[rustfmt::skip]
    pub(crate) const ALL: [Self; 21] = [
        Self::Isolate, Self::Split, Self::PartialPartition, Self::Stall, Self::Pause, Self::SlowDisk, Self::Drift, Self::Stop,
        Self::Crash, Self::Reboot, Self::PowerCut, Self::OldDisk, Self::EmptyDisk, Self::DamagedDisk, Self::Replace,
        Self::HandOver, Self::ChangeMembers, Self::Disaster, Self::Kill, Self::Backlog, Self::Relocate,
    ];
}

impl<H: Host> World<H> {
    /// Strikes `victim`, or else more likely a leader than another.
    pub(super) fn inject_fault(&mut self, victim: Option<NodeId>) {
        let Some(fault) = self.io.rng.weighted(&self.scenario.faults) else { return };
        let shard = self.any_shard();
        let leader = self.any_leader(shard).filter(|_| self.io.rng.percent(40));
        let id = victim.or(leader).unwrap_or_else(|| self.any_machine());
        let span = self.io.rng.scaled(self.scenario.config.lease * 6, 4);
        let until = self.event_queue.now + span;
        trace!(self, "FAULT {fault:?} at n{id}, for {span:.1?}");
        match fault {
            Fault::Isolate | Fault::Split | Fault::PartialPartition | Fault::Stall => self.partition(fault, id, until),
            Fault::Pause if self.io.rng.bool() => self.pause(id, until),
            Fault::Pause => self.pause_before_sending = Some((id, span)),
            Fault::Backlog => self.machines[id].behind_until = until,
            Fault::SlowDisk => self.machines[id].slow_until = until,
            Fault::Drift => self.drift(id),
            Fault::Stop => {
                self.feed(id, Input::Retire);
                self.plan_input(self.event_queue.now + span / 4, id, Input::Retire);
                self.event_queue.plan(self.event_queue.now + span / 2, Event::Stop(id));
            }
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
            Fault::Relocate if self.io.rng.percent(80) => self.relocate(id),
            Fault::Relocate => self.scenario.machines().for_each(|id| self.relocate(id)),
            Fault::ChangeLease => self.change_lease(id),
            Fault::HandOver => {
                let successor = self.any_machine();
                self.scenario.machines().for_each(|id| self.feed(id, Input::HandOver(shard, successor)));
            }
            Fault::ChangeMembers => {
                // Most changes are steps of a longer move, so they come in runs.
                for step in 0..self.io.rng.u32(1..=8) {
                    self.event_queue.plan(self.event_queue.now + span * step / 4, Event::ChangeMembers(shard));
                }
            }
            Fault::Disaster => self.disaster(shard),
        }
        if self.scenario.wild_clocks && self.io.rng.bool() {
            self.drift(id);
        }
        if !self.scenario.wrong_wall_clocks.is_empty() && self.io.rng.percent(30) {
            self.set_a_wall_clock();
        }
    }

    fn partition(&mut self, fault: Fault, victim: NodeId, until: Time) {
        self.io.stats.count(Count::Partitions);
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
        let (usual, reaches_all) = (&self.scenario.config, self.io.rng.bool());
        let lease = usual.lease * self.io.rng.pick(&[1, 2, 4, 12]) / 2;
        let config = Config { lease, heartbeat: usual.heartbeat.min(lease / 3), ..usual.clone() };
        for id in self.scenario.machines().filter(|&id| reaches_all || id == victim) {
            self.feed(id, Input::Configure(config.clone()));
        }
        if self.io.rng.percent(30) {
            let soon = self.event_queue.now + self.io.rng.up_to(config.lease);
            self.event_queue.plan(soon, Event::RestartFollowers(config.lease));
        }
    }

    /// Cuts a leader off for `span`, and restarts all who have promised it a lease.
    pub(super) fn restart_followers(&mut self, span: Duration) {
        let shard = self.any_shard();
        let Some(leader) = self.any_leader(shard) else { return };
        trace!(self, "FAULT every follower of n{leader} restarts");
        self.partition(Fault::Isolate, leader, self.event_queue.now + span);
        self.scenario.machines().filter(|&id| id != leader).for_each(|id| self.crash(id));
    }

    fn drift(&mut self, id: NodeId) {
        let (rate, jump) = match self.scenario.wild_clocks {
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

    /// Half of all restarts come at once, while the old process's packets are still on their way.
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
        let change = match membership.member(id).map(|member| member.voter) {
            None => Change::Add(id),
            Some(false) if self.io.rng.percent(85) => Change::Promote(id),
            Some(true) if !has_spare_voter => return,
            Some(_) => Change::Remove(id),
        };
        // A paused leader would act on this later, when the count of voters may be another.
        if !self.has_returned_machine() && !self.is_paused(leader) {
            self.replaced = None;
            self.feed(leader, Input::Change(shard, change));
        }
    }
}
