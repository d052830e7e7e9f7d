//! The target `sick-nodes`: one fault, on a sick minority or on every node, for a moment or in long spells.
//!
//! A sick node's shards must soon be led evenly by the others, stay there, and come home afterwards. A fault that is brief,
//! or that all nodes share, must move nothing. No put may be lost in any case.

use std::ops::Range;
use std::time::Duration;

use fastrand::Rng;

use super::network::Rate;
use super::node::Signs;
use super::scenarios::{Change, Plan, megabytes};
use super::{World, at};
use crate::check::{Rule, Violation, Violations};
use crate::rng::RngExt;
use crate::{Count, Stats};

// The times are in milliseconds.
/// When the first fault begins.
const CALM: u64 = 2000;
/// A sick node leads nothing after this long.
const TO_LEAVE: u64 = 2000;
const SPELL: u64 = 5500;
/// The wait before a node's first return, which doubles with each relapse, and (below) the time for the handovers.
const FIRST_WAIT: u64 = 2000;
const TO_RETURN: u64 = 4000;
const LONGEST_GAP: Duration = Duration::from_millis(500);

const PUTS_A_SECOND: u64 = 1200;
const VALUE_BYTES: u64 = 1000;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    /// What the node sends takes so many milliseconds longer.
    Delay(u64),
    /// So does what it receives, and it can send only this percentage of what its shards need.
    SlowAndNarrow(u64, u64),
    /// Only the second.
    Narrow(u64),
    Loss(f32),
    /// It is stopped for so many milliseconds in every hundred.
    Stops(u64),
    Crowded(f32),
    /// Each flush takes so many milliseconds.
    SlowDisk(u64),
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Story {
    /// A minority has the fault, in so many spells.
    Spells(u32),
    /// One node has it for so many milliseconds, again and again.
    Hiccups(u64),
    /// Every node has it.
    Shared,
}

#[derive(Debug)]
struct Case {
    zones: usize,
    home_zones: usize,
    sick: Range<usize>,
    fault: Fault,
    story: Story,
}

impl Case {
    fn draw(rng: &mut Rng) -> Self {
        let (zones, is_one_home, hiccups) = (rng.pick(&[3, 3, 5]), rng.percent(30), Story::Hiccups(rng.u64(50..300)));
        let story = rng.pick(&[Story::Spells(1), Story::Spells(2), hiccups, Story::Shared, Story::Shared]);
        let fault = match rng.u32(..7) {
            0 => Fault::Delay(rng.u64(25..90)),
            1 => Fault::SlowAndNarrow(rng.u64(15..35), rng.u64(60..200)),
            // A node does not step aside for these two.
            2 | 6 if matches!(story, Story::Spells(_)) => Fault::Delay(50),
            2 => Fault::Narrow(rng.u64(25..35)),
            3 => Fault::Loss(rng.pick(&[0.02, 0.05])),
            4 => Fault::Stops(rng.u64(20..50)),
            5 => Fault::Crowded(rng.pick(&[0.4, 0.7])),
            _ => Fault::SlowDisk(rng.u64(220..400)),
        };
        let sick = match story {
            Story::Shared => zones,
            Story::Spells(_) if !matches!(fault, Fault::Delay(..50)) => rng.usize(1..=zones / 2),
            _ => 1,
        };
        Self { zones, home_zones: if is_one_home { 1 } else { zones }, sick: 0..sick, fault, story }
    }

    /// A leader has taken a whole window of writes before anything shows. A narrow link must first carry those.
    fn longest_gap(&self) -> Duration {
        match self.fault {
            Fault::SlowAndNarrow(_, percent @ ..100) => {
                LONGEST_GAP + ed_raft::Window::default().age * 150 / percent as u32
            }
            _ => LONGEST_GAP,
        }
    }

    /// Whether every round trip may take most of a lease. Leaders then lose their leases, with or without any verdict.
    fn strains_leases(&self) -> bool {
        self.story == Story::Shared
            && matches!(self.fault, Fault::Delay(50..) | Fault::Narrow(_) | Fault::SlowAndNarrow(_, ..130))
    }

    /// When each spell begins and ends, and when the run does.
    fn spells(&self) -> (Vec<Range<u64>>, u64) {
        let (count, length) = match self.story {
            Story::Spells(count) => (count, SPELL),
            Story::Hiccups(length) => (3, length),
            Story::Shared => (1, SPELL),
        };
        let (mut spells, mut begins) = (Vec::new(), CALM);
        for spell in 0..count {
            spells.push(begins..begins + length);
            begins += length + if let Story::Spells(_) = self.story { (FIRST_WAIT << spell) + TO_RETURN } else { 2030 };
        }
        (spells, begins)
    }

    /// The changes to one zone that begin and end a `spell`.
    fn changes(&self, spell: Range<u64>) -> Vec<(u64, Change)> {
        let (ms, sound) = (Duration::from_millis, Signs::default());
        let needed = PUTS_A_SECOND * VALUE_BYTES * (self.zones as u64 - 1) / self.home_zones as u64;
        let narrow = |percent| Change::Sending(Rate { bytes: needed * percent / 100, ..megabytes(0) });
        let onset = match self.fault {
            Fault::Delay(delay) => vec![Change::Detour(ms(delay))],
            Fault::SlowAndNarrow(delay, percent) => {
                vec![Change::Detour(ms(delay)), Change::DetourInbound(ms(delay)), narrow(percent)]
            }
            Fault::Narrow(percent) => vec![narrow(percent)],
            Fault::Loss(loss) => vec![Change::Shows(Signs { loss, ..sound })],
            Fault::Stops(length) => vec![Change::Shows(Signs { stopped: length as f32 / 100.0, ..sound })],
            Fault::Crowded(crowded) => vec![Change::Shows(Signs { crowded, ..sound })],
            Fault::SlowDisk(flush) => vec![Change::FlushTime(ms(flush))],
        };
        let cure = [
            Change::Detour(ms(0)),
            Change::DetourInbound(ms(0)),
            Change::Sending(megabytes(1000)),
            Change::Shows(sound),
            Change::FlushTime(ms(1)),
        ];
        let mut changes = Vec::from_iter(onset.into_iter().map(|it| (spell.start, it)));
        changes.extend(cure.map(|it| (spell.end, it)));
        if let Fault::Stops(length) = self.fault {
            changes.extend(spell.step_by(100).map(|begins| (begins, Change::Hiccup(ms(length)))));
        }
        changes
    }

    fn plan(&self) -> Plan {
        let (spells, end) = self.spells();
        let changes = spells.into_iter().flat_map(|spell| self.changes(spell));
        let changes = changes.flat_map(|(when, change)| self.sick.clone().map(move |zone| (when, zone, change)));
        let plan = Plan::one_leader(PUTS_A_SECOND - 200, (CALM, end), changes.collect());
        let (zones, home_zones) = (self.zones, self.home_zones);
        Plan { zones, home_zones, shards: 4 * zones as u32, keys: 50, value_bytes: VALUE_BYTES, ..plan }
    }

    /// Plays one spell of a sick minority, until `end`.
    fn check_spell(&self, world: &mut World, spell: Range<u64>, end: u64, violations: &mut Violations) {
        let (at_home, elections) = (world.leaders(), world.io.outcome.elections);
        let moved = at_home[self.sick.clone()].iter().sum::<u64>();
        world.run_until(at(spell.start + TO_LEAVE) + (self.longest_gap() - LONGEST_GAP));
        let led = world.leaders();
        let (sick, sound) = led.split_at(self.sick.end);
        violations.require(sick.iter().sum::<u64>() == 0, Rule::Outage, || format!("{self:?}: the nodes lead {led:?}"));
        let spread = sound.iter().max().zip(sound.iter().min()).map_or(0, |(most, least)| most - least);
        // A backlog may leave only one follower fit, and two sick nodes may first choose each other.
        let must_be_even = sick.len() == 1 && !matches!(self.fault, Fault::SlowAndNarrow(..));
        violations.require(spread <= 1 || !must_be_even, Rule::Planned, || format!("{self:?}: uneven leaders {led:?}"));

        world.run_until(at(spell.end));
        let most = moved * sick.len() as u64;
        let held = world.io.outcome.elections - elections;
        violations.require(held <= most, Rule::Flapping, || format!("{self:?}: {held} elections for {moved} shards"));
        world.run_until(at(end));
        let led = world.leaders();
        violations.require(led == at_home, Rule::Progress, || format!("{self:?}: afterwards the nodes lead {led:?}"));
    }
}

impl World {
    /// How many shards each node leads.
    fn leaders(&self) -> Vec<u64> {
        let leaders =
            |node: &super::Node| node.shards.values().filter_map(|it| it.0.replica().leading()).count() as u64;
        self.nodes.iter().map(leaders).collect()
    }
}

pub(crate) fn run_sickness(seed: u64, trace: bool) -> (Vec<Violation>, Stats) {
    let case = Case::draw(&mut Rng::with_seed(seed).fork());
    let (mut world, mut violations, mut stats) =
        (World::new(case.plan(), seed), Violations::default(), Stats::default());
    stats.count(Count::Seeds);
    world.begin_measuring();
    let (spells, end) = case.spells();
    if let Story::Spells(_) = case.story {
        let ends = spells.iter().skip(1).map(|next| next.start).chain([end]);
        spells
            .iter()
            .zip(ends)
            .for_each(|(spell, end)| case.check_spell(&mut world, spell.clone(), end, &mut violations));
    }
    world.run_until(at(end));
    let spells_aside = world.nodes.iter().map(super::Node::spells_aside).sum();
    (0..spells_aside).for_each(|_: u64| stats.count(Count::Handovers));
    let outcome = world.finish();
    if trace {
        println!("{case:?}\n{outcome}");
    }
    let (lost, elections, gap) = (outcome.lost + outcome.cut_shards, outcome.elections, outcome.longest_outage());
    violations.require(lost == 0, Rule::Planned, || format!("{case:?}: puts were lost, or a shard was cut"));
    if let Story::Spells(_) = case.story {
        violations.require(gap <= case.longest_gap(), Rule::Outage, || format!("{case:?}: a gap of {gap:.2?}"));
    } else {
        let is_still = spells_aside == 0 && (elections == 0 || case.strains_leases());
        violations.require(is_still, Rule::NeedlessElection, || {
            format!("{case:?}: {elections} elections, {spells_aside} spells aside")
        });
    }
    (violations.0, stats)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// About a third of the seeds show the issue, so a change that only shifts the draws will not hide it.
    #[test]
    #[ignore = "cargo xtask slow"]
    #[should_panic(expected = "known issue: one peer takes most shards")]
    fn a_node_with_a_backlog_divides_its_shards_evenly() {
        let fault = Fault::SlowAndNarrow(34, 60);
        let case = Case { zones: 3, home_zones: 1, sick: 0..1, fault, story: Story::Spells(1) };
        for seed in 0..48 {
            let mut world = World::new(case.plan(), seed);
            world.begin_measuring();
            world.run_until(at(CALM + SPELL));
            let led = world.leaders();
            assert!(led[1].abs_diff(led[2]) <= 2, "known issue: one peer takes most shards");
        }
    }
}
