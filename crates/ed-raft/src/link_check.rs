//! Link checks: a replica leads only after its host's links have carried one large message to a majority.
//!
//! A follower sends only small responses, which pass a path whose MTU is wrong. As a leader it would accept a large write,
//! and lose it. So links are checked:
//!
//! - after a start, and when a leader is about to hand over;
//! - in a *trial*, before the replica takes the place of a leader that is dead, silent or stalled.
//!
//! A check passes or fails, and measures no speed. All of a host's groups share one check of each link. Checks affect only
//! the choice of leader, never safety.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::raft_core::RaftCore;
use crate::{Body, Config, ENTRY_WEIGHT, NodeId, Release, Run, Time};

/// A check is this fraction of a batch: 32 KiB by default.
const CHECKS_IN_A_BATCH: u64 = 8;
/// The pause between attempts doubles, up to this many leases. A narrow link may still be carrying the last.
const LONGEST_PAUSE_IN_LEASES: u32 = 20;
/// The same in a trial. A leader may doubt a pass for eight leases more, and writes must resume within fifteen.
const LONGEST_PAUSE_IN_A_TRIAL: u32 = 6;
/// A host that is leaving checks its links once the leader has been silent for this many leases.
const LEASES_TO_PUT_OFF_CHECKS: u32 = 2;
/// After a death notice, a held campaign looks for a pass at most this often.
const LOOKS_IN_A_STAGGER: u32 = 16;

fn check_bytes(config: &Config) -> u64 {
    (config.batch_bytes / CHECKS_IN_A_BATCH).max(ENTRY_WEIGHT)
}

/// The latest check of the link to each peer. A host keeps one of these for all its groups, and lends it to
/// [`Hints::check_links`](crate::Hints::check_links).
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct LinkChecks {
    checks: BTreeMap<NodeId, Check>,
    /// The largest message that one of the host's leaders could not get through, and when that last was so.
    stuck: (u64, Time),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Check {
    passed_at: Option<Time>,
    /// The largest size that has lately passed, and when it did.
    largest: (u64, Time),
    sent_at: Time,
    pause: Duration,
}

/// One replica's part of the checks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Checker {
    /// When each peer's acknowledgement arrived, and for how many bytes, until the host's [`LinkChecks`] know.
    acks: BTreeMap<NodeId, (Time, u64)>,
    has_news: bool,
    /// Whether the links have passed since `checks_since`.
    is_checked: bool,
    checks_since: Time,
    /// A leader that waits for a new check in order to hand over, and the time in its request.
    request: Option<(NodeId, Time)>,
    trial: Option<Trial>,
    /// The time to which a campaign was last put off for a check.
    held_campaign: Option<Time>,
    /// The size of a message that this leader cannot get through, until the host's [`LinkChecks`] know.
    own_stuck_bytes: Option<u64>,
    /// The largest such size on the host, at that time.
    hosts_stuck_bytes: u64,
}

/// A check that leaves out the leader, whose own links are in doubt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Trial {
    leader: NodeId,
    /// When the leader's trouble began. An earlier pass may be from before a fault that all links share.
    since: Time,
    /// The replica waits no longer for a pass. A group whose links are all faulty is better off with some leader.
    until: Time,
    /// The size of a message that the leader cannot get through. The path may drop it, and pass a smaller check.
    bytes: u64,
    /// When the links last began to be checked, and (below) from when their pass counts for a campaign.
    began: Time,
    trusted_at: Option<Time>,
    owes_answer: bool,
}

impl Trial {
    /// A fault that all links share may end a little sooner here than at the leader. So a pass that took over a lease
    /// must stand for as much longer.
    fn note_result(&mut self, now: Time, has_passed: bool, config: &Config) {
        if has_passed {
            let doubt = (now - self.began).saturating_sub(config.lease).min(config.batch_limit());
            self.trusted_at.get_or_insert(now + doubt);
        } else if self.trusted_at.take().is_some() {
            self.began = now;
        }
    }

    fn has_passed(self, now: Time) -> bool {
        self.trusted_at.is_some_and(|at| now >= at)
    }
}

impl Checker {
    pub(crate) fn on_ack(&mut self, now: Time, from: NodeId, bytes: u64, config: &Config) {
        if bytes >= check_bytes(config) {
            self.acks.insert(from, (now, bytes));
            self.has_news = true;
        }
    }

    /// Has the next review look at the check, unless that has passed.
    pub(crate) fn want_check(&mut self) {
        self.has_news |= !self.is_checked || self.request.is_some();
    }

    /// A check from the last lease will do, so that the handovers of many groups share one.
    pub(crate) fn on_request(&mut self, now: Time, leader: NodeId, sent: Time, config: &Config) {
        if self.request.replace((leader, sent)).is_none() {
            self.checks_since = now.before(config.lease);
        }
        self.has_news = true;
    }

    /// Begins or prolongs a trial, which only a pass `since` then can end before `until`.
    pub(crate) fn try_links(&mut self, now: Time, leader: NodeId, since: Time, until: Time, config: &Config) {
        let since = since.max(now.before(config.grace_period()));
        let mut trial = Trial { leader, since, until, bytes: 0, began: now, trusted_at: None, owes_answer: false };
        if let Some(earlier) = self.trial(now).filter(|it| it.leader == leader) {
            trial = Trial { since: since.max(earlier.since), until: until.max(earlier.until), ..earlier };
        } else if let Some(failed) = self.trial.filter(|it| it.trusted_at.is_none() && since <= it.until) {
            trial.began = failed.began;
        }
        (self.trial, self.has_news) = (Some(trial), true);
    }

    /// Runs a trial for a stalled leader, and tells that leader of a pass.
    pub(crate) fn try_links_for(&mut self, now: Time, leader: NodeId, since: Time, bytes: u64, config: &Config) {
        self.try_links(now, leader, since, now + config.batch_limit(), config);
        self.trial.iter_mut().for_each(|trial| (trial.bytes, trial.owes_answer) = (bytes, true));
    }

    /// Notes that this leader cannot get a message of `bytes` through. Returns the size of the check that a follower must pass.
    /// A host's groups share their connections, so the message that blocks those may be another group's, and larger.
    pub(crate) fn note_stuck(&mut self, bytes: u64) -> u64 {
        (self.own_stuck_bytes, self.has_news) = (Some(bytes), true);
        bytes.max(self.hosts_stuck_bytes)
    }

    fn trial(&self, now: Time) -> Option<Trial> {
        self.trial.filter(|it| now < it.until)
    }

    /// Whether a trial is under way, and has passed.
    pub(crate) fn has_passed_trial(&self, now: Time) -> bool {
        self.trial(now).is_some_and(|it| it.has_passed(now))
    }

    /// Whether the campaign that is due `at` that time was held for a check that has now passed. True only once.
    pub(crate) fn frees_campaign(&mut self, now: Time, at: Time) -> bool {
        let has_passed = self.trial(now).map_or(self.is_checked, |it| it.has_passed(now));
        self.held_campaign.take_if(|_| has_passed) == Some(at)
    }

    pub(crate) fn is_checked(&self) -> bool {
        self.is_checked
    }

    pub(crate) fn has_news(&self) -> bool {
        self.has_news
    }
}

impl RaftCore {
    /// Begins a trial because the leader is dead or overdue. The second leaves time for a pass before the follower lease ends.
    pub(crate) fn doubt_leader(&mut self, now: Time) {
        let is_dead = self.hard.releases.latest() == Some(Release::for_death_notice(self.term()));
        let leader = self.awaited_leader().or(self.last_leader.filter(|_| is_dead && self.has_granted_in_this_term()));
        let Some(leader) = leader.filter(|_| self.log.membership().is_voter(self.id)) else { return };
        let until = self.leader_is_slow_until().max(self.follower_lease_end() + self.config.batch_limit());
        if now < until {
            self.checker.try_links(now, leader, self.inflow.heard_at.min(now), until, &self.config);
        }
    }

    /// Puts off a campaign that [awaits a check](Self::awaits_link_check).
    ///
    /// Only the group that sent the check hears of its pass, so the host's others must look again. After a death notice
    /// no follower waits for its turn, and clients wait for all of them. So they look often at first.
    pub(crate) fn hold_campaign(&mut self, now: Time) {
        self.campaign_after(now + self.config.stagger / 8);
        if let Some(trial) = self.checker.trial(now).filter(|_| self.is_freed_by_death_notice(now) && !self.is_aside) {
            let pause = ((now - trial.began) / 4).max(self.config.stagger / LOOKS_IN_A_STAGGER);
            self.campaign_at = self.campaign_at.min(now + pause);
        }
        self.checker.held_campaign = Some(self.campaign_at);
    }

    /// Whether the next campaign is one that is [held](Self::hold_campaign), and still looks often for its check's pass.
    pub(crate) fn looks_for_a_pass(&self, now: Time) -> bool {
        self.checker.held_campaign == Some(self.campaign_at)
            && self.is_freed_by_death_notice(now)
            && self.checker.trial(now).is_some_and(|trial| now - trial.began < self.config.stagger)
    }

    /// Whether to leave a `trial` to the others for now, since its checks would fill the links that this host's own leaders
    /// need in order to hand over. With three voters a trial is only one message, and this log may well be the longest.
    fn puts_off_checks(&self, now: Time, trial: Trial) -> bool {
        self.is_host_leaving
            && self.log.membership().voters().count() > 3
            && !self.is_freed_by_death_notice(now)
            && now - trial.since < self.config.lease * LEASES_TO_PUT_OFF_CHECKS
    }

    /// Whether to leave the election to others for now. After a leader that has ended its own term, any earlier pass will do.
    pub(crate) fn awaits_link_check(&mut self, now: Time) -> bool {
        self.doubt_leader(now);
        self.checker.has_news |= self.checker.trial(now).is_some();
        let is_new = self.last_leader.is_some() && now < self.follower_lease_end() + self.config.batch_limit();
        let is_unproven = self.checker.trial(now).map_or(is_new && !self.checker.is_checked, |it| !it.has_passed(now));
        self.checker.has_news |= is_unproven;
        is_unproven && !self.is_claimant() && !mutant::on("campaign-over-a-slow-leader")
    }
}

impl LinkChecks {
    /// Records the replica's news, sends the checks that are due, and answers a leader that waits for a pass.
    pub(crate) fn review(&mut self, core: &mut RaftCore, now: Time) {
        core.checker.has_news = false;
        if let Some(bytes) = core.checker.own_stuck_bytes.take() {
            // A message can block a connection for a while after its sender's term has ended.
            if bytes >= self.stuck.0 || now - self.stuck.1 >= core.config.grace_period() {
                self.stuck = (bytes, now);
            }
            core.checker.hosts_stuck_bytes = self.stuck.0;
        }
        for (peer, (arrived, bytes)) in std::mem::take(&mut core.checker.acks) {
            let check = self.checks.entry(peer).or_default();
            let is_outdated = bytes >= check.largest.0 || arrived - check.largest.1 >= core.config.lease * 2;
            let largest = if is_outdated { (bytes, arrived) } else { check.largest };
            *check = Check { passed_at: check.passed_at.max(Some(arrived)), largest, ..Check::default() };
        }
        if let Some(mut trial) = core.checker.trial(now) {
            let has_passed = self.check(core, now, trial.since, Some(trial));
            trial.note_result(now, has_passed, &core.config);
            if has_passed && std::mem::take(&mut trial.owes_answer) {
                core.send(trial.leader, Body::ChallengeMet);
            }
            core.checker.trial = Some(trial);
        }
        let Checker { is_checked, checks_since, request, .. } = core.checker;
        if !is_checked || request.is_some() {
            // The last pass stands only while the new check may be on its way.
            let has_passed = self.check(core, now, checks_since, None);
            core.checker.is_checked = has_passed || (is_checked && now - checks_since < core.config.queue_timeout());
            if let Some((leader, sent)) = core.checker.request.take_if(|_| has_passed) {
                core.send(leader, Body::LinkTestAck { sent, bytes: 0 });
            }
        }
    }

    /// Returns whether the links to a majority have passed `since` then. If not, sends the checks that are due.
    fn check(&mut self, core: &mut RaftCore, now: Time, since: Time, trial: Option<Trial>) -> bool {
        let (suspect, least) = (trial.map(|it| it.leader), check_bytes(&core.config));
        let bytes = trial.map_or(least, |it| it.bytes.max(least));
        let passed_at =
            |it: &Check| if bytes > least { (it.largest.0 >= bytes).then_some(it.largest.1) } else { it.passed_at };
        let has_passed = |id| id == core.id || self.checks.get(&id).and_then(passed_at) >= Some(since);
        let membership = core.log.membership();
        if membership.is_majority(|it| Some(it.id) != suspect && has_passed(it.id)) {
            return true;
        }
        if trial.is_some_and(|it| core.puts_off_checks(now, it)) {
            return false;
        }
        let peers = membership.voters().map(|it| it.id).filter(|&id| Some(id) != suspect && !has_passed(id));
        let lease = core.config.lease;
        for peer in Vec::from_iter(peers) {
            let check = self.checks.entry(peer).or_default();
            let longest = match suspect {
                // The last check failed for an earlier reason, such as a peer that was down.
                Some(_) if check.sent_at < since => 2,
                Some(_) => LONGEST_PAUSE_IN_A_TRIAL,
                None => LONGEST_PAUSE_IN_LEASES,
            };
            if now - check.sent_at >= check.pause.min(lease * longest) {
                check.sent_at = now;
                check.pause = (check.pause * 2).clamp(lease * 2, lease * LONGEST_PAUSE_IN_LEASES);
                let zeros = vec![0; (bytes - ENTRY_WEIGHT) as usize];
                core.send(peer, Body::LinkTest { sent: now, entries: Run::of_write(core.term(), zeros).into() });
            }
        }
        false
    }
}
