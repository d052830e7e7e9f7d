//! No forwarded write lands after its client has left, and no wait for a leader outlasts its limit.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use edkv_lab::{Cluster, Connection, Options};
use edkv_wire::ErrorReply;
use edkv_wire::resp::Reply;

use super::await_blocked_clients;
use super::forwarding::{connect_as_fred, forwarded, one_shard};
use super::order::{connect_as, redirection, settle_lead};
use crate::support::{Router, address, bulk, losing, ok, receipt, start, wait_until};

/// For how long after it was sent a forwarded write may land.
const DEADLINE: Duration = Duration::from_millis(200);

/// Whether a write lasts that follows the `end` of a connection, whose own write the network is keeping from the leader.
fn outlasts_a_forwarded_write(cluster: &Cluster, end: impl Fn(Connection) -> Result<()>) -> Result<bool> {
    let mut library = connect_as_fred(cluster)?;
    library.call(&["SET", "trip", "booked"])?;
    cluster.change_network(|network| network.partition_one_way("a0", "b0"));
    library.send_raw(b"SET trip stale\r\n")?;
    await_blocked_clients(cluster, 1.0)?;
    thread::sleep(Duration::from_millis(300));
    end(library)?;
    assert_eq!(Router::new(cluster).call(&["SET", "trip", "paid"])?, ok());
    cluster.heal();
    thread::sleep(Duration::from_millis(300));
    Ok(Router::new(cluster).call(&["GET", "trip"])? != bulk("stale"))
}

#[test]
fn no_forwarded_write_lands_after_client_kill() -> Result<()> {
    let (cluster, _) = forwarded(Options { shards: 1, ..losing() })?;
    let kill = |_open| cluster.node("a0").connect()?.call(&["CLIENT", "KILL", "TYPE", "normal"]).map(drop);
    assert!(outlasts_a_forwarded_write(&cluster, kill)?);

    // A proxy may deliver a write even after a reset. The reply waits for its deadline.
    let (mut library, began) = (connect_as_fred(&cluster)?, Instant::now());
    library.call(&["SET", "trip", "booked"])?;
    kill(library)?;
    assert!(began.elapsed() >= DEADLINE, "the reply came before the write's deadline");
    Ok(())
}

#[test]
fn client_kill_does_not_succeed_early_inside_multi_or_the_second_time() -> Result<()> {
    let (cluster, mut library) = forwarded(Options { shards: 1, ..losing() })?;
    let (mut killer, kill) = (cluster.node("a0").connect()?, ["CLIENT", "KILL", "TYPE", "normal"]);
    let began = Instant::now();
    let has_waited = || began.elapsed() >= DEADLINE;
    assert_eq!(library.call(&["SET", "trip", "booked"])?, ok());
    killer.call(&["MULTI"]).and_then(|_| killer.call(&kill))?;
    let first = killer.call(&["EXEC"])?;
    assert!(matches!(first.as_array(), Some([Reply::Error(ErrorReply::Unknown(_))])) || has_waited(), "{first:?}");
    wait_until("a kill that finds nobody", || Ok(killer.call(&kill)? == Reply::Int(0)))?;
    assert!(has_waited(), "the reply came before the write's deadline");
    Ok(())
}

#[test]
fn no_forwarded_write_lands_after_its_client_has_left() -> Result<()> {
    let (cluster, _) = forwarded(Options { shards: 1, ..losing() })?;
    for _ in 0..20 {
        assert!(outlasts_a_forwarded_write(&cluster, |_closed| Ok(()))?, "a write lands after its client has left");
    }
    Ok(())
}

/// Each write takes longer to reach the leader than its deadline allows.
fn forwarded_from_afar() -> Result<(Cluster, Connection)> {
    let (cluster, library) = forwarded(Options { shards: 1, ..losing() })?;
    cluster.change_network(|network| network.set_round_trip("a", "b", Duration::from_millis(600)));
    Ok((cluster, library))
}

#[test]
fn a_pipeline_for_a_leader_that_is_far_away_is_redirected_whole() -> Result<()> {
    let (cluster, mut library) = forwarded_from_afar()?;
    library.send_raw(&b"INCR trips\r\nGET trips\r\n".repeat(100))?;
    for _ in 0..200 {
        assert_eq!(redirection(library.receive()?), format!("MOVED {}", address(&cluster, "b0")));
    }
    assert_eq!(Router::new(&cluster).call(&["GET", "trips"])?, Reply::Nil);
    Ok(())
}

#[test]
fn no_write_that_is_forwarded_again_lands_after_its_client_has_left() {
    let lands_late = |cluster: &Cluster, key: &str| {
        let (mut library, mut leader) = (connect_as_fred(cluster)?, cluster.node("b0").connect()?);
        library.call(&["GET", key])?;
        library.send(&["SET", key, "stale"])?;
        thread::sleep(Duration::from_millis(750));
        drop(library);
        leader.call(&["SET", key, "paid"])?;
        thread::sleep(Duration::from_millis(750));
        anyhow::Ok(leader.call(&["GET", key])? == bulk("stale"))
    };
    let (cluster, _) = forwarded_from_afar().unwrap();
    let is_dropped = (0..20).all(|round| !lands_late(&cluster, &format!("trip:{round}")).unwrap());
    assert!(is_dropped, "a write lands after its client has left");
}

#[test]
fn no_forwarded_blocking_pop_lands_after_its_client_has_left() {
    let loses_job = || {
        let cluster = start(Options { shards: 1, ..losing() })?;
        let (mut library, mut leader) = (connect_as(&cluster, "a0", "redis-rs")?, cluster.node("b0").connect()?);
        library.call(&["INCR", "trips"])?;
        settle_lead(&cluster, "b")?;
        cluster.change_network(|network| network.set_round_trip("a", "b", Duration::from_millis(800)));
        library.send_raw(b"INCR trips\r\nBLPOP jobs 0\r\n")?;
        library.receive()?;
        thread::sleep(Duration::from_millis(220));
        drop(library);
        let is_pushed = leader.call(&["RPUSH", "jobs", "charge"])? == Reply::Int(1);
        thread::sleep(Duration::from_millis(750));
        anyhow::Ok(is_pushed && leader.call(&["LLEN", "jobs"])? == Reply::Int(0))
    };
    let is_dropped = (0..10).all(|_| !loses_job().unwrap());
    assert!(is_dropped, "a pop takes a job after its client has left");
}

#[test]
fn a_paused_leader_forwards_no_write_of_a_client_that_has_left() -> Result<()> {
    let cluster = start(one_shard())?;
    let mut libraries = [connect_as(&cluster, "a0", "node-redis")?, connect_as_fred(&cluster)?];
    libraries.iter_mut().try_for_each(|library| library.call(&["SET", "trip", "booked"]).map(drop))?;
    cluster.node("a0").pause();
    libraries.into_iter().try_for_each(|mut library| library.send(&["SET", "trip", "stale"]))?;
    let is_paid_at = |id| cluster.node(id).connect()?.call(&["SET", "trip", "paid"]).map(|reply| reply == ok());
    wait_until("a write at the next leader", || Ok(is_paid_at("b0")? || is_paid_at("c0")?))?;
    cluster.node("a0").resume();
    thread::sleep(Duration::from_secs(2));
    assert_eq!(Router::new(&cluster).call(&["GET", "trip"])?, bulk("paid"));
    Ok(())
}

#[test]
fn a_forwarded_sync_obeys_its_timeout() -> Result<()> {
    let (cluster, mut library) = forwarded(Options { shards: 1, ..losing() })?;
    let mark = receipt(&library.call(&["ED.MARK", "trip", "SHARD"])?)?.to_string();
    cluster.change_network(|network| network.isolate(&["a0"]));
    // The first has a line, and the second must dial one.
    for _ in 0..2 {
        let (began, reply) = (Instant::now(), library.call(&["ED.SYNC", "trip", &mark, "TIMEOUT", "100"])?);
        assert!(matches!(reply, Reply::Error(ErrorReply::Timeout(_))), "{reply:?}");
        assert!(began.elapsed() < Duration::from_millis(1500), "{:?}", began.elapsed());
    }
    Ok(())
}
