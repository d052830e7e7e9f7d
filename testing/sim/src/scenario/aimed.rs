//! Scenarios that each aim at one narrow situation, which freely drawn seeds reach only once in thousands.

use std::time::Duration;

use fastrand::Rng;

use super::Scenario;
use crate::hardware::Hardware;
use crate::rng::RngExt;
use crate::world::{Fault, Moment, Trial};

impl Scenario {
    /// Reboots are planned during outages, and old disks are common. Nothing else writes a voter off.
    pub(crate) fn with_planned_reboots(mut self, seed: u64) -> Self {
        self = self.with_write_offs(seed);
        self.faults.push((Fault::PlannedReboot, 12));
        self.config.write_off_after = Some(self.config.lease * 1000);
        Self { fault_gap: self.fault_gap.max(self.config.lease * 6), length: self.config.lease * 100, ..self }
    }

    /// The operator has stated that no disk goes back in time, and machines often reboot.
    pub(crate) fn with_trusted_disks(mut self) -> Self {
        self.faults.extend([(Fault::Reboot, 4), (Fault::PowerCut, 1), (Fault::Isolate, 4), (Fault::EmptyDisk, 1)]);
        self.config.trusts_disks = true;
        Self { trial: None, ..self }
    }

    /// The operator takes that statement back, and copies from before then return.
    pub(crate) fn with_ended_trust(self) -> Self {
        use Fault::{Distrust, Isolate, OldDisk, PartialPartition, Reboot};
        let faults = vec![(Distrust, 6), (OldDisk, 9), (Isolate, 4), (PartialPartition, 1), (Reboot, 1)];
        let (machines, length) = (self.initial_voters, self.config.lease * 60);
        let scenario =
            Self { wrong_wall_clocks: Vec::new(), has_small_clock_errors: false, ..self.with_trusted_disks() };
        Self { faults, machines, fewest_voters: machines, moves: false, length, ..scenario }
    }

    /// No random faults, and each of the aimed trials in turn.
    pub(crate) fn for_aimed_trial(seed: u64) -> Self {
        use Trial::{AllHung, AllNarrow, CutStop, LostSuccessor, ShortAbsences, SlowStop};
        let rng = &mut Rng::with_seed(seed);
        let trial = [SlowStop, LostSuccessor, CutStop, AllHung, ShortAbsences, AllNarrow][(seed % 6) as usize];
        let voters = rng.pick(&[3, 5, 5]);
        let mut scenario = Self::draw_basics(rng, 1, true).with_only(voters, &[]);
        let hardware = Hardware::draw(rng, scenario.config.lease);
        scenario.set_trial(trial, true);
        scenario.scale_bounds(hardware);
        if trial == AllNarrow && hardware.scale > 1 && rng.bool() {
            // No write then counts as large, so the leader gives no warning of a queue.
            scenario.config.batch_bytes = u64::from(hardware.largest_value) * 32;
        }
        Self { hardware: Some(hardware), length: Duration::ZERO, ..scenario }
    }

    /// The last thing that a follower hears from a leader is often a late thread's message. Elections are so quick that
    /// they fit between the first pre-vote and the end of the old leader's lease.
    pub(crate) fn with_late_threads(mut self) -> Self {
        let lease = self.config.lease;
        self.config.stagger = lease / 16;
        Self {
            late_threads: 20,
            latency: self.latency.min(lease / 256),
            flush: self.flush.min(lease / 256),
            fault_gap: lease * 4,
            length: lease * 60,
            ..self.with_only(3, &[(Fault::Isolate, 1)])
        }
    }

    /// The power often fails while disks are full, before a later write could make up for one that found no room.
    pub(crate) fn with_full_disks(self) -> Self {
        let lease = self.config.lease;
        let faults = [(Fault::FullThenPowerCut, 1)];
        Self { fault_gap: lease * 16, length: lease * 60, ..self.with_only(3, &faults) }
    }

    /// Logs stay short, so that a flipped bit often lands in the last frame.
    pub(crate) fn with_damaged_disks(self) -> Self {
        let lease = self.config.lease;
        let faults = [(Fault::DamagingReboot, 1)];
        Self { fault_gap: lease * 2, request_gap: lease, length: lease * 60, ..self.with_only(3, &faults) }
    }

    /// One shard on fixed `voters`, with honest clocks, a network that loses nothing, and only `faults`.
    fn with_only(self, voters: u32, faults: &[(Fault, u32)]) -> Self {
        Self {
            faults: faults.to_vec(),
            targeted_faults: [0; Moment::COUNT],
            initial_voters: voters,
            fewest_voters: voters,
            machines: voters,
            shards: 1,
            moves: false,
            hardware: None,
            trial: None,
            wild_clocks: false,
            wrong_wall_clocks: Vec::new(),
            has_small_clock_errors: false,
            loss: 0,
            late_packets: 0,
            ..self
        }
    }
}
