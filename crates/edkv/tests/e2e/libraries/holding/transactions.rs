//! A library's transactions are forwarded like its other commands, and none commits without its `WATCH`.

use std::time::Duration;

use anyhow::Result;
use edkv_lab::{Cluster, Connection, Options, PATIENCE};
use edkv_wire::resp::Reply;
use fred::prelude::{Builder, Client, ClientLike, Config, Error, KeysInterface, ReconnectPolicy, TransactionInterface};

use super::forwarding::{connect_as_fred, error_text};
use super::order::{connect_as, redirection, settle_lead};
use crate::support::{Router, address, bulk, losing, ok, small, start, unhurried, wait_until};

/// What `calls` return to a client that has connected before a `change`.
fn fred_after<T>(
    cluster: &Cluster,
    policy: Option<ReconnectPolicy>,
    change: impl FnOnce() -> Result<()>,
    calls: impl AsyncFnOnce(&Client) -> T,
) -> Result<T> {
    let mut builder = Builder::from_config(Config::from_url(&format!("redis-cluster://{}", address(cluster, "a0")))?);
    if let Some(policy) = policy {
        builder.set_policy(policy);
    }
    let (client, runtime) = (builder.build()?, tokio::runtime::Builder::new_current_thread().enable_all().build()?);
    runtime.block_on(client.init())?;
    change()?;
    Ok(runtime.block_on(async { tokio::time::timeout(PATIENCE, calls(&client)).await })?)
}

/// What two transactions count, with a plain command before each, once `b0` leads.
fn count_after_a_handover(cluster: &Cluster, policy: Option<ReconnectPolicy>) -> Result<Result<Vec<u64>, Error>> {
    let count = async |client: &Client| {
        let mut counts = Vec::new();
        for _ in 0..2 {
            client.incr::<(), _>("b").await?;
            let transaction = client.multi();
            transaction.incr::<(), _>("b").await?;
            counts.push(transaction.exec(true).await?);
        }
        Ok(counts)
    };
    fred_after(cluster, policy, || settle_lead(cluster, "b"), count)
}

#[test]
fn a_transaction_of_fred_follows_the_lead_to_another_master() -> Result<()> {
    let cluster = start(unhurried(Options { shards: 3, ..small() }))?;
    assert_eq!(count_after_a_handover(&cluster, None)??, [2, 4]);
    Ok(())
}

#[test]
fn with_a_policy_a_transaction_of_fred_follows_the_lead_to_any_node() -> Result<()> {
    let cluster = start(Options { shards: 1, ..losing() })?;
    assert_eq!(count_after_a_handover(&cluster, Some(ReconnectPolicy::new_constant(0, 100)))??, [2, 4]);
    Ok(())
}

#[test]
fn a_transaction_of_fred_follows_the_lead_to_a_node_that_led_nothing() -> Result<()> {
    let cluster = start(Options { shards: 1, ..losing() })?;
    assert_eq!(count_after_a_handover(&cluster, None)??, [2, 4]);
    Ok(())
}

#[test]
#[should_panic(expected = "known issue: fred has stopped")]
fn a_transaction_of_fred_leaves_a_node_that_is_cut_off() {
    let cluster = start(Options { shards: 1, ..losing() }).unwrap();
    let hand_over = || settle_lead(&cluster, "b");
    let transaction = async |client: &Client| {
        let transaction = client.multi();
        transaction.incr::<(), _>("b").await?;
        transaction.exec::<u64>(true).await
    };
    let goes_on = async |client: &Client| {
        // A node that is cut off before it has heard that `b0` serves gives a plain error, and redirects nobody.
        let outcome = loop {
            cluster.change_network(|network| network.isolate(&["a0"]));
            let outcome = transaction(client).await;
            cluster.heal();
            cluster.wait_ready().unwrap();
            if !outcome.as_ref().is_err_and(|error| error.details() != "channel closed") {
                break outcome;
            }
        };
        let later = tokio::time::timeout(Duration::from_secs(10), client.exists::<u64, _>("b")).await;
        (outcome, later.is_ok_and(|it| it.is_ok()))
    };
    let (outcome, has_gone_on) = fred_after(&cluster, None, hand_over, goes_on).unwrap();
    assert!(has_gone_on, "known issue: fred has stopped");
    outcome.unwrap();
}

/// A connection of `library` that has written at `a0`, which still leads.
fn tied(library: &str) -> Result<(Cluster, Connection)> {
    let cluster = start(Options { shards: 1, ..losing() })?;
    let mut connection = connect_as(&cluster, "a0", library)?;
    assert_eq!(connection.call(&["SET", "seat", "free"])?, ok());
    Ok((cluster, connection))
}

/// Sends commands that have semicolons between them, in one piece.
fn pipeline(connection: &mut Connection, commands: &str) -> Result<Vec<Reply>> {
    connection.send_raw(format!("{}\r\n", commands.replace("; ", "\r\n")).as_bytes())?;
    commands.split("; ").map(|_| connection.receive()).collect()
}

fn take_seat(connection: &mut Connection) -> Result<Reply> {
    Ok(pipeline(connection, "MULTI; SET seat mine; EXEC")?.remove(2))
}

#[test]
fn a_transaction_is_forwarded_in_its_place_in_a_pipeline() -> Result<()> {
    let (cluster, mut library) = tied("redis-rs")?;
    let digest = library.call(&["SCRIPT", "LOAD", "return redis.call('INCR', KEYS[1])"])?;
    let script = format!("EVALSHA {} 1 trips", digest.as_str().unwrap_or_default());
    settle_lead(&cluster, "b")?;
    let replies =
        pipeline(&mut library, &format!("INCR trips; MULTI; INCR trips; {script}; {script}; EXEC; INCR trips"))?;
    assert_eq!(replies[..2], [Reply::Int(1), ok()]);
    assert!(replies[2..5].iter().all(|reply| reply.as_str() == Some("QUEUED")), "{replies:?}");
    assert_eq!(replies[5..], [Reply::Array([2, 3, 4].map(Reply::Int).into()), Reply::Int(5)]);
    Ok(())
}

#[test]
fn a_write_behind_a_transaction_is_forwarded() -> Result<()> {
    let cluster = start(Options { shards: 1, ..losing() })?;
    let mut library = connect_as(&cluster, "a0", "redis-rs")?;
    assert_eq!(take_seat(&mut library)?, Reply::Array(vec![ok()]));
    settle_lead(&cluster, "b")?;
    assert_eq!(library.call(&["INCR", "trips"])?, Reply::Int(1));
    Ok(())
}

#[test]
fn a_transaction_that_cannot_be_forwarded_makes_redis_rs_repeat_no_write() -> Result<()> {
    let (cluster, mut library) = tied("redis-rs")?;
    settle_lead(&cluster, "b")?;
    let mut replies = pipeline(&mut library, "INCR trips; MULTI; INCR trips; CLIENT SETNAME billing; EXEC")?;
    assert!(error_text(replies.remove(4)).starts_with("ERR CLUSTERDOWN"), "{replies:?}");
    assert_eq!(Router::new(&cluster).call(&["GET", "trips"])?, bulk("1"));
    assert_eq!(error_text(library.call(&["EXEC"])?), "ERR EXEC without MULTI");
    Ok(())
}

#[test]
fn a_transaction_of_fred_that_cannot_be_forwarded_gets_ask() -> Result<()> {
    let cluster = start(Options { shards: 1, ..losing() })?;
    let mut library = connect_as_fred(&cluster)?;
    settle_lead(&cluster, "b")?;
    let reply = pipeline(&mut library, "MULTI; INCR trips; CLIENT SETNAME billing; EXEC")?.remove(3);
    assert_eq!(redirection(reply), format!("ASK {}", address(&cluster, "b0")));
    Ok(())
}

#[test]
fn a_watch_behind_a_write_makes_redis_rs_repeat_no_write() -> Result<()> {
    let (cluster, mut library) = tied("redis-rs")?;
    settle_lead(&cluster, "b")?;
    let mut replies = pipeline(&mut library, "INCR trips; WATCH trips; GET trips")?;
    assert_eq!(replies.remove(0), Reply::Int(1));
    assert!(replies.into_iter().map(error_text).all(|error| error.starts_with("ERR CLUSTERDOWN")));
    Ok(())
}

#[test]
#[should_panic(expected = "known issue: a pipeline is redirected in its middle")]
fn a_watch_behind_a_forwarded_write_is_served() {
    let cluster = start(Options { shards: 1, ..losing() }).unwrap();
    let mut library = connect_as_fred(&cluster).unwrap();
    settle_lead(&cluster, "b").unwrap();
    let replies = pipeline(&mut library, "INCR trips; WATCH trips").unwrap();
    assert_eq!(replies[0], Reply::Int(1));
    assert_eq!(replies[1], ok(), "known issue: a pipeline is redirected in its middle");
}

#[test]
#[should_panic(expected = "known issue: another client's watch aborts a forwarded transaction")]
fn a_forwarded_transaction_outlasts_another_client_s_long_watch() {
    let cluster = start(Options { shards: 1, ..losing() }).unwrap();
    let (mut other, mut library) =
        (connect_as(&cluster, "b0", "redis-py").unwrap(), connect_as_fred(&cluster).unwrap());
    settle_lead(&cluster, "b").unwrap();
    assert_eq!(pipeline(&mut other, "WATCH {seat}row; SET {seat}row 1").unwrap(), [ok(), ok()]);
    let is_aborted = error_text(take_seat(&mut library).unwrap()).starts_with("EXECABORT");
    assert!(!is_aborted, "known issue: another client's watch aborts a forwarded transaction");
}

#[test]
fn a_lost_watch_aborts_one_forwarded_transaction() -> Result<()> {
    let cluster = start(Options { shards: 1, ..losing() })?;
    let (mut watcher, mut library) = (cluster.node("a0").connect()?, connect_as_fred(&cluster)?);
    assert_eq!(watcher.call(&["WATCH", "seat"])?, ok());
    settle_lead(&cluster, "b")?;
    assert!(error_text(take_seat(&mut library)?).starts_with("EXECABORT"));
    assert_eq!(take_seat(&mut library)?, Reply::Array(vec![ok()]));
    // The forwarding node dates an abort only to within a round trip, and errs on the early side.
    wait_until("a commit on a new connection to the leader", || {
        library.call(&["READWRITE"])?;
        Ok(take_seat(&mut library)? == Reply::Array(vec![ok()]))
    })
}

/// The library has heard of the new leader, and has then read the slots from a node that had not.
#[test]
fn a_forwarded_transaction_is_checked_against_a_later_watch_at_the_leader() -> Result<()> {
    let cluster = start(Options { shards: 1, ..losing() })?;
    let (mut watcher, mut library) = (cluster.node("b0").connect()?, connect_as_fred(&cluster)?);
    settle_lead(&cluster, "b")?;
    assert_eq!(take_seat(&mut library)?, Reply::Array(vec![ok()]));
    assert_eq!(
        [watcher.call(&["WATCH", "seat"])?, Router::new(&cluster).call(&["SET", "seat", "rival"])?],
        [ok(), ok()]
    );
    assert!(error_text(take_seat(&mut library)?).starts_with("EXECABORT"));
    assert_eq!(library.call(&["GET", "seat"])?, bulk("rival"));
    Ok(())
}

#[test]
fn a_transaction_of_the_phpredis_recipe_is_forwarded_only_if_the_lead_leaves_before_its_exec() -> Result<()> {
    let cluster = start(Options { shards: 1, ..losing() })?;
    let mut recipe = cluster.node("a0").connect()?;
    assert_eq!([recipe.call(&["UNWATCH"])?, recipe.call(&["MULTI"])?], [ok(), ok()]);
    assert_eq!(recipe.call(&["INCR", "b"])?.as_str(), Some("QUEUED"));
    settle_lead(&cluster, "b")?;
    assert_eq!([recipe.call(&["EXEC"])?, recipe.call(&["MULTI"])?], [Reply::Array(vec![Reply::Int(1)]), ok()]);
    assert_eq!(redirection(recipe.call(&["INCR", "b"])?), format!("MOVED {}", address(&cluster, "b0")));
    Ok(())
}

#[test]
fn a_reading_transaction_of_the_phpredis_recipe_is_forwarded_when_the_lead_leaves_again() -> Result<()> {
    let cluster = start(Options { shards: 1, ..losing() })?;
    let mut recipe = cluster.node("a0").connect()?;
    let is_queued = |recipe: &mut Connection| {
        assert_eq!([recipe.call(&["UNWATCH"])?, recipe.call(&["MULTI"])?], [ok(), ok()]);
        let is_queued = recipe.call(&["GET", "b"])?.as_str() == Some("QUEUED");
        if !is_queued && !recipe.call(&["DISCARD"]).is_ok_and(|reply| reply == ok()) {
            *recipe = cluster.node("a0").connect()?;
        }
        anyhow::Ok(is_queued)
    };
    settle_lead(&cluster, "b")?;
    assert!(!is_queued(&mut recipe)?);
    settle_lead(&cluster, "a")?;
    wait_until("the end of the refusal", || is_queued(&mut recipe))?;
    let read = recipe.call(&["EXEC"])?;
    assert!(read.as_array().is_some() && is_queued(&mut recipe)?, "{read:?}");
    settle_lead(&cluster, "b")?;
    assert_eq!(recipe.call(&["EXEC"])?, read);
    Ok(())
}
