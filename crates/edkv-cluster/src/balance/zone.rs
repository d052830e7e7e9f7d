//! Judges one zone by the readings: whether it is uneven, and whether a plan is worth its moves.

use super::search::{Item, Problem};
use super::{ALWAYS_ABOVE, BOUND, Balance, Balancer, GOAL, LEAST_GAIN, Measure, READINGS, Relief, UNEVEN};
use crate::shares::{Role, Shares};
use crate::{Health, Node, Placement};

pub(super) struct Zone<'a> {
    settings: Balance,
    nodes: Vec<&'a Node>,
    /// For each node, the bytes that may still come to it.
    room: Vec<f64>,
    replicas: Vec<Replica>,
}

struct Replica {
    shard: u32,
    /// A position in [`Zone::nodes`].
    node: usize,
    may_move: bool,
    /// For each [`Measure`], the load in each reading. A follower has no traffic.
    loads: [[f64; READINGS]; 2],
}

impl Replica {
    /// Leaves out the oldest reading, in which a new load may have begun.
    fn average(&self, measure: Measure) -> f64 {
        self.loads[measure as usize][1..].iter().sum::<f64>() / (READINGS - 1) as f64
    }
}

impl<'a> Zone<'a> {
    pub(super) fn new(
        balancer: &Balancer,
        placement: &Placement,
        health: &Health,
        shares: &Shares,
        nodes: Vec<&'a Node>,
    ) -> Self {
        let mut replicas = Vec::new();
        for (place, node) in nodes.iter().enumerate() {
            for shard in shares.of(node).shards() {
                let placed = placement.group(shard);
                let loads = [Measure::Traffic, Measure::Bytes].map(|measure| {
                    let counts = measure == Measure::Bytes || Role::of(placed, &node.zone) == Role::Leader;
                    let read = |at: usize| balancer.readings[at][measure as usize].get(&shard).filter(|_| counts);
                    std::array::from_fn(|at| read(at).map_or(0.0, |&load| load as f64))
                });
                let is_resting = balancer.moved_at.contains_key(&(shard, node.number));
                let may_move = !is_resting && health.led.contains(&shard) && !placed.history.is_closed();
                replicas.push(Replica { shard, node: place, may_move, loads });
            }
        }
        let room = nodes.iter().map(|node| health.most_bytes(node) as f64 - shares.of(node).bytes as f64).collect();
        Self { settings: placement.settings.balance, nodes, room, replicas }
    }

    /// The moves that even out `measure`, if the zone needs any.
    pub(super) fn plan(&self, measure: Measure) -> Option<Vec<Relief>> {
        let before = Vec::from_iter(self.replicas.iter().map(|it| it.node));
        let least = match measure {
            Measure::Traffic => self.settings.min_traffic.into(),
            Measure::Bytes => self.settings.min_bytes as f64,
        };
        let is_loaded = |at: usize| {
            self.peak(&before, self.replicas.iter().map(|it| it.loads[measure as usize][at])) >= least.max(1.0)
        };
        if !(0..READINGS).all(is_loaded) {
            return None;
        }
        let loads = self.relative(measure, |it| it.average(measure));
        let (old, [old_low, old_high]) = (self.peak(&before, loads.iter().copied()), self.peaks(measure, &before));
        if old <= UNEVEN || old_low <= ALWAYS_ABOVE {
            return None;
        }

        let after = self.problem(measure, &loads).solve();
        let (new, [new_low, new_high]) = (self.peak(&after, loads.iter().copied()), self.peaks(measure, &after));
        let true_peak = |places| self.peak(places, self.replicas.iter().map(|it| it.average(measure)));
        let is_large = new <= (1.0 - LEAST_GAIN) * old || (new <= BOUND && old > BOUND);
        let is_beyond_noise = old_low - new_high > ((old_high - old_low) + (new_high - new_low)) / 4.0;
        if !is_large || !is_beyond_noise || true_peak(&after) > true_peak(&before) {
            return None;
        }
        let moved = self.replicas.iter().zip(after).filter(|(replica, to)| replica.node != *to);
        let number = |place: usize| self.nodes[place].number;
        Some(moved.map(|(it, to)| Relief { shard: it.shard, from: number(it.node), to: number(to), measure }).collect())
    }

    /// Each replica's `load`, as a multiple of the nodes' mean.
    ///
    /// A *giant* is beyond the bound by itself. Counted as only one node's fair share, a giant gets a node nearly to itself,
    /// and does not hide how uneven the other nodes are.
    fn relative(&self, measure: Measure, load: impl Fn(&Replica) -> f64) -> Vec<f64> {
        let (mean, giant) = (self.mean(&load), BOUND * self.mean(|it| it.average(measure)));
        let most = |replica: &Replica| if replica.average(measure) > giant { 1.0 } else { f64::INFINITY };
        self.replicas.iter().map(|it| (load(it) / mean).min(most(it))).collect()
    }

    /// The lowest and the highest reading of the busiest node's [relative](Self::relative) load, if the replicas were in
    /// `places`.
    fn peaks(&self, measure: Measure, places: &[usize]) -> [f64; 2] {
        let peak =
            |at: usize| self.peak(places, self.relative(measure, |it| it.loads[measure as usize][at]).into_iter());
        (0..READINGS).map(peak).fold([f64::INFINITY, 0.0], |[low, high], peak| [low.min(peak), high.max(peak)])
    }

    fn problem(&self, measure: Measure, loads: &[f64]) -> Problem {
        let traffic = |replica: &Replica| replica.average(Measure::Traffic);
        // Evening out the bytes must not make the traffic uneven.
        let most_traffic = match measure {
            Measure::Traffic => f64::INFINITY,
            Measure::Bytes => (GOAL * self.mean(traffic)).max(f64::from(self.settings.min_traffic) / 2.0),
        };
        let led = self.totals(self.replicas.iter().map(|it| (it.node, traffic(it))));
        let item = |(replica, &load): (&Replica, &f64)| Item {
            origin: replica.node,
            load,
            needs: [traffic(replica), replica.average(Measure::Bytes)],
            may_move: replica.may_move && load > 0.0,
        };
        Problem {
            items: self.replicas.iter().zip(loads).map(item).collect(),
            room: led.iter().zip(&self.room).map(|(led, &bytes)| [(most_traffic - led).max(0.0), bytes]).collect(),
        }
    }

    fn mean(&self, load: impl Fn(&Replica) -> f64) -> f64 {
        self.replicas.iter().map(load).sum::<f64>() / self.nodes.len() as f64
    }

    /// The busiest node's load, if the replicas were in `places` and had `loads`.
    fn peak(&self, places: &[usize], loads: impl Iterator<Item = f64>) -> f64 {
        self.totals(places.iter().copied().zip(loads)).into_iter().fold(0.0, f64::max)
    }

    fn totals(&self, loads: impl Iterator<Item = (usize, f64)>) -> Vec<f64> {
        let mut totals = vec![0.0; self.nodes.len()];
        loads.for_each(|(place, load)| totals[place] += load);
        totals
    }
}
