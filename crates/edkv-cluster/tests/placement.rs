//! The placement stays safe and balanced, for any cluster shape and any admin operations.

use std::collections::HashSet;

use edkv_cluster::{AdminOp, ClusterFile, ClusterId, Node, NodeEntry, NodeState, Overtaken, Placement, RecoveryStep};

/// A cluster with `zone_sizes[0]` nodes in zone `a`, and so on.
fn cluster(shards: u32, replicas: usize, zone_sizes: &[usize], leader_zones: &[&str]) -> ClusterFile {
    let node = |zone: char, n| NodeEntry {
        id: format!("{zone}{n}"),
        zone: zone.to_string(),
        client: format!("{zone}{n}:7000"),
        peer: format!("{zone}{n}:7100"),
        http: None,
        replica: None,
    };
    ClusterFile {
        name: "test".to_owned(),
        shards,
        replicas,
        id: None,
        leader_zones: leader_zones.iter().map(ToString::to_string).collect(),
        max_memory: None,
        move_rate: ClusterFile::usual_move_rate(),
        balance: Default::default(),
        write_off_after: edkv_cluster::Settings::usual_write_off_after(),
        volume_rollbacks: Default::default(),
        replica_max_age: edkv_cluster::Settings::usual_replica_max_age(),
        step_aside: Default::default(),
        durable_keys: Default::default(),
        feed_keys: Default::default(),
        notify_keyspace_events: Default::default(),
        repair_after: ClusterFile::usual_repair_after(),
        feed: Default::default(),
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
        let placement = Placement::initial(&file);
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
        let placement = Placement::initial(&file);
        let leaders = |node| placement.shards_on(node).filter(|&s| placement.home_node(s).number == node).count();
        for zone in file.zones() {
            let nodes = placement.nodes.iter().filter(|node| node.zone == zone).map(|node| node.number);
            assert!(spread(nodes.clone().map(|node| placement.shards_on(node).count())) <= 1);
            assert!(spread(nodes.map(leaders)) <= 1);
        }
    }
}

#[test]
fn the_nodes_of_a_zone_would_take_over_a_lost_zones_shards_evenly() {
    for file in shapes() {
        let placement = Placement::initial(&file);
        for (lost, zone) in file.zones().iter().flat_map(|&lost| file.zones().into_iter().map(move |zone| (lost, zone)))
        {
            let orphans = |node: &Node| {
                placement.shards_on(node.number).filter(|&s| placement.group(s).home_zone == lost).count()
            };
            assert!(spread(placement.nodes.iter().filter(|node| node.zone == zone).map(orphans)) <= 1);
        }
    }
}

#[test]
fn spare_zones_share_the_load_by_their_size() {
    let placement = Placement::initial(&cluster(120, 3, &[2, 2, 2, 1, 1], &["a", "b", "c"]));
    assert!(spread(placement.nodes.iter().map(|node| placement.shards_on(node.number).count())) <= 1);
}

#[test]
fn the_order_of_the_file_makes_no_difference() {
    for mut file in shapes() {
        let placement = Placement::initial(&file);
        file.nodes.reverse();
        assert_eq!(Placement::initial(&file), placement);
    }
}

#[test]
fn one_of_a_thousand_nodes_has_a_handful_of_peers() {
    let placement = Placement::initial(&cluster(1024, 3, &[334, 333, 333], &[]));
    for node in &placement.nodes {
        assert!((2..=8).contains(&placement.peers_of(node.number).len()), "{}", node.id);
    }
}

#[test]
fn a_dead_nodes_leaders_have_several_heirs_and_a_node_has_few_peers() {
    let equal = [([2; 3], 64, 4), ([3; 3], 64, 6), ([10; 3], 1024, 8), ([333; 3], 4096, 8), ([333; 3], 16_384, 8)];
    let unequal = [([334, 333, 333], 16_384, 4), ([334, 334, 333], 4096, 4), ([10, 11, 12], 1024, 4)];
    let cases = equal.map(|shape| (shape, 18)).into_iter().chain(unequal.map(|shape| (shape, 32)));
    for ((zones, shards, least_heirs), most_peers) in cases {
        let placement = Placement::initial(&cluster(shards, 3, &zones, &[]));
        for node in &placement.nodes {
            let led = placement.shards_on(node.number).filter(|&shard| placement.group(shard).home_zone == node.zone);
            let holders: HashSet<u32> = led.flat_map(|shard| placement.group(shard).holders()).collect();
            let (heirs, peers) = (holders.len() - 1, placement.peers_of(node.number).len());
            assert!(heirs >= least_heirs && peers <= most_peers, "{} of {zones:?}: {heirs}, {peers}", node.id);
        }
    }
}

/// Admin operations, planning and finished moves, in random order. A node receives only some versions, from varying
/// peers.
#[test]
fn any_run_of_orders_keeps_zones_apart_and_ends_even() {
    for seed in 0..300 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let shapes = shapes();
        let mut placement = Placement::initial(&shapes[rng.usize(..shapes.len() - 1)]);
        let mut heard = placement.clone();
        for step in 0..60 {
            let arrivals = rng.u64(..);
            let next = match rng.u8(..4) {
                0 => placement.apply(&some_order(&placement, step, &mut rng)).unwrap_or_default(),
                _ => placement.advance(|group, _| arrivals >> (group % 64) & 1 == 1),
            };
            placement = next.unwrap_or(placement);
            for (group, placed) in placement.groups() {
                let zones: HashSet<_> = placement.replicas(group).map(|node| &node.zone).collect();
                assert_eq!(zones.len(), heard.meta_group.replicas.len(), "seed {seed}: {placed:?}");
                assert_eq!(placement.holders(group).count(), placed.holders().count(), "seed {seed}");
            }
            if let Some(update) = placement.since(rng.u64(..=heard.version)).filter(|_| rng.bool()) {
                heard = heard.updated(update).unwrap_or(heard);
                assert_eq!(heard, placement, "seed {seed}");
            }
        }
        assert_is_even(&placement.outcome(), seed);
    }
}

/// The target of such a move may be dead, and the move would then never finish.
#[test]
fn moves_to_another_zone_turn_back_when_their_order_is_undone() {
    let obey = |placement: Placement, order| placement.apply(&order).unwrap().unwrap();
    let home = |zone: &str| AdminOp::Home { shards: vec![0], zone: zone.to_owned() };
    let before = obey(Placement::initial(&cluster(2, 3, &[1; 3], &["a"])), AdminOp::Add(newcomer("d", 0)));
    for (order, undoing) in
        [(home("d"), home("a")), (AdminOp::Drain("b0".to_owned()), AdminOp::Undrain("b0".to_owned()))]
    {
        let moving = obey(before.clone(), order).advance(|_, _| false).unwrap();
        assert_ne!(moving.shards[0].replicas, before.shards[0].replicas);
        let undone = obey(moving, undoing);
        assert!(undone.groups().all(|(group, placed)| placed.replicas == before.group(group).replicas), "{undone:?}");
    }
}

fn some_order(placement: &Placement, step: u32, rng: &mut fastrand::Rng) -> AdminOp {
    let Node { id, zone, .. } = rng.choice(&placement.nodes).unwrap().clone();
    match rng.u8(..6) {
        0 => AdminOp::Add(newcomer(&zone, step)),
        1 => AdminOp::Replace { old: id, new: newcomer(&zone, step) },
        2 => AdminOp::Drain(id),
        3 => AdminOp::Undrain(id),
        4 => AdminOp::Remove(id),
        _ => AdminOp::Home { shards: (0..rng.u32(..3)).collect(), zone },
    }
}

fn newcomer(zone: &str, n: u32) -> NodeEntry {
    let address = |port| format!("new{n}:{port}");
    NodeEntry {
        id: format!("new{n}"),
        zone: zone.to_owned(),
        client: address(1),
        peer: address(2),
        http: None,
        replica: None,
    }
}

fn assert_is_even(placement: &Placement, seed: u64) {
    for node in &placement.nodes {
        let active = placement.nodes.iter().filter(|other| other.zone == node.zone && other.state == NodeState::Active);
        if node.state != NodeState::Active && active.clone().next().is_some() {
            assert_eq!((node.state, placement.groups_on(node.number).count()), (NodeState::Draining, 0), "seed {seed}");
        }
        for leads in [true, false] {
            let is_alike = |&shard: &u32| (placement.group(shard).home_zone == node.zone) == leads;
            let shares = active.clone().map(|other| placement.shards_on(other.number).filter(is_alike).count());
            assert!(shares.clone().next().is_none() || spread(shares) <= 1, "seed {seed}");
        }
    }
}

#[test]
fn an_initial_placement_needs_no_move() {
    for file in shapes() {
        assert_eq!(Placement::initial(&file).advance(|_, _| true), None);
    }
}

#[test]
fn a_drain_moves_leaders_first_within_their_zone_and_at_the_pace() {
    // The node has few replicas, so a higher pace would move them all at once.
    let initial = Placement { pace: 2, ..Placement::initial(&cluster(24, 3, &[3, 3, 3, 3], &[])) };
    let mut placement = initial.apply(&AdminOp::Drain("a0".to_owned())).unwrap().unwrap();
    let mut were_leaders = Vec::new();
    while let Some(next) = placement.advance(|_, _| true) {
        placement = next;
        let moving: Vec<_> = placement.groups().filter(|(_, placed)| placed.is_moving()).collect();
        assert!(moving.len() <= placement.pace as usize);
        for (_, placed) in moving {
            assert_eq!((&placed.leaving[..], &*placement.node(placed.joining[0]).unwrap().zone), (&[0][..], "a"));
            were_leaders.push(placed.home_zone == "a");
        }
    }
    assert_eq!(were_leaders.len(), initial.groups_on(0).count());
    assert_eq!(were_leaders[..2], [true, true]);
}

#[test]
fn the_other_zones_share_the_leaders_of_one_that_is_drained() {
    let (three, five) = (&[1; 3][..], &[1; 5][..]);
    for (zones, homes) in [(three, &[][..]), (three, &["a"]), (three, &["a", "b"]), (five, &[]), (five, &["a"])] {
        let initial = Placement::initial(&cluster(64, zones.len(), zones, homes));
        let drained = initial.apply(&AdminOp::Drain("a0".to_owned())).unwrap().unwrap().outcome();
        let orphans = || (0..64).filter(|&shard| initial.home_node(shard).id == "a0");
        let taken_by = |node: &Node| orphans().filter(|&shard| drained.home_node(shard) == node).count();
        assert_eq!(taken_by(&drained.nodes[0]), 0);
        assert!(spread(drained.nodes[1..].iter().map(taken_by)) <= 1, "{zones:?}, at home in {homes:?}");
    }
}

#[test]
fn the_stand_in_for_a_drained_home_does_not_depend_on_what_was_asked_before() {
    let drain = |placement: Placement, id: &str| placement.apply(&AdminOp::Drain(id.to_owned())).unwrap().unwrap();
    let drained = ["a0", "c0"].into_iter().fold(Placement::initial(&cluster(64, 5, &[1; 5], &[])), drain);
    let mut homes = drained.homes();
    let groups = Vec::from_iter(drained.group_numbers());
    for &group in groups.iter().chain(groups.iter().rev()).chain(groups.iter().step_by(7)) {
        assert_eq!(homes.node_of(group), drained.home_node(group), "group {group}");
    }
}

#[test]
fn a_new_node_among_a_thousand_gets_its_share_and_nothing_else_moves() {
    let initial = Placement::initial(&cluster(4096, 3, &[334, 333, 333], &[]));
    let outcome = initial.apply(&AdminOp::Add(newcomer("b", 0))).unwrap().unwrap().outcome();
    let moved = outcome.groups().filter(|(group, placed)| placed.replicas != initial.group(*group).replicas);
    assert_eq!([moved.count(), outcome.shards_on(1000).count()], [12, 12]);
}

#[test]
fn a_removed_nodes_number_and_id_are_never_used_again() {
    let initial = Placement::initial(&cluster(4, 3, &[1, 1, 1], &[]));
    let obey = |placement: &Placement, order| placement.apply(&order).map(|next| next.unwrap().outcome());
    let added = obey(&initial, AdminOp::Add(newcomer("a", 0))).unwrap();
    let removed = obey(&added, AdminOp::Remove("new0".to_owned())).unwrap();
    assert!(obey(&removed, AdminOp::Add(newcomer("a", 0))).is_err());
    assert_eq!(obey(&removed, AdminOp::Add(newcomer("a", 1))).unwrap().node_named("new1").unwrap().number, 4);
}

#[test]
fn an_update_that_would_leave_a_shard_on_an_unknown_node_is_refused() {
    let known = Placement::initial(&cluster(4, 3, &[1, 1, 1], &[]));
    let mut impossible = Placement { version: 1, ..known.clone() };
    (impossible.shards[0].replicas, impossible.shards[0].revision) = (vec![7], 1);
    assert_eq!(known.updated(impossible.since(0).unwrap()), None);
}

#[test]
fn a_refounded_cluster_takes_no_placement_of_a_rival_whatever_its_version() {
    let first = Placement::initial(&cluster(4, 3, &[1, 1, 1], &[]));
    let [one, rival] = [7, 8].map(|id| first.refounded(ClusterId(id), 3).establish().unwrap());
    let later = rival.apply(&AdminOp::Add(newcomer("a", 0))).unwrap().unwrap();
    assert!(later.version > one.version);
    assert_eq!(one.replaced_by(later.clone()), None);
    for since in [first.version, one.version] {
        assert_eq!(one.updated(later.since(since).unwrap()), None);
    }
    assert!(!one.covers(&rival) && !later.covers(&one) && later.covers(&first));
}

#[test]
fn a_refounding_holds_only_what_its_parent_had_until_its_meta_group_works() {
    let first = Placement::initial(&cluster(4, 3, &[1, 1, 1], &[]));
    let (unfinished, next) = (first.refounded(ClusterId(7), 5), first.apply(&AdminOp::Pace(9)).unwrap().unwrap());
    assert!(first.covers(&unfinished) && !first.covers(&unfinished.establish().unwrap()));
    assert!(!unfinished.covers(&next));
    assert_eq!(unfinished.next_number(), 5, "the lost meta group may have given out the numbers 3 and 4");
}

#[test]
fn only_a_recovered_cluster_skips_versions_and_only_those_that_it_has_yet_to_reach() {
    let file = cluster(4, 3, &[1, 1, 1], &[]);
    let first = Placement { cluster_version: edkv_wire::Version::FOURTH, ..Placement::initial(&file) };
    let recovered = first.refounded(ClusterId(7), 3).establish().unwrap();
    let skip = |placement: &Placement, version| placement.apply(&AdminOp::SkipPast(version));
    assert_eq!(skip(&recovered, recovered.version), Ok(None));
    let later = recovered.version + 20;
    assert_eq!(skip(&recovered, later), Ok(Some(Placement { version: later + 1, ..recovered.clone() })));
    assert!(skip(&recovered, u64::MAX).is_err() && skip(&first, later).is_err());
}

#[test]
fn only_the_run_that_closed_a_shard_last_can_open_it() {
    let first = Placement::initial(&cluster(4, 3, &[1, 1, 1], &[]));
    let close =
        |id, seen: &Placement| RecoveryStep::Close { id: ClusterId(id), shards: vec![(2, seen.group(2).history)] };
    let open = |id| RecoveryStep::Open { id: ClusterId(id), shards: vec![2] };
    let closed = first.after(&close(7, &first)).unwrap().unwrap();
    assert_eq!((closed.after(&close(7, &first)), closed.after(&close(8, &first))), (Ok(None), Err(Overtaken(2))));
    let closed_again = closed.after(&close(8, &closed)).unwrap().unwrap();
    assert_eq!((first.after(&open(7)), closed_again.after(&open(7))), (Err(Overtaken(2)), Err(Overtaken(2))));

    let opened = closed_again.after(&open(8)).unwrap().unwrap();
    assert_eq!((opened.latest_id(), opened.group(2).history.id), (ClusterId(8), Some(ClusterId(8))));
    assert_eq!((opened.after(&open(8)), opened.after(&close(8, &closed))), (Ok(None), Err(Overtaken(2))));
}

#[test]
fn a_closed_shard_stays_where_it_is_and_opening_it_ends_its_move() {
    let draining = Placement::initial(&cluster(2, 3, &[2, 1, 1], &[])).apply(&AdminOp::Drain("a0".to_owned()));
    let moving = draining.unwrap().unwrap().advance(|_, _| false).unwrap();
    let (shard, placed) = moving.groups().find(|(_, placed)| placed.is_moving()).unwrap();
    let close = RecoveryStep::Close { id: ClusterId(7), shards: vec![(shard, placed.history)] };
    let closed = moving.after(&close).unwrap().unwrap();
    let later = closed.apply(&AdminOp::Undrain("a0".to_owned())).unwrap().unwrap().outcome();
    assert_eq!(later.group(shard), closed.group(shard));

    let opened = later.after(&RecoveryStep::Open { id: ClusterId(7), shards: vec![shard] }).unwrap().unwrap();
    assert!(!opened.group(shard).is_moving() && opened.group(shard).replicas == placed.replicas);
}

#[test]
fn a_node_that_a_move_was_turned_away_from_stays_joining_until_the_move_ends() {
    let initial = Placement::initial(&cluster(2, 3, &[2, 1, 1], &[]));
    let draining = initial.apply(&AdminOp::Drain("a0".to_owned())).unwrap().unwrap();
    let moving = draining.advance(|_, _| false).unwrap();
    let (group, _) = moving.groups().find(|(_, placed)| placed.is_moving()).unwrap();
    let reversed = moving.apply(&AdminOp::Undrain("a0".to_owned())).unwrap().unwrap();
    let placed = reversed.group(group);
    assert_eq!((&placed.joining[..], &placed.leaving[..]), (&[1, 0][..], &[1][..]));
    assert!(reversed.outcome().group(group).joining.is_empty());
}

#[test]
fn an_order_is_applied_once_and_is_refused_once_it_may_have_been_forgotten() {
    let file = "name = 't'\nshards = 1\nreplicas = 1\nnode = [{ id = 'a0', zone = 'a', client = 'a:1', peer = 'a:2' }]";
    let first = Placement::initial(&file.parse().unwrap());
    let (order, name) = (AdminOp::Pace(5), edkv_cluster::OrderName { id: 0, after: first.version });
    let mut placement = first.apply_once(&order, name).unwrap().unwrap();
    let mut follower = first.clone();
    for id in 1..=1000 {
        assert_eq!(placement.apply_once(&order, name), Ok(None), "after {id} orders");
        let other = edkv_cluster::OrderName { id, after: placement.version };
        placement = placement.apply_once(&AdminOp::Pace(6 + id as u32), other).unwrap().unwrap();
        // The update overlaps what the follower has.
        follower = follower.updated(placement.since(follower.version.saturating_sub(2)).unwrap()).unwrap();
    }
    assert!(placement.apply_once(&order, name).unwrap_err().to_string().contains("may have been applied"));
    assert_eq!((&follower, first.updated(placement.since(0).unwrap()).as_ref()), (&placement, Some(&placement)));
    let recent = edkv_cluster::OrderName { id: 2000, after: 1 };
    assert_eq!(placement.apply_once(&order, recent).unwrap().unwrap().pace, 5);
}
