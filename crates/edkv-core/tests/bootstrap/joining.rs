//! When an empty node joins a cluster, and which callers a sealed node admits.

use edkv_cluster::{AdminOp, ClusterId, Placement};
use edkv_core::bootstrap::{Admission, Answer, Error, Stage, admit, is_in_touch};

use crate::fixture::{Run, file, machines};

fn placement(id: u64, nodes: &[&str]) -> Placement {
    Placement { cluster_id: ClusterId(id), ..Placement::initial(&file(4, 3, nodes)) }
}

fn answers(placement: &Placement, nodes: &[&str]) -> Vec<Answer> {
    nodes.iter().map(|node| Answer { node: (*node).to_owned(), placement: placement.clone() }).collect()
}

/// The cluster that the empty node `me` joins on hearing `answers`.
fn joined(me: &str, answers: &[Answer]) -> Result<Option<u64>, Error> {
    let mut machine = machines(&file(1, 1, &[me])).remove(me).unwrap();
    machine.newcomer.hear(&machine.volume, answers)?;
    match machine.stage() {
        Stage::Sealed(_) => assert!(machine.replicas().is_empty()),
        _ => assert!(machine.volume.data.files().is_empty() && machine.volume.runtime.files().is_empty()),
    }
    Ok(machine.stage().cluster_id().map(|id| id.0))
}

#[test]
fn an_empty_node_needs_a_majority_of_the_other_members_of_one_cluster() {
    let nodes = ["a0", "a1", "b0", "b1", "c0", "c1"];
    // With one shard, b0 and c0 are enough to rebuild a0, so this tests only the majority rule.
    let [old, live] =
        [1, 2].map(|id| Placement { cluster_id: ClusterId(id), ..Placement::initial(&file(1, 3, &nodes)) });
    assert_eq!(live.peers_of(0), [2, 4]);
    let hear = |of_old, of_live| joined("a0", &[answers(&old, of_old), answers(&live, of_live)].concat()).unwrap();
    assert_eq!(hear(&["c1"], &[]), None);
    assert_eq!(hear(&["c0", "c1"], &["b0", "b1"]), None);
    assert_eq!(hear(&[], &["b0", "b0", "b1", "a0", "z9"]), None);
    assert_eq!(hear(&["b1", "c1"], &["b0", "c0"]), None);
    assert_eq!(hear(&[], &["b0", "b0", "c0", "a0", "z9"]), None);
    assert_eq!(hear(&["b1", "c1"], &["a1", "b0", "c0"]), Some(2));
}

#[test]
fn an_empty_node_waits_while_one_of_its_shards_could_not_rebuild_it() {
    let placement = placement(1, &["a0", "a1", "b0", "b1", "c0", "c1"]);
    assert_eq!(placement.peers_of(0), [2, 3, 5]);
    assert_eq!(joined("a0", &answers(&placement, &["a1", "b0", "b1", "c0"])).unwrap(), None);
    assert_eq!(joined("a0", &answers(&placement, &["b0", "b1", "c1"])).unwrap(), Some(1));
}

#[test]
fn nine_members_are_enough() {
    let names: Vec<String> = (0..30).map(|number| format!("{}{number}", ["a", "b", "c"][number % 3])).collect();
    let nodes: Vec<&str> = names.iter().map(String::as_str).collect();
    let placement = placement(1, &nodes);
    assert_eq!(joined("a0", &answers(&placement, &nodes[1..9])).unwrap(), None);
    assert_eq!(joined("a0", &answers(&placement, &nodes[1..10])).unwrap(), Some(1));
}

#[test]
fn nodes_that_have_only_been_added_do_not_keep_each_other_out() {
    let mut placement = placement(1, &["a0", "b0", "c0"]);
    for node in file(1, 1, &["a1", "a2", "b1", "b2", "c1", "c2"]).nodes {
        placement = placement.apply(&AdminOp::Add(node)).unwrap().unwrap();
    }
    placement = placement.advance(|_, _| false).unwrap();
    assert_eq!(joined("a1", &answers(&placement, &["a0"])).unwrap(), None);
    assert_eq!(joined("a1", &answers(&placement, &["a0", "b0"])).unwrap(), Some(1));
}

#[test]
fn one_survivor_cannot_tell_an_empty_node_that_it_was_removed() {
    let mut placement = placement(1, &["a0", "a1", "b0", "c0"]).apply(&AdminOp::Remove("a0".into())).unwrap().unwrap();
    while let Some(next) = placement.advance(|_, _| true) {
        placement = next;
    }
    assert_eq!(joined("a0", &answers(&placement, &["a1"])).unwrap(), None);
    assert!(matches!(joined("a0", &answers(&placement, &["a1", "b0"])), Err(Error::Removed(_))));
    assert_eq!(admit(&placement, ClusterId(1), "a0", 0), Admission::Removed);
    assert_eq!(admit(&placement, ClusterId(2), "a0", 0), Admission::OtherCluster);
}

/// An old copy of a disk may be in the claimed stage, long after the cluster has served.
#[test]
fn a_node_that_was_claimed_but_not_created_joins_with_nothing() {
    let file = file(2, 3, &["a0", "b0", "c0"]);
    let (mut machines, mut run) = (machines(&file), Run::new(&file, &[], 1));
    while machines["c0"].stage().claim().is_none() {
        run.advance(&mut machines);
    }
    let old_disk = machines["c0"].volume.data.copy();
    run.finish(&mut machines);
    let (ours, theirs) = (machines["a0"].answer(), answers(&placement(7, &["a0", "b0", "c0"]), &["a0", "b0"]));

    let c0 = machines.get_mut("c0").unwrap();
    c0.volume.data = old_disk;
    c0.newcomer.hear(&c0.volume, &theirs).unwrap();
    assert!(c0.stage().claim().is_some());
    c0.newcomer.hear(&c0.volume, &[ours]).unwrap();
    assert!(c0.replicas().is_empty());
}

#[test]
fn only_a_member_is_admitted_and_only_a_node_that_is_out_of_touch_believes_anyone_else() {
    let placement = placement(1, &["a0", "a1", "b0", "b1", "c0"]);
    let judge = |node, number| admit(&placement, ClusterId(1), node, number);
    assert_eq!([judge("b0", 2), judge("b0", 3)], [Admission::Member, Admission::Impostor]);
    assert_eq!([judge("z9", 2), judge("z9", 5)], [Admission::Impostor, Admission::Unknown]);
    assert!(is_in_touch(&placement, "a0", &answers(&placement, &["b0", "c0"])));
    assert!(!is_in_touch(&placement, "a0", &answers(&placement, &["b0", "z9"])));
}
