//! The steps of `edkv recover`. They reach nodes, time and the operator only through an [`Environment`].
//!
//! A run keeps no state, and may be abandoned at any `await`. Its shards then stay closed until another run, which closes
//! them again under its own id, and so voids whatever the first had seeded.

use edkv_wire::{META_GROUP, Version};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use edkv_acl::Users;
use edkv_cluster::{ClusterId, Placement, RecoveryStep};

use super::request::{Description, Step};
use super::returned_keys::returned_keys;
use super::rules::{LoggedRules, replace_users};
use super::seeding::Seeding;
use super::survey::{Nodes, Outcomes};
use super::view::View;
use super::{Environment, Options, Plan, Planned, Problem, QuorumStatus, Seed, Source, StepError};
use crate::bootstrap::{self, Stage};

/// What a run has done.
#[derive(Clone, Debug)]
pub struct Progress {
    /// The latest placement that the run knew. Its [latest id](Placement::latest_id) is the one for clients to name.
    pub placement: Placement,
    /// The nodes of other clusters that have joined this one.
    pub adopted: Vec<String>,
    /// The values of `durable_keys` with the patterns that only those nodes knew, if the run did not get to set them.
    pub lost_keys: BTreeSet<String>,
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
    /// The surviving users, as of the last plan that the operator agreed to.
    agreed_users: Users,
    recovered: BTreeSet<u32>,
    pending: BTreeSet<u32>,
}

impl<E: Environment> Command<E> {
    /// `placement` may be out of date, or of a cluster that a refounding has replaced.
    pub fn new(environment: E, placement: Placement, options: Options, step_timeout: Duration, wait: Duration) -> Self {
        // A replica counts as closed only once its follower lease is over.
        let step_timeout = step_timeout + 2 * placement.settings.timing.lease;
        let (adopted, given_up, agreed_users, recovered, pending) = Default::default();
        Self {
            nodes: Nodes::new(environment, placement, step_timeout),
            options,
            wait,
            adopted,
            given_up,
            agreed_users,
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
        let lacking = |other| Some(returned_keys(other, &nodes.view.placement)?.as_str().to_owned());
        let lost_keys = given_up.iter().filter(|_| !adopted.is_empty()).filter_map(lacking).collect();
        let progress = Progress { placement: nodes.view.placement, adopted, lost_keys, recovered, pending };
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
        self.return_keys().await?;
        self.find_empty_nodes().await;
        let plan = self.options.plan(&self.nodes.view)?;
        self.check_users_can_be_replaced(&plan)?;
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
        if plan.refounds() {
            self.refound(&Vec::from_iter(groups.iter().map(|planned| planned.group))).await?;
            self.return_keys().await?;
        }
        self.recover_shards(groups.iter().filter(|planned| planned.group != META_GROUP).collect()).await?;
        self.await_voters().await;
        Ok(())
    }

    async fn confirm(&mut self, plan: &Plan) -> Result<(), Problem> {
        let Nodes { environment, view, .. } = &mut self.nodes;
        let mut placement = view.with_logged_rules();
        self.agreed_users = placement.users.clone();
        if plan.refounds() {
            if let Some(list) = &self.options.users {
                replace_users(&mut placement, list).map_err(|why| Problem::UsersNotReplaced(why.0))?;
            }
            let has_had_users = self.given_up.iter().chain([&placement]).any(|it| it.users.version > 0)
                || LoggedRules::name_a_user(view.nodes.values());
            if has_had_users && !environment.approve_users(&placement.users).await {
                return Err(Problem::UsersNotApproved);
            }
        }
        if environment.confirm(&placement, plan).await { Ok(()) } else { Err(Problem::NotConfirmed) }
    }

    /// Only a refounding replaces the users. An earlier run with the same list may have done that already.
    fn check_users_can_be_replaced(&self, plan: &Plan) -> Result<(), Problem> {
        let placement = &self.nodes.view.placement;
        let why = match &self.options.users {
            Some(_) if placement.cluster_version < Version::THIRD => "this cluster's version has no users",
            Some(list) if !plan.refounds() && list.listing() != placement.users.listing() => {
                "the meta group has not lost its quorum, so change them with `ACL SETUSER`"
            }
            _ => return Ok(()),
        };
        Err(Problem::UsersNotReplaced(why.to_owned()))
    }

    /// Takes up the durable keys of the placements that are given up, unless that must wait for the meta group's recovery.
    async fn return_keys(&mut self) -> Result<(), Problem> {
        let must_wait = self.nodes.view.quorum_status(META_GROUP).is_stuck();
        if must_wait { Ok(()) } else { self.nodes.return_keys(&self.given_up).await }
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
        let durable_keys = self.given_up.iter().filter_map(|it| returned_keys(it, &view.placement)).collect();
        let plan = Plan::Adopt { nodes: view.outsiders.iter().map(losses).collect(), durable_keys };
        let steps = adoptions(&view.outsiders, &view.placement, None);
        self.confirm(&plan).await?;
        if self.would_forget_keys() {
            return self.refound_with_outsiders().await;
        }
        self.return_keys().await?;
        for ((node, group), outcome) in self.nodes.take_steps(steps).await {
            match outcome {
                Some(Ok(_)) => self.adopted.push(self.nodes.view.name(node).to_owned()),
                failed => return Err(self.nodes.refusal(node, group, failed.and_then(Result::err))),
            }
        }
        Ok(())
    }

    /// Whether only the outsiders know some durable keys, which the meta group cannot take up.
    fn would_forget_keys(&self) -> bool {
        let (view, own) = (&self.nodes.view, &self.nodes.view.placement);
        let has_more = |other| returned_keys(other, own).is_some();
        own.cluster_version >= Version::THIRD
            && view.quorum_status(META_GROUP).is_stuck()
            && self.given_up.iter().any(has_more)
    }

    /// Moves the outsiders straight to a refounded cluster, whose first placement has their durable keys. So they keep those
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
        let placement =
            self.with_agreed_rules(view.with_logged_rules().refounded(id, numbers).replacing(&known).dated(now))?;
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

    /// `founding`, with the users that the operator has agreed to, and the durable keys of the outsiders that it takes in.
    fn with_agreed_rules(&self, mut founding: Placement) -> Result<Placement, Problem> {
        match &self.options.users {
            Some(list) => replace_users(&mut founding, list).map_err(|why| Problem::UsersNotReplaced(why.0))?,
            None if founding.users != self.agreed_users => return Err(Problem::Changed(META_GROUP)),
            None => {}
        }
        for other in self.given_up.iter().filter(|_| !self.nodes.view.joining.is_empty()) {
            if let Some(patterns) = returned_keys(other, &founding) {
                (founding.settings.durable_keys, founding.durable_keys_version) = (patterns, founding.version + 1);
            }
        }
        Ok(founding)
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
