//! What the command plans, given what the nodes say. `edkv-sim cluster` runs the command against real replicas.

use edkv_cluster::role::order_for;
use edkv_cluster::{ClusterFile, ClusterId, History, Placement, RecoveryStep};
use edkv_wire::standby::{Role, RoleId, RoleOrder};
use edkv_wire::status::{LifeStatus, ReplicaStatus};
use edkv_wire::{META_GROUP, Version};

use super::request::Description;
use super::view::View;
use super::{Options, Plan, Problem};

const NODES: [&str; 3] = ["a0", "b0", "c0"];

/// The node from which a recovery would take the one shard, whose history the placement has as `named`.
fn source(named: Option<u64>, replicas: [Option<ReplicaStatus>; 3]) -> Result<String, Problem> {
    let node = |id: &str| format!("[[node]]\nid = '{id}'\nzone = '{id}'\nclient = '{id}:1'\npeer = '{id}:2'\n");
    let file: ClusterFile =
        format!("name = 't'\nshards = 1\nreplicas = 3\n{}", NODES.map(node).concat()).parse().unwrap();
    let mut view = View::new(Placement::initial(&file));
    view.placement.shards[0].history = History { id: named.map(ClusterId), ..History::default() };
    for (number, held) in (0..).zip(replicas) {
        let meta_group = ReplicaStatus { shard: META_GROUP, serving: true, ..replica(0, 1) };
        view.nodes
            .extend(held.map(|it| (number, Description { replicas: vec![it, meta_group], ..Description::default() })));
    }
    let options = Options { given_up: NODES.map(str::to_owned).into(), ..Options::default() };
    let Plan::Recover { mut groups, .. } = options.plan(&view)? else { panic!("no node is empty") };
    Ok(groups.remove(0).best.unwrap().0)
}

/// A leaderless replica. History 0 is the first.
fn replica(history: u64, last_term: u64) -> ReplicaStatus {
    ReplicaStatus {
        history: Some(ClusterId(history).to_string()),
        is_recovered: history > 0,
        voters: NODES.map(str::to_owned).to_vec(),
        last_term,
        last_index: 10,
        ..ReplicaStatus::default()
    }
}

#[test]
fn a_recovery_goes_on_from_the_history_that_the_placement_names_whatever_the_terms() {
    for (named, expected) in [(3, "a0"), (7, "c0")] {
        assert_eq!(source(Some(named), [Some(replica(3, 4)), None, Some(replica(7, 8))]), Ok(expected.into()));
    }
    assert_eq!(source(Some(5), [Some(replica(3, 4)), None, Some(replica(7, 8))]), Err(Problem::NoCopy(vec![0])));
}

#[test]
fn a_recovery_needs_a_majority_of_the_nodes() {
    let too_few = Problem::TooFewNodes { group: 0, needed: 2, found: 1 };
    assert_eq!(source(Some(0), [Some(replica(0, 4)), None, None]), Err(too_few));
}

#[test]
fn a_recovery_after_an_upgrade_prefers_a_history_that_replaced_the_first_whatever_their_terms() {
    assert_eq!(source(None, [Some(replica(0, 9)), None, Some(replica(3, 4))]), Ok("c0".into()));
}

/// The older build had stopped a0 for the history that it began on c0.
#[test]
fn a_recovery_that_an_older_build_left_unfinished_goes_on_from_the_history_that_it_began() {
    let begun = ReplicaStatus { voters: vec!["c0".into()], life: LifeStatus::Closed, ..replica(7, 7) };
    let fenced = ReplicaStatus { fenced_for: begun.history.clone(), ..replica(3, 6) };
    assert_eq!(source(None, [Some(fenced), None, Some(begun)]), Ok("c0".into()));
}

/// a0 was down. b0 has joined the history that the older build began on c0, or has emptied itself for it, or waits for it.
#[test]
fn a_recovery_that_an_older_build_left_unfinished_goes_on_although_a_node_that_it_missed_has_returned() {
    let begun = ReplicaStatus { voters: vec!["c0".into()], life: LifeStatus::Closed, ..replica(7, 7) };
    let joined = ReplicaStatus { last_index: 9, ..begun.clone() };
    let fenced = |held| ReplicaStatus { fenced_for: begun.history.clone(), ..held };
    for b0 in [joined, fenced(ReplicaStatus::default()), fenced(replica(0, 2))] {
        assert_eq!(source(None, [Some(replica(0, 3)), Some(b0), Some(begun.clone())]), Ok("c0".into()));
    }
    let unasked = [replica(0, 3), ReplicaStatus::default(), begun].map(Some);
    assert!(matches!(source(None, unasked), Err(Problem::RivalHistories(0, _))));
}

#[test]
fn a_recovery_after_an_upgrade_does_not_choose_between_histories_of_which_either_may_be_the_later() {
    let begun = ReplicaStatus { voters: vec!["c0".into()], life: LifeStatus::Closed, ..replica(7, 7) };
    for (a0, c0) in [(replica(3, 4), replica(7, 8)), (replica(3, 4), begun.clone()), (replica(0, 9), begun)] {
        assert!(matches!(source(None, [Some(a0), None, Some(c0)]), Err(Problem::RivalHistories(0, _))));
    }
}

/// The nodes that a recovery asks about, in three zones of two, if the meta group is lost and the `silent` do not answer.
fn unseen(silent: &[&str], voter: Option<&str>, ruled_out: &[&str]) -> Vec<String> {
    let node = |id: &str| format!("[[node]]\nid = '{id}'\nzone = '{}'\nclient = '{id}:1'\npeer = '{id}:2'\n", &id[..1]);
    let nodes = ["a0", "b0", "c0", "a1", "b1", "c1"].map(node).concat();
    let file: ClusterFile = format!("name = 't'\nshards = 1\nreplicas = 3\n{nodes}").parse().unwrap();
    let mut view = View::new(Placement::initial(&file));
    view.placement.shards[0].replicas = NODES.map(|id| view.placement.node_named(id).unwrap().number).to_vec();
    for node in view.placement.nodes.iter().filter(|node| !silent.contains(&&*node.id)) {
        let mut held = replica(0, 1);
        held.voters.extend(voter.map(str::to_owned));
        let replicas = Vec::from_iter(NODES.contains(&&*node.id).then_some(held));
        view.nodes.insert(node.number, Description { replicas, ..Description::default() });
    }
    let options = Options { ruled_out: ruled_out.iter().map(|&id| id.to_owned()).collect(), ..Options::default() };
    match options.check_no_quorum_is_left(&view, &[0], |group| view.nodes_of(group)) {
        Err(Problem::MayHaveMoved(0, nodes)) => nodes,
        outcome => outcome.map(|()| Vec::new()).unwrap(),
    }
}

#[test]
fn a_recovery_without_the_meta_group_asks_about_silent_nodes_that_could_be_a_quorum() {
    assert_eq!(unseen(&["a1", "b1"], None, &[]), ["a1", "b1"]);
    assert_eq!(unseen(&["c0", "a1"], None, &["c0"]), ["a1"]);
    assert_eq!(unseen(&["c0"], Some("#6"), &[]), ["#6"]);
    assert!(unseen(&["c0", "c1"], None, &[]).is_empty(), "one zone is no quorum");
    assert!(unseen(&["c0", "a1"], None, &["a1"]).is_empty());
}

#[test]
fn a_shard_that_starts_empty_is_stopped_if_only_another_shards_replica_knows_of_a_role() {
    let node = "[[node]]\nid = 'a0'\nzone = 'a'\nclient = 'a0:1'\npeer = 'a0:2'\n";
    let file: ClusterFile = format!("name = 't'\nshards = 2\nreplicas = 1\n{node}").parse().unwrap();
    let role_of_second = |role_order| {
        let mut view = View::new(Placement { cluster_version: Version::FOURTH, ..Placement::initial(&file) });
        let replicas = vec![ReplicaStatus { role_order, ..replica(0, 1) }];
        view.nodes.insert(0, Description { replicas, ..Description::default() });
        let (refounded, id) = (view.with_logged_rules().refounded(ClusterId(8), 1), ClusterId(9));
        let close = RecoveryStep::Close { id, shards: vec![(1, refounded.group(1).history)] };
        let closed = refounded.after(&close).unwrap().unwrap();
        Role::under(order_for(&closed.after(&RecoveryStep::Open { id, shards: vec![1] }).unwrap().unwrap(), 1))
    };
    let [id, first_history] = [5, 1].map(RoleId::from_entropy);
    assert_eq!(role_of_second(None), Role::Primary);
    assert_eq!(role_of_second(Some(RoleOrder { version: 4, role: Role::COPYING, id, first_history })), Role::Stopped);
}
