//! Replicas tell their leader about their nodes.

use std::time::Duration;

use ed_raft::NodeId;
use edkv_core::replica::{DiskRoom, Shortage};

use crate::group::Group;

#[test]
fn a_leader_knows_what_each_follower_is_short_of_and_how_long_ago_it_said_so() {
    let mut group = Group::new();
    let short_of_disk = Shortage { disk: Some(DiskRoom::default()), ..Shortage::default() };
    group.shards[1].set_shortage(short_of_disk);
    group.cut_off.insert(2);
    group.wait();

    let mut heard: Vec<_> = group.shards[0].shortages(group.now).collect();
    heard.sort_by_key(|&(node, ..)| node);
    let heard: Vec<_> = heard.into_iter().map(|(node, what, age)| (node, what, age > Duration::from_secs(1))).collect();
    assert_eq!(heard, [(NodeId(1), short_of_disk, false), (NodeId(2), Shortage::default(), true)]);
}
