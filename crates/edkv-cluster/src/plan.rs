//! The planner, which chooses the next replicas to move.
//!
//! The planner has no state. Each run reads the placement and begins the most urgent moves that the
//! [pace](Placement::pace) allows. So a crash leaves nothing to resume, and a cancelled operation leaves nothing to
//! undo. By priority, the planner moves:
//!
//! 1. replicas off draining nodes, leaders first, and within the zone if the zone has another node;
//! 2. a replica into a shard's home zone, if the shard has none there;
//! 3. replicas within a zone, until the nodes' counts of leaders, and of followers, differ by at most one. The counts leave
//!    out what [balancing by load](crate::balance) has moved.
//!
//! A [dead](NodeState::Dead) node is drained like any other, but only as [repair](crate::repair) allows. No move begins
//! to a node that is known to have no room for it, and a move whose node turns out to have none is taken back.

use std::collections::{BTreeMap, BTreeSet};

use edkv_wire::META_GROUP;

use crate::repair::Repairs;
use crate::shares::{Role, Shares};
use crate::{Health, Node, NodeState, Placement, RemovedNode, ShardPlacement};

impl Placement {
    /// The next version, if there is anything to do. `is_move_done` says whether a group has *committed* exactly the
    /// membership that the placement asks for.
    pub fn advance(&self, is_move_done: impl Fn(u32, &ShardPlacement) -> bool) -> Option<Self> {
        self.succeeded_by(self.planned(is_move_done, None))
    }

    /// This placement with finished moves ended and new moves begun. Without `repairs`, no dead node is drained.
    pub(crate) fn planned(
        &self,
        is_move_done: impl Fn(u32, &ShardPlacement) -> bool,
        repairs: Option<&Repairs>,
    ) -> Self {
        let (mut planner, mut done) = (Planner::new(self, repairs), Vec::new());
        for (group, placed) in self.groups().filter(|(_, placed)| placed.is_moving() && !placed.history.is_closed()) {
            if planner.take_back(group).is_none() && is_move_done(group, placed) {
                done.push(group);
            }
        }
        let mut draft = planner.draft;
        for group in done {
            let ShardPlacement { joining, leaving, .. } = draft.group_mut(group);
            [joining, leaving].into_iter().for_each(Vec::clear);
        }
        for node in self.nodes.iter().filter(|node| node.state == NodeState::Removing) {
            if draft.groups_on(node.number).next().is_none() {
                draft.nodes.retain(|other| other.number != node.number);
                let clients = node.clients().cloned().collect();
                draft.removed.push(RemovedNode { number: node.number, id: node.id.clone(), clients, revision: 0 });
            }
        }
        for node in self.nodes.iter().filter(|node| !node.is_active() && node.surplus != [0; 2]) {
            if draft.groups_on(node.number).next().is_none()
                && let Ok(emptied) = draft.node_mut(&node.id)
            {
                emptied.surplus = [0; 2];
            }
        }
        Planner::new(&draft, repairs).plan()
    }

    /// The placement after all moves finish, if no further admin operation comes.
    pub fn outcome(&self) -> Self {
        self.outcome_with(None)
    }

    /// Like [`Self::outcome`], but without the moves for which `health` shows no room.
    pub fn outcome_within(&self, health: &Health) -> Self {
        let repairs = Repairs { health, to_drain: BTreeSet::new() };
        // Plan once before any move ends, since one that is turned back needs no room.
        let next = self.succeeded_by(self.planned(|_, _| false, Some(&repairs)));
        next.as_ref().unwrap_or(self).outcome_with(Some(&repairs))
    }

    fn outcome_with(&self, repairs: Option<&Repairs>) -> Self {
        let hurried = Self { pace: u32::MAX, ..self.clone() };
        let last = std::iter::successors(Some(hurried), |it| it.succeeded_by(it.planned(|_, _| true, repairs))).last();
        Self { pace: self.pace, ..last.expect("there is at least the first") }
    }
}

struct Planner<'a> {
    nodes: &'a [Node],
    draft: Placement,
    repairs: Option<&'a Repairs<'a>>,
    shares: Shares<'a>,
    /// The smallest size for which a zone has had no room, for a repair and for a drain. Evacuating only fills the active
    /// nodes, so no larger group need look again.
    too_large: BTreeMap<(&'a str, bool), u128>,
}

impl<'a> Planner<'a> {
    fn new(placement: &'a Placement, repairs: Option<&'a Repairs<'a>>) -> Self {
        let shares = Shares::new(placement, repairs.map(|repairs| repairs.health));
        Self { nodes: &placement.nodes, draft: placement.clone(), repairs, shares, too_large: BTreeMap::new() }
    }

    fn plan(mut self) -> Placement {
        let draining: Vec<&Node> = self.nodes.iter().filter(|node| !node.is_active()).collect();
        for node in &draining {
            self.evacuate(node);
        }
        for shard in self.draft.slots.shards() {
            self.bring_home(shard);
        }
        for zone in self.shares.zones() {
            let draining = || draining.iter().filter(|node| node.zone == zone);
            // Balancing waits for a zone's drains to finish, or some replicas would move twice.
            if draining().all(|node| self.shares.of(node).shards().next().is_none()) {
                let is_repaired = draining().any(|node| node.state == NodeState::Dead);
                for role in Role::BOTH {
                    self.even_out(zone, role, is_repaired);
                }
            }
        }
        self.draft
    }

    /// Reverses a move of `group` to a node that has no room for it, if the replica's first node runs. Only a first move
    /// is reversed, or two small nodes would pass the replica back and forth.
    fn take_back(&mut self, group: u32) -> Option<()> {
        let (health, placed) = (self.repairs?.health, self.draft.group(group));
        let is_too_small = |to: &&Node| health.could_never_hold(to, self.bytes_with(to, group));
        let to = placed.arriving().filter_map(|number| self.draft.node(number)).find(is_too_small)?.clone();
        let is_first = |node: &&Node| placed.leaving.contains(&node.number) && !placed.joining.contains(&node.number);
        let is_open =
            |node: &&Node| node.zone == to.zone || self.draft.replicas(group).all(|other| other.zone != node.zone);
        let firsts = self.draft.holders(group).filter(is_first).filter(is_open).filter(|node| health.is_up(node));
        let from = firsts.min_by_key(|node| node.zone != to.zone)?.clone();
        self.begin_move(group, &to, &from);
        Some(())
    }

    /// Begins as many moves off a draining node as the pace allows, leaders first.
    fn evacuate(&mut self, from: &'a Node) {
        let mut groups = self.shares.of(from).groups.clone();
        groups.sort_by_cached_key(|&group| Role::of(self.draft.group(group), &from.zone));
        for group in groups {
            // An unfinished move to the draining node is redirected regardless of the pace. If the node is dead, that
            // move would never finish, and would use up the pace for ever.
            if (self.is_free(from) || self.draft.group(group).joining.contains(&from.number))
                && let Some(to) = self.target(group, from)
                && (self.is_free(&to) || self.draft.group(group).leaving.contains(&to.number))
            {
                self.begin_move(group, from, &to);
            }
        }
    }

    /// The best node for the replica of `group` on the draining node `from`, whatever the pace.
    fn target(&mut self, group: u32, from: &'a Node) -> Option<Node> {
        if from.state == NodeState::Dead {
            self.repairs.filter(|it| it.to_drain.contains(&from.number) && it.health.led.contains(&group))?;
            return self.target_in(&[&from.zone], group, from);
        }
        self.target_in(&[&from.zone], group, from).or_else(|| {
            let mut open = self.shares.zones();
            open.retain(|zone| self.draft.replicas(group).all(|other| other.zone != *zone));
            self.target_in(&open, group, from)
        })
    }

    fn target_in(&mut self, zones: &[&'a str], group: u32, from: &Node) -> Option<Node> {
        let is_repair = from.state == NodeState::Dead;
        let emptiest: Vec<&Node> = zones.iter().filter_map(|zone| self.emptiest(zone, group, is_repair)).collect();
        let placed = self.draft.group(group);
        let may_return = |to: &&Node| match is_repair {
            true => self.has_room(to, group),
            false => !self.was_taken_back(group, from, to) || self.fits(to, group),
        };
        // A node that the group is leaving still has the data.
        let left = placed.leaving.iter().filter_map(|&number| self.draft.node(number));
        let left = left.filter(|to| to.is_active() && zones.contains(&to.zone.as_str())).filter(may_return);
        let cost = |to: &&Node| (self.shares.of(to).count(Role::of(placed, &to.zone)), to.number);
        left.min_by_key(cost).or_else(|| emptiest.into_iter().min_by_key(cost)).cloned()
    }

    /// Of the nodes in `zone` that have room for `group`, the one with the fewest replicas of that role.
    fn emptiest(&mut self, zone: &'a str, group: u32, is_repair: bool) -> Option<&'a Node> {
        let bytes = self.size_of(group);
        if self.too_large.get(&(zone, is_repair)).is_some_and(|&least| bytes >= least) {
            return None;
        }
        let has_room = |(_, to): &(_, &Node)| if is_repair { self.has_room(to, group) } else { self.fits(to, group) };
        let found = self.shares.ranked(zone, Role::of(self.draft.group(group), zone)).find(has_room);
        if found.is_none() {
            self.too_large.insert((zone, is_repair), bytes);
        }
        found.map(|(_, to)| to)
    }

    /// Whether a move of `group` from the running node `from` to `to` has been reversed, and is not over yet.
    fn was_taken_back(&self, group: u32, from: &Node, to: &Node) -> bool {
        self.draft.group(group).joining.contains(&to.number) && self.repairs.is_some_and(|it| it.health.is_up(from))
    }

    /// Whether repair may give `node` `group` besides its current share. True if capacities are unknown.
    fn has_room(&self, node: &Node, group: u32) -> bool {
        self.repairs.is_none_or(|repairs| repairs.health.can_hold(node, self.bytes_with(node, group)))
    }

    /// Like [`Self::has_room`], for a move that an operator asked for. That may fill the node, and may go to one that
    /// has not started.
    fn fits(&self, node: &Node, group: u32) -> bool {
        self.repairs.is_none_or(|repairs| !repairs.health.would_overfill(node, self.bytes_with(node, group)))
    }

    /// The size of the share of `node`, if that included `group`.
    fn bytes_with(&self, node: &Node, group: u32) -> u128 {
        let share = self.shares.of(node);
        let is_counted = group != META_GROUP && share.groups.binary_search(&group).is_ok();
        share.bytes + if is_counted { 0 } else { self.size_of(group) }
    }

    fn size_of(&self, group: u32) -> u128 {
        self.repairs.map_or(0, |repairs| repairs.health.size_of(group))
    }

    /// Begins to move a replica into the shard's home zone, if the shard has none there.
    fn bring_home(&mut self, shard: u32) -> Option<()> {
        let placed = self.draft.group(shard);
        if placed.is_moving() || self.draft.replicas(shard).any(|node| node.zone == placed.home_zone) {
            return None;
        }
        let from = self.draft.replicas(shard).max_by_key(|node| self.shares.of(node).count(Role::Follower));
        let from = from.filter(|from| self.is_free(from))?.clone();
        let home = self.shares.zones().into_iter().find(|zone| *zone == placed.home_zone)?;
        let (_, to) = self.shares.ranked(home, Role::Leader).find(|(_, node)| self.fits(node, shard))?;
        self.is_free(to).then(|| self.begin_move(shard, &from, to))
    }

    /// Begins moves from nodes above their share to nodes below their share. In a zone that `is_repaired`, or if repair
    /// has drained it of late, a target must have as much room as repair needs.
    fn even_out(&mut self, zone: &'a str, role: Role, is_repaired: bool) {
        let (nodes, total) = self.shares.ranked(zone, role).fold((0, 0), |sum, (count, _)| (sum.0 + 1, sum.1 + count));
        while let Some((shard, from, to)) = self.evening_move(zone, role, [total / nodes, total.div_ceil(nodes)])
            && ((!is_repaired && to.repairs == 0) || self.has_room(to, shard))
        {
            self.begin_move(shard, from, to);
        }
    }

    /// A shard to move from the fullest to the emptiest of the free nodes. `fair` is a node's share, rounded down and up.
    fn evening_move(&self, zone: &'a str, role: Role, fair: [usize; 2]) -> Option<(u32, &'a Node, &'a Node)> {
        let free = || self.shares.ranked(zone, role).filter(|(_, node)| self.is_free(node));
        let has_any = |&(count, node): &(usize, &Node)| count as i64 + i64::from(node.surplus[role as usize]) > 0;
        let ((most, from), (least, to)) = (free().rfind(has_any)?, free().next()?);
        if most <= least + 1 || most <= fair[0] || least >= fair[1] {
            return None;
        }
        let may_move = |&shard: &u32| {
            let placed = self.draft.group(shard);
            !placed.is_moving()
                && !self.draft.is_pinned(shard)
                && Role::of(placed, zone) == role
                && self.fits(to, shard)
        };
        Some((self.shares.of(from).shards().find(may_move)?, from, to))
    }

    /// Whether the pace lets `node` take part in one more move.
    fn is_free(&self, node: &Node) -> bool {
        self.shares.of(node).moves < self.draft.pace
    }

    fn begin_move(&mut self, group: u32, from: &Node, to: &Node) {
        let bytes = self.size_of(group);
        self.draft.begin_move(group, from.number, to.number);
        let placed = self.draft.group(group);
        if placed.replicas.contains(&to.number) {
            self.shares.note_move((group, placed), bytes, from, to);
        }
    }
}
