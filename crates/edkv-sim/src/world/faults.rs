//! Everything that goes wrong. Each fault ends by itself, after a span that is drawn around the length of a lease.
//!
//! Any number of machines may crash, reboot, pause or be cut off. Only the loss of *data* is rationed, to what the
//! promises allow: see [`World::may_lose_data`].

use std::time::Duration;

use ed_raft::{Change, NodeId, Time};

use super::clock::{Clock, HONEST_RATES, WILD_RATES};
use super::machine::Input;
use super::{Event, World, trace};
use crate::Count;
use crate::dice::Dice;
use crate::host::{Disk, Host};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fault {
    /// Cuts the victim off, in one direction or both.
    Isolate,
    /// Cuts the victim and some others off from the rest.
    Split,
    /// Cuts some of the victim's links and leaves the others.
    Fray,
    /// Holds up some of what the victim sends or is sent, and then delivers it.
    Stall,
    Pause,
    SlowDisk,
    Drift,
    Crash,
    Reboot,
    PowerCut,
    OldDisk,
    EmptyDisk,
    DamagedDisk,
    /// A new machine takes the victim's place; or the one that was replaced comes back, disk, witness and all.
    Replace,
    HandOver,
    ChangeMembers,
    /// A majority of the disks lose data at once, each in a way that shows.
    Disaster,
}

impl Fault {
    pub(crate) const ALL: [Self; 17] = {
        use Fault::*;
        [
            Isolate,
            Split,
            Fray,
            Stall,
            Pause,
            SlowDisk,
            Drift,
            Crash,
            Reboot,
            PowerCut,
            OldDisk,
            EmptyDisk,
            DamagedDisk,
            Replace,
            HandOver,
            ChangeMembers,
            Disaster,
        ]
    };
}

impl<H: Host> World<H> {
    /// Strikes `victim`, or else more likely a leader than another.
    pub(super) fn strike(&mut self, victim: Option<NodeId>) {
        let Some(fault) = self.io.rng.weighted(&self.scenario.faults) else { return };
        let shard = self.any_shard();
        let leader = self.any_leader(shard);
        let id = victim.or(leader.filter(|_| self.io.rng.percent(40))).unwrap_or_else(|| self.any_machine());
        let span = self.io.rng.scaled(self.scenario.config.lease * 6, 4);
        let until = self.agenda.now + span;
        trace!(self, "FAULT {fault:?} at n{id}, for {span:.1?}");
        match fault {
            Fault::Isolate | Fault::Split | Fault::Fray | Fault::Stall => self.partition(fault, id, until),
            Fault::Pause if self.io.rng.bool() => self.pause(id, until),
            Fault::Pause => self.pause_before_sending = Some((id, span)),
            Fault::SlowDisk => self.machine(id).slow_until = until,
            Fault::Drift => self.drift(id),
            Fault::Crash => self.crash(id),
            Fault::Reboot => self.reboot(id),
            Fault::PowerCut => {
                self.io.tally.count(Count::PowerCuts);
                self.scenario.machines().for_each(|id| self.reboot(id));
            }
            Fault::OldDisk | Fault::EmptyDisk | Fault::DamagedDisk if self.may_lose_data(id) => {
                self.lose_data(fault, id);
                if self.io.rng.percent(30) {
                    self.reboot(id);
                }
            }
            Fault::OldDisk | Fault::EmptyDisk | Fault::DamagedDisk => trace!(self, "n{id} is spared"),
            Fault::Replace => self.replace(id),
            Fault::HandOver => {
                let successor = self.any_machine();
                self.feed(leader.unwrap_or(id), Input::HandOver(shard, successor));
            }
            Fault::ChangeMembers => self.change_members(leader.unwrap_or(id), shard),
            Fault::Disaster => self.disaster(id),
        }
        if self.scenario.wild_clocks && self.io.rng.bool() {
            self.drift(id);
        }
    }

    fn partition(&mut self, fault: Fault, victim: NodeId, until: Time) {
        self.io.tally.count(Count::Partitions);
        let side = (1 << victim.0) | if fault == Fault::Split { self.io.rng.u32(..) & self.io.rng.u32(..) } else { 0 };
        let is_inside = |id: NodeId| side >> id.0 & 1 == 1;
        let (outward, inward) = self.io.rng.pick(&[(true, true), (true, true), (true, false), (false, true)]);
        let is_partial = fault == Fault::Fray || (fault == Fault::Stall && self.io.rng.bool());
        for inside in self.scenario.machines().filter(|&id| is_inside(id)) {
            for outside in self.scenario.machines().filter(|&id| !is_inside(id)) {
                if is_partial && self.io.rng.bool() {
                    continue;
                }
                for (from, to) in
                    outward.then_some((inside, outside)).into_iter().chain(inward.then_some((outside, inside)))
                {
                    trace!(self, "  n{from} cannot reach n{to}");
                    let link = self.link(from, to);
                    let end = if fault == Fault::Stall { &mut link.stalled_until } else { &mut link.cut_until };
                    *end = until.max(*end);
                }
            }
        }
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
        let now = self.agenda.now;
        let clock = &mut self.machine(id).clock;
        *clock = Clock::new(now, clock.read(now) + jump, rate);
        self.wake_by(id, now);
    }

    /// Half of all restarts come at once, while the old process's packets are still on their way.
    fn crash(&mut self, id: NodeId) {
        self.io.tally.count(Count::Crashes);
        self.kill(id);
        let longest = if self.io.rng.bool() { self.scenario.latency } else { self.scenario.config.lease * 4 };
        let back = self.agenda.now + self.io.rng.scaled(longest, 4);
        self.agenda.plan(back, Event::Start(id));
    }

    fn reboot(&mut self, id: NodeId) {
        self.io.tally.count(Count::Reboots);
        self.crash(id);
        self.machines[id.0 as usize].disk.lose_power(&mut self.io.rng);
        self.reset_clock(id);
    }

    pub(super) fn back_up(&mut self, id: NodeId) {
        if self.scenario.faults.iter().any(|&(fault, _)| fault == Fault::OldDisk) {
            let machine = self.machine(id);
            machine.backup = Some(machine.disk.back_up());
        }
    }

    /// Only a minority may have lost data and not have been proved since.
    fn may_lose_data(&self, id: NodeId) -> bool {
        let others =
            self.scenario.machines().filter(|&other| other != id && self.machines[other.0 as usize].is_suspect);
        2 * (others.count() as u32 + 1) < self.scenario.fewest_voters && !self.had_disaster
    }

    fn lose_data(&mut self, fault: Fault, id: NodeId) {
        trace!(self, "  n{id} loses data: {fault:?}");
        self.crash(id);
        let (machine, io) = (&mut self.machines[id.0 as usize], &mut self.io);
        (machine.is_suspect, machine.is_veteran) = (true, false);
        match (fault, &machine.backup) {
            (Fault::DamagedDisk, _) => {
                io.tally.count(Count::DamagedDisks);
                machine.disk.damage(&mut io.rng);
            }
            (Fault::OldDisk, Some(backup)) => {
                io.tally.count(Count::OldDisks);
                machine.disk.restore(backup.back_up());
            }
            _ => {
                io.tally.count(Count::EmptyDisks);
                machine.disk.restore(H::Disk::default());
            }
        }
    }

    /// Only one replaced machine is kept, and only while the voters stay the same. Two that came back, or one and a
    /// removed member, could make a majority with a laggard, and nothing within it could show that it was out of date.
    fn replace(&mut self, victim: NodeId) {
        let id = self.replaced.as_ref().map_or(victim, |&(id, _)| id);
        if !self.may_lose_data(id) || (self.has_returned && self.machines.iter().any(|machine| machine.is_suspect)) {
            return;
        }
        self.crash(id);
        let returning = self.replaced.take().map(|(_, disk)| disk);
        self.has_returned = returning.is_some();
        trace!(self, "  n{id} {}", if self.has_returned { "is the old machine again" } else { "is a new machine" });
        self.io.tally.count(if self.has_returned { Count::Returns } else { Count::EmptyDisks });
        let machine = self.machine(id);
        (machine.is_suspect, machine.is_veteran) = (true, false);
        let leaving = std::mem::replace(&mut machine.disk, returning.unwrap_or_default());
        self.replaced = (!self.has_returned).then_some((id, leaving));
        self.reset_clock(id);
    }

    fn change_members(&mut self, leader: NodeId, shard: usize) {
        let id = self.any_machine();
        let Some(roster) = self.replica(leader, shard).map(|replica| replica.roster()) else { return };
        let has_spare_voter = roster.voters().count() as u32 > self.scenario.fewest_voters;
        let change = match roster.member(id).map(|member| member.voter) {
            None => Change::Add(id),
            Some(false) if self.io.rng.percent(85) => Change::Promote(id),
            Some(true) if !has_spare_voter => return,
            Some(_) => Change::Remove(id),
        };
        let has_stray = self.has_returned && self.machines.iter().any(|machine| machine.is_suspect);
        // A paused leader would act on this later, when the count of voters may be another.
        if !has_stray && !self.had_disaster && !self.is_paused(leader) {
            self.replaced = None;
            self.feed(leader, Input::Change(shard, change));
        }
    }

    /// One disk at least is left to show that the group has served: without it, this would be a new group.
    fn disaster(&mut self, survivor: NodeId) {
        let is_steady = self.scenario.machines == self.scenario.founders
            && self.machines.iter().all(|machine| machine.is_veteran && !machine.is_suspect);
        if !is_steady || self.had_disaster || self.scenario.founders == 1 {
            return;
        }
        self.had_disaster = true;
        self.io.tally.count(Count::Disasters);
        let mut victims: Vec<NodeId> = self.scenario.machines().filter(|&id| id != survivor).collect();
        if victims.len() > 2 && self.io.rng.bool() {
            victims.remove(self.io.rng.u32(..victims.len() as u32) as usize);
        }
        for id in victims {
            let fault = self.io.rng.pick(&[Fault::EmptyDisk, Fault::DamagedDisk]);
            self.lose_data(fault, id);
        }
    }
}
