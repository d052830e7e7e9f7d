//! The rules that every run must keep. [`invariants`] inspects the replicas after every event. [`promises`] checks the
//! clients' answers at the end of the run, when it is known which writes survived.

mod feed;
mod feed_keys;
mod invariants;
mod promises;

use std::any::Any;
use std::fmt;

pub(crate) use feed::{Consumer, Visit};
pub(crate) use feed_keys::NarrowConsumer;
pub(crate) use invariants::Invariants;
pub(crate) use promises::{Answer, Call, Transcript, check_promises, has_survived};

/// A rule that every run must keep.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
pub enum Rule {
    /// Promises 1 and 4: everything that a successful sync covers is durable by then, and stays durable.
    Sync,
    /// Promise 2: an epoch's writes are logged in the order acknowledged, so the epoch's losses are a suffix.
    Suffix,
    /// Promises 3 and 4: every answer comes from one history, which has all surviving puts and no lost ones.
    History,
    /// Promise 5: no sync succeeds unless the leader heard from a majority after the sync arrived.
    Majority,
    /// Promise 5: the writes that one failure erases fit in the window.
    Window,
    /// Every fate and every receipt is exact, and never changes.
    Fate,
    /// A term has at most one leader.
    OneLeader,
    /// An epoch never serves once a later epoch has served.
    OneEpoch,
    /// A durable entry is never replaced.
    Durable,
    /// A replica is never deleted while it is a voter, or before the voters have flushed its removal.
    Deletion,
    /// All nodes agree on each version of the placement, and a group's replicas are in different zones.
    Placement,
    /// A group of three or five replicas never serves with voters in fewer zones, with two extra voters, or with a
    /// quorum in one zone.
    Zones,
    /// Once a recovered or restored history has served, no other history serves, and no receipt of another history is
    /// confirmed. After a refounding, that holds for the clients that name the new history's id.
    Superseded,
    /// An empty node never adopts a cluster's id from too few members, and no node exits because another cluster
    /// reports its removal. No node serves without the id in its cluster file.
    Identity,
    /// A witness accuses a disk only if the disk lacks a flush of data and has not been made whole, and always if it has
    /// heard of that flush.
    Accusation,
    /// No history serves once a majority counts as closed, or another has begun.
    Quorum,
    /// Every new history was approved by an operator, who was shown the best replica or chose the keys. A node gives up a
    /// history that has served for a rival cluster's only if the operator named that cluster.
    Consent,
    /// A command that reports failure has no later effect.
    Failure,
    /// A leader is ready only if it serves, and the status of a group that stays down says that an operator is needed.
    Status,
    /// A backup holds only durable writes. If it has a write, it has every write that was confirmed before that one was
    /// sent, on any shard.
    Backup,
    /// Once the faults end, every member recovers and the group serves.
    Progress,
    /// A dead node's replicas are rebuilt in its zone without an operator, and a node that returns is given replicas
    /// again.
    Repair,
    /// Repair moves nothing for a short absence, a zone outage or a flapping node, and nothing onto a node without
    /// room.
    Storm,
    /// A stop, a move or a leader transfer loses no acknowledged put while a majority is making progress.
    Planned,
    /// A stop that loses an acknowledged put reports the loss.
    SilentLoss,
    /// While a minority is degraded, a write becomes durable at least every 15 leases.
    Outage,
    /// The same, if the minority's links cannot carry four small messages a lease for each follower of each of several shards.
    ChokedOutage,
    /// A degraded replica that has lost leadership does not regain it.
    Flapping,
    /// A group whose replicas are all equally slow holds no election.
    NeedlessElection,
    /// However slow its disk, a machine holds only a few windows' worth of unflushed writes.
    Backlog,
    /// No key expires before its deadline while only a minority of wall clocks is wrong.
    Expiry,
    /// The change feed shows only durable changes, has the same ids on every replica, and keeps `feed.keep` through every
    /// fault. A copy built from it equals the shard.
    Feed,
    /// A Redis library never gets `TRYAGAIN`, and no command overtakes a refused one of its pipeline.
    Order,
    /// A library's write lands once at most, in its connection's order, never if it was refused, and not after its client has
    /// left or been told `UNKNOWN`. No pop of a plain key takes a job and ends in `UNKNOWN`.
    Forwarding,
    /// No transaction commits after its watched key has changed, whichever connection or leader had the watch.
    Watch,
    /// No value of a durable key is lost once any client has been told of it.
    DurableKeys,
    /// A write with an id is applied once, and each copy of it gets the first reply.
    Once,
    /// A read from a replica shows a durable state, of a bounded age, and with the write of any receipt that it was given.
    ReplicaReads,
    /// A subscriber gets each publisher's messages at most once and in order, and misses none without a fault.
    Messages,
    /// A keyspace event tells only of a durable write, and so does a message that a write to a durable key publishes.
    Events,
    /// A tracking client that has read all that its node sent has no stale key.
    Caches,
    /// A user is held to its rules, and a confirmed revocation is never undone.
    Users,
    /// A split leaves each half with just its own keys, on every disk that has not failed.
    Split,
    /// A shard takes the writes of one writer at a time, and no import undoes a client's write.
    Roles,
    /// A standby's shard holds just what was durable in its source at some position, which only ever advances.
    Copy,
    /// Under `durability remote`, the standby has committed all that is confirmed.
    Remote,
    /// Under `durability remote`, a primary confirms no write, sync or fate that came after its standby had stopped.
    Reign,
    /// Under `durability remote`, a handover leaves no write in doubt.
    RemoteHandover,
    /// A planned switchover opens its reign with just the keys that the old primary ended with.
    Switchover,
    /// The code under test never panics.
    NoPanic,
}

/// A violation of a rule.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    /// The rule.
    pub rule: Rule,
    /// What happened.
    pub detail: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "[{:?}] {}", self.rule, self.detail)
    }
}

/// The first violation of each rule. A run continues after a violation, to show the consequences.
#[derive(Debug, Default)]
pub(crate) struct Violations(pub(crate) Vec<Violation>);

impl Violations {
    pub(crate) fn require(&mut self, holds: bool, rule: Rule, detail: impl FnOnce() -> String) {
        if !holds {
            self.report(rule, detail);
        }
    }

    pub(crate) fn has(&self, rule: Rule) -> bool {
        self.0.iter().any(|violation| violation.rule == rule)
    }

    pub(crate) fn report_panic(&mut self, panic: &dyn Any) {
        let words = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
        self.report(Rule::NoPanic, || words.unwrap_or("a panic").to_owned());
    }

    pub(crate) fn report(&mut self, rule: Rule, detail: impl FnOnce() -> String) {
        if !self.has(rule) {
            self.0.push(Violation { rule, detail: detail() });
        }
    }
}
