//! Sends each of this node's neighbours the [changes](edkv_core::rebalance::GossipUpdate) to the leaders and the
//! placement. With no changes, a neighbour only hears [which nodes are there](Availability), twice a second.
//!
//! Any of a node's neighbours may be down or frozen. While one cannot be dialled, or [is silent](super::liveness), the
//! first node on its [route](routes) that answers gets the updates as a *substitute*.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use ed_raft::NodeId;
use edkv_cluster::Placement;
use edkv_core::Frame;
use edkv_core::rebalance::{Availability, GossipCursor, neighbours, routes};
use edkv_core::witnesses::Reporter;
use tokio::io::{AsyncReadExt, AsyncWrite};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::handshake::{dial, dial_once};
use super::lines::send;
use super::liveness::{self, Connected, SILENT_AFTER};
use crate::clock;
use crate::state::LocalHost;

/// The pause after each update, so that a failover's many changes go into one. This bounds the traffic when a zone
/// fails and every node gossips at once.
const DEBOUNCE: Duration = Duration::from_millis(50);
/// A split pauses half of a shard until its news has gone round. So for this long after a split has been ordered or has
/// ended, the pause after an update is the second.
const HURRY: (Duration, Duration) = (Duration::from_millis(500), Duration::from_millis(1));
/// How often a neighbour, as a [witness](edkv_core::witnesses), is told of this node's latest flush, if that is news. No old
/// disk is accused for lacking a later one.
const REPORT_EVERY: Duration = Duration::from_millis(100);
/// How long a former neighbour still gets updates. It may have been removed from the cluster, and should learn that.
const GRACE_PERIOD: Duration = Duration::from_secs(1);
/// How long a node may take to answer before the next node is tried as a substitute.
const DIAL_TIMEOUT: Duration = Duration::from_secs(1);
/// The pause after the first node that fails to be a substitute. It doubles up to [`DIAL_TIMEOUT`], since the cause may
/// be an overload, which more dials would add to.
const SEARCH_PAUSE: Duration = Duration::from_millis(100);
/// How long one substitute is used before the nodes ahead of it on the route are tried again.
const SUBSTITUTE_FOR: Duration = Duration::from_secs(10);

/// Keeps one task running for each neighbour, as the placement changes.
pub(crate) async fn gossip(host: LocalHost) {
    let (mut placements, mut tasks, mut running) = (host.cluster.placements(), JoinSet::new(), BTreeSet::new());
    loop {
        for neighbour in neighbours(&placements.borrow_and_update(), host.cluster.id()) {
            if running.insert(neighbour) {
                tasks.spawn(gossip_to(host, neighbour));
            }
        }
        tokio::select! {
            _ = placements.changed() => {}
            Some(Ok(former)) = tasks.join_next() => drop(running.remove(&former)),
        }
    }
}

/// Gossips to `neighbour`, reconnecting as needed. Returns its id once it is no longer a neighbour.
async fn gossip_to(host: LocalHost, neighbour: NodeId) -> NodeId {
    let sending = async {
        let mut replacement = None;
        loop {
            let outcome = connect_and_send(host, neighbour, replacement).await;
            replacement =
                outcome.map_err(|error| tracing::debug!("lost the connection to neighbour {neighbour}: {error}")).ok();
        }
    };
    let no_longer_neighbour = async {
        let has_left = |placement: &Arc<Placement>| !neighbours(placement, host.cluster.id()).contains(&neighbour);
        drop(host.cluster.placements().wait_for(has_left).await);
        sleep(GRACE_PERIOD).await;
    };
    tokio::select! { () = sending => neighbour, () = no_longer_neighbour => neighbour }
}

/// Gossips on `connected`, or else on a new connection, until that fails or has stalled and been replaced.
async fn connect_and_send(host: LocalHost, neighbour: NodeId, connected: Option<Connected>) -> io::Result<Connected> {
    let substitute = || gossip_to_substitutes(host, neighbour);
    let (mut stream, their_version) = match connected {
        Some(connected) => connected,
        None => tokio::select! {
            connected = dial(host.cluster, neighbour, 0, || ()) => connected,
            never = async { sleep(DIAL_TIMEOUT).await; substitute().await } => match never {},
        },
    };
    liveness::ping(&mut stream).await?;
    let (answers, writer) = tokio::io::split(stream);
    tokio::select! {
        Err(error) = send_updates(host, neighbour, writer, their_version) => Err(error),
        outcome = liveness::watch((host.cluster, neighbour, 0), answers, drop, substitute) => outcome,
    }
}

/// Gossips to the first node that answers on the route of `absent`. Runs until cancelled.
async fn gossip_to_substitutes(host: LocalHost, absent: NodeId) -> Infallible {
    let (mut substitute, mut connected) = find_substitute(host, absent, None).await;
    loop {
        let earlier = async {
            sleep(SUBSTITUTE_FOR).await;
            find_substitute(host, absent, Some(substitute)).await
        };
        let found = tokio::select! {
            found = earlier => Some(found),
            _ = send_until_silent(host, substitute, connected) => None,
        };
        (substitute, connected) = match found {
            Some(found) => found,
            None => find_substitute(host, absent, None).await,
        };
    }
}

/// Tries the substitutes for `absent` that come before the `current` one, again and again, until one answers.
async fn find_substitute(host: LocalHost, absent: NodeId, current: Option<NodeId>) -> (NodeId, Connected) {
    let mut pause = SEARCH_PAUSE;
    loop {
        let route = routes(&host.cluster.placement(), host.cluster.id()).into_iter().find(|it| it.neighbour == absent);
        for node in route.into_iter().flat_map(|it| it.substitutes).take_while(|&node| Some(node) != current) {
            let trying = async {
                let (mut stream, their_version) = dial_once(host.cluster, node, 0).await?;
                liveness::ping(&mut stream).await?;
                stream.read_u64().await.map(|_| (stream, their_version))
            };
            if let Ok(Ok(connected)) = timeout(DIAL_TIMEOUT, trying).await {
                return (node, connected);
            }
            sleep(pause).await;
            pause = (pause * 2).min(DIAL_TIMEOUT);
        }
        sleep(if current.is_some() { SUBSTITUTE_FOR } else { DIAL_TIMEOUT }).await;
    }
}

async fn send_until_silent(host: LocalHost, to: NodeId, (stream, their_version): Connected) {
    let (mut answers, writer) = tokio::io::split(stream);
    let answered = async { while let Ok(Ok(_)) = timeout(SILENT_AFTER, answers.read_u64()).await {} };
    tokio::select! { _ = send_updates(host, to, writer, their_version) => {}, () = answered => {} }
}

async fn send_updates(
    host: LocalHost,
    to: NodeId,
    mut stream: impl AsyncWrite + Unpin,
    their_version: u64,
) -> io::Result<Infallible> {
    let (mut table, mut placements) = (host.cluster.leader_changes.subscribe(), host.cluster.placements());
    let (mut gossip_cursor, mut reporter) = (GossipCursor::new(their_version), Reporter::default());
    let mut report = || {
        let mut packet = Vec::new();
        reporter.latest(&host.cluster.witnesses, to, clock::now().time).inspect(|it| it.encode(&mut packet));
        packet
    };
    let splits_in = |placement: &Placement| (placement.splitting, placement.slots_revision);
    let (mut watchword_cursor, mut splits, mut hurry_until) = (0, splits_in(&host.cluster.placement()), Instant::now());
    loop {
        let latest = splits_in(&host.cluster.placement());
        if std::mem::replace(&mut splits, latest) != latest {
            hurry_until = Instant::now() + HURRY.0;
        }
        table.mark_unchanged();
        placements.mark_unchanged();
        let (mut packet, watchwords) = (Vec::new(), host.cluster.watchwords.since(&mut watchword_cursor));
        host.cluster.availability.note(host.cluster.me.number, clock::now().time, Duration::ZERO);
        Frame::Served(host.cluster.availability.ages(clock::now().time)).encode(&mut packet);
        Frame::Gossip(gossip_cursor.next(&host)).encode(&mut packet);
        packet.extend(report());
        let placement = host.cluster.placement();
        if !watchwords.is_empty() && placement.node(to.0).is_some() {
            Frame::Watchwords(watchwords).encode(&mut packet);
        }
        if !placement.foundings.is_empty() {
            Frame::ClusterVersion(placement.cluster_version).encode(&mut packet);
        }
        send(&mut stream, &packet).await?;
        let (sent_at, mut report_at) = (Instant::now(), Instant::now() + REPORT_EVERY);
        let pause = if sent_at < hurry_until { HURRY.1 } else { DEBOUNCE };
        if timeout(pause, host.cluster.placements().wait_for(|it| splits_in(it) != splits)).await.is_ok() {
            continue;
        }
        loop {
            tokio::select! {
                biased;
                changed = table.changed() => break changed.map_err(io::Error::other)?,
                changed = placements.changed() => break changed.map_err(io::Error::other)?,
                () = sleep_until(sent_at + Availability::GOSSIP_EVERY) => break,
                () = sleep_until(report_at) => send(&mut stream, report()).await?,
            }
            report_at = Instant::now() + REPORT_EVERY;
        }
    }
}
