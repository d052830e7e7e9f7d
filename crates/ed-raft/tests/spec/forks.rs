//! An exhaustive model of a host's rules for splitting a shard, as `docs/internals/splits.md` gives them.
//!
//! Raft is taken as given: the split's entry is proposed, and is then lost or commits. The model has what each of three nodes
//! holds of the parent and the child, in memory and on disk, through any number of crashes and one empty or old disk.
//! If the two properties hold, the child is an ordinary group that has lost no more disks than have failed.

use stateright::{Checker, Model, Property};

/// A rule that the model can do without, to show that the rule is needed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Rule {
    DrainToEveryVoter,
    BearBeforeInstalling,
    BearBeforeStartingEmpty,
    MarkNoSoonerThanTheBirth,
    MarkNoLaterThanTheBirth,
    NoCheckpointWhileLending,
    NoDeletionWhileLending,
    InheritTheStatus,
    HonourClaims,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Phase {
    #[default]
    Serving,
    Proposed,
    Committed,
    /// The placement has the child.
    Listed,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Parent {
    /// Lacks entries from before the split.
    #[default]
    Short,
    /// Has every entry before the split.
    Whole,
    /// Has applied the split, and its files still have the child's keys.
    Marked,
    /// Has a snapshot or a checkpoint from after the split, or has moved away.
    Past,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Child {
    #[default]
    Absent,
    Empty,
    Borrowing,
    /// Has files of its own.
    Weaned,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    memory: (Parent, Child),
    disk: (Parent, Child),
    /// Whether this process has ruled out a birth.
    has_claim: bool,
    has_bad_disk: bool,
    has_child_left: bool,
    /// Whether any disk of this node has had the child, which may then have voted.
    has_had_child: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct World {
    phase: Phase,
    nodes: [Node; 3],
    /// A copy of the first node's disk. The nodes are alike, so only that disk fails.
    copy: (Parent, Child),
    has_false_child: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Move {
    Put,
    Propose,
    LoseEntry,
    Commit,
    List,
    On(usize, Step),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Step {
    CatchUp,
    Apply,
    InstallParent,
    StartEmpty,
    /// A checkpoint of the child, or a snapshot from its leader.
    WeanChild,
    CheckpointParent,
    MoveParent,
    MoveChild,
    Flush,
    FlushParent,
    FlushChild,
    Crash,
    CopyDisk,
    /// Before any copy is made, this gives an empty disk.
    PutCopyBack,
}

struct Splitting {
    without: Option<Rule>,
}

impl Splitting {
    fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    /// Applies the split, if the node can. Returns whether that bears a child that forgets what an earlier one did.
    fn bear(&self, node: &mut Node) -> bool {
        if node.memory.0 != Parent::Whole {
            return false;
        }
        node.memory.0 = Parent::Marked;
        if std::mem::replace(&mut node.has_claim, true) && self.has(Rule::HonourClaims) {
            return false;
        }
        let is_verified = !node.has_bad_disk || !self.has(Rule::InheritTheStatus);
        std::mem::replace(&mut node.memory.1, Child::Borrowing) != Child::Absent || (is_verified && node.has_had_child)
    }

    fn step(&self, world: &mut World, number: usize, step: Step) -> Option<()> {
        let (node, is_committed, is_listed) =
            (&mut world.nodes[number], world.phase >= Phase::Committed, world.phase == Phase::Listed);
        let is_lending = [node.memory.1, node.disk.1].contains(&Child::Borrowing);
        let is_being_born = node.memory.1 == Child::Borrowing && node.disk.1 != Child::Borrowing;
        match step {
            Step::CatchUp if node.memory.0 == Parent::Short => node.memory.0 = Parent::Whole,
            Step::Apply if is_committed => world.has_false_child |= self.bear(node),
            Step::InstallParent if is_committed => {
                world.has_false_child |= self.has(Rule::BearBeforeInstalling) && self.bear(node);
                // A snapshot is only more records, so a mark stays.
                node.memory.0 = if node.memory.0 == Parent::Marked { Parent::Marked } else { Parent::Past };
            }
            Step::StartEmpty if is_listed && !node.has_child_left => {
                world.has_false_child |= self.has(Rule::BearBeforeStartingEmpty) && self.bear(node);
                (node.has_claim, node.memory.1) =
                    (true, if node.memory.1 == Child::Absent { Child::Empty } else { node.memory.1 });
            }
            Step::WeanChild if node.memory.1 != Child::Absent && !is_being_born => node.memory.1 = Child::Weaned,
            Step::CheckpointParent
                if node.memory.0 == Parent::Marked && !(is_lending && self.has(Rule::NoCheckpointWhileLending)) =>
            {
                node.memory.0 = Parent::Past
            }
            Step::MoveParent
                if is_listed
                    && node.memory.0 != Parent::Whole
                    && !(is_lending && self.has(Rule::NoDeletionWhileLending)) =>
            {
                node.memory.0 = Parent::Past
            }
            Step::MoveChild if is_listed && node.memory.1 != Child::Absent && !is_being_born => {
                (node.memory.1, node.has_child_left) = (Child::Absent, true)
            }
            Step::Flush => node.disk = node.memory,
            // Different threads log the two, except at the birth.
            Step::FlushParent if !is_being_born || !self.has(Rule::MarkNoSoonerThanTheBirth) => {
                node.disk.0 = node.memory.0
            }
            Step::FlushChild if !is_being_born || !self.has(Rule::MarkNoLaterThanTheBirth) => {
                node.disk.1 = node.memory.1
            }
            Step::CopyDisk if number == 0 && !node.has_bad_disk => world.copy = node.disk,
            Step::PutCopyBack if number == 0 && !node.has_bad_disk => {
                (node.disk, node.has_bad_disk) = (std::mem::take(&mut world.copy), true);
                node.restart();
            }
            Step::Crash => node.restart(),
            _ => return None,
        }
        node.has_had_child |= node.disk.1 != Child::Absent;
        Some(())
    }
}

impl Node {
    fn restart(&mut self) {
        (self.memory, self.has_claim) = (self.disk, self.disk.1 != Child::Absent);
    }

    fn has_childs_keys(&self) -> bool {
        use {Child::*, Parent::*};
        matches!(self.disk, (Whole, Absent) | (Whole | Marked, Borrowing) | (_, Weaned))
    }
}

const KEYS_STAY: &str = "only a failed disk or a move takes the child's keys from a node";
const BORN_ONCE: &str = "no child is born in the place of another, or is trusted after it has forgotten";

impl Model for Splitting {
    type State = World;
    type Action = Move;

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, world: &World, moves: &mut Vec<Move>) {
        use Step::*;
        let own = [CatchUp, Apply, InstallParent, StartEmpty, WeanChild, CheckpointParent, MoveParent, MoveChild];
        let steps = own.into_iter().chain([Flush, FlushParent, FlushChild, Crash, CopyDisk, PutCopyBack]);
        moves.extend([Move::Put, Move::Propose, Move::LoseEntry, Move::Commit, Move::List]);
        // After the commit no node depends on another, and the third would only repeat the second.
        let nodes = if world.phase < Phase::Committed { 0..3 } else { 0..2 };
        moves.extend(steps.flat_map(|step| nodes.clone().map(move |node| Move::On(node, step))));
    }

    fn next_state(&self, before: &World, next: Move) -> Option<World> {
        let mut world = before.clone();
        let flushed = world.nodes.iter().filter(|node| node.disk.0 == Parent::Whole).count();
        match (next, world.phase) {
            (Move::Put, Phase::Serving) => {
                world.nodes.iter_mut().for_each(|node| (node.memory.0, node.disk.0) = (Parent::Short, Parent::Short));
                world.copy.0 = Parent::Short;
            }
            (Move::Propose, Phase::Serving) if flushed == 3 || !self.has(Rule::DrainToEveryVoter) => {
                world.phase = Phase::Proposed
            }
            (Move::LoseEntry, Phase::Proposed) => world.phase = Phase::Serving,
            (Move::Commit, Phase::Proposed) if flushed >= 2 => world.phase = Phase::Committed,
            (Move::List, Phase::Committed) => world.phase = Phase::Listed,
            (Move::On(node, step), _) => self.step(&mut world, node, step)?,
            _ => return None,
        }
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let keys_stay = |_: &Self, world: &World| {
            let is_sound = |node: &Node| node.has_childs_keys() || node.has_bad_disk || node.has_child_left;
            world.phase < Phase::Committed || world.nodes.iter().all(is_sound)
        };
        vec![Property::always(KEYS_STAY, keys_stay), Property::always(BORN_ONCE, |_, it: &World| !it.has_false_child)]
    }
}

#[test]
fn the_rules_keep_a_childs_keys_and_its_votes() {
    let checker = Splitting { without: None }.checker().spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn each_rule_is_needed() {
    use Rule::*;
    let for_keys = [DrainToEveryVoter, BearBeforeInstalling, BearBeforeStartingEmpty, MarkNoSoonerThanTheBirth];
    let for_keys = for_keys.into_iter().chain([NoCheckpointWhileLending, NoDeletionWhileLending]);
    let for_votes = [MarkNoLaterThanTheBirth, InheritTheStatus, HonourClaims].map(|rule| (rule, BORN_ONCE));
    for (rule, property) in for_keys.map(|rule| (rule, KEYS_STAY)).chain(for_votes) {
        let checker = Splitting { without: Some(rule) }.checker().spawn_bfs().join();
        assert!(checker.discovery(property).is_some(), "nothing breaks without {rule:?}");
    }
}
