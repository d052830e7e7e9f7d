//! Acks, by which a standby lets its source confirm under `durability remote`.
//!
//! An ack has the position that the standby's shard has committed, so no promotion loses what is before it. It also repeats the
//! last *round* that the source's leader has sent, once the standby's leader has passed a barrier since and still follows. So
//! when that round began, the standby's shard had not stopped for a promotion. No clock takes part.
//!
//! A leader sends rounds only while it lacks an ack, so idle shards sleep in both regions.

use std::collections::VecDeque;
use std::time::Duration;

use ed_raft::{Barrier, BarrierState, Replica, Time};
use edkv_wire::Receipt;
use edkv_wire::standby::RoleId;
use serde::{Deserialize, Serialize};

/// A standby that has not asked for this long counts as silent. Only the status says so.
const SILENCE: Duration = Duration::from_secs(2);
/// How many rounds may wait for their barriers. The source repeats any other.
const MOST_BARRIERS: usize = 8;

/// What a reply needs of the standby under `durability remote`, once its own region has it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Proof {
    /// Nothing, since the reply confirms nothing.
    Region,
    /// An ack of all that the reply shows.
    Copy,
    /// That, and that the standby still followed after the request had arrived. An old primary would otherwise go on
    /// confirming syncs, and writes that change nothing.
    Reign,
}

impl Proof {
    /// What a command needs that confirms what it `writes`, or only what it reads.
    #[inline(always)]
    pub fn of_command(writes: bool) -> Self {
        if writes { Self::Reign } else { Self::Copy }
    }
}

/// A leader's question whether its standby still follows. Of one replica's rounds, the greater began later.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Round {
    pub(crate) epoch: u64,
    number: u64,
}

/// The answer to a [`Round`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ack {
    /// The link by which the standby's shard follows.
    pub link: RoleId,
    /// The position that it has committed.
    pub position: Receipt,
    /// The round.
    pub round: Round,
    /// The version of the source's rule for durable keys that the standby has copied.
    pub rule_version: u64,
}

/// What a replica of the source has heard of its standby, and what its clients wait for.
#[derive(Default)]
pub(crate) struct Acks {
    /// The link that the node's placement names. All the acks are of that.
    link: Option<RoleId>,
    /// The greatest value of each field so far.
    heard: Option<Ack>,
    rounds_begun: u64,
    wanted_round: Round,
    /// An entry that a client waits for, with its leader's epoch.
    wanted_entry: (u64, u64),
    /// The term and the end of the log when the rule for durable keys last changed here. Any earlier write may be to such a key.
    pub(crate) rule_changed_at: (u64, u64),
    pub(crate) asked_at: Option<Time>,
    /// Where this replica's last answer brings the standby, if that was to the end of the committed log.
    pub(crate) answered_through: Option<edkv_store::relayed::Progress>,
}

impl Acks {
    pub(crate) fn link(&self) -> Option<RoleId> {
        self.link
    }

    /// Returns whether `link` is news.
    pub(crate) fn set_link(&mut self, link: Option<RoleId>) -> bool {
        let is_news = std::mem::replace(&mut self.link, link) != link;
        if is_news {
            (self.heard, self.asked_at) = (None, None);
        }
        is_news
    }

    /// The best ack of `history` so far.
    pub(crate) fn best(&self, history: Option<u64>) -> Option<Ack> {
        self.heard.filter(|ack| Some(ack.position.history) == history)
    }

    /// Takes an ack of the shard's present history. Returns whether it is the first that reaches its epoch.
    pub(crate) fn hear(&mut self, ack: Ack) -> bool {
        if Some(ack.link) != self.link {
            return false;
        }
        let earlier = self.best(Some(ack.position.history));
        let known = earlier.unwrap_or(ack);
        let position = if ack.position.index > known.position.index { ack.position } else { known.position };
        let (round, rule_version) = (ack.round.max(known.round), ack.rule_version.max(known.rule_version));
        self.heard = Some(Ack { position, round, rule_version, ..ack });
        earlier.is_none_or(|earlier| earlier.position.epoch < position.epoch)
    }

    /// The next round of the leader of `epoch`, which is then wanted.
    pub(crate) fn want_round(&mut self, epoch: u64) -> Round {
        self.wanted_round = Round { epoch, number: self.rounds_begun + 1 };
        self.wanted_round
    }

    pub(crate) fn want_entry(&mut self, epoch: u64, index: u64) {
        self.wanted_entry = self.wanted_entry.max((epoch, index));
    }

    /// Whether a client of the leader of `epoch` has wanted more than `ack`.
    pub(crate) fn wants_more(&self, epoch: u64, ack: Ack) -> bool {
        (self.wanted_round.epoch == epoch && self.wanted_round > ack.round)
            || self.wanted_entry > (epoch, ack.position.index)
    }

    pub(crate) fn begin_round(&mut self, epoch: u64) -> Round {
        self.rounds_begun += 1;
        Round { epoch, number: self.rounds_begun }
    }

    pub(crate) fn is_silent(&self, now: Time) -> bool {
        self.asked_at.is_none_or(|at| now - at > SILENCE)
    }
}

/// The rounds that a standby's leader has heard, each with the barrier that it has begun since.
#[derive(Default)]
pub(crate) struct Barriers(VecDeque<(Round, Barrier)>);

impl Barriers {
    pub(crate) fn begin(&mut self, round: Round, replica: &mut Replica) {
        if self.0.len() < MOST_BARRIERS {
            self.0.extend(replica.barrier().map(|barrier| (round, barrier)));
        }
    }

    /// Takes the rounds whose barriers have passed, and returns the latest.
    pub(crate) fn take_passed(&mut self, replica: &Replica) -> Option<Round> {
        let has_passed = |&mut (_, barrier): &mut (Round, Barrier)| {
            replica.barrier_state(barrier) == BarrierState::Passed || mutant::on("ack-without-a-barrier")
        };
        std::iter::from_fn(|| self.0.pop_front_if(has_passed)).map(|(round, _)| round).max()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}
