//! Scenarios in which leaders are slow or partly broken, but no process dies.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use edkv_cluster::AdminOp;
use edkv_lab::{Cluster, Congestion, Flushes, LinkLimit, Node, Slowness, wait_until};
use edkv_wire::key_for_shard;

use super::{Harness, Setup, expect};
use crate::record::{Call, Caller, Nanos, Op, Outcome, WithoutMajority};
use crate::report::{Line, Report};

const LARGE_VALUE_BYTES: usize = 256 << 10;
/// A put of this size is just too small to wait for the node's budget for large writes, so such puts can fill a window.
const MEDIUM_VALUE_BYTES: usize = 15 << 10;
/// The window fills only in the one lease in ten that is unpaced, so half a window of puts must be waiting at any time.
const MEDIUM_WRITERS: usize = 3;
/// With a healthy majority, writes must resume within this many leases: 3 s by default.
const LONGEST_OUTAGE: u32 = 15;

pub(super) fn with_a_patient_lease(setup: &mut Setup) {
    if setup.busy_machine {
        setup.cluster.timing.lease = Duration::from_secs(1);
    }
}

/// Planned work with slow disks. A follower is sent at most an eighth of a full window beyond what it has flushed, so
/// committing the window takes over two leases.
pub(super) fn slow_handovers(harness: &mut Harness) -> Result<()> {
    let (cluster, slow) = (harness.cluster, Flushes::Slow(harness.lease / 4));
    harness.expect(expect::nothing_is_lost);
    let set_flushes = |flushes| cluster.nodes().iter().try_for_each(|node| node.set_flushes(flushes));
    set_flushes(slow)?;
    let is_over = AtomicBool::new(false);
    thread::scope(|scope| {
        scope.spawn(|| put_values(cluster, LARGE_VALUE_BYTES, &is_over));
        for _ in 0..MEDIUM_WRITERS {
            scope.spawn(|| put_values(cluster, MEDIUM_VALUE_BYTES, &is_over));
        }
        let played = do_planned_work(harness);
        is_over.store(true, Relaxed);
        played
    })?;
    set_flushes(Flushes::Normal)?;
    harness.revive()
}

fn do_planned_work(harness: &mut Harness) -> Result<()> {
    let (cluster, home) = (harness.cluster, harness.cluster.home_node(0));
    let next = harness.all_but(&[home])[0];
    let await_lead = |node: &Node| wait_until("shard 0 to go home", || Ok(node.serving()?.contains(&0)));
    let mut step = |what: String, work: &dyn Fn() -> Result<()>| {
        wait_until("shard 0's window to fill", || is_window_half_full(cluster))?;
        harness.record_fault(what, WithoutMajority::Nobody, work).map(drop)
    };

    step(format!("{} is sent SIGTERM", home.id()), &|| home.stop())?;
    step(format!("{} returns, and is handed its shards", home.id()), &|| home.start().and_then(|()| await_lead(home)))?;
    let order = AdminOp::Home { shards: vec![0], zone: next.zone().to_owned() };
    step(format!("{} becomes the home of shard 0", next.zone()), &|| {
        cluster.admin(&order).and_then(|()| await_lead(next))
    })?;
    step("every node is sent SIGTERM".to_owned(), &|| cluster.stop_all())?;
    // Restart without the last leader, so that only the writes that it replicated can survive.
    let others = harness.all_but(&[next]);
    others.iter().try_for_each(|node| node.start())?;
    cluster.wait_for_leader(0).map(drop)
}

/// Keeps the window of shard 0 full. The ordinary clients' puts queue among these, and reveal any loss.
///
/// Flow control would keep one heavy writer's tail short. So each put has a new connection, which counts as light, and a
/// whole window of puts is sent at once. Large puts stop at the node's budget, and only medium ones fill the rest.
fn put_values(cluster: &Cluster, bytes: usize, is_over: &AtomicBool) {
    let (key, value) = (format!("{{{}}}large", key_for_shard(0, cluster.file().shards)), "x".repeat(bytes));
    let put_a_window = || -> Result<()> {
        let leader = cluster.leader(0).context("no node leads")?;
        let puts = cluster.file().window.bytes / bytes as u64;
        let mut connections = (0..puts).map(|_| leader.connect()?.reset_on_drop()).collect::<Result<Vec<_>>>()?;
        connections.iter_mut().try_for_each(|connection| connection.send(&["SET", &key, &value]))?;
        connections.iter_mut().try_for_each(|connection| connection.receive().map(drop))
    };
    while !is_over.load(Relaxed) {
        if put_a_window().is_err() {
            thread::sleep(Duration::from_millis(10));
        }
    }
}

fn is_window_half_full(cluster: &Cluster) -> Result<bool> {
    let replicas = cluster.leader(0).context("no node leads")?.status()?.replicas;
    Ok(replicas.iter().any(|replica| replica.shard == 0 && replica.window_bytes >= cluster.file().window.bytes / 2))
}

pub(super) fn sick_leader(harness: &mut Harness) -> Result<()> {
    let (cluster, nodes, crawl) = (harness.cluster, harness.nodes(), Flushes::Slow(harness.lease * 15));
    let limit_links = |node: &Node, limit| {
        cluster.change_network(|network| nodes.iter().for_each(|other| network.limit(node.id(), other.id(), limit)));
        Ok(())
    };
    let small = LinkLimit { largest_write: Some(1400), ..LinkLimit::default() };
    let narrow = LinkLimit { bytes_per_second: Some(16 << 10), ..LinkLimit::default() };
    harness.expect(expect::writes_are_lost);
    // This goes first, so that no earlier fault's loss is reported during it.
    keep_the_tail(harness, &nodes[0], |node| limit_links(node, narrow))?;
    outlast(harness, &nodes[0], "disk hangs", |node| node.set_flushes(Flushes::Hung))?;
    outlast(harness, &nodes[1], "disk crawls", |node| node.set_flushes(crawl))?;
    outlast(harness, &nodes[2], "links pass only small packets", |node| limit_links(node, small))
}

/// A light load may fit through a bad link, so this sends `node` one large put for each of `shards`.
fn send_large_puts(cluster: &Cluster, node: &Node, shards: &[u32]) -> Result<impl Sized + use<>> {
    let (mut connection, value) = (node.connect()?, "x".repeat(LARGE_VALUE_BYTES));
    for &shard in shards {
        let key = format!("{{{}}}large", key_for_shard(shard, cluster.file().shards));
        connection.send(&["SET", &key, &value])?;
    }
    Ok(connection)
}

/// Has `narrow` slow the links of `node` for three times as long as a stuck leader may stay. No put may be lost.
fn keep_the_tail(harness: &mut Harness, node: &Node, narrow: impl FnOnce(&Node) -> Result<()>) -> Result<()> {
    let (cluster, led, limit) = (harness.cluster, node.serving()?, harness.lease * LONGEST_OUTAGE);
    narrow(node)?;
    let what = format!("{}'s links are very narrow, and then mended", node.id());
    let span = harness.record_fault(what, WithoutMajority::Nobody, || {
        let _connection = send_large_puts(cluster, node, &led)?;
        thread::sleep(limit * 3);
        cluster.heal();
        thread::sleep(limit);
        Ok(())
    })?;
    harness.expect(move |report| {
        let ops = report.record.shards.iter().flatten().filter(|op| span.contains(&op.replied));
        let losses = ops.filter(|op| matches!(op.outcome, Outcome::Lost(_))).count();
        Line::new("Very narrow links lose no put", losses == 0, format!("{losses} answers of LOST"))
    });
    harness.heal()
}

fn await_takeover(others: &[&Node], shards: &[u32]) -> Result<()> {
    wait_until("the other nodes to take over", || {
        let served = others.iter().map(|other| other.serving()).collect::<Result<Vec<_>>>()?.concat();
        Ok(shards.iter().all(|shard| served.contains(shard)))
    })
}

/// Faults that are too mild to stall a leader. The second of one node is a relapse.
pub(super) fn sick_node(harness: &mut Harness) -> Result<()> {
    let (nodes, lease) = (harness.nodes(), harness.lease);
    let congestion = Congestion { extra_delay: lease / 8, bytes_per_second: None };
    let stops = Slowness { frozen_for: lease / 5, running_for: lease * 3 / 10, congestion: Congestion::default() };
    harness.expect(expect::nothing_is_lost);
    // A node that has only just started takes a long round trip for a sign of its own catching up.
    thread::sleep(lease * 5);
    for (node, what, congestion) in [
        (0, "links are long", Some(congestion)),
        (1, "process is often stopped", None),
        (0, "links are long again", Some(congestion)),
    ] {
        let (cluster, node) = (harness.cluster, &nodes[node]);
        let (led, others) = (node.serving()?, harness.all_but(&[node]));
        harness.record_fault(format!("{}'s {what}", node.id()), WithoutMajority::Nobody, || {
            match congestion {
                Some(congestion) => cluster.change_network(|network| network.congest(node.id(), congestion)),
                None => node.slow(stops)?,
            }
            await_takeover(&others, &led)?;
            ensure!(node.status()?.aside_for.is_some(), "{} has lost its shards, but has not stepped aside", node.id());
            cluster.change_network(|network| network.congest(node.id(), Congestion::default()));
            node.resume();
            Ok(())
        })?;
        harness.heal()?;
    }
    Ok(())
}

/// Keeps `fault` in effect until the other nodes have taken over every shard that `node` led, and have kept them for a
/// while.
fn outlast(harness: &mut Harness, node: &Node, what: &str, fault: impl FnOnce(&Node) -> Result<()>) -> Result<()> {
    let (led, limit) = (node.serving()?, harness.lease * LONGEST_OUTAGE);
    let others = harness.all_but(&[node]);
    let cluster = harness.cluster;
    fault(node)?;
    let span = harness.record_fault(format!("{}'s {what}", node.id()), WithoutMajority::Nobody, || {
        let _connection = send_large_puts(cluster, node, &led)?;
        await_takeover(&others, &led)?;
        let until = Instant::now() + limit;
        while Instant::now() < until {
            let again: Vec<u32> = node.serving()?.into_iter().filter(|shard| led.contains(shard)).collect();
            ensure!(again.is_empty(), "{} leads shards {again:?} again, though its {what}", node.id());
            thread::sleep(limit / 100);
        }
        Ok(())
    })?;
    let limit = (!harness.busy_machine).then_some(limit);
    let busy = harness.load.busy_tags().map(|(shard, _)| shard).collect();
    harness.expect(writes_resume(format!("Writes resume while a leader's {what}"), busy, span, limit));
    node.set_flushes(Flushes::Normal)?;
    harness.heal()
}

/// Expects that in each of `shards`, puts succeed and syncs get results in the second half of `span`. If `limit` is
/// given, neither may pause for longer.
fn writes_resume(
    claim: String,
    shards: Vec<u32>,
    span: Range<Nanos>,
    limit: Option<Duration>,
) -> impl FnOnce(&Report) -> Line {
    let is_put = |op: &Op| matches!(op.call, Call::Put(_)) && op.succeeded();
    let is_verdict =
        |op: &Op| matches!(op.call, Call::Sync(_)) && (op.succeeded() || matches!(op.outcome, Outcome::Lost(_)));
    move |report| {
        let (mut longest, mut has_resumed) = (0, true);
        for ops in shards.iter().map(|&shard| &report.record.shards[shard as usize]) {
            for is_answer in [is_put, is_verdict] {
                let answers = ops.iter().filter(|op| is_answer(op) && !matches!(op.caller, Caller::Pinned(_)));
                let mut times: Vec<Nanos> = answers.map(|op| op.replied).filter(|time| span.contains(time)).collect();
                has_resumed &= times.iter().any(|&time| time >= span.start.midpoint(span.end));
                times.extend([span.start, span.end]);
                times.sort_unstable();
                longest = times.windows(2).map(|pair| pair[1] - pair[0]).fold(longest, Nanos::max);
            }
        }
        let longest = Duration::from_nanos(longest);
        let is_kept = has_resumed && limit.is_none_or(|limit| longest <= limit);
        Line::new(&claim, is_kept, format!("the longest pause is {longest:.1?}"))
    }
}
