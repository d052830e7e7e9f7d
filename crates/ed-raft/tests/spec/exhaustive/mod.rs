//! Model checking: tries every sequence of moves within a small budget on three real replicas, and checks the promises
//! after every move.
//!
//! A search must find exactly the facts that its test names. So a search fails if a promise is broken, printing the
//! moves, and also if the budget is too small to reach those facts. The larger searches run on request:
//! `cargo xtask exhaustive -- --nocapture`.

mod record;
mod world;

use std::collections::BTreeSet;

use stateright::{Checker, HasDiscoveries, Model, Property};

use self::record::Fact::{
    self, FalseSync, LaterEpochServed, PutLost, Served, SyncFailed, SyncSucceeded, WrongFate, WrongGet,
};
use self::world::{Budget, MEMBERS, Move, Neglect, World};
use crate::group::Group;
use crate::host::Disk;

/// Threads for each search. Several searches run in parallel.
const THREADS: usize = 4;

const NOTHING: Budget = Budget {
    puts: 0,
    syncs: 0,
    lapses: 0,
    ticks: 0,
    handovers: 0,
    losses: 0,
    stalls: 0,
    restarts: 0,
    reboots: 0,
    empty_disks: 0,
    bad_disks: 0,
};
/// Enough for a put and an election, in any order.
const ELECTION: Budget = Budget { puts: 1, lapses: 1, ticks: 1, ..NOTHING };
const HANDOVER: Budget = Budget { puts: 1, handovers: 1, ..NOTHING };

/// The facts that a search with a failover must find.
const A_LOSS: &[Fact] = &[Served, LaterEpochServed, PutLost];
const A_LOSS_AND_BOTH_VERDICTS: &[Fact] = &[Served, LaterEpochServed, PutLost, SyncSucceeded, SyncFailed];

#[test]
fn a_failover_with_a_sync() {
    Search::established(Budget { syncs: 1, ..ELECTION }).finds(A_LOSS_AND_BOTH_VERDICTS);
}

#[test]
#[ignore = "cargo xtask slow"]
fn a_failover_with_one_more_fault() {
    for budget in
        [Budget { losses: 1, ..ELECTION }, Budget { stalls: 1, ..ELECTION }, Budget { restarts: 1, ..ELECTION }]
    {
        Search::established(budget).finds(A_LOSS);
    }
}

#[test]
#[ignore = "cargo xtask slow"]
fn a_failover_with_an_old_or_empty_disk() {
    Search::established(Budget { bad_disks: 1, ..ELECTION }).finds(A_LOSS);
}

#[test]
fn a_handover_loses_nothing_even_if_messages_are_lost() {
    Search::established(Budget { losses: 1, ..HANDOVER }).finds(&[Served, LaterEpochServed]);
}

#[test]
fn a_first_election_with_a_restart() {
    Search::created(Budget { restarts: 1, ..ELECTION }).finds(&[Served]);
}

#[test]
fn a_stopped_clock_breaks_gets_but_neither_sync_nor_fate() {
    Search::neglecting(Neglect::Clock, Budget { syncs: 1, ..ELECTION })
        .finds(&[&[WrongGet], A_LOSS_AND_BOTH_VERDICTS].concat());
}

#[test]
fn trusting_an_old_disk_is_caught() {
    Search::neglecting(Neglect::FreshnessMarker, Budget { bad_disks: 1, ..ELECTION }).catches(WrongFate);
}

const TRUSTING: &str = "set trusts_disks on, group a b c, wait 100ms, save a b c";

#[test]
#[ignore = "cargo xtask exhaustive"]
fn larger_a_failover_among_trusted_disks_with_a_reboot_or_an_empty_disk() {
    for budget in [Budget { reboots: 1, ..ELECTION }, Budget { empty_disks: 1, ..ELECTION }] {
        Search::after(TRUSTING, budget).finds(A_LOSS);
    }
}

#[test]
#[ignore = "cargo xtask slow"]
fn an_old_disk_that_is_trusted_is_caught() {
    Search::after(TRUSTING, Budget { bad_disks: 1, ..ELECTION }).catches(WrongFate);
}

#[test]
#[ignore = "cargo xtask exhaustive"]
fn larger_a_failover_with_an_old_disk_from_before_the_trust_ended() {
    let script = format!("{TRUSTING}, set trusts_disks off, wait 100ms");
    Search::after(&script, Budget { bad_disks: 1, ..ELECTION }).finds(A_LOSS);
}

#[test]
fn a_sync_without_a_barrier_is_caught() {
    Search::neglecting(Neglect::Barrier, Budget { puts: 1, syncs: 1, ..NOTHING }).catches(FalseSync);
}

#[test]
#[ignore = "cargo xtask exhaustive"]
fn larger_a_failover_with_two_puts_and_a_sync() {
    Search::established(Budget { puts: 2, syncs: 1, ..ELECTION }).finds(A_LOSS_AND_BOTH_VERDICTS);
}

#[test]
#[ignore = "cargo xtask exhaustive"]
fn larger_a_failover_with_two_candidates_and_a_restart() {
    Search::established(Budget { ticks: 2, restarts: 1, ..ELECTION }).finds(A_LOSS);
}

#[test]
#[ignore = "cargo xtask exhaustive"]
fn larger_a_failover_with_a_bad_disk_and_a_restart() {
    Search::established(Budget { bad_disks: 1, restarts: 1, ..ELECTION }).finds(A_LOSS);
}

#[test]
#[ignore = "cargo xtask exhaustive"]
fn larger_a_failover_with_a_slow_disk_a_restart_and_a_loss() {
    Search::established(Budget { stalls: 1, restarts: 1, losses: 1, ..ELECTION }).finds(A_LOSS);
}

#[test]
#[ignore = "cargo xtask exhaustive"]
fn larger_a_handover_with_a_sync_and_a_restart() {
    Search::established(Budget { syncs: 1, restarts: 1, ..HANDOVER }).finds(&[Served, LaterEpochServed, SyncSucceeded]);
}

struct Search {
    start: World,
    old_disks: Vec<Disk>,
    neglect: Option<Neglect>,
}

impl Search {
    /// Starts from a group that has not elected a leader yet.
    fn created(budget: Budget) -> Self {
        Self::from(budget, |group| group.create(&MEMBERS))
    }

    fn from(budget: Budget, start: impl FnOnce(&mut Group)) -> Self {
        let (start, old_disks) = World::new(budget, start);
        Self { start, old_disks, neglect: None }
    }

    /// Starts from the end of a script, whose commands have commas between them.
    fn after(script: &str, budget: Budget) -> Self {
        let obey = |group: &mut Group, line: &str| group.obey(&Vec::from_iter(line.split(' '))).expect(line);
        Self::from(budget, |group| script.split(", ").for_each(|line| drop(obey(group, line))))
    }

    /// Starts from a group whose first member is serving.
    fn established(budget: Budget) -> Self {
        Self::from(budget, |group| group.establish(&MEMBERS))
    }

    fn neglecting(neglect: Neglect, budget: Budget) -> Self {
        Self { neglect: Some(neglect), ..Self::established(budget) }
    }

    /// Runs the search. Each `expected` fact must occur in some run, and no other fact in any run.
    fn finds(self, expected: &[Fact]) {
        let expected: BTreeSet<_> = expected.iter().map(|fact| fact.name()).collect();
        let others = self.properties().iter().map(|fact| fact.name).filter(|name| !expected.contains(name)).collect();
        let checker = self.checker().threads(THREADS).finish_when(HasDiscoveries::AnyOf(others)).spawn_dfs().join();
        let found = checker.discoveries();
        if let Some((fact, story)) = found.iter().find(|(fact, _)| !expected.contains(*fact)) {
            panic!("{fact} after {:#?}", story.clone().into_actions());
        }
        assert_eq!(found.into_keys().collect::<BTreeSet<_>>(), expected);
        let test = std::thread::current().name().unwrap_or_default().to_owned();
        println!("{test}: {} states, {} moves deep", checker.unique_state_count(), checker.max_depth());
    }

    /// Runs the search. `fact` must occur in some run.
    fn catches(self, fact: Fact) {
        let fact = fact.name();
        let checker = self.checker().finish_when(HasDiscoveries::AnyOf([fact].into())).spawn_bfs().join();
        println!("{fact} after {:?}", checker.assert_any_discovery(fact).into_actions());
    }
}

impl Model for Search {
    type State = World;
    type Action = Move;

    fn init_states(&self) -> Vec<World> {
        vec![self.start.clone()]
    }

    fn actions(&self, world: &World, moves: &mut Vec<Move>) {
        world.moves(moves);
    }

    fn next_state(&self, world: &World, next: Move) -> Option<World> {
        let mut world = world.clone();
        world.make(next, &self.old_disks, self.neglect);
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        Fact::properties()
    }
}
