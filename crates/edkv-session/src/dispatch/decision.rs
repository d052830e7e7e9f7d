//! What becomes of a command that cannot simply be served: [`decide`] holds it, forwards it, or chooses its reply.
//!
//! This file reads only [`Facts`] and the library's row. `tests/decisions/table` shows the outcome for each kind of client.

use std::fmt::Display;
use std::time::Duration;

use ed_raft::{NodeId, Refusal};
use edkv_wire::ErrorReply;

use super::budget::USUAL_HOLD;
use super::{BRIEF_HOLD, Dialect};
use crate::libraries::{Asks, Library};

/// Why the command has not been served.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Cause {
    /// The replica here has refused it. That replica may know that the lead `is_elsewhere`.
    Refused { refusal: Refusal, is_elsewhere: bool },
    /// This node has no replica, or has yet to load it.
    NoReplica,
    /// The command is refused whatever happens next, and must not be forwarded.
    Final(Refusal),
    /// The shard would serve it, but the client must first show that it has read a refusal. So many commands have been
    /// sent back for that before.
    Unseen { sent_back: u8 },
    /// It is a pop, and has waited for over half of its budget.
    LatePop,
}

/// All that the decision depends on. Each address is spelt as the client expects.
#[expect(clippy::struct_excessive_bools, reason = "the facts are independent")]
pub(super) struct Facts {
    pub(super) cause: Cause,
    pub(super) shard: u32,
    pub(super) slot: u16,

    pub(super) library: &'static Library,
    pub(super) dialect: Dialect,
    /// The client has connected to the `replica` address.
    pub(super) is_on_replica: bool,
    /// This node still answers for the shard on this connection, and can forward the command.
    pub(super) is_tied: bool,

    /// A library finds the command's node by a key. It sends `SCAN`, for one, to a node of its own choice.
    pub(super) is_routed_by_key: bool,
    /// A library knows the command's keys, which it does for no `ED.` command.
    pub(super) is_of_redis: bool,
    /// The command is a mark, a sync or a read, or a transaction of those.
    pub(super) only_reads: bool,
    /// The command writes nothing, and follows `READONLY`.
    pub(super) wants_durable_state: bool,
    pub(super) is_in_transaction: bool,
    pub(super) may_block: bool,
    /// Nothing else has arrived with the command.
    pub(super) is_lone: bool,
    /// The command may be a retry.
    pub(super) follows_refusal: bool,

    pub(super) held_for: Duration,
    /// The command may be held no longer.
    pub(super) is_out_of_time: bool,
    /// The command is a sync or a fate, and its own timeout has ended.
    pub(super) has_timed_out: bool,

    pub(super) is_stopping: bool,
    pub(super) own_address: Option<String>,
    /// The refusal of the cause, with the node's guess at a leader where the client may be given one.
    pub(super) refusal: Refusal,
    /// Another node to ask: the leader, or else one that may know more.
    pub(super) next_address: Option<String>,
    /// On the `replica` address: the leader's client address, and (below) that of a replica in this zone, if this node has none.
    pub(super) leader_address: Option<String>,
    pub(super) address_in_zone: Option<String>,
    /// The last other node that was heard to lead, unless it has died.
    pub(super) last_leader: Option<(NodeId, String)>,
    /// The node that the client would be sent to has died.
    pub(super) leader_has_died: bool,
    /// The node has learnt of that leader since the command came.
    pub(super) leader_is_news: bool,
    pub(super) cannot_elect: bool,
}

pub(crate) enum Decision {
    /// Try the command here again later.
    Hold,
    Forward,
    /// The command was not applied. The shard's later commands get the reply to this refusal.
    Reply(ErrorReply, Refusal),
}

pub(super) fn decide(facts: &Facts) -> Decision {
    let Facts { library, cause, slot, .. } = *facts;
    let is_library = facts.dialect == Dialect::Redis;
    let is_over = facts.is_out_of_time || facts.has_timed_out || facts.is_stopping;
    let (mut refusal, mut way) = (cause.refusal(), facts.way());
    let is_held = match cause {
        Cause::Unseen { sent_back } => return Decision::Reply(facts.send_back(sent_back), refusal),
        // A shard that has just been so slow may well make a retry `UNKNOWN`, and that would cost its job.
        Cause::LatePop => {
            let error = ErrorReply::ClusterDown(refusal_text(facts.shard, "too slow to confirm a pop in time").into());
            return Decision::Reply(library.never_retried(&error), refusal);
        }
        Cause::Final(_) => false,
        Cause::NoReplica => library.retries_one_by_one && !facts.is_on_replica && !is_over && !facts.leads_on(&way),
        Cause::Refused { .. } if is_over || facts.cannot_elect => false,
        Cause::Refused { is_elsewhere, .. } if !is_library => !is_elsewhere,
        // Gossip may name a leader that the replica has not heard from. At first that is more likely the one that has gone.
        Cause::Refused { is_elsewhere, .. } => {
            !((is_elsewhere || facts.held_for >= BRIEF_HOLD || facts.is_on_replica) && facts.leads_on(&way))
        }
    };
    if is_held {
        return Decision::Hold;
    }
    // After longer than a failover takes, this node is probably cut off. Nothing else would make these libraries leave.
    if let (Cause::Refused { refusal: Refusal::NotLeader(None), .. }, Some((leader, address))) =
        (cause, &facts.last_leader)
        && (library.is_forwarded || library.mishandles_clusterdown)
        && is_library
        && facts.is_out_of_time
        && facts.is_routed_by_key
        && !facts.is_on_replica
    {
        (refusal, way) =
            (Refusal::NotLeader(Some(*leader)), Some(ErrorReply::Moved { slot, address: address.clone() }));
    }
    match way {
        Some(ErrorReply::Moved { .. }) if facts.is_tied && !matches!(cause, Cause::Final(_)) => Decision::Forward,
        way => Decision::Reply(way.unwrap_or_else(|| facts.refusal_in_place()), refusal),
    }
}

impl Cause {
    pub(super) fn refusal(self) -> Refusal {
        match self {
            Self::Refused { refusal, .. } | Self::Final(refusal) => refusal,
            Self::NoReplica => Refusal::NotLeader(None),
            Self::Unseen { .. } | Self::LatePop => Refusal::Settling,
        }
    }
}

impl Facts {
    /// The redirection to another address, if there is any to try.
    fn way(&self) -> Option<ErrorReply> {
        let moved = |address: &String| ErrorReply::Moved { slot: self.slot, address: address.clone() };
        let needs_asking = self.library.hides_replica_reads && self.is_routed_by_key && self.wants_durable_state;
        match (&self.address_in_zone, &self.leader_address) {
            (Some(address), _) => Some(ask(self.slot, address)),
            (None, Some(address)) if needs_asking => Some(ask(self.slot, address)),
            (None, address) => address.as_ref().or(self.next_address.as_ref()).map(moved),
        }
    }

    /// Whether `way` takes a library's command nearer to the leader. A follower names a dead leader until its lease ends, and a
    /// library that finds nobody there sends each command to a random node.
    fn leads_on(&self, way: &Option<ErrorReply>) -> bool {
        // The library sees its leader go before this node does, and asks a random node.
        let may_know_more = self.library.scatters_after_a_dead_end && self.is_of_redis && !self.leader_is_news;
        let is_nearer = match way {
            Some(ErrorReply::Moved { address, .. }) if Some(address) != self.own_address.as_ref() => {
                !(may_know_more && self.held_for < BRIEF_HOLD)
            }
            // From the `replica` address, so does an `ASK` to the leader, or the client address of this very node.
            _ => self.leader_address.is_some() && self.address_in_zone.is_none(),
        };
        is_nearer
            // A leader that has not been replaced by then is alive, and refuses only this node's connections.
            && (self.held_for >= USUAL_HOLD || !self.leader_has_died)
    }

    /// The reply when there is no other node to ask. After it, a library neither reorders its commands nor gives the cluster up.
    fn refusal_in_place(&self) -> ErrorReply {
        let (library, error) = (self.library, plain_refusal(self.dialect, self.shard, self.refusal));
        let has_retried_in_vain = self.follows_refusal && self.is_out_of_time;
        match &self.own_address {
            _ if self.dialect != Dialect::Redis || !self.is_routed_by_key => error,
            _ if self.has_timed_out => no_result_yet(),
            Some(address) if library.defers_after_clusterdown && !has_retried_in_vain => {
                ErrorReply::Moved { slot: self.slot, address: address.clone() }
            }
            // A stop ends the connection anyway, and the library's own retries outlast a brief restart.
            _ if self.is_stopping || !library.mishandles_clusterdown => error,
            _ => match library.never_retried(&error) {
                // Programs that mark and sync begin again after this code.
                ErrorReply::Err(words) if self.only_reads => ErrorReply::Timeout(words),
                error => error,
            },
        }
    }

    /// Whether a client that sends one request at a time can be served only on a new connection. Either it has had its `ASK`,
    /// or it has no name and is in a transaction, where phpredis follows none.
    pub(super) fn will_not_ask(&self, sent_back: u8) -> bool {
        self.is_lone
            && match self.library.is_known() {
                false => self.is_in_transaction || sent_back > 1,
                true => self.library.asks == Asks::OnAnyConnection && sent_back > 0,
            }
    }

    /// The reply that brings a command back to this node. `MOVED` ends no refusal, but a program that knows nothing else may
    /// answer it on a new connection.
    fn send_back(&self, sent_back: u8) -> ErrorReply {
        let (Some(address), false) = (&self.own_address, self.library.asks == Asks::Never) else {
            return ErrorReply::TryAgain(refusal_text(self.shard, EARLIER_REFUSAL).into());
        };
        let is_moved = match self.library.is_known() {
            false => self.is_lone && (sent_back == 0 || self.will_not_ask(sent_back)),
            // The library retries a pipeline's `MOVED` commands before those that got `ASK`, so they keep their order.
            true if self.library.asks == Asks::ByReconnecting => sent_back == 0,
            // A program that retries the library's pipelines in its own way may know only `MOVED`. But that makes the
            // library read the slots, and a job is kept only briefly for a blocking command.
            true => {
                let needs_ask = self.is_in_transaction || (self.is_lone && (sent_back > 0 || self.may_block));
                self.library.defers_after_clusterdown && !needs_ask
            }
        };
        if is_moved { ErrorReply::Moved { slot: self.slot, address: address.clone() } } else { ask(self.slot, address) }
    }
}

pub(super) const EARLIER_REFUSAL: &str = "an earlier command was refused";

/// A `refusal` of `shard` that names no other node.
pub(crate) fn plain_refusal(dialect: Dialect, shard: u32, refusal: Refusal) -> ErrorReply {
    match refusal {
        Refusal::NotLeader(_) => {
            ErrorReply::ClusterDown(format!("shard {shard} has no leader; `edkv status` says why").into())
        }
        _ => dialect.not_now(refusal_text(shard, refusal)),
    }
}

pub(crate) fn no_result_yet() -> ErrorReply {
    ErrorReply::Timeout("no result yet; ask again, from the same receipt".into())
}

pub(crate) fn ask(slot: u16, address: &str) -> ErrorReply {
    ErrorReply::Other(format!("ASK {slot} {address}").into())
}

/// The words of each `TRYAGAIN` that a script can get. A forwarding node of 0.1.0 tells those from the script's own errors by their start.
pub(crate) fn refusal_text(shard: u32, why: impl Display) -> String {
    format!("shard {shard}: {why}")
}
