//! Gray failures: the process runs and answers heartbeats, but the machine's disk, link or wall clock is faulty.

use std::time::Duration;

use ed_raft::{NodeId, Time};

use super::{World, trace};
use crate::Count;
use crate::hardware::{Bandwidth, Hardware, Rate};
use crate::host::Host;
use crate::rng::RngExt;

/// The time of day at which a run begins, in milliseconds. The value leaves room for clocks that are behind.
const START_OF_RUN_MS: u64 = 1_000_000_000;
/// The largest error of a wall clock.
const MAX_CLOCK_ERROR: Duration = Duration::from_secs(48 * 3600);

#[derive(Clone, Copy, Debug)]
pub(super) enum Defect {
    /// No flush completes.
    HungDisk,
    /// Each flush takes about this much longer.
    SlowFlushes(Duration),
    /// The disk writes only at this rate, in bytes.
    SlowWrites(Rate),
    NarrowLink(Bandwidth),
    /// No message that carries more than `largest` bytes leaves the machine, as on a path whose MTU is wrong.
    SmallPackets {
        largest: u64,
        /// Whether such messages also fail to reach the machine.
        is_both_ways: bool,
        /// Whether such a message blocks its connection, as under TCP. Otherwise the message is lost.
        blocks: bool,
    },
}

impl<H: Host> World<H> {
    /// A machine's current defect, and when the defect ends.
    pub(super) fn defect(&self, id: NodeId) -> Option<(Defect, Time)> {
        self.machines[id].defect.filter(|&(_, until)| self.event_queue.now < until)
    }

    pub(super) fn set_defect(&mut self, id: NodeId, defect: Defect, until: Time) {
        trace!(self, "  n{id} has {defect:?}");
        self.io.stats.count(match defect {
            Defect::HungDisk => Count::HungDisks,
            Defect::SlowFlushes(_) | Defect::SlowWrites(_) => Count::SlowDisks,
            Defect::NarrowLink(_) => Count::NarrowLinks,
            Defect::SmallPackets { .. } => Count::SmallPacketLinks,
        });
        self.machines[id].defect = Some((defect, until));
    }

    /// Draws a defect that makes a leader almost useless.
    pub(super) fn draw_severe_defect(&mut self, hardware: Hardware) -> Defect {
        let (lease, rng) = (self.scenario.config.lease, &mut self.io.rng);
        let largest = u64::from(hardware.largest_value);
        let crawl = Rate::of(largest, rng.scaled(lease * 64, 1));
        match rng.u32(..6) {
            0 => Defect::HungDisk,
            1 => Defect::SlowFlushes(rng.scaled(lease * 64, 3)),
            2 => Defect::SlowWrites(crawl),
            3 => Defect::NarrowLink(Bandwidth { bytes: crawl, ..hardware.link }),
            _ => {
                Defect::SmallPackets { largest: (largest / 2).min(1400), is_both_ways: rng.bool(), blocks: rng.bool() }
            }
        }
    }

    /// Draws a defect under which a group keeps making progress. The group commits something every few leases, but a
    /// full window takes up to about 16 leases to drain.
    pub(super) fn draw_slowness(&mut self, hardware: Hardware) -> Defect {
        let (lease, rng) = (self.scenario.config.lease, &mut self.io.rng);
        let (windows, drain) = (hardware.scaled(16 << 20) * self.scenario.shards as u64, rng.scaled(lease * 16, 2));
        let copies = u64::from(self.scenario.machines - 1).max(1);
        match rng.u32(..6) {
            0..3 => Defect::SlowFlushes(rng.scaled(lease * 2, 3)),
            3 => Defect::SlowWrites(Rate::of(windows, drain)),
            4 => Defect::NarrowLink(Bandwidth { bytes: Rate::of(windows * copies, drain), ..hardware.link }),
            _ => Defect::NarrowLink(Bandwidth { packets: Rate::of(256 * copies * 3, drain), ..hardware.link }),
        }
    }

    /// When a flush of `bytes` that begins now will end.
    pub(super) fn flush_ends(&mut self, id: NodeId, bytes: u64) -> Time {
        let writing = self.scenario.hardware.map_or(Duration::ZERO, |hardware| hardware.disk.time_for(bytes));
        let (now, usual) = (self.event_queue.now, self.disk_delay(id) + writing);
        let begins = match self.defect(id) {
            Some((Defect::HungDisk, until)) => until,
            Some((Defect::SlowFlushes(delay), until)) => until.min(now + (delay - self.io.rng.up_to(delay / 8))),
            Some((Defect::SlowWrites(rate), until)) => until.min(now + rate.time_for(bytes)),
            _ => now,
        };
        begins + usual
    }

    pub(super) fn disk_delay(&mut self, id: NodeId) -> Duration {
        match self.event_queue.now < self.machines[id].slow_until {
            true => self.io.rng.scaled(self.scenario.config.lease * 3, 3),
            false => self.io.rng.scaled(self.scenario.flush, 2),
        }
    }

    /// If the path refuses a message of this size: when the defect ends, and whether the message blocks its connection.
    pub(super) fn refuses(&self, from: NodeId, to: NodeId, bytes: u64) -> Option<(Time, bool)> {
        [from, to].into_iter().find_map(|id| match self.defect(id)? {
            (Defect::SmallPackets { largest, is_both_ways, blocks }, until) => {
                (bytes > largest && (id == from || is_both_ways)).then_some((until, blocks))
            }
            _ => None,
        })
    }

    /// Sets one of the wall clocks that may be wrong: ahead or behind by anything from a millisecond to days, or
    /// correct again.
    pub(super) fn set_a_wall_clock(&mut self) {
        let id = self.io.rng.pick(&self.scenario.wrong_wall_clocks);
        if self.scenario.has_clock_steps && self.machines[id].process.is_none() {
            return;
        }
        if self.scenario.has_clock_jumps && self.io.rng.percent(70) {
            return self.jump_clocks(id);
        }
        let halvings = if self.scenario.has_small_clock_errors { 26 } else { 14 };
        let error =
            self.io.rng.scaled(MAX_CLOCK_ERROR, halvings).as_millis() as i64 * self.io.rng.pick(&[1, 1, -1, -1, 0]);
        let error = if self.scenario.has_clock_steps { error.abs() } else { error };
        trace!(self, "  n{id}'s wall clock is set {error} ms ahead");
        self.io.stats.count(Count::WallClockJumps);
        self.machines[id].wall_clock_error_ms = error;
    }

    /// Moves a monotonic clock ahead, and mostly the wall clock with it, as a resume with a bad hardware clock does.
    fn jump_clocks(&mut self, id: NodeId) {
        let jump = self.io.rng.scaled(MAX_CLOCK_ERROR, 14);
        // Two errors must not add up to one that is too small for a round trip to reveal.
        let error_ms = self.machines[id].wall_clock_error_ms + jump.as_millis() as i64;
        let is_both = self.io.rng.percent(70) && error_ms.abs() > 5000;
        trace!(self, "  n{id}'s clock jumps {jump:.1?}{}", if is_both { ", with its wall clock" } else { "" });
        self.io.stats.count(Count::WallClockJumps);
        self.machines[id].clock.jump(jump);
        self.machines[id].wall_clock_error_ms += if is_both { jump.as_millis() as i64 } else { 0 };
        self.wake_by(id, self.event_queue.now);
    }

    /// Corrects the wall clock of a machine that is starting, if most machines would otherwise have started with clocks that
    /// are ahead. The promises let keys expire early then.
    pub(super) fn limit_starts_ahead(&mut self, id: NodeId) {
        if !self.scenario.has_clock_steps || self.machines[id].wall_clock_error_ms <= 0 {
            return;
        }
        let ahead = self.scenario.machines().filter(|&it| it == id || self.machines[it].has_started_ahead).count();
        if ahead as u32 > self.scenario.initial_voters / 2 {
            trace!(self, "  n{id}'s wall clock is corrected");
            self.machines[id].wall_clock_error_ms = 0;
        } else {
            self.machines[id].has_started_ahead = true;
        }
    }

    /// The true time of day, in milliseconds.
    pub(super) fn time_of_day(&self) -> u64 {
        START_OF_RUN_MS + self.event_queue.now.0 / 1_000_000
    }
}
