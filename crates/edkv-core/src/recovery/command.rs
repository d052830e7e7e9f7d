//! The steps of `edkv recover`. They reach nodes, time and the operator only through an [`Environment`].
//!
//! A run keeps no state, and may be abandoned at any `await`. Its shards then stay closed until another run, which closes
//! them again under its own id, and so voids whatever the first had seeded.

use edkv_wire::{META_GROUP, Version};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use edkv_cluster::{ClusterId, Node, Placement, RecoveryStep};

use super::request::{Description, Step};
use super::returned_rules::ReturnedRules;
use super::seeding::Seeding;
use super::survey::{Nodes, Outcomes};
use super::view::View;
use super::{Options, Plan, Planned, Problem, QuorumStatus, Reply, Request, Seed, Source, StepError};
use crate::bootstrap::{self, Stage};

/// A shard's chunks of keys in a backup, or the error from reading them.
pub type Chunks = Box<dyn Iterator<Item = Result<Vec<u8>, String>>>;

/// The command's I/O.
#[expect(async_fn_in_trait, reason = "the command stays on one thread")]
pub trait Environment {
    /// Sends the requests in parallel, and returns the replies that arrive in time. A request without a reply may still
    /// take effect, at any later time.
    async fn call(&mut self, requests: Vec<(Node, Request)>) -> Vec<Option<Reply>>;
    /// Like [`Self::call`], but with bootstrap requests, for nodes that may belong to no cluster.
    async fn call_newcomers(&mut self, requests: Vec<(Node, bootstrap::Request)>) -> Vec<Option<Stage>>;
    /// Sleeps for `span`.
    async fn pause(&mut self, span: Duration);
    /// The time since any fixed moment. Used only for timeouts.
    fn elapsed(&self) -> Duration;
    /// The time of day, which helps to [date](edkv_cluster::Founding::at) a refounding.
    fn unix_ms(&self) -> u64;
    /// A random number.
    fn entropy(&mut self) -> u64;
    /// Shows the operator what may be lost, and returns whether to continue.
    async fn confirm(&mut self, placement: &Placement, plan: &Plan) -> bool;
    /// Opens the operator's backup of `shard`.
    fn backup(&mut self, shard: u32) -> Result<Chunks, String>;
}

/// What a run has done.
#[derive(Clone, Debug)]
pub struct Progress {
    /// The latest placement that the run knew. Its [latest id](Placement::latest_id) is the one for clients to name.
    pub placement: Placement,
    /// The nodes of other clusters that have joined this one.
    pub adopted: Vec<String>,
    /// The changes of users and settings that only those nodes knew, and that the run did not get to make again.
    pub lost_rules: BTreeSet<String>,
    /// The groups whose new histories are serving.
    pub recovered: BTreeSet<u32>,
    /// The groups that the run may have stopped, and that do not serve yet. The run has no effect, now or later, on any
    /// group that is neither here nor in `recovered`.
    pub pending: BTreeSet<u32>,
}

/// A run that stopped.
#[derive(Clone, Debug)]
pub struct Failure {
    /// What stopped the run.
    pub problem: Problem,
    /// The state that the run left.
    pub progress: Box<Progress>,
}

/// One run of `edkv recover`.
pub struct Command<E> {
    nodes: Nodes<E>,
    options: Options,
    /// The timeout for a leader to step down, and for a new history to serve.
    wait: Duration,
    adopted: Vec<String>,
    /// The placements of the nodes that were in other clusters.
    given_up: Vec<Placement>,
    recovered: BTreeSet<u32>,
    pending: BTreeSet<u32>,
}

impl<E: Environment> Command<E> {
    /// `placement` may be out of date, or of a cluster that a refounding has replaced.
    pub fn new(environment: E, placement: Placement, options: Options, step_timeout: Duration, wait: Duration) -> Self {
        // A replica counts as closed only once its follower lease is over.
        let step_timeout = step_timeout + 2 * placement.settings.timing.lease;
        let (adopted, given_up, recovered, pending) = Default::default();
        Self {
            nodes: Nodes::new(environment, placement, step_timeout),
            options,
            wait,
            adopted,
            given_up,
            recovered,
            pending,
        }
    }

    /// Recovers the groups that have no quorum, if the operator agrees.
    pub async fn recover(mut self) -> Result<Progress, Failure> {
        let outcome = self.try_recover().await;
        let Self { nodes, adopted, given_up, recovered, mut pending, .. } = self;
        if mutant::on("fail-without-saying-pending") {
            pending.clear();
        }
        let lacking = |other| Vec::from_iter(ReturnedRules::of(other, &nodes.view.placement).with_consent().in_words());
        let lost_rules = given_up.iter().filter(|_| !adopted.is_empty()).flat_map(lacking).collect();
        let progress = Progress { placement: nodes.view.placement, adopted, lost_rules, recovered, pending };
        match outcome {
            Err(Problem::NothingToRecover) if !progress.adopted.is_empty() => Ok(progress),
            Err(problem) => Err(Failure { problem, progress: Box::new(progress) }),
            Ok(()) => Ok(progress),
        }
    }

    async fn try_recover(&mut self) -> Result<(), Problem> {
        self.nodes.choose_cluster(self.options.cluster_id).await?;
        // A node that knows none of the running members refuses them all, and its replicas may complete a quorum. So may
        // an outsider's.
        self.nodes.spread_placement().await;
        self.given_up = self.nodes.placements_of_outsiders();
        self.adopt_outsiders().await?;
        self.await_settling().await?;
        self.return_rules().await?;
        self.find_empty_nodes().await;
        let plan = self.options.plan(&self.nodes.view)?;
        let groups = if let Plan::Recover { groups, .. } = &plan { &groups[..] } else { &[] };
        for planned in groups.iter().filter(|planned| planned.source == Source::Backup) {
            self.nodes.environment.backup(planned.group).map(drop).map_err(Problem::Backup)?;
        }
        self.confirm(&plan).await?;
        let admitted = self.admit_empty_nodes().await;
        // Admission errors matter only if there is nothing else to do. In a recovery, such a node counts as down.
        if groups.is_empty() {
            return admitted;
        }
        if groups.iter().any(|planned| planned.group == META_GROUP) {
            self.refound(&Vec::from_iter(groups.iter().map(|planned| planned.group))).await?;
            self.return_rules().await?;
        }
        self.recover_shards(groups.iter().filter(|planned| planned.group != META_GROUP).collect()).await?;
        self.await_voters().await;
        Ok(())
    }

    async fn confirm(&mut self, plan: &Plan) -> Result<(), Problem> {
        let Nodes { environment, view, .. } = &mut self.nodes;
        if environment.confirm(&view.with_logged_rules(), plan).await { Ok(()) } else { Err(Problem::NotConfirmed) }
    }

    /// Takes up the rules of the placements that are given up, unless that must wait for the meta group's recovery.
    async fn return_rules(&mut self) -> Result<(), Problem> {
        let must_wait = self.nodes.view.quorum_status(META_GROUP).is_stuck();
        if must_wait { Ok(()) } else { self.nodes.return_rules(&self.given_up).await }
    }

    /// Moves the nodes that are in another cluster to this one, if the operator agrees.
    async fn adopt_outsiders(&mut self) -> Result<(), Problem> {
        let view = &self.nodes.view;
        if view.outsiders.is_empty() {
            return Ok(());
        }
        let losses = |(&node, outsider): (&u32, &Description)| {
            let is_replaced = |group, history: &String| {
                !view.placement.has_group(group)
                    || view.placement.group(group).history.id.is_some_and(|id| id.to_string() != *history)
            };
            let replaced =
                outsider.replicas.iter().filter(|it| it.history.iter().any(|own| is_replaced(it.shard, own)));
            let shards = replaced.map(|it| it.shard).filter(|&group| group != META_GROUP);
            (view.name(node).to_owned(), shards.collect())
        };
        let rules =
            self.given_up.iter().flat_map(|it| Vec::from_iter(ReturnedRules::of(it, &view.placement).in_words()));
        let plan = Plan::Adopt { nodes: view.outsiders.iter().map(losses).collect(), rules: rules.collect() };
        let steps = adoptions(&view.outsiders, &view.placement, None);
        self.confirm(&plan).await?;
        if self.would_forget_rules() {
            return self.refound_with_outsiders().await;
        }
        self.return_rules().await?;
        for ((node, group), outcome) in self.nodes.take_steps(steps).await {
            match outcome {
                Some(Ok(_)) => self.adopted.push(self.nodes.view.name(node).to_owned()),
                failed => return Err(self.nodes.refusal(node, group, failed.and_then(Result::err))),
            }
        }
        Ok(())
    }

    /// Whether only the outsiders know some rules, which the meta group cannot take up.
    fn would_forget_rules(&self) -> bool {
        let (view, own) = (&self.nodes.view, &self.nodes.view.placement);
        let has_more = |other| !ReturnedRules::of(other, own).with_consent().is_empty();
        own.cluster_version >= Version::THIRD
            && view.quorum_status(META_GROUP).is_stuck()
            && self.given_up.iter().any(has_more)
    }

    /// Moves the outsiders straight to a refounded cluster, whose first placement has their rules. So they keep those
    /// wherever the run stops.
    async fn refound_with_outsiders(&mut self) -> Result<(), Problem> {
        let outsiders = Vec::from_iter(self.nodes.view.outsiders.keys().copied());
        self.nodes.view.joining =
            self.nodes.view.outsiders.iter().map(|(&node, it)| (node, (it.cluster, it.version))).collect();
        self.nodes.poll().await?;
        self.find_empty_nodes().await;
        let plan = self.options.plan_refounding(&self.nodes.view)?;
        self.confirm(&plan).await?;
        // A node that is not admitted counts as down.
        _ = self.admit_empty_nodes().await;
        let refounded = self.refound(&[META_GROUP]).await;
        let view = &self.nodes.view;
        let has_joined = |node: &&u32| view.nodes.get(node).is_some_and(|it| it.cluster == view.placement.cluster_id);
        self.adopted.extend(outsiders.iter().filter(has_joined).map(|&node| view.name(node).to_owned()));
        refounded
    }

    /// Waits for replaced replicas to start again, and for leaders without a quorum to step down, which can take ten
    /// leases. Otherwise the plan would skip their groups.
    async fn await_settling(&mut self) -> Result<(), Problem> {
        let options = &self.options;
        let find = |view: &View, is: &dyn Fn(u32) -> bool| {
            view.groups().find(|&group| options.covers(group) && is(group)).map(Problem::HasQuorum)
        };
        // A replica that cannot save its keys counts as empty.
        _ = self.nodes.poll_until(self.nodes.step_timeout, |view| find(view, &|group| !view.is_settled(group))).await;
        // A leader serves for a lease after it has lost its quorum. One that serves for longer reaches nodes that this
        // command does not. The meta group may keep a longer lease than the setting.
        let lease = self.nodes.view.placement.settings.timing.lease.max(crate::rebalance::AMPLE_LEASE);
        let in_doubt = |view: &View| find(view, &|group| view.serves_without_visible_quorum(group));
        if in_doubt(&self.nodes.view).is_some() {
            _ = self.nodes.poll_until(2 * lease, in_doubt).await;
        }
        let is_losing_quorum = |view: &View, group| {
            let quorum_status = view.quorum_status(group);
            view.replicas(group).any(|(_, it)| it.leader.is_some())
                && (quorum_status == QuorumStatus::LosingQuorum || quorum_status.is_stuck())
                && quorum_status != QuorumStatus::Closed
        };
        self.nodes.poll_until(self.wait, |view| find(view, &|group| is_losing_quorum(view, group))).await
    }

    async fn find_empty_nodes(&mut self) {
        let Nodes { environment, view, .. } = &mut self.nodes;
        let silent = view.placement.nodes.iter().filter(|node| !view.nodes.contains_key(&node.number));
        let (numbers, requests): (Vec<_>, _) =
            silent.map(|node| (node.number, (node.clone(), bootstrap::Request::Describe))).unzip();
        let stages = numbers.into_iter().zip(environment.call_newcomers(requests).await);
        let is_empty = |stage: &Stage| stage.is_empty() || *stage == Stage::Unidentified;
        view.empty = stages.filter_map(|(node, stage)| Some((node, stage.filter(is_empty)?))).collect();
    }

    /// Sends the cluster id to the empty nodes, since too few members may be left to do so, and waits for them to
    /// start.
    async fn admit_empty_nodes(&mut self) -> Result<(), Problem> {
        let Nodes { environment, view, step_timeout, .. } = &mut self.nodes;
        let (empty, placement, limit) =
            (std::mem::take(&mut view.empty), Arc::new(view.placement.clone()), *step_timeout);
        let join = |(&node, &seen): (&u32, &Stage)| {
            Some((placement.node(node)?.clone(), bootstrap::Request::Join { seen, placement: placement.clone() }))
        };
        environment.call_newcomers(empty.iter().filter_map(join).collect()).await;
        let obstacle = |view: &View| {
            let missing = empty.keys().find(|node| !view.nodes.contains_key(node));
            missing.map(|&node| Problem::NotStarted(view.name(node).to_owned()))
        };
        if empty.is_empty() { Ok(()) } else { self.nodes.poll_until(limit, obstacle).await }
    }

    /// Moves the running nodes to a new cluster, whose meta group starts from the latest placement that any of them has.
    async fn refound(&mut self, planned: &[u32]) -> Result<(), Problem> {
        self.nodes.poll().await?;
        let (id, view) = (ClusterId(self.nodes.environment.entropy()), &self.nodes.view);
        let running = BTreeSet::from_iter(view.nodes.keys().copied());
        if !view.quorum_status(META_GROUP).is_stuck() || !view.outsiders.is_empty() {
            return Err(Problem::Changed(META_GROUP));
        }
        // The nodes that were empty have only now said which others they have heard of.
        let stopped = |group| view.nodes_of(group).intersection(&running).copied().collect();
        self.options.check_no_quorum_is_left(view, planned, stopped)?;
        let numbers = view.nodes.values().map(|node| node.numbers).max().unwrap_or(0);
        let (known, now) = (self.nodes.dates_of_others(), view.unix_ms(self.nodes.environment.unix_ms()));
        let mut placement = view.with_logged_rules().refounded(id, numbers).replacing(&known).dated(now);
        for other in self.given_up.iter().filter(|_| !view.joining.is_empty()) {
            let rules = ReturnedRules::of(other, &placement).with_consent();
            rules.write_into(&mut placement).map_err(|_| Problem::RulesNotTaken)?;
        }
        let steps = adoptions(&view.nodes, &placement, Some(view.seed(META_GROUP, id, &running)));
        self.pending.insert(META_GROUP);
        let outcomes = self.nodes.take_steps(steps).await;
        self.nodes.turn_to(placement);

        // A node that has missed its step follows by itself, once the new meta group works.
        let replicas = &self.nodes.view.placement.meta_group.replicas;
        let failed = outcomes.iter().filter(|((node, _), it)| replicas.contains(node) && !matches!(it, Some(Ok(_))));
        let failed = Vec::from_iter(failed.map(|(&(node, _), it)| (node, it.clone().and_then(Result::err))));
        let seeded = replicas.iter().filter(|node| running.contains(node)).count() - failed.len();
        if let Some(&(node, error)) = failed.first().filter(|_| 2 * seeded <= replicas.len()) {
            return Err(self.nodes.refusal(node, META_GROUP, error));
        }
        self.await_serving(&[META_GROUP], id).await
    }

    /// Closes, seeds and opens the shards of `plan`.
    async fn recover_shards(&mut self, mut plan: Vec<&Planned>) -> Result<(), Problem> {
        self.nodes.poll().await?;
        let view = &self.nodes.view;
        // A replica that was waiting for a lost placement runs again in a refounded cluster.
        plan.retain(|it| it.source != Source::Replica || view.quorum_status(it.group).is_stuck());
        if let Some(changed) = plan.iter().find(|it| !view.quorum_status(it.group).is_stuck() || !it.is_as_shown(view))
        {
            return Err(Problem::Changed(changed.group));
        }
        let shards = Vec::from_iter(plan.iter().map(|planned| planned.group));
        self.options.check_no_quorum_is_left(view, &shards, |shard| view.nodes_of(shard))?;
        let Some(&first) = shards.first() else { return Ok(()) };
        let obstacle = |view: &View| view.leader(META_GROUP).is_none().then_some(Problem::MetaGroupUnsettled);
        self.nodes.poll_until(self.nodes.step_timeout, obstacle).await?;

        let id = ClusterId(self.nodes.environment.entropy());
        self.pending.extend(&shards);
        let closing = plan.iter().map(|planned| (planned.group, planned.history)).collect();
        self.commit(RecoveryStep::Close { id, shards: closing }, first).await?;
        self.await_closing(&shards, id).await?;
        Seeding::new(&mut self.nodes, id).seed(&plan).await?;
        self.commit(RecoveryStep::Open { id, shards: shards.clone() }, first).await?;
        self.await_serving(&shards, id).await
    }

    /// Has the meta group commit `step`, which concerns `shard` among others.
    async fn commit(&mut self, step: RecoveryStep, shard: u32) -> Result<(), Problem> {
        let View { placement, nodes, .. } = &self.nodes.view;
        let step = Step::Commit(placement.cluster_id, step);
        let holders = self.nodes.view.nodes_of(META_GROUP).into_iter().filter(|node| nodes.contains_key(node));
        let steps = holders.map(|node| (node, META_GROUP, step.clone())).collect();
        let verdict = |outcomes: &Outcomes| {
            outcomes.values().flatten().find(|outcome| **outcome != Err(StepError::Busy)).map(Result::is_ok)
        };
        match verdict(&self.nodes.take_steps_until(steps, |outcomes| verdict(outcomes).is_some()).await) {
            Some(true) => Ok(()),
            Some(false) => Err(Problem::Changed(shard)),
            None => Err(Problem::MetaGroupUnsettled),
        }
    }

    /// Waits until the closed replicas leave each of `shards` without a quorum, and without a lease. Their logs are then
    /// final, and one of them has every synced put that their disks have kept.
    async fn await_closing(&mut self, shards: &[u32], id: ClusterId) -> Result<(), Problem> {
        let has_changed = |view: &View, shard: u32, wants_all: bool| {
            view.placement.group(shard).history.closed_by != Some(id)
                || (wants_all && view.closed_by(shard, id) != view.nodes_of(shard))
        };
        let options = &self.options;
        let obstacle = |wants_all| {
            move |view: &View| match shards.iter().find(|&&shard| has_changed(view, shard, wants_all)) {
                Some(&shard) => Some(Problem::Changed(shard)),
                None => options.check_no_quorum_is_left(view, shards, |shard| view.closed_by(shard, id)).err(),
            }
        };
        // A lease that was granted before the setting was lowered may still be running.
        let limit =
            self.nodes.step_timeout + self.nodes.view.nodes.values().map(|it| it.lease).max().unwrap_or_default();
        match self.nodes.poll_until(limit, obstacle(true)).await {
            Ok(()) => Ok(()),
            Err(_) => obstacle(false)(&self.nodes.view).map_or(Ok(()), Err),
        }
    }

    /// Waits until the history `id` of each of `groups` serves.
    async fn await_serving(&mut self, groups: &[u32], id: ClusterId) -> Result<(), Problem> {
        let is_open = |view: &View, group: u32| {
            let history = view.placement.group(group).history;
            history.id == Some(id) && !history.is_closed()
        };
        let serves = |view: &View, group| {
            is_open(view, group) && view.leader(group).is_some() && view.placement.is_established()
        };
        let waiting = |view: &View| groups.iter().copied().find(|&group| !serves(view, group));
        // Loading a large seed takes long, so the short timeout runs only while a group has no chance.
        let has_chance = |view: &View, group| {
            is_open(view, group) && (!view.is_settled(group) || !view.quorum_status(group).is_stuck())
        };
        let deadline = self.nodes.environment.elapsed() + self.wait;
        loop {
            let limit = self.nodes.step_timeout.min(deadline.saturating_sub(self.nodes.environment.elapsed()));
            let outcome = self.nodes.poll_until(limit, |view| waiting(view).map(Problem::NotServing)).await;
            for &group in groups.iter().filter(|&&group| serves(&self.nodes.view, group)) {
                self.pending.remove(&group);
                self.recovered.insert(group);
            }
            let is_worth_it = waiting(&self.nodes.view).is_some_and(|group| has_chance(&self.nodes.view, group));
            if !is_worth_it || self.nodes.environment.elapsed() >= deadline {
                return outcome;
            }
        }
    }

    /// Waits until all the running replicas of the recovered groups count, so that one may fail. The recovery has
    /// succeeded even if this wait times out.
    async fn await_voters(&mut self) {
        let is_whole = |view: &View, group: u32| {
            let is_replica = |node| view.placement.group(group).replicas.contains(&node);
            view.is_settled(group) && view.replicas(group).all(|(node, it)| it.verified || !is_replica(node))
        };
        let obstacle =
            |view: &View| self.recovered.iter().copied().find(|&it| !is_whole(view, it)).map(Problem::NotServing);
        _ = self.nodes.poll_until(self.nodes.step_timeout.min(self.wait), obstacle).await;
    }
}

/// The steps that move `nodes` to the cluster of `placement`.
fn adoptions(nodes: &BTreeMap<u32, Description>, placement: &Placement, seed: Option<Seed>) -> Vec<(u32, u32, Step)> {
    let step = |(&node, &Description { token, version, .. }): (&u32, &Description)| {
        let (placement, seed) = (Box::new(placement.clone()), seed.clone());
        (node, META_GROUP, Step::Adopt { token, version, placement, seed })
    };
    nodes.iter().map(step).collect()
}
