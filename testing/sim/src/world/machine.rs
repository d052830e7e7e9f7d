//! One machine: its process, disk and clock. The process starts, pauses and dies here, and [`inputs`](super::inputs) feeds it.

use ed_raft::{Message, NodeId, Time};

use super::clock::{Clock, HONEST_RATES, TRUE_RATE};
use super::defects::Defect;
use super::disks::DataLoss;
use super::stops::Stop;
use super::uplink::Uplink;
use super::watch::Seen;
use super::{Moment, World, trace};
use crate::Count;
use crate::host::Host;
use crate::rng::RngExt;

pub(super) struct Machine<H: Host> {
    pub(super) process: Option<Process<H>>,
    /// Counts its processes, so that events meant for one never reach the next.
    pub(super) process_number: u32,
    pub(super) disk: H::Disk,
    /// A copy of its disk from some earlier time.
    pub(super) old_disk: Option<H::Disk>,
    pub(super) clock: Clock,
    /// How far its wall clock is ahead.
    pub(super) wall_clock_error_ms: i64,
    pub(super) uplink: Uplink<H::Packet>,
    /// What is wrong with it, and until when.
    pub(super) defect: Option<(Defect, Time)>,
    pub(super) last_heard: Option<NodeId>,
    /// Until then, its flushes are slow.
    pub(super) slow_until: Time,
    /// Until then, it does only its control work.
    pub(super) behind_until: Time,
    /// How it has lost data, if it has not been verified since.
    pub(super) loss: Option<DataLoss>,
}

pub(super) struct Process<H> {
    pub(super) host: H,
    pub(super) paused_until: Time,
    /// When it is next due to work.
    pub(super) wakes_at: Time,
    pub(super) is_flushing: bool,
    pub(super) stop: Option<Stop>,
    /// The time that it was given with the last input.
    pub(super) last_told: Time,
    /// Whether its monotonic clock has ever jumped, or run at a rate that the lease does not allow for.
    pub(super) has_had_wild_clock: bool,
    /// Each replica as it was after the last input.
    pub(super) seen: Vec<Seen>,
    /// Each replica's death notice, as it was when that last settled a term. A watchdog's copy may be as stale as this.
    pub(super) death_notices: Vec<Vec<Message>>,
}

impl<H: Host> Machine<H> {
    pub(super) fn new() -> Self {
        let (disk, slow_until, behind_until) = Default::default();
        Self {
            process: None,
            process_number: 0,
            disk,
            old_disk: None,
            last_heard: None,
            clock: Clock::new(Time::ZERO, Time::ZERO, TRUE_RATE),
            wall_clock_error_ms: 0,
            uplink: Uplink::new(),
            defect: None,
            slow_until,
            behind_until,
            loss: None,
        }
    }
}

impl<H: Host> World<H> {
    pub(super) fn start(&mut self, id: NodeId) {
        if self.machines[id].process.is_some() {
            return;
        }
        trace!(self, "n{id} starts");
        self.read_clock(id);
        let is_new = id.0 < self.scenario.initial_voters && self.machines[id].process_number == 0;
        let machine = &mut self.machines[id];
        machine.process_number += 1;
        machine.process = Some(Process {
            host: H::start(id, &self.scenario, is_new, &mut machine.disk, &mut self.io),
            paused_until: Time::ZERO,
            wakes_at: Time::NEVER,
            is_flushing: false,
            stop: None,
            last_told: Time::ZERO,
            has_had_wild_clock: machine.clock.is_wild(),
            seen: vec![Default::default(); self.scenario.shards],
            death_notices: vec![Vec::new(); self.scenario.shards],
        });
        if self.scenario.moves {
            (0..self.scenario.shards).for_each(|shard| self.set_target(id, shard, 0));
        }
        self.wake_by(id, self.event_queue.now);
        self.target_faults(id, Moment::Started);
    }

    pub(super) fn kill(&mut self, id: NodeId) {
        let machine = &mut self.machines[id];
        machine.uplink.clear();
        if let Some(process) = machine.process.take() {
            process.host.die(&mut machine.disk, &mut self.io.rng);
        }
    }

    /// Sends a process's death notices, as its watchdog would: soon, or after being held up itself.
    pub(super) fn send_death_notices(&mut self, id: NodeId) {
        let Some(process) = &self.machines[id].process else { return };
        let notices = process.death_notices.clone();
        let longest = if self.io.rng.percent(80) { self.scenario.latency } else { self.scenario.config.lease * 8 };
        let sent = self.event_queue.now + self.io.rng.scaled(longest, 4);
        for (shard, notice) in notices.into_iter().enumerate().filter(|(_, notice)| !notice.is_empty()) {
            self.io.stats.count(Count::DeathNotices);
            notice.into_iter().for_each(|message| self.send_apart(id, message.to, H::packet(shard, message), sent));
        }
    }

    /// A machine that boots has a clock with a new origin.
    pub(super) fn reset_clock(&mut self, id: NodeId) {
        let (origin, rate) = (Time(self.io.rng.u64(..1 << 34)), self.io.rng.pick(&HONEST_RATES));
        self.machines[id].clock = Clock::new(self.event_queue.now, origin, rate);
    }

    pub(super) fn read_clock(&mut self, id: NodeId) {
        self.io.now = self.clock_of(id);
        self.io.now_ms = self.time_of_day().saturating_add_signed(self.machines[id].wall_clock_error_ms);
        // Only a node reckons the time of day from its monotonic clock.
        if let Some(process) = self.machines[id].process.as_ref().filter(|it| H::IS_NODE && it.has_had_wild_clock) {
            for (shard, record) in self.shards.iter_mut().enumerate() {
                record.wild_terms.extend(process.host.replica(shard).leading());
            }
        }
    }

    /// What a machine's clock shows at this instant.
    pub(super) fn clock_of(&self, id: NodeId) -> Time {
        self.machines[id].clock.read(self.event_queue.now)
    }

    pub(super) fn pause(&mut self, id: NodeId, until: Time) {
        if let Some(process) = &mut self.machines[id].process {
            process.paused_until = process.paused_until.max(until);
            self.io.stats.count(Count::Pauses);
        }
    }
}
