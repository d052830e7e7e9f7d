//! Runs of two clusters, each of which is in turn the standby of the other. Machines fail and shards move in both, and the link
//! between them loses, delays and repeats messages. The operator switches over, forces promotions, fails back, and sometimes swaps addresses.
//!
//! Whenever the source answers, its committed keys are recorded under its position. Every replica of the standby must have
//! exactly the keys of its own position.
//!
//! Much of the time the primary has `durability remote`, which [`remote`] checks.
//!
//! In a quarter of the seeds, disasters force recoveries of the source, and nothing is promoted.

mod ahead;
mod bills;
mod remote;
mod switchover;

use std::collections::{BTreeMap, BTreeSet};
use std::panic::{AssertUnwindSafe, catch_unwind};

use ed_raft::Time;
use edkv_cluster::AdminOp;
use edkv_core::rebalance::{Host, Outcome, submit_admin_op};
use edkv_core::replica::Shard;
use edkv_core::standby::relay::{Reply, Request, Wish};
use edkv_core::standby::{Following, ShardState, Step, next_step};
use edkv_wire::Receipt;
use edkv_wire::standby::{Role, RoleId};
use fastrand::Rng;

use self::remote::Billing;
use super::faults::Fault;
use super::sessions::Connection;
use super::{Cluster, FAULT_TICKS, MachineId, TICK};
use crate::rng::RngExt;
use crate::{Count, Rule, Stats, Violation};

/// One for each of the two shards.
const TAGS: [&str; 2] = ["b", "a"];
/// Once both clusters have healed, the last command must finish and the standby must catch up in so many ticks.
const LAST_TICKS: u32 = 3_000;

type Keys = BTreeMap<Vec<u8>, Vec<u8>>;

/// A request on its way to the source, or with its reply on the way back.
#[derive(Clone)]
struct Exchange {
    due: Time,
    region: usize,
    asker: MachineId,
    asked_at: Time,
    request: Request,
    reply: Option<Reply>,
}

enum Command {
    /// It has yet to read the placements.
    Follow {
        discards: bool,
    },
    Following(Box<Following>),
    Promote,
    /// A planned promotion that began then.
    Switch(Time),
}

struct Regions {
    clusters: [Cluster; 2],
    rng: Rng,
    has_disasters: bool,
    is_healed: bool,
    /// The region of the latest reign.
    primary: usize,
    /// Whether the other region is known to follow.
    is_followed: bool,
    command: Option<Command>,
    /// The operation that the command is submitting, and its region.
    op: Option<(usize, AdminOp)>,
    /// For each region, the placement version that has the last such operation.
    least_versions: [u64; 2],
    cut_until: Time,
    exchanges: Vec<Exchange>,
    /// The source's committed keys at each position at which it has answered.
    states: BTreeMap<Receipt, Keys>,
    /// By link and shard: the latest position that a serving leader has had.
    reached: BTreeMap<(u64, u32), Receipt>,
    /// The same for any replica.
    committed: BTreeMap<(u64, u32), Receipt>,
    billing: Billing,
}

pub(crate) fn run(seed: u64, is_traced: bool) -> (Vec<Violation>, Stats) {
    let mut rng = Rng::with_seed(seed);
    let (has_disasters, nodes_in_a_zone) = (seed % 4 == 3, rng.pick(&[1, 1, 2]));
    let clusters = [0, 1].map(|region| {
        let mut cluster = Cluster::new(rng.fork(), is_traced);
        cluster.lay_out(3, TAGS.len() as u32, nodes_in_a_zone);
        (cluster.has_usual_clients, cluster.starts_as_standby, cluster.needless_command_rate) = (false, region == 1, 0);
        cluster.faults = vec![(Fault::Crash, 4), (Fault::Pause, 2), (Fault::Partition, 4), (Fault::PowerCut, 1)];
        cluster.faults.extend((has_disasters && region == 0).then_some((Fault::Disaster, 4)));
        cluster
    });
    let (op, least_versions, cut_until, exchanges, states, reached, committed, billing) = Default::default();
    let (is_healed, primary, is_followed, command) = (false, 0, false, Some(Command::Follow { discards: false }));
    let mut regions = Regions {
        clusters,
        rng,
        has_disasters,
        is_healed,
        primary,
        is_followed,
        command,
        op,
        least_versions,
        cut_until,
        exchanges,
        states,
        reached,
        committed,
        billing,
    };
    let outcome = catch_unwind(AssertUnwindSafe(|| regions.play()));
    let [mut east, west] = regions.clusters;
    outcome.unwrap_or_else(|panic| east.violations.report_panic(&*panic));
    east.stats.count(Count::Seeds);
    east.stats.merge(&west.stats);
    east.violations.0.extend(west.violations.0);
    (east.violations.0, east.stats)
}

impl Regions {
    fn play(&mut self) {
        while self.clusters.iter().any(|it| it.placement().is_none() || it.leader(0).is_none()) {
            for cluster in &mut self.clusters {
                if cluster.placement().is_none() {
                    cluster.operate();
                }
                cluster.tick();
            }
        }
        let faults_in_a_thousand = self.rng.pick(&[2, 6]);
        for _ in 0..FAULT_TICKS {
            self.disturb(faults_in_a_thousand);
            self.begin_a_command();
            self.change_durability();
            self.write();
            self.bill();
            self.tick();
        }
        if self.has_disasters {
            return;
        }
        (self.is_healed, self.cut_until) = (true, Time::ZERO);
        self.billing = Billing::default();
        self.clusters.iter_mut().for_each(Cluster::heal);
        // Each has healed at its own pace. The regions share their wall clocks.
        while let Some(behind) = (0..2).find(|&region| self.clusters[region].now < self.clusters[1 - region].now) {
            self.clusters[behind].tick();
        }
        let has_caught_up = (0..LAST_TICKS).any(|_| {
            if self.command.is_none() && !self.is_followed {
                self.command = Some(Command::Follow { discards: true });
            }
            self.tick();
            self.command.is_none() && self.is_followed && self.has_caught_up()
        });
        self.require(has_caught_up, Rule::Progress, || "the standby of a healthy source does not catch up".into());
        if has_caught_up {
            return self.bill_through_a_handover();
        }
        for cluster in &self.clusters {
            let statuses = (0..TAGS.len() as u32).flat_map(|shard| cluster.statuses(shard));
            statuses.filter(|(_, it)| it.serving).for_each(|status| cluster.trace(format_args!("{status:?}")));
        }
    }

    fn require(&mut self, holds: bool, rule: Rule, says: impl FnOnce() -> String) {
        self.clusters[0].violations.require(holds, rule, says);
    }

    fn now(&self) -> Time {
        self.clusters[0].now
    }

    fn disturb(&mut self, faults_in_a_thousand: u32) {
        for cluster in &mut self.clusters {
            let Some(placement) = cluster.placement() else { continue };
            // Both take the entries that a leader keeps, and so force snapshots. A move needs a second node in the zone.
            match (self.rng.percent(10), cluster.machines.len() > 3) {
                (true, true) => cluster.move_now_and_then(&placement),
                (true, false) => cluster.drop_retained_now_and_then(),
                (false, _) => {}
            }
            cluster.give_admin_op();
            if self.rng.u32(..1_000) < faults_in_a_thousand * if self.op.is_some() { 4 } else { 1 } {
                cluster.inject_fault();
            }
            if cluster.runs.is_empty() && self.rng.percent(1) {
                cluster.follow_advice(&placement);
            }
        }
        if self.rng.u32(..300) == 0 {
            self.cut_until = self.now() + TICK * self.rng.u32(..200);
            self.clusters[0].trace(format_args!("FAULT the link is cut for {:?}", self.cut_until - self.now()));
        }
    }

    fn tick(&mut self) {
        self.clusters.iter_mut().for_each(Cluster::tick);
        self.take_a_step();
        (0..2).for_each(|region| self.ask(region));
        let now = self.now();
        Vec::from_iter(self.exchanges.extract_if(.., |it| it.due <= now)).into_iter().for_each(|it| self.deliver(it));
        (0..2).for_each(|region| self.check_copies(region));
        self.check_bills();
    }

    fn has_caught_up(&self) -> bool {
        (0..TAGS.len() as u32).all(|shard| {
            let of_leader = |region: usize, look: fn(&Shard, _) -> Option<Receipt>| {
                let node = self.clusters[region].leader(shard)?;
                node.with_shard(shard, |it| look(it, node.now()))?
            };
            let end = of_leader(self.primary, |shard, now| shard.serving(now).ok());
            end.is_some() && end == of_leader(1 - self.primary, |shard, _| shard.store().progress()?.position())
        })
    }
}

/// The clients, and the relays.
impl Regions {
    /// Clients try both regions. Each write depends on the earlier ones, so one that is missed or repeated shows.
    fn write(&mut self) {
        if self.is_quiet() {
            return;
        }
        let (region, shard) = (self.rng.usize(..2), self.rng.usize(..TAGS.len()));
        let (tag, key, word) = (TAGS[shard], self.rng.u32(..6), self.rng.u32(..1_000));
        let command = match self.rng.u32(..10) {
            0 => format!("SET {{{tag}}}{key} {word} PX {}", self.rng.u32(50..1_000)),
            1 | 2 => format!("PERSIST {{{tag}}}{key}"),
            3 => format!("RENAME {{{tag}}}{key} {{{tag}}}{}", word % 6),
            4 => format!("GET {{{tag}}}{key}"),
            _ => format!("APPEND {{{tag}}}{key} {word}"),
        };
        let cluster = &mut self.clusters[region];
        let Some(node) = cluster.leader(shard as u32) else { return };
        let mut connection = Connection::open(node);
        connection.send(&["ED.HOLD 0".to_owned(), command]);
        let is_taken = connection.poll(node).get(1).is_some_and(|reply| reply.as_int::<u64>().is_some());
        connection.close(node);
        if is_taken {
            cluster.stats.count(Count::Puts);
        }
    }

    fn delay(&mut self) -> Time {
        let is_late = !self.is_healed && self.rng.percent(3);
        self.now() + TICK * self.rng.u32(..if is_late { 300 } else { 3 })
    }

    fn ask(&mut self, region: usize) {
        let cluster = &self.clusters[region];
        let mut requests = Vec::new();
        for (asker, node) in cluster.awake().filter(|_| self.rng.percent(30)) {
            let shard = asker as u32 % 3;
            let is_ahead = !self.is_healed
                && (cluster.now.0 / 1_000_000_000).is_multiple_of(3)
                && !cluster.now.0.is_multiple_of(70_000_000);
            let shards = if cluster.now.0.is_multiple_of(3) { vec![shard] } else { vec![0, 1] };
            let request = Request::for_shards(node, &shards).map(|it| if is_ahead { it.ahead() } else { it });
            requests.extend(request.map(|request| (asker, request)));
            requests.extend(Request::for_cluster(node, None).map(|request| (asker, request)));
        }
        // The relay has its own thread, which may run while a deposed leader's timers do not.
        for (asker, node) in cluster.members() {
            requests.extend(Request::for_acks(node, &mut BTreeSet::from([0, 1])).map(|request| (asker, request)));
        }
        // A repeated request begins a snapshot again, so a healthy relay has one at a time, as a real lane has.
        // One that the faults have made late still arrives, but holds no healthy relay up.
        let is_prompt = |it: &&Exchange| it.due < cluster.now + 3 * TICK;
        let is_fetch = |request: &Request| matches!(request.wish, Wish::Entries(_));
        let is_fetching = |id| {
            self.exchanges
                .iter()
                .filter(is_prompt)
                .any(|it| (it.region, it.asker) == (region, id) && is_fetch(&it.request))
        };
        requests.retain(|(asker, request)| !(self.is_healed && is_fetch(request) && is_fetching(*asker)));
        // An old primary then stays in the dark, although the link works.
        requests.retain(|(_, request)| request.wish != Wish::Depose || !self.is_quiet());
        for (asker, request) in requests {
            let (due, asked_at) = (self.delay(), self.now());
            self.exchanges.push(Exchange { due, region, asker, asked_at, request, reply: None });
        }
    }

    fn deliver(&mut self, exchange: Exchange) {
        if self.now() < self.cut_until || (!self.is_healed && self.rng.percent(2)) {
            return;
        }
        if !self.is_healed && self.rng.percent(3) {
            let due = self.delay();
            self.exchanges.push(Exchange { due, ..exchange.clone() });
        }
        let Exchange { region, asker, asked_at, request, .. } = &exchange;
        if let Some(reply) = &exchange.reply {
            // Rounds may reach a leader that has been paused since it asked.
            let rounds = if let Reply::Entries(_, rounds) = reply { rounds.clone() } else { Vec::new() };
            for (_, node) in self.clusters[*region].members().filter(|_| !rounds.is_empty() && self.rng.percent(30)) {
                _ = request.take_reply(node, *asked_at, Reply::Entries(Vec::new(), rounds.clone()));
            }
            let node = self.clusters[*region].awake().find(|(id, _)| id == asker);
            return node.into_iter().for_each(|(_, node)| drop(request.take_reply(node, *asked_at, reply.clone())));
        }
        // The relay's map is usually right.
        let source = &self.clusters[1 - region];
        let wanted = match &request.wish {
            Wish::Entries(asks) | Wish::Ahead(asks) => asks[0].shard,
            Wish::Acks(acks) => acks[0].position.shard,
            _ => edkv_wire::META_GROUP,
        };
        let leader = source.leader(wanted).filter(|_| self.rng.percent(80));
        let Some(node) = leader.or_else(|| self.rng.choice(Vec::from_iter(source.awake().map(|(_, node)| node))))
        else {
            return;
        };
        for shard in node.shards.borrow().values().filter(|shard| shard.number() != edkv_wire::META_GROUP) {
            if let Ok(position) = shard.serving(node.now()) {
                self.states.entry(position).or_insert_with(|| keys_of(shard));
            }
        }
        let (reply, is_probed) = (request.answer(node), !self.is_healed && self.rng.percent(5));
        let is_ended = is_probed && ahead::ends_a_snapshot(node, request, &reply);
        self.require(!is_ended, Rule::Copy, || "a request that was sent ahead has ended a snapshot".into());
        let (reply, due) = (Some(reply), self.delay());
        self.exchanges.push(Exchange { due, reply, ..exchange });
    }

    fn check_copies(&mut self, region: usize) {
        let (cluster, mut faults, mut counts) = (&self.clusters[region], Vec::new(), Vec::new());
        for (id, node) in cluster.awake() {
            for shard in node.shards.borrow().values() {
                let Some(progress) = shard.store().progress() else { continue };
                let (position, name) = (progress.position(), &cluster.machines[id].name);
                let says = |what| format!("{name}'s copy of shard {} at {position:?} {what}", shard.number());
                let start = progress.link.start_of_reign();
                let state_at = |it| if it == start { Receipt { shard: shard.number(), ..start } } else { it };
                if position == Some(start) {
                    self.states.entry(state_at(start)).or_insert_with(|| keys_of(shard));
                }
                let due = position.map_or(Some(&Keys::new()), |it| self.states.get(&state_at(it))).cloned();
                if self.rng.percent(20) && due != Some(keys_of(shard)) {
                    faults.push(says("is not what was durable in the source there"));
                }
                let place = (progress.link.0.get(), shard.number());
                if let Some(position) =
                    position.filter(|it| self.committed.get(&place).is_none_or(|at| at.index < it.index))
                {
                    self.committed.insert(place, position);
                }
                if !shard.is_serving(node.now()) {
                    continue;
                }
                let earlier = position.map_or(self.reached.get(&place).copied(), |it| self.reached.insert(place, it));
                if earlier.is_some_and(|earlier| {
                    position.is_none_or(|it| {
                        (earlier != start && it.history != earlier.history) || it.index < earlier.index
                    })
                }) {
                    faults.push(says("does not continue what it was"));
                }
                counts.extend((earlier != position).then_some(Count::RelayedSteps));
                counts.extend((position.is_some() && progress.staged.is_some()).then_some(Count::StagedBesideKeys));
            }
        }
        counts.into_iter().for_each(|count| self.clusters[region].stats.count(count));
        faults.into_iter().for_each(|says| self.require(false, Rule::Copy, || says));
    }
}

/// The operator.
impl Regions {
    fn begin_a_command(&mut self) {
        // A command may be killed at any step, and is then run again.
        if self.command.is_some() && self.op.is_none() && self.rng.u32(..200) == 0 {
            let again = |it| {
                if matches!(it, Command::Promote | Command::Switch(_)) {
                    it
                } else {
                    Command::Follow { discards: self.primary == 1 || !self.states.is_empty() }
                }
            };
            self.command = self.command.take().map(again);
        }
        if self.command.is_some() || self.op.is_some() {
            return;
        }
        if self.rng.percent(5) {
            let plan = self.plan(self.primary, true);
            self.require(plan.is_none() || self.has_disasters, Rule::Copy, || {
                "swapped addresses would wipe the primary".into()
            });
        }
        self.command = match self.rng.u32(..1_000) {
            0..20 if !self.is_followed => Some(Command::Follow { discards: true }),
            0 => Some(Command::Follow { discards: self.rng.bool() }),
            1..4 if !self.has_disasters => Some(Command::Promote),
            4..6 if !self.has_disasters => Some(Command::Switch(self.now())),
            _ => None,
        };
        if matches!(self.command, Some(Command::Promote)) {
            self.prepare_for_a_promotion();
        }
    }

    fn plan(&mut self, standby: usize, discards: bool) -> Option<Following> {
        let (own, source) = (self.clusters[standby].placement()?, self.clusters[1 - standby].placement()?);
        Following::plan(&own, (&source, &["far:1".to_owned()]), discards, RoleId::from_entropy(self.rng.u64(..))).ok()
    }

    fn take_a_step(&mut self) {
        if let Some((region, op)) = self.op.take() {
            return self.submit(region, op);
        }
        let (standby, fresh_id) = (1 - self.primary, RoleId::from_entropy(self.rng.u64(..)));
        let is_current = |region: usize| {
            self.clusters[region].placement().is_some_and(|it| it.version >= self.least_versions[region])
        };
        let Some(placement) = self.clusters[standby].placement().filter(|_| is_current(0) && is_current(1)) else {
            return;
        };
        let cluster = &self.clusters[standby];
        let state_of = |shard| cluster.statuses(shard).iter().find_map(|(_, status)| ShardState::of(status));
        let step = match &self.command {
            None => return,
            &Some(Command::Switch(began)) => return self.switch_over(began),
            &Some(Command::Follow { discards }) => {
                // Two clusters that were never copies of each other need no discard, and get none.
                let following = self.plan(standby, discards).or_else(|| self.plan(standby, false));
                self.op = following.as_ref().map(|it| (self.primary, it.attachment.clone()));
                self.is_followed &= following.is_none();
                return self.command = following.map(|it| Command::Following(it.into()));
            }
            Some(Command::Following(following)) => following.next_step(&placement, state_of),
            Some(Command::Promote) => next_step(Role::Primary, &placement, state_of, fresh_id),
        };
        match step {
            Step::Wait(_) => {}
            Step::Submit(op) => self.op = Some((standby, op)),
            Step::HasKeys(_) | Step::NotWhole(_) => self.command = None,
            Step::Done => self.finish(standby),
        }
    }

    fn submit(&mut self, region: usize, op: AdminOp) {
        self.billing.note(region, &op);
        let cluster = &mut self.clusters[region];
        let outcomes = cluster.awake().filter_map(|(_, node)| submit_admin_op(node, &op, None).ok());
        match Vec::from_iter(outcomes).pop() {
            Some(Outcome::InForce(version)) => {
                cluster.trace(format_args!("ADMIN in region {region}: {op:?}"));
                self.least_versions[region] = if self.has_disasters { 0 } else { version };
            }
            Some(Outcome::Refused(why)) => cluster.trace(format_args!("refused: {why}")),
            Some(Outcome::Pending) | None => self.op = Some((region, op)),
        }
        Vec::from_iter(cluster.members().map(|(_, node)| node.placement())).iter().for_each(|it| cluster.notice(it));
    }

    fn finish(&mut self, standby: usize) {
        let is_promotion = matches!(self.command.take(), Some(Command::Promote));
        let cluster = &mut self.clusters[standby];
        cluster.stats.count(if is_promotion { Count::Promotions } else { Count::StandbysMade });
        self.is_followed = !is_promotion;
        if !is_promotion {
            return;
        }
        self.primary = standby;
        let ids = cluster.placement().map(|it| it.ids_for_clients()).unwrap_or_default();
        // The id before the reign's is the link's.
        let link = ids.iter().rev().nth(1).map_or(0, |id| id.0);
        let is_whole = (0..TAGS.len() as u32).all(|shard| self.reached.contains_key(&(link, shard)));
        self.require(is_whole, Rule::Copy, || "a standby was promoted without a copy of every shard".into());
    }
}

/// The committed keys, each with its encoded value and deadline.
fn keys_of(shard: &Shard) -> Keys {
    let (mut snapshot, mut chunk, mut keys) = (shard.store().snapshot().keys_only(), Vec::new(), Keys::new());
    while snapshot.next_chunk(&mut chunk) {
        let records = edkv_store::split_chunk(&chunk).expect("it is a snapshot's");
        keys.extend(records.map(|(key, record)| (key.to_vec(), record.to_vec())));
    }
    keys
}
