//! How fast a move copies, and when a replica may be deleted. The simulator tries moves at random; these are the cases
//! that it seldom reaches.

use std::collections::BTreeSet;
use std::time::Duration;

use ed_raft::{Boot, Config, NodeId, Time};
use edkv_log::Batch;
use edkv_node::shard::{Letter, Now, Output, Shard, Start, Target};
use edkv_wire::resp::Writer;

/// Nodes 0 to 2 have founded a shard, which 0 leads, and 3 waits to be added. Disks and networks take no time.
struct Group {
    shards: Vec<Shard>,
    now: Now,
    cut_off: BTreeSet<u32>,
    /// If set, dismissals are kept here instead of being delivered.
    held: Option<Vec<Letter>>,
    rate: Option<u64>,
}

impl Group {
    fn new() -> Self {
        Self::with_seed(0)
    }

    /// The seed decides the history.
    fn with_seed(seed: u64) -> Self {
        let now = Now { time: Time::ZERO, unix_ms: 0 };
        let start = |node: u32| {
            let founders = ids(if node < 3 { &[0, 1, 2] } else { &[] });
            let boot = Boot { disk_incarnation: 1, loss: None, seed: seed + u64::from(node) };
            let start = Start { shard: 0, node: NodeId(node), founders, config: Config::default(), boot };
            let mut shard = Shard::recover(start, None, || now).unwrap();
            shard.set_home(NodeId(0));
            shard
        };
        let mut group =
            Self { shards: (0..4).map(start).collect(), now, cut_off: BTreeSet::new(), held: None, rate: None };
        group.wait();
        group
    }

    fn aim(&mut self, members: &[u32], leaving: &[u32]) {
        let target = Target { members: ids(members), leaving: ids(leaving), revision: 1, rate: self.rate };
        self.shards.iter_mut().for_each(|shard| shard.aim(target.clone()));
        self.wait();
    }

    /// Lets ten leases pass.
    fn wait(&mut self) {
        for _ in 0..2_000 {
            self.now.time = self.now.time + Duration::from_millis(1);
            (0..4).for_each(|node| self.turn(node));
        }
    }

    fn turn(&mut self, node: u32) {
        let (shard, mut output, mut letters) = (&mut self.shards[node as usize], Output::default(), Vec::new());
        shard.collect(self.now, true, &mut output);
        if let Some(token) = output.deliver(0, &mut Batch::new(), |to, letter| letters.push((to, letter))) {
            shard.flushed(self.now, token);
        }
        for (to, letter) in letters {
            match &mut self.held {
                _ if self.cut_off.contains(&node) || self.cut_off.contains(&to.0) => {}
                Some(held) if matches!(letter, Letter::Dismissed(_)) => held.push(letter),
                _ => self.shards[to.0 as usize].receive(self.now, NodeId(node), letter),
            }
        }
    }

    /// Writes so many values of 1 MiB.
    fn fill(&mut self, mib: u32) {
        let (set, value) = (edkv_store::lookup(b"set").unwrap(), vec![0; 1 << 20]);
        for key in 0..mib {
            let args: [&[u8]; 3] = [b"set", &key.to_le_bytes(), &value];
            self.shards[0]
                .execute(self.now, true, &mut Writer::default(), |keys, out| keys.run(set, &args, out))
                .unwrap();
        }
        self.wait();
    }

    /// How many [waits](Self::wait) it takes to move the replica on node 2 to node 3.
    fn waits_for_a_move(&mut self) -> Option<u32> {
        (1..20).find(|_| {
            self.aim(&[0, 1, 3], &[2]);
            self.shards[0].arrival().is_some()
        })
    }

    fn voters(&self) -> Vec<u32> {
        self.shards[0].replica().ledger().roster().voters().map(|member| member.id.0).collect()
    }
}

fn ids(numbers: &[u32]) -> Vec<NodeId> {
    numbers.iter().copied().map(NodeId).collect()
}

#[test]
fn a_move_keeps_to_its_rate() {
    for (rate, waits) in [(None, 1), (Some(2 << 20), 3), (Some(1 << 20), 6)] {
        let mut group = Group { rate, ..Group::new() };
        group.fill(12);
        assert_eq!(group.waits_for_a_move(), Some(waits), "at {rate:?} bytes a second");
    }
}

/// At this rate the pause between two parts is longer than either end will wait.
#[test]
fn a_move_that_cannot_finish_at_its_rate_goes_faster() {
    let mut group = Group { rate: Some(256 << 10), ..Group::new() };
    group.fill(4);
    assert!(group.waits_for_a_move().is_some());
}

#[test]
fn a_replica_outlasts_its_removal_until_the_move_is_over() {
    let mut group = Group::new();
    group.aim(&[0, 1, 3], &[2]);
    assert_eq!((group.voters(), group.shards[0].arrival(), group.shards[2].is_gone()), (vec![0, 1, 3], Some(1), false));
    group.aim(&[0, 1, 3], &[]);
    assert!(group.shards[2].is_gone());
}

#[test]
fn a_placement_alone_deletes_nothing() {
    let mut group = Group::new();
    group.shards[2].aim(Target { members: ids(&[0, 1, 3]), ..Target::default() });
    group.wait();
    assert!(!group.shards[2].is_gone());
}

/// Node 1 still has a roster with 2 in it. If 2 forgot, it would take only one old disk to outvote all that is newer.
#[test]
fn a_replica_is_kept_while_a_voter_has_not_heard_of_its_removal() {
    let mut group = Group::new();
    group.cut_off.insert(1);
    group.aim(&[0, 1, 3], &[2]);
    group.aim(&[0, 1, 3], &[]);
    assert_eq!((group.voters(), group.shards[2].is_gone()), (vec![0, 1, 3], false));
    group.cut_off.clear();
    group.wait();
    assert!(group.shards[2].is_gone());
}

#[test]
fn a_late_dismissal_does_not_delete_a_replica_that_votes_again() {
    let mut group = Group::new();
    group.held = Some(Vec::new());
    group.aim(&[0, 1, 3], &[2]);
    group.aim(&[0, 1, 3], &[]);
    let late = group.held.take().unwrap().pop().unwrap();

    // The leader takes it back, on news that node 2 itself has not had.
    group.shards[0].aim(Target { members: ids(&[0, 1, 2]), leaving: ids(&[3]), revision: 2, rate: None });
    group.wait();
    group.shards[2].receive(group.now, NodeId(0), late);
    group.wait();
    assert_eq!((group.voters(), group.shards[2].is_gone()), (vec![0, 1, 2], false));
}

/// Node 0 has founded the shard again, on an empty disk, and now hears where it really is.
#[test]
fn a_second_history_stops_serving_and_is_kept() {
    let (mut real, mut second) = (Group::new(), Group::with_seed(100));
    real.shards.iter_mut().for_each(|shard| shard.set_home(NodeId(1)));
    real.aim(&[1, 2, 3], &[0]);
    second.wait();
    std::mem::swap(&mut real.shards[0], &mut second.shards[0]);
    real.shards[0].aim(Target { members: ids(&[1, 2, 3]), ..Target::default() });
    assert!(real.shards[0].serving(real.now).is_ok());
    (0..4).for_each(|node| real.turn(node));
    assert!(real.shards[0].serving(real.now).is_err() && !real.shards[0].is_gone());
}
