//! One node's part in a recovery: its desk and its steward, with real replicas and files.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use ed_raft::{Boot, HistoryId, NodeId, Term, Time};
use edkv_acl::{AnyCommand, Users};
use edkv_cluster::{ClusterFile, ClusterId, Placement, RecoveryStep};
use edkv_log::{Batch, FreshnessMarker, MemDisk, Options, Owner};
use serde_bytes::ByteBuf;

use super::request::{Answer, Body, Description, Step};
use super::returned_keys::change_for;
use super::view::View;
use super::{Charter, Desk, Request, Seed, StepError, Steward, follow_refounding};
use crate::bootstrap::{self, load_placement, save_placement};
use crate::flow::Flow;
use crate::rebalance::{Detector, Host, Leaders, Reconciling};
use crate::replica::{Life, Now, Output, Shard};

const BOOT: Boot = Boot { disk_incarnation: 1, loss: None, seed: 1 };
const DISK: u64 = 1;
const RUN: ClusterId = ClusterId(7);
const KEY: &[u8] = b"\0\x01a\0\x05first";

/// The only node of a cluster with one shard. Its replicas start empty.
struct Node {
    placement: RefCell<Arc<Placement>>,
    shards: RefCell<BTreeMap<u32, Shard>>,
    time: Cell<Time>,
    free_memory: Cell<u64>,
    /// Whether the other threads get to work just before the next visit to a replica.
    is_preempted: Cell<bool>,
    disk: MemDisk,
    steward: RefCell<Steward>,
    parts: (Desk, Leaders, Detector),
}

impl Node {
    fn new() -> Self {
        let file =
            "name = 't'\nshards = 1\nreplicas = 1\nnode = [{ id = 'a0', zone = 'a', client = 'a:1', peer = 'a:2' }]";
        let (placement, disk) = (Placement::initial(&file.parse::<ClusterFile>().unwrap()), MemDisk::new());
        let (owner, marker) = (Owner { cluster: "t".into(), node: 0 }, FreshnessMarker::on(&MemDisk::new()));
        let (log, _) = edkv_log::open(Arc::new(disk.clone()), marker, &owner, Options::default(), 1).unwrap();
        Self {
            placement: Arc::new(placement).into(),
            shards: RefCell::default(),
            time: Time::ZERO.into(),
            free_memory: u64::MAX.into(),
            is_preempted: false.into(),
            steward: Steward::new(Arc::new(disk.clone()), log.checkpoints(), BOOT).unwrap().into(),
            disk,
            parts: (Desk::new(None, BOOT.disk_incarnation, 1, || ()), Leaders::default(), Detector::default()),
        }
    }

    /// Does a second's work of the node's threads.
    fn work(&self) {
        let steward = &mut *self.steward.borrow_mut();
        steward.serve_desk(self, &self.disk).unwrap();
        for _ in 0..2 {
            let replaced = Reconciling::default().review(self, &self.placement(), BOOT);
            steward.renew(self, &self.placement(), &replaced, |_| Ok(())).unwrap();
            for (&group, shard) in self.shards.borrow_mut().iter_mut() {
                let mut output = Output::default();
                shard.poll_ready(self.now(), true, &mut Flow::default(), &mut output);
                output
                    .deliver(group, &mut Batch::new(), |_, _| ())
                    .into_iter()
                    .for_each(|it| shard.flushed(self.now(), it));
            }
        }
        self.time.set(self.time.get() + Duration::from_secs(1));
    }

    fn commit(&self, step: RecoveryStep) {
        self.learn(self.placement().after(&step).unwrap().unwrap());
        self.work();
    }

    fn close(&self, id: ClusterId) {
        self.commit(RecoveryStep::Close { id, shards: vec![(0, self.placement().group(0).history)] });
    }

    /// Sends `step` once.
    fn send(&self, step: Step) -> Result<(), StepError> {
        let request = Request { to: (self.placement().first_id(), 0), body: Body::Steps(vec![(0, step)]) };
        let Answer::Steps(mut outcomes) = request.handle(self, Default::default).0 else {
            panic!("it is the wrong node")
        };
        outcomes.remove(0).map(drop)
    }

    /// Sends `step` again after some work, if the node is busy.
    fn take(&self, step: Step) -> Result<(), StepError> {
        match self.send(step.clone()) {
            Err(StepError::Busy) => (self.work(), self.send(step)).1,
            outcome => outcome,
        }
    }

    /// Closes the shard for `run`, and stores a seed with one key.
    fn seed(&self, run: ClusterId) -> Result<(), StepError> {
        self.close(run);
        self.take(begin(run, 1)).and(self.take(add(run, 0))).and(self.take(Step::FinishSeed { run, chunks: 1 }))
    }

    fn holds(&self) -> (Option<HistoryId>, usize) {
        self.with_shard(0, |it| (it.replica().committed_meta().history(), it.store().len())).unwrap()
    }

    fn has_seed(&self) -> bool {
        self.disk.files().keys().any(|name| name.contains("seed-0"))
    }
}

fn begin(history: ClusterId, disk_incarnation: u64) -> Step {
    Step::BeginSeed(Seed { history, term: Term(3), voters: vec![(NodeId(0), Some(disk_incarnation))] })
}

fn add(run: ClusterId, before: u64) -> Step {
    Step::AddKeys { run, before, chunk: ByteBuf::from(KEY) }
}

#[test]
fn a_seed_changes_nothing_until_its_history_is_opened_and_is_then_used_once() {
    let node = Node::new();
    assert_eq!((node.seed(RUN), node.holds()), (Ok(()), (None, 0)));
    node.commit(RecoveryStep::Open { id: RUN, shards: vec![0] });
    assert_eq!((node.holds(), node.has_seed()), ((Some(HistoryId(7)), 1), false));
}

/// The node has missed the second run's close, and hears only that its history is open.
#[test]
fn the_seed_of_another_run_is_not_used_and_nor_is_a_damaged_one() {
    for is_damaged in [false, true] {
        let (node, id) = (Node::new(), if is_damaged { RUN } else { ClusterId(8) });
        node.seed(RUN).unwrap();
        if is_damaged {
            node.disk.put_file("seed-0", node.disk.files()["seed-0"].split_last().unwrap().1.to_vec());
        } else {
            let close = RecoveryStep::Close { id, shards: vec![(0, node.placement().group(0).history)] };
            node.learn(node.placement().after(&close).unwrap().unwrap());
        }
        node.commit(RecoveryStep::Open { id, shards: vec![0] });
        assert_eq!((node.holds(), node.has_seed()), ((None, 0), false));
    }
}

#[test]
fn late_repeated_and_missing_steps_make_no_wrong_seed() {
    let node = Node::new();
    assert_eq!(node.take(begin(RUN, 1)), Err(StepError::Outdated));
    node.close(RUN);
    assert_eq!(node.take(begin(RUN, 2)), Err(StepError::Interrupted), "the seed admits another disk");
    for step in [begin(RUN, 1), add(RUN, 0), begin(RUN, 1), add(RUN, 0)] {
        assert_eq!(node.take(step), Ok(()));
    }
    for step in [add(RUN, 2), Step::FinishSeed { run: RUN, chunks: 2 }] {
        assert_eq!(node.take(step), Err(StepError::Interrupted));
    }
    assert_eq!(node.take(Step::FinishSeed { run: RUN, chunks: 1 }), Ok(()));

    node.close(ClusterId(8));
    assert_eq!((node.take(add(RUN, 1)), node.has_seed()), (Err(StepError::Interrupted), false));
}

#[test]
fn a_seed_that_does_not_fit_in_memory_is_refused_and_dropped() {
    let node = Node::new();
    node.free_memory.set(0);
    assert_eq!((node.seed(RUN), node.has_seed()), (Err(StepError::NoMemory), false));
    node.free_memory.set(1 << 20);
    assert_eq!(node.seed(ClusterId(8)), Ok(()));
}

#[test]
fn an_adoption_outlasts_the_loss_of_either_file_and_voids_a_rival_request() {
    let node = Node::new();
    let (first, token) = (node.placement(), node.desk().token());
    let adopt =
        |id| Step::Adopt { token, version: first.version, placement: first.refounded(id, 1).into(), seed: None };
    assert_eq!((node.take(adopt(RUN)), node.take(adopt(ClusterId(8)))), (Ok(()), Err(StepError::Outdated)));
    for lost in ["identity", "cluster_meta"] {
        let disk = node.disk.copy();
        disk.put_file(lost, Vec::new());
        assert_eq!(load_placement(&disk).unwrap().unwrap().cluster_id, RUN);
    }
    // As after a crash between the two files.
    save_placement(&node.disk, &first).unwrap();
    assert_eq!(load_placement(&node.disk).unwrap().unwrap().cluster_id, RUN);
}

#[test]
fn a_repeated_request_to_adopt_succeeds_if_the_first_takes_effect_meanwhile() {
    let node = Node::new();
    let (first, token) = (node.placement(), node.desk().token());
    let adopt = Step::Adopt { token, version: first.version, placement: first.refounded(RUN, 1).into(), seed: None };
    assert_eq!(node.send(adopt.clone()), Err(StepError::Busy));
    node.is_preempted.set(true);
    assert_eq!((node.send(adopt), node.placement().cluster_id), (Ok(()), RUN));
}

/// `a0` of a cluster of three.
fn one_of_three() -> Node {
    let entry = |zone| format!("[[node]]\nid = '{zone}0'\nzone = '{zone}'\nclient = '{zone}:1'\npeer = '{zone}:2'\n");
    let file = format!("name = 't'\nshards = 1\nreplicas = 3\n{}", ["a", "b", "c"].map(entry).concat());
    let node = Node::new();
    node.learn(Placement::initial(&file.parse::<ClusterFile>().unwrap()));
    node
}

/// What the member `id` answers from its own address.
fn answer(id: &str, placement: &Placement) -> bootstrap::Answer {
    let peer = placement.node_named(id).unwrap().peer.clone();
    bootstrap::Answer { node: id.into(), placement: placement.clone(), peer, asker_disks: vec![DISK] }
}

fn follows(node: &Node, answers: &[bootstrap::Answer]) -> bool {
    follow_refounding(node, DISK, &[], answers);
    node.work();
    node.placement().cluster_id == RUN
}

#[test]
fn a_node_follows_only_a_refounding_that_has_worked_and_that_holds_all_that_it_knows() {
    for (is_established, knows_more) in [(true, false), (false, false), (true, true)] {
        let node = one_of_three();
        let refounded = node.placement().refounded(RUN, 3);
        let placement = refounded.establish().filter(|_| is_established).unwrap_or(refounded);
        if knows_more {
            node.close(ClusterId(8));
        }
        assert_eq!(follows(&node, &["b0", "c0"].map(|id| answer(id, &placement))), is_established && !knows_more);
    }
}

#[test]
fn a_node_follows_no_refounding_while_it_could_be_a_majority_with_another_member() {
    let node = one_of_three();
    let (old, new) = (node.placement(), node.placement().refounded(RUN, 3).establish().unwrap());
    let at_a_new_address = bootstrap::Answer { peer: "elsewhere:2".into(), ..answer("c0", &new) };
    for of_c0 in [None, Some(answer("c0", &old)), Some(at_a_new_address)] {
        assert!(!follows(&node, &Vec::from_iter([answer("b0", &new)].into_iter().chain(of_c0))));
    }
    assert!(follows(&node, &[answer("c0", &new)]), "both have left by now");
}

#[test]
fn a_member_that_has_answered_from_a_third_cluster_does_not_count_as_gone() {
    let node = one_of_three();
    let [third, new] = [ClusterId(8), RUN].map(|id| node.placement().refounded(id, 3).establish().unwrap());
    assert!(!follows(&node, &[answer("c0", &third)]));
    assert!(!follows(&node, &[answer("b0", &new)]), "c0 may still be in the node's own cluster");
    assert!(follows(&node, &[answer("c0", &new)]));
}

#[test]
fn a_node_keeps_its_history_if_another_disk_has_run_in_its_place() {
    const OTHER: u64 = DISK + 1;
    let cases: [([&[u64]; 2], bool); 5] = [
        ([&[], &[]], false),
        ([&[OTHER, DISK], &[OTHER]], false),
        ([&[DISK], &[DISK, OTHER]], true),
        ([&[DISK, OTHER], &[OTHER]], true),
        ([&[], &[OTHER]], true),
    ];
    for (seen, keeps_it) in cases {
        let (node, history) = (one_of_three(), ClusterId(8));
        node.seed(history).unwrap();
        node.commit(RecoveryStep::Open { id: history, shards: vec![0] });
        let new = node.placement().refounded(RUN, 3).establish().unwrap();
        let answers = [("b0", seen[0]), ("c0", seen[1])]
            .map(|(id, disks)| bootstrap::Answer { asker_disks: disks.to_vec(), ..answer(id, &new) });
        assert_eq!(follows(&node, &answers), !keeps_it, "{seen:?}");
    }
}

/// Witnesses know a disk by an id that its copies share, so they cannot tell the stand-in from the node.
#[test]
#[should_panic(expected = "known issue: the replaced node has joined")]
fn a_sound_node_keeps_its_replicas_although_its_stand_in_started_on_a_copy_of_its_disk() {
    let write_on = |disk: &MemDisk, entropy| {
        let (owner, marker) = (Owner { cluster: "t".into(), node: 0 }, FreshnessMarker::on(&MemDisk::new()));
        let (mut log, _) = edkv_log::open(Arc::new(disk.clone()), marker, &owner, Options::default(), entropy).unwrap();
        let mut batch = Batch::new();
        batch.record(0, |bytes| bytes.push(1));
        log.write([&batch]).unwrap();
        log.standing().show(1).unwrap()
    };
    let disk = MemDisk::new();
    let before = write_on(&disk, 1);
    let (of_stand_in, of_node) = (write_on(&disk.copy(), 2), write_on(&disk, 3));

    let (node, history) = (one_of_three(), ClusterId(8));
    node.seed(history).unwrap();
    node.commit(RecoveryStep::Open { id: history, shards: vec![0] });
    let new = node.placement().refounded(RUN, 3).establish().unwrap();
    let asker_disks = vec![before.disk(), of_stand_in.disk()];
    let answers = ["b0", "c0"].map(|id| bootstrap::Answer { asker_disks: asker_disks.clone(), ..answer(id, &new) });
    follow_refounding(&node, of_node.disk(), &[], &answers);
    node.work();
    assert!(node.placement().cluster_id != RUN, "known issue: the replaced node has joined");
}

/// The next version of `placement`, which has the users of `listing`.
fn with_users(placement: &Placement, listing: &str) -> Placement {
    let users = placement
        .users
        .replaced_by(&Users::from_listing(listing, &AnyCommand).unwrap(), placement.version + 2)
        .unwrap();
    Placement { version: placement.version + 1, cluster_version: edkv_wire::Version::THIRD, users, ..placement.clone() }
}

/// A node that had the placement `known`, and has joined the cluster of `own`. That has taken what it takes from the node.
fn returned_to(own: &mut Placement, known: &Placement) -> Node {
    if let Some(change) = change_for(known, own) {
        *own = own.apply(&change).unwrap().unwrap();
    }
    let node = Node::new();
    node.learn(known.clone());
    let (token, version) = (node.desk().token(), known.version);
    assert_eq!(node.take(Step::Adopt { token, version, placement: own.clone().into(), seed: None }), Ok(()));
    node
}

/// Whichever node returns first, the deleted user is never there, and each node keeps what it knew.
#[test]
fn a_user_that_one_returning_node_brought_back_is_deleted_by_the_next() {
    let shared = with_users(&Node::new().placement(), "user maps on >pw");
    let mut made = with_users(&shared, "user maps on >pw\nuser eve on >pw");
    (made.settings.durable_keys, made.durable_keys_version) = ("trip:*".parse().unwrap(), made.users.version);
    let deleted = with_users(&made, "user maps off >pw");
    for order in [[&made, &deleted], [&deleted, &made]] {
        let mut own = shared.refounded(RUN, 1);
        for known in order {
            let node = returned_to(&mut own, known);
            assert!(own.users.get("eve").is_none(), "the deleted user stays");
            assert_eq!([&own.users, &node.placement().users], [&shared.users; 2]);
            assert_eq!(own.settings.durable_keys.as_str(), "trip:*");
            assert_eq!(Vec::from_iter(node.desk().returned_users().into_values()), [known.users.listing()]);
        }
    }
}

#[test]
fn a_returning_node_saves_no_users_that_the_cluster_has_or_once_had() {
    let old = with_users(&Node::new().placement(), "user eve on >pw");
    let shared = with_users(&old, "user maps on >pw");
    for known in [&old, &shared, &with_users(&shared, "user ann on >pw")] {
        let mut own = with_users(&shared.refounded(RUN, 1), "user ann on >pw");
        assert_eq!(returned_to(&mut own, known).desk().returned_user_lists(), 0);
    }
}

/// Whether the replicas of a node with the placement `own` stop, when `peer` answers it with the placement `theirs`.
fn stops(own: &Placement, peer: &str, theirs: &Placement) -> bool {
    let node = Node::new();
    node.learn(own.clone());
    node.work();
    let successor = Charter::of(theirs, node.desk()).and_then(|it| it.shown_by(peer, own));
    successor.into_iter().for_each(|it| node.desk().hear_of(own, &it));
    node.work();
    node.with_shard(0, |it| it.life()) != Some(Life::Active)
}

fn established(parent: &Placement, id: u64, unix_ms: u64) -> Placement {
    parent.refounded(ClusterId(id), 1).dated(unix_ms).establish().unwrap()
}

#[test]
fn a_node_stops_only_for_a_members_later_refounding_of_its_own_cluster_that_has_worked() {
    let first = Node::new().placement();
    let earlier = established(&first, 7, 100);
    let later = first.refounded(ClusterId(8), 1).replacing(&[100].into()).establish().unwrap();
    let abandoned = first.refounded(ClusterId(9), 1).dated(300);
    let by_a_slow_clock = established(&later, 10, 50);
    for (old, new) in [(&*first, &earlier), (&earlier, &later), (&abandoned, &earlier), (&later, &by_a_slow_clock)] {
        assert!(stops(old, "a0", new) && !stops(new, "a0", old) && !stops(old, "stranger", new));
    }
    let unrelated = Placement { cluster_id: RUN, ids: vec![RUN], ..Placement::clone(&first) };
    assert!(!stops(&first, "a0", &established(&unrelated, 8, 200)) && !stops(&first, "a0", &abandoned));
}

#[test]
fn a_given_up_refounding_stops_although_most_clocks_have_gone_back_since() {
    let first = Node::new().placement();
    let (given_up, in_use) = (established(&first, 7, 200), established(&first, 8, 100));
    assert!(stops(&given_up, "a0", &in_use), "the given-up cluster runs on");
}

#[test]
fn no_one_clock_can_misdate_a_refounding() {
    for (nodes, wrong) in (2..6).flat_map(|nodes| [(nodes, 0), (nodes, u64::MAX)]) {
        // The last clock is the operator's.
        for faulty in 0..=nodes {
            let clock = |number| if number == faulty { wrong } else { 100 };
            let mut view = View::new(Placement::clone(&Node::new().placement()));
            view.nodes.extend((0..nodes).map(|it| (it, Description { unix_ms: clock(it), ..Description::default() })));
            assert_eq!(view.unix_ms(clock(nodes)), 100, "clock {faulty}, with {nodes} nodes");
        }
    }
}

impl Host for Node {
    fn id(&self) -> NodeId {
        NodeId(0)
    }

    fn now(&self) -> Now {
        Now { time: self.time.get(), unix_ms: 0 }
    }

    fn entropy(&self) -> u64 {
        self.time.get().0 + 2
    }

    fn placement(&self) -> Arc<Placement> {
        self.placement.borrow().clone()
    }

    fn learn(&self, placement: Placement) {
        self.adopt(placement.into());
    }

    fn adopt(&self, placement: Arc<Placement>) {
        self.placement.replace(placement);
    }

    fn nursery(&self) -> &Arc<crate::replica::Nursery> {
        static UNUSED: std::sync::LazyLock<Arc<crate::replica::Nursery>> = std::sync::LazyLock::new(Arc::default);
        &UNUSED
    }

    fn desk(&self) -> &Desk {
        &self.parts.0
    }

    fn free_memory(&self) -> u64 {
        self.free_memory.get()
    }

    fn leaders(&self) -> &Leaders {
        &self.parts.1
    }

    fn detector(&self) -> &Detector {
        &self.parts.2
    }

    fn capacity(&self) -> u64 {
        u64::MAX
    }

    fn is_full(&self) -> bool {
        false
    }

    fn with_shard<T>(&self, group: u32, visit: impl FnOnce(&mut Shard) -> T) -> Option<T> {
        if self.is_preempted.take() {
            self.work();
        }
        self.shards.borrow_mut().get_mut(&group).map(visit)
    }

    fn add_replica(&self, shard: Shard) {
        self.shards.borrow_mut().insert(shard.number(), shard);
    }

    fn remove_replica(&self, group: u32) {
        self.shards.borrow_mut().remove(&group);
    }
}
