//! When an empty node joins a cluster, and which callers a sealed node admits.

use std::cell::Cell;

use edkv_cluster::{AdminOp, ClusterId, Placement};
use edkv_core::bootstrap::{
    Admission, Answer, Error, Newcomer, Stage, Watchwords, admit, is_in_touch, later_placement,
};
use edkv_log::MemDisk;

use crate::fixture::{Run, file, machines};

fn placement(id: u64, nodes: &[&str]) -> Placement {
    Placement::initial(&file(4, 3, nodes)).with_id(ClusterId(id))
}

fn answers(placement: &Placement, nodes: &[&str]) -> Vec<Answer> {
    nodes
        .iter()
        .map(|node| Answer {
            node: (*node).to_owned(),
            placement: placement.clone(),
            peer: String::new(),
            asker_disks: Vec::new(),
        })
        .collect()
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
    let [old, live] = [1, 2].map(|id| Placement::initial(&file(1, 3, &nodes)).with_id(ClusterId(id)));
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
fn only_a_member_is_admitted_and_only_members_keep_a_node_in_touch() {
    let placement = placement(1, &["a0", "a1", "b0", "b1", "c0"]);
    let judge = |node, number| admit(&placement, ClusterId(1), node, number);
    assert_eq!([judge("b0", 2), judge("b0", 3)], [Admission::Member, Admission::Impostor]);
    assert_eq!([judge("z9", 2), judge("z9", 5)], [Admission::Impostor, Admission::Unknown]);
    assert!(is_in_touch(&placement, "a0", &answers(&placement, &["b0", "c0"])));
    assert!(!is_in_touch(&placement, "a0", &answers(&placement, &["b0", "z9"])));
}

/// A cluster of a0, b0 and c0, before and after c1 has replaced c0.
fn before_and_after_a_replacement() -> [Placement; 2] {
    let before = placement(1, &["a0", "b0", "c0"]);
    let new = file(1, 1, &["c1"]).nodes.remove(0);
    let mut after = before.apply(&AdminOp::Replace { old: "c0".into(), new }).unwrap().unwrap();
    while let Some(next) = after.advance(|_, _| true) {
        after = next;
    }
    [before, after]
}

/// A placement that is later than any real one.
fn forged(id: u64, replicas: usize, nodes: &[&str]) -> Placement {
    Placement { version: 1000, ..Placement::initial(&file(4, replicas, nodes)).with_id(ClusterId(id)) }
}

/// The placement that the empty node b0 takes on hearing `answers`, if it expects `copies` of each shard.
fn taken(copies: usize, answers: &[Answer]) -> Option<Placement> {
    let mut machine = machines(&file(1, 1, &["b0"])).remove("b0").unwrap();
    machine.newcomer = Newcomer::new("b0", None, 0).expecting(copies);
    machine.newcomer.hear(&machine.volume, answers).unwrap();
    machine.stage().cluster_id().map(|_| machine.placement())
}

#[test]
fn an_empty_node_takes_no_placement_from_a_node_that_the_members_do_not_list() {
    let [_, real] = before_and_after_a_replacement();
    // c0 has been removed, and c9 was never added.
    for liar in ["c0", "c9"] {
        for lie in [forged(1, 3, &["a0", "b0", liar]), forged(1, 1, &["b0", liar]), forged(2, 1, &["b0", liar])] {
            let hear =
                |copies, members| taken(copies, &[answers(&lie, &[liar, liar]), answers(&real, members)].concat());
            for copies in [1, 3] {
                assert_eq!(hear(copies, &["a0", "c1"]).as_ref(), Some(&real));
                assert_eq!(hear(copies, &["a0"]), None);
            }
            assert_eq!(hear(3, &[]), None);
        }
    }
}

#[test]
fn two_removed_nodes_do_not_outvote_two_members() {
    let (real, lie) = (placement(1, &["a1", "b0", "c1"]), forged(1, 3, &["a0", "b0", "c0"]));
    assert_eq!(taken(3, &[answers(&lie, &["a0", "c0"]), answers(&real, &["a1", "c1"])].concat()), None);
}

/// The placement that the empty node b0 takes on hearing `answers`, if its operator has `named` these nodes.
fn taken_trusting(named: &[&str], answers: &[Answer]) -> Option<Placement> {
    let mut machine = machines(&file(1, 1, &["b0"])).remove("b0").unwrap();
    machine.newcomer = Newcomer::new("b0", None, 0).trusting(Some(named.iter().map(|&id| id.to_owned()).collect()));
    machine.newcomer.hear(&machine.volume, answers).unwrap();
    machine.stage().cluster_id().map(|_| machine.placement())
}

/// One of the strangers may be a named node that has been removed.
#[test]
fn an_empty_node_that_hears_no_member_takes_no_placement_from_two_strangers() {
    for named in [&[][..], &["a0"], &["a0", "c9"], &["a0", "c0", "c9"]] {
        let lie = answers(&forged(1, 3, &["a9", "b0", "c9"]), &["a9", "c9", "c9"]);
        assert_eq!(taken_trusting(named, &lie), None, "{named:?}");
    }
}

#[test]
#[should_panic(expected = "known issue: the node joins the removed ones")]
fn an_empty_node_believes_no_removed_nodes_although_only_those_are_named() {
    let earlier = placement(1, &["a0", "b0", "c0"]);
    let taken = taken_trusting(&["a0", "c0"], &answers(&earlier, &["a0", "c0"]));
    assert!(taken.is_none(), "known issue: the node joins the removed ones");
}

#[test]
fn an_empty_node_hears_only_the_nodes_that_most_of_the_named_ones_list() {
    let (real, lie) = (placement(1, &["a0", "b0", "c1"]), forged(1, 3, &["a9", "b0", "c9"]));
    let hear =
        |named, members| taken_trusting(named, &[answers(&lie, &["a9", "c9"]), answers(&real, members)].concat());
    assert_eq!(hear(&["a0"], &["a0"]), None);
    assert_eq!(hear(&["a0"], &["a0", "c1"]), Some(real.clone()));
    assert_eq!(hear(&["a0", "c0"], &["a0", "c1"]), None);
    assert_eq!(hear(&["a0", "c1", "c9"], &["a0", "c1"]), Some(real.clone()));
}

#[test]
fn a_node_that_an_init_has_claimed_takes_no_placement_from_a_stranger() {
    let file = file(2, 3, &["a0", "b0", "c0"]);
    let (mut machines, mut run) = (machines(&file), Run::new(&file, &[], 1));
    while machines["c0"].stage().claim().is_none() {
        run.advance(&mut machines);
    }
    let c0 = machines.get_mut("c0").unwrap();
    let lie = forged(c0.stage().cluster_id().unwrap().0, 1, &["c0", "c9"]);
    c0.newcomer.hear(&c0.volume, &answers(&lie, &["c9"])).unwrap();
    assert!(c0.stage().claim().is_some());
}

#[test]
fn a_sealed_node_takes_a_placement_only_from_a_node_that_is_still_a_member() {
    let ([before, after], lie) = (before_and_after_a_replacement(), forged(1, 3, &["a0", "b0", "c0", "c9"]));
    assert_eq!(later_placement(&after, &answers(&lie, &["c0", "c9"])), None);
    let both = [answers(&lie, &["c0", "c9"]), answers(&after, &["b0"])].concat();
    assert_eq!(later_placement(&before, &both), Some(&after));
}

/// Stands for sealing, and for opening.
fn invert(bytes: &[u8]) -> Option<Vec<u8>> {
    Some(bytes.iter().map(|byte| !byte).collect())
}

#[test]
fn a_node_that_cannot_open_its_file_still_knows_the_watchword_that_the_members_have() {
    let ([before, after], disk, drawn) = (before_and_after_a_replacement(), MemDisk::new(), Cell::new(0));
    let start = || {
        let watchwords = Watchwords::load(&disk, 0, |_| None).unwrap();
        assert_eq!(watchwords.of(0), None);
        watchwords.renew(&before, || drawn.replace(drawn.get() + 1));
        watchwords.save(&disk, &before, invert).unwrap();
        watchwords
    };
    let first = start();
    let shared = first.of(0).unwrap();
    first.merge(&before, vec![(0, shared)]);
    first.save(&disk, &before, invert).unwrap();

    let [_, _, alone] = [(); 3].map(|()| start());
    assert!(alone.is_own(&before, shared) && !alone.is_own(&after, shared));
    alone.merge(&before, alone.since(&mut 0));
    assert!(!alone.is_own(&before, shared), "the members have a later one");
}

#[test]
fn no_node_that_is_known_to_be_removed_has_a_watchword_that_counts() {
    let ([before, after], disk, drawn) = (before_and_after_a_replacement(), MemDisk::new(), Cell::new(0));
    let entropy = || drawn.replace(drawn.get() + 1);
    let (own, other) = (Watchwords::load(&disk, 0, invert).unwrap(), Watchwords::load(&disk, 1, invert).unwrap());
    own.renew(&before, entropy);
    other.renew(&before, entropy);
    let (old, mut cursor) = (own.of(0).unwrap(), 0);
    other.merge(&before, own.since(&mut cursor));
    assert!(own.is_own(&before, other.of(0).unwrap()) && !own.is_own(&before, other.of(1).unwrap()));
    assert!(!own.is_own(&after, old), "c0 knows this one");

    own.renew(&after, entropy);
    let news = own.since(&mut cursor);
    other.merge(&before, news.clone());
    assert_eq!(other.of(0), Some(old), "this node would pass the new one to c0");
    other.merge(&after, news);
    own.save(&disk, &after, invert).unwrap();
    let restarted = Watchwords::load(&disk, 0, invert).unwrap();
    restarted.renew(&after, entropy);
    assert!(restarted.is_own(&after, other.of(0).unwrap()) && !restarted.is_own(&after, old));
}
