//! Nine nodes even out an uneven load by themselves, and lose no put on the way.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;

use anyhow::{Result, ensure};
use edkv_lab::{Options, Threads, wait_for};
use edkv_wire::key_for_shard;
use edkv_wire::resp::Reply;

use crate::placement::repair::set;
use crate::support::{Router, bulk, is_lost, ok, receipt, small, start, wait_until};

const SHARDS: u32 = 9;

#[test]
fn a_node_that_leads_all_the_traffic_hands_two_thirds_of_it_to_its_zone() -> Result<()> {
    let (leader_zones, threads) = (vec!["a".to_owned()], Threads::Each(1));
    let cluster = start(Options { shards: SHARDS, nodes_per_zone: 3, leader_zones, threads, ..small() })?;
    // The meta group's leader, a0, learns of this traffic only by gossip.
    let hot = Vec::from_iter((0..SHARDS).filter(|&shard| cluster.home_node(shard).id() == "a1"));
    let keys = Vec::from_iter(hot.iter().map(|&shard| key_for_shard(shard, SHARDS)));
    let (mut router, is_done) = (Router::new(&cluster), AtomicBool::new(false));
    let marks = router.mark_all()?;
    set(&cluster, "balance.min_traffic", "1")?;

    let mut rounds = 0;
    thread::scope(|scope| {
        let writer = scope.spawn(|| -> Result<()> {
            while !is_done.load(Relaxed) {
                for key in &keys {
                    assert_eq!(router.call(&["SET", &format!("{{{key}}}{rounds}"), "v"])?, ok());
                }
                rounds += 1;
                thread::sleep(std::time::Duration::from_millis(2));
            }
            Ok(())
        });
        let balanced = set(&cluster, "balance.after", "6s").and_then(|()| {
            wait_for("a leader of its own for each hot shard", || {
                let (placement, mut led) = (cluster.current_placement()?, BTreeMap::<_, u32>::new());
                hot.iter().for_each(|&shard| *led.entry(cluster.leader(shard).map(|it| it.id())).or_default() += 1);
                ensure!(led == ["a0", "a1", "a2"].map(|id| (Some(id), 1)).into(), "{led:?}");
                ensure!(placement.advance(|_, _| true).is_none(), "the planner has more to do");
                Ok(())
            })
        });
        is_done.store(true, Relaxed);
        writer.join().expect("it does not panic").and(balanced)
    })?;

    let (first, last) = (cluster.placement(), cluster.current_placement()?);
    assert_eq!((0..SHARDS).filter(|&shard| first.group(shard).replicas != last.group(shard).replicas).count(), 2);
    for (key, mark) in marks.iter().filter(|(key, _)| keys.contains(key)) {
        let synced = router.call(&["ED.SYNC", key, mark])?;
        ensure!(!is_lost(&synced) && receipt(&synced).is_ok(), "{synced:?}");
        for round in 0..rounds {
            assert_eq!(router.call(&["GET", &format!("{{{key}}}{round}")])?, bulk("v"), "round {round}");
        }
    }
    Ok(())
}

/// `a1` has the busy shards, and `a0` plans their moves and is to get one of them.
#[test]
#[ignore = "cargo xtask slow"]
fn balancing_ends_and_keeps_every_durable_put_although_a_node_dies_as_it_begins() -> Result<()> {
    ["a0", "a1"].into_iter().try_for_each(balance_through_a_crash)
}

fn balance_through_a_crash(victim: &str) -> Result<()> {
    let (leader_zones, threads) = (vec!["a".to_owned()], Threads::Each(1));
    let cluster = start(Options { shards: SHARDS, nodes_per_zone: 3, leader_zones, threads, ..small() })?;
    let hot = Vec::from_iter((0..SHARDS).filter(|&shard| cluster.home_node(shard).id() == "a1"));
    let key = |number: usize| format!("{{{}}}{number}", key_for_shard(hot[number % hot.len()], SHARDS));
    let (mut router, is_done, mut durable) = (Router::new(&cluster), AtomicBool::new(false), Vec::new());
    // These make each move last.
    (0..24).try_for_each(|number| router.call(&["SET", &key(number), &"x".repeat(1 << 20)]).map(drop))?;
    set(&cluster, "balance.min_traffic", "1")?;

    let crash_and_balance = || {
        set(&cluster, "balance.after", "6s")?;
        wait_until("a move", || {
            let (first, last) = (cluster.placement(), cluster.current_placement()?);
            Ok(hot.iter().any(|&shard| first.group(shard).replicas != last.group(shard).replicas))
        })?;
        cluster.node(victim).kill();
        wait_until("leaders without it", || Ok(hot.iter().all(|&shard| cluster.leader(shard).is_some())))?;
        cluster.node(victim).start()?;
        wait_until("a leader of its own for each hot shard", || {
            let leaders = BTreeSet::from_iter(hot.iter().filter_map(|&shard| Some(cluster.leader(shard)?.id())));
            Ok(leaders == ["a0", "a1", "a2"].into() && cluster.current_placement()?.advance(|_, _| true).is_none())
        })
    };
    thread::scope(|scope| {
        scope.spawn(|| {
            for key in (24..).map(key).take_while(|_| !is_done.load(Relaxed)) {
                let is_durable = matches!(router.call(&["ED.SET", &key, "v", "DURABLE"]), Ok(Reply::Array(_)));
                durable.extend(is_durable.then_some(key));
            }
        });
        let outcome = crash_and_balance();
        is_done.store(true, Relaxed);
        outcome
    })?;
    assert!(!durable.is_empty());
    for key in durable {
        assert_eq!(router.call(&["GET", &key])?, bulk("v"), "{key}, after {victim} died");
    }
    Ok(())
}
