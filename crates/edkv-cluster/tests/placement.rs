//! The founding placement is safe and even, whatever the cluster's shape.

use std::collections::HashSet;

use edkv_cluster::{ClusterFile, NodeEntry, Placement};

/// A cluster with `zone_sizes[0]` nodes in zone `a`, and so on.
fn cluster(shards: u32, replicas: usize, zone_sizes: &[usize], leader_zones: &[&str]) -> ClusterFile {
    let node = |zone: char, n| NodeEntry {
        id: format!("{zone}{n}"),
        zone: zone.to_string(),
        client: format!("{zone}{n}:7000"),
        peer: format!("{zone}{n}:7100"),
        http: None,
    };
    ClusterFile {
        name: "test".to_owned(),
        shards,
        replicas,
        leader_zones: leader_zones.iter().map(ToString::to_string).collect(),
        max_memory: None,
        window: Default::default(),
        timing: Default::default(),
        nodes: ('a'..).zip(zone_sizes).flat_map(|(zone, &size)| (0..size).map(move |n| node(zone, n))).collect(),
    }
}

fn shapes() -> Vec<ClusterFile> {
    vec![
        cluster(4, 1, &[1], &[]),
        cluster(64, 3, &[3, 3, 3], &[]),
        cluster(64, 3, &[4, 1, 7], &["c", "a"]),
        cluster(64, 5, &[5; 5], &[]),
        cluster(64, 3, &[2; 5], &["a"]),
        cluster(2, 3, &[6, 6, 6, 6], &[]),
        cluster(1024, 3, &[334, 333, 333], &[]),
    ]
}

fn spread(counts: impl Iterator<Item = usize> + Clone) -> usize {
    counts.clone().max().unwrap() - counts.min().unwrap()
}

#[test]
fn each_shard_has_its_replicas_in_different_zones_and_one_at_home() {
    for file in shapes() {
        let placement = Placement::founding(&file);
        let homes: Vec<&str> = match file.leader_zones.as_slice() {
            [] => file.zones(),
            named => named.iter().map(String::as_str).collect(),
        };
        for shard in 0..file.shards {
            let zones: HashSet<_> = placement.replicas(shard).map(|node| &node.zone).collect();
            assert_eq!((zones.len(), placement.replicas(shard).count()), (file.replicas, file.replicas));
            assert_eq!(placement.home_node(shard).zone, homes[shard as usize % homes.len()]);
        }
    }
}

#[test]
fn the_nodes_of_a_zone_share_its_replicas_and_its_leaders_evenly() {
    for file in shapes() {
        let placement = Placement::founding(&file);
        let leaders = |node| placement.shards_on(node).filter(|&s| placement.home_node(s).number == node).count();
        for zone in file.zones() {
            let nodes = placement.nodes.iter().filter(|node| node.zone == zone).map(|node| node.number);
            assert!(spread(nodes.clone().map(|node| placement.shards_on(node).count())) <= 1);
            assert!(spread(nodes.map(leaders)) <= 1);
        }
    }
}

#[test]
fn spare_zones_share_the_load_by_their_size() {
    let placement = Placement::founding(&cluster(120, 3, &[2, 2, 2, 1, 1], &["a", "b", "c"]));
    assert!(spread(placement.nodes.iter().map(|node| placement.shards_on(node.number).count())) <= 1);
}

#[test]
fn the_order_of_the_file_makes_no_difference() {
    for mut file in shapes() {
        let placement = Placement::founding(&file);
        file.nodes.reverse();
        assert_eq!(Placement::founding(&file), placement);
    }
}

#[test]
fn one_of_a_thousand_nodes_has_a_handful_of_peers() {
    let placement = Placement::founding(&cluster(1024, 3, &[334, 333, 333], &[]));
    for node in &placement.nodes {
        assert!((2..=8).contains(&placement.peers_of(node.number).len()), "{}", node.id);
    }
}
