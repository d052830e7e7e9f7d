//! The command's dealings with the nodes: polling them, finding which cluster they make, and sending them steps.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use edkv_cluster::{ClusterId, Placement};
use edkv_wire::META_GROUP;

use super::request::{Answer, Body, Description, Request, Step};
use super::returned_keys::returned_keys;
use super::rules::LoggedRules;
use super::view::View;
use super::{Environment, Problem, StepError};

/// The pause between two polls of the whole cluster.
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The pause before a step is sent again.
const RETRY_PAUSE: Duration = Duration::from_millis(5);
/// The most bytes of keys in one request, unless it has only one chunk.
const MAX_REQUEST_BYTES: usize = 2 << 20;

/// The result of each step, by node and group. `None` if the node did not reply.
pub(super) type Outcomes = BTreeMap<(u32, u32), Option<Result<Vec<u8>, StepError>>>;

/// The running nodes, as one run of the command reaches them.
pub(super) struct Nodes<E> {
    pub(super) environment: E,
    pub(super) view: View,
    /// The timeout for one step at one node.
    pub(super) step_timeout: Duration,
    /// The latest placement of every other cluster that a node has been seen in.
    others: BTreeMap<ClusterId, Placement>,
}

impl<E: Environment> Nodes<E> {
    pub(super) fn new(environment: E, placement: Placement, step_timeout: Duration) -> Self {
        Self { environment, view: View::new(placement), step_timeout, others: BTreeMap::new() }
    }

    /// Polls the nodes, and turns the view to the cluster that is to go on. Refoundings may have left several.
    pub(super) async fn choose_cluster(&mut self, named: Option<ClusterId>) -> Result<(), Problem> {
        // Another cluster's placement may list more nodes, and those may be of yet another.
        let mut surveyed = BTreeSet::new();
        loop {
            self.poll().await?;
            surveyed.insert(self.view.placement.cluster_id);
            let chosen = self.best_cluster(named)?;
            if let Some(placement) = self.others.get(&chosen).cloned() {
                self.turn_to(placement);
                if !surveyed.contains(&chosen) {
                    continue;
                }
            }
            // No poll may follow, since a node that it found would not have been compared.
            return self.check_ids();
        }
    }

    /// The cluster that has the ids which the operator has named, and that leaves the others nothing of their own. No
    /// count or clock could show which of two rivals is in use.
    fn best_cluster(&self, named: Option<ClusterId>) -> Result<ClusterId, Problem> {
        let View { placement, nodes, outsiders, .. } = &self.view;
        let described = || nodes.iter().chain(outsiders);
        let mut clusters = Vec::from_iter(self.others.values().chain([placement]));
        let in_files = described().filter_map(|(&node, it)| Some((it.required_id?, Some(self.view.name(node)))));
        for (id, node) in named.map(|id| (id, None)).into_iter().chain(in_files) {
            clusters.retain(|cluster| cluster.ids.contains(&id));
            if clusters.is_empty() {
                return Err(Problem::LacksId(id, node.map(str::to_owned)));
            }
        }
        let members = |cluster: &Placement| {
            let members = described().filter(|(_, it)| it.cluster == cluster.cluster_id);
            Vec::from_iter(members.map(|(&node, _)| self.view.name(node).to_owned()))
        };
        // The later cluster may be a mistake, if enough of the earlier one is left to go on. A node that has heard of the later
        // one and stays out may know better, since it also counts silent members and stand-ins.
        let could_go_on = |earlier: &Placement, later: &Placement| {
            let has_data = |it: &Description| it.replicas.iter().any(|replica| replica.history.is_some());
            let left = || described().filter(|(_, it)| it.cluster == earlier.cluster_id && has_data(it));
            let remaining = if left().any(|(_, it)| it.successor.is_some()) {
                earlier.nodes.iter().map(|it| it.number).collect()
            } else {
                left().map(|(&node, _)| node).collect()
            };
            later.is_established() && later.ends_a_majority_of(earlier, &remaining)
        };
        let covers_all = |it: &&&Placement| {
            clusters.iter().all(|other| it.covers(other) && !could_go_on(other, it))
                || mutant::on("choose-between-rival-clusters")
        };
        let best = clusters.iter().filter(covers_all).max_by_key(|it| (members(it).len(), it.version));
        let rivals = || Problem::RivalClusters(clusters.iter().map(|it| (it.latest_id(), members(it))).collect());
        best.map(|it| it.cluster_id).ok_or_else(rivals)
    }

    /// Fails if a node's replicas would never run in this cluster.
    fn check_ids(&self) -> Result<(), Problem> {
        let View { placement, nodes, outsiders, .. } = &self.view;
        let lacking = |(&node, it): (&u32, &Description)| {
            let id = it.required_id.filter(|id| !placement.ids.contains(id))?;
            Some(Problem::LacksId(id, Some(self.view.name(node).to_owned())))
        };
        nodes.iter().chain(outsiders).find_map(lacking).map_or(Ok(()), Err)
    }

    /// From now on, the nodes of every other cluster than that of `placement` are outsiders.
    pub(super) fn turn_to(&mut self, placement: Placement) {
        self.others.remove(&placement.cluster_id);
        let View { placement: former, mut nodes, outsiders, .. } =
            std::mem::replace(&mut self.view, View::new(placement));
        self.others.insert(former.cluster_id, former);
        nodes.extend(outsiders);
        self.view.sort(nodes);
    }

    /// The [dates](edkv_cluster::Founding::at) of the refoundings of other clusters that the run or a node has met.
    pub(super) fn dates_of_others(&self) -> BTreeSet<u64> {
        let successors = self.view.nodes.values().filter_map(|node| node.successor.as_ref());
        let foundings = self.others.values().flat_map(|other| &other.foundings);
        foundings.map(|it| it.at).chain(successors.map(|it| it.charter.established_at)).collect()
    }

    /// The outsiders' placements, each with the rules that their logs hold.
    pub(super) fn placements_of_outsiders(&self) -> Vec<Placement> {
        let with_rules = |other: &Placement| {
            let mut members = self.view.outsiders.values().filter(|it| it.cluster == other.cluster_id).peekable();
            members.peek().is_some().then(|| LoggedRules::added_to(other, members))
        };
        self.others.values().filter_map(with_rules).collect()
    }

    /// Has the meta group take up the [durable keys](returned_keys) of each of `others`, and waits until that is durable.
    pub(super) async fn return_keys(&mut self, others: &[Placement]) -> Result<(), Problem> {
        for other in others {
            let deadline = self.environment.elapsed() + self.step_timeout;
            // A node of 0.1.0 would merge any users that it is given.
            let other = Placement { users: Default::default(), ..other.clone() };
            while returned_keys(&other, &self.view.placement).is_some() {
                if self.environment.elapsed() >= deadline {
                    return Err(Problem::KeysNotTaken);
                }
                let holders = self.view.nodes_of(META_GROUP).into_iter();
                self.call(holders.map(|node| (node, Body::Learn(Box::new(other.clone())))).collect()).await;
                self.environment.pause(POLL_INTERVAL).await;
                self.poll().await?;
            }
        }
        Ok(())
    }

    /// Refreshes the view, and fails if no node of the cluster answers.
    pub(super) async fn poll(&mut self) -> Result<(), Problem> {
        self.refresh().await;
        if self.view.nodes.is_empty() && self.view.outsiders.is_empty() { Err(Problem::NoAnswer) } else { Ok(()) }
    }

    /// Asks every node. Repeats if a later placement names more nodes.
    async fn refresh(&mut self) {
        loop {
            let placements = self.others.values().chain([&self.view.placement]);
            let known = BTreeMap::from_iter(placements.map(|it| (it.cluster_id, it.version)));
            let asked = Vec::from_iter(self.view.placement.nodes.iter().map(|node| node.number));
            let answers = self.call(asked.iter().map(|&node| (node, Body::Describe(known.clone()))).collect()).await;
            let mut described = BTreeMap::new();
            for (&node, answer) in asked.iter().zip(answers) {
                let Some(Answer::Description(mut description)) = answer else { continue };
                description.placement.take().into_iter().for_each(|placement| self.note(*placement));
                described.insert(node, *description);
            }
            self.view.sort(described);
            if self.view.placement.nodes.iter().all(|node| asked.contains(&node.number)) {
                return;
            }
        }
    }

    fn note(&mut self, placement: Placement) {
        let known = match placement.cluster_id {
            _ if !placement.is_valid() => return,
            id if id == self.view.placement.cluster_id => &mut self.view.placement,
            id => self.others.entry(id).or_insert_with(|| placement.clone()),
        };
        if placement.version > known.version {
            *known = placement;
        }
    }

    /// Gives the latest placement to the nodes that have an earlier one.
    pub(super) async fn spread_placement(&mut self) {
        let placement = &self.view.placement;
        let behind = self
            .view
            .nodes
            .iter()
            .filter(|(_, it)| it.cluster == placement.cluster_id && it.version < placement.version);
        self.call(behind.map(|(&node, _)| (node, Body::Learn(Box::new(placement.clone())))).collect()).await;
    }

    /// Polls the nodes until `obstacle` returns `None`, or `limit` has passed. A node that knows none of the running
    /// members hears no gossip, so each round also spreads the placement.
    pub(super) async fn poll_until(
        &mut self,
        limit: Duration,
        obstacle: impl Fn(&View) -> Option<Problem>,
    ) -> Result<(), Problem> {
        let deadline = self.environment.elapsed() + limit;
        loop {
            self.poll().await?;
            match obstacle(&self.view) {
                None => return Ok(()),
                Some(problem) if self.environment.elapsed() >= deadline => return Err(problem),
                Some(_) => {
                    self.spread_placement().await;
                    self.environment.pause(POLL_INTERVAL).await;
                }
            }
        }
    }

    /// Sends each step to its node, retrying until the node accepts or refuses the step, or the timeout passes. A node
    /// gets at most one step for each group.
    pub(super) async fn take_steps(&mut self, steps: Vec<(u32, u32, Step)>) -> Outcomes {
        self.take_steps_until(steps, |_| false).await
    }

    /// Like [`Self::take_steps`], but returns as soon as the outcomes so far are `enough`.
    pub(super) async fn take_steps_until(
        &mut self,
        steps: Vec<(u32, u32, Step)>,
        enough: impl Fn(&Outcomes) -> bool,
    ) -> Outcomes {
        let mut outcomes = Outcomes::from_iter(steps.iter().map(|&(node, group, _)| ((node, group), None)));
        let mut left = BTreeMap::<u32, Vec<_>>::new();
        steps.into_iter().for_each(|(node, group, step)| left.entry(node).or_default().push((group, step)));
        let mut progressed_at = self.environment.elapsed();
        while !left.is_empty() && !enough(&outcomes) && self.environment.elapsed() < progressed_at + self.step_timeout {
            let answers = self.call(left.iter().map(|(&node, it)| (node, Body::Steps(first_few(it)))).collect()).await;
            let before: usize = left.values().map(Vec::len).sum();
            for ((&node, steps), answer) in left.iter_mut().zip(answers) {
                let mut results = if let Some(Answer::Steps(it)) = answer { it } else { Vec::new() }.into_iter();
                steps.retain(|&(group, _)| {
                    let Some(outcome) = results.next() else { return true };
                    let is_busy = outcome == Err(StepError::Busy);
                    outcomes.insert((node, group), Some(outcome.map(serde_bytes::ByteBuf::into_vec)));
                    is_busy
                });
            }
            left.retain(|_, steps| !steps.is_empty());
            if left.values().map(Vec::len).sum::<usize>() < before {
                progressed_at = self.environment.elapsed();
            } else {
                self.environment.pause(RETRY_PAUSE).await;
            }
        }
        outcomes
    }

    /// What stopped a step for `group` at `node`.
    pub(super) fn refusal(&self, node: u32, group: u32, error: Option<StepError>) -> Problem {
        Problem::Step(group, self.view.name(node).to_owned(), error)
    }

    async fn call(&mut self, bodies: Vec<(u32, Body)>) -> Vec<Option<Answer>> {
        let placement = &self.view.placement;
        let is_known: Vec<bool> = bodies.iter().map(|&(node, _)| placement.node(node).is_some()).collect();
        let address =
            |(node, body)| Some((placement.node(node)?.clone(), Request { to: (placement.first_id(), node), body }));
        let mut replies = self.environment.call(bodies.into_iter().filter_map(address).collect()).await.into_iter();
        is_known.into_iter().map(|is_known| Some(is_known.then(|| replies.next())???.0)).collect()
    }
}

/// As many of `steps` as fit in one request.
fn first_few(steps: &[(u32, Step)]) -> Vec<(u32, Step)> {
    let mut bytes = 0;
    let fits = |(place, (_, step)): &(usize, &(u32, Step))| {
        bytes += step.bytes();
        *place == 0 || bytes <= MAX_REQUEST_BYTES
    };
    steps.iter().enumerate().take_while(fits).map(|(_, step)| step.clone()).collect()
}
