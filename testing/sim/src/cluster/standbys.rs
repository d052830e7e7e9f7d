//! Runs in which the operator makes the cluster a standby and promotes it again and again, while machines fail, and shards move
//! and split. Clients and the imports of every link so far write to the same few keys, through real sessions.
//!
//! In a third of the seeds, disasters force recoveries. The cluster then starts as a standby, and is only ever promoted.

use std::collections::{BTreeMap, BTreeSet};

use edkv_cluster::{AdminOp, ClusterId, Placement};
use edkv_core::rebalance::{Host, Outcome, submit_admin_op};
use edkv_core::replica::Shard;
use edkv_core::standby::{ShardState, Step, next_step};
use edkv_wire::SLOTS;
use edkv_wire::resp::Reply;
use edkv_wire::standby::{Role, RoleId, RoleOrder};

use super::faults::Fault;
use super::sessions::Connection;
use super::splits::Splitter;
use super::{Cluster, FAULT_TICKS};
use crate::rng::RngExt;
use crate::{Count, Rule};

const KEYS: [&str; 3] = ["a", "b", "c"];
const MOST_SHARDS: u32 = 5;
/// Once the cluster has healed, a promotion must finish in so many ticks.
const LAST_TICKS: u32 = 1_000;

#[derive(Default)]
struct Record {
    cluster: Option<ClusterId>,
    has_disasters: bool,
    /// The role that the operator's running command is to bring about.
    goal: Option<Role>,
    /// The role that the last command has confirmed, until the next one begins.
    confirmed: Option<Role>,
    /// The operation that the command is submitting, and (below) the placement version that has its last one.
    op: Option<AdminOp>,
    least_version: u64,
    /// The operations that have taken effect. The network may deliver them again.
    applied: Vec<AdminOp>,
    links: Vec<RoleId>,
    /// The links that were open before some write of a client.
    ended_links: usize,
    /// A receipt that an import has got, with its key.
    imported: Option<(&'static str, String)>,
    /// By history, shard and version of an order: the lowest index at which a replica was seen with that order.
    logged: BTreeMap<(u64, u32, u64), u64>,
}

/// A reply, and whether a recovery began the history that gave it.
struct Answer {
    reply: Reply,
    is_recovered: bool,
}

impl Cluster {
    pub(super) fn play_standbys(&mut self) {
        let has_disasters = self.rng.percent(33);
        self.has_usual_clients = false;
        self.starts_as_standby = has_disasters || self.rng.bool();
        self.splitter = Some(Splitter::idle(self.rng.fork(), 100, 5));
        self.lay_out(3, 2, 2);
        self.needless_command_rate = 0;
        self.faults = vec![(Fault::Crash, 4), (Fault::Pause, 2), (Fault::Partition, 4), (Fault::PowerCut, 1)];
        self.faults.extend([(Fault::EmptyDisk, 1), (Fault::Disaster, 3)].into_iter().filter(|_| has_disasters));
        let (mut record, faults_in_a_thousand) =
            (Record { has_disasters, ..Record::default() }, self.rng.pick(&[2, 8]));
        for _ in 0..FAULT_TICKS {
            match self.placement() {
                Some(placement) => self.disturb_roles(&placement, &mut record, faults_in_a_thousand),
                None => self.operate(),
            }
            self.play_roles(&mut record);
        }
        self.heal();
        // Healing may have made a new cluster, which this notices.
        self.play_roles(&mut record);
        (record.goal, record.confirmed) = (Some(Role::Primary), None);
        let is_promoted = (0..LAST_TICKS).any(|_| {
            self.play_roles(&mut record);
            record.goal.is_none()
        });
        self.violations.require(is_promoted, Rule::Progress, || "a healthy cluster cannot be promoted".into());
        for key in KEYS {
            let reply = self.ask_as(None, key, format!("SET {key} own")).map(|it| it.reply);
            self.violations
                .require(!reply.as_ref().is_some_and(is_readonly), Rule::Roles, || format!("a primary says {reply:?}"));
        }
    }

    fn disturb_roles(&mut self, placement: &Placement, record: &mut Record, faults_in_a_thousand: u32) {
        self.move_now_and_then(placement);
        if self.rng.u32(..1_000) < 2 {
            let at = self.rng.u16(1..SLOTS);
            self.order_split(placement, at, MOST_SHARDS);
        }
        // A change of role lasts only a few ticks, and should be interrupted at every step.
        if self.rng.u32(..1_000) < faults_in_a_thousand * if record.op.is_some() { 4 } else { 1 } {
            self.inject_fault();
        }
        if self.runs.is_empty() && self.rng.percent(1) {
            self.follow_advice(placement);
        }
        if record.goal.is_none() && self.rng.u32(..if record.has_disasters { 1_000 } else { 30 }) == 0 {
            let follows = !record.has_disasters && record.confirmed == Some(Role::Primary);
            let goal = if follows { Role::IMPORTING } else { Role::Primary };
            self.trace(format_args!("COMMAND for the role {goal:?}"));
            (record.goal, record.confirmed) = (Some(goal), None);
        }
        if !record.has_disasters && self.rng.percent(2) {
            let late = self.rng.choice(&record.applied);
            late.into_iter().for_each(|op| self.awake().for_each(|(_, node)| drop(submit_admin_op(node, op, None))));
        }
    }

    /// One tick of the command, the writers and the machines.
    fn play_roles(&mut self, record: &mut Record) {
        if let Some(placement) = self.placement() {
            if record.cluster.replace(placement.first_id()) != Some(placement.first_id()) {
                let (cluster, has_disasters) = (record.cluster, record.has_disasters);
                let confirmed = Some(Role::under(placement.settings.role));
                *record = Record { cluster, has_disasters, confirmed, ..Record::default() };
            }
            let link = placement.settings.role.filter(|order| order.role == Role::IMPORTING).map(|order| order.id);
            record.links.extend(link.filter(|link| !record.links.contains(link)));
            self.switch_role(&placement, record);
            self.write_as_a_client(record);
            self.write_as_an_import(record);
            self.check_logged_roles(record);
        }
        self.tick();
    }

    /// Takes a step of `edkv follow` or `edkv promote`.
    fn switch_role(&mut self, placement: &Placement, record: &mut Record) {
        if let Some(op) = record.op.take() {
            let outcomes = self.awake().filter_map(|(_, node)| submit_admin_op(node, &op, None).ok());
            match Vec::from_iter(outcomes).pop() {
                Some(Outcome::InForce(version)) => {
                    record.least_version = if record.has_disasters { 0 } else { version };
                    record.applied.push(op);
                }
                Some(Outcome::Refused(why)) => self.trace(format_args!("refused: {why}")),
                Some(Outcome::Pending) | None => record.op = Some(op),
            }
            return Vec::from_iter(self.members().map(|(_, node)| node.placement()))
                .iter()
                .for_each(|it| self.notice(it));
        }
        let Some(goal) = record.goal.filter(|_| placement.version >= record.least_version) else { return };
        let fresh_id = RoleId::from_entropy(self.rng.u64(..));
        let state_of = |shard| self.statuses(shard).iter().find_map(|(_, status)| ShardState::of(status));
        match next_step(goal, placement, state_of, fresh_id) {
            Step::Wait(_) | Step::NotWhole(_) => {}
            Step::Submit(op) => {
                self.trace(format_args!("ADMIN {op:?}"));
                record.op = Some(op);
            }
            // The operator tries again, unless the cluster has stopped.
            Step::HasKeys(_) if Role::under(placement.settings.role) == Role::Primary => {}
            Step::HasKeys(_) => record.goal = Some(Role::Primary),
            Step::Done => {
                self.trace(format_args!("the role is {goal:?}"));
                self.stats.count(if goal == Role::Primary { Count::Promotions } else { Count::StandbysMade });
                (record.goal, record.confirmed) = (None, Some(goal));
            }
        }
    }

    fn write_as_a_client(&mut self, record: &mut Record) {
        let key = self.rng.pick(&KEYS);
        let write = if self.rng.percent(25) { format!("SET {key} own") } else { format!("DEL {key}") };
        let Some(Answer { reply, .. }) = self.ask_as(None, key, write) else { return };
        let is_taken = !matches!(reply, Reply::Error(_));
        if is_taken {
            self.stats.count(Count::Puts);
            record.ended_links = record.links.len();
        }
        let is_wrong = match record.confirmed {
            Some(Role::Primary) => is_readonly(&reply) && !record.has_disasters,
            Some(_) => is_taken,
            None => false,
        };
        let says = || format!("a client's write got {reply:?}, in the confirmed role {:?}", record.confirmed);
        self.violations.require(!is_wrong, Rule::Roles, says);

        if let Some((key, receipt)) = record.imported.as_ref().filter(|_| record.confirmed == Some(Role::Primary)) {
            let fate = self.ask_as(None, key, format!("ED.FATE {key} {receipt}"));
            let is_confirmed = fate.is_some_and(|it| it.reply.as_str() == Some("DURABLE"));
            self.violations
                .require(!is_confirmed, Rule::Roles, || format!("a primary confirms the import's {receipt}"));
        }
    }

    fn write_as_an_import(&mut self, record: &mut Record) {
        let Some(latest) = record.links.len().checked_sub(1) else { return };
        let (place, key) = (if self.rng.bool() { latest } else { self.rng.usize(..=latest) }, self.rng.pick(&KEYS));
        let link = record.links[place];
        let Some(Answer { reply, is_recovered }) = self.ask_as(Some(link), key, format!("ED.SET {key} imported GET"))
        else {
            return;
        };
        let Some([old, receipt]) = reply.as_array() else { return };
        self.stats.count(Count::ImportedPuts);
        record.imported = receipt.as_str().map(|receipt| (key, receipt.to_owned()));
        // Machines that a recovery has given up may still run the old history.
        let is_late = !record.has_disasters && (place < record.ended_links || place < latest);
        let faults = [
            (old.as_str() == Some("own"), "has undone a client's write"),
            (is_late, "has written after a later writer"),
            (is_recovered, "has written to a recovered shard"),
        ];
        for (is_broken, what) in faults {
            self.violations.require(!is_broken, Rule::Roles, || format!("the import of link {link} {what}, at {key}"));
        }
    }

    /// Sends one command to a node that serves the key by some node's map. A command that would be held is given up.
    fn ask_as(&mut self, link: Option<RoleId>, key: &str, command: String) -> Option<Answer> {
        let shard = self.slots_for_a_client()?.shard_of_key(key);
        let (_, node) = self.serving(shard).next()?;
        let (mut connection, link) = (Connection::open(node), link.map(|link| format!("ED.LINK {link}")));
        let requests = Vec::from_iter(["ED.HOLD 0".to_owned()].into_iter().chain(link).chain([command]));
        connection.send(&requests);
        let reply = connection.poll(node).into_iter().nth(requests.len() - 1);
        connection.close(node);
        let served = node.placement().slots.shard_of_key(key);
        let is_recovered = node.with_shard(served, |it| it.replica().committed_meta().seeded_in().is_some())?;
        Some(Answer { reply: reply?, is_recovered })
    }

    /// Checks that no replica lacks an order that another had at an earlier index of its log, or of an ancestor's.
    fn check_logged_roles(&mut self, record: &mut Record) {
        let mut faults = BTreeSet::new();
        for (id, node) in self.awake() {
            for shard in node.shards.borrow().values() {
                let Some(history) = shard.replica().committed_meta().history().map(|it| it.0) else { continue };
                let (applied, version) =
                    (shard.replica().log().last_applied().0, RoleOrder::version_of(shard.store().role()));
                let later = record.logged.iter().filter(|&(&(of, _, later), _)| of == history && later > version);
                if later.into_iter().any(|(&(_, logger, _), &index)| has_applied(shard, logger, index)) {
                    faults.insert(format!("{} lacks a role of shard {}", self.machines[id].name, shard.number()));
                }
                let index = record.logged.entry((history, shard.number(), version)).or_insert(applied);
                *index = applied.min(*index);
            }
        }
        faults.into_iter().for_each(|says| self.violations.report(Rule::Roles, || says));
    }
}

/// Whether the state of `shard` reflects this `index` of the log of the shard `logger`.
fn has_applied(shard: &Shard, logger: u32, index: u64) -> bool {
    (logger == shard.number() && index <= shard.replica().log().last_applied().0)
        || shard.splits().iter().any(|split| split.parent == logger && index <= split.index)
}

fn is_readonly(reply: &Reply) -> bool {
    matches!(reply, Reply::Error(error) if error.code() == "READONLY")
}
