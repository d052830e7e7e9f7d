//! Which replies wait for the standby's [ack](crate::standby::Ack) under `durability remote`, and for how long.

use ed_raft::{Replica, Term, Time};
use edkv_store::{Actor, Store};
use edkv_wire::Receipt;
use edkv_wire::standby::StandbyStatus;

use super::{DurabilityQuery, DurabilityResult, Program, Ran, Withhold};
use crate::standby::acks::Acks;
use crate::standby::{Ack, Proof, Round};

/// What one [`Wait`](super::Wait) needs of the standby.
#[derive(Clone, Copy, Debug)]
pub(super) struct Owed {
    pub(super) proof: Proof,
    /// A round that begins after the wait did.
    round: Option<Round>,
    /// The last entry that the result vouches for, once the region has a result.
    index: Option<u64>,
}

impl Owed {
    pub(super) fn new(proof: Proof) -> Self {
        Self { proof, round: None, index: None }
    }

    /// Whether only the standby is missing.
    pub(super) fn is_all_that_is_left(&self) -> bool {
        self.index.is_some()
    }

    /// Notes the `result` that the region has for `query`, if any, and has a leader ask the standby for the rest.
    #[cold]
    pub(super) fn claim(
        &mut self,
        query: DurabilityQuery,
        result: Option<DurabilityResult>,
        replica: &Replica,
        acks: &mut Acks,
    ) {
        let epoch = replica.leading().map(|term| term.0);
        if let Some(epoch) = epoch.filter(|_| self.proof == Proof::Reign && self.round.map(|it| it.epoch) != epoch) {
            (self.round, self.index) = (Some(acks.want_round(epoch)), None);
        }
        let last_vouched = |result| match (query, result) {
            (DurabilityQuery::Sync(_), _) | (_, DurabilityResult::NeverIssued) => {
                replica.committed_meta().last().index.0
            }
            (_, DurabilityResult::Durable(receipt)) => receipt.index,
            (_, DurabilityResult::Lost(loss)) => loss.last_index.max(loss.resume.index),
        };
        // A sync's result would otherwise run ahead of every ack.
        self.index = result.map(|result| self.index.unwrap_or_else(|| last_vouched(result)));
        let coming = if let DurabilityQuery::Durable(receipt) = query { Some(receipt.index) } else { None };
        if let Some((epoch, index)) = epoch.zip(self.index.or(coming)) {
            acks.want_entry(epoch, index);
        }
    }
}

/// What a replica of the source knows of its standby.
pub(crate) struct Remote<'a> {
    pub(super) replica: &'a Replica,
    pub(super) store: &'a Store,
    pub(super) acks: &'a Acks,
    /// The version of the rule for durable keys in the node's placement.
    pub(super) rule_version: u64,
    /// The history of the shard's receipts.
    pub(super) history: Option<u64>,
}

impl Remote<'_> {
    /// The best ack that counts. A placement that is older than the shard's rule may name a link that has been given up.
    fn ack(&self) -> Option<Ack> {
        self.acks.best(self.history).filter(|_| self.rule_version >= self.store.durable_rule().version)
    }

    /// Whether the leader of `epoch` lacks an ack.
    pub(super) fn wants_ack(&self, epoch: u64) -> bool {
        !self.ack().is_some_and(|ack| self.is_covered_by(ack) && !self.acks.wants_more(epoch, ack))
    }

    pub(super) fn is_paid(&self, query: DurabilityQuery, owed: &Owed) -> bool {
        let Some((ack, index)) = self.ack().zip(owed.index) else { return false };
        // A later epoch's entry was made after the write had run, so its ack says as much as a round.
        let has_later_epoch = matches!(query, DurabilityQuery::Durable(it) if ack.position.epoch > it.epoch);
        let has_round = owed.round.is_some_and(|round| ack.round.epoch == round.epoch && ack.round >= round);
        (ack.position.index >= index || mutant::on("confirm-ahead-of-the-standby"))
            && (owed.proof != Proof::Reign || has_round || has_later_epoch || mutant::on("sync-without-a-round"))
    }

    /// Whether a wait that only lacks the standby's ack would now make progress.
    pub(super) fn has_news_for(&self, query: DurabilityQuery, owed: &Owed) -> bool {
        let has_lost_the_lead = !matches!(query, DurabilityQuery::Durable(_))
            && self.replica.leading() != owed.round.map(|round| Term(round.epoch));
        !self.store.is_remote() || has_lost_the_lead || self.is_paid(query, owed)
    }

    /// The committed `end`, or as much of it as the standby has under `durability remote`. A client takes all that is before a
    /// sync's receipt as confirmed.
    pub(crate) fn confirmed_part(&self, end: Receipt) -> Receipt {
        let ack = self.ack().filter(|ack| self.store.is_remote() && ack.position.epoch == end.epoch);
        let ack = ack.filter(|_| !mutant::on("sync-beyond-the-ack"));
        Receipt { index: ack.map_or(end.index, |ack| ack.position.index.min(end.index)), ..end }
    }

    /// On a leader: whether the standby has every write to a durable key. Only this term's writes under this rule are known.
    fn are_durable_keys_acked(&self, ack: Ack) -> bool {
        (self.reaches_term_and_rule(ack) || mutant::on("read-past-a-new-leaders-ack"))
            && ack.position.index >= self.store.last_durable_write()
    }

    fn reaches_term_and_rule(&self, Ack { position, .. }: Ack) -> bool {
        Some(Term(position.epoch)) == self.replica.leading()
            && (position.epoch, position.index) >= self.acks.rule_changed_at
    }

    /// On a leader: whether the standby may lack something that `user` has seen of durable keys, up to the entry `index`.
    pub(crate) fn may_show_the_unacked(&self, user: Actor, index: u64) -> bool {
        let is_durable_user = user.is_durable || self.store.has_durable_user(user.name);
        let covers = |ack: Ack| ack.position.index >= index || (!is_durable_user && self.are_durable_keys_acked(ack));
        self.store.is_remote() && !self.ack().is_some_and(covers) && !mutant::on("read-ahead-of-the-standby")
    }

    /// Withholds the reply to a command on a durable key that has logged nothing, unless the standby has no say in it.
    #[cold]
    pub(super) fn withhold_for_standby(&self, user: Actor, ran: &mut Ran) {
        if ran.proof == Proof::Reign || self.may_show_the_unacked(user, ran.receipt.index) {
            ran.withhold = Some(Withhold::Read);
        }
    }

    /// Whether only the leader's client address may run `program`, since a replica would show what the standby may lack.
    pub(super) fn needs_acks(&self, user: Actor, program: &Program) -> bool {
        let store = &self.store;
        let may_touch_one = || store.has_durable_keys() && !program.all_keys(|key| !store.is_durable_key(key));
        user.is_durable || store.has_durable_user(user.name) || may_touch_one()
    }

    /// Whether the standby has all that this leader has been told to keep safe, and the rule that says what that is.
    fn is_covered_by(&self, ack: Ack) -> bool {
        self.reaches_term_and_rule(ack) && ack.rule_version >= self.rule_version
    }

    /// Whether the standby has the rule for durable keys of this `version`, or need not. Only a leader knows.
    pub(crate) fn has_passed_on_rule(&self, version: u64) -> bool {
        !self.store.is_remote() || self.ack().is_some_and(|ack| ack.rule_version >= version)
    }

    pub(super) fn status(&self, now: Time, is_awaited: bool) -> Option<StandbyStatus> {
        let is_silent = self.acks.is_silent(now);
        let is_ready = !is_silent && self.ack().is_some_and(|ack| self.is_covered_by(ack));
        let status = StandbyStatus { is_needed: self.store.is_remote(), is_ready, is_awaited };
        (self.replica.leading().is_some() && (self.acks.link().is_some() || status.is_needed)).then_some(status)
    }
}
