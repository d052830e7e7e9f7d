//! The command's copying of keys: from a closed replica or a backup, into a seed on a majority of each shard's replicas.

use std::collections::{BTreeMap, BTreeSet};

use edkv_cluster::ClusterId;
use serde_bytes::ByteBuf;

use super::request::Step;
use super::rules::with_rule_in_order;
use super::survey::{Nodes, Outcomes};
use super::{Chunks, Environment, Planned, Problem, Source};

/// How many shards are copied at once. The command holds a chunk for each of their replicas.
const SHARDS_AT_ONCE: usize = 16;

/// The seeding of one shard.
struct Copy {
    shard: u32,
    origin: Origin,
    /// The number of chunks sent so far.
    sent: u64,
    /// The nodes that have taken every step so far.
    takers: BTreeSet<u32>,
    is_read: bool,
}

enum Origin {
    /// The closed replica on this node.
    Node(u32),
    Chunks(Chunks),
}

/// One run's seeding.
pub(super) struct Seeding<'a, E> {
    nodes: &'a mut Nodes<E>,
    run: ClusterId,
    /// The nodes that have stopped replying. Each would otherwise cost a timeout for every few shards.
    silent: BTreeSet<u32>,
}

impl<'a, E: Environment> Seeding<'a, E> {
    pub(super) fn new(nodes: &'a mut Nodes<E>, run: ClusterId) -> Self {
        Self { nodes, run, silent: BTreeSet::new() }
    }

    /// Stores the seeds of `plan`, whose shards this run has closed on enough nodes.
    pub(super) async fn seed(mut self, plan: &[&Planned]) -> Result<(), Problem> {
        for some in plan.chunks(SHARDS_AT_ONCE) {
            let mut copies: Vec<Copy> = some.iter().map(|planned| self.prepare(planned)).collect::<Result<_, _>>()?;
            let (view, run) = (&self.nodes.view, self.run);
            let seeds = copies.iter().map(|it| (it.shard, Step::BeginSeed(view.seed(it.shard, run, &it.takers))));
            self.send(seeds.collect(), &mut copies).await?;
            while copies.iter().any(|copy| !copy.is_read) {
                let steps = self.next_steps(&mut copies).await?;
                self.send(steps, &mut copies).await?;
            }
        }
        Ok(())
    }

    fn prepare(&mut self, planned: &Planned) -> Result<Copy, Problem> {
        let (shard, view) = (planned.group, &self.nodes.view);
        let closed = view.closed_by(shard, self.run);
        let origin = match planned.source {
            Source::Replica if planned.best.is_some() => {
                Origin::Node(planned.source_among(view, &closed).ok_or(Problem::Changed(shard))?)
            }
            _ if planned.source != Source::Replica && !planned.is_as_shown(view) => {
                return Err(Problem::Changed(shard));
            }
            Source::Backup => Origin::Chunks(self.nodes.environment.backup(shard).map_err(Problem::Backup)?),
            Source::Replica | Source::Empty => Origin::Chunks(Box::new(std::iter::empty())),
        };
        let replicas = self.nodes.view.placement.group(shard).replicas.iter().copied();
        let takers = replicas.filter(|node| closed.contains(node) && !self.silent.contains(node)).collect();
        Ok(Copy { shard, origin, sent: 0, takers, is_read: false })
    }

    /// Reads the next chunk of each unfinished copy. Returns the step that adds it, or that ends the seed.
    async fn next_steps(&mut self, copies: &mut [Copy]) -> Result<BTreeMap<u32, Step>, Problem> {
        let run = self.run;
        let read = |copy: &Copy| match copy.origin {
            Origin::Node(node) if !copy.is_read => Some((node, copy.shard, Step::Read { run, before: copy.sent })),
            _ => None,
        };
        let mut outcomes = self.nodes.take_steps(copies.iter().filter_map(read).collect()).await;
        let mut steps = BTreeMap::new();
        for copy in copies.iter_mut().filter(|copy| !copy.is_read) {
            let chunk = match &mut copy.origin {
                Origin::Chunks(chunks) => chunks.next().transpose().map_err(Problem::Backup)?,
                Origin::Node(node) => match outcomes.remove(&(*node, copy.shard)).flatten() {
                    Some(Ok(chunk)) => Some(chunk).filter(|chunk| !chunk.is_empty()),
                    failed => return Err(self.nodes.refusal(*node, copy.shard, failed.and_then(Result::err))),
                },
            };
            let step = match chunk {
                Some(chunk) => Step::AddKeys {
                    run,
                    before: copy.sent,
                    chunk: ByteBuf::from(with_rule_in_order(chunk, &self.nodes.view.placement, copy.shard)),
                },
                None => Step::FinishSeed { run, chunks: copy.sent },
            };
            (copy.sent, copy.is_read) = (copy.sent + 1, matches!(step, Step::FinishSeed { .. }));
            steps.insert(copy.shard, step);
        }
        Ok(steps)
    }

    /// Sends each shard's step to its takers, and drops those that fail it. Fails unless a majority is left.
    async fn send(&mut self, steps: BTreeMap<u32, Step>, copies: &mut [Copy]) -> Result<(), Problem> {
        let to_takers = |copy: &Copy| {
            let step = steps.get(&copy.shard);
            Vec::from_iter(copy.takers.iter().filter_map(|&node| Some((node, copy.shard, step?.clone()))))
        };
        let outcomes = self.nodes.take_steps(copies.iter().flat_map(to_takers).collect()).await;
        self.silent.extend(outcomes.iter().filter(|(_, outcome)| outcome.is_none()).map(|(&(node, _), _)| node));
        copies.iter_mut().try_for_each(|copy| self.drop_failed(copy, &outcomes))
    }

    fn drop_failed(&self, copy: &mut Copy, outcomes: &Outcomes) -> Result<(), Problem> {
        let (group, mut refusal) = (copy.shard, None);
        copy.takers.retain(|&node| match outcomes.get(&(node, group)) {
            None | Some(Some(Ok(_))) => true,
            Some(failed) => {
                refusal = Some(self.nodes.refusal(node, group, failed.clone().and_then(Result::err)));
                false
            }
        });
        let majority = self.nodes.view.placement.group(group).replicas.len() / 2 + 1;
        let (needed, found) = (if mutant::on("recover-a-minority") { 1 } else { majority }, copy.takers.len());
        if found >= needed { Ok(()) } else { Err(refusal.unwrap_or(Problem::TooFewNodes { group, needed, found })) }
    }
}
