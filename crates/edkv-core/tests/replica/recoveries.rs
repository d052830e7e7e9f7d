//! What a replica does as the placement closes its history and opens another.

use std::sync::Arc;

use ed_raft::{Boot, Config, HistoryId, NodeId, Refusal, Term};
use edkv_cluster::{ClusterId, History};
use edkv_core::recovery::{QuorumStatus, Seed, SeedReader, SeedWriter};
use edkv_core::replica::{DurabilityQuery, Life, Mandate, Seedling, Shard, Wait};
use edkv_log::{Batch, FreshnessMarker, Log, MemDisk, Options, Owner, Recovered};
use edkv_wire::resp::Writer;
use edkv_wire::standby::{Role, RoleId, RoleOrder};

use crate::group::{Group, log_with};

/// What the placement says at `revision`: history `id` is open, unless the run `closed_by` has closed it.
pub(crate) fn mandate(id: u64, closed_by: Option<u64>, revision: u64) -> Mandate {
    let history = History { id: Some(ClusterId(id)), closed_by: closed_by.map(ClusterId), revision };
    Mandate { cluster: ClusterId(0), first_id: ClusterId(0), history }
}

/// A data directory, which has room for the checkpoint of a seed.
pub(crate) struct Directory(MemDisk, Log);

impl Directory {
    pub(crate) fn new() -> Self {
        let disk = MemDisk::new();
        Self(disk.clone(), Self::open(disk).0)
    }

    fn open(disk: MemDisk) -> (Log, Recovered) {
        let (owner, marker) = (Owner { cluster: "test".into(), node: 0 }, FreshnessMarker::on(&MemDisk::new()));
        edkv_log::open(Arc::new(disk), marker, &owner, Options::default(), 1).unwrap()
    }

    /// A copy of node 0's disk, which has been this directory since `group` began to keep what that node stores.
    pub(crate) fn copy(&mut self, group: &mut Group) -> Recovered {
        self.1.write([&group.stored.replace(Batch::new()).unwrap()]).unwrap();
        Self::open(self.0.copy()).1
    }
}

impl Group {
    /// Every node is partitioned, so no replica knows a leader.
    pub(crate) fn leaderless(members: &[u32], leaving: &[u32]) -> Self {
        let mut group = Self::new();
        group.set(0, b"old", b"synced").unwrap();
        group.wait();
        group.cut_off.extend(0..4);
        group.set_target(members, leaving);
        group.wait();
        group
    }

    /// Gives `nodes` a placement, and starts those that it replaces again, empty. Returns those.
    fn tell(&mut self, nodes: &[u32], mandate: Mandate) -> Vec<u32> {
        nodes.iter().for_each(|&node| self.shards[node as usize].set_mandate(self.now, mandate, false));
        let replaced =
            Vec::from_iter(nodes.iter().copied().filter(|&it| self.shards[it as usize].life() == Life::Replaced));
        replaced.iter().for_each(|&node| self.start_anew(node, mandate, Seedling::empty(mandate, None, 1)));
        replaced
    }

    fn start_anew(&mut self, node: u32, mandate: Mandate, seedling: Seedling) {
        let shard = &mut self.shards[node as usize];
        shard.start_anew(self.now, Boot { disk_incarnation: 1, loss: None, seed: 0 }, seedling);
        shard.set_mandate(self.now, mandate, false);
    }

    /// Closes history `old` on `nodes`, and begins history `id` there with the keys of the first. Ids serve as revisions.
    pub(crate) fn recover(&mut self, nodes: &[u32], old: u64, id: u64, directory: &Directory) {
        self.tell(nodes, mandate(old, Some(id), id - 1));
        self.wait();
        assert!(nodes.iter().all(|&node| self.shards[node as usize].closed_by(self.now) == Some(ClusterId(id))));
        let voters = self.target.members.iter().map(|&it| (it, nodes.contains(&it.0).then_some(1))).collect();
        let (seed, mut chunk) = (Seed { history: ClusterId(id), term: Term(id), voters }, Vec::new());
        let mut writer = SeedWriter::create(&directory.0, 0, &seed, None).unwrap();
        let mut keys = self.shards[nodes[0] as usize].salvage_for_seed().unwrap().keys;
        while keys.next_chunk(&mut chunk) {
            writer.write(chunk.clone()).unwrap();
        }
        writer.finish(&directory.0).unwrap();

        let opened = mandate(id, None, id);
        self.floor = None;
        self.set_target(&Vec::from_iter(self.target.members.iter().map(|it| it.0)), &[]);
        for &node in nodes.iter().filter(|&&node| seed.voters.iter().any(|(voter, _)| voter.0 == node)) {
            let (seed, checkpoints) = (SeedReader::open(&directory.0, 0).unwrap().unwrap(), directory.1.checkpoints());
            let seedling = Seedling::load(
                seed,
                (0, NodeId(node)),
                opened,
                &Config::default(),
                &checkpoints,
                None,
                id + u64::from(node),
            );
            self.start_anew(node, opened, seedling.unwrap());
        }
        self.tell(nodes, opened);
        self.wait();
    }

    pub(crate) fn reconnect(&mut self, nodes: &[u32]) {
        self.cut_off.retain(|node| !nodes.contains(node));
        (0..2).for_each(|_| self.wait());
    }

    /// Reconnects `nodes`, which hear that history `id` is open. Returns those that gave up another.
    pub(crate) fn rejoin(&mut self, nodes: &[u32], id: u64) -> Vec<u32> {
        let replaced = self.tell(nodes, mandate(id, None, id));
        self.reconnect(nodes);
        replaced
    }

    fn served_history(&self) -> Option<u64> {
        self.shards.iter().find_map(|shard| shard.serving(self.now).ok()).map(|receipt| receipt.history)
    }

    pub(crate) fn sync_a_put(&mut self) {
        self.set(self.serving()[0], b"trip", b"paid").unwrap();
        self.wait();
    }

    fn take_machine(&mut self, node: u32) -> Shard {
        std::mem::replace(&mut self.shards[node as usize], Self::before_the_first_tick(0).shards.remove(3))
    }
}

#[test]
fn a_replica_counts_as_closed_only_once_that_is_on_disk_and_its_leader_can_serve_no_more() {
    let mut group = Group::new();
    group.tell(&[1, 2], mandate(0, Some(100), 99));
    while !group.serving().is_empty() {
        assert_eq!([1, 2].map(|node| group.shards[node].closed_by(group.now)), [None; 2]);
        group.tick();
    }
    group.wait();
    assert_eq!((group.serving(), group.shards[1].closed_by(group.now)), (vec![], Some(ClusterId(100))));

    group.tell(&[1], mandate(0, Some(200), 199));
    assert_eq!(group.shards[1].closed_by(group.now), None);
    group.turn(1);
    assert_eq!(group.shards[1].closed_by(group.now), Some(ClusterId(200)));
}

/// A node that loses the file `cluster_meta` starts from the placement of the init.
#[test]
fn a_closed_replica_does_not_run_again_under_an_earlier_placement() {
    let mut group = Group { stored: Some(Batch::new()), ..Group::before_the_first_tick(0) };
    group.wait();
    group.tell(&[0, 1], mandate(0, Some(100), 99));
    group.wait();
    let disk = log_with(HistoryId(0), &[0, 1, 2], &group.stored.take().unwrap());
    group.start_without_a_reboot(0, &disk);
    group.tell(&[0], mandate(0, None, 0));
    (0..3).for_each(|_| group.wait());
    assert_eq!((group.shards[0].life(), group.serving()), (Life::AwaitsPlacement, vec![]));

    // A refounding has lost the close, and nothing was opened in this cluster.
    group.tell(&[0], Mandate { cluster: ClusterId(7), ..mandate(0, None, 0) });
    group.reconnect(&[]);
    assert_eq!(group.served_history(), Some(0));
}

#[test]
fn a_replica_neither_serves_nor_votes_while_its_node_awaits_an_id() {
    let mut group = Group::new();
    group.cut_off.insert(2);
    group.shards[0].set_mandate(group.now, mandate(0, None, 0), true);
    assert_eq!(group.set(0, b"trip", b"paid"), Err(Refusal::NotLeader(None)));
    group.reconnect(&[]);
    assert_eq!(group.serving(), [0; 0]);
    group.tell(&[0], mandate(0, None, 0));
    group.reconnect(&[]);
    assert_eq!(group.served_history(), Some(0));
}

#[test]
fn a_seeded_majority_serves_alone_and_fills_the_replica_that_returns() {
    let mut group = Group::leaderless(&[0, 1, 2], &[]);
    group.recover(&[0, 1], 0, 100, &Directory::new());
    group.reconnect(&[0, 1]);
    assert_eq!(group.served_history(), Some(100));
    group.sync_a_put();
    assert_eq!(group.rejoin(&[2], 100), [2]);
    assert!(group.shards[2].store().len() == 2 && group.shards[2].replica().status().is_verified());
}

/// Node 3 is new, and the old leader on node 0 is all that it hears.
#[test]
fn an_empty_replica_joins_only_the_history_that_the_placement_names() {
    let mut group = Group::new();
    group.tell(&[3], mandate(100, None, 100));
    group.set_target(&[0, 1, 3], &[2]);
    assert_eq!(group.shards[3].replica().committed_meta().history(), None);
}

/// Nodes 0 and 1 began history 100, and were cut off. Node 0 was then replaced, and history 200 began on nodes 0 and 2.
/// Node 0's first machine returns, from any step: on a copy of its disk, or having never stopped.
#[test]
fn no_machine_of_a_failed_recovery_makes_the_next_one_give_way() {
    for (has_served, has_stopped) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut group, mut directory) = (Group::leaderless(&[0, 1, 2], &[]), Directory::new());
        group.start(0, None);
        group.stored = Some(Batch::new());
        group.recover(&[1, 0], 0, 100, &directory);
        if has_served {
            group.reconnect(&[0, 1]);
            group.cut_off.extend(0..3);
        }
        let (copy, machine) = (directory.copy(&mut group), group.take_machine(0));
        group.start(0, None);
        // The operator chooses node 2's keys, from the file in which it sets them aside.
        group.recover(&[2, 0], 0, 200, &Directory::new());
        group.reconnect(&[0, 2]);
        group.sync_a_put();

        group.shards[0] = machine;
        if has_stopped {
            group.start(0, Some(&copy));
        }
        (0..2).for_each(|_| group.reconnect(&[1]));
        assert!(!has_stopped || group.served_history() != Some(100), "an old disk brings the failed recovery back");
        assert_eq!((group.shards[2].life(), group.shards[2].store().len()), (Life::Active, 2));
        assert_eq!(group.rejoin(&[0, 1, 2], 200), [0, 1]);
        assert_ne!(group.served_history(), Some(100));
        assert_eq!(group.shards[2].store().len(), 2, "the synced put was set aside");
    }
}

#[test]
fn a_shard_serves_after_a_power_cut_although_one_node_returns_from_a_failed_recovery() {
    let (mut group, mut directory) = (Group::leaderless(&[0, 1, 2], &[]), Directory::new());
    group.recover(&[1], 0, 50, &Directory::new());
    group.start(0, None);
    group.stored = Some(Batch::new());
    group.recover(&[2, 0], 0, 100, &directory);
    group.reconnect(&[0, 2]);
    assert_eq!(group.served_history(), Some(100));

    let disk = directory.copy(&mut group);
    group.start(0, Some(&disk));
    group.wait();
    assert_eq!(group.rejoin(&[0, 1], 100), [1]);
    assert_eq!(group.served_history(), Some(100));
}

/// Nodes 1 and 2 were given up, and node 0 has gone on with new machines of those ids. Then the old machines return, and
/// may have elected a leader before they hear of the placement.
#[test]
fn a_majority_that_a_recovery_gave_up_yields_to_the_placement() {
    for has_elected in [false, true] {
        let mut group = Group::leaderless(&[0, 1, 2], &[]);
        let mut given_up = Group::leaderless(&[0, 1, 2], &[]);
        [1, 2].into_iter().for_each(|node| group.start(node, None));
        group.recover(&[0, 1, 2], 0, 100, &Directory::new());
        group.reconnect(&[0, 1, 2]);
        group.sync_a_put();
        group.cut_off.extend(0..3);
        group.wait();

        group.shards[1..3].swap_with_slice(&mut given_up.shards[1..3]);
        if has_elected {
            group.reconnect(&[1, 2]);
            assert_eq!(group.served_history(), Some(0));
        }
        assert_eq!(group.rejoin(&[0, 1, 2], 100), [1, 2]);
        assert_ne!(group.served_history(), Some(0));
        assert_eq!(group.shards[0].store().len(), 2);
    }
}

#[test]
fn a_replica_that_starts_again_while_its_node_is_stopping_goes_on_stopping() {
    let mut group = Group::leaderless(&[0, 1, 2], &[]);
    group.shards[0].retire();
    group.recover(&[0, 1, 2], 0, 100, &Directory::new());
    group.reconnect(&[0, 1, 2]);
    assert!(matches!(group.serving()[..], [1 | 2]), "the home node stood for election");
}

#[test]
fn a_stop_reports_the_unconfirmed_writes_of_a_replica_that_is_closed_replaced_or_deleted_meanwhile() {
    let close = |group: &mut Group| _ = group.tell(&[0], mandate(0, Some(100), 99));
    let replace = |group: &mut Group| group.shards[0].set_mandate(group.now, mandate(100, None, 100), false);
    let delete = |group: &mut Group| {
        group.set_target(&[1, 2, 3], &[]);
        group.reconnect(&[0]);
        assert!(group.shards[0].is_gone());
    };
    for halt in [close, replace, delete] {
        for is_stopping in [true, false] {
            let mut group = Group::new();
            group.cut_off.insert(0);
            group.set(0, b"trip", b"paid").unwrap();
            if is_stopping {
                group.shards[0].retire();
            }
            group.wait();
            halt(&mut group);
            group.shards[0].retire();
            let status = group.shards[0].stop_status();
            assert_eq!((status.has_retired, status.unconfirmed), (true, u64::from(is_stopping)));
        }
    }
}

/// The recovery keeps the write. So its client must hear `UNKNOWN`, and never an error that means that nothing changed.
#[test]
fn a_durable_write_that_spans_a_recovery_gets_no_verdict() {
    let mut group = Group::new();
    group.cut_off.extend(0..3);
    let (set, args) = (edkv_store::lookup(b"set").unwrap(), [&b"set"[..], b"trip", b"paid"]);
    let receipt = group.shards[0].execute(group.now, &mut Writer::default(), |keys, out| keys.run(set, &args, out));
    let mut wait = Wait::new(DurabilityQuery::Durable(receipt.unwrap()));
    group.set_target(&[0, 1, 2], &[]);
    group.recover(&[0, 1, 2], 0, 100, &Directory::new());
    group.reconnect(&[0, 1, 2]);
    assert_eq!((group.served_history(), group.shards[0].store().len()), (Some(100), 1));
    for _ in 0..1000 {
        assert_eq!(group.shards[0].ask(group.now, &mut wait), Ok(None));
        group.tick();
    }
}

/// `edkv recover` waits until no replica names a leader, before it takes a group for stuck.
#[test]
fn a_follower_names_its_leader_for_as_long_as_that_leader_may_serve() {
    let mut group = Group::new();
    group.cut_off.insert(0);
    while group.shards[0].serving(group.now).is_ok() {
        let named = |node: usize| group.shards[node].status(group.now, |id| Some(id.to_string())).leader;
        assert_eq!([named(1), named(2)], [named(0), named(0)]);
        group.tick();
    }
}

/// The host asks again if it could not save the keys, as on a full disk.
#[test]
fn a_replaced_replica_gives_the_same_keys_each_time_it_is_asked() {
    let mut group = Group::new();
    group.set(0, b"open", b"the only copy").unwrap();
    group.wait();
    group.cut_off.insert(0);
    let (rename, args) = (edkv_store::lookup(b"rename").unwrap(), [&b"rename"[..], b"open", b"paid"]);
    let shard = &mut group.shards[0];
    shard.execute(group.now, &mut Writer::default(), |keys, out| keys.run(rename, &args, out)).unwrap();
    group.wait();
    group.shards[0].set_mandate(group.now, mandate(100, None, 100), false);

    for attempt in 0..3 {
        let (mut keys, mut chunk) = (group.shards[0].salvage().unwrap().keys, Vec::new());
        keys.next_chunk(&mut chunk);
        let text = String::from_utf8_lossy(&chunk);
        assert!(text.contains("paid") && text.contains("the only copy"), "attempt {attempt} gives {text:?}");
        group.wait();
    }
}

/// The replica was down while both its peers were replaced, or the placement was recovered from before they were added.
#[test]
fn a_replica_is_no_quorum_just_because_the_placement_has_forgotten_its_peers() {
    let group = Group::leaderless(&[0, 1, 2], &[]);
    let status = group.shards[2].status(group.now, |id| (id.0 == 2).then(|| "c0".to_owned()));
    assert_eq!(QuorumStatus::of(&[("c0", &status)]), QuorumStatus::Waiting(vec!["#0".into(), "#1".into()]));
}

#[test]
fn a_standbys_shard_that_is_recovered_under_a_placement_without_roles_is_stopped() {
    let (mut group, client) = (Group::new(), edkv_core::standby::Writer::CLIENT);
    let [id, first_history] = [5, 1].map(RoleId::from_entropy);
    let order = |version, role| Some(RoleOrder { version, role, id, first_history });
    group.shards.iter_mut().for_each(|shard| shard.set_role(order(1, Role::COPYING)));
    group.wait();
    group.cut_off.extend(0..4);
    group.set_target(&[0, 1, 2], &[]);
    group.wait();
    // The replicas that start anew are given no order, as by a placement from before the first `edkv follow`.
    group.recover(&[0, 1], 0, 100, &Directory::new());
    group.reconnect(&[0, 1]);
    let leader = group.serving()[0] as usize;
    assert!(group.shards[leader].check_writer(client).is_err_and(|why| why.to_string().contains("is stopped")));
    group.shards[leader].set_role(order(1, Role::Primary));
    group.wait();
    assert_eq!(group.shards[leader].check_writer(client), Ok(()));
}
