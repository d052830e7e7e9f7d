//! Blocking pops and streams on a running cluster.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;

use anyhow::{Context, Result};
use edkv_lab::{Cluster, Connection, Node, Options};
use edkv_wire::resp::Reply;
use edkv_wire::{ErrorReply, FeedId};

use crate::support::{Router, bulk, led_by_a0, losing, single, start, wait_until};

fn call(connection: &mut Connection, line: &str) -> Result<Reply> {
    connection.call(&Vec::from_iter(line.split(' ')))
}

fn blocked_clients(node: &Node) -> Result<usize> {
    Ok(call(&mut node.connect()?, "CLIENT LIST")?.as_str().context("a list")?.matches("flags=b").count())
}

/// Sends a command, and returns once it waits.
fn block(node: &Node, line: &str) -> Result<Connection> {
    let (mut connection, before) = (node.connect()?, blocked_clients(node)?);
    connection.send(&Vec::from_iter(line.split(' ')))?;
    wait_until("the command to wait", || Ok(blocked_clients(node)? > before))?;
    Ok(connection)
}

fn strings(reply: &Reply) -> Vec<String> {
    match reply {
        Reply::Array(items) => items.iter().flat_map(strings).collect(),
        other => other.as_str().map(str::to_owned).into_iter().collect(),
    }
}

#[test]
fn waiting_clients_are_served_in_order_and_one_that_has_left_takes_nothing() -> Result<()> {
    let cluster = start(single())?;
    let (node, mut producer) = (cluster.node("a0"), cluster.node("a0").connect()?);
    let mut first = block(node, "BLPOP {q}other {q}jobs 0")?;
    let gone = block(node, "BLPOP {q}jobs 0")?;
    let mut mover = block(node, "BLMOVE {q}jobs {q}taken LEFT LEFT 0")?;
    let mut chained = block(node, "BRPOP {q}taken 0")?;
    drop(gone);
    wait_until("the node to miss a client", || Ok(blocked_clients(node)? == 3))?;

    call(&mut producer, "RPUSH {q}jobs a")?;
    assert_eq!(strings(&first.receive()?), ["{q}jobs", "a"]);
    call(&mut producer, "RPUSH {q}jobs b c")?;
    assert_eq!((mover.receive()?, strings(&chained.receive()?)), (bulk("b"), vec!["{q}taken".into(), "b".into()]));
    assert_eq!(strings(&call(&mut producer, "LRANGE {q}jobs 0 -1")?), ["c"]);
    assert_eq!(call(&mut producer, "BZPOPMIN {q}none 0.02")?, Reply::Nil);
    Ok(())
}

/// The node is paused, so that it hears of the hang-ups and of the push at once.
#[test]
fn nothing_is_taken_for_a_client_that_hung_up_just_before_the_push() -> Result<()> {
    let cluster = start(single())?;
    let (node, mut producer) = (cluster.node("a0"), cluster.node("a0").connect()?);
    for _ in 0..10 {
        let workers: Vec<_> = (0..20).map(|_| block(node, "BLPOP jobs 0")).collect::<Result<_>>()?;
        node.pause();
        // The kernel lists the producer's connection first, although the push is complete only after the hang-ups.
        producer.send_raw(format!("RPUSH jobs{}", " job".repeat(20)).as_bytes())?;
        workers.into_iter().try_for_each(Connection::hang_up)?;
        producer.send_raw(b"\r\n")?;
        node.resume();
        assert_eq!(producer.receive()?, Reply::Int(20));
        wait_until("the node to miss the workers", || Ok(blocked_clients(node)? == 0))?;
        assert_eq!(strings(&call(&mut producer, "LPOP jobs 20")?).len(), 20);
    }
    Ok(())
}

#[test]
fn the_commands_behind_a_wait_do_not_run_once_their_client_has_hung_up() -> Result<()> {
    let cluster = start(single())?;
    let (node, mut producer) = (cluster.node("a0"), cluster.node("a0").connect()?);
    call(&mut producer, "RPUSH jobs job")?;
    for wait in ["BLPOP urgent 0", "XREAD BLOCK 0 STREAMS events $"] {
        let mut worker = block(node, wait)?;
        worker.send(&["LPOP", "jobs"])?;
        drop(worker);
        wait_until("the node to miss the worker", || Ok(blocked_clients(node)? == 0))?;
        assert_eq!(call(&mut producer, "LLEN jobs")?, Reply::Int(1));
    }
    Ok(())
}

#[test]
fn a_waiting_reader_gets_the_entries_since_it_began_and_a_consumer_hears_that_its_group_is_gone() -> Result<()> {
    let cluster = start(single())?;
    let (node, mut producer) = (cluster.node("a0"), cluster.node("a0").connect()?);
    // The name is like a feed's, but is none.
    call(&mut producer, "XADD feed:{7}:42 1 old entry")?;
    call(&mut producer, "XGROUP CREATE feed:{7}:42 group $")?;
    let mut reader = block(node, "XREAD BLOCK 0 STREAMS feed:{7}:42 $")?;
    let mut first = block(node, "XREADGROUP GROUP group one BLOCK 0 STREAMS feed:{7}:42 >")?;
    let mut second = block(node, "XREADGROUP GROUP group two BLOCK 0 STREAMS feed:{7}:42 >")?;
    call(&mut producer, "XADD feed:{7}:42 2 new entry")?;
    for connection in [&mut reader, &mut first] {
        assert_eq!(strings(&connection.receive()?), ["feed:{7}:42", "2-0", "new", "entry"]);
    }
    call(&mut producer, "DEL feed:{7}:42")?;
    assert!(matches!(second.receive()?, Reply::Error(error) if error.code() == "NOGROUP"));
    let refused = call(&mut producer, "XADD feed:{7}:0123456789abcdef * a b")?;
    assert!(matches!(refused, Reply::Error(error) if error.to_string().contains("change feed")));
    Ok(())
}

#[test]
fn a_waiting_client_is_redirected_when_the_lead_moves() -> Result<()> {
    let cluster = start(led_by_a0())?;
    let mut waiting = block(cluster.node("a0"), "BLPOP jobs 0")?;
    cluster.admin(&edkv_cluster::AdminOp::Drain("a0".into()))?;
    assert!(matches!(waiting.receive()?, Reply::Error(ErrorReply::Moved { .. })));
    Ok(())
}

fn id_of(reply: &Reply) -> Result<FeedId> {
    Ok(FeedId::parse(reply.as_bytes().with_context(|| format!("XADD replied {reply:?}"))?)?)
}

#[test]
fn a_reader_that_has_kept_a_lost_id_skips_nothing_although_the_next_leaders_clock_is_behind() -> Result<()> {
    let cluster = start(Options { shards: 1, ..losing() })?;
    let mut old = cluster.node("a0").connect()?;
    call(&mut old, "XADD jobs * job kept")?;
    call(&mut old, "ED.SET {jobs}sync 1 DURABLE")?;
    cluster.change_network(|network| network.isolate(&["a0"]));
    let lost = id_of(&call(&mut old, "XADD jobs * job lost")?)?;
    cluster.node("a0").kill();
    ["b0", "c0"].into_iter().try_for_each(|node| cluster.node(node).set_clock_offset(-3600))?;

    let mut router = Router::new(&cluster);
    assert!(id_of(&router.call(&["XADD", "jobs", "*", "job", "next"])?)? > lost);
    assert_eq!(router.call(&["XLEN", "jobs"])?, Reply::Int(2));
    assert_eq!(strings(&router.call(&["XREAD", "STREAMS", "jobs", &lost.to_string()])?)[3], "next");
    Ok(())
}

/// Runs `line` at the leader, and syncs. Gives its reply only if that is durable.
fn durably(cluster: &Cluster, line: &str) -> Option<Reply> {
    let mut leader = cluster.leader(0)?.connect().ok()?;
    let mark = call(&mut leader, "ED.MARK {q} WHOLE").ok()?.as_str()?.to_owned();
    let reply = call(&mut leader, line).ok().filter(|reply| !matches!(reply, Reply::Error(_)))?;
    let synced = call(&mut leader, &format!("ED.SYNC {{q}} {mark}")).ok()?;
    synced.as_str().is_some().then_some(reply)
}

#[test]
fn through_crashes_no_synced_job_vanishes_and_none_is_confirmed_to_two_workers() -> Result<()> {
    let (cluster, is_over) = (start(Options { shards: 1, ..led_by_a0() })?, AtomicBool::new(false));
    let (cluster, running) = (&cluster, || (0..).take_while(|_| !is_over.load(Relaxed)));
    let push = |job: u64| durably(cluster, &format!("RPUSH {{q}}jobs {job}")).map(|_| job.to_string());
    let take = |_| Some(durably(cluster, "BLMOVE {q}jobs {q}taken LEFT RIGHT 0.2")?.as_str()?.to_owned());
    let taken_so_far = || anyhow::Ok(Router::new(cluster).call(&["LLEN", "{q}taken"])?.as_int::<u64>().unwrap_or(0));
    let (pushed, confirmed) = thread::scope(|scope| {
        let producer = scope.spawn(|| Vec::from_iter(running().filter_map(push)));
        let workers = [(); 4].map(|()| scope.spawn(|| Vec::from_iter(running().filter_map(take))));
        let faults = (0..4).try_for_each(|_| {
            let before = taken_so_far()?;
            wait_until("more jobs", || Ok(taken_so_far()? > before + 50))?;
            let leader = cluster.wait_for_leader(0)?;
            leader.kill();
            leader.start()?;
            cluster.wait_ready()
        });
        is_over.store(true, Relaxed);
        faults.map(|()| (producer.join().unwrap(), workers.map(|worker| worker.join().unwrap()).concat()))
    })?;
    let list = |key| anyhow::Ok(strings(&Router::new(cluster).call(&["LRANGE", key, "0", "-1"])?));
    let (taken, left) = (list("{q}taken")?, list("{q}jobs")?);
    let all = BTreeSet::from_iter(taken.iter().chain(&left));
    assert_eq!(all.len(), taken.len() + left.len());
    assert!(pushed.iter().all(|job| all.contains(job)) && confirmed.iter().all(|job| taken.contains(job)));
    assert_eq!(BTreeSet::from_iter(&confirmed).len(), confirmed.len());
    Ok(())
}
