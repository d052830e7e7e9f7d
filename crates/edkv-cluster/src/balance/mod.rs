//! Balancing by load: evening out the leaders' traffic, and then the replicas' bytes, among the nodes of each zone.
//!
//! The [`Balancer`] keeps the last few *readings* of every shard's load. When a zone has been uneven in all of them, the
//! balancer works out the whole result on paper ([`search`]), and then begins those moves as the pace allows. Three rules
//! keep shards from moving back and forth:
//!
//! - A plan must lower the zone's busiest node by more than the readings vary, so neither noise nor a burst makes one.
//! - A plan aims well below the level at which the next would be made.
//! - A replica that has moved *rests*, whatever the load does next.
//!
//! Each move is noted in its nodes' [`surplus`](Node::surplus), so that the [planner](crate::plan), which evens out counts,
//! does not undo it. Nothing else is stored. A new leader of the meta group starts with no readings.

mod search;
mod zone;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use edkv_wire::Version;
use serde::{Deserialize, Serialize};

use self::zone::Zone;
use crate::shares::{Role, Shares};
use crate::{Health, Node, Placement, size};

/// Readings are this many to [`Balance::after`].
const PERIODS: u32 = 6;
/// A load that has lasted for [`Balance::after`] may have begun in one more period, and ended in another.
const READINGS: usize = PERIODS as usize + 2;
/// A replica that has moved stays for this many times [`Balance::after`].
const REST: u32 = 12;

// Loads of a node, as multiples of its zone's mean.
/// What a plan aims for.
const GOAL: f64 = 1.1;
/// A zone is uneven if its busiest node is above this in every reading, and (below) above this on average.
const ALWAYS_ABOVE: f64 = 1.15;
const UNEVEN: f64 = 1.2;
/// What the documents promise, where the shards' own loads allow it.
const BOUND: f64 = 1.25;
/// A plan must take this part off the busiest node, unless it brings the node within [`BOUND`].
const LEAST_GAIN: f64 = 0.04;

/// The settings of balancing by load.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Balance {
    /// How long a zone must have been uneven before its replicas move. `None` switches balancing off.
    #[serde(with = "crate::duration::optional")]
    pub after: Option<Duration>,
    /// A node that leads fewer commands a second than this needs no relief.
    pub min_traffic: u32,
    /// Nor does a node whose replicas have fewer bytes than this.
    #[serde(with = "size")]
    pub min_bytes: u64,
}

impl Default for Balance {
    fn default() -> Self {
        Self { after: Some(Duration::from_secs(300)), min_traffic: 5000, min_bytes: 256 * bytesize::MIB }
    }
}

impl Balance {
    /// The time between two readings, unless balancing is off.
    pub fn period(&self) -> Option<Duration> {
        Some(self.after? / PERIODS)
    }

    pub(crate) fn is_default(&self) -> bool {
        *self == Self::default()
    }
}

/// What is evened out, in order of priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Measure {
    /// The commands a second of the shards that are at home on a node.
    Traffic,
    /// The size of all of a node's replicas.
    Bytes,
}

/// A move that the balancer has planned.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Relief {
    /// The shard whose replica moves.
    pub shard: u32,
    /// The number of the node that has the replica.
    pub from: u32,
    /// The number of a node in the same zone.
    pub to: u32,
    /// What was uneven.
    pub measure: Measure,
}

/// For each [`Measure`], the load of each shard that has any.
type Reading = [BTreeMap<u32, u64>; 2];

/// Plans moves by load. Its times may count from any origin.
#[derive(Default)]
pub struct Balancer {
    /// Oldest first. At most [`READINGS`].
    readings: VecDeque<Reading>,
    read_at: Option<Duration>,
    /// The moves that the placement does not show yet.
    planned: Vec<Relief>,
    /// When each resting replica began to move, by its shard and its new node.
    moved_at: BTreeMap<(u32, u32), Duration>,
}

impl Balancer {
    /// Whether it is time for the next [reading](Self::read).
    pub fn is_due(&self, placement: &Placement, now: Duration) -> bool {
        period(placement).is_some_and(|period| self.read_at.is_none_or(|at| now.saturating_sub(at) >= period))
    }

    /// Whether another reading of the same loads and nodes would change nothing.
    pub fn is_content(&self) -> bool {
        let is_steady = self.readings.len() == READINGS && self.readings.iter().all(|it| *it == self.readings[0]);
        is_steady && self.planned.is_empty() && self.moved_at.is_empty()
    }

    /// Counts as a reading, for a balancer that [is content](Self::is_content) while nothing has changed.
    pub fn read_the_same(&mut self, now: Duration) {
        self.read_at = Some(now);
    }

    /// Takes a reading: each shard's `traffic` in commands a second, and its size in `health`. Returns the moves that this
    /// has added to the plan.
    pub fn read(
        &mut self,
        placement: &Placement,
        health: &Health,
        traffic: BTreeMap<u32, u64>,
        now: Duration,
    ) -> &[Relief] {
        let Some(period) = period(placement) else { return &[] };
        if self.read_at.replace(now).is_some_and(|at| now.saturating_sub(at) > period.saturating_mul(PERIODS)) {
            self.readings.clear();
            self.planned.clear();
        }
        self.readings.push_back([traffic, health.sizes.clone()]);
        self.readings.drain(..self.readings.len().saturating_sub(READINGS));
        self.moved_at.retain(|_, at| now.saturating_sub(*at) < period.saturating_mul(PERIODS * REST));

        let known = self.planned.len();
        if self.readings.len() == READINGS {
            let shares = Shares::new(placement, Some(health));
            for nodes in shares.zones().into_iter().filter_map(|zone| usable_nodes(placement, health, &shares, zone)) {
                let is_busy =
                    |node: &&Node| shares.of(node).moves > 0 || self.planned.iter().any(|it| it.to == node.number);
                if !nodes.iter().any(is_busy) {
                    let zone = Zone::new(self, placement, health, &shares, nodes);
                    let plan = zone.plan(Measure::Traffic).or_else(|| zone.plan(Measure::Bytes));
                    self.planned.extend(plan.into_iter().flatten());
                }
            }
        }
        &self.planned[known..]
    }

    /// Whether [`Self::advance`] has anything to do.
    pub fn has_plan(&self) -> bool {
        !self.planned.is_empty()
    }

    /// The next version of `placement`, with as many planned moves begun as the pace allows. Call this only when the
    /// planner has nothing to begin. A move stays planned until `placement` shows it, so that version may be lost.
    pub fn advance(&mut self, placement: &Placement, health: &Health, now: Duration) -> Option<Placement> {
        self.planned.first()?;
        let mut shares = Shares::new(placement, Some(health));
        let zones = shares.zones().into_iter().filter_map(|zone| usable_nodes(placement, health, &shares, zone));
        let usable: BTreeMap<u32, &Node> = zones.flatten().map(|node| (node.number, node)).collect();
        let (mut draft, is_on) = (placement.clone(), period(placement).is_some());
        self.planned.retain(|&Relief { shard, from, to, .. }| {
            let (placed, bytes) = (placement.group(shard), health.size_of(shard));
            if placed.replicas.contains(&to) {
                self.moved_at.insert((shard, to), now);
            }
            let (Some(from), Some(to)) = (usable.get(&from), usable.get(&to)) else { return false };
            let may_move = is_on && placed.replicas.contains(&from.number) && !draft.is_pinned(shard);
            let is_wanted = may_move && health.can_hold(to, shares.of(to).bytes + bytes);
            let is_free = [from, to].iter().all(|node| shares.of(node).moves < placement.pace);
            if is_wanted && is_free && !draft.group(shard).is_moving() {
                draft.begin_move(shard, from.number, to.number);
                shares.note_move((shard, placed), bytes, from, to);
                for (node, change) in [(from, -1), (to, 1)] {
                    let surplus = &mut draft.node_mut(&node.id).expect("the draft is a copy").surplus;
                    let surplus = &mut surplus[Role::of(placed, &node.zone) as usize];
                    *surplus = surplus.saturating_add(change);
                }
            }
            is_wanted
        });
        placement.succeeded_by(draft)
    }
}

/// The time between readings, if replicas may move. Before the cluster version that has the setting, an operator could not
/// switch balancing off.
fn period(placement: &Placement) -> Option<Duration> {
    placement.settings.balance.period().filter(|_| placement.cluster_version >= Version::THIRD && placement.pace > 0)
}

/// The active nodes of `zone`, unless one is down, or a drain or a repair is under way there.
fn usable_nodes<'a>(placement: &'a Placement, health: &Health, shares: &Shares, zone: &str) -> Option<Vec<&'a Node>> {
    let (active, others): (Vec<_>, Vec<_>) =
        placement.nodes.iter().filter(|node| node.zone == zone).partition(|node| node.is_active());
    let is_drained = others.iter().all(|node| shares.of(node).shards().next().is_none());
    (is_drained && active.iter().all(|node| health.is_up(node))).then_some(active)
}
