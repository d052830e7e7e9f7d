//! Losing a region, and bringing it back.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use edkv_client::Client;
use edkv_cluster::Feed;
use edkv_lab::{Cluster, Options, wait_for, wait_until};
use edkv_wire::resp::Reply;

use super::{Regions, call, catch_up, check_error, copy_of, expect, promote, seeds};
use crate::backups::backup_and_inspect::edkv;
use crate::security::users::say;
use crate::support::{Records, Router, bulk, led_by_a0, ok, receipt, single, small};

fn start_all(cluster: &Cluster) -> Result<()> {
    cluster.nodes().iter().try_for_each(edkv_lab::Node::start)
}

#[test]
fn a_forced_promotion_loses_a_suffix_that_never_returns_even_after_a_failback() -> Result<()> {
    let regions @ Regions { east, west, wan } = &Regions::start(small())?;
    Router::new(east).save(&Records::small(0..200))?;
    let copied = receipt(&call(&mut Router::new(east), "ED.SET fare due DURABLE")?)?;
    regions.catch_up()?;
    wan.cut();
    let lost = receipt(&call(&mut Router::new(east), "ED.SET {fare}tip lost DURABLE")?)?;
    expect(west, &["promote"], 1, "--force")?;
    check_error(&call(&mut Router::new(west), "SET fare paid")?, "is a standby");
    promote(west)?;
    assert_eq!(call(&mut Router::new(west), "SET fare paid")?, ok());
    expect(west, &["follow", &seeds(east), "--discard"], 1, "addresses swapped")?;

    wan.heal();
    wait_until("the old primary to stop", || {
        Ok(matches!(call(&mut Router::new(east), "SET fare late")?, Reply::Error(_)))
    })?;
    expect(east, &["promote"], 1, "--force")?;
    expect(east, &["follow", &seeds(west)], 1, "--discard")?;
    expect(east, &["follow", &seeds(west), "--discard"], 0, "is a standby of west")?;
    assert_eq!(call(&mut Router::new(east), "GET {fare}tip")?, Reply::Nil);
    catch_up(west, east)?;
    west.kill_all();
    promote(east)?;

    let mut router = Router::new(east);
    router.check(&Records::small(0..200))?;
    assert_eq!([call(&mut router, "GET fare")?, call(&mut router, "GET {fare}tip")?], [bulk("paid"), Reply::Nil]);
    for (question, old) in [("ED.FATE", &copied), ("ED.FATE", &lost), ("ED.SYNC", &lost)] {
        check_error(&router.call(&[question, "fare", old])?, "ERR");
    }
    Ok(())
}

#[test]
fn a_promoted_standby_confirms_no_sync_without_a_receipt() -> Result<()> {
    let regions @ Regions { east, west, wan } = &Regions::start(single())?;
    regions.catch_up()?;
    wan.cut();
    assert_eq!(call(&mut Router::new(east), "SET fare lost")?, ok());
    promote(west)?;
    let mut router = Router::new(west);
    check_error(&call(&mut router, "ED.SYNC fare WHOLE")?, "LOST");
    let paid = receipt(&call(&mut router, "ED.SET fare paid")?)?;
    receipt(&router.call(&["ED.SYNC", "fare", &paid])?).map(drop)
}

/// One id comes with the first copy of the keys, and the other with a later write.
#[test]
fn a_promoted_standby_gives_a_repeat_its_first_reply() -> Result<()> {
    let add = |cluster: &Cluster, id| call(&mut Router::new(cluster), &format!("ED.ONCE fare {id} WHOLE INCR fare"));
    let regions @ Regions { east, west, .. } =
        &Regions::start_after(single(), single(), |east| add(east, 1).map(drop))?;
    regions.catch_up()?;
    assert_eq!(add(east, 2)?, Reply::Int(2));
    regions.catch_up()?;
    check_error(&add(west, 3)?, "is a standby");
    east.kill_all();
    promote(west)?;
    assert_eq!([add(west, 1)?, add(west, 2)?, add(west, 3)?], [1, 2, 3].map(Reply::Int));
    Ok(())
}

/// Our clients reject a receipt of a history that a promotion has replaced.
#[test]
fn a_repeat_after_a_promotion_gets_a_receipt_of_the_new_reign() -> Result<()> {
    let regions @ Regions { east, west, .. } = &Regions::start(single())?;
    // A node refuses our clients at once where it would hold others. The id makes another try harmless.
    let put = |cluster: &Cluster, mode| {
        wait_for("a receipt", || {
            let (mut connection, put) = (cluster.node("a0").connect()?, "ED.SET fare due DURABLE");
            say(&mut connection, "ED.HOLD 0")?;
            receipt(&connection.call(&Vec::from_iter(format!("ED.ONCE fare id EX 600 WHOLE {mode} {put}").split(' ')))?)
        })
    };
    put(east, "FIRST")?;
    regions.catch_up()?;
    east.kill_all();
    promote(west)?;
    let repeated = put(west, "AGAIN -")?;
    receipt(&Router::new(west).call(&["ED.SYNC", "fare", &repeated])?).map(drop)
}

#[test]
fn under_load_and_crashes_in_both_regions_a_promoted_standby_has_a_prefix_of_whole_transactions() -> Result<()> {
    const TAGS: [&str; 4] = ["a", "b", "c", "d"];
    const PUSH_TWICE: &str = "redis.call('RPUSH', KEYS[1], ARGV[1]) return redis.call('RPUSH', KEYS[2], ARGV[1])";
    let regions @ Regions { east, west, wan } = &Regions::start(led_by_a0())?;
    let keys = |tag| [format!("{{{tag}}}trips"), format!("{{{tag}}}fares")];
    let list = |cluster, key: &str| {
        Ok::<_, anyhow::Error>(
            Router::new(cluster).call(&["LRANGE", key, "0", "-1"])?.as_array().context("no list")?.to_vec(),
        )
    };
    let is_over = AtomicBool::new(false);
    let write = |tag| {
        let (mut router, [trips, fares]) = (Router::new(east), keys(tag));
        let mut numbers = (0..50_000).take_while(|_| !is_over.load(Relaxed));
        numbers.try_for_each(|number| {
            std::thread::sleep(Duration::from_millis(2));
            router.call_in_shard_of(tag, &["EVAL", PUSH_TWICE, "2", &trips, &fares, &number.to_string()]).map(drop)
        })
    };
    let disturb = || {
        for (cluster, id) in [(east, "a0"), (west, "a0"), (east, "b0"), (west, "c0")] {
            cluster.node(id).kill();
            regions.catch_up()?;
            cluster.node(id).start()?;
            cluster.wait_ready()?;
        }
        let seen = TAGS.iter().map(|&tag| Ok(list(west, &keys(tag)[0])?.len())).collect::<Result<Vec<_>>>()?;
        wan.cut();
        promote(west).map(|()| seen)
    };
    let seen = std::thread::scope(|scope| {
        let writers = TAGS.map(|tag| scope.spawn(move || write(tag)));
        let seen = disturb();
        is_over.store(true, Relaxed);
        writers.into_iter().try_for_each(|writer| writer.join().expect("it does not panic")).and(seen)
    })?;
    for ([trips, fares], seen) in TAGS.map(keys).into_iter().zip(seen) {
        let kept = list(west, &trips)?;
        assert!(seen > 0 && kept.len() >= seen && list(east, &trips)?.starts_with(&kept), "{trips}");
        assert!(list(west, &fares)? == kept, "{fares}");
    }
    Ok(())
}

#[test]
fn our_client_moves_to_the_promoted_standby_and_never_goes_back() -> Result<()> {
    let regions @ Regions { east, west, wan } = &Regions::start(single())?;
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    let cluster_id = east.current_placement()?.ids.pop().map(|id| id.to_string());
    let options = edkv_client::Options { cluster_id, timeout: Duration::from_secs(1), ..Default::default() };
    let client = runtime.block_on(Client::connect_with([seeds(west), seeds(east)], options))?;
    let put = |value: &str| anyhow::Ok(runtime.block_on(async { client.put("fare", value).await }).map(drop)?);
    wait_for("a put in the east", || put("east"))?;
    regions.catch_up()?;

    wan.cut();
    east.kill_all();
    promote(west)?;
    wait_for("a put in the west", || put("west"))?;
    assert_eq!(call(&mut Router::new(west), "GET fare")?, bulk("west"));

    west.kill_all();
    start_all(east)?;
    east.wait_ready()?;
    assert!((0..3).all(|_| put("back").is_err()));
    assert_ne!(call(&mut Router::new(east), "GET fare")?, bulk("back"));
    Ok(())
}

#[test]
fn a_client_leaves_an_old_primary_that_hears_of_the_promotion() -> Result<()> {
    let regions @ Regions { east, west, .. } = &Regions::start(single())?;
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    let cluster_id = east.current_placement()?.ids.pop().map(|id| id.to_string());
    let options = edkv_client::Options { cluster_id, timeout: Duration::from_secs(1), ..Default::default() };
    let client = runtime.block_on(Client::connect_with([seeds(east), seeds(west)], options))?;
    regions.catch_up()?;
    promote(west)?;
    wait_until("a put in the west", || {
        runtime.block_on(async { client.put("fare", "paid").await })?;
        Ok(call(&mut Router::new(west), "GET fare")? == bulk("paid"))
    })
}

#[test]
fn a_promoted_standby_has_a_new_feed_and_later_stream_ids() -> Result<()> {
    let options = Options { shards: 1, ..single() };
    let east = Options { feed: Feed { keep: 1 << 20 }, ..options.clone() };
    let regions = Regions::start_after(east, options, |_| Ok(()))?;
    let feed_of = |cluster| {
        wait_for("the feed", || {
            let located = call(&mut Router::new(cluster), "ED.FEED trips")?;
            Ok(located.as_array().and_then(|it| it[0].as_str()).with_context(|| format!("{located:?}"))?.to_owned())
        })
    };
    let add = |cluster| {
        let id = call(&mut Router::new(cluster), "XADD trips * to airport")?;
        let (ms, sequence) = id.as_str().and_then(|id| id.split_once('-')).context("it is no id")?;
        anyhow::Ok((ms.parse::<u64>()?, sequence.parse::<u64>()?))
    };
    let old_feed = feed_of(&regions.east)?;
    add(&regions.east)?;
    regions.catch_up()?;
    check_error(&call(&mut Router::new(&regions.west), "ED.FEED trips")?, "");
    regions.wan.cut();
    let lost = add(&regions.east)?;
    promote(&regions.west)?;

    assert_ne!(feed_of(&regions.west)?, old_feed);
    assert!(add(&regions.west)? > lost);
    let stale = say(&mut regions.west.node("a0").connect()?, &format!("XREAD STREAMS {old_feed} 0"))?;
    assert!(stale.contains("STALE"), "{stale}");
    Ok(())
}

#[test]
fn a_standby_without_a_whole_copy_is_not_promoted_and_goes_on_copying() -> Result<()> {
    let options = Options { shards: 1, ..single() };
    let regions = Regions::start_after(options.clone(), options, |east| {
        expect(east, &["config", "set", "move_rate", "1KiB"], 0, "")?;
        Router::new(east).save(&Records::large(0))
    })?;
    let printed = edkv(&regions.west, &["promote", "--force", "--timeout=3s"], "", 6)?;
    assert!(printed.contains("nothing changed"), "{printed}");
    expect(&regions.west, &["status"], 7, "first copy is not whole")?;
    expect(&regions.east, &["config", "set", "move_rate", "1GiB"], 0, "")?;
    regions.catch_up()?;
    Router::new(&regions.west).check(&Records::large(0))
}

/// Destroys two of the three nodes, and recovers the cluster from `a0`.
pub(super) fn recover(cluster: &Cluster) -> Result<()> {
    for node in ["b0", "c0"].map(|id| cluster.node(id)) {
        node.kill();
        node.wipe_disk()?;
    }
    cluster.node("a0").restart()?;
    ["b0", "c0"].into_iter().try_for_each(|id| cluster.node(id).start())?;
    wait_for("a recovery", || edkv(cluster, &["recover", "--yes"], "", 0)).map(drop)
}

#[test]
fn a_standby_keeps_its_copy_when_a_recovery_makes_its_source_diverge() -> Result<()> {
    let regions @ Regions { east, west, .. } = &Regions::start(Options { shards: 2, ..led_by_a0() })?;
    Router::new(east).save(&Records::small(0..100))?;
    regions.catch_up()?;
    recover(east)?;
    let later = Records { version: 1, ..Records::small(0..100) };
    Router::new(east).save(&later)?;
    for shard in 0..2 {
        wait_until("the divergence to show", || {
            Ok(copy_of(west, shard)?.problem.is_some_and(|it| it.contains("diverged")))
        })?;
    }
    expect(west, &["status"], 7, "has diverged")?;
    Router::new(west).check(&Records::small(0..100))?;
    expect(west, &["follow", &seeds(east), "--discard"], 0, "")?;
    regions.catch_up()?;
    Router::new(west).check(&later)
}

#[test]
fn a_recovered_standby_is_stopped_until_it_follows_again() -> Result<()> {
    let regions @ Regions { east, west, .. } = &Regions::start(Options { shards: 2, ..led_by_a0() })?;
    Router::new(east).save(&Records::small(0..100))?;
    regions.catch_up()?;
    recover(west)?;
    check_error(&call(&mut Router::new(west), "SET fare paid")?, "READONLY this shard is stopped");
    Router::new(west).check(&Records::small(0..100))?;
    expect(west, &["promote"], 1, "--force")?;
    Router::new(east).save(&Records::small(100..200))?;
    expect(west, &["follow", &seeds(east)], 0, "")?;
    regions.catch_up()?;
    ensure!(copy_of(west, 0)?.problem.is_none());
    Router::new(west).check(&Records::small(0..200))
}
