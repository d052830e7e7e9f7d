//! The Rust client, and its billing example, against real nodes.

#[expect(dead_code, reason = "the example's `main` is not called")]
#[path = "../../../../edkv-client/examples/billing.rs"]
mod billing;

use std::cell::RefCell;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use edkv_client::{
    Answer, Client, Error, Fate, Options, Position, Put, ReadCommands, Reads, Receipt, Reply, WriteCommands,
};
use edkv_lab::{Cluster, PATIENCE};
use tokio::task::JoinSet;

use crate::commands::durable_keys::{patient, start_with_rule};
use crate::support::{ROOT, address, led_by_a0, ready_to_lose, small, start, wait_until};
use crate::tools::init::edkv;

/// A client with timeouts so long that none ever ends a call.
pub(crate) async fn connect(cluster: &Cluster) -> Result<Client> {
    let suspect_after = Duration::from_millis(500);
    let options = Options { timeout: PATIENCE, reply_timeout: PATIENCE, suspect_after, ..Options::default() };
    Ok(Client::connect_with([address(cluster, "b0")], options).await?)
}

#[tokio::test]
async fn every_kind_of_call_is_understood() -> Result<()> {
    let cluster = start(small())?;
    let client = connect(&cluster).await?;
    let (mark, large) = (client.mark("k").await?, vec![0xff; edkv_wire::MAX_VALUE_BYTES]);
    let put = client.put_with("k", &large, Put { ttl: Some(Duration::from_secs(600)), durable: true }).await?;
    assert_eq!(put.node.id, cluster.home_node(client.shard_of("k")).id());
    assert!(client.get_durable("k").await?.value == Some(large));
    assert!(matches!(client.command("TTL", "k", &[]).await?.value, Reply::Int(1..=600)));
    assert!(matches!(client.command("INCR", "k", &[]).await, Err(Error::Rejected(_))));
    assert_eq!((client.del("k").await?.value, client.del_durable("k").await?.value), (true, false));
    client.scope().put_for("k", "v", Duration::from_secs(600)).await?;
    assert!(matches!(client.command("TTL", "k", &[]).await?.value, Reply::Int(1..=600)));
    assert_eq!(client.fate(put.receipt).await?.value, Fate::Durable);
    assert_eq!(client.sync(mark.receipt).await?.receipt.epoch, client.sync_whole_history("k").await?.receipt.epoch);
    Ok(())
}

#[tokio::test]
async fn claims_sorted_sets_and_any_command_are_understood() -> Result<()> {
    let cluster = start(small())?;
    let client = connect(&cluster).await?;
    let (scope, plain, durable) = (client.scope(), Put::default(), Put { ttl: None, durable: true });
    assert!(scope.put_if_absent("k", "durable", durable).await?.value);
    assert!(!scope.put_if_absent("k", "2", plain).await?.value);
    assert!(scope.put_if_equal("k", "durable", "3", plain).await?.value);
    assert!(!scope.put_if_equal("k", "durable", "4", durable).await?.value);
    assert_eq!((scope.del_if_equal("k", "4").await?.value, scope.del_if_equal("k", "3").await?.value), (false, true));

    assert_eq!(scope.zadd("z", [("durable", 1e-300), ("b", f64::INFINITY)], durable).await?.value, 2);
    assert_eq!(scope.zincrby("z", "c", 2.5).await?.value, 2.5);
    assert_eq!(scope.zscore("z", "durable").await?.value, Some(1e-300));
    assert_eq!(scope.zrange("z", -1, -1).await?.value, [(b"b".to_vec(), f64::INFINITY)]);
    assert_eq!(scope.zrange_by_score("z", 1.0, f64::INFINITY, 1).await?.value, [(b"c".to_vec(), 2.5)]);
    assert!(scope.zrem("z", "b").await?.value);
    assert_eq!(scope.query("ZINTERCARD", "1", &[b"z"]).await?.value, Reply::Int(2));
    assert_eq!(scope.command("HINCRBY", "h", &[b"f", b"7"]).await?.value, Reply::Int(7));
    assert!(matches!(scope.command("INCR", "h", &[]).await, Err(Error::Rejected(_))));
    assert!(matches!(scope.command("NO-SUCH", "h", &[]).await, Err(Error::Rejected(_))));

    let at = |longitude| Position { longitude, latitude: 52.37 };
    scope.geoadd("city", [("far", at(4.95)), ("near", at(4.91))], plain).await?;
    scope.geoadd("city", [("gone", at(4.9))], Put { ttl: Some(Duration::from_millis(1)), durable: true }).await?;
    while scope.geopos("city", "gone").await?.value.is_some() {}
    let found = client.durably(|reads| reads.nearest("city", at(4.9), 5000.0, 3)).await?.value;
    assert_eq!(
        Vec::from_iter(found.iter().map(|it| (&it.member[..], it.metres as u32 / 100))),
        [(&b"near"[..], 6), (b"far", 33)]
    );
    assert_eq!(scope.geopos("city", "near").await?.value, Some(found[0].position));
    Ok(scope.sync().await?)
}

/// A query is sent again without an answer, so it must accept no write. The node's own table is the reference.
#[tokio::test]
async fn a_query_accepts_exactly_the_data_commands_that_only_read() -> Result<()> {
    let cluster = start(small())?;
    let client = connect(&cluster).await?;
    let python = std::fs::read_to_string(format!("{ROOT}/clients/python/src/edkv/_commands.py"))?;
    let python =
        python.split_once("READ_ONLY = ").and_then(|(_, rest)| rest.split("\"\"\"").nth(1)).context("a list")?;
    for spec in edkv_store::COMMANDS.iter() {
        let answer = client.query(spec.name, "k", &[]).await;
        let is_accepted = !answer.is_err_and(|error| error.to_string().contains("read-only"));
        let is_listed = python.split_whitespace().any(|name| name.eq_ignore_ascii_case(spec.name));
        assert_eq!((is_accepted, is_listed), (!spec.writes, !spec.writes), "{}", spec.name);
    }
    Ok(())
}

#[tokio::test]
async fn a_scope_covers_any_command_and_any_read_in_a_real_loss() -> Result<()> {
    let cluster = ready_to_lose()?;
    let client = connect(&cluster).await?;
    let (writer, reader, rival) = (client.scope(), client.scope(), client.scope());
    client.sync(writer.command("HSET", "{981}trip", &[b"fare", b"1250"]).await?.receipt).await?;

    cluster.change_network(|network| network.isolate(&["a0"]));
    writer.command("HINCRBY", "{981}trip", &[b"fare", b"200"]).await?;
    assert_eq!(reader.query("HGET", "{981}trip", &[b"fare"]).await?.value.as_str(), Some("1450"));
    assert!(writer.put_if_absent("{981}driver", "ann", Put::default()).await?.value);
    assert!(!rival.put_if_absent("{981}driver", "bob", Put::default()).await?.value);
    cluster.node("a0").kill();

    for (scope, expected) in [(&writer, &[true, false, false][..]), (&reader, &[false]), (&rival, &[false])] {
        let Err(Error::Lost(lost)) = scope.sync().await else { panic!("the tip and the claim were lost") };
        assert_eq!(lost.operations.iter().filter_map(|operation| operation.survived).collect::<Vec<_>>(), expected);
    }
    assert_eq!(client.query("HGET", "{981}trip", &[b"fare"]).await?.value.as_str(), Some("1250"));
    Ok(())
}

#[tokio::test]
async fn through_handovers_pipelined_writes_are_applied_once_and_in_order() -> Result<()> {
    let cluster = start(small())?;
    let client = connect(&cluster).await?;
    let scope = client.scope();
    scope.mark_all().await?;
    let keys: Vec<_> = (0..6).filter_map(|shard| client.key_for_shard(shard)).collect();
    let mut counts = [0; 6];

    let restarts = thread::spawn(move || {
        for node in cluster.nodes() {
            node.restart()?;
            cluster.wait_ready()?;
        }
        anyhow::Ok(cluster)
    });
    while !restarts.is_finished() {
        let calls: Vec<_> = (0..60).map(|call| client.command("INCR", keys[call % 6], &[])).collect();
        for (call, shard) in calls.into_iter().zip((0..6).cycle()) {
            match call.await {
                Err(Error::Unavailable { cause: edkv_client::Cause::Overtaken, .. }) => continue,
                answer => assert_eq!(answer?.value, Reply::Int(counts[shard] + 1)),
            }
            counts[shard] += 1;
        }
    }
    let _cluster = restarts.join().expect("it does not panic")?;
    Ok(scope.sync().await?)
}

#[tokio::test]
async fn a_scope_reports_a_real_loss_and_what_survived_it() -> Result<()> {
    let cluster = ready_to_lose()?;
    let client = connect(&cluster).await?;
    let (writer, reader, adopter) = (client.scope(), client.scope(), client.scope());
    client.sync(writer.put("{981}fare", "1250").await?.receipt).await?;

    cluster.change_network(|network| network.isolate(&["a0"]));
    adopter.adopt(writer.put("{981}tip", "200").await?.receipt);
    assert_eq!(reader.get("{981}tip").await?.value, Some(b"200".to_vec()));
    cluster.node("a0").kill();

    for (scope, expected) in [(&writer, &[true, false][..]), (&reader, &[false]), (&adopter, &[false])] {
        let Err(Error::Lost(lost)) = scope.sync().await else { panic!("the tip was lost") };
        assert_eq!(lost.operations.iter().filter_map(|operation| operation.survived).collect::<Vec<_>>(), expected);
    }
    let again = client.scope();
    assert_eq!(again.get("{981}tip").await?.value, None);
    assert_eq!(again.get("{981}fare").await?.value, Some(b"1250".to_vec()));
    Ok(again.sync().await?)
}

#[tokio::test]
async fn a_scope_rejects_a_made_up_receipt_of_an_epoch_that_ended_whole() {
    let is_confirmed = async {
        let cluster = start(edkv_lab::Options { shards: 1, ..led_by_a0() })?;
        let client = connect(&cluster).await?;
        let hand_over = |zone| edkv(&cluster, &["home", zone, "--shards", "0"], 0);
        let scope = client.scope();
        client.sync(scope.put("fare", "1250").await?.receipt).await?;
        hand_over("b")?;
        let real = client.get_durable("fare").await?.receipt;
        hand_over("c")?;
        scope.adopt(Receipt { index: real.index + 1_000_000, ..real });
        anyhow::Ok(scope.sync().await.is_ok())
    };
    assert!(!is_confirmed.await.unwrap(), "the scope confirms it");
}

#[tokio::test]
async fn a_durable_read_of_a_fare_that_a_crash_erases_is_made_again() -> Result<()> {
    let cluster = ready_to_lose()?;
    let client = connect(&cluster).await?;
    client.sync(client.put("fare", "1250").await?.receipt).await?;
    cluster.change_network(|network| network.isolate(&["a0"]));
    client.put("fare", "9900").await?;

    let (cluster, seen) = (&cluster, &RefCell::new(Vec::new()));
    let charged = client.durably(|reads| async move {
        let fare = reads.get("fare").await?.value.unwrap_or_default();
        seen.borrow_mut().push(fare.clone());
        cluster.node("a0").kill();
        Ok(fare)
    });
    assert_eq!(charged.await?, b"1250");
    assert_eq!(seen.take(), [b"9900", b"1250"]);
    Ok(())
}

/// Billing is 3,000 trips behind when a crash loses two trips. `--nocapture` prints the cost of each way of charging.
#[tokio::test]
async fn after_a_cut_only_the_trips_that_were_lost_get_an_answer_of_lost() -> Result<()> {
    let cluster = ready_to_lose()?;
    let client = &connect(&cluster).await?;
    let (mut queue, written) = (Vec::new(), client.scope());
    for trip in 0..3002 {
        if trip == 3000 {
            written.sync().await?;
            cluster.change_network(|network| network.isolate(&["a0"]));
        }
        let key = format!("trip:{trip}");
        queue.push((written.put(&key, "1250").await?.receipt, key));
    }
    cluster.node("a0").kill();
    assert!(matches!(written.sync().await, Err(Error::Lost(_))));

    // Bills every trip, ten at a time. Returns how many charges failed as lost, and how often a node said `LOST`.
    let bill_all = async |name: &str, is_durably: bool| {
        let said_lost = || -> Result<f64> {
            let of = |node| cluster.node(node).metrics()?.get("edkv_losses_reported_total").context("no such metric");
            Ok(of("b0")? + of("c0")?)
        };
        let (before, mut lost, mut times) = (said_lost()?, 0, Vec::new());
        for trips in queue.chunks(10) {
            let charges = trips.iter().cloned().map(|(receipt, key)| {
                let (client, began) = (client.clone(), Instant::now());
                async move { (charge(&client, receipt, &key, is_durably).await, began.elapsed()) }
            });
            for (charged, took) in JoinSet::from_iter(charges).join_all().await {
                times.push(took);
                match charged {
                    Err(Error::Lost(_)) => lost += 1,
                    fare => assert_eq!(fare?.value.as_deref(), Some(&b"1250"[..])),
                }
            }
        }
        times.sort();
        let (said, median) = (said_lost()? - before, times[times.len() / 2]);
        println!("{name}: {lost} errors, {said} answers of LOST, and a median of {median:?}");
        anyhow::Ok((lost, said))
    };
    assert_eq!(bill_all("a scope", false).await?.0, 3002);
    assert_eq!(bill_all("durably", true).await?, (2, 2.0));
    Ok(())
}

async fn charge(client: &Client, trip: Receipt, key: &str, is_durably: bool) -> Result<Answer<Option<Vec<u8>>>, Error> {
    if is_durably {
        let read = |reads: Reads| {
            reads.adopt(trip);
            reads.get(key)
        };
        return client.durably(read).await;
    }
    let scope = client.scope();
    scope.adopt(trip);
    let fare = scope.get(key).await?;
    scope.sync().await.map(|()| fare)
}

#[tokio::test]
async fn a_paused_leader_is_left_for_its_successor() -> Result<()> {
    let cluster = start(small())?;
    let client = connect(&cluster).await?;
    let leader = cluster.home_node(client.shard_of("k"));
    client.sync(client.put("k", "before").await?.receipt).await?;

    leader.pause();
    let (put, get) = (client.put("k", "in doubt"), client.get("k"));
    assert!(matches!(put.await, Err(Error::Unknown { .. })));
    let get = get.await?;
    assert_eq!(get.value, Some(b"before".to_vec()));
    assert_ne!(get.node.id, leader.id());
    Ok(())
}

#[tokio::test]
async fn billing_charges_exactly_the_trips_that_survive_a_crash() -> Result<()> {
    const TRIPS: u32 = 2000;
    let cluster = ready_to_lose()?;
    let (client, seed) = (connect(&cluster).await?, address(&cluster, "b0"));
    let crash = thread::spawn(move || {
        let entries = || anyhow::Ok(cluster.node("a0").status()?.replicas.iter().map(|it| it.last_index).sum::<u64>());
        let wait_for_puts = |count: u64| {
            let before = entries()?;
            wait_until("trips to finish", || Ok(entries()? >= before + count))
        };
        wait_for_puts(50)?;
        cluster.change_network(|network| network.isolate(&["a0"]));
        wait_for_puts(10)?;
        cluster.node("a0").kill();
        anyhow::Ok(cluster)
    });
    let (charged, erased) = billing::run(&seed, TRIPS).await?;
    let _cluster = crash.join().expect("it does not panic")?;

    let mut stored = 0;
    for trip in (0..TRIPS).map(|trip| client.get(format!("trip:{trip}"))).collect::<Vec<_>>() {
        stored += u32::from(trip.await?.value.is_some());
    }
    assert!(erased >= 5, "only {erased} trips were erased");
    assert_eq!((charged, erased), (stored, TRIPS - stored));
    Ok(())
}

#[tokio::test]
async fn plain_puts_are_answered_while_a_durable_key_waits_for_its_majority() -> Result<()> {
    let cluster = start_with_rule(patient())?;
    let client = connect(&cluster).await?;
    client.put("driver:17", "utrecht").await?;
    cluster.change_network(|network| network.isolate(&["a0"]));

    let trips = [client.put("trip:{17}", "begun"), client.put("trip:{17}", "done")].map(tokio::spawn);
    let fare = tokio::spawn(client.get("trip:{17}"));
    client.put("driver:{17}", "amsterdam").await?;
    tokio::task::yield_now().await;
    assert!(trips.iter().all(|it| !it.is_finished()) && !fare.is_finished(), "the put has waited for the trips");

    cluster.heal();
    for trip in trips {
        // The node waits for its majority for only 2 s.
        assert!(matches!(trip.await?, Ok(_) | Err(Error::Unknown { .. })));
    }
    assert_eq!(fare.await??.value.as_deref(), Some(&b"done"[..]));
    Ok(())
}
