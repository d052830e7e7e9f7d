//! Takes a node's censuses, keeps its counts for new receipts up to date, and gives other nodes the tallies for theirs.
//!
//! Two leaders need not reach each other. But a leader that serves reaches its followers. So if a leader does not answer,
//! its shard's other replicas are asked in turn, and pass the question on.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ed_raft::{NodeId, Time};
use edkv_wire::Receipt;

use super::censuses::Audience;
use super::relatives::Relatives;
use super::{Census, Censuses, Counts, Family, Tally};
use crate::errand::{Answer, Errand, Letter, TIMEOUT};
use crate::rebalance::Host;
use crate::replica::{DurabilityQuery, Wait};
use crate::standby::Proof;

/// How often an inquiry looks at a barrier of this node's.
const BARRIER_POLL: Duration = Duration::from_millis(1);
/// How often any other inquiry looks for a new leader.
const LEADER_POLL: Duration = Duration::from_millis(5);
/// How long a node has to answer before the next one is asked too.
const ASK_NEXT_AFTER: Duration = Duration::from_millis(50);

/// The censuses and the tallies that are under way on one node. None lasts longer than [`TIMEOUT`].
#[derive(Default)]
pub struct CensusTaker {
    rounds: BTreeMap<Family, Round>,
    /// By the number of their letters. It is random, so that an answer to an earlier process fits none of them.
    inquiries: BTreeMap<u64, Inquiry>,
    letters: Vec<(NodeId, Letter)>,
    relatives: Relatives,
    /// By shard, the inquiry that is under way for new receipts.
    recounts: BTreeMap<u32, u64>,
}

/// One census.
struct Round {
    audience: Audience,
    members: BTreeSet<u32>,
    /// The inquiries of the members that have not answered.
    open: BTreeSet<u64>,
    counts: Counts,
    ends_at: Time,
}

/// The getting of one shard's tally.
struct Inquiry {
    since: Receipt,
    asker: Asker,
    /// The barrier, if this node leads the shard.
    wait: Wait,
    /// The leader that was last known.
    leader: Option<NodeId>,
    letters_sent: usize,
    ask_next_at: Time,
    look_at: Time,
    ends_at: Time,
    answer: Option<Answer>,
}

#[derive(Clone, Copy)]
enum Asker {
    Census(Family),
    /// The counts for new receipts.
    Recount(Family),
    /// Another node, and the number of its letter.
    Peer(NodeId, u64),
}

impl CensusTaker {
    /// Takes another node's [`Errand::Tally`].
    pub fn hear_errand(&mut self, host: &impl Host, (from, number): (NodeId, u64), since: Receipt) {
        let inquiry = Inquiry::new(since, Asker::Peer(from, number), host.now().time + TIMEOUT);
        self.inquiries.insert(host.entropy(), inquiry);
    }

    /// Takes the answer to a letter of its own.
    pub fn hear_tally(&mut self, number: u64, tally: Tally) {
        if let Some(inquiry) = self.inquiries.get_mut(&number) {
            (inquiry.answer, inquiry.look_at) = (Some(Answer::Tally(tally)), Time::ZERO);
        }
    }

    /// Returns the letters to send, and when to call again. Also call after each change of the placement or of a leader.
    pub fn poll(&mut self, host: &impl Host, censuses: &Censuses) -> (Vec<(NodeId, Letter)>, Time) {
        let now = host.now().time;
        // An answer that is under way may be a forgotten shard's. The queries that are woken join a new census.
        if censuses.enter(host.placement().cluster_id) {
            *self = Self::default();
        }
        self.relatives.take_news(host).into_iter().for_each(|(shard, kin)| self.recount(host, kin, shard));
        loop {
            for (family, audience) in censuses.begin(|family| self.rounds.contains_key(&family)) {
                let (members, open, counts) = Default::default();
                self.rounds.insert(family, Round { audience, members, open, counts, ends_at: now + TIMEOUT });
                self.ask_members(host, family, family.first_members(&host.placement()));
            }
            let due = self.inquiries.iter_mut().filter(|(_, inquiry)| inquiry.look_at <= now);
            let ended = due.filter_map(|(&number, it)| Some((number, it.look(host, number, &mut self.letters)?)));
            let ended = Vec::from_iter(ended);
            if ended.is_empty() {
                break;
            }
            ended.into_iter().for_each(|(number, answer)| self.conclude(host, censuses, number, answer));
        }
        let deadlines = self.rounds.values_mut().map(|round| round.audience.wake_late(now));
        let looks = self.inquiries.values().map(|inquiry| inquiry.look_at);
        (std::mem::take(&mut self.letters), deadlines.chain(looks).fold(censuses.wake_late(now), Time::min))
    }

    fn ask_members(&mut self, host: &impl Host, family: Family, members: Vec<Receipt>) {
        let Some(round) = self.rounds.get_mut(&family) else { return };
        for since in members.into_iter().filter(|since| round.members.insert(since.shard)) {
            let number = host.entropy();
            round.open.insert(number);
            self.inquiries.insert(number, Inquiry::new(since, Asker::Census(family), round.ends_at));
        }
    }

    /// An answer that is under way may be the last leader's, so the new inquiry replaces the old.
    fn recount(&mut self, host: &impl Host, kin: Family, shard: u32) {
        let (number, ends_at) = (host.entropy(), host.now().time + TIMEOUT);
        self.recounts.insert(shard, number).and_then(|old| self.inquiries.remove(&old));
        self.inquiries.insert(number, Inquiry::new(Tally::from_birth(shard), Asker::Recount(kin), ends_at));
    }

    fn conclude(&mut self, host: &impl Host, censuses: &Censuses, number: u64, answer: Answer) {
        let Some(Inquiry { since, asker, .. }) = self.inquiries.remove(&number) else { return };
        let (family, cuts, children) = match (asker, answer) {
            (Asker::Peer(node, number), answer) => return self.letters.push((node, Letter::Answer(number, answer))),
            (Asker::Recount(kin), answer) => {
                self.recounts.remove(&since.shard);
                return match answer {
                    Answer::Tally(Tally::Counted(cuts, _)) => censuses.note(kin, since.shard, cuts),
                    _ if self.relatives.has(since.shard) => self.recount(host, kin, since.shard),
                    _ => {}
                };
            }
            (Asker::Census(family), Answer::Tally(Tally::Counted(cuts, children))) => (family, cuts, children),
            (Asker::Census(family), Answer::Tally(Tally::Unknown)) => {
                return self.end_round(family).into_iter().for_each(|it| it.audience.end(Census::Disowned));
            }
            (Asker::Census(family), _) => return drop(self.end_round(family)),
        };
        censuses.note(family, since.shard, cuts);
        self.ask_members(host, family, children);
        let Some(round) = self.rounds.get_mut(&family) else { return };
        round.counts.set(since.shard, cuts);
        round.open.remove(&number);
        if round.open.is_empty()
            && let Some(round) = self.end_round(family)
        {
            round.audience.end(Census::Counted(round.counts));
        }
    }

    fn end_round(&mut self, family: Family) -> Option<Round> {
        let round = self.rounds.remove(&family)?;
        round.open.iter().for_each(|number| drop(self.inquiries.remove(number)));
        Some(round)
    }
}

impl Inquiry {
    fn new(since: Receipt, asker: Asker, ends_at: Time) -> Self {
        // New receipts confirm nothing.
        let proof = if matches!(asker, Asker::Recount(_)) { Proof::Region } else { Proof::Reign };
        let (wait, ask_next_at, look_at) =
            (Wait::with_proof(DurabilityQuery::Sync(None), proof), Time::ZERO, Time::ZERO);
        Self { since, asker, wait, leader: None, letters_sent: 0, ask_next_at, look_at, ends_at, answer: None }
    }

    /// Returns the answer, once there is one.
    fn look(&mut self, host: &impl Host, number: u64, letters: &mut Vec<(NodeId, Letter)>) -> Option<Answer> {
        let (now, since) = (host.now(), self.since);
        if self.answer.is_some() || now.time >= self.ends_at {
            return self.answer.take().or(Some(Answer::Failed));
        }
        let here = host.with_shard(since.shard, |shard| match shard.ask(now, &mut self.wait) {
            Ok(passed) => Ok(passed.map(|_| Answer::Tally(Tally::of(shard, since)))),
            Err(_) => Err(shard.replica().leader()),
        });
        let followed = match here.unwrap_or(Err(None)) {
            Ok(answer) => {
                self.look_at = now.time + BARRIER_POLL;
                return answer;
            }
            Err(leader) => leader,
        };
        self.look_at = now.time + LEADER_POLL;
        let next = match self.asker {
            Asker::Census(_) | Asker::Recount(_) => self.next_to_ask(host, followed, now.time),
            // Each replica follows the leader of a later term than that in which it has led, so no letter goes round.
            Asker::Peer(..) if followed.is_some() => followed.filter(|&it| self.leader.replace(it) != Some(it)),
            Asker::Peer(..) => return Some(Answer::Failed),
        };
        let letter = Letter::Errand(number, since.shard, Errand::Tally(since));
        letters.extend(next.filter(|&node| node != host.id()).zip(Some(letter)));
        None
    }

    /// A leader that is news, or else the next of the shard's replicas, if the last one has had its time.
    fn next_to_ask(&mut self, host: &impl Host, followed: Option<NodeId>, now: Time) -> Option<NodeId> {
        let shard = self.since.shard;
        let leader = followed.or_else(|| Some(host.leaders().of(shard)?.leader));
        let next = leader.filter(|&it| self.leader.replace(it) != Some(it)).or_else(|| {
            let placement = host.placement();
            let is_due = now >= self.ask_next_at && placement.slots.shards().contains(&shard);
            let mut holders = Vec::from_iter(is_due.then(|| placement.holders(shard))?.map(|it| NodeId(it.number)));
            holders.retain(|&it| it != host.id());
            holders.sort_by_key(|&it| Some(it) != leader);
            holders.get(self.letters_sent.checked_rem(holders.len())?).copied()
        })?;
        (self.letters_sent, self.ask_next_at) = (self.letters_sent + 1, now + ASK_NEXT_AFTER);
        Some(next)
    }
}
