//! Trials: a recovered group is put under a steady load of large puts, and then exactly one event happens.
//!
//! Among random faults, any loss or outage could be legitimate. In a trial none is. So trials check that planned work
//! loses nothing, and how soon a shard serves while a fault *persists*.

use std::collections::BTreeMap;
use std::time::Duration;

use ed_raft::{Ending, NodeId, Receipt, Term, Time};

use super::defects::Defect;
use super::inputs::Input;
use super::uplink::HEADER_BYTES;
use super::{Event, Traced, World, trace};
use crate::Count;
use crate::check::{Rule, has_survived};
use crate::hardware::{Bandwidth, Hardware, Rate};
use crate::host::Host;
use crate::model::{FIRST_HASH, KEYS, Request, Step};
use crate::rng::RngExt;

/// With a healthy majority, a write must become durable within this many leases: 3 s by default.
const LONGEST_OUTAGE: u32 = 15;
/// The bound on unflushed data for each shard, in windows. It covers what a leader accepted before its disk fell
/// behind, what later leaders sent, and a snapshot.
const MOST_UNFLUSHED_WINDOWS: u64 = 4;
/// Entries take half of a link. With fewer small messages than this for each follower, a follower can hear nothing
/// for most of a lease, as in a partition. That is a known issue.
const LEAST_MESSAGES_A_LEASE: u64 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Trial {
    /// Leadership is transferred to another replica, once or twice.
    HandOver,
    /// Machines are stopped and restarted, one at a time.
    RollingRestart,
    /// All machines are stopped at about the same time.
    FullStop,
    /// A replica moves to another machine, as in a drain.
    Move,
    /// A minority, which nearly always includes the leader, gets a severe and lasting defect.
    SickLeader,
    /// Every machine becomes slow in the same way. Afterwards, every link gets the same severe defect.
    AllSlow,
    /// The leader is stopped with a tail that takes many leases to drain.
    SlowStop,
    /// The leader hands over with a long tail, and the successor is cut off during its election.
    LostSuccessor,
    /// The leader is stopped while it is cut off.
    CutStop,
    /// Every disk hangs.
    AllHung,
    /// The followers of a sleeping shard are cut off in turn, each for about a lease.
    ShortAbsences,
    /// Every link carries only a few small messages in a lease.
    AllNarrow,
}

/// The clients' load during a trial.
#[derive(Clone, Copy, Debug)]
pub(super) struct Load {
    /// The longest gap between bursts.
    gap: Duration,
    /// The most puts in a burst.
    burst: u32,
    /// Whether sizes vary down to a few bytes. Otherwise all are about the largest.
    is_mixed: bool,
}

impl<H: Host> World<H> {
    pub(super) fn run_trial(&mut self, trial: Trial) {
        let hardware = self.scenario.hardware.expect("a trial needs sizes and speeds");
        let (lease, shard) = (self.scenario.config.lease, self.any_shard());
        let Some(leader) = self.wait_for_calm(shard) else { return };
        let rng = &mut self.io.rng;
        let load = match trial {
            // These need a long tail.
            Trial::SlowStop | Trial::LostSuccessor => Load { gap: lease / 2, burst: 48, is_mixed: false },
            _ => Load { gap: rng.scaled(lease / 2, 2), burst: rng.pick(&[1, 4, 16]), is_mixed: rng.percent(30) },
        };
        trace!(self, "TRIAL {trial:?} of shard {shard}, under {load:?}");
        self.load = Some(load);
        self.on_load();
        let warm_up = self.io.rng.up_to(lease * 2);
        self.run_for(warm_up);
        match trial {
            Trial::SickLeader => self.try_sick_leader(shard, leader, hardware),
            Trial::SlowStop => self.try_slow_stop(shard, leader, hardware),
            Trial::LostSuccessor => self.try_lost_successor(shard, leader, hardware),
            Trial::CutStop => self.try_cut_stop(shard, leader),
            Trial::AllHung => self.try_all_hung(shard),
            Trial::ShortAbsences => self.try_short_absences(shard),
            Trial::AllNarrow => {
                let messages = self.io.rng.u64(LEAST_MESSAGES_A_LEASE..=16);
                let link = self.link_for_messages(messages, hardware);
                self.try_shared_defect(shard, Defect::NarrowLink(link), 0);
            }
            Trial::AllSlow => {
                self.try_all_slow(shard, hardware);
                self.try_all_links_faulty(shard, hardware, load);
            }
            _ if self.io.rng.percent(25) => self.try_planned_work_with_sick_followers(trial, shard, leader, hardware),
            _ => self.try_planned_work(trial, shard, hardware),
        }
    }

    /// Waits until every shard has recovered and is led from its home. Returns the leader of `shard`.
    fn wait_for_calm(&mut self, shard: usize) -> Option<NodeId> {
        for shard in 0..self.scenario.shards {
            self.require_progress(shard, "go home", |world| world.has_recovered(shard) && world.is_at_home(shard));
        }
        self.any_leader(shard).filter(|_| !self.violations.has(Rule::Progress))
    }

    /// Sends a burst of puts to each shard, and schedules the next burst.
    pub(super) fn on_load(&mut self) {
        let Some((load, hardware)) = self.load.zip(self.scenario.hardware) else { return };
        for shard in 0..self.scenario.shards {
            let Some(id) = self.any_leader(shard) else { continue };
            for _ in 0..self.io.rng.u32(1..=load.burst) {
                let (rng, largest) = (&mut self.io.rng, hardware.largest_value);
                let is_any_size = load.is_mixed && rng.bool();
                let bytes = if is_any_size { hardware.draw_value_size(rng) } else { rng.u32(largest / 2..=largest) };
                let step = Step::SetLarge(rng.u8(FIRST_HASH..KEYS), rng.i64(1..1_000_000), bytes);
                self.feed(id, Input::Request(shard, Request::Run(vec![step])));
            }
        }
        let next = self.event_queue.now + self.io.rng.up_to(load.gap);
        self.event_queue.plan(next, Event::Load);
    }

    /// Ends the load and the defects, and waits for every shard to recover.
    pub(super) fn end_trial(&mut self) {
        trace!(self, "END OF TRIAL");
        self.load = None;
        let most = self.scenario.config.window.bytes * self.scenario.shards as u64 * MOST_UNFLUSHED_WINDOWS;
        for id in self.scenario.machines() {
            let bytes = self.machines[id].process.as_ref().map_or(0, |process| process.host.unflushed_bytes());
            self.violations
                .require(bytes <= most, Rule::Backlog, || format!("n{id} has {bytes} bytes to flush, of {most}"));
            self.machines[id].defect = None;
            self.start(id);
        }
        for shard in 0..self.scenario.shards {
            self.require_progress(shard, "recover from the trial", |world| world.has_recovered(shard));
        }
    }

    /// Some or all machines are slow, but none has failed. So no put may be lost, and no epoch may end cut.
    fn try_planned_work(&mut self, trial: Trial, shard: usize, hardware: Hardware) {
        self.io.stats.count(Count::PlannedTrials);
        let answers_before: Vec<usize> = self.shards.iter().map(|record| record.answers.len()).collect();
        let epochs_before: Vec<Term> = self.shards.iter().map(|record| record.invariants.durable().epoch()).collect();
        let (defect, share) = (self.draw_slowness(hardware), self.io.rng.pick(&[0, 50, 100, 100]));
        for id in self.scenario.machines() {
            if self.io.rng.percent(share) {
                self.set_defect(id, defect, Time::NEVER);
            }
        }
        for _ in 0..if trial == Trial::FullStop { 1 } else { self.io.rng.u32(1..=2) } {
            let pause = self.io.rng.scaled(self.scenario.config.lease * 4, 4);
            self.run_for(pause);
            let (leader, voters) = (self.any_leader(shard).filter(|_| self.io.rng.percent(80)), self.voters(shard));
            let chosen = leader.unwrap_or(self.io.rng.pick(&voters));
            self.do_planned_work(trial, shard, chosen);
        }
        self.end_trial();
        for (shard, skip) in answers_before.into_iter().enumerate() {
            let lost = self.lost_puts(shard, skip).collect();
            self.require_none_lost(trial, shard, defect, lost);
            let mut epochs = self.shards[shard].invariants.durable().epochs().iter();
            let cut = epochs.find(|epoch| epoch.term >= epochs_before[shard] && epoch.ending == Some(Ending::Cut));
            self.violations.require(cut.is_none(), Rule::Planned, || {
                format!("{trial:?} with {defect:?} cut an epoch of shard {shard}: {cut:?}")
            });
        }
    }

    /// The leader and a majority are healthy, so all that leader's puts must survive. Later epochs are not checked:
    /// once the leader has stopped, or a degraded machine leads, there may be no healthy majority.
    fn try_planned_work_with_sick_followers(&mut self, trial: Trial, shard: usize, leader: NodeId, hardware: Hardware) {
        self.io.stats.count(Count::PlannedTrials);
        let (epoch, skip) = (self.latest_term(shard), self.shards[shard].answers.len());
        let (defect, lease) = (self.draw_severe_defect(hardware), self.scenario.config.lease);
        let until = self.event_queue.now + lease * 40;
        self.draw_minority(shard, leader, false).into_iter().for_each(|id| self.set_defect(id, defect, until));
        let pause = self.io.rng.scaled(lease * 4, 6);
        self.run_for(pause);
        self.do_planned_work(trial, shard, leader);
        self.end_trial();
        let lost = self.lost_puts(shard, skip).filter(|receipt| receipt.epoch == epoch).collect();
        self.require_none_lost(trial, shard, defect, lost);
    }

    pub(super) fn require_none_lost(&mut self, trial: Trial, shard: usize, defect: Defect, lost: Vec<Receipt>) {
        self.violations.require(lost.is_empty(), Rule::Planned, || {
            format!("{trial:?} with {defect:?} lost {} puts of shard {shard}, from {}", lost.len(), Traced(&lost[0]))
        });
    }

    /// `chosen` is the machine to stop, or to transfer leadership from.
    fn do_planned_work(&mut self, trial: Trial, shard: usize, chosen: NodeId) {
        let (lease, voters) = (self.scenario.config.lease, self.voters(shard));
        let successor = self.io.rng.pick(&voters);
        match trial {
            Trial::HandOver if self.scenario.moves => self.set_home(shard, successor),
            Trial::HandOver => self.feed(chosen, Input::HandOver(shard, successor)),
            Trial::Move => self.begin_move(shard),
            Trial::RollingRestart => self.stop_and_start(shard, &[chosen]),
            _ => {
                let mut all: Vec<NodeId> = self.scenario.machines().collect();
                self.io.rng.shuffle(&mut all);
                self.stop_and_start(shard, &all);
            }
        }
        let rest = self.io.rng.scaled(lease * 24, 1);
        self.run_for(rest);
    }

    /// Sends each of `machines` a `SIGTERM`, and starts them again once all have exited.
    fn stop_and_start(&mut self, shard: usize, machines: &[NodeId]) {
        let gap = self.io.rng.scaled(self.scenario.config.lease * 2, 8);
        for &id in machines {
            self.terminate(id, false);
            let pause = self.io.rng.up_to(gap);
            self.run_for(pause);
        }
        self.require_progress(shard, "let its machines stop", |world| {
            machines.iter().all(|&id| !world.is_stopping(id))
        });
        machines.iter().for_each(|&id| self.start(id));
    }

    /// A majority is healthy. So writes must keep becoming durable, and a degraded machine that has lost leadership to
    /// a healthy one must not regain it. A leader whose link is only narrow must first finish its tail, and lose no put.
    fn try_sick_leader(&mut self, shard: usize, leader: NodeId, hardware: Hardware) {
        let is_leader_sick = self.io.rng.percent(85);
        let sick = self.draw_minority(shard, leader, is_leader_sick);
        if sick.is_empty() {
            return self.end_trial();
        }
        self.io.stats.count(Count::SickLeaderTrials);
        let (lease, term) = (self.scenario.config.lease, self.latest_term(shard));
        let until = self.event_queue.now + lease * LONGEST_OUTAGE + self.io.rng.scaled(lease * 128, 2);
        let defect = self.draw_severe_defect(hardware);
        sick.iter().for_each(|&id| self.set_defect(id, defect, until));
        let (skip, restarts) = (self.shards[shard].answers.len(), self.io.rng.percent(25));
        if restarts {
            // A restart does not cure the defect, but the process forgets what it had learnt about its own health.
            let at = self.event_queue.now + self.io.rng.up_to(until - self.event_queue.now);
            self.event_queue.plan(at, Event::Stop(sick[0]));
        }

        let narrow = if matches!(defect, Defect::NarrowLink(_)) { &sick[..] } else { &[] };
        let outage = self.longest_outage(shard, until, narrow);
        let least = self.link_for_messages(LEAST_MESSAGES_A_LEASE, hardware).bytes.amount_in(lease);
        let is_choked = matches!(defect, Defect::NarrowLink(link) if link.bytes.amount_in(lease) < least);
        let rule = if is_choked && self.scenario.shards > 1 { Rule::ChokedOutage } else { Rule::Outage };
        self.violations.require(outage <= lease * LONGEST_OUTAGE, rule, || {
            format!("with {defect:?} at {sick:?}, shard {shard} made no write durable for {outage:.1?}; the lease is {lease:?}")
        });
        let later = self.shards[shard].invariants.leaders_after(term);
        let leaders: Vec<NodeId> = [leader].into_iter().chain(later).collect();
        let (deposed, since) = leaders.split_at(leaders.iter().take_while(|id| sick.contains(id)).count());
        self.violations.require(!since.iter().any(|id| deposed.contains(id)), Rule::Flapping, || {
            format!("with {defect:?} at {sick:?}, shard {shard} was led by {leaders:?} in turn")
        });
        self.end_trial();
        if matches!(defect, Defect::NarrowLink(_)) && !is_choked && !restarts {
            let lost = self.lost_puts(shard, skip).count();
            self.violations.require(lost == 0, Rule::NeedlessElection, || {
                format!("with {defect:?} at {sick:?}, shard {shard} lost {lost} puts")
            });
        }
    }

    /// Every replica is equally slow, so there must be no election.
    fn try_all_slow(&mut self, shard: usize, hardware: Hardware) {
        self.io.stats.count(Count::AllSlowTrials);
        let terms: Vec<Term> = (0..self.scenario.shards).map(|shard| self.latest_term(shard)).collect();
        let until = self.event_queue.now + self.scenario.config.lease * 40;
        let defect = self.draw_slowness(hardware);
        self.scenario.machines().for_each(|id| self.set_defect(id, defect, until));
        self.longest_outage(shard, until, &[]);
        for (shard, term) in terms.into_iter().enumerate() {
            let latest = self.latest_term(shard);
            self.violations.require(latest == term, Rule::NeedlessElection, || {
                format!("with {defect:?} everywhere, shard {shard} went from term {term} to {latest}")
            });
        }
        self.end_trial();
    }

    /// Every link crawls, or passes only small messages. No other leader would do better, so no put may be lost.
    fn try_all_links_faulty(&mut self, shard: usize, hardware: Hardware, load: Load) {
        let defect = self.draw_severe_defect(hardware);
        let (lease, least) = (self.scenario.config.lease, self.link_for_messages(LEAST_MESSAGES_A_LEASE, hardware));
        let defect = match defect {
            Defect::NarrowLink(link) if link.bytes.amount_in(lease) < least.bytes.amount_in(lease) => {
                Defect::NarrowLink(least)
            }
            Defect::NarrowLink(_) | Defect::SmallPackets { .. } => defect,
            _ => return,
        };
        if self.wait_for_calm(shard).is_none() {
            return;
        }
        let skip = self.shards[shard].answers.len();
        self.load = Some(load);
        self.event_queue.plan(self.event_queue.now, Event::Load);
        self.try_shared_defect(shard, defect, skip);
    }

    /// A link that carries so many small messages in a lease, for each follower of each shard.
    fn link_for_messages(&self, messages: u64, hardware: Hardware) -> Bandwidth {
        let followers = u64::from(self.scenario.machines - 1) * self.scenario.shards as u64;
        let bytes = Rate::of(hardware.scaled(HEADER_BYTES) * messages * followers, self.scenario.config.lease);
        Bandwidth { bytes, ..hardware.link }
    }

    /// Gives every machine the `defect`. No put may be lost, apart from the first `skip` answers.
    fn try_shared_defect(&mut self, shard: usize, defect: Defect, skip: usize) {
        let length = self.io.rng.scaled(self.scenario.config.lease * 40, 2);
        let until = self.event_queue.now + length;
        self.scenario.machines().for_each(|id| self.set_defect(id, defect, until));
        self.run_for(length);
        self.end_trial();
        let lost = self.lost_puts(shard, skip).count();
        self.violations.require(lost == 0, Rule::NeedlessElection, || {
            format!("with {defect:?} everywhere, shard {shard} lost {lost} puts")
        });
    }

    /// Runs until `until`. Returns the longest that a client would have waited for a put to be accepted and become
    /// durable. The wait for one tail of each leader on a `narrow` link does not count, up to the time that the link needs.
    fn longest_outage(&mut self, shard: usize, until: Time, narrow: &[NodeId]) -> Duration {
        let (mut since, mut skip, mut longest) =
            (self.event_queue.now, self.shards[shard].receipts.len(), Duration::ZERO);
        let mut tails = BTreeMap::new();
        while self.event_queue.now < until {
            let (now, limit) = (self.event_queue.now, self.scenario.config.lease * LONGEST_OUTAGE);
            for replica in narrow.iter().filter_map(|&id| self.replica(id, shard)).filter(|it| it.leading().is_some()) {
                let (end, commit) = (replica.log().last_shown(), replica.committed_meta().last().index);
                // The one tail is what the leader holds when its time is nearly up. A successor's time may be nearly up
                // before it has settled, and so before it can take any write.
                let key = (replica.term(), replica.committed_meta().epoch() == replica.term());
                if now - since >= limit * 3 / 4 && commit < end {
                    tails.entry(key).or_insert_with(|| (end, now + self.time_for_backlog(replica.id())));
                }
                if tails.get(&key).is_some_and(|&(end, due)| commit < end && now < due) {
                    since = now;
                }
            }
            self.run_for((self.scenario.config.lease / 4).min(until - self.event_queue.now));
            longest = longest.max(self.event_queue.now - since);
            let (receipts, durable) = (&self.shards[shard].receipts, self.shards[shard].invariants.durable());
            if receipts[skip..].iter().any(|&receipt| has_survived(durable, receipt)) {
                (since, skip) = (self.event_queue.now, receipts.len());
            }
        }
        longest
    }

    /// How long the narrow link of `id` may take to carry every entry that the machine holds. Entries have half of the link,
    /// and one that a follower has dropped is sent again.
    fn time_for_backlog(&self, id: NodeId) -> Duration {
        let Some((Defect::NarrowLink(link), _)) = self.defect(id) else { return Duration::ZERO };
        let bytes: u64 =
            (0..self.scenario.shards).filter_map(|it| self.replica(id, it)).map(|it| it.log().log_bytes()).sum();
        link.bytes.time_for(bytes * u64::from(self.scenario.machines - 1)) * 4
    }

    /// Draws a non-empty minority of the voters, with or without the leader. A group of one or two has no minority.
    fn draw_minority(&mut self, shard: usize, leader: NodeId, has_leader: bool) -> Vec<NodeId> {
        let mut voters = self.voters(shard);
        self.io.rng.shuffle(&mut voters);
        voters.sort_by_key(|&id| (id == leader) != has_leader);
        let most = (voters.len() as u32 - 1) / 2;
        voters.truncate(self.io.rng.u32(most.min(1)..=most) as usize);
        voters
    }

    fn voters(&self, shard: usize) -> Vec<NodeId> {
        self.shards[shard].invariants.durable().membership().voters().map(|member| member.id).collect()
    }

    pub(super) fn latest_term(&self, shard: usize) -> Term {
        let voters = self.voters(shard).into_iter();
        voters.filter_map(|id| Some(self.replica(id, shard)?.term())).max().unwrap_or_default()
    }
}
